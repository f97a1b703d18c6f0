#include "history/tracks.hpp"

#include <fmt/format.h>

#include "scenario/input_error.hpp"
#include "scenario/text_file.hpp"
#include "scenario/utc_time.hpp"

namespace ridgeline::history {
namespace {

constexpr std::int64_t max_point_interval_s = stale_age_ms / 1000;
constexpr std::int64_t no_time = std::numeric_limits<std::int32_t>::min();

/// Collects the tracks of one number.
class TrackBuilder {
 public:
  TrackBuilder(TimeRange range, const std::function<void(Track&)>& visit)
      : range_(range), visit_(visit) {}

  void begin_period(const StoredPeriod& period, const Holder& holder) {
    if (holder.name != track_.holder.name || holder.crew != track_.holder.crew) {
      finish_track();
    }
    if (&holder != holder_) {
      holder_ = &holder;
      track_.holder = holder;
    }
    if (!period.is_continuation || (previous_ != nullptr && previous_->id + 1 != period.id)) {
      gap_end_unix_s_ = period.start_unix_s;
      // After a backward step, new confirmations have times that the track has passed.
      last_time_unix_s_ = last_time_unix_s_ < gap_end_unix_s_ ? last_time_unix_s_ : no_time;
    }
    previous_ = &period;
  }

  void add_sample(const StoredPeriod& period, const Sample& sample) {
    const std::int64_t time_unix_s = period.start_unix_s + sample.confirmed_offset_s;
    if (sample.status == EntryStatus::unknown || time_unix_s <= last_time_unix_s_ ||
        time_unix_s < std::max(range_.from_unix_s, track_.holder.reissue_unix_s) ||
        time_unix_s > range_.to_unix_s) {
      return;
    }
    if (last_time_unix_s_ < gap_end_unix_s_ || track_.segments.empty() ||
        time_unix_s - last_time_unix_s_ > max_point_interval_s) {
      track_.segments.emplace_back();
    }
    track_.segments.back().push_back({time_unix_s, sample.position, sample.radius_cm});
    last_time_unix_s_ = time_unix_s;
  }

  void finish_track() {
    if (!track_.segments.empty()) {
      visit_(track_);
    }
    track_.segments.clear();
  }

 private:
  TimeRange range_;
  const std::function<void(Track&)>& visit_;
  Track track_;
  const Holder* holder_ = nullptr;
  const StoredPeriod* previous_ = nullptr;
  std::int64_t last_time_unix_s_ = no_time;
  std::int64_t gap_end_unix_s_ = no_time;
};

}  // namespace

std::vector<RadioId> list_radios(const FileReader& reader, const PersonFilter& people) {
  std::vector<RadioId> radios;
  for (const std::vector<Holder>& holders : reader.get_holders()) {
    if (std::ranges::any_of(holders, std::bind_front(&PersonFilter::matches_holder, &people))) {
      radios.push_back(holders.front().radio);
    }
  }
  return radios;
}

void check_selection(const FileReader& reader, const Selection& selection) {
  const auto& [range, people] = selection;
  if (range.from_unix_s > range.to_unix_s) {
    throw InputError(fmt::format("the range starts at {}, after its end {}",
                                 format_utc_time(range.from_unix_s * 1000),
                                 format_utc_time(range.to_unix_s * 1000)));
  }
  if (!people.is_empty() && list_radios(reader, people).empty()) {
    throw InputError(fmt::format("the history has nobody with{}{}{}",
                                 people.radio ? fmt::format(" radio={}", *people.radio) : "",
                                 people.name ? " name=" + quote_text(*people.name) : "",
                                 people.crew ? " crew=" + quote_text(*people.crew) : ""));
  }
}

void visit_tracks(FileReader& reader, const Selection& selection, std::int64_t known_by_unix_s,
                  const std::function<void(Track&)>& visit) {
  const TimeRange known_range{selection.range.from_unix_s, known_by_unix_s};
  for (const RadioId radio : list_radios(reader, selection.people)) {
    TrackBuilder builder(selection.range, visit);
    for (const StoredPeriod& period : reader.get_periods()) {
      if (!period.has_positions || !period.overlaps_range(known_range) ||
          radio >= period.radio_count ||
          !selection.people.matches_holder(reader.get_holder(period, radio))) {
        continue;
      }
      builder.begin_period(period, reader.get_holder(period, radio));
      for (const Sample& sample : reader.read_samples(period, radio)) {
        if (period.start_unix_s + sample.offset_s <= known_by_unix_s) {
          builder.add_sample(period, sample);
        }
      }
    }
    builder.finish_track();
  }
}

}  // namespace ridgeline::history
