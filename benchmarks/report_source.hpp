#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "medium/gnss_receiver.hpp"
#include "protocol/tracking/reporter.hpp"
#include "scenario/scenario.hpp"

namespace ridgeline {

struct SubjectReport {
  RadioId subject = 0;
  core::Track track;
  /// Empty for an anchor.
  std::optional<core::Step> step;
};

/// Returns the context of radio 0 under the scenario's protocol settings.
core::Context make_context(const Scenario& scenario, Platform& platform);

/// Runs every radio's GNSS receiver, sample filter and reporter, without a channel.
class ReportSource {
 public:
  ReportSource(const Scenario& scenario, const core::Context& context);

  /// Returns the reports of the radios that are congruent to `cycle` modulo the shard count.
  /// `cycle` must increase from call to call.
  std::vector<SubjectReport> make_reports(int cycle);
  /// Passes the samples up to `time_s` to each radio's filter. `make_reports` does this itself.
  void advance_to(IncidentTimeS time_s);
  [[nodiscard]] core::Observation get_observation(std::size_t radio) const {
    return radios_[radio].filter.get_observation();
  }
  [[nodiscard]] const core::Track& get_track(std::size_t radio) const {
    return radios_[radio].track;
  }
  [[nodiscard]] int get_shard_count() const {
    return static_cast<int>(context_.settings.shard_count);
  }

 private:
  struct Radio {
    GnssReceiver receiver;
    core::SampleFilter filter;
    core::Track track;
  };

  void add_samples(IncidentTimeS time_s);

  const Scenario& scenario_;
  const core::Context& context_;
  std::vector<Radio> radios_;
  IncidentTimeS next_sample_s_ = 0;
};

}  // namespace ridgeline
