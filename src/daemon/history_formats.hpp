#pragma once

#include "history/exports.hpp"

/// The JSON documents of docs/history.md.
namespace ridgeline {

std::string format_history_index(const history::FileReader& reader);
/// See `history::find_period` for `preferred_period_id`.
std::string format_history_view(history::FileReader& reader, std::int64_t time_unix_s,
                                std::int64_t preferred_period_id);
/// Lists the newest events with an ID below `before_id`, without the receipts of orders.
std::string format_history_events(const history::FileReader& reader, std::int64_t before_id);
/// Has only what the radio knew at the end of the range, and about 20,000 points at most.
void write_history_trails(history::FileReader& reader, const history::Selection& selection,
                          const history::TextSink& write);

}  // namespace ridgeline
