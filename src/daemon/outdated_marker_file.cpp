#include "daemon/outdated_marker_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <cstdio>
#include <memory>
#include <regex>
#include <string>
#include <utility>

#include "daemon/detached_task.hpp"
#include "daemon/file_descriptor.hpp"

namespace ridgeline {
namespace {

std::string format_name(const OutdatedMarker& marker) {
  return fmt::format("outdated-{}-{}", marker.max_commit_number, marker.min_time_s);
}

}  // namespace

OutdatedMarkerFile::OutdatedMarkerFile(std::filesystem::path directory)
    : directory_(std::move(directory)) {
  const std::regex pattern(R"(outdated-(\d{1,9})-(\d{1,9}))");
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory_, error); !error && entry != end(entry);
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (std::smatch match; std::regex_match(name, match, pattern)) {
      const IncidentTimeS time_s = std::stoi(match[2]);
      marker_ = {std::max<std::uint32_t>(marker_.max_commit_number, std::stoi(match[1])),
                 marker_.max_commit_number == 0 ? time_s : std::min(marker_.min_time_s, time_s)};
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
      const std::filesystem::path path = directory / format_name(marker);
      const bool is_stored =
          std::rename((directory / format_name(previous)).c_str(), path.c_str()) == 0 ||
          FileDescriptor(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600)).is_open();
      // The next process reads the name even if this sync fails or hangs.
      result->set_value(is_stored ? marker : previous);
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
