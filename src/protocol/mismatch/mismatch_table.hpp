#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>

#include "protocol/node/radio_state.hpp"
#include "protocol/wire/profile_frame.hpp"

namespace ridgeline::core {

/// Returns the age of the last report of `subject`, if that is live on this radio's map.
std::optional<int> find_live_age_s(const RadioState& radio, LocalTimeUs now_us, RadioId subject);

/// The radios that are known to have another profile, in groups by their first differing parameter.
/// A member is *current* until it expires, or reports under this radio's profile.
class MismatchTable {
 public:
  /// In ascending order of urgency.
  enum class Change : std::uint8_t { none, refresh, flags, new_group };

  struct Group {
    GroupRecord record;
    /// The uptime that `record` refers to.
    std::int32_t time_s = 0;
    /// The group has had this radio's raised flags since its last emergency request.
    bool has_own_request = false;
  };
  struct Member {
    /// The uptime at which the radio was last known to be in its group.
    std::int32_t time_s = INT32_MIN / 2;
    RadioId radio = max_radio_count;
    std::uint8_t group_index = 0;
    bool has_emergency = false;
    bool is_in_both_groups = false;
    /// The weight of the neighbors' frames that have repeated it since the last `reset_copies`.
    std::uint8_t copy_weight = 0;
  };

  explicit MismatchTable(const RadioState& radio) : radio_(radio) {}

  /// `copy_weight` is added to the member's if `record` is about as new as the member.
  Change merge_member(LocalTimeUs now_us, const GroupRecord& group, const MemberRecord& record,
                      int copy_weight);
  void reset_copies();
  /// Follows the delivery of the own flag. `flags_hash` is this radio's.
  void update_own_request(LocalTimeUs now_us, bool is_raised, std::uint16_t flags_hash);

  /// False if no member can be current. It takes constant time.
  [[nodiscard]] bool may_have_members(LocalTimeUs now_us) const;
  /// Calls `visit` with the group of each current member and that member, group by group.
  template <typename Visitor>
  void visit_members(LocalTimeUs now_us, const Visitor& visit) const {
    for (std::size_t index = 0; index < groups_.size() && may_have_members(now_us); ++index) {
      for (const Member& member : members_) {
        if (member.group_index == index && is_current(now_us, member)) {
          visit(groups_[index], member);
        }
      }
    }
  }
  /// True if `predicate` holds for the group of a current member and that member.
  template <typename Predicate>
  [[nodiscard]] bool has_member(LocalTimeUs now_us, const Predicate& predicate) const {
    bool is_found = false;
    visit_members(now_us, [&](const Group& group, const Member& member) {
      is_found = is_found || predicate(group, member);
    });
    return is_found;
  }
  /// Tells if each group holds the own flag, which is `is_raised`. Empty if there is no group.
  [[nodiscard]] std::optional<bool> is_own_request_delivered(LocalTimeUs now_us,
                                                             bool is_raised) const;
  [[nodiscard]] static MemberRecord make_record(LocalTimeUs now_us, const Member& member);
  /// See `Node::get_setting_mismatches`.
  std::size_t get_mismatches(LocalTimeUs now_us, std::span<SettingMismatch> mismatches) const;

 private:
  [[nodiscard]] bool is_current(LocalTimeUs now_us, const Member& member) const;
  [[nodiscard]] bool is_group_used(LocalTimeUs now_us, std::size_t group_index) const;
  /// Both return the entry to use, which may be a free one, or null if the table is full.
  Group* find_group(LocalTimeUs now_us, const GroupRecord& record);
  Member* find_member(LocalTimeUs now_us, const GroupRecord& group, const MemberRecord& record);
  Change update_group(std::size_t group_index, const Group& next, bool is_new_group);

  const RadioState& radio_;
  std::array<Group, 8> groups_{};
  std::array<Member, max_setting_mismatch_count> members_{};
  std::int32_t newest_time_s_ = INT32_MIN / 2;
  bool is_own_flag_raised_ = false;
  std::int32_t own_request_time_s_ = 0;
};

}  // namespace ridgeline::core
