#pragma once

#include "history/file_reader.hpp"

namespace ridgeline::history {

/// Selects by the roster of the time. All of the set fields must match.
struct PersonFilter {
  [[nodiscard]] bool matches_holder(const Holder& holder) const {
    return radio.value_or(holder.radio) == holder.radio && (!name || *name == holder.name) &&
           (!crew || *crew == holder.crew);
  }
  [[nodiscard]] bool is_empty() const { return !radio && !name && !crew; }

  std::optional<RadioId> radio = std::nullopt;
  std::optional<std::string> name = std::nullopt;
  std::optional<std::string> crew = std::nullopt;
};

struct Selection {
  TimeRange range{};
  PersonFilter people{};
};

/// Returns the numbers that have matched at any time.
std::vector<RadioId> list_radios(const FileReader& reader, const PersonFilter& people);
/// Throws `InputError` if the range is reversed, or if the file has nobody who matches.
void check_selection(const FileReader& reader, const Selection& selection);

/// One confirmation. It is never a prediction.
struct TrackPoint {
  std::int64_t time_unix_s = 0;
  Position position;
  std::uint32_t radius_cm = 0;
};

/// The positions of one number under one name and crew.
struct Track {
  Holder holder;
  /// A gap lies between any two: a silence of over 60 s, a time without recording, or a clock step.
  std::vector<std::vector<TrackPoint>> segments{};
};

/// Calls `visit` with each nonempty track, in the order of their radios. The points are those in
/// `selection.range` that the radio had by `known_by_unix_s`.
void visit_tracks(FileReader& reader, const Selection& selection, std::int64_t known_by_unix_s,
                  const std::function<void(Track&)>& visit);

}  // namespace ridgeline::history
