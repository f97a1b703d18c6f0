#include "protocol/wire/exchange_frame.hpp"

#include "protocol/platform/byte_order.hpp"
#include "protocol/wire/notice_codec.hpp"
#include "protocol/wire/order_codec.hpp"
#include "protocol/wire/report_model.hpp"

namespace ridgeline::core {
namespace {

/// The first byte spares most other frames a decryption.
constexpr std::uint8_t exchange_marker = 0xf6;
constexpr std::size_t nonce_bytes = 8;
constexpr std::size_t clear_bytes = 1 + nonce_bytes;
constexpr std::uint32_t time_bits = 24;
static_assert(max_incident_duration_s * microseconds_per_second / exchange_time_unit_us <
              1U << time_bits);

/// No radio has this sender number, so no slotted frame has the nonce.
FrameContext make_frame_context(std::uint64_t nonce) {
  return {UINT16_MAX - 1, static_cast<IncidentTimeUs>(nonce >> 32U), nonce & UINT32_MAX};
}

/// Holds the adaptive models of one message.
template <typename Coder>
class MessageCoder {
 public:
  MessageCoder(Coder& coder, const Context& context)
      : coder_(coder),
        layout_(context.layout),
        round_s_(context.schedule.get_round_s()),
        radio_count_(context.provisioning.radio_count),
        index_count_(radio_count_) {}

  void code_message(ExchangeMessage& message) {
    code_header(message);
    if (message.step == ExchangeStep::buckets) {
      code_list(coder_, message.bucket_hashes, [&](std::uint8_t& hash) { code_bucket(hash); });
      require(coder_, message.bucket_hashes.size() > 0);
    } else if (message.step == ExchangeStep::entries) {
      code_list(coder_, message.entries, [&](IndexedEntry& entry) {
        code_next_index(entry.index);
        code_value(message.kind, entry.index, entry.value);
      });
    } else if (message.step != ExchangeStep::summary) {
      code_list(coder_, message.versions, [&](IndexedVersion& entry) {
        code_next_index(entry.index);
        code_version(message.kind, entry.version);
      });
    }
  }

 private:
  /// A query for time errors does not exist. It is the escape for messages with orders, so the
  /// others spend no bit on them.
  void code_kind_and_step(ExchangeMessage& message) {
    constexpr auto step_count = static_cast<std::size_t>(ExchangeStep::entries) + 1;
    const bool has_orders = message.kind == EntryKind::order || message.order_hash;
    EntryKind kind = has_orders ? EntryKind::time_error : message.kind;
    ExchangeStep step = has_orders ? ExchangeStep::query : message.step;
    code_index(coder_, static_cast<std::size_t>(EntryKind::order), kind);
    code_index(coder_, step_count, step);
    if (kind != EntryKind::time_error || step != ExchangeStep::query) {
      message.kind = kind;
      message.step = step;
      return;
    }
    code_index(coder_, step_count, message.step);
    if (message.step == ExchangeStep::summary) {
      message.order_hash = message.order_hash.value_or(0);
      code_index(coder_, frame_hash_count, *message.order_hash);
    } else {
      message.kind = EntryKind::order;
      index_count_ = orders_.get_layout().get_entry_count();
    }
  }

  void code_header(ExchangeMessage& message) {
    code_kind_and_step(message);
    code_index(coder_, radio_count_, message.sender);
    code_index(coder_, frame_hash_count, message.hash);
    if (message.step != ExchangeStep::summary) {
      code_index(coder_, radio_count_, message.peer);
      code_index(coder_, max_power_level_count, message.power_index);
      coder_.code_flag(4, message.needs_full_power);
    } else {
      coder_.code_flag(2, message.is_in_mesh);
    }
    if (message.kind == EntryKind::track) {
      code_bits(coder_, time_bits, message.time);
      coder_.code_flag(2, message.may_be_outdated);
      time_.previous_s = 1 + static_cast<IncidentTimeS>(message.time * exchange_time_unit_us /
                                                        microseconds_per_second);
      round_.previous_s = 1 + time_.previous_s / round_s_;
    }
    bool has_range = message.step == ExchangeStep::offer || message.step == ExchangeStep::query ||
                     message.is_answer();
    if (message.step == ExchangeStep::entries) {
      coder_.code_flag(2, has_range);
    } else if (message.step == ExchangeStep::query) {
      coder_.code_flag(2, message.is_open_query);
    }
    if (has_range) {
      code_index(coder_, index_count_, message.begin_index);
      code_index(coder_, index_count_ + 1, message.end_index);
      require(coder_, message.begin_index < message.end_index);
      next_index_ = message.begin_index;
    }
  }

  void code_bucket(std::uint8_t& hash) {
    bool has_entries = hash != empty_bucket_hash;
    coder_.code_bit(is_present_[0], has_entries);
    if (has_entries) {
      code_index(coder_, UINT8_MAX + 1, hash);
    }
  }

  void code_next_index(RadioId& index) {
    std::uint32_t gap = (index + index_count_ - next_index_) % index_count_;
    code_number(coder_, gap_, gap);
    index = static_cast<RadioId>((next_index_ + gap) % index_count_);
    next_index_ = index + 1U;
  }

  void code_version(EntryKind kind, Version& version) {
    bool is_present = version != absent_version;
    coder_.code_bit(is_present_[was_present_ ? 1 : 0], is_present);
    was_present_ = is_present;
    if (!is_present) {
      return;
    }
    if (!has_ordered_versions(kind)) {
      Version hash = std::max<Version>(version, 1) - 1;
      code_index(coder_, max_hashed_version, hash);
      version = hash + 1;
    } else {
      code_time_except(live_version, version, [&] { code_track_version(version); });
    }
  }

  /// A subject reports at a fixed second of the round, so that number usually suffices.
  void code_track_version(Version& version) {
    const IncidentTimeS first_version = 1 + layout_.get_report_time_s(next_index_ - 1);
    bool is_report_time = version >= first_version && (version - first_version) % round_s_ == 0;
    coder_.code_bit(is_report_time_, is_report_time);
    if (!is_report_time) {
      code_series_time(coder_, time_, max_notice_time_s, version);
      return;
    }
    IncidentTimeS round_count = 1 + (version - first_version) / round_s_;
    code_series_time(coder_, round_, 1 + (max_notice_time_s - first_version) / round_s_,
                     round_count);
    version = first_version + std::max<IncidentTimeS>(0, round_count - 1) * round_s_;
  }

  /// Codes a positive time. `special_s` is frequent, and would break the series.
  template <typename CodeOtherTime>
  void code_time_except(IncidentTimeS special_s, IncidentTimeS& time_s,
                        CodeOtherTime code_other_time) {
    bool is_special = time_s == special_s;
    coder_.code_bit(is_special_time_, is_special);
    if (is_special) {
      time_s = special_s;
    } else {
      code_other_time();
    }
  }

  void code_value(EntryKind kind, RadioId index, EntryValue& value) {
    switch (kind) {
      case EntryKind::notice:
        // A subject that knows no time issues the time 1.
        code_notice(coder_, notices_, max_notice_time_s, select_alternative<Notice>(value),
                    [&](IncidentTimeS& time_s) {
                      code_time_except(1, time_s, [&] {
                        code_series_time(coder_, time_, max_notice_time_s, time_s);
                      });
                    });
        break;
      case EntryKind::time_error:
        code_series_time(coder_, time_, max_notice_time_s,
                         select_alternative<IncidentTimeS>(value));
        break;
      case EntryKind::order:
        code_order_value(index, select_alternative<PackedOrderValue>(value));
        break;
      case EntryKind::track:
        code_track(select_alternative<Track>(value));
        break;
    }
  }

  void code_order_value(OrderIndex index, PackedOrderValue& packed) {
    OrderValue value = packed.unpack_value(orders_.get_layout(), index).value_or(OrderValue{});
    orders_.code_value(coder_, index, value);
    packed = PackedOrderValue(value);
  }

  void code_track(Track& track) {
    Version version = track.confirmed_time_s + 1;
    IncidentTimeS fix_age_s = track.confirmed_time_s - track.fix_time_s;
    code_track_version(version);
    code_number(coder_, fix_age_, fix_age_s);
    track.confirmed_time_s = version - 1;
    track.fix_time_s = require(coder_, fix_age_s < version) ? version - 1 - fix_age_s : 0;
    bool is_chain_start = track.is_chain_start;
    coder_.code_bit(is_chain_start_, is_chain_start);
    track.is_chain_start = is_chain_start;
    reports_.code_anchor(coder_, track);
  }

  Coder& coder_;
  const SlotLayout& layout_;
  IncidentTimeS round_s_;
  std::uint32_t radio_count_;
  std::uint32_t index_count_;
  std::uint32_t next_index_ = 0;
  bool was_present_ = false;
  /// Indexed by `was_present_`.
  std::array<BitModel, 2> is_present_{};
  BitModel is_special_time_;
  BitModel is_chain_start_{14, 2};
  NumberModel gap_;
  NumberModel fix_age_;
  BitModel is_report_time_{14, 2};
  TimeSeriesModel time_;
  TimeSeriesModel round_;
  NoticeModel notices_;
  ReportModel reports_;
  OrderModel orders_{radio_count_};
};

}  // namespace

std::size_t ExchangeCodec::seal_message(ExchangeMessage& message, std::span<std::uint8_t> buffer) {
  std::array<std::uint8_t, max_frame_payload_bytes> plaintext{};
  RangeEncoder encoder(plaintext);
  MessageCoder(encoder, context_).code_message(message);
  const std::size_t body_bytes = encoder.finish();
  const std::size_t size = clear_bytes + body_bytes + tag_bytes;
  if (size <= buffer.size()) {
    buffer[0] = exchange_marker;
    store_little_endian(message.nonce, buffer.subspan(1, nonce_bytes));
    cipher_.seal(make_frame_context(message.nonce), std::span(plaintext).first(body_bytes),
                 buffer.subspan(clear_bytes));
  }
  return size;
}

bool ExchangeCodec::has_marker(std::span<const std::uint8_t> payload) {
  return payload.size() >= clear_bytes + tag_bytes && payload.size() <= max_frame_payload_bytes &&
         payload[0] == exchange_marker;
}

std::optional<ExchangeMessage> ExchangeCodec::open_message(std::span<const std::uint8_t> payload) {
  // All paths return this object, so the stack holds no second message of 4 KB.
  std::optional<ExchangeMessage> message;
  if (!has_marker(payload)) {
    return message;
  }
  std::array<std::uint8_t, max_frame_payload_bytes> plaintext{};
  const std::uint64_t nonce = load_little_endian(payload.subspan(1, nonce_bytes));
  if (!cipher_.open(make_frame_context(nonce), payload.subspan(clear_bytes), plaintext)) {
    return message;
  }
  message.emplace().nonce = nonce;
  RangeDecoder decoder{std::span(plaintext).first(payload.size() - clear_bytes - tag_bytes)};
  MessageCoder(decoder, context_).code_message(*message);
  if (!decoder.is_valid()) {
    message.reset();
  }
  return message;
}

}  // namespace ridgeline::core
