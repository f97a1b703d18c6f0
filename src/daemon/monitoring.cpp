#include "daemon/monitoring.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <iterator>

#include "daemon/duplicate_numbers.hpp"
#include "daemon/roll_call.hpp"
#include "daemon/view_formats.hpp"

namespace ridgeline {
namespace {

constexpr std::int64_t health_timeout_s = 5;
/// Indexed by `VisibilityFault`.
constexpr std::array<std::string_view, visibility_fault_names.size()> visibility_fault_causes = {
    "",
    "it does not get a GNSS sample every second",
    "its GNSS time is outside the incident, or contradicts its clock or its stored reports",
    "its GNSS positions are too inaccurate, or break the motion limits",
    "its clock is too uncertain for its time slots",
    "it hears no other radio: it is out of range, or its GNSS time or provisioning differs",
    "it has sent no report in 60 s: it has just started, misses its time slots or their samples, "
    "or is out of airtime"};

std::string escape_label_value(std::string_view text) {
  std::string result;
  for (const char character : text) {
    if (character == '\\' || character == '"' || character == '\n') {
      result += '\\';
    }
    result += character == '\n' ? 'n' : character;
  }
  return result;
}

class MetricsWriter {
 public:
  /// Starts a metric. A `name` that ends in `_total` is a counter.
  void add_metric(std::string_view name, std::string_view help, std::string_view type = "gauge") {
    name_ = name;
    fmt::format_to(std::back_inserter(text_),
                   "# HELP ridgeline_{0} {1}\n# TYPE ridgeline_{0} {2}\n", name, help,
                   name.ends_with("_total") ? "counter" : type);
  }

  /// Adds a sample of the current metric. `suffix` holds a name suffix, labels, or both.
  template <typename Value>
  void add_sample(std::string_view suffix, Value value) {
    fmt::format_to(std::back_inserter(text_), "ridgeline_{}{} {}\n", name_, suffix, value);
  }

  template <typename Value>
  void add_scalar(std::string_view name, std::string_view help, Value value) {
    add_metric(name, help);
    add_sample("", value);
  }

  [[nodiscard]] const std::string& get_text() const { return text_; }

 private:
  std::string text_;
  std::string_view name_;
};

void add_counters(MetricsWriter& writer, const RadioStatistics& statistics) {
  writer.add_scalar("transmitted_frames_total", "Frames submitted to the medium.",
                    statistics.transmitted_frame_count);
  writer.add_scalar("transmitted_bytes_total", "Bytes on air, with frame overhead.",
                    statistics.transmitted_byte_count);
  writer.add_scalar("received_frames_total", "Frames given to the protocol.",
                    statistics.received_frame_count);
  writer.add_scalar("gnss_samples_total", "GNSS samples given to the protocol.",
                    statistics.gnss_sample_count);
  writer.add_scalar("unusable_gnss_samples_total", "Samples from gpsd that were dropped.",
                    statistics.unusable_gnss_sample_count);
  writer.add_scalar("refused_datagrams_total",
                    "Datagrams with a wrong tag, format or radio number.",
                    statistics.refused_datagram_count);
  writer.add_scalar("expired_inputs_total", "Frames and samples dropped for their timestamp.",
                    statistics.expired_input_count);
  writer.add_scalar("dropped_conditional_frames_total",
                    "Frames that listen-before-talk did not send.",
                    statistics.dropped_conditional_frame_count);
  writer.add_scalar("carrier_queries_total", "Carrier sense requests to the medium.",
                    statistics.carrier_query_count);
  writer.add_scalar("unanswered_carrier_queries_total",
                    "Requests that timed out and counted as busy.",
                    statistics.unanswered_carrier_query_count);
  writer.add_scalar("syncs_total", "Syncs of the state file.", statistics.sync_count);
  writer.add_scalar("failed_syncs_total", "Syncs that failed.", statistics.failed_sync_count);
  writer.add_metric("refusals_total", "Frames, entries and samples that the protocol refused.");
  for (std::size_t index = 0; index < refusal_names.size(); ++index) {
    writer.add_sample(fmt::format("{{reason=\"{}\"}}", refusal_names.at(index)),
                      statistics.refusal_counts.at(index));
  }
}

void add_timeout_delays(MetricsWriter& writer, const RadioStatistics& statistics) {
  writer.add_metric("timeout_delay_seconds", "Delay from a protocol timeout to its handling.",
                    "histogram");
  std::uint64_t count = 0;
  for (std::size_t index = 0; index < timeout_delay_bounds_us.size(); ++index) {
    count += statistics.timeout_delay_counts.at(index);
    writer.add_sample(fmt::format("_bucket{{le=\"{}\"}}", timeout_delay_bounds_us.at(index) / 1e6),
                      count);
  }
  count += statistics.timeout_delay_counts.back();
  writer.add_sample("_bucket{le=\"+Inf\"}", count);
  writer.add_sample("_sum", statistics.timeout_delay_sum_us / 1e6);
  writer.add_sample("_count", count);
}

void add_view_gauges(MetricsWriter& writer, const IncidentInfo& incident,
                     const ViewSnapshot& view) {
  const auto count_entries = [&](const auto& predicate) {
    std::size_t count = 0;
    for (std::size_t radio_id = 0; radio_id < view.entries.size(); ++radio_id) {
      const MapEntry& entry = view.entries[radio_id];
      const bool is_counted =
          entry.status == EntryStatus::live || incident.is_expected(radio_id, entry);
      count += is_counted && predicate(entry) ? 1 : 0;
    }
    return count;
  };
  writer.add_metric("entries", "Map entries by status, without silent radios that are off duty.");
  for (const std::string_view status : entry_status_names) {
    writer.add_sample(
        fmt::format("{{status=\"{}\"}}", status),
        count_entries([&](const MapEntry& entry) { return get_status_name(entry) == status; }));
  }
  writer.add_scalar("emergencies", "Map entries with a raised emergency flag.",
                    count_entries([](const MapEntry& entry) { return entry.has_emergency; }));
  writer.add_scalar("duplicate_numbers", "Numbers that several radios use.",
                    view.duplicate_numbers.size());
  writer.add_scalar("is_relay", "1 while this radio sends extra frames.", view.is_relay ? 1 : 0);
}

void add_order_gauges(MetricsWriter& writer, const IncidentInfo& incident,
                      const ViewSnapshot& view) {
  writer.add_scalar("active_orders", "Orders that are neither cancelled nor superseded.",
                    std::ranges::count_if(view.orders, &Order::is_active));
  writer.add_metric("order_receipts", "People whom an active order addresses, by receipt.");
  for (const OrderSnapshot& order : view.orders) {
    if (order.is_active) {
      const RollCall roll_call = make_roll_call(incident, view, order);
      for (std::size_t index = 0; index < roll_call_names.size(); ++index) {
        writer.add_sample(
            fmt::format(R"({{order="{}",receipt="{}"}})", order.id, roll_call_names.at(index)),
            roll_call.radios.at(index).size());
      }
    }
  }
}

void add_mismatch_gauges(MetricsWriter& writer, const std::vector<MismatchGroup>& groups) {
  std::size_t radio_count = 0;
  writer.add_metric("setting_mismatch", "1 for each named radio with another value of a setting.");
  for (const MismatchGroup& group : groups) {
    radio_count += group.radio_count;
    for (const RadioId radio : group.radios) {
      writer.add_sample(fmt::format(R"({{radio="{}",setting="{}",value="{}"}})", radio,
                                    group.setting, group.value),
                        1);
    }
  }
  writer.add_scalar("mismatched_radios", "Radios with this key and other settings.", radio_count);
}

}  // namespace

std::vector<std::string> find_health_problems(const RadioStatistics& statistics) {
  const auto is_recent = [&](std::optional<LocalTimeUs> time_us) {
    return time_us && statistics.uptime_us - *time_us <= health_timeout_s * microseconds_per_second;
  };
  std::vector<std::string> problems;
  if (!is_recent(statistics.last_medium_reply_us)) {
    problems.push_back(fmt::format("no reply from the medium in the last {} s", health_timeout_s));
  }
  const bool needs_fix = !statistics.is_surveyed || statistics.time_source != TimeSource::mesh;
  if (needs_fix && !is_recent(statistics.last_gnss_sample_us)) {
    problems.push_back(fmt::format("no usable GNSS sample in the last {} s{}{}", health_timeout_s,
                                   statistics.gnss_error.empty() ? "" : ": ",
                                   statistics.gnss_error));
  }
  if (statistics.visibility_fault == VisibilityFault::gnss_time_refused &&
      statistics.lockout_remaining_s > 0) {
    problems.push_back(fmt::format(
        "other radios cannot see this radio, because its GNSS time went back and it must not reuse "
        "a time: if the new time is right, it sends only emergency flags for at least {} s more",
        statistics.lockout_remaining_s));
  } else if (needs_fix && statistics.visibility_fault != VisibilityFault::none) {
    problems.push_back(fmt::format(
        "other radios cannot see this radio, because {}",
        visibility_fault_causes.at(static_cast<std::size_t>(statistics.visibility_fault))));
  }
  std::ranges::transform(statistics.mismatch_groups, std::back_inserter(problems),
                         describe_mismatch);
  std::ranges::transform(statistics.duplicate_numbers, std::back_inserter(problems),
                         describe_duplicate_number);
  if (!statistics.key_error.empty()) {
    problems.push_back(statistics.key_error);
  }
  if (!statistics.storage_error.empty()) {
    problems.push_back("the last sync failed: " + statistics.storage_error);
  }
  if (statistics.sync_start_us && !is_recent(statistics.sync_start_us)) {
    problems.push_back(fmt::format("a sync has taken more than {} s", health_timeout_s));
  }
  return problems;
}

std::string format_metrics(const IncidentInfo& incident, const RadioStatistics& statistics,
                           const ViewSnapshot& view) {
  MetricsWriter writer;
  writer.add_metric("radio_info", "This radio's identity.");
  writer.add_sample(
      fmt::format(R"({{radio="{}",name="{}",protocol="{}"}})", incident.observer,
                  escape_label_value(incident.get_name(incident.observer)), incident.protocol_name),
      1);
  writer.add_scalar("uptime_seconds", "Time since the boot.", statistics.uptime_us / 1e6);
  writer.add_scalar("healthy", "1 while /health returns 200.",
                    find_health_problems(statistics).empty() ? 1 : 0);
  writer.add_scalar(
      "battery_ratio", "Remaining share of the battery.",
      statistics.last_medium_reply_us ? fmt::to_string(statistics.battery_share) : "NaN");
  add_view_gauges(writer, incident, view);
  add_order_gauges(writer, incident, view);
  add_mismatch_gauges(writer, statistics.mismatch_groups);
  add_counters(writer, statistics);
  add_timeout_delays(writer, statistics);
  return writer.get_text();
}

}  // namespace ridgeline
