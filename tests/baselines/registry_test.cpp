#include "baselines/registry.hpp"

#include <gmock/gmock.h>

#include "baselines/fake_platform.hpp"
#include "scenario/input_error.hpp"

namespace ridgeline {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;

std::string get_error(std::string_view name, const std::vector<ProtocolSetting>& settings) {
  try {
    Protocol(name, settings).check_provisioning(baselines::make_test_provisioning());
  } catch (const InputError& error) {
    return error.what();
  }
  return "no error";
}

TEST(Registry, ListsTheDefaultProtocolFirstAndLabelsMeshtasticAsModel) {
  EXPECT_THAT(get_protocol_names(), ElementsAre(default_protocol_name, "full-fix", "meshtastic",
                                                "dead-reckoning", "flood"));
  EXPECT_THAT(get_protocol_spec("meshtastic").label, HasSubstr("model"));
}

TEST(Registry, RefusesUnknownProtocolAndListsTheKnownOnes) {
  EXPECT_THAT(get_error("flod", {}), AllOf(HasSubstr("'flod'"), HasSubstr("dead-reckoning")));
  EXPECT_THAT(get_error("flood", {{"flod.period_s", 5, "a.toml:7"}}),
              AllOf(HasSubstr("a.toml:7"), HasSubstr("'flod'")));
}

TEST(Registry, NamesTheUpgradeStepForARemovedProtocolOrSetting) {
  const auto has_upgrade_step = HasSubstr("in CHANGELOG.md");
  EXPECT_THAT(get_error("slotted", {}),
              AllOf(HasSubstr("'slotted' was removed"), has_upgrade_step));
  EXPECT_THAT(get_error("ridgeline", {{"coded.cycle_s", 5, "a.toml:7"}}),
              AllOf(HasSubstr("a.toml:7"), HasSubstr("'coded' was removed"), has_upgrade_step));
  EXPECT_THAT(
      get_error("flood", {{"full-fix.deputies", 3, "a.toml:8"}}),
      AllOf(HasSubstr("a.toml:8: protocol.full-fix.deputies was removed"), has_upgrade_step));
}

TEST(Registry, NamesLocationKeyAndValueOfInvalidSetting) {
  EXPECT_THAT(get_error("flood", {{"hop_limit", 5, "a.toml:3"}}),
              HasSubstr("a.toml:3: unknown key protocol.hop_limit"));
  EXPECT_THAT(get_error("flood", {{"period_s", 0.5, "a.toml:4"}}),
              HasSubstr("a.toml:4: protocol.period_s = 0.5 is outside the range 1 to 3600"));
}

TEST(Registry, RefusesAFractionOfAnIntegerSetting) {
  EXPECT_THAT(get_error("ridgeline", {{"cycle_s", 5.5, "a.toml:4"}}),
              HasSubstr("a.toml:4: protocol.cycle_s = 5.5 must be an integer"));
}

TEST(Registry, ValidatesSettingsOfProtocolsThatAreNotSelected) {
  EXPECT_THAT(get_error("flood", {{"meshtastic.hop_limit", 8, "a.toml:9"}}), HasSubstr("a.toml:9"));
}

TEST(Registry, ScopedSettingWinsAndAppliesToItsProtocolOnly) {
  const std::vector<ProtocolSetting> settings = {{"flood.period_s", 5, ""}, {"period_s", 20, ""}};
  EXPECT_THAT(Protocol("flood", settings).get_settings(), ElementsAre(FieldsAre("period_s", 5)));
  EXPECT_THAT(Protocol("meshtastic", settings).get_settings(),
              ElementsAre(FieldsAre("period_s", 20)));
}

TEST(Registry, RefusesAShiftThatTheBatteryCannotLast) {
  Provisioning provisioning = baselines::make_test_provisioning();
  provisioning.budget = {.shift_s = 86'400};
  for (const ProtocolSpec& spec : get_protocol_specs()) {
    EXPECT_THAT([&] { Protocol(spec.name).check_provisioning(provisioning); },
                testing::ThrowsMessage<InputError>(
                    "budget: battery_wh = 4.4 with reserve = 0.2 allows 146.7 mW for shift_s = "
                    "86400, but a listening radio draws base_mw + receive_mw = 210 mW; raise "
                    "battery_wh, or lower shift_s to well below 60342, which leaves nothing for "
                    "transmissions"));
  }
  provisioning.budget.shift_s = 60'342;
  EXPECT_NO_THROW(Protocol("flood").check_provisioning(provisioning));
}

TEST(Registry, RefusesSettingsThatCannotRun) {
  EXPECT_THAT(get_error("flood", {{"power_index", 4, ""}}), HasSubstr("radio.tx_power_dbm"));
  EXPECT_THAT(get_error("flood", {{"min_window_exponent", 13, ""}}), HasSubstr("exceeds"));
  EXPECT_THAT(get_error("flood", {{"queue_capacity", 2.5, ""}}), HasSubstr("must be an integer"));
}

}  // namespace
}  // namespace ridgeline
