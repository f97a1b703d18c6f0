#pragma once

#include <array>

#include "history/tracks.hpp"

/// The export formats of docs/history.md.
namespace ridgeline::history {

/// Receives the output piece by piece, and may throw to end it.
using TextSink = std::function<void(std::string_view)>;

/// These hold one track, or the events of one period, in memory at a time.
void write_gpx(FileReader& reader, const Selection& selection, const TextSink& write);
void write_geojson(FileReader& reader, const Selection& selection, const TextSink& write);
void write_events_csv(FileReader& reader, const Selection& selection, const TextSink& write);

struct ExportFormat {
  std::string_view extension;
  /// The last segment of its path in the HTTP API.
  std::string_view resource_name;
  std::string_view content_type;
  void (*write_export)(FileReader&, const Selection&, const TextSink&);
};

inline constexpr std::array<ExportFormat, 3> export_formats = {
    {{".gpx", "tracks.gpx", "application/gpx+xml", &write_gpx},
     {".geojson", "tracks.geojson", "application/geo+json", &write_geojson},
     {".csv", "events.csv", "text/csv; charset=utf-8", &write_events_csv}}};

}  // namespace ridgeline::history
