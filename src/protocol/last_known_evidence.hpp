#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "protocol/version_statement.hpp"

namespace ridgeline::core {

/// Decides from the neighbors' statements whether a held track is the newest around. Silence is no
/// evidence, and neither is a track's age or origin. See journal/last-known-evidence.md.
///
/// A *witness* of a subject is a neighbor that has stated that it holds no newer fix than this
/// radio. A neighbor is *required* if its link may be one that the contract counts as connected.
class LastKnownEvidence {
 public:
  /// Among more neighbors, some always miss the queries or find no slot for an answer.
  static constexpr int sufficient_witness_count = 8;
  /// A neighbor that has restarted too may get a newer track just after its statement. A radio with
  /// fewer neighbors needs as many witnesses as it has neighbors.
  static constexpr int min_witness_count = 4;

  LastKnownEvidence(std::size_t radio_count, int cycles_per_round);

  /// Call for each frame in the own slot of `neighbor`, of which it has one per round.
  void record_neighbor(RadioId neighbor, Cycle cycle, std::uint8_t margin_db);
  /// Starts a query that this radio has sent or overheard. Returns false if there is no room.
  bool start_query(const QueryId& query, bool is_own);
  /// The query of the last `start_query` lists `subject`, with no newer track than this radio's.
  void add_query_subject(RadioId subject);
  void record_answer(RadioId neighbor, const QueryAnswer& answer);
  /// `neighbor` has stated a track of `subject` that is not newer than this radio's.
  void record_witness(RadioId neighbor, RadioId subject);
  /// `neighbor` has stated `version`, which is newer than this radio's track.
  void record_newer_version(RadioId neighbor, const TrackVersion& version, Cycle cycle);

  /// Selects the required neighbors, and forgets the departed ones. Call before `is_newest`.
  void update_neighbors(Cycle cycle);
  /// True if no required neighbor has stated a newer track than `held`, and its subject has
  /// `sufficient_witness_count` witnesses, or `min_witness_count` that include all required ones.
  [[nodiscard]] bool is_newest(const TrackVersion& held) const;

 private:
  using Mask = std::uint32_t;
  static constexpr std::size_t mask_bits = 32;

  /// What is known about one radio, as a subject and as a neighbor.
  struct RadioEvidence {
    /// Bit `k`: `queries_[k]` lists this subject.
    Mask query_mask = 0;
    /// Bit `k`: the neighbor with `witness_index` `k` is a witness.
    Mask witness_mask = 0;
    /// The newest track that a required neighbor has stated.
    IncidentTimeS stated_time_s = no_time;
    /// Modulo 2^16.
    std::uint16_t heard_cycle = 0;
    /// Bit `k`: the neighbor was heard `k` rounds before `heard_cycle`.
    std::uint16_t heard_rounds : 6 = 0;
    /// It saturates.
    std::uint16_t margin_db : 4 = 0;
    /// `mask_bits` if there is none.
    std::uint16_t witness_index : 6 = mask_bits;
  };

  /// Returns the neighbor's bit of `witness_mask`, or 0 if all are taken.
  Mask assign_witness_bit(RadioId neighbor);
  [[nodiscard]] static Mask get_witness_bit(const RadioEvidence& neighbor);
  /// Returns `heard_rounds` as of `cycle`, within the window.
  [[nodiscard]] unsigned get_heard_rounds(const RadioEvidence& neighbor, Cycle cycle) const;
  [[nodiscard]] bool is_required(const RadioEvidence& neighbor, Cycle cycle, int margin_db) const;

  int cycles_per_round_;
  std::vector<RadioEvidence> radios_;
  /// A ring buffer, and the index of its newest element.
  std::array<QueryId, mask_bits> queries_{};
  std::size_t query_index_ = 0;
  Mask assigned_mask_ = 0;
  /// The last cycle in which a required neighbor has stated a newer track.
  Cycle stated_cycle_ = never;
  /// The required neighbors that have a witness bit, and the number of all of them.
  Mask required_mask_ = 0;
  int required_count_ = 0;
  int neighbor_count_ = 0;
  /// The radios that have been heard lately, and so count toward `min_witness_count`.
  Mask recent_mask_ = 0;
};

}  // namespace ridgeline::core
