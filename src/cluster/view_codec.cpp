#include "cluster/view_codec.hpp"

#include <fmt/format.h>

#include <utility>

#include "scenario/input_error.hpp"

namespace ridgeline {
namespace {

using Word = std::uint32_t;
constexpr std::size_t header_word_count = 3;

/// Returns the fields that are equal in all views that hold the same confirmation.
template <typename Entry>
auto get_shared_fields(Entry& entry) {
  return std::tie(entry.fix_time_s, entry.fix_position.east_cm, entry.fix_position.north_cm,
                  entry.estimate.east_cm, entry.estimate.north_cm, entry.estimate_time_s,
                  entry.motion.speed_ceiling_cmps, entry.motion.foot_limit_s,
                  entry.motion.is_aboard, entry.status, entry.has_emergency);
}

/// An entry has the shared fields, the age, the radius and two words of flag version.
constexpr std::size_t count_view_words(std::size_t radio_count, bool has_flag_versions) {
  constexpr std::size_t shared_word_count =
      std::tuple_size_v<decltype(get_shared_fields(std::declval<MapEntry&>()))>;
  return header_word_count + radio_count * (shared_word_count + (has_flag_versions ? 4 : 2));
}

/// Returns what has been added to the age of an entry since the start of the view's second.
Word get_age_offset_ms(const ServedView& view, const MapEntry& entry) {
  const auto offset_us = static_cast<Word>(view.time_us % microseconds_per_second);
  return entry.status == EntryStatus::unknown ? 0 : offset_us / 1000;
}

/// Layout: each view's header; by subject and view, the shared fields, the flag version and the
/// age; by view and subject, the radius minus that in the preceding view.
std::vector<Word> convert_to_words(std::span<const ServedView> views) {
  const std::size_t radio_count = views.empty() ? 0 : views.front().entries.size();
  std::vector<Word> words;
  words.reserve(views.size() * count_view_words(radio_count, true));
  for (const ServedView& view : views) {
    words.insert(words.end(),
                 {view.observer, static_cast<Word>(view.time_us % microseconds_per_second),
                  static_cast<Word>(view.is_relay)});
  }
  for (std::size_t subject = 0; subject < radio_count; ++subject) {
    for (const ServedView& view : views) {
      const MapEntry& entry = view.entries[subject];
      std::apply([&](auto... fields) { (words.push_back(static_cast<Word>(fields)), ...); },
                 get_shared_fields(entry));
      words.insert(words.end(), {static_cast<Word>(entry.flag_version),
                                 static_cast<Word>(entry.flag_version >> 32U)});
      words.push_back(entry.age_ms - get_age_offset_ms(view, entry));
    }
  }
  std::vector<Word> radii_cm(radio_count);
  for (const ServedView& view : views) {
    for (std::size_t subject = 0; subject < radio_count; ++subject) {
      const Word radius_cm = view.entries[subject].radius_cm;
      words.push_back(radius_cm - std::exchange(radii_cm[subject], radius_cm));
    }
  }
  return words;
}

std::vector<ServedView> convert_to_views(const std::vector<Word>& words, const ViewBatch& batch,
                                         std::size_t radio_count) {
  auto word = words.begin();
  const auto read_field = [&word](auto& field) {
    field = static_cast<std::remove_reference_t<decltype(field)>>(*word++);
  };
  std::vector<ServedView> views(batch.view_count);
  for (ServedView& view : views) {
    read_field(view.observer);
    view.time_us = batch.time_s * microseconds_per_second + *word++;
    read_field(view.is_relay);
    view.entries.resize(radio_count);
  }
  for (std::size_t subject = 0; subject < radio_count; ++subject) {
    for (ServedView& view : views) {
      MapEntry& entry = view.entries[subject];
      std::apply([&](auto&... fields) { (read_field(fields), ...); }, get_shared_fields(entry));
      if (batch.has_flag_versions) {
        entry.flag_version = *word++;
        entry.flag_version |= std::uint64_t{*word++} << 32U;
      }
      entry.age_ms = *word++ + get_age_offset_ms(view, entry);
    }
  }
  std::vector<Word> radii_cm(radio_count);
  for (ServedView& view : views) {
    for (std::size_t subject = 0; subject < radio_count; ++subject) {
      view.entries[subject].radius_cm = radii_cm[subject] += *word++;
    }
  }
  return views;
}

}  // namespace

ViewBatch compress_views(IncidentTimeS time_s, std::span<const ServedView> views) {
  const std::vector<Word> words = convert_to_words(views);
  return {time_s, static_cast<std::uint32_t>(views.size()),
          deflate_bytes(std::as_bytes(std::span(words)), /*level=*/1)};
}

std::vector<ServedView> decompress_views(const ViewBatch& batch, std::size_t radio_count) {
  std::vector<Word> words(batch.view_count *
                          count_view_words(radio_count, batch.has_flag_versions));
  if (!inflate_bytes(batch.compressed_views, std::as_writable_bytes(std::span(words)))) {
    throw InputError(fmt::format("the views recorded for time_s={} are not those of {} radios",
                                 batch.time_s, radio_count));
  }
  return convert_to_views(words, batch, radio_count);
}

}  // namespace ridgeline
