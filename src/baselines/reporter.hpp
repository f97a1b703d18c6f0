#pragma once

#include <optional>

#include "baselines/message.hpp"
#include "baselines/settings.hpp"
#include "protocol/node.hpp"

namespace ridgeline::baselines {

/// The baselines' shared predictor: constant velocity. A fix without a velocity is held.
Position predict_constant_velocity(const Fix& fix, IncidentTimeS time_s);

/// Decides which of a radio's own GNSS samples to report, and builds their messages.
class Reporter {
 public:
  /// All arguments must outlive the reporter.
  Reporter(const Provisioning& provisioning, const Settings& settings, Platform& platform);

  /// Returns the message for `sample` if one is due, after logging its fix.
  std::optional<Message> report_sample(const GnssSample& sample, IncidentTimeS time_s,
                                       bool is_aboard);
  /// A change is reported with the next sample.
  void set_emergency(bool is_raised);
  [[nodiscard]] bool has_emergency() const { return has_emergency_; }

 private:
  [[nodiscard]] bool is_past_threshold(Position position, IncidentTimeS time_s) const;
  [[nodiscard]] Message build_message(const GnssSample& sample, IncidentTimeS time_s,
                                      bool is_aboard) const;
  /// Turns `message` into a delta if the anchor is recent and near, and else into the new anchor.
  void apply_anchor_policy(Message& message);
  /// Returns a uniform random value in (0, 1].
  double draw_uniform();

  const Provisioning* provisioning_;
  const Settings* settings_;
  Platform* platform_;
  std::optional<double> due_time_s_;
  std::optional<Fix> last_fix_;
  std::optional<Fix> anchor_;
  bool has_emergency_ = false;
};

}  // namespace ridgeline::baselines
