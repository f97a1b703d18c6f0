#include "protocol/wire/gossip_codec.hpp"

#include <algorithm>
#include <bit>
#include <functional>
#include <utility>

#include "protocol/platform/byte_order.hpp"
#include "protocol/wire/notice_codec.hpp"
#include "protocol/wire/order_codec.hpp"
#include "protocol/wire/plain_model.hpp"
#include "protocol/wire/report_model.hpp"

namespace ridgeline::core::gossip {
namespace {

/// Codes a number that has about `exponent` bits.
template <std::size_t exponent, typename Coder>
void code_count(Coder& coder, int& value) {
  static constexpr NumberModel prior = NumberModel::centered_on(exponent);
  NumberModel model = prior;
  code_number(coder, model, value);
}

/// The format of a digest, for both directions. The `code_` methods of sequences call `fits` after
/// each element, and stop if it returns false.
template <typename Coder>
class DigestCoder {
 public:
  DigestCoder(Coder& coder, const Context& context, Digest& digest)
      : coder_(coder),
        context_(context),
        layout_(context.layout),
        radio_count_(context.schedule.get_radio_count()),
        digest_(digest) {}

  Task<> code_digest(Slicer& slicer, const ReportCode& code, int window_size,
                     std::span<const SectorTable> tables) {
    const auto fits = [](std::size_t /*count*/) { return true; };
    code_header();
    coder_.account(Purpose::header);
    code_missing_set(fits);
    coder_.account(Purpose::repair);
    const auto depth_limit =
        static_cast<int>(std::min<ReportIndex>(window_size, digest_.end_index));
    code_notices(fits);
    coder_.account(Purpose::header);
    co_await code_anchors(slicer, fits);
    coder_.account(Purpose::anchor);
    co_await slicer.check_slice();
    code_orders_and_depth(fits);
    // The rest depends on the sector table, so a wrong one affects nothing above.
    const SectorTable* sectors = select_table(tables);
    if (digest_.is_table_unknown) {
      co_return;
    }
    bool is_batch = digest_.batch_round_count > 0;
    if (allows_batches(radio_count_)) {
      coder_.code_flag(8, is_batch);
    }
    bool is_valid = false;
    if (is_batch) {
      is_valid = co_await code_batch(slicer, depth_limit);
    } else {
      is_valid = co_await code_bitmap(slicer, depth_limit, sectors);
      co_await slicer.check_slice();
      is_valid = is_valid && code_list(depth_limit);
    }
    if (!is_valid) {
      co_return;
    }
    coder_.account(Purpose::control);
    co_await slicer.check_slice();
    if (digest_.is_plain) {
      co_await code_plain_payload(slicer, code);
    } else {
      code_parity_block(coder_, digest_.parity);
    }
    coder_.account(Purpose::delta);
  }

  void code_header() {
    if (code_presence(coder_, 2, digest_.reach_levels)) {
      for (std::uint8_t& level : *digest_.reach_levels) {
        code_index(coder_, reach_level_count, level);
      }
    }
    coder_.code_flag(2, digest_.is_hub);
    coder_.code_flag(16, digest_.is_battery_low);
    for (Priority priority = 0; priority < max_priority; ++priority) {
      bool is_higher = digest_.priority > priority;
      coder_.code_flag(priority == 0 ? 16 : 3, is_higher);
      if (!is_higher) {
        break;
      }
      digest_.priority = std::max<Priority>(digest_.priority, priority + 1);
    }
    coder_.code_flag(4, digest_.is_plain);
    coder_.code_flag(6, digest_.has_baseless);
    if (digest_.has_baseless) {
      bool is_unnamed = !digest_.responder;
      coder_.code_flag(16, is_unnamed);
      if (!is_unnamed) {
        RadioId responder = digest_.responder.value_or(0);
        code_index(coder_, radio_count_, responder);
        digest_.responder = responder;
      }
    }
    for (std::size_t index = 0;
         code_continuation(index == 0 ? 64 : 2, digest_.conflict_depths, index); ++index) {
      code_index(coder_, UINT16_MAX, digest_.conflict_depths[index]);
    }
    if (code_presence(coder_, 16, digest_.track_checksum)) {
      code_index(coder_, TrackChecksum::modulus, digest_.track_checksum->sum);
      code_index(coder_, TrackChecksum::modulus, digest_.track_checksum->weighted_sum);
    }
    if (allows_batches(radio_count_) && code_presence(coder_, 64, digest_.keyframe_tick)) {
      code_index(coder_, keyframe_tick_count, *digest_.keyframe_tick);
    }
    if (code_presence(coder_, 16, digest_.seen_count)) {
      code_index(coder_, radio_count_ + 1, *digest_.seen_count);
    }
    if (count_chunks(radio_count_) > 0) {
      code_sector_fields();
    }
  }

  template <typename Fits>
  void code_missing_set(Fits fits) {
    bool has_set = digest_.missing_span > 0;
    if (!digest_.seen_count || (coder_.code_flag(2, has_set), !has_set)) {
      return;
    }
    bool is_partial = digest_.missing_span < radio_count_ || digest_.missing_begin > 0;
    coder_.code_flag(4, is_partial);
    if (is_partial) {
      code_index(coder_, radio_count_, digest_.missing_begin);
      code_index(coder_, radio_count_ + 1, digest_.missing_span);
    } else {
      digest_.missing_span = radio_count_;
    }
    // Crews have consecutive numbers, and are mostly missing together.
    const int percent = std::clamp(100 - 100 * *digest_.seen_count / radio_count_, 1, 99);
    std::array models = {AdaptiveBit(std::min(percent, 20), 8, 256), AdaptiveBit(60, 2, 256)};
    bool is_missing = false;
    for (int offset = 0; offset < digest_.missing_span; ++offset) {
      const auto subject =
          static_cast<std::size_t>((digest_.missing_begin + offset) % radio_count_);
      AdaptiveBit& model = models.at(is_missing ? 1 : 0);
      is_missing = digest_.is_missing[subject];
      model.code_bit(coder_, is_missing);
      digest_.is_missing[subject] = is_missing;
      if (!fits(static_cast<std::size_t>(offset) + 1)) {
        return;
      }
    }
  }

  template <typename Fits>
  void code_notices(Fits fits) {
    if (!code_continuation(32, digest_.notices, 0)) {
      return;
    }
    const IncidentTimeS latest_s = layout_.get_report_time_s(digest_.end_index - 1) + 1;
    NoticeModel model;
    NumberModel age_model = NumberModel::centered_on(3);
    NumberModel gap_model;
    std::size_t count = 0;
    do {
      NoticeEntry& entry = digest_.notices[count];
      code_subject(gap_model, digest_.notices, count);
      code_notice(coder_, model, latest_s, entry.notice, [&](IncidentTimeS& time_s) {
        IncidentTimeS age_s = latest_s - time_s;
        code_number(coder_, age_model, age_s);
        time_s = require(coder_, age_s < latest_s) ? latest_s - age_s : 0;
      });
    } while (fits(++count) && code_continuation(count < 4 ? 2 : 0, digest_.notices, count));
  }

  /// The escape announces the order entries, so a digest without any spends no bit on them.
  template <typename Fits>
  void code_orders_and_depth(Fits fits) {
    if (code_depth(digest_.orders.size() > 0)) {
      OrderModel model(radio_count_);
      model.code_entries(coder_, digest_.orders, fits);
      coder_.account(Purpose::header);
      require(coder_, !code_depth(false));
    }
  }

  template <typename Fits>
  Task<> code_anchors(Slicer& slicer, Fits fits) {
    if (!code_continuation(8, digest_.anchors, 0)) {
      co_return;
    }
    ReportModel model;
    std::array<NumberModel, 3> number_models;
    auto& [gap_model, lag_model, age_model] = number_models;
    std::size_t count = 0;
    do {
      AnchorEntry& entry = digest_.anchors[count];
      code_subject(gap_model, digest_.anchors, count);
      // The times count rounds back from the subject's last report before `end_index`.
      const ReportIndex last_index =
          digest_.end_index - 1 -
          (digest_.end_index - 1 + radio_count_ - entry.subject) % radio_count_;
      require(coder_, last_index >= 0);
      code_earlier_time(lag_model, layout_.get_report_time_s(std::max<ReportIndex>(0, last_index)),
                        entry.track.confirmed_time_s);
      code_earlier_time(age_model, entry.track.confirmed_time_s, entry.track.fix_time_s);
      model.code_anchor(coder_, entry.track);
      require(coder_, entry.track.attributes.time_error_level == 0);
      co_await slicer.check_slice();
    } while (fits(++count) && code_continuation(count < 4 ? 2 : 0, digest_.anchors, count));
  }

 private:
  /// Most tables are from the first epoch of the digest's cycle.
  void code_epoch(Epoch& epoch) {
    const Epoch current = get_epoch(digest_.end_index, radio_count_);
    const Epoch cycle_begin = current - current % cycle_epoch_count;
    bool is_usual = epoch == cycle_begin;
    coder_.code_flag(2, is_usual);
    if (!require(coder_, current >= 0) || is_usual) {
      epoch = cycle_begin;
      return;
    }
    bool is_previous = epoch < cycle_begin;
    coder_.code_flag(8, is_previous);
    const Epoch begin = cycle_begin - (is_previous ? cycle_epoch_count : 0);
    Epoch offset = epoch - begin;
    code_index(coder_, std::min(cycle_epoch_count, current - begin + 1), offset);
    epoch = require(coder_, begin >= 0) ? begin + offset : 0;
  }

  void code_sector_fields() {
    bool has_none = !digest_.sector_table;
    coder_.code_flag(8, has_none);
    if (!has_none) {
      SectorTableId& id =
          digest_.sector_table.emplace(digest_.sector_table.value_or(SectorTableId{}));
      code_epoch(id.epoch);
      if (digest_.has_table_hash()) {
        code_index(coder_, UINT16_MAX + 1, id.hash);
      }
      // Requests and chunks come with a bitmap that all neighbors can decode.
      return;
    }
    const int chunk_count = count_chunks(radio_count_);
    if (code_presence(coder_, 8, digest_.chunk_request)) {
      code_epoch(digest_.chunk_request->epoch);
      code_bits(coder_, static_cast<std::uint32_t>(chunk_count), digest_.chunk_request->chunks);
    }
    std::size_t count = 0;
    for (; code_continuation(count == 0 ? 8 : 2, digest_.chunks, count); ++count) {
      code_index(coder_, chunk_count, digest_.chunks[count].index);
      for (std::uint8_t& byte : digest_.chunks[count].chunk) {
        code_index(coder_, UINT8_MAX + 1, byte);
      }
    }
    if (count > 0) {
      code_epoch(digest_.chunk_table.epoch);
      code_index(coder_, UINT16_MAX + 1, digest_.chunk_table.hash);
    }
  }

  /// Sets `is_table_unknown`, or completes the id by the hash of the table.
  const SectorTable* select_table(std::span<const SectorTable> tables) {
    if (!digest_.sector_table) {
      return nullptr;
    }
    const SectorTable* table = find_sector_table(tables, digest_.sector_table->epoch);
    if (table == nullptr || (digest_.has_table_hash() && table->get_id() != digest_.sector_table)) {
      digest_.is_table_unknown = true;
      return nullptr;
    }
    digest_.sector_table = table->get_id();
    return table;
  }

  /// Codes whether `list` has an element at `index`: in about one of `period` cases, or usually if
  /// `period` is 0. A decoder appends it.
  template <typename List>
  bool code_continuation(std::uint32_t period, List& list, std::size_t index) {
    bool has_element = index < list.size();
    coder_.code_fraction(period == 0 ? 1 : period - 1, period == 0 ? 12 : period, has_element);
    return has_element && (Coder::is_encoder || require(coder_, list.append({})));
  }

  /// The subjects of a list ascend cyclically.
  template <typename List>
  void code_subject(NumberModel& gap_model, List& list, std::size_t index) {
    RadioId& subject = list[index].subject;
    if (index == 0) {
      code_index(coder_, radio_count_, subject);
      return;
    }
    const int next = list[index - 1].subject + 1;
    int gap = (subject - next + radio_count_) % radio_count_;
    code_number(coder_, gap_model, gap);
    subject =
        static_cast<RadioId>(require(coder_, gap < radio_count_) ? (next + gap) % radio_count_ : 0);
  }

  void code_earlier_time(NumberModel& model, IncidentTimeS latest_s, IncidentTimeS& time_s) {
    const int round_s = context_.schedule.get_round_s();
    IncidentTimeS round_count = (latest_s - time_s) / round_s;
    code_number(coder_, model, round_count);
    time_s =
        require(coder_, round_count <= latest_s / round_s) ? latest_s - round_count * round_s : 0;
  }

  /// Returns the entry at `index`, which a decoder appends, or null if the list is full.
  DigestEntry* find_entry(std::size_t index) {
    return Coder::is_encoder || require(coder_, digest_.entries.append({}))
               ? &digest_.entries[index]
               : nullptr;
  }

  /// Returns true for the *escape*: a truncation by a depth of 0.
  bool code_depth(bool is_escape) {
    int depth = is_escape ? 0 : digest_.bitmap_depth;
    bool is_truncated = is_escape || depth > 0;
    coder_.code_flag(6, is_truncated);
    if (is_truncated) {
      code_count<7>(coder_, depth);
    }
    digest_.bitmap_depth = is_escape ? digest_.bitmap_depth : depth;
    return is_truncated && depth == 0;
  }

  Task<bool> code_bitmap(Slicer& slicer, int depth_limit, const SectorTable* sectors) {
    int unit_count = digest_.bitmap_size / bitmap_unit;
    code_count<4>(coder_, unit_count);
    if (!require(coder_, digest_.bitmap_depth <= depth_limit &&
                             unit_count <= (depth_limit - digest_.bitmap_depth) / bitmap_unit)) {
      co_return false;
    }
    digest_.bitmap_size = unit_count * bitmap_unit;
    BitmapModel model(digest_, digest_.is_plain, sectors, digest_.end_index - digest_.bitmap_depth);
    for (int index = 0; index < digest_.bitmap_size; ++index) {
      DigestEntry* entry = find_entry(static_cast<std::size_t>(index));
      if (entry == nullptr) {
        co_return false;
      }
      entry->depth = static_cast<std::uint16_t>(digest_.bitmap_depth + index);
      model.code_entry(coder_, *entry);
      co_await slicer.check_slice(index);
    }
    co_return true;
  }

  Task<bool> code_batch(Slicer& slicer, int depth_limit) {
    int last_round = digest_.batch_round_count - 1;
    code_index(coder_, max_batch_round_count, last_round);
    digest_.batch_round_count = last_round + 1;
    const int subject_count = std::min(radio_count_, depth_limit);
    if (!require(coder_, digest_.bitmap_depth <= subject_count)) {
      co_return false;
    }
    code_index(coder_, subject_count - digest_.bitmap_depth + 1, digest_.bitmap_size);
    std::size_t count = 0;
    for (int round = 0; round <= last_round; ++round) {
      const int begin_depth = round * radio_count_ + digest_.bitmap_depth;
      for (int depth = begin_depth;
           depth < std::min(depth_limit, begin_depth + digest_.bitmap_size); ++depth) {
        DigestEntry* entry = find_entry(count++);
        if (entry == nullptr) {
          co_return false;
        }
        entry->depth = static_cast<std::uint16_t>(depth);
      }
    }
    BatchModel model(digest_.has_baseless, digest_.is_plain);
    for (int offset = 0; offset < digest_.bitmap_size; ++offset) {
      co_await slicer.check_slice(offset);
      model.start_subject();
      for (int round = last_round; round >= 0; --round) {
        if (const auto position = static_cast<std::size_t>(round) * digest_.bitmap_size + offset;
            position < count) {
          model.code_entry(coder_, round, digest_.entries[position]);
        }
      }
    }
    co_return true;
  }

  bool code_list(int depth_limit) {
    int count = static_cast<int>(digest_.entries.size()) - digest_.bitmap_size;
    // A sector table makes a long bitmap cheaper than most lists.
    NumberModel count_model = NumberModel::centered_on(1);
    count_model.is_larger[0] = digest_.sector_table ? BitModel{6, 1} : count_model.is_larger[0];
    code_number(coder_, count_model, count);
    NumberModel gap_model = NumberModel::centered_on(0);
    std::fill_n(gap_model.is_larger.begin(), 7, BitModel{2, 6});
    AdaptiveBit is_held_model(70, 2, 32);
    AdaptiveBit is_baseless_model(50, 2, 32);
    int next_depth = digest_.bitmap_depth + digest_.bitmap_size;
    for (int index = 0; index < count; ++index) {
      DigestEntry* entry = find_entry(static_cast<std::size_t>(digest_.bitmap_size) + index);
      if (entry == nullptr) {
        return false;
      }
      int gap = entry->depth - next_depth;
      code_number(coder_, gap_model, gap);
      if (!require(coder_, gap < depth_limit - next_depth)) {
        return false;
      }
      entry->depth = static_cast<std::uint16_t>(next_depth + gap);
      next_depth = entry->depth + 1;
      bool is_held = entry->status == ReportStatus::held;
      bool is_baseless = digest_.has_baseless && entry->status == ReportStatus::baseless;
      is_held_model.code_bit(coder_, is_held);
      if (!is_held && digest_.has_baseless) {
        is_baseless_model.code_bit(coder_, is_baseless);
      }
      entry->status = make_status(is_held, is_baseless);
      entry->is_carried = is_held && digest_.is_plain;
    }
    return true;
  }

  Task<> code_plain_payload(Slicer& slicer, const ReportCode& code) {
    for (const DigestEntry& entry : digest_.entries) {
      require(coder_, Coder::is_encoder || !entry.is_carried || digest_.codewords.append(0));
    }
    // Oldest first, so that the planner knows the cost of each prefix of its items.
    PlainModel model(code);
    for (std::size_t index = digest_.codewords.size(); index-- > 0;) {
      model.code_report(coder_, digest_.codewords[index]);
      co_await slicer.check_slice();
    }
  }

  Coder& coder_;
  const Context& context_;
  const SlotLayout& layout_;
  int radio_count_;
  Digest& digest_;
};

template <typename Coder>
void code_table_summary(Coder& coder, std::uint32_t& summary) {
  bool has_summary = summary != 0;
  coder.code_flag(4, has_summary);
  if (has_summary) {
    NumberModel model = NumberModel::centered_on(6);
    code_number(coder, model, summary);
  }
}

/// Counts the elements of a sequence that fit `capacity_bits`, on a scratch encoder.
struct FitCounter {
  FitCounter(const Context& context, Digest& digest, float capacity)
      : coder(encoder, context, digest), capacity_bits(capacity) {}

  /// The `fits` of `coder`.
  bool operator()(std::size_t count) {
    const float bit_count = encoder.get_bit_count();
    result = bit_count <= capacity_bits ? std::pair(count, bit_count) : result;
    return bit_count <= capacity_bits;
  }

  RangeEncoder encoder{{}};
  DigestCoder<RangeEncoder> coder;
  float capacity_bits;
  /// The number of elements that fit, and their bits.
  std::pair<std::size_t, float> result{0, 0.0F};
};

/// Calls `code(coder, fits)`, and returns `FitCounter::result`.
template <typename Code>
std::pair<std::size_t, float> count_fitting(const Context& context, Digest& digest,
                                            float capacity_bits, Code code) {
  FitCounter counter(context, digest, capacity_bits);
  code(counter.coder, std::ref(counter));
  return counter.result;
}

}  // namespace

const SectorTable* MessageCodec::find_table(const Digest& digest) const {
  const SectorTable* table =
      digest.sector_table ? find_sector_table(tables_, digest.sector_table->epoch) : nullptr;
  return table != nullptr && table->get_id() == digest.sector_table ? table : nullptr;
}

Task<bool> MessageCodec::is_table_useful(Slicer& slicer, const Digest& digest) const {
  std::array<BitCounter, 2> counters;
  for (const bool has_table : {false, true}) {
    BitmapModel model(digest, digest.is_plain, has_table ? find_table(digest) : nullptr,
                      digest.end_index - digest.bitmap_depth);
    for (std::size_t index = 0; std::cmp_less(index, digest.bitmap_size); ++index) {
      co_await slicer.check_slice(index);
      DigestEntry entry = digest.entries[index];
      model.code_entry(counters[has_table ? 1 : 0], entry);
    }
  }
  const float hash_bits = digest.has_table_hash() ? 8 * sizeof(SectorTableId::hash) : 0;
  co_return counters[1].get_bit_count() + hash_bits < counters[0].get_bit_count();
}

void MessageCodec::encode_bare_report(Codeword codeword, Body& body, std::uint32_t table_summary,
                                      std::size_t capacity_bytes) const {
  const int report_bits = widths_.get_total_width(codeword);
  const auto summary_bits = static_cast<int>(std::bit_width(table_summary));
  const bool has_room = report_bits + summary_bits <=
                        static_cast<int>(8 * std::min(capacity_bytes, max_bare_report_bytes));
  std::uint64_t bits = has_room ? table_summary : 0;
  for (int layer = layer_count; layer-- > 0;) {
    const int width = widths_.get_width(codeword, layer);
    bits = bits << width | get_layer_bits(codeword, layer, width);
  }
  body.size = (static_cast<std::size_t>(std::bit_width(bits)) + 7) / 8;
  store_little_endian(bits, std::span(body.buffer).first(body.size));
  body.purpose_bytes = {};
  body.purpose_bytes[static_cast<std::size_t>(codeword == 0 ? Purpose::confirmation
                                                            : Purpose::delta)] =
      static_cast<float>(report_bits) / 8;
  body.purpose_bytes[static_cast<std::size_t>(Purpose::control)] =
      has_room ? static_cast<float>(summary_bits) / 8 : 0;
}

Codeword MessageCodec::decode_bare_report(std::span<const std::uint8_t> bytes,
                                          std::uint32_t* table_summary) const {
  std::uint64_t bits = load_little_endian(bytes);
  Codeword codeword = 0;
  for (int layer = 0; layer < layer_count && bits != 0; ++layer) {
    const int width = widths_.get_width(codeword, layer);
    codeword |= (bits & ((Codeword{1} << width) - 1)) << get_layer_offset(layer);
    bits >>= width;
  }
  if (table_summary != nullptr) {
    *table_summary = static_cast<std::uint32_t>(bits);
  }
  return codeword;
}

Task<> MessageCodec::encode_digest(Slicer& slicer, std::optional<Codeword> own_codeword,
                                   Digest& digest, Body& body) const {
  body.buffer = {};
  RangeEncoder encoder(body.buffer);
  if (own_codeword) {
    code_codeword(encoder, widths_, *own_codeword);
    encoder.account(*own_codeword == 0 ? Purpose::confirmation : Purpose::delta);
    code_table_summary(encoder, digest.table_summary);
    encoder.account(Purpose::control);
  }
  DigestCoder coder(encoder, context_, digest);
  co_await coder.code_digest(slicer, code_, window_size_, tables_);
  body.purpose_bytes = encoder.get_purpose_bytes();
  body.size = std::max(encoder.finish(), own_codeword ? max_bare_report_bytes + 1 : 0);
}

Task<bool> MessageCodec::decode_digest(Slicer& slicer, std::span<const std::uint8_t> bytes,
                                       std::optional<Codeword>& own_codeword,
                                       Digest& digest) const {
  RangeDecoder decoder(bytes);
  if (own_codeword) {
    code_codeword(decoder, widths_, *own_codeword);
    code_table_summary(decoder, digest.table_summary);
  }
  DigestCoder coder(decoder, context_, digest);
  co_await coder.code_digest(slicer, code_, window_size_, tables_);
  co_return decoder.is_valid();
}

float MessageCodec::fit_missing_set(Digest& digest, float capacity_bits) const {
  const auto fit_span = [&] {
    return count_fitting(context_, digest, capacity_bits,
                         [](auto& coder, auto fits) { coder.code_missing_set(fits); });
  };
  // A whole set need not state its begin and span.
  const int begin = std::exchange(digest.missing_begin, 0);
  auto result = fit_span();
  if (result.first < digest.is_missing.size()) {
    digest.missing_begin = begin;
    --digest.missing_span;
    result = fit_span();
  }
  digest.missing_span = static_cast<int>(result.first);
  return result.second;
}

Task<float> MessageCodec::fit_anchors(Slicer& slicer, Digest& digest, float capacity_bits) const {
  FitCounter counter(context_, digest, capacity_bits);
  co_await counter.coder.code_anchors(slicer, std::ref(counter));
  digest.anchors.truncate(counter.result.first);
  co_return counter.result.second;
}

float MessageCodec::fit_notices(Digest& digest, float capacity_bits) const {
  const auto [count, bit_count] = count_fitting(
      context_, digest, capacity_bits, [](auto& coder, auto fits) { coder.code_notices(fits); });
  digest.notices.truncate(count);
  return bit_count;
}

float MessageCodec::fit_orders(Digest& digest, float capacity_bits) const {
  if (digest.orders.size() == 0) {
    return 0;
  }
  const auto [count, bit_count] =
      count_fitting(context_, digest, capacity_bits,
                    [](auto& coder, auto fits) { coder.code_orders_and_depth(fits); });
  digest.orders.resize(count);
  return bit_count;
}

float MessageCodec::count_header_bits(Digest& digest) const {
  RangeEncoder encoder({});
  DigestCoder(encoder, context_, digest).code_header();
  return encoder.get_bit_count();
}

}  // namespace ridgeline::core::gossip
