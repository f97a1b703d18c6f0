#pragma once

#include <cstdint>
#include <vector>

#include "scoring/histogram.hpp"
#include "scoring/violation.hpp"
#include "scoring/world.hpp"

namespace ridgeline {

/// Checks that a radio tells its user that command has the emergency exactly if that is so. It is
/// not thread-safe. All calls but `apply_event` have the time of the last `World::begin_second`.
class CommandAcknowledgmentChecker {
 public:
  CommandAcknowledgmentChecker(const World& world, ViolationLog& violations)
      : world_(world), violations_(violations), subjects_(world.get_radio_count()) {}

  void apply_event(std::int64_t time_us, RadioId radio, RadioEvent event);
  /// `post` has accepted `Node::acknowledge_emergency` with these arguments.
  void record_acknowledgment(RadioId post, RadioId subject, std::uint64_t flag_version);
  /// Call for each running radio whose own entry has a raised flag, or that `is_acknowledged`.
  void check_subject(RadioId subject, std::uint64_t flag_version, bool is_acknowledged);

  /// Returns the times from a post's acknowledgment until the subject shows it.
  [[nodiscard]] const Histogram& get_delays_s() const { return delays_s_; }

 private:
  struct Acknowledgment {
    IncidentTimeS time_s = 0;
    RadioId post = 0;
    std::uint64_t flag_version = 0;
    bool was_shown = false;
  };
  struct Subject {
    /// The last raise, unless a crash may have brought back an earlier one.
    std::int64_t raise_us = 0;
    std::vector<Acknowledgment> acknowledgments;
  };

  const World& world_;
  ViolationLog& violations_;
  std::vector<Subject> subjects_;
  Histogram delays_s_;
};

}  // namespace ridgeline
