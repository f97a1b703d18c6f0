#include "protocol/orders/order_store.hpp"

#include <algorithm>
#include <span>

#include "protocol/orders/order_words.hpp"
#include "protocol/platform/byte_order.hpp"
#include "protocol/platform/position_parameters.hpp"
#include "protocol/wire/frame_cipher.hpp"

namespace ridgeline::core {
namespace {

constexpr std::size_t word_bytes = sizeof(std::uint64_t);
constexpr std::uint8_t order_storage_key_domain = 0x84;
constexpr OrderKey unbounded_key{max_order_time_s + 1};

std::uint64_t derive_checksum_seed(const Provisioning& provisioning) {
  const IncidentKey key =
      derive_key(provisioning.key, order_storage_key_domain, hash_provisioning(provisioning));
  return load_little_endian(std::span(key).first(word_bytes));
}

}  // namespace

OrderStore::OrderStore(const Context& context, OrderTable& table)
    : context_(context),
      table_(table),
      checksum_seed_(derive_checksum_seed(context.provisioning)),
      write_copy_(get_order_record_count(context.provisioning.radio_count)),
      syncing_records_(write_copy_.size()) {}

OrderIndex OrderStore::get_record(OrderIndex index) const {
  const OrderIndex first_index = table_.get_layout().get_subject_index(0);
  return index < first_index ? index
                             : first_index + (index - first_index) / acknowledgments_per_record;
}

template <typename Visitor>
void OrderStore::visit_entries(OrderIndex record, Words& words, Visitor visit) const {
  const OrderLayout& layout = table_.get_layout();
  if (!layout.is_acknowledgment(record)) {
    visit(record, std::span<std::uint64_t>(words).first(std::tuple_size_v<OrderWords>));
    return;
  }
  static_assert(acknowledgments_per_record == std::tuple_size_v<Words>);
  OrderIndex index =
      layout.get_subject_index((record - layout.get_subject_index(0)) * acknowledgments_per_record);
  for (std::size_t word = 0; word < words.size() && index < layout.get_entry_count(); ++word) {
    visit(index++, std::span<std::uint64_t>(words).subspan(word, 1));
  }
}

OrderStore::Words OrderStore::pack_record(OrderIndex record) const {
  Words words{};
  visit_entries(record, words, [this](OrderIndex index, std::span<std::uint64_t> entry_words) {
    std::copy_n(pack_order_value(table_.get_value(index)).begin(), entry_words.size(),
                entry_words.begin());
  });
  return words;
}

std::size_t OrderStore::get_offset(OrderIndex record, bool copy) const {
  return get_track_records_end(context_.provisioning.radio_count) +
         ((copy ? write_copy_.size() : 0) + record) * stored_record_bytes;
}

std::optional<OrderStore::Words> OrderStore::read_copy(OrderIndex record, bool copy) const {
  std::array<std::uint8_t, stored_record_bytes> bytes{};
  context_.platform.read_storage(get_offset(record, copy), bytes);
  const std::uint64_t checksum = load_little_endian(std::span(bytes).last(word_bytes));
  if (checksum == 0) {
    return std::nullopt;
  }
  Words words{};
  for (std::size_t word = 0; word < words.size(); ++word) {
    words[word] = load_little_endian(std::span(bytes).subspan(word * word_bytes, word_bytes));
  }
  return checksum == hash_order_words(checksum_seed_, record, words) ? std::optional(words)
                                                                     : std::nullopt;
}

void OrderStore::load_record(OrderIndex record, OrderKey end_key) {
  std::array copies = {read_copy(record, false), read_copy(record, true)};
  if (!copies[0] && !copies[1]) {
    return;
  }
  for (std::optional<Words>& copy : copies) {
    if (!copy) {
      continue;
    }
    visit_entries(record, *copy, [&](OrderIndex index, std::span<std::uint64_t> entry_words) {
      OrderWords words{};
      std::ranges::copy(entry_words, words.begin());
      const auto value = unpack_order_value(table_.get_layout(), index, words);
      if (value && unpack_key(words[0]) < end_key) {
        table_.merge_entry({index, *value});
      }
    });
  }
  Words words = pack_record(record);
  write_copy_[record] = copies[0] == words || !copies[1];
  if (copies[0] == words || copies[1] == words) {
    visit_entries(record, words, [this](OrderIndex index, std::span<std::uint64_t> /*words*/) {
      table_.get_changes().unstored.erase(index);
    });
  }
}

void OrderStore::load_slot(OrderIndex slot) {
  const OrderLayout& layout = table_.get_layout();
  const OrderHeader& header = table_.get_header(slot);
  for (OrderKey end_key = unbounded_key;;) {
    load_record(slot, end_key);
    for (OrderIndex block = 0; header.key.time_s > 0 && block < layout.get_block_count(); ++block) {
      load_record(layout.get_block_index(slot, 0) + block, end_key);
    }
    if (header.key.time_s == 0 || header.is_ended || table_.is_complete(slot) ||
        slot / max_orders_per_post != context_.provisioning.command_post_index) {
      return;
    }
    // A crash has torn the first sync of an own order, whose lost part no other radio may have.
    end_key = header.key;
    table_.erase_slot(slot);
  }
}

void OrderStore::update_syncing_states() {
  const OrderLayout& layout = table_.get_layout();
  for (OrderIndex slot = 0; slot < max_order_count; ++slot) {
    const OrderHeader& header = table_.get_header(slot);
    const OrderIndex first_index = layout.get_block_index(slot, 0);
    const bool needs_addressees = header.body.issuer == context_.get_own_id() && !header.is_ended;
    if (table_.get_changes().unstored.find_next(first_index) >=
        first_index + layout.get_block_count()) {
      syncing_states_[slot] = {table_.get_receipt(slot, context_.get_own_id()),
                               !needs_addressees || table_.is_complete(slot)};
    } else if (syncing_records_.contains(slot)) {
      syncing_states_[slot] = {};
    }
  }
}

bool OrderStore::is_saved(OrderIndex slot) const {
  return has_synced_ && !table_.get_changes().unstored.contains(slot) &&
         !syncing_records_.contains(slot) && saved_states_[slot].is_complete &&
         saved_states_[slot].own_receipt == table_.get_receipt(slot, context_.get_own_id());
}

void OrderStore::load_entries() {
  for (OrderIndex slot = 0; slot < max_order_count; ++slot) {
    load_slot(slot);
  }
  for (OrderIndex record = table_.get_layout().get_subject_index(0);
       record < static_cast<OrderIndex>(write_copy_.size()); ++record) {
    load_record(record, unbounded_key);
  }
  update_syncing_states();
  // Neighbors hold these, and comparisons find those that they do not.
  table_.get_changes().unforwarded.clear();
  table_.get_changes().unforwarded_addressees.clear();
  table_.get_changes().own_receipts.clear();
}

void OrderStore::write_changes() {
  std::size_t free_record_count = context_.platform.get_max_commit_record_count() / 2;
  for (OrderIndex index = 0; has_changes() && free_record_count > 0; ++index) {
    if (!table_.get_changes().unstored.erase(index) ||
        syncing_records_.contains(get_record(index))) {
      continue;
    }
    const OrderIndex record = get_record(index);
    const Words words = pack_record(record);
    std::array<std::uint8_t, stored_record_bytes> bytes{};
    for (std::size_t word = 0; word < words.size(); ++word) {
      store_little_endian(words[word], std::span(bytes).subspan(word * word_bytes, word_bytes));
    }
    store_little_endian(hash_order_words(checksum_seed_, record, words),
                        std::span(bytes).last(word_bytes));
    context_.platform.write_storage(get_offset(record, write_copy_[record]), bytes);
    syncing_records_.insert(record);
    --free_record_count;
  }
  if (!syncing_records_.empty()) {
    update_syncing_states();
  }
}

void OrderStore::finish_sync(bool is_durable) {
  if (is_durable) {
    has_synced_ = true;
    saved_states_ = syncing_states_;
  } else if (has_synced_) {
    syncing_states_ = saved_states_;
  }
  for (OrderIndex record = 0; !syncing_records_.empty(); ++record) {
    if (!syncing_records_.erase(record)) {
      continue;
    }
    if (is_durable) {
      write_copy_[record].flip();
      continue;
    }
    Words words{};
    visit_entries(record, words, [this](OrderIndex index, std::span<std::uint64_t> /*words*/) {
      table_.get_changes().unstored.insert(index);
    });
  }
}

}  // namespace ridgeline::core
