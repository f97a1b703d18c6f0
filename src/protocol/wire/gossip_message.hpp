#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/orders/order_entry.hpp"
#include "protocol/platform/bounded_list.hpp"
#include "protocol/tracking/track.hpp"
#include "protocol/wire/adaptive_bit.hpp"
#include "protocol/wire/codeword.hpp"
#include "protocol/wire/parity_block.hpp"
#include "protocol/wire/sector_model.hpp"

namespace ridgeline::core::gossip {

enum class ReportStatus : std::uint8_t {
  lacking,
  /// The report is applied to the subject's track, or that track is newer.
  held,
  /// The step is decoded, but the track that it applies to is missing.
  baseless
};

constexpr ReportStatus make_status(bool is_held, bool is_baseless) {
  if (is_held) {
    return ReportStatus::held;
  }
  return is_baseless ? ReportStatus::baseless : ReportStatus::lacking;
}

struct DigestEntry {
  /// The number of reports that follow this one, up to `Digest::end_index`.
  std::uint16_t depth = 0;
  ReportStatus status = ReportStatus::lacking;
  /// A plain payload has its codeword.
  bool is_carried = false;
  friend bool operator==(const DigestEntry&, const DigestEntry&) = default;
};

struct AnchorEntry {
  RadioId subject = 0;
  Track track;
  friend bool operator==(const AnchorEntry&, const AnchorEntry&) = default;
};

/// Sums over the hashes of tracks, modulo a prime. The second weighs each by its report's depth
/// plus 1, so the differences of both locate one track that differs; see `TrackComparator`.
struct TrackChecksum {
  static constexpr std::uint32_t modulus = 65521;

  std::uint16_t sum = 0;
  std::uint16_t weighted_sum = 0;
};

struct ChunkRequest {
  Epoch epoch = 0;
  ChunkMask chunks = 0;
};

struct ChunkEntry {
  std::uint8_t index = 0;
  SectorChunk chunk{};
};

inline constexpr std::size_t quadrant_count = 4;
inline constexpr std::uint8_t reach_level_count = 9;
/// The distance of the sender's farthest neighbor in each quadrant; see `SiteTable`.
using ReachLevels = std::array<std::uint8_t, quadrant_count>;

/// A radio contends for extra frames with a priority from 1 to `max_priority`. 0 does not contend.
using Priority = std::uint8_t;
inline constexpr Priority max_priority = 4;

/// A larger roster can have batches. In a smaller one, a frame names most of a round, so a backlog
/// of several rounds is rare.
inline constexpr int max_unbatched_radio_count = 1000;
constexpr bool allows_batches(int radio_count) { return radio_count > max_unbatched_radio_count; }
static_assert(!allows_batches(max_sector_radio_count));
inline constexpr int max_batch_round_count = 8;
inline constexpr int keyframe_tick_count = 8;

/// A bitmap has a multiple of this many entries.
inline constexpr int bitmap_unit = 8;
inline constexpr std::size_t max_codeword_count = 512;
inline constexpr std::size_t max_anchor_count = 80;
inline constexpr std::size_t max_conflict_count = 6;
inline constexpr std::size_t max_notice_count = 48;
inline constexpr std::size_t max_order_entry_count = 10;
inline constexpr std::size_t max_chunk_count = 3;

/// What a frame says about other radios. It names reports by a bitmap of the recent ones and a list
/// of older ones, and carries either parity over all held ones or some codewords in plain.
struct Digest {
  Digest(std::size_t radio_count, std::size_t max_entry_count)
      : is_missing(radio_count), entries(max_entry_count) {}

  /// Makes it the empty digest of a frame that may name the reports before `index`.
  void reset(ReportIndex index, RadioId sender_id = 0) {
    end_index = index;
    sender = sender_id;
    table_summary = 0;
    priority = 0;
    reach_levels.reset();
    seen_count.reset();
    responder.reset();
    keyframe_tick.reset();
    track_checksum.reset();
    sector_table.reset();
    chunk_request.reset();
    chunks.resize(0);
    missing_begin = missing_span = bitmap_depth = bitmap_size = batch_round_count = 0;
    is_hub = is_battery_low = has_baseless = is_plain = is_table_unknown = false;
    entries.clear();
    codewords.clear();
    anchors.clear();
    notices.clear();
    orders.resize(0);
    conflict_depths.clear();
  }
  [[nodiscard]] ReportIndex get_index(const DigestEntry& entry) const {
    return end_index - 1 - entry.depth;
  }
  /// Returns the oldest report of the bitmap.
  [[nodiscard]] ReportIndex get_bitmap_begin() const {
    return end_index - bitmap_depth - bitmap_size;
  }
  /// Another table of the same epoch gives wrong entries. The checksum of parity covers those, but
  /// nothing else would cover the indexes of plain codewords or a track checksum.
  [[nodiscard]] bool has_table_hash() const { return is_plain || track_checksum; }
  /// Calls `visit` with each subject that the missing set covers.
  template <typename Visitor>
  void visit_missing_span(Visitor visit) const {
    for (int offset = 0; offset < missing_span; ++offset) {
      visit(static_cast<RadioId>((missing_begin + offset) % static_cast<int>(is_missing.size())));
    }
  }

  /// These follow from the frame, and are not part of the digest's code.
  ReportIndex end_index = 0;
  RadioId sender = 0;
  /// In an owner's frame, `Reconciler::make_slot_summary`.
  std::uint32_t table_summary = 0;
  /// Empty on open ground, where the receivers' own range estimate is accurate enough.
  std::optional<ReachLevels> reach_levels;
  /// The sender hears so many radios that it would lose a frame that runs over their slots.
  bool is_hub = false;
  bool is_battery_low = false;
  /// In an owner's frame, the priority with which its sender was waiting to send an extra frame.
  Priority priority = 0;

  /// During its startup, the number of subjects that the sender has seen live since its boot.
  std::optional<std::uint16_t> seen_count;
  /// The *missing set* has the other subjects among the `missing_span` from `missing_begin` on,
  /// cyclically. It requires `seen_count`. `is_missing` is indexed by subject.
  int missing_begin = 0;
  int missing_span = 0;
  std::vector<bool> is_missing;

  /// Announces a keyframe round, in a roster that allows batches; see `MergeDetector`.
  std::optional<std::uint8_t> keyframe_tick;

  /// False if no entry is `baseless`.
  bool has_baseless = false;
  /// The only neighbor that answers those entries with anchors. Empty selects all.
  std::optional<RadioId> responder;

  /// The context of the bitmap's code. The hash is sent only if `has_table_hash`.
  std::optional<SectorTableId> sector_table;
  /// The decoder lacks that table, so it has left out the entries and the payload.
  bool is_table_unknown = false;
  std::optional<ChunkRequest> chunk_request;
  SectorTableId chunk_table;
  InlineList<ChunkEntry, max_chunk_count> chunks;

  /// The bitmap omits this many of the newest reports if the frame is full.
  int bitmap_depth = 0;
  int bitmap_size = 0;
  /// If positive, the digest is a *batch*. It has no list, and its bitmap covers the same subjects
  /// in this many rounds, as far as they are in the window.
  int batch_round_count = 0;
  /// Newest first: the bitmap, then the list.
  BoundedList<DigestEntry> entries;

  bool is_plain = false;
  /// If `is_plain`, those of the carried entries. All held entries of the list are carried.
  BoundedList<Codeword> codewords{max_codeword_count};
  /// Otherwise, it covers all held entries.
  ParityBlock parity;

  BoundedList<AnchorEntry> anchors{max_anchor_count};
  BoundedList<NoticeEntry> notices{max_notice_count};
  InlineList<OrderEntry, max_order_entry_count> orders;
  /// Reports that exist in two variants; see `DigestEntry::depth`.
  BoundedList<std::uint16_t> conflict_depths{max_conflict_count};
  std::optional<TrackChecksum> track_checksum;
};

/// The entropy code of the entries of one bitmap, from the one before `end_index` backwards.
class BitmapModel {
 public:
  /// `digest` has its header, except for `is_plain`. `sectors` may be null.
  BitmapModel(const Digest& digest, bool is_plain, const SectorTable* sectors,
              ReportIndex end_index)
      : has_baseless_(digest.has_baseless),
        is_plain_(is_plain),
        sectors_(sectors),
        radio_count_(digest.is_missing.size()),
        subject_(static_cast<std::size_t>(end_index % static_cast<ReportIndex>(radio_count_))),
        sector_model_(sectors != nullptr ? sectors->get_sector(digest.sender) : 0) {}

  template <typename Coder>
  void code_entry(Coder& coder, DigestEntry& entry) {
    bool is_held = entry.status == ReportStatus::held;
    bool is_baseless = has_baseless_ && entry.status == ReportStatus::baseless;
    std::size_t sector = 0;
    if (sectors_ == nullptr) {
      is_held_.code_bit(coder, is_held);
    } else {
      subject_ = (subject_ == 0 ? radio_count_ : subject_) - 1;
      sector = sectors_->get_sector(subject_);
      sector_model_.code_bit(coder, sector, is_held);
    }
    if (is_held && is_plain_) {
      code_flag(coder, is_carried_, sector, entry.is_carried);
    } else if (!is_held && has_baseless_) {
      code_flag(coder, is_baseless_, sector, is_baseless);
    }
    entry.status = make_status(is_held, is_baseless);
  }

 private:
  struct FlagModel {
    /// Indexed by `contexts`.
    std::array<AdaptiveBit, 3> bits;
    /// For each sector, 0 before its first flag, and then 1 plus its last one.
    std::array<std::uint8_t, sector_count> contexts{};
  };

  template <typename Coder>
  void code_flag(Coder& coder, FlagModel& model, std::size_t sector, bool& flag) {
    model.bits[model.contexts[sector]].code_bit(coder, flag);
    if (sectors_ != nullptr) {
      model.contexts[sector] = flag ? 2 : 1;
    }
  }

  bool has_baseless_;
  bool is_plain_;
  const SectorTable* sectors_;
  std::size_t radio_count_;
  /// That of the last entry.
  std::size_t subject_;
  AdaptiveBit is_held_{30, 4, 14};
  SectorModel sector_model_;
  FlagModel is_baseless_{{{{20, 2, 32}, {4, 4, 64}, {60, 4, 32}}}};
  FlagModel is_carried_{{{{70, 2, 14}, {10, 3, 24}, {70, 3, 24}}}};
};

/// The entropy code of the entries of a batch: by subject, and then oldest first. A subject's
/// reports are held up to some round, so several rounds cost little more than one.
class BatchModel {
 public:
  BatchModel(bool has_baseless, bool is_plain) : has_baseless_(has_baseless), is_plain_(is_plain) {}

  void start_subject() { previous_ = {.status = ReportStatus::held}; }
  /// `round` counts back from the newest one.
  template <typename Coder>
  void code_entry(Coder& coder, int round, DigestEntry& entry) {
    bool is_held = entry.status == ReportStatus::held;
    bool is_baseless = has_baseless_ && entry.status == ReportStatus::baseless;
    RoundModels& models = rounds_[static_cast<std::size_t>(round)];
    (previous_.status == ReportStatus::held ? models.is_held : is_held_after_gap_)
        .code_bit(coder, is_held);
    if (is_held && is_plain_) {
      (previous_.is_carried ? is_carried_again_ : models.is_carried)
          .code_bit(coder, entry.is_carried);
    } else if (!is_held && has_baseless_) {
      is_baseless_.code_bit(coder, is_baseless);
    }
    entry.status = make_status(is_held, is_baseless);
    previous_ = entry;
  }

 private:
  struct RoundModels {
    AdaptiveBit is_held{70, 2, 64};
    AdaptiveBit is_carried{30, 2, 64};
  };

  bool has_baseless_;
  bool is_plain_;
  DigestEntry previous_;
  std::array<RoundModels, max_batch_round_count> rounds_{};
  AdaptiveBit is_held_after_gap_{3, 8, 256};
  AdaptiveBit is_carried_again_{85, 4, 64};
  AdaptiveBit is_baseless_{10, 2, 128};
};

}  // namespace ridgeline::core::gossip
