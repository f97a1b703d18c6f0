#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "protocol/mismatch/mismatch_table.hpp"
#include "protocol/mismatch/notice_bridge.hpp"
#include "protocol/mismatch/profile_builder.hpp"
#include "protocol/mismatch/refusal_monitor.hpp"
#include "protocol/node/radio_state.hpp"
#include "protocol/wire/profile_frame.hpp"
#include "protocol/wire/unslotted_sender.hpp"

namespace ridgeline::core {

/// Finds the radios that have this radio's key and another profile. It is silent, and draws no
/// random number, until the radio refuses many frames or hears a profile frame. One radio of each
/// group then sends *announcements* to the others, and each group *relays* what it has heard.
/// See journal/setting-mismatches.md.
class ProfileExchange {
 public:
  /// No frame or tick causes a transmission sooner than this.
  static constexpr LocalTimeUs min_delay_us = 1'100'000;

  explicit ProfileExchange(RadioState& radio);

  /// Call with each sample, even one outside the incident.
  void record_sample(const GnssSample& sample);
  /// Returns true if `frame` is an authentic profile frame.
  bool receive_frame(LocalTimeUs now_us, const ReceivedFrame& frame);
  /// Call with the result of each `FrameLink::open`.
  void record_slotted_frame(LocalTimeUs now_us, bool is_authentic);
  /// Call once a second.
  void update_timers(LocalTimeUs now_us, bool is_relay);
  [[nodiscard]] LocalTimeUs get_next_timeout() const;
  void handle_timeout(LocalTimeUs now_us);
  void handle_transmit_result(LocalTimeUs now_us, LocalTimeUs start_us, bool is_sent);

  /// While there are groups with another profile, a request is `echoed` only if they all hold it.
  void update_delivery(LocalTimeUs now_us, NodeStatus& status) const;
  [[nodiscard]] const MismatchTable& get_mismatches() const { return mismatches_; }

 private:
  [[nodiscard]] bool is_current_clock(LocalTimeUs now_us, std::uint32_t clock_s) const;
  [[nodiscard]] bool has_contact(LocalTimeUs now_us) const { return now_us < contact_end_us_; }
  void receive_own_announcement(LocalTimeUs now_us, ProfileMessage& message);
  void receive_other_announcement(LocalTimeUs now_us, ProfileMessage& message, bool is_fresh);
  /// Adds the first parameter whose hash differs to `differing_parameters_`, if there is one.
  bool compare_hashes(const HashRecord& record, std::uint32_t salt);
  void receive_relay(LocalTimeUs now_us, ProfileMessage& message, float rssi_dbm);
  MismatchTable::Change merge_member(LocalTimeUs now_us, const std::optional<GroupRecord>& group,
                                     const MemberRecord& member, int copy_weight);

  [[nodiscard]] LocalTimeUs draw_response_time_us(LocalTimeUs now_us) const;
  void request_announcement(LocalTimeUs now_us);
  void request_relay(LocalTimeUs now_us, MismatchTable::Change change);
  /// Call when this radio or one of its group has sent an announcement.
  void finish_announcement(LocalTimeUs now_us);
  void finish_frame(LocalTimeUs now_us, std::size_t next_item);
  [[nodiscard]] ProfileHeader make_header(LocalTimeUs now_us);

  RadioState& radio_;
  ProfileFrameCodec codec_;
  RefusalMonitor refusals_;
  MismatchTable mismatches_{radio_};
  NoticeBridge bridge_{radio_, mismatches_};

  /// `ProfileHeader::clock_s` and `peer_clock_s`, minus the uptime.
  std::optional<std::uint32_t> clock_offset_s_;
  std::optional<std::uint32_t> peer_offset_s_;
  bool has_gnss_clock_ = false;
  bool is_outside_incident_ = false;
  bool is_relay_ = false;
  /// For how long no radio with a verified clock has echoed the own raise.
  std::uint8_t unconfirmed_raise_s_ = 0;
  std::uint16_t flags_hash_ = 0;

  /// Until then, a radio of another group counts as a neighbor.
  LocalTimeUs contact_end_us_ = 0;
  ParameterSet differing_parameters_;
  /// The time of a requested announcement, and the earliest one of a periodic announcement.
  LocalTimeUs announcement_us_ = no_timeout;
  LocalTimeUs periodic_announcement_us_ = 0;
  LocalTimeUs last_announcement_us_ = -no_timeout;
  LocalTimeUs announcement_interval_us_ = 0;
  LocalTimeUs relay_us_ = no_timeout;
  LocalTimeUs relay_interval_us_ = 0;
  LocalTimeUs last_relay_us_ = -no_timeout;

  /// If `next_item_` is not 0, the announcement or relay needs another frame.
  bool is_relaying_ = false;
  std::size_t next_item_ = 0;
  /// The value of `next_item_` once the last submitted frame is sent.
  std::size_t pending_next_item_ = 0;
  UnslottedSender sender_{radio_.link};
};

}  // namespace ridgeline::core
