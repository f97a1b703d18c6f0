#include "protocol/dissemination/frame_receiver.hpp"

#include <algorithm>
#include <bit>
#include <functional>
#include <numeric>

#include "protocol/platform/prefetch.hpp"
#include "protocol/platform/vector_clones.hpp"
#include "protocol/wire/decoding_cache.hpp"

namespace ridgeline::core::gossip {
namespace {

/// A neighbor with this margin reaches most of the same sites.
constexpr float min_substitute_margin_db = 15;
constexpr int substitute_round_count = 4;
constexpr float near_distance_m = 300;
/// See `clear_omitted_demand`.
constexpr float min_omitted_wait_s = 5;
/// A nearby radio's request postpones the same own request by this.
constexpr float request_suppression_s = 3;
/// A parity frame does not serve a request for this many times its rows.
constexpr int unserved_row_factor = 2;
/// A sender is lagging if it lacks this many held reports that are older than half a round.
constexpr int min_lagging_report_count = 32;
/// A large roster can leave a crew or a lone radio behind. Its strong neighbors serve it from this
/// count.
constexpr int min_remote_lagging_count = 400;
constexpr float min_remote_margin_db = 12;
/// A responder that is heard with this margin probably holds the same tracks.
constexpr float min_responder_margin_db = 5;

/// Returns the entries of `digest` whose reports have not left `window`.
std::span<const DigestEntry> get_current_entries(const Digest& digest, const ReportWindow& window) {
  std::span<const DigestEntry> entries(digest.entries.begin(), digest.entries.end());
  while (!entries.empty() && digest.get_index(entries.back()) < window.get_begin()) {
    entries = entries.first(entries.size() - 1);
  }
  return entries;
}

/// Returns the reports that the parity of `digest` covers, which must have entries.
[[gnu::noinline]] ReportSet list_held_reports(const Digest& digest,
                                              std::span<std::uint16_t> offsets) {
  const DigestEntry oldest = digest.entries[digest.entries.size() - 1];
  std::size_t count = 0;
  for (std::size_t position = digest.entries.size(); position-- > 0;) {
    const DigestEntry entry = digest.entries[position];
    offsets[count] = static_cast<std::uint16_t>(oldest.depth - entry.depth);
    count += entry.status == ReportStatus::held ? 1 : 0;
  }
  return {digest.get_index(oldest), offsets.first(count)};
}

/// By request column: the bits that it lacks of the reports that a digest names as held.
using RequestDeficits = std::array<int, column_count - site_count>;

RIDGELINE_VECTOR_CLONES
RequestDeficits sum_request_deficits(const Digest& digest, std::span<const DigestEntry> entries,
                                     ReportWindow& window) {
  RequestDeficits deficits{};
  window.visit_entries(
      digest, entries, [&](DigestEntry entry, const Report& report) __attribute__((always_inline)) {
        const auto columns = static_cast<std::uint32_t>(report.demand >> site_count);
        const int width = report.width & -static_cast<int>(entry.status == ReportStatus::held);
        // A microcontroller has no vector instructions, and most columns are clear.
        if constexpr (sizeof(void*) == 4) {
          visit_columns(width != 0 ? columns : 0,
                        [&](std::size_t column) { deficits[column] += width; });
          return;
        }
        for (std::uint32_t column = 0; column < RequestDeficits().size(); ++column) {
          deficits[column] += width & -static_cast<int>(columns >> column & 1U);
        }
        // GCC otherwise swaps the two loops, and vectorizes neither.
        asm volatile("");
      });
  return deficits;
}

}  // namespace

FrameReceiver::FrameReceiver(GossipState& state, std::size_t max_entry_count)
    : state_(state),
      decoder_(state.context.code.get_layer_widths(), state.context.radio_count),
      named_offsets_(max_entry_count) {
  if (DecodingCache* cache = state.context.node.platform.get_decoding_cache()) {
    decoder_.release_matrix(cache->get_spare_matrix());
  }
}

void FrameReceiver::record_event(ReportIndex index, ReportEvent event) const {
  state_.context.node.platform.record_report_event(
      state_.window[index].subject, state_.context.layout.get_report_time_s(index), event);
}

void FrameReceiver::store_codeword(ReportIndex index, Codeword codeword, ReportEvent event) {
  if (!state_.window.contains(index)) {
    return;
  }
  record_event(index, event);
  const RadioId subject = state_.window[index].subject;
  const bool is_new = !state_.window[index].has_codeword;
  if (state_.window.store_report(index, codeword)) {
    state_.load.record_report(index, state_.sites.find_distance_m(subject).value_or(0));
  } else if (is_new && state_.window.needs_anchor(subject)) {
    state_.requester.record_baseless_step();
  }
  state_.startup.record_track(subject);
}

void FrameReceiver::run_slice() {
  DecodingCache* cache = state_.context.node.platform.get_decoding_cache();
  if (cache != nullptr) {
    decoder_.acquire_matrix(cache->get_spare_matrix());
  }
  if (const std::optional<ReportIndex> index = decoder_.run_slice(*this).conflict_index) {
    state_.conflicts.record_conflict(*index);
  }
  if (cache != nullptr) {
    decoder_.release_matrix(cache->get_spare_matrix());
  }
}

Task<> FrameReceiver::receive_frame(Slicer& slicer, Period period, RadioId sender_id,
                                    std::optional<std::pair<ReportIndex, Codeword>> own_report,
                                    const Digest* digest) {
  SiteTable& sites = state_.sites;
  if (own_report) {
    if (const Codeword* held = find_codeword(own_report->first);
        held != nullptr && *held != own_report->second) {
      state_.conflicts.record_conflict(own_report->first);
    }
    store_codeword(own_report->first, own_report->second, ReportEvent::received);
  }
  Sender sender{.id = sender_id, .site = sites.get_site(sender_id)};
  if (digest != nullptr) {
    sender.column = sites.record_requester(sender_id);
    sender.unreached = sites.find_unreached(sender_id, ~ColumnMask{0}, digest->reach_levels);
  } else {
    sender.unreached = sites.find_unreached(sender_id, site_columns, std::nullopt);
  }
  if (own_report && state_.window.contains(own_report->first)) {
    state_.window[own_report->first].demand &= sender.unreached;
  }
  if (digest == nullptr) {
    co_return;
  }
  if (!digest->is_plain) {
    decoder_.prefetch_state();
    prefetch_values(std::span<const std::uint16_t>(named_offsets_).first(digest->entries.size()));
  }
  if (digest->is_hub) {
    sites.record_hub();
  }
  if (GossipContext& context = state_.context;
      context.is_battery_low && !digest->is_battery_low &&
      sites.get_margin_db(sender_id) >= min_substitute_margin_db) {
    context.substitute_end_cs = context.now_cs + 100 * substitute_round_count * context.round_s;
    sender.unreached = 0;
  }
  sender.is_near = sites.find_distance_m(sender_id).value_or(near_distance_m) < near_distance_m;
  state_.conflicts.record_received(*digest);
  state_.merges.record_received(*digest);
  state_.notices.record_received(*digest, sender.unreached);
  state_.orders.record_received(*digest, sender.site, sender.unreached);
  co_await slicer.check_slice();
  read_anchors(*digest, sender);
  co_await slicer.check_slice();
  state_.sectors.record_received(*digest);
  if (digest->is_table_unknown) {
    state_.startup.record_received(*digest, sender.column, sender.is_near);
    co_return;
  }
  if (sender.is_near && digest->batch_round_count == 0) {
    clear_omitted_demand(*digest);
  }
  if (state_.context.backlog_share > 0 && !digest->is_plain &&
      digest->bitmap_depth + digest->batch_round_count > 0) {
    const ColumnMask unserved = co_await find_unserved(slicer, *digest);
    sender.unreached |= unserved & ~(sender.column | sender.site);
  }
  co_await read_entries(slicer, *digest, sender);
  co_await read_payload(slicer, period, *digest, sender_id);
  co_await slicer.check_slice();
  if (has_pending_work()) {
    run_slice();
    co_await slicer.check_slice();
  }
  if (digest->track_checksum) {
    state_.comparator.postpone_checksum();
    const std::optional<ReportIndex> index =
        co_await state_.comparator.find_conflict(slicer, *digest);
    if (index) {
      state_.conflicts.record_conflict(*index);
    }
  }
  co_await slicer.check_slice();
  state_.startup.record_received(*digest, sender.column, sender.is_near);
}

Task<ColumnMask> FrameReceiver::find_unserved(Slicer& slicer, const Digest& digest) const {
  RequestDeficits deficits{};
  for (std::span rest = get_current_entries(digest, state_.window); !rest.empty();) {
    const std::span entries = rest.first(std::min<std::size_t>(rest.size(), 256));
    rest = rest.subspan(entries.size());
    std::ranges::transform(deficits, sum_request_deficits(digest, entries, state_.window),
                           deficits.begin(), std::plus());
    co_await slicer.check_slice();
  }
  const int row_count =
      std::reduce(digest.parity.row_counts.begin(), digest.parity.row_counts.end(), 0);
  ColumnMask columns = 0;
  for (std::size_t column = 0; column < deficits.size(); ++column) {
    columns |= ColumnMask{deficits[column] > unserved_row_factor * row_count}
               << (site_count + column);
  }
  co_return columns;
}

void FrameReceiver::read_anchors(const Digest& digest, const Sender& sender) {
  for (const auto& [subject, track] : digest.anchors) {
    const bool was_missing = state_.window.needs_anchor(subject);
    const ReportIndex old_next_index = state_.window.get_next_index(subject);
    const bool is_new = state_.window.merge_anchor(subject, track);
    state_.startup.record_track(subject);
    if (was_missing && is_new) {
      state_.requester.record_arrival(sender.id);
    }
    // After a merge or a common boot, the sites that this frame did not reach probably lack it too.
    // So do they behind a bottleneck, where no step that the anchor has skipped will arrive.
    // With grouped slots, reports are often that late without one.
    const bool has_skipped_steps =
        state_.context.layout.get_group_size() == 1 &&
        state_.window.get_next_index(subject) - old_next_index >= 2 * state_.context.radio_count;
    if (is_new && (was_missing || has_skipped_steps)) {
      const bool is_common_boot = digest.seen_count && state_.startup.is_starting();
      state_.anchors.add_demand(
          subject, is_common_boot ? state_.sites.get_sites() : state_.sites.get_established_sites(),
          state_.context.now_cs, false);
    }
    const bool is_outdated =
        !is_new && state_.context.layout.get_group_size() == 1 &&
        state_.table[subject].track.confirmed_time_s - track.confirmed_time_s >=
            2 * state_.context.round_s;
    if (is_outdated) {
      state_.anchors.add_demand(subject, sender.column, state_.context.now_cs, false);
    } else {
      state_.anchors.record_overheard(subject, sender.unreached, is_new);
    }
  }
}

/// A frame names its sender's demand oldest first. A nearby sender has almost the same neighbors,
/// so the demand for an older report that it omits is the residue of a frame that was lost here.
void FrameReceiver::clear_omitted_demand(const Digest& digest) {
  const GossipContext& context = state_.context;
  ReportWindow& window = state_.window;
  std::size_t entry_count = digest.entries.size();
  const TimeCs latest_cs = context.now_cs - to_centiseconds(min_omitted_wait_s);
  window.visit_active_reports(digest.get_bitmap_begin(), [&](ReportIndex index) {
    Report& report = window[index];
    if (report.demand == 0 || !report.has_codeword || report.since_cs > latest_cs ||
        (report.subject == context.own_id && index > state_.echoed_index)) {
      return;
    }
    while (entry_count > 0 && digest.get_index(digest.entries[entry_count - 1]) < index) {
      --entry_count;
    }
    if (entry_count == 0 || digest.get_index(digest.entries[entry_count - 1]) != index) {
      report.demand = 0;
    }
  });
}

/// A plain payload serves only the reports that it carries; see also `clear_omitted_demand`.
ColumnMask FrameReceiver::get_remaining_demand(const Digest& digest, bool is_carried,
                                               const Sender& sender) {
  return !digest.is_plain || is_carried || sender.is_near ? sender.unreached : ~sender.column;
}

/// Most entries are about a report that both radios hold or that both lack, and change only its
/// demand. Which ones is unpredictable, so this loop has no branches.
inline std::uint32_t FrameReceiver::read_equal_entries(const Digest& digest,
                                                       std::span<const DigestEntry> entries,
                                                       const Sender& sender) {
  // Indexed by 0 for an entry that is not read, 1 for a lacking one, and 2 or 3 for a held one that
  // is not carried or carried.
  const std::array<ColumnMask, 4> kept_columns = {~ColumnMask{0}, ~ColumnMask{0},
                                                  get_remaining_demand(digest, false, sender),
                                                  get_remaining_demand(digest, true, sender)};
  const std::array<ColumnMask, 4> added_columns = {0, sender.column};
  static_assert(static_cast<int>(ReportStatus::lacking) == 0 &&
                static_cast<int>(ReportStatus::held) == 1);
  std::uint32_t equal_mask = 0;
  state_.window.visit_entries(digest, entries, [&](DigestEntry entry, Report& report) {
    const auto status = static_cast<unsigned>(entry.status);
    // This is 3, which is no status, unless the report is applied or is lacking without a request.
    const unsigned own_status =
        3 * (unsigned{report.has_codeword} | unsigned{report.is_requested}) -
        2 * unsigned{report.is_applied};
    const auto is_equal = static_cast<unsigned>(own_status == status);
    const unsigned action = (1 + status + unsigned{entry.is_carried}) & -is_equal;
    report.demand = (report.demand & kept_columns[action]) | added_columns[action];
    equal_mask = 2 * equal_mask + is_equal;
  });
  return equal_mask;
}

void FrameReceiver::read_entry_group(const Digest& digest, std::span<const DigestEntry> entries,
                                     const Sender& sender, EntryTotals& totals) {
  const ReportWindow& window = state_.window;
  const std::uint32_t equal_mask = read_equal_entries(digest, entries, sender);
  // All offers, and their order, affect the demand for anchors.
  const std::uint32_t read_mask =
      digest.has_baseless || state_.anchors.has_demand() ? 0 : equal_mask;
  for (std::uint32_t mask = ~read_mask & UINT32_MAX >> (32 - entries.size()); mask != 0;
       mask &= mask - 1) {
    const int position = std::countr_zero(mask);
    const DigestEntry& entry = entries[position];
    const ReportIndex index = digest.get_index(entry);
    if ((equal_mask >> position & 1U) != 0) {
      const ColumnMask holders =
          entry.status == ReportStatus::held ? sender.column | sender.site : 0;
      state_.anchors.restrict_demand(window[index].subject, ~holders);
    } else if (entry.status == ReportStatus::held) {
      read_offer(digest, entry, sender);
      totals.offers_missing_base = totals.offers_missing_base || window.is_baseless(index);
    } else {
      read_request(digest, entry, sender);
      totals.lagging_count += static_cast<int>(entry.status == ReportStatus::lacking &&
                                               2 * entry.depth > state_.context.radio_count &&
                                               window.get_status(index) == ReportStatus::held);
    }
  }
}

Task<> FrameReceiver::read_entries(Slicer& slicer, const Digest& digest, const Sender& sender) {
  EntryTotals totals;
  for (std::span entries = get_current_entries(digest, state_.window); !entries.empty();) {
    co_await slicer.check_slice();
    const std::span group = entries.first(std::min<std::size_t>(entries.size(), 32));
    read_entry_group(digest, group, sender, totals);
    entries = entries.subspan(group.size());
  }
  const int lagging_count = totals.lagging_count;
  state_.lagging_columns &= ~sender.column;
  const bool is_remote_lagging =
      (state_.context.backlog_share > 0 || state_.context.get_utility_share() > 0) &&
      lagging_count >= min_remote_lagging_count &&
      state_.sites.get_margin_db(sender.id) >= min_remote_margin_db;
  if ((sender.is_near && lagging_count >= min_lagging_report_count) || is_remote_lagging) {
    state_.lagging_columns |= sender.column;
  }
  if (totals.offers_missing_base) {
    state_.requester.record_holder(sender.id);
  }
}

inline void FrameReceiver::read_request(const Digest& digest, const DigestEntry& entry,
                                        const Sender& sender) {
  const GossipContext& context = state_.context;
  ReportWindow& window = state_.window;
  const ReportIndex index = digest.get_index(entry);
  Report& report = window[index];
  const ReportStatus own_status = window.get_status(index);
  if (sender.is_near && report.is_requested && own_status == entry.status) {
    report.since_cs =
        std::max(report.since_cs, context.now_cs + to_centiseconds(request_suppression_s));
  }
  if (entry.status == ReportStatus::lacking) {
    if (report.demand == 0 && own_status == ReportStatus::held) {
      report.since_cs = context.now_cs;
    }
    report.has_repeated_request =
        report.has_repeated_request || (report.demand & sender.column) != 0;
    window.add_demand(index, sender.column);
    return;
  }
  report.demand &= ~sender.column;
  // An old request shows that the responder has failed, so the subject answers too.
  const bool is_old = window.is_old(index);
  const bool is_named =
      digest.responder == context.own_id || (is_old && report.subject == context.own_id);
  // Across a weak link, the named neighbor lacks the base too. With grouped slots, requests are
  // often that old without one.
  const bool is_sole_source =
      is_old && digest.responder && context.layout.get_group_size() == 1 &&
      !(state_.sites.is_neighbor(*digest.responder) &&
        state_.sites.get_margin_db(*digest.responder) >= min_responder_margin_db);
  // An older track is no base for this report, so only the named neighbor sends it.
  const bool has_base =
      window.get_next_index(report.subject) >= index || context.layout.get_group_size() > 1;
  if ((is_named || (has_base && (is_sole_source || !digest.responder))) &&
      !window.needs_anchor(report.subject)) {
    state_.anchors.add_demand(report.subject, sender.column, context.now_cs, is_named && is_old);
  }
}

inline void FrameReceiver::read_offer(const Digest& digest, const DigestEntry& entry,
                                      const Sender& sender) {
  const ReportIndex index = digest.get_index(entry);
  Report& report = state_.window[index];
  report.demand &= get_remaining_demand(digest, entry.is_carried, sender);
  if (report.subject == state_.context.own_id) {
    state_.echoed_index = std::max(state_.echoed_index, index);
  }
  state_.anchors.restrict_demand(report.subject, ~(sender.column | sender.site));
  if (report.has_codeword) {
    return;
  }
  state_.table.prefetch(report.subject);
  if (!digest.is_plain) {
    record_event(index, ReportEvent::named);
  }
  if (!report.is_offered && !report.is_requested) {
    state_.sites.record_supply(sender.id);
  }
  report.is_offered = true;
  report.was_offered_in_time = report.was_offered_in_time || !state_.window.is_old(index);
  state_.window.request_report(index);
}

Task<> FrameReceiver::read_payload(Slicer& slicer, Period period, const Digest& digest,
                                   RadioId sender) {
  if (digest.entries.empty()) {
    co_return;
  }
  if (!digest.is_plain) {
    const ReportSet named = list_held_reports(digest, named_offsets_);
    co_await slicer.check_slice();
    co_await decoder_.add_frame(slicer, make_parity_seed(period, sender), digest.parity, named,
                                *this);
    co_return;
  }
  std::size_t codeword_count = digest.codewords.size();
  for (std::size_t position = digest.entries.size(); position-- > 0;) {
    const DigestEntry& entry = digest.entries[position];
    const ReportIndex index = digest.get_index(entry);
    if (entry.is_carried) {
      const Codeword codeword = digest.codewords[--codeword_count];
      if (const Codeword* held = find_codeword(index); held != nullptr && *held != codeword) {
        state_.conflicts.record_conflict(index);
      } else if (held == nullptr) {
        store_codeword(index, codeword, ReportEvent::received);
        decoder_.notify_stored_codeword(index);
        co_await slicer.check_slice();
      }
    }
  }
}

}  // namespace ridgeline::core::gossip
