#include "cluster/cluster_report.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace ridgeline {
namespace {

using Json = nlohmann::ordered_json;

/// A radio that serves no view for this long has hung, and its promises went unchecked.
constexpr IncidentTimeS max_view_gap_s = 30;
/// A shorter life consists mostly of the start-up, so it does not count for the highest CPU share.
constexpr std::int64_t min_measured_lifetime_us = 10 * microseconds_per_second;

double get_cpu_share(const ProcessUsage& usage) {
  return static_cast<double>(usage.cpu_time_us) /
         static_cast<double>(std::max<std::int64_t>(usage.lifetime_us, 1));
}

Json summarize_usage(const std::vector<ProcessEnd>& ends, ProcessRole role) {
  ProcessUsage total;
  std::size_t process_count = 0;
  double highest_cpu_share = 0;
  for (const ProcessEnd& end : ends) {
    if (end.role == role && end.was_expected) {
      ++process_count;
      total.lifetime_us += end.usage.lifetime_us;
      total.cpu_time_us += end.usage.cpu_time_us;
      total.peak_resident_bytes =
          std::max(total.peak_resident_bytes, end.usage.peak_resident_bytes);
      if (end.usage.lifetime_us >= min_measured_lifetime_us) {
        highest_cpu_share = std::max(highest_cpu_share, get_cpu_share(end.usage));
      }
    }
  }
  return {{"process_count", process_count},
          {"peak_resident_mib", static_cast<double>(total.peak_resident_bytes) / (1 << 20)},
          {"mean_cpu_share", get_cpu_share(total)},
          {"highest_cpu_share", highest_cpu_share}};
}

Json convert_outage_to_json(const HostOutage& outage) {
  Json document = {
      {"kind", outage_kind_names.at(static_cast<std::size_t>(outage.kind))},
      {"host", outage.host_index},
      {"begin_s", to_seconds(outage.begin_us)},
      {"end_s", outage.end_us == end_of_time_us ? Json() : Json(to_seconds(outage.end_us))}};
  if (outage.kind == OutageKind::cut_off) {
    document["peer"] = outage.peer_index;
  }
  return document;
}

std::string format_outage(const Json& outage) {
  return fmt::format(
      "  host {}: {}{}, from {:.0f} s to {}\n", outage["host"].get<int>(),
      outage["kind"].get<std::string>(),
      outage.contains("peer") ? fmt::format(" from host {}", outage["peer"].get<int>()) : "",
      outage["begin_s"].get<double>(),
      outage["end_s"].is_null() ? "the end"
                                : fmt::format("{:.0f} s", outage["end_s"].get<double>()));
}

}  // namespace

Json make_cluster_document(const RunHistory& history, const ReplayResult& result) {
  const auto unexpected_exit_count =
      std::count_if(history.process_ends.begin(), history.process_ends.end(),
                    [](const ProcessEnd& end) { return !end.was_expected; });
  Json outages = Json::array();
  std::transform(result.outages.begin(), result.outages.end(), std::back_inserter(outages),
                 convert_outage_to_json);
  Json document = {
      {"host_count", history.hosts.size()},
      {"has_process_failure",
       unexpected_exit_count > 0 || result.longest_view_gap_s >= max_view_gap_s},
      {"unexpected_exit_count", unexpected_exit_count},
      {"missing_records", result.missing_records},
      {"missing_view_count", result.missing_view_count},
      {"unmeasured_view_counts", result.unmeasured_view_counts},
      {"longest_view_gap_s", result.longest_view_gap_s},
      {"largest_clock_difference_ms", to_seconds(history.largest_clock_difference_us) * 1000},
      {"host_outages", outages},
      {"radios", summarize_usage(history.process_ends, ProcessRole::radio)},
      {"media", summarize_usage(history.process_ends, ProcessRole::medium)},
      {"launchers", summarize_usage(history.process_ends, ProcessRole::launcher)}};
  document.update(convert_counters_to_json(history.counters));
  return document;
}

std::string format_cluster_summary(const Json& document) {
  const Json& radios = document["radios"];
  const Json& drops = document["transport_drops"];
  std::string text = fmt::format(
      "\nProcesses\n"
      "  per radio: at most {:.1f} MiB resident; {:.2f}% of a core, at most {:.2f}%\n"
      "  missed deadlines: {} local frames, {} from other hosts, {} deliveries, "
      "{} carrier queries; {} unconfirmed frames\n"
      "  views not served: {}, at most {} s in a row\n",
      radios["peak_resident_mib"].get<double>(), radios["mean_cpu_share"].get<double>() * 100,
      radios["highest_cpu_share"].get<double>() * 100, drops["missed_local_deadline"].dump(),
      drops["missed_peer_deadline"].dump(), drops["missed_delivery_deadline"].dump(),
      drops["missed_carrier_deadline"].dump(), drops["unconfirmed_peer_frame"].dump(),
      document["missing_view_count"].dump(), document["longest_view_gap_s"].dump());
  for (const Json& outage : document["host_outages"]) {
    text += format_outage(outage);
  }
  for (std::size_t host = 0; host < document["unmeasured_view_counts"].size(); ++host) {
    if (const Json& count = document["unmeasured_view_counts"][host]; count != 0) {
      text += fmt::format(
          "  host {}: {} views are checked, but not in the percentiles of error, radius and age\n",
          host, count.dump());
    }
  }
  for (const Json& description : document["missing_records"]) {
    text += fmt::format("FAILED: {}\n", description.get<std::string>());
  }
  if (document["has_process_failure"]) {
    text += fmt::format("FAILED: {} radios ended by themselves, or one served no view for {} s\n",
                        document["unexpected_exit_count"].dump(), max_view_gap_s);
  }
  return text;
}

}  // namespace ridgeline
