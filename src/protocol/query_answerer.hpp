#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/version_statement.hpp"

namespace ridgeline::core {

/// Remembers the recent queries of other radios, and selects what to state about them.
class QueryAnswerer {
 public:
  /// `own_id` makes the radios offer different subjects.
  QueryAnswerer(RadioId own_id, std::size_t radio_count, int cycles_per_round);

  /// Starts the answer to `query`, in place of the oldest one.
  void start_answer(const QueryId& query);
  /// The query of the last `start_answer` lists `listed`. This radio's fix is from `fix_time_s`.
  void add_query_subject(const TrackVersion& listed, IncidentTimeS fix_time_s);
  /// This radio has merged a report, and now holds `fix`. Answers that it refutes are sent anew.
  void record_fix(const TrackVersion& fix);

  /// Returns the statement for a frame of `cycle`, if a query is still to be answered.
  [[nodiscard]] std::optional<VersionStatement> make_statement(Cycle cycle) const;
  void record_sent_statement(const VersionStatement& statement);

 private:
  static constexpr std::size_t capacity = 16;

  struct PendingAnswer {
    [[nodiscard]] int measure_benefit() const;

    QueryAnswer answer;
    /// One of the newer fixes, if `newer_count` is positive.
    TrackVersion offer;
    std::uint16_t subject_count = 0;
    std::uint16_t newer_count = 0;
    std::uint8_t sent_count = 0;
    /// An earlier form of `answer` has been sent.
    bool is_corrected = false;
  };

  void add_newer_fix(PendingAnswer& pending, const TrackVersion& fix) const;

  RadioId own_id_;
  int window_cycles_;
  /// By subject: the time of its track in the last query that this radio had nothing newer for.
  std::vector<IncidentTimeS> listed_times_s_;
  /// By subject: bit `k` is set if `answers_[k]` says "nothing newer" about it.
  std::vector<std::uint16_t> answer_masks_;
  /// A ring buffer, and the index of its newest element.
  std::array<PendingAnswer, capacity> answers_{};
  std::size_t newest_index_ = 0;
};

}  // namespace ridgeline::core
