#include "scoring/report.hpp"
#include "scoring/verdict.hpp"

namespace ridgeline {
namespace {

using Json = nlohmann::ordered_json;

constexpr int report_format_version = 1;

Json convert_durations(const DurationSummary& durations) {
  return {{"count", durations.count},
          {"unfinished_count", durations.unfinished_count},
          {"p50_s", durations.p50_s},
          {"p99_s", durations.p99_s},
          {"worst_s", durations.worst_s}};
}

Json convert_violation_counts(const ViolationLog& violations) {
  Json counts;
  for (std::size_t index = 0; index < promise_count; ++index) {
    counts[std::string(check_names.at(index))] = violations.counts.at(index);
  }
  return counts;
}

Json convert_violation_examples(const ViolationLog& violations) {
  Json examples = Json::array();
  for (std::size_t index = 0; index < check_names.size(); ++index) {
    for (const Violation& violation : violations.examples.at(index)) {
      examples.push_back({{"check", check_names.at(index)},
                          {"time_s", static_cast<double>(violation.time_us) / 1e6},
                          {"observer", violation.observer},
                          {"subject", violation.subject},
                          {"detail", violation.detail}});
    }
  }
  return examples;
}

Json convert_accuracy(const Accuracy& accuracy) {
  return {{"live_share", accuracy.live_share},
          {"worst_subject_live_share", accuracy.worst_subject_live_share},
          {"worst_observer_live_share", accuracy.worst_observer_live_share},
          {"worst_minute_live_share", accuracy.worst_minute_live_share},
          {"foot_error_p50_m", accuracy.foot_error_p50_m},
          {"foot_error_p95_m", accuracy.foot_error_p95_m},
          {"foot_radius_p50_m", accuracy.foot_radius_p50_m},
          {"foot_radius_p95_m", accuracy.foot_radius_p95_m},
          {"aboard_error_p95_m", accuracy.aboard_error_p95_m},
          {"aboard_radius_p95_m", accuracy.aboard_radius_p95_m},
          {"age_p50_s", accuracy.age_p50_s},
          {"age_p95_s", accuracy.age_p95_s},
          {"age_p99_s", accuracy.age_p99_s}};
}

Json convert_contract(const std::vector<ContractRow>& rows) {
  Json contract;
  for (const ContractRow& row : rows) {
    contract[row.key] = {{row.is_minimum ? "minimum" : "maximum", row.limit},
                         {"is_met", row.is_met}};
  }
  return contract;
}

Json convert_radios(const std::vector<RadioReport>& radios) {
  Json rows = Json::array();
  for (const RadioReport& radio : radios) {
    rows.push_back({{"scored_share", radio.scored_share},
                    {"subject_live_share", radio.subject_live_share},
                    {"observer_live_share", radio.observer_live_share},
                    {"bytes_per_minute", radio.bytes_per_minute}});
  }
  return rows;
}

Json convert_minutes(const std::vector<MinuteReport>& minutes) {
  Json series = Json::array();
  for (const MinuteReport& minute : minutes) {
    series.push_back({{"live_share", minute.live_share},
                      {"everyone_live_share", minute.everyone_live_share},
                      {"command_post_live_share", minute.command_post_live_share},
                      {"foot_error_p50_m", minute.foot_error_p50_m},
                      {"foot_error_p95_m", minute.foot_error_p95_m},
                      {"foot_radius_p50_m", minute.foot_radius_p50_m},
                      {"foot_radius_p95_m", minute.foot_radius_p95_m},
                      {"aboard_error_p95_m", minute.aboard_error_p95_m},
                      {"aboard_radius_p95_m", minute.aboard_radius_p95_m},
                      {"bytes_per_radio_minute", minute.bytes_per_radio_minute},
                      {"bytes_by_purpose", minute.bytes_by_purpose},
                      {"channel_use", minute.channel_use},
                      {"relay_count", minute.relay_count},
                      {"unrecovered_entry_count", minute.unrecovered.count},
                      {"lowest_battery_share", minute.lowest_battery_share}});
  }
  return series;
}

template <typename Value>
Json convert_optional(const std::optional<Value>& value) {
  return value ? Json(*value) : Json();
}

Json convert_verdict(const Verdict& verdict) {
  const auto get_level_name = [](VerdictLevel level) {
    return verdict_level_names.at(static_cast<std::size_t>(level));
  };
  Json findings = Json::array();
  for (const Finding& finding : verdict.findings) {
    findings.push_back({{"topic", finding_topic_names.at(static_cast<std::size_t>(finding.topic))},
                        {"level", get_level_name(finding.level)},
                        {"text", finding.text}});
  }
  return {{"level", get_level_name(verdict.level)},
          {"headline", verdict.headline},
          {"findings", findings}};
}

Json convert_blackouts(const std::vector<Blackout>& blackouts) {
  Json rows = Json::array();
  for (const Blackout& blackout : blackouts) {
    rows.push_back({{"kind", blackout_kind_names.at(static_cast<std::size_t>(blackout.kind))},
                    {"start_s", blackout.start_s},
                    {"duration_s", blackout.get_duration_s()},
                    {"is_open", blackout.is_open}});
  }
  return rows;
}

Json convert_people(const std::vector<CutOffPerson>& people, const Report& report) {
  Json rows = Json::array();
  for (const CutOffPerson& person : people) {
    rows.push_back({{"radio", person.radio},
                    {"name", report.get_name(person.radio)},
                    {"live_share", person.live_share},
                    {"longest_cut_off_s", person.longest_cut_off_s}});
  }
  return rows;
}

Json convert_flags(const Report& report) {
  Json rows = Json::array();
  for (const FlagReach& flag : report.everyone.flags) {
    rows.push_back({{"radio", flag.radio},
                    {"name", report.get_name(flag.radio)},
                    {"raised_s", flag.raised_s},
                    {"cleared_s", convert_optional(flag.cleared_s)},
                    {"reached_map_count", flag.reached_map_count},
                    {"map_count", flag.map_count},
                    {"slow_map_count", flag.slow_map_count},
                    {"command_post_delay_s", convert_optional(flag.post_delay_s)}});
  }
  return rows;
}

Json convert_visibility(const Report& report) {
  Json flags = Json::array();
  for (const UndeliveredFlag& flag : report.everyone.undelivered_flags) {
    flags.push_back({{"radio", flag.radio},
                     {"name", report.get_name(flag.radio)},
                     {"raised_s", flag.raised_s},
                     {"reached_map_count", flag.reached_map_count},
                     {"map_count", flag.map_count},
                     {"is_inconclusive", flag.is_inconclusive}});
  }
  Json late_flags = Json::array();
  for (const LateFlag& flag : report.everyone.late_flags) {
    late_flags.push_back({{"radio", flag.radio},
                          {"name", report.get_name(flag.radio)},
                          {"raised_s", flag.raised_s},
                          {"late_map_count", flag.late_map_count},
                          {"worst_delay_s", flag.worst_delay_s}});
  }
  return {{"live_share", report.everyone.live_share},
          {"cut_off_people", convert_people(report.everyone.cut_off_people, report)},
          {"separated_people", convert_people(report.everyone.separated_people, report)},
          {"flags", convert_flags(report)},
          {"undelivered_flags", flags},
          {"late_flags", late_flags},
          {"flag_latency", convert_durations(report.everyone.flag_latency)}};
}

Json convert_orders(const std::vector<OrderReport>& orders) {
  Json rows = Json::array();
  for (const OrderReport& order : orders) {
    const OrderTally& tally = order.tally;
    rows.push_back({{"kind", order_kind_names.at(static_cast<std::size_t>(tally.kind))},
                    {"audience", audience_names.at(static_cast<std::size_t>(tally.audience))},
                    {"issuer", tally.issuer},
                    {"given_s", tally.given_s},
                    {"error", order_error_names.at(static_cast<std::size_t>(tally.error))},
                    {"ended_s", convert_optional(tally.ended_s)},
                    {"addressee_count", tally.addressee_count},
                    {"shown_count", tally.shown_count},
                    {"delivered_count", tally.delivered_count},
                    {"acknowledged_count", tally.acknowledged_count},
                    {"delivery", convert_durations(order.delivery)},
                    {"receipt", convert_durations(order.receipt)},
                    {"acknowledgment", convert_durations(order.acknowledgment)}});
  }
  return rows;
}

}  // namespace

Json convert_report_to_json(const Report& report) {
  Json json = {{"format_version", report_format_version},
               {"protocol", report.protocol_name},
               {"seed", report.seed},
               {"radio_count", report.radio_count},
               {"duration_s", report.duration_s},
               {"verdict", convert_verdict(build_verdict(report))},
               {"everyone", convert_visibility(report)},
               {"blackouts", convert_blackouts(report.blackouts)},
               {"command_post", convert_command_post_to_json(report)},
               {"bytes_per_radio_minute", report.bytes_per_radio_minute},
               {"busiest_radio_bytes_per_minute", report.busiest_radio_bytes_per_minute},
               {"relayed_bytes_per_radio_minute", report.relayed_bytes_per_radio_minute},
               {"lowest_battery_share", report.lowest_battery_share},
               {"scored_share", report.scored_share},
               {"channel_use", report.channel_use},
               {"peak_airtime_share", report.peak_airtime_share},
               {"mean_relay_count", report.mean_relay_count},
               {"frame_count", report.frame_count},
               {"view_count", report.view_count},
               {"scored_entry_count", report.scored_entry_count},
               {"violations", convert_violation_counts(report.violations)},
               {"violation_examples", convert_violation_examples(report.violations)},
               {"recovered_regressions", report.recovered_regressions},
               {"vanished_entries", report.violations.get_count(Check::vanished)},
               {"accuracy", convert_accuracy(report.accuracy)},
               {"contract", convert_contract(report.contract)},
               {"bytes_by_purpose", report.bytes_by_purpose},
               {"dropped_frames", report.dropped_frames},
               {"refusals", report.refusals},
               {"recovery",
                {{"cold_start", convert_durations(report.recovery.cold_start)},
                 {"restart", convert_durations(report.recovery.restart)},
                 {"partition_heal", convert_durations(report.recovery.partition_heal)},
                 {"connected_stale", convert_durations(report.recovery.connected_stale)},
                 {"unrecovered_entry_count", report.recovery.unrecovered_entry_count},
                 {"outdated_entry_count", report.recovery.outdated.count}}},
               {"emergency",
                {{"latency", convert_durations(report.emergency_latency)},
                 {"wrong_flag_count", report.violations.get_count(Check::emergency)}}},
               {"limit_faults",
                {{"wrong_subject_count", report.limit_faults.wrong_subject_count},
                 {"wrong_entry_count", report.limit_faults.wrong_entry_count},
                 {"worst_excess_m", report.limit_faults.worst_excess_m},
                 {"wrong_duration", convert_durations(report.limit_faults.wrong_duration)}}},
               {"radios", convert_radios(report.radios)},
               {"minutes", convert_minutes(report.minutes)}};
  if (const ViolationLog& log = report.violations; !log.duplicated_subjects.empty()) {
    json["duplicate_numbers"] = {
        {"subjects", log.duplicated_subjects},
        {"violation_count", log.duplicated_count},
        {"last_wrong_position_s",
         static_cast<double>(log.duplicated_position_us) / microseconds_per_second}};
  }
  if (!report.zones.empty()) {
    json["zones"] = {{"wrong_count", report.violations.get_count(Check::zone)},
                     {"entries", report.zones}};
  }
  if (!report.orders.empty() || report.command_acknowledgment.count > 0) {
    json["orders"] = {
        {"wrong_count", report.violations.get_count(Check::order)},
        {"entries", convert_orders(report.orders)},
        {"emergency_acknowledgment", convert_durations(report.command_acknowledgment)}};
  }
  return json;
}

}  // namespace ridgeline
