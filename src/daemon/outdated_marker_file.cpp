#include "daemon/outdated_marker_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <cstdio>
#include <memory>
#include <optional>
#include <regex>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "daemon/detached_task.hpp"
#include "daemon/file_descriptor.hpp"

namespace ridgeline {
namespace {

using SubjectMask = decltype(OutdatedMarker::excluded_subjects);

constexpr std::size_t bits_per_digit = 4;

std::string format_name(const OutdatedMarker& marker) {
  return fmt::format("outdated-{}-{}", marker.max_commit_number, marker.min_time_s);
}

std::string format_exclusion_name(const OutdatedMarker& marker) {
  std::string name = fmt::format("excluded-{}-{}-", marker.max_commit_number, marker.min_time_s);
  for (std::size_t index = 0; index < marker.excluded_subjects.size(); index += bits_per_digit) {
    name += fmt::format("{:x}", (marker.excluded_subjects >> index & SubjectMask(0xf)).to_ulong());
  }
  return name;
}

/// Returns the subjects that all exclusion files of `marker` in `names` list, or none without one.
SubjectMask parse_exclusions(const OutdatedMarker& marker, std::span<const std::string> names) {
  const std::regex pattern(fmt::format("excluded-{}-{}-([0-9a-f]{{{}}})", marker.max_commit_number,
                                       marker.min_time_s, SubjectMask().size() / bits_per_digit));
  std::optional<SubjectMask> common_mask;
  for (const std::string& name : names) {
    if (std::smatch match; std::regex_match(name, match, pattern)) {
      SubjectMask mask;
      for (std::size_t index = 0; index < mask.size(); index += bits_per_digit) {
        const std::string digit = match.str(1).substr(index / bits_per_digit, 1);
        mask |= SubjectMask(std::stoul(digit, nullptr, 16)) << index;
      }
      common_mask = common_mask.value_or(mask) & mask;
    }
  }
  return common_mask.value_or(SubjectMask());
}

/// Returns true if `path` exists afterwards.
bool rename_or_create_file(const std::filesystem::path& previous_path,
                           const std::filesystem::path& path) {
  return std::rename(previous_path.c_str(), path.c_str()) == 0 ||
         FileDescriptor(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600)).is_open();
}

/// Returns `previous` after an error.
OutdatedMarker replace_files(const std::filesystem::path& directory, const OutdatedMarker& previous,
                             const OutdatedMarker& marker) {
  // Between the two steps, `previous` has no exclusions, and so selects more.
  const bool is_stored =
      rename_or_create_file(directory / format_exclusion_name(previous),
                            directory / format_exclusion_name(marker)) &&
      rename_or_create_file(directory / format_name(previous), directory / format_name(marker));
  return is_stored ? marker : previous;
}

}  // namespace

OutdatedMarkerFile::OutdatedMarkerFile(std::filesystem::path directory)
    : directory_(std::move(directory)) {
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory_, error); !error && entry != end(entry);
       entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  const std::regex pattern(R"(outdated-(\d{1,9})-(\d{1,9}))");
  for (const std::string& name : names) {
    if (std::smatch match; std::regex_match(name, match, pattern)) {
      OutdatedMarker marker{static_cast<std::uint32_t>(std::stoi(match[1])), std::stoi(match[2])};
      marker.excluded_subjects = parse_exclusions(marker, names);
      marker_ = marker_.max_commit_number == 0
                    ? marker
                    : OutdatedMarker{std::max(marker_.max_commit_number, marker.max_commit_number),
                                     std::min(marker_.min_time_s, marker.min_time_s),
                                     marker_.excluded_subjects & marker.excluded_subjects};
    }
  }
}

void OutdatedMarkerFile::store_marker(const OutdatedMarker& marker) {
  if (task_.valid() && !wait_for_result(task_)) {
    return;
  }
  const OutdatedMarker previous = get_marker();
  const auto result = std::make_shared<std::promise<OutdatedMarker>>();
  next_marker_ = result->get_future();
  try {
    task_ = start_detached_task([directory = directory_, marker, previous, result] {
      // The next process reads the names even if this sync fails or hangs.
      result->set_value(replace_files(directory, previous, marker));
      fsync(FileDescriptor(open(directory.c_str(), O_RDONLY | O_CLOEXEC)).get());
    });
    if (wait_for_result(task_)) {
      task_.get();
    }
  } catch (const std::system_error&) {
    // No thread could be created. The node repeats its request.
    next_marker_ = {};
  }
}

OutdatedMarker OutdatedMarkerFile::get_marker() {
  if (next_marker_.valid() && wait_for_result(next_marker_)) {
    marker_ = next_marker_.get();
  }
  return marker_;
}

}  // namespace ridgeline
