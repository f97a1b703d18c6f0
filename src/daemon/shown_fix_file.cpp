#include "daemon/shown_fix_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdio>
#include <fstream>
#include <nlohmann/json.hpp>

#include "daemon/file_descriptor.hpp"
#include "link/datagram.hpp"

namespace ridgeline {
namespace {

std::string format_file_name(const IncidentKey& key) {
  const DerivedKey digest = derive_key(key, "ridgeline shown fixes");
  return fmt::format("shown-fixes-{:02x}.json", fmt::join(std::span(digest).first(4), ""));
}

}  // namespace

ShownFixFile::ShownFixFile(const std::filesystem::path& directory, const Provisioning& provisioning)
    : path_(directory / format_file_name(provisioning.key)),
      incident_start_unix_s_(provisioning.incident_start_unix_s) {
  if (std::ifstream file(path_); file) {
    try {
      const nlohmann::json document = nlohmann::json::parse(file);
      if (document.at("incident_start_unix_s") == incident_start_unix_s_) {
        document.at("fix_times_s").get_to(times_s_);
      }
    } catch (const std::exception& error) {
      spdlog::warn("{}: cannot read: {}", path_.string(), error.what());
    }
  }
  times_s_.resize(provisioning.radio_count);
  next_times_s_ = times_s_;
}

bool ShownFixFile::add_time(RadioId subject, IncidentTimeS time_s) {
  next_times_s_.at(subject) = std::max(next_times_s_.at(subject), time_s);
  return times_s_[subject] >= time_s || has_write_failed_;
}

void ShownFixFile::write_times() {
  if (next_times_s_ == times_s_) {
    return;
  }
  const nlohmann::json document{{"incident_start_unix_s", incident_start_unix_s_},
                                {"fix_times_s", next_times_s_}};
  const std::string new_path = path_.string() + ".new";
  const FileDescriptor file(open(new_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  has_write_failed_ = !file.is_open() || dprintf(file.get(), "%s\n", document.dump().c_str()) < 0 ||
                      fsync(file.get()) != 0 || std::rename(new_path.c_str(), path_.c_str()) != 0;
  if (has_write_failed_) {
    unlink(new_path.c_str());
    return;
  }
  times_s_ = next_times_s_;
  // The next process reads the file even if this fails.
  fsync(FileDescriptor(open(path_.parent_path().c_str(), O_RDONLY | O_CLOEXEC)).get());
}

}  // namespace ridgeline
