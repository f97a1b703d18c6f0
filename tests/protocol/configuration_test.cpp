#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <cmath>

#include "protocol/generators.hpp"
#include "protocol/harness/test_mesh.hpp"
#include "protocol/platform/settings.hpp"

namespace ridgeline::harness {
namespace {

using testing::HasSubstr;

std::string find_error(const std::function<void(Provisioning&)>& change) {
  Provisioning provisioning = make_provisioning(400);
  change(provisioning);
  return std::string(find_configuration_error(provisioning, {}));
}

TEST(ConfigurationTest, DefaultsAreValidForEveryRosterSize) {
  for (std::uint32_t radio_count = 1; radio_count <= max_radio_count; ++radio_count) {
    ASSERT_EQ(find_configuration_error(make_provisioning(radio_count), {}), "")
        << "radio_count=" << radio_count;
  }
}

TEST(ConfigurationTest, RosterIsLargeOnlyAbove400RadiosAndUnderLoad) {
  const auto is_large = [](std::uint32_t radio_count, double bitrate_bps) {
    Provisioning provisioning = make_provisioning(radio_count);
    provisioning.radio.bitrate_bps = bitrate_bps;
    return core::is_large_roster(provisioning);
  };
  EXPECT_FALSE(is_large(400, 5000));
  EXPECT_FALSE(is_large(615, 20'000));
  EXPECT_TRUE(is_large(616, 20'000));
  EXPECT_FALSE(is_large(1000, 100'000));
}

TEST(ConfigurationTest, DefaultRoundRisesWithTheRosterByAtMostOneSecondPerRadio) {
  for (const double bitrate_bps : {5000, 9600, 20'000, 100'000}) {
    double previous_round_s = 15;
    for (std::uint32_t radio_count = 1; radio_count <= max_radio_count; ++radio_count) {
      Provisioning provisioning = make_provisioning(radio_count);
      provisioning.radio.bitrate_bps = bitrate_bps;
      const core::Settings settings = core::resolve_settings(provisioning, {});
      const double round_s = settings.cycle_s * settings.shard_count;
      ASSERT_THAT(round_s - previous_round_s, testing::AnyOf(0, 1))
          << "radio_count=" << radio_count << " bitrate_bps=" << bitrate_bps;
      previous_round_s = round_s;
    }
  }
}

TEST(ConfigurationTest, InvalidProvisioningIsNamed) {
  EXPECT_THAT(find_error([](Provisioning& p) { p.radio_id = 400; }), HasSubstr("radio_id"));
  EXPECT_THAT(find_error([](Provisioning& p) { p.radio_count = 0; }), HasSubstr("radio_count"));
  EXPECT_THAT(find_error([](Provisioning& p) { p.radio_count = max_radio_count + 1; }),
              HasSubstr("radio_count"));
  EXPECT_THAT(find_error([](Provisioning& p) { p.incident_duration_s = 0; }), HasSubstr("window"));
  EXPECT_THAT(find_error([](Provisioning& p) { p.radio.max_payload_bytes = 256; }),
              HasSubstr("max_payload_bytes"));
  EXPECT_THAT(find_error([](Provisioning& p) { p.radio.bitrate_bps = NAN; }),
              HasSubstr("bitrate_bps"));
  EXPECT_THAT(find_error([](Provisioning& p) { p.radio.power_level_count = 9; }),
              HasSubstr("tx_power_dbm"));
  EXPECT_THAT(find_error([](Provisioning& p) { p.key = {}; }), HasSubstr("key is all zeros"));
  EXPECT_THAT(find_error([](Provisioning& p) { p.budget.airtime = 0; }), HasSubstr("airtime"));
}

TEST(ConfigurationTest, UnknownOrOutOfRangeSettingIsRefused) {
  const auto is_refused = [](SettingValue setting) {
    return !find_configuration_error(make_provisioning(400), {&setting, 1}).empty();
  };
  EXPECT_TRUE(is_refused({"no_such_setting", 1}));
  ASSERT_FALSE(get_setting_specs().empty());
  for (const SettingSpec& spec : get_setting_specs()) {
    for (const double value : {spec.minimum - 0.01, spec.maximum + 0.01, double{NAN}}) {
      EXPECT_TRUE(is_refused({spec.name, value})) << spec.name << "=" << value;
    }
  }
}

TEST(ConfigurationTest, FractionIsRefusedUnlessTheSettingIsContinuous) {
  for (const SettingSpec& spec : get_setting_specs()) {
    const SettingValue setting{spec.name, spec.minimum + 0.5};
    EXPECT_EQ(find_configuration_error(make_provisioning(400), {&setting, 1}).empty(),
              spec.name == "error_bound_m" || spec.name == "velocity_gain")
        << spec.name;
  }
}

RC_GTEST_PROP(ConfigurationTest, AnyAcceptedSettingsGiveNoWrongEntry, ()) {
  Provisioning provisioning = make_provisioning(*rc::gen::element(8U, 8U, 8U, 2U, 1U));
  if (draw_flag()) {
    provisioning.radio.bitrate_bps = *rc::gen::element(20'000.0, 1200.0, 250'000.0);
    provisioning.radio.turnaround_ms = *rc::gen::element(1.0, 0.0, 10.0);
    provisioning.radio.max_payload_bytes = *rc::gen::element(255U, 32U);
    provisioning.transmit_lead_us = *rc::gen::element(0, 1000, 20'000);
  }
  TestMesh mesh(provisioning);
  for (const SettingSpec& spec : get_setting_specs()) {
    if (draw_flag(4)) {
      // The fourth power favors small values.
      const double share = std::pow(draw_integer(0, 10) / 10.0, 4);
      const double value = std::lerp(spec.minimum, spec.maximum, share);
      mesh.settings.push_back({spec.name, spec.is_integer ? std::floor(value) : value});
      RC_LOG() << spec.name << "=" << mesh.settings.back().value << "\n";
    }
  }
  RC_PRE(find_configuration_error(provisioning, mesh.settings).empty());
  for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
    mesh.get_radio(radio).track = make_patrol_track({radio * 500.0, 0}, 400);
  }
  // Above this loss no pair is scored, so a slow schedule does not count as a failed rebuild.
  mesh.loss = 0.31;
  mesh.run_until(400);
  RC_ASSERT(mesh.format_violations() == "");
}

}  // namespace
}  // namespace ridgeline::harness
