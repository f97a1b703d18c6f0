#include "cluster/summary_codec.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <numeric>

#include "scenario/input_error.hpp"

namespace ridgeline {
namespace {

struct ViewHeader {
  RadioId observer = 0;
  std::uint32_t offset_us = 0;
  bool is_relay = false;
  auto get_fields() { return std::tie(observer, offset_us, is_relay); }
};

/// Each subject has a list of distinct states, and each view an index into that list. The index
/// after the last state stands for the next complete entry.
struct StateTable {
  std::vector<ViewHeader> headers;
  // By subject.
  std::vector<std::uint16_t> state_counts;
  std::vector<std::uint8_t> index_bit_counts;
  // By subject and state.
  std::vector<EntryStatus> statuses;
  std::vector<IncidentTimeS> fix_ages_s;
  /// By subject and bit of the index: one bit for each view, in whole words.
  std::vector<std::uint64_t> index_words;

  auto get_fields() {
    return std::tie(headers, state_counts, index_bit_counts, statuses, fix_ages_s, index_words);
  }

  [[nodiscard]] bool is_valid(std::size_t radio_count) const {
    const auto sum_counts = [](const auto& counts) {
      return std::accumulate(counts.begin(), counts.end(), std::size_t{0});
    };
    return state_counts.size() == radio_count && index_bit_counts.size() == radio_count &&
           std::ranges::count(state_counts, 0) == 0 &&
           statuses.size() == sum_counts(state_counts) && fix_ages_s.size() == statuses.size() &&
           index_words.size() == sum_counts(index_bit_counts) * get_word_count(headers.size());
  }
};

using State = std::pair<EntryStatus, IncidentTimeS>;

/// A corrupt fix time may be any value, so the difference wraps around.
IncidentTimeS subtract_times(IncidentTimeS first_s, IncidentTimeS second_s) {
  return static_cast<IncidentTimeS>(std::int64_t{first_s} - second_s);
}

void append_indices(StateTable& table, std::span<const std::size_t> indices) {
  const auto bit_count = static_cast<std::uint8_t>(std::bit_width(std::ranges::max(indices)));
  table.index_bit_counts.push_back(bit_count);
  for (std::size_t bit = 0; bit < bit_count; ++bit) {
    RadioSet words(get_word_count(indices.size()));
    for (std::size_t view = 0; view < indices.size(); ++view) {
      if (((indices[view] >> bit) & 1U) != 0) {
        set_bit(words, view);
      }
    }
    table.index_words.insert(table.index_words.end(), words.begin(), words.end());
  }
}

}  // namespace

SummaryBatch summarize_views(IncidentTimeS time_s, std::span<const ServedView> views,
                             std::span<const RadioSet> complete_subjects) {
  StateTable table;
  for (const ServedView& view : views) {
    table.headers.push_back({view.observer,
                             static_cast<std::uint32_t>(view.time_us % microseconds_per_second),
                             view.is_relay});
  }
  ServedView complete{0, time_s * microseconds_per_second, false, {}};
  std::vector<State> states;
  std::vector<std::size_t> indices(views.size());
  for (std::size_t subject = 0; subject < views.front().entries.size(); ++subject) {
    states.clear();
    for (std::size_t view = 0; view < views.size(); ++view) {
      const MapEntry& entry = views[view].entries[subject];
      const State state = {entry.status, subtract_times(time_s, entry.fix_time_s)};
      indices[view] = static_cast<std::size_t>(std::ranges::find(states, state) - states.begin());
      if (indices[view] == states.size()) {
        states.push_back(state);
        table.statuses.push_back(state.first);
        table.fix_ages_s.push_back(state.second);
      }
    }
    for (std::size_t view = 0; view < views.size(); ++view) {
      if (test_bit(complete_subjects[view], subject)) {
        indices[view] = states.size();
        complete.entries.push_back(views[view].entries[subject]);
      }
    }
    table.state_counts.push_back(static_cast<std::uint16_t>(states.size()));
    append_indices(table, indices);
  }
  return {time_s, static_cast<std::uint32_t>(views.size()), compress_fields(table),
          static_cast<std::uint32_t>(complete.entries.size()),
          compress_views(time_s, {&complete, 1})};
}

SummaryReader::SummaryReader(const SummaryBatch& batch, std::size_t radio_count)
    : complete_entries_(
          decompress_views(batch.complete_entries, batch.complete_entry_count).at(0).entries) {
  StateTable table;
  const auto require = [&](bool condition) {
    if (!condition) {
      throw InputError(
          fmt::format("the summaries recorded for time_s={} are not those of {} radios",
                      batch.time_s, radio_count));
    }
  };
  require(decompress_fields(batch.states, table) && table.is_valid(radio_count));
  for (const ViewHeader& header : table.headers) {
    headers_.push_back({header.observer,
                        batch.time_s * microseconds_per_second + header.offset_us,
                        header.is_relay,
                        {}});
  }
  for (std::size_t index = 0; index < table.statuses.size(); ++index) {
    MapEntry& state = states_.emplace_back();
    state.status = table.statuses[index];
    state.fix_time_s = subtract_times(batch.time_s, table.fix_ages_s[index]);
  }
  differences_.resize(headers_.size());
  const std::size_t word_count = get_word_count(headers_.size());
  std::span<const std::uint64_t> words = table.index_words;
  std::uint32_t first_state_index = 0;
  std::uint32_t complete_count = 0;
  for (std::size_t subject = 0; subject < radio_count; ++subject) {
    first_states_.push_back(states_[first_state_index]);
    const std::size_t bit_count = table.index_bit_counts[subject];
    for (std::size_t view = 0; view < headers_.size() && bit_count > 0; ++view) {
      std::uint32_t index = 0;
      for (std::size_t bit = bit_count; bit-- > 0;) {
        index = 2 * index + (test_bit(words.subspan(bit * word_count), view) ? 1 : 0);
      }
      if (index >= table.state_counts[subject]) {
        differences_[view].push_back({subject, true, complete_count++});
      } else if (index > 0) {
        differences_[view].push_back({subject, false, first_state_index + index});
      }
    }
    words = words.subspan(bit_count * word_count);
    first_state_index += table.state_counts[subject];
  }
  require(complete_count == complete_entries_.size());
}

RadioSet SummaryReader::fill_entries(std::size_t view_index, std::vector<MapEntry>& entries) const {
  entries = first_states_;
  RadioSet complete_subjects(get_word_count(entries.size()));
  for (const auto& [subject, is_complete, index] : differences_[view_index]) {
    entries[subject] = is_complete ? complete_entries_[index] : states_[index];
    if (is_complete) {
      set_bit(complete_subjects, subject);
    }
  }
  return complete_subjects;
}

}  // namespace ridgeline
