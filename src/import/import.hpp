#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "import/time_window.hpp"
#include "scenario/scenario.hpp"

namespace ridgeline {

struct ImportOptions {
  /// Start every track at time 0 instead of at its recorded time.
  bool aligns_starts = false;
  /// Center every track on the origin instead of keeping its recorded location.
  bool aligns_centers = false;
  /// Join a file's consecutive tracks even if their names differ.
  bool ignores_track_names = false;
  TimeWindow window{};
};

struct ImportResult {
  Scenario scenario;
  /// Each radio's source and every change to the recordings, as lines of text.
  std::string summary;
};

/// Turns GPX files into a scenario that keeps the default motion limits. Throws `InputError`.
ImportResult import_gpx_files(const std::vector<std::filesystem::path>& paths,
                              const ImportOptions& options);

}  // namespace ridgeline
