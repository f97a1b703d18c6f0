#include "protocol/dissemination/sector_exchange.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "protocol/dissemination/sector_layout.hpp"

namespace ridgeline::core::gossip {
namespace {

/// A new table must lower the dispersion by the first constant, below which bitmaps get no shorter,
/// plus the second divided by the present one's age in epochs, which pays for the transfer.
constexpr float min_dispersion_gain = 0.12;
constexpr float transfer_dispersion = 1;
/// Bitmaps are coded without a table for this long after a request.
constexpr float fallback_s = 5;
/// A radio stops asking this long after it has last heard a holder.
constexpr float offer_timeout_s = 15;
/// A request is repeated this long after one was heard or answered.
constexpr float chunk_retry_s = 2;
/// A request or its answer rides in an own slot, and gets an extra frame after this.
constexpr float max_chunk_wait_s = 1.5;
/// Among more contenders, a transfer would delay the recovery that is the usual cause. No chunk is
/// sent then, and a request keeps the neighbors from using the table for this long.
constexpr float max_transfer_contender_count = 60;
constexpr float busy_fallback_s = 60;
constexpr float chunk_slot_share = 0.1;
constexpr float chunk_bits = 8 * sizeof(SectorChunk) + 8;
/// No chunk fits its share of a smaller frame, so the requests for a table would never end.
constexpr int min_payload_bytes = 56;

}  // namespace

void SectorExchange::clear() {
  for (SectorTable& table : tables_) {
    table.reset({});
  }
  epoch_ = -1;
  demand_ = 0;
  fallback_cs_ = offer_cs_ = request_cs_ = long_ago_cs;
}

bool SectorExchange::has_valid_table() const {
  return is_epoch_valid(get_current().get_id().epoch,
                        get_epoch(window_.get_end(), context_.radio_count));
}

bool SectorExchange::is_fetching() const {
  return get_spare().get_id().supersedes(get_current().get_id()) &&
         context_.get_elapsed_s(offer_cs_) < offer_timeout_s * context_.time_scale &&
         is_epoch_valid(get_spare().get_id().epoch,
                        get_epoch(window_.get_end(), context_.radio_count));
}

const SectorTable& SectorExchange::get_newest() const {
  return is_fetching() ? get_spare() : get_current();
}

bool SectorExchange::is_busy() const {
  return contention_.get_contender_count() > max_transfer_contender_count;
}

bool SectorExchange::is_in_fallback() const {
  return context_.get_elapsed_s(fallback_cs_) <
         (is_busy() ? busy_fallback_s : fallback_s) * context_.time_scale;
}

ChunkMask SectorExchange::get_demand() const {
  return is_in_fallback() && !is_busy() && (is_fetching() || has_valid_table())
             ? demand_ & ~get_newest().get_missing_chunks()
             : 0;
}

void SectorExchange::add_demand(ChunkMask chunks) {
  demand_ = get_demand();
  demand_cs_ = demand_ == 0 ? context_.now_cs : demand_cs_;
  demand_ |= chunks & get_newest().get_all_chunks();
  fallback_cs_ = context_.now_cs;
}

void SectorExchange::remove_demand(const ChunkEntry& entry) {
  demand_ &= ~(ChunkMask{1} << entry.index);
  last_chunk_ = entry.index;
}

Task<> SectorExchange::update_table(Slicer& slicer, bool is_settled) {
  const int radio_count = context_.radio_count;
  const Epoch epoch = get_epoch(window_.get_end(), radio_count);
  if (std::exchange(epoch_, epoch) != epoch - 1 || epoch < 0 || count_chunks(radio_count) == 0 ||
      select_author(epoch, radio_count) != context_.own_id || !is_settled || is_busy() ||
      is_fetching() || context_.node.provisioning.radio.max_payload_bytes < min_payload_bytes) {
    co_return;
  }
  co_await slicer.check_slice();
  const SectorLayout layout(table_);
  for (RadioId subject = 0; subject < table_.get_size(); ++subject) {
    co_await slicer.check_slice(subject);
    get_spare().set_sector(subject, layout.find_sector(subject));
  }
  get_spare().complete_table(epoch);
  co_await slicer.check_slice();
  if (const Epoch old_epoch = get_current().get_id().epoch;
      has_valid_table() && old_epoch / cycle_epoch_count == epoch / cycle_epoch_count &&
      measure_dispersion(table_, get_current()) - measure_dispersion(table_, get_spare()) <
          min_dispersion_gain + transfer_dispersion / static_cast<float>(epoch - old_epoch)) {
    get_spare().reset({});
    co_return;
  }
  std::swap(tables_[0], tables_[1]);
  add_demand(get_current().get_all_chunks());
}

void SectorExchange::record_offer(SectorTableId id) {
  SectorTable& spare = get_spare();
  if (!id.supersedes(get_current().get_id())) {
    return;
  }
  const bool was_fetching = is_fetching();
  // A table whose holders are out of reach gives way to an older one.
  if (id.supersedes(spare.get_id()) || (!was_fetching && id.epoch != spare.get_id().epoch)) {
    spare.reset(id);
    demand_ = 0;
  }
  if (id.epoch == spare.get_id().epoch) {
    offer_cs_ = context_.now_cs;
    request_cs_ = was_fetching ? request_cs_ : context_.now_cs;
  }
}

void SectorExchange::receive_chunks(const Digest& digest) {
  record_offer(digest.chunk_table);
  if (digest.chunk_table != get_newest().get_id()) {
    return;
  }
  demand_cs_ = context_.now_cs;
  for (const ChunkEntry& entry : digest.chunks) {
    remove_demand(entry);
    if (is_fetching() && (get_spare().get_missing_chunks() >> entry.index & 1U) != 0) {
      get_spare().store_chunk(entry.index, entry.chunk);
      request_cs_ = context_.now_cs + to_centiseconds(chunk_retry_s);
      if (get_spare().is_complete()) {
        std::swap(tables_[0], tables_[1]);
      }
    }
  }
}

void SectorExchange::record_received(const Digest& digest) {
  if (digest.chunks.size() > 0) {
    receive_chunks(digest);
  }
  if (digest.sector_table) {
    record_offer(*digest.sector_table);
    // Its sender cannot decode this radio's bitmaps either.
    if (digest.is_table_unknown && digest.sector_table->epoch < get_current().get_id().epoch) {
      add_demand(~ChunkMask{0});
    }
  }
  if (const std::optional<ChunkRequest>& request = digest.chunk_request) {
    const SectorTable& newest = get_newest();
    if (request->epoch <= newest.get_id().epoch) {
      add_demand(request->epoch == newest.get_id().epoch ? request->chunks : ~ChunkMask{0});
    }
    if ((newest.get_missing_chunks() & request->chunks) != 0) {
      request_cs_ = std::max(request_cs_, context_.now_cs + to_centiseconds(chunk_retry_s / 2));
    }
  }
}

void SectorExchange::record_sent(const Digest& digest) {
  for (const ChunkEntry& entry : digest.chunks) {
    remove_demand(entry);
  }
  // A digest without room for a chunk is not repeated at once.
  demand_cs_ = digest.chunks.size() == 0 ? context_.now_cs : demand_cs_;
  if (digest.chunk_request) {
    request_cs_ = context_.now_cs + to_centiseconds(chunk_retry_s);
  }
}

void SectorExchange::add_backlog(TimeCs time_cs, Backlog& backlog) const {
  const auto add_wait = [&](TimeCs since_cs) {
    if (const float wait_s = to_seconds(time_cs - since_cs); wait_s >= 0) {
      backlog.due_share += wait_s > max_chunk_wait_s * context_.time_scale ? 1 : chunk_slot_share;
    }
  };
  if (is_fetching() && (!is_busy() || offer_cs_ + to_centiseconds(chunk_retry_s) >= request_cs_)) {
    add_wait(request_cs_);
  }
  if (get_demand() != 0) {
    add_wait(demand_cs_);
  }
}

void SectorExchange::fill_digest(Digest& digest, float capacity_bits) const {
  const SectorTable& newest = get_newest();
  if (is_fetching()) {
    digest.chunk_request = {newest.get_id().epoch, newest.get_missing_chunks()};
  } else if (has_valid_table() && !is_in_fallback()) {
    digest.sector_table = newest.get_id();
  }
  digest.chunk_table = newest.get_id();
  // In a fixed order, the requests of distant radios for the first chunks would starve the last.
  const ChunkMask demand = get_demand();
  const int chunk_count = count_chunks(context_.radio_count);
  for (int offset = 1; demand != 0 && offset <= chunk_count && capacity_bits >= chunk_bits;
       ++offset) {
    if (const auto index = static_cast<std::uint8_t>((last_chunk_ + offset) % chunk_count);
        (demand >> index & 1U) != 0) {
      digest.chunks.append({index, newest.get_chunk(index)});
      capacity_bits -= chunk_bits;
    }
  }
}

}  // namespace ridgeline::core::gossip
