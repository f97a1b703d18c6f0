#pragma once

#include <cstddef>
#include <string>
#include <string_view>

namespace ridgeline {

struct CompletedGpx {
  /// Has the line numbers of the original.
  std::string text;
  /// How often the recording resumes after an interrupted write.
  std::size_t resume_count = 0;
  /// True if the original ends before its root element does.
  bool is_truncated = false;
};

/// True if a comment or a CDATA section has no end of its own. A parser would skip all points up to
/// the end of the next one.
bool has_torn_section(std::string_view text);

/// Closes the elements that an interrupted write left open, at the end of `text` and wherever the
/// recording resumes, and removes the point that was being written. Other syntax errors remain.
CompletedGpx complete_interrupted_gpx(std::string_view text);

}  // namespace ridgeline
