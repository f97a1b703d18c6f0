#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "protocol/harness/test_mesh.hpp"

namespace ridgeline::harness {

/// What a frame carries.
struct FrameContent {
  [[nodiscard]] bool has_anchor(RadioId subject) const {
    return std::ranges::count(anchor_subjects, subject) > 0;
  }
  /// True for a frame in its sender's own slot that forwards no anchor and no notice.
  [[nodiscard]] bool is_plain_report() const {
    return is_in_own_slot && anchor_subjects.empty() && notice_subjects.empty();
  }

  bool is_in_own_slot = false;
  /// The subjects whose anchors and notices the frame forwards, unless it is a flag frame.
  std::vector<RadioId> anchor_subjects{};
  std::vector<RadioId> notice_subjects{};
};

/// Decodes frames with the incident's key, for a test's filters.
class FrameInspector {
 public:
  explicit FrameInspector(const Provisioning& provisioning,
                          std::span<const SettingValue> settings = {});
  FrameInspector(const FrameInspector&) = delete;
  FrameInspector& operator=(const FrameInspector&) = delete;
  ~FrameInspector();

  /// Returns the empty content for a frame outside the slots. Throws `std::logic_error` for a
  /// relayed frame that does not decode.
  [[nodiscard]] FrameContent inspect_frame(const AirFrame& frame);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace ridgeline::harness
