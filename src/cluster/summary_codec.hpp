#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "cluster/records.hpp"
#include "cluster/view_codec.hpp"
#include "scoring/connectivity.hpp"

/// A summary keeps each entry's status and fix time, and some entries in full; see
/// `ObserverView::complete_subjects`. Views that agree about a subject share one stored state.
namespace ridgeline {

/// `complete_subjects` has one element for each of `views`, which must not be empty.
SummaryBatch summarize_views(IncidentTimeS time_s, std::span<const ServedView> views,
                             std::span<const RadioSet> complete_subjects);

/// Gives access to the views of a `SummaryBatch`, without holding all their entries at once.
class SummaryReader {
 public:
  /// Throws `InputError` if `batch` does not hold views of `radio_count` entries.
  SummaryReader(const SummaryBatch& batch, std::size_t radio_count);

  /// The views have no entries.
  [[nodiscard]] std::span<const ServedView> get_headers() const { return headers_; }
  /// Sets `entries` to those of one view, and returns the subjects whose entries are complete.
  RadioSet fill_entries(std::size_t view_index, std::vector<MapEntry>& entries) const;

 private:
  struct Difference {
    std::size_t subject = 0;
    bool is_complete = false;
    /// Into `complete_entries_` or `states_`.
    std::uint32_t index = 0;
  };

  std::vector<ServedView> headers_;
  std::vector<MapEntry> states_;
  std::vector<MapEntry> complete_entries_;
  /// By subject.
  std::vector<MapEntry> first_states_;
  /// By view: its entries that are not in `first_states_`.
  std::vector<std::vector<Difference>> differences_;
};

}  // namespace ridgeline
