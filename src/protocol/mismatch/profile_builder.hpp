#pragma once

#include <bitset>
#include <cstddef>
#include <optional>

#include "protocol/mismatch/mismatch_table.hpp"
#include "protocol/mismatch/notice_bridge.hpp"
#include "protocol/mismatch/profile.hpp"
#include "protocol/wire/profile_frame.hpp"

namespace ridgeline::core {

using ParameterSet = std::bitset<max_parameter_count>;

/// Fills one frame with the part of an announcement or a relay that starts at `first_item`. An
/// *item* is a record other than a `GroupRecord`, which each frame repeats for its members.
class ProfileBuilder {
 public:
  ProfileBuilder(ProfileMessage& message, std::size_t first_item)
      : message_(message), first_item_(first_item) {}

  /// Describes the own group by `parameters` and those of the known groups, states the notices if
  /// a group has other flags, and adds the hashes of all parameters.
  void add_announcement(LocalTimeUs now_us, const RadioState& radio,
                        const MismatchTable& mismatches, NoticeBridge& bridge,
                        ParameterSet parameters);
  /// Repeats the members whose `copy_weight` is below `max_copy_weight`.
  void add_relay(LocalTimeUs now_us, const MismatchTable& mismatches, int max_copy_weight);
  /// Returns the `first_item` of the next frame, or 0 if none is needed.
  [[nodiscard]] std::size_t get_next_item() const { return next_item_; }

 private:
  void add_own_group(LocalTimeUs now_us, const RadioState& radio, const MismatchTable& mismatches,
                     const NoticeBridge& bridge, std::size_t parameter_index);
  /// Returns true if `record` is in this frame. `group` is that of a `MemberRecord`.
  bool add_item(const ProfileRecord& record, const std::optional<GroupRecord>& group = {});

  ProfileMessage& message_;
  std::size_t first_item_;
  std::size_t item_count_ = 0;
  std::size_t next_item_ = 0;
  std::optional<GroupRecord> last_group_;
};

}  // namespace ridgeline::core
