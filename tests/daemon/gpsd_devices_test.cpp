#include "daemon/gpsd_devices.hpp"

#include <gmock/gmock.h>

#include "support/temporary_directory.hpp"

namespace ridgeline {
namespace {

using testing::HasSubstr;

constexpr std::string_view first_report = R"({"class":"TPV","device":"/dev/a"})";
constexpr std::string_view second_report = R"({"class":"TPV","device":"/dev/b"})";

GpsdDevices make_devices_with_one_receiver() {
  GpsdDevices devices("");
  for (int index = 0; index < 10; ++index) {
    EXPECT_TRUE(devices.add_message(first_report));
  }
  return devices;
}

TEST(GpsdDevicesTest, RefusesPositionsWithoutUsedSatellites) {
  GpsdDevices devices = make_devices_with_one_receiver();
  devices.add_message(R"({"class":"SKY","device":"/dev/a"})");
  EXPECT_EQ(devices.find_error(), "");
  devices.add_message(R"({"class":"SKY","device":"/dev/a","satellites":[{"used":false}]})");
  devices.add_message(R"({"class":"SKY","device":"/dev/b","uSat":8})");
  EXPECT_THAT(devices.find_error(), HasSubstr("0 satellites"));
  devices.add_message(R"({"class":"SKY","device":"/dev/a","uSat":8})");
  EXPECT_EQ(devices.find_error(), "");
  devices.add_message(R"({"class":"SKY","device":"/dev/a"})");
  EXPECT_THAT(devices.find_error(), HasSubstr("0 satellites"));
}

TEST(GpsdDevicesTest, TheReceiversOwnCountOutweighsAPartialSkyView) {
  GpsdDevices devices = make_devices_with_one_receiver();
  devices.add_message(R"({"class":"SKY","device":"/dev/a","nSat":6,"uSat":2})");
  EXPECT_THAT(devices.find_error(2), HasSubstr("2 satellites"));
  EXPECT_EQ(devices.find_error(6), "");
}

TEST(GpsdDevicesTest, EmptySkyViewsCountOnlyOnceTheReceiverHasListedASatellite) {
  constexpr std::string_view empty_view = R"({"class":"SKY","device":"/dev/a","nSat":0,"uSat":0})";
  GpsdDevices devices = make_devices_with_one_receiver();
  devices.add_message(empty_view);
  EXPECT_EQ(devices.find_error(), "");
  devices.add_message(R"({"class":"SKY","device":"/dev/a","nSat":8,"uSat":0})");
  devices.add_message(empty_view);
  EXPECT_THAT(devices.find_error(), HasSubstr("0 satellites"));
}

TEST(GpsdDevicesTest, IgnoresALaterReceiverAndAcceptsAPulseDevice) {
  GpsdDevices devices = make_devices_with_one_receiver();
  EXPECT_FALSE(devices.add_message(second_report));
  EXPECT_TRUE(devices.add_message(R"({"class":"PPS","device":"/dev/pps0"})"));
  devices.add_message(R"({"class":"DEVICE","path":"/dev/a","activated":0})");
  EXPECT_FALSE(devices.add_message(second_report));
}

TEST(GpsdDevicesTest, AcceptsANewPathAfterTheOnlyReceiverIsRemoved) {
  GpsdDevices devices = make_devices_with_one_receiver();
  devices.add_message(R"({"class":"DEVICE","path":"/dev/a","activated":0})");
  EXPECT_TRUE(devices.add_message(second_report));
  EXPECT_EQ(devices.find_error(), "");
}

TEST(GpsdDevicesTest, TwoReceiversNeedAPulseOrAConfiguredPath) {
  GpsdDevices devices("");
  devices.add_message(first_report);
  devices.add_message(second_report);
  EXPECT_THAT(devices.find_error(), HasSubstr("--gpsd-device to one of /dev/a /dev/b"));
  devices.add_message(R"({"class":"PPS","device":"/dev/b"})");
  EXPECT_FALSE(devices.add_message(first_report));
  EXPECT_EQ(devices.find_error(), "");
  EXPECT_FALSE(GpsdDevices("/dev/b").add_message(first_report));
  EXPECT_TRUE(GpsdDevices("/dev/b").add_message(second_report));
}

TEST(GpsdDevicesTest, ASkyViewWithOnlyDilutionsKeepsTheSatelliteCount) {
  for (const auto& [release, is_usable] : {std::pair{"3.25", true}, {"3.22", false}}) {
    GpsdDevices devices = make_devices_with_one_receiver();
    devices.add_message(std::string(R"({"class":"VERSION","release":")") + release + "\"}");
    devices.add_message(R"({"class":"SKY","device":"/dev/a","nSat":8,"uSat":8})");
    devices.add_message(R"({"class":"SKY","device":"/dev/a","hdop":0.9})");
    EXPECT_EQ(devices.find_error().empty(), is_usable) << release;
  }
}

TEST(GpsdDevicesTest, UsedSatellitesCountOnlyOnceTheReceiverHasMarkedOne) {
  constexpr std::string_view none_used = R"({"class":"SKY","device":"/dev/a","nSat":8,"uSat":0})";
  GpsdDevices devices = make_devices_with_one_receiver();
  devices.add_message(none_used);
  EXPECT_EQ(devices.find_error(), "");
  devices.add_message(R"({"class":"SKY","device":"/dev/a","nSat":8,"uSat":5})");
  devices.add_message(none_used);
  EXPECT_THAT(devices.find_error(), HasSubstr("0 satellites"));
}

TEST(GpsdDevicesTest, TheFirstReportIsUsableOnlyIfGpsdListsOneReceiver) {
  for (const auto& [second_path, is_usable] : {std::pair{"/dev/pps0", true}, {"/dev/b", false}}) {
    GpsdDevices devices("");
    devices.add_message(
        std::string(R"({"class":"DEVICES","devices":[{"path":"/dev/a"},{"path":")") + second_path +
        "\"}]}");
    devices.add_message(first_report);
    EXPECT_EQ(devices.find_error().empty(), is_usable) << second_path;
  }
}

TEST(GpsdDevicesTest, ADeviceWithoutAFixDoesNotExcludeALaterReceiver) {
  GpsdDevices devices("");
  for (int index = 0; index < 20; ++index) {
    devices.add_message(R"({"class":"TPV","device":"/dev/a","mode":1})");
  }
  devices.add_message(R"({"class":"PPS","device":"/dev/b"})");
  EXPECT_TRUE(devices.add_message(second_report));
  EXPECT_EQ(devices.find_error(), "");
}

TEST(GpsdDevicesTest, TheConfiguredPathMayBeASymbolicLink) {
  TemporaryDirectory directory;
  const std::string path = directory.write_file("ttyUSB0", "");
  std::filesystem::create_symlink(path, directory.get_path() / "gps0");
  GpsdDevices devices(directory.get_path() / "gps0");
  EXPECT_TRUE(devices.add_message(R"({"class":"TPV","device":")" + path + "\"}"));
  EXPECT_EQ(devices.find_error(), "");
}

TEST(GpsdDevicesTest, TheReceiversOwnPulseExcludesOthers) {
  GpsdDevices devices = make_devices_with_one_receiver();
  EXPECT_TRUE(devices.add_message(R"({"class":"PPS","device":"/dev/a"})"));
  EXPECT_FALSE(devices.add_message(R"({"class":"PPS","device":"/dev/pps1"})"));
}

TEST(GpsdDevicesTest, OnlyADeviceAtTheReceiversPositionReplacesIt) {
  for (const auto& [latitude, is_usable] : {std::pair{"39.50001", true}, {"39.501", false}}) {
    const std::string other_report =
        std::string(R"({"class":"TPV","device":"/dev/b","mode":3,"lon":1,"lat":)") + latitude + "}";
    GpsdDevices devices = make_devices_with_one_receiver();
    devices.add_message(other_report);
    devices.add_message(R"({"class":"TPV","device":"/dev/a","mode":3,"lon":1,"lat":39.5})");
    devices.reset_selection();
    for (int index = 0; index < 10; ++index) {
      devices.add_message(other_report);
    }
    EXPECT_EQ(devices.find_error().empty(), is_usable) << latitude;
  }
}

TEST(GpsdDevicesTest, OnlyAnAddedDeviceReplacesARemovedReceiverWithoutAFix) {
  for (const auto& [listed_path, is_usable] : {std::pair{"/dev/pps0", true}, {"/dev/b", false}}) {
    GpsdDevices devices = make_devices_with_one_receiver();
    devices.add_message(
        std::string(R"({"class":"DEVICES","devices":[{"path":"/dev/a"},{"path":")") + listed_path +
        "\"}]}");
    for (int index = 0; index < 2; ++index) {
      EXPECT_FALSE(devices.add_message(second_report));
      devices.add_message(first_report);
    }
    devices.add_message(R"({"class":"DEVICE","path":"/dev/a","activated":0})");
    devices.add_message(second_report);
    EXPECT_EQ(devices.find_error().empty(), is_usable) << listed_path;
  }
}

TEST(GpsdDevicesTest, AChainedGpsdIsNoSecondReceiver) {
  GpsdDevices devices("");
  for (int index = 0; index < 10; ++index) {
    devices.add_message(R"({"class":"TPV","device":"gpsd://host:2947"})");
    devices.add_message(R"({"class":"TPV","device":"gpsd://host:2947#gpsd://other:2947"})");
    devices.add_message(R"({"class":"TPV","device":"gpsd://host:2947#/dev/a"})");
  }
  EXPECT_EQ(devices.find_error(), "");
}

}  // namespace
}  // namespace ridgeline
