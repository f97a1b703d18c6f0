#pragma once

#include <filesystem>
#include <future>

#include "protocol/node.hpp"

namespace ridgeline {

/// Keeps the `OutdatedMarker` in the name of an empty file, `outdated-COMMIT-TIME`. That needs
/// neither a free block nor a sync of the state, and a copy of the directory includes it.
/// A second one, `excluded-COMMIT-TIME-MASK`, has its `excluded_subjects`.
class OutdatedMarkerFile {
 public:
  OutdatedMarkerFile() = default;
  /// Reads the marker. Several files give one that selects the records of all.
  explicit OutdatedMarkerFile(std::filesystem::path directory);

  /// Starts to replace the file on another thread, unless an earlier call is still in progress.
  void store_marker(const OutdatedMarker& marker);
  /// Returns the marker of the last file that was created.
  OutdatedMarker get_marker();

 private:
  std::filesystem::path directory_;
  OutdatedMarker marker_;
  /// The result of the last `store_marker`, which is the earlier marker after an error.
  std::future<OutdatedMarker> next_marker_;
  std::future<void> task_;
};

}  // namespace ridgeline
