#include "protocol/wire/digest_codec.hpp"

#include <algorithm>
#include <span>
#include <tuple>

#include "protocol/gossip_mode.hpp"
#include "protocol/wire/field_codec.hpp"
#include "protocol/wire/notice_codec.hpp"
#include "protocol/wire/report_model.hpp"

namespace ridgeline::core {
namespace {

/// Up to this many members of a section are listed by index instead of by a bit per member.
constexpr std::uint32_t max_listed_count = 2;
/// A section states its range of members if a lower bound on the saving reaches this.
constexpr std::size_t min_range_saving_bits = 10;

/// Codes one digest. Each list is divided into sections by *cycle age*, which selects a shard and
/// a round. A section names a subset of the shard, followed by one value per member of the subset.
template <typename Coder>
class DigestCodec {
 public:
  DigestCodec(Coder& coder, const Schedule& schedule, Cycle cycle)
      : coder_(coder), schedule_(schedule), cycle_(cycle) {}

  void code_digest(Digest& digest) {
    code_header(digest.header);
    code_lists(digest);
  }

  void code_lists(Digest& digest) {
    if (digest.header.is_gossip) {
      const int level = GossipMode::convert_to_level(digest.header.gossip_epochs);
      reports_ = ReportModel::for_gossip(schedule_.get_error_bound_m(), level);
      fix_age_ = NumberModel::centered_on(level > 0 ? 2 : 0);
    }
    code_sections(digest.notices, 1, 32, Purpose::control,
                  [&](NoticeEntry& entry, int /*cycle_age*/) { code_notice_entry(entry); });
    code_sections(digest.claims, 1, 16, Purpose::control,
                  [&](ClaimEntry& entry, int /*cycle_age*/) { code_claim(entry); });
    code_sections(digest.needs, 1, 4, Purpose::repair,
                  [&](NeedEntry& entry, int cycle_age) { code_need(entry, cycle_age); });
    code_sections(digest.anchors, 1, 16, Purpose::anchor,
                  [&](AnchorEntry& entry, int cycle_age) { code_anchor(entry.track, cycle_age); });
    if (digest.header.is_gossip) {
      code_sections(digest.renewals, 1, 2, Purpose::confirmation,
                    [&](RenewalEntry& entry, int age) { code_renewal(entry.renewal, age); });
    }

    code_sections(digest.steps, log_depth, 2, Purpose::header, [&](StepEntry& entry, int age) {
      entry.cycle_age = static_cast<std::uint16_t>(age);
      require(coder_, age <= cycle_);
      reports_.code_step(coder_, entry.step);
      const Purpose purpose = entry.step.is_delta ? Purpose::delta : Purpose::confirmation;
      coder_.account(age == 0 ? purpose : Purpose::repair);
    });
  }

 private:
  template <typename Entry>
  [[nodiscard]] int get_cycle_age(const Entry& entry) const {
    return cycle_ - schedule_.get_last_cycle(schedule_.get_shard(entry.subject), cycle_);
  }
  [[nodiscard]] static int get_cycle_age(const StepEntry& entry) { return entry.cycle_age; }

  void code_radio(RadioId& radio) { code_index(coder_, schedule_.get_radio_count(), radio); }

  void code_gossip_state(DigestHeader& header) {
    bool has_epochs = header.gossip_epochs > 0;
    coder_.code_flag(128, has_epochs);
    if (!has_epochs) {
      return;
    }
    std::uint32_t extra_count = header.gossip_epochs - 1U;
    coder_.code_uniform(max_gossip_epochs, extra_count);
    header.gossip_epochs = static_cast<std::uint8_t>(extra_count + 1);
    if (header.kind == DigestKind::open) {
      coder_.code_fraction(1, 8, header.is_gossip);
    }
    if (header.is_gossip) {
      coder_.code_flag(8, header.is_from_relay);
    }
  }

  void code_header(DigestHeader& header) {
    code_index(coder_, 4, header.kind);
    coder_.code_flag(16, header.has_backlog);
    code_gossip_state(header);
    if (header.is_sweep() && code_presence(coder_, 5, header.principal)) {
      code_radio(*header.principal);
    }
    if (header.has_hash()) {
      code_index(coder_, backbone_hash_count, header.backbone_hash);
    }
    if (header.kind == DigestKind::spread) {
      coder_.code_fraction(1, 16, header.has_all_steps);
      if (code_presence(coder_, 8, header.status)) {
        coder_.code_flag(16, header.status->is_retiring);
        code_list(coder_, header.status->deputies, [&](RadioId& deputy) { code_radio(deputy); });
      }
    }
    if (header.kind != DigestKind::contention) {
      coder_.code_flag(64, header.has_all_claims);
    } else {
      code_index(coder_, max_power_level_count, header.power_index);
      if (schedule_.is_large() && header.power_index > 0 && code_presence(coder_, 2, header.peer)) {
        code_radio(*header.peer);
      }
    }
    coder_.account(Purpose::control);
  }

  /// `round_count` limits the cycle age; a first section is expected in one of `period` digests.
  template <typename Entry, typename CodeValue>
  void code_sections(BoundedList<Entry>& entries, int round_count, std::uint32_t period,
                     Purpose purpose, CodeValue code_value) {
    if constexpr (Coder::is_encoder) {
      std::sort(entries.begin(), entries.end(), [&](const Entry& left, const Entry& right) {
        return std::tuple(get_cycle_age(left), left.subject) <
               std::tuple(get_cycle_age(right), right.subject);
      });
    }
    const int shard_count = schedule_.get_shard_count();
    std::size_t begin = 0;
    for (int age = 0; age < round_count * shard_count; ++age) {
      bool has_section = begin < entries.size();
      coder_.code_flag(begin == 0 ? period : 3, has_section);
      if (!has_section) {
        break;
      }
      std::uint32_t skipped_count = Coder::is_encoder ? get_cycle_age(entries[begin]) - age : 0;
      code_number(coder_, skipped_sections_, skipped_count);
      if (!require(coder_, static_cast<int>(skipped_count) < round_count * shard_count - age)) {
        return;
      }
      age += static_cast<int>(skipped_count);
      std::size_t end = begin;
      while (end < entries.size() && get_cycle_age(entries[end]) == age) {
        ++end;
      }
      end =
          code_subset(entries, begin, end, (cycle_ + log_depth * shard_count - age) % shard_count);
      coder_.account(purpose == Purpose::header && age > 0 ? Purpose::repair : purpose);
      for (; begin < end; ++begin) {
        code_value(entries[begin], age);
      }
      coder_.account(purpose);
    }
    coder_.account(Purpose::header);
  }

  /// Codes the number of members, from 1 to `size`: near either end as a distance from it.
  std::uint32_t code_member_count(std::uint32_t size, std::uint32_t count) {
    constexpr std::uint32_t end_width = 8;
    std::uint32_t offset = count - 1;
    if (size <= 2 * end_width) {
      coder_.code_uniform(size, offset);
      return offset + 1;
    }
    bool is_middle = count > end_width && count <= size - end_width;
    coder_.code_flag(2, is_middle);
    if (is_middle) {
      offset -= end_width;
      coder_.code_uniform(size - 2 * end_width, offset);
      return offset + end_width + 1;
    }
    bool is_dense = count > end_width;
    coder_.code_flag(4, is_dense);
    offset = is_dense ? size - count : offset;
    coder_.code_uniform(end_width, offset);
    return is_dense ? size - offset : offset + 1;
  }

  /// Narrows `[first, limit)` from the whole shard to the members of `entries`, if that is shorter
  /// to code. A full frame truncates a section, and the subset code of a dense part is long.
  template <typename Entry>
  void code_member_range(std::span<const Entry> entries, std::uint32_t& first,
                         std::uint32_t& limit) {
    const std::uint32_t size = limit;
    std::uint32_t start = 0;
    std::uint32_t extent = size - 1;
    if constexpr (Coder::is_encoder) {
      start = entries.front().subject / schedule_.get_shard_count();
      extent = entries.back().subject / schedule_.get_shard_count() - start;
    }
    bool is_narrowed = entries.size() * (size - 1 - extent) / size >= min_range_saving_bits;
    coder_.code_flag(8, is_narrowed);
    if (is_narrowed) {
      coder_.code_uniform(size, start);
      coder_.code_uniform(size - start, extent);
      first = start;
      limit = start + extent + 1;
    }
  }

  /// Codes the subjects of `entries[begin, end)`, which a decoder appends. Returns the new `end`.
  template <typename Entry>
  std::size_t code_subset(BoundedList<Entry>& entries, std::size_t begin, std::size_t end,
                          int shard) {
    auto size = static_cast<std::uint32_t>(schedule_.get_shard_size(shard));
    if (!require(coder_, size > 0)) {
      return begin;
    }
    std::uint32_t member = 0;
    if (schedule_.is_large()) {
      code_member_range<Entry>({entries.begin() + begin, entries.begin() + end}, member, size);
    }
    std::uint32_t remaining =
        code_member_count(size - member, static_cast<std::uint32_t>(end - begin));
    if (!Coder::is_encoder && !require(coder_, remaining <= entries.get_free_count())) {
      return begin;
    }
    const bool is_listed = remaining <= max_listed_count;
    for (end = begin; remaining > 0; --remaining, ++member, ++end) {
      const std::uint32_t next =
          Coder::is_encoder ? entries[end].subject / schedule_.get_shard_count() : 0;
      if (is_listed) {
        std::uint32_t gap = next - member;
        coder_.code_uniform(size - member - remaining + 1, gap);
        member += gap;
      }
      // Enumerative code: each member is present with probability remaining / candidates.
      for (; !is_listed && size - member > remaining; ++member) {
        bool is_present = member == next;
        coder_.code_fraction(size - member - remaining, size - member, is_present);
        if (is_present) {
          break;
        }
      }
      if constexpr (!Coder::is_encoder) {
        Entry entry;
        entry.subject = schedule_.get_member(shard, static_cast<int>(member));
        entries.append(entry);
      }
    }
    return end;
  }

  /// Codes a time from `no_time` to `latest_s`, which usually is whole rounds before `latest_s`.
  void code_time(NumberModel& model, IncidentTimeS latest_s, IncidentTimeS& time_s) {
    std::int64_t age = std::int64_t{latest_s} - time_s;
    bool is_off_schedule = age % schedule_.get_round_s() != 0;
    coder_.code_bit(is_off_schedule_, is_off_schedule);
    const int unit_s = is_off_schedule ? 1 : schedule_.get_round_s();
    age /= unit_s;
    code_number(coder_, model, age);
    if (require(coder_, age * unit_s <= latest_s)) {
      time_s = static_cast<IncidentTimeS>(latest_s - age * unit_s);
    }
  }

  /// Subjects fall silent together, in a partition or when storage is rolled back.
  void code_confirmation_time(int cycle_age, IncidentTimeS& time_s) {
    const IncidentTimeS latest_s = schedule_.get_report_time_s(cycle_ - cycle_age);
    bool is_repeated = latest_s - time_s == last_age_s_;
    if (last_age_s_ > 0) {
      coder_.code_bit(is_age_repeated_, is_repeated);
    }
    if (last_age_s_ > 0 && is_repeated) {
      time_s = require(coder_, last_age_s_ <= latest_s) ? latest_s - last_age_s_ : 0;
      return;
    }
    code_time(confirmation_age_, latest_s, time_s);
    if (latest_s - time_s >= request_depth * schedule_.get_round_s()) {
      last_age_s_ = latest_s - time_s;
    }
  }

  void code_claim(ClaimEntry& claim) {
    std::int64_t age = cycle_ - claim.cycle;
    code_number(coder_, claim_age_, age);
    claim.cycle = require(coder_, age <= cycle_) ? static_cast<Cycle>(cycle_ - age) : 0;
    coder_.code_fraction(1, 4, claim.is_relay);
    if (claim.is_relay) {
      code_index(coder_, 3, claim.width);
      coder_.code_flag(8, claim.is_moving);
      code_list(coder_, claim.links, [&](Link& link) {
        code_radio(link.radio);
        coder_.code_flag(4, link.is_weak);
      });
    }
  }

  void code_notice_entry(NoticeEntry& entry) {
    const IncidentTimeS latest_s = schedule_.get_report_time_s(cycle_ + 1);
    code_notice(coder_, notice_model_, latest_s, entry.notice,
                [&](IncidentTimeS& time_s) { code_time(notice_age_, latest_s, time_s); });
  }

  void code_need(NeedEntry& need, int cycle_age) {
    // Symbols 0 to 6 are the step masks; the other kinds follow.
    constexpr std::uint32_t mask_count = (1U << static_cast<unsigned>(request_depth)) - 1;
    constexpr std::uint32_t none_held_symbol = mask_count + 3;
    std::uint32_t symbol = need.kind == NeedKind::steps
                               ? need.step_mask - 1U
                               : mask_count - 1 + static_cast<std::uint32_t>(need.kind);
    symbol += need.kind == NeedKind::last_known && need.held_time_s == no_time ? 1 : 0;
    bool is_changed = symbol != need_symbol_;
    coder_.code_bit(is_need_changed_, is_changed);
    if (is_changed) {
      need_symbol_ = symbol;
      code_number(coder_, need_symbol_model_, need_symbol_);
    }
    symbol = require(coder_, need_symbol_ <= none_held_symbol) ? need_symbol_ : 0;
    if (symbol < mask_count) {
      need.step_mask = static_cast<std::uint8_t>(symbol + 1);
      return;
    }
    need.kind = static_cast<NeedKind>(std::min(symbol, none_held_symbol - 1) - mask_count + 1);
    if (symbol == none_held_symbol - 1) {
      code_confirmation_time(cycle_age, need.held_time_s);
    }
  }

  void code_renewal(Renewal& renewal, int cycle_age) {
    code_time(renewal_age_, schedule_.get_report_time_s(cycle_ - cycle_age),
              renewal.confirmed_time_s);
    reports_.code_renewal(coder_, schedule_.get_round_s(), renewal);
  }

  void code_anchor(Track& track, int cycle_age) {
    code_confirmation_time(cycle_age, track.confirmed_time_s);
    bool is_chain_start = track.is_chain_start;
    coder_.code_bit(is_chain_start_, is_chain_start);
    track.is_chain_start = is_chain_start;
    if (track.is_chain_start) {
      track.fix_time_s = track.confirmed_time_s;
    } else {
      code_time(fix_age_, track.confirmed_time_s, track.fix_time_s);
    }
    reports_.code_anchor(coder_, track);
  }

  Coder& coder_;
  const Schedule& schedule_;
  Cycle cycle_;
  ReportModel reports_ = ReportModel::for_digest(schedule_.get_error_bound_m());
  NumberModel skipped_sections_ = NumberModel::centered_on(0);
  NumberModel confirmation_age_ = NumberModel::centered_on(0);
  NumberModel fix_age_ = NumberModel::centered_on(0);
  NumberModel renewal_age_ = NumberModel::centered_on(1);
  NumberModel claim_age_ = NumberModel::centered_on(1);
  NoticeModel notice_model_;
  NumberModel notice_age_ = NumberModel::centered_on(3);
  NumberModel need_symbol_model_ = NumberModel::centered_on(2);
  BitModel is_off_schedule_{63, 1};
  BitModel is_chain_start_;
  BitModel is_age_repeated_;
  IncidentTimeS last_age_s_ = 0;
  BitModel is_need_changed_{7, 1};
  std::uint32_t need_symbol_ = 0;
};

}  // namespace

void code_digest_lists(RangeEncoder& coder, const Schedule& schedule, Cycle cycle, Digest& digest) {
  DigestCodec(coder, schedule, cycle).code_lists(digest);
}

void code_digest_lists(RangeDecoder& coder, const Schedule& schedule, Cycle cycle, Digest& digest) {
  DigestCodec(coder, schedule, cycle).code_lists(digest);
}

std::size_t encode_digest(const Schedule& schedule, Cycle cycle, Digest& digest,
                          std::span<std::uint8_t> buffer, PurposeBytes& purpose_bytes) {
  RangeEncoder encoder(buffer);
  DigestCodec(encoder, schedule, cycle).code_digest(digest);
  purpose_bytes = encoder.get_purpose_bytes();
  return encoder.finish();
}

bool decode_digest(const Schedule& schedule, Cycle cycle, std::span<const std::uint8_t> bytes,
                   Digest& digest) {
  digest.clear();
  RangeDecoder decoder(bytes);
  DigestCodec(decoder, schedule, cycle).code_digest(digest);
  return decoder.is_valid();
}

}  // namespace ridgeline::core
