#include "daemon/cot_history.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <utility>

#include "daemon/detached_task.hpp"
#include "daemon/file_descriptor.hpp"
#include "scenario/input_error.hpp"

namespace ridgeline {

// NOLINTNEXTLINE(modernize-avoid-c-arrays, modernize-type-traits)
NLOHMANN_JSON_SERIALIZE_ENUM(CotAlertRecord::State,
                             {{CotAlertRecord::State::superseded, "superseded"},
                              {CotAlertRecord::State::raised, "raised"},
                              {CotAlertRecord::State::cancelled, "cancelled"}})

namespace {

using Json = nlohmann::json;

constexpr int format_version = 1;
constexpr std::chrono::seconds flush_timeout{1};
/// The radio is not on the air until the file has been read.
constexpr std::chrono::seconds read_timeout{5};

void check_call(bool has_succeeded, const char* name) {
  if (!has_succeeded) {
    throw std::system_error(errno, std::generic_category(), name);
  }
}

/// Returns the inode number and the birth time, which a rename keeps and a copy does not.
std::string read_file_id(const std::filesystem::path& path) {
  struct statx status {};
  check_call(statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &status) == 0, "statx");
  return fmt::format("{} {}.{:09}", status.stx_ino, status.stx_btime.tv_sec,
                     status.stx_btime.tv_nsec);
}

Json format_alerts(const CotHistory& history) {
  Json alerts = Json::array();
  for (const auto& [radio_id, record] : history.alerts) {
    Json& alert = alerts.emplace_back(Json{{"radio", radio_id},
                                           {"state", record.state},
                                           {"flag_version", record.flag_version},
                                           {"time_unix_s", record.time_unix_s},
                                           {"has_earlier_uid", record.has_earlier_uid}});
    if (record.position) {
      alert["east_cm"] = record.position->east_cm;
      alert["north_cm"] = record.position->north_cm;
    }
  }
  return alerts;
}

/// If `is_copy`, the clients may have received events after those of `alert`.
CotAlertRecord parse_alert(const Json& alert, bool is_copy) {
  CotAlertRecord record{alert.at("state"), alert.at("flag_version"), alert.at("time_unix_s"),
                        std::nullopt, alert.at("has_earlier_uid")};
  if (is_copy && record.state == CotAlertRecord::State::cancelled) {
    record.state = CotAlertRecord::State::superseded;
  }
  if (!is_copy && alert.contains("east_cm")) {
    record.position = Position{alert.at("east_cm"), alert.at("north_cm")};
  }
  return record;
}

struct HistoryFile {
  Json document;
  /// See `read_file_id`.
  std::string id;
};

/// Returns `nullopt` for a missing file. Throws if it is unreadable or corrupt, or after
/// `read_timeout`.
std::optional<HistoryFile> read_history_file(const std::filesystem::path& path) {
  auto file = start_detached_task([path]() -> std::optional<HistoryFile> {
    if (!std::filesystem::exists(path)) {
      return std::nullopt;
    }
    return HistoryFile{Json::parse(std::ifstream(path)), read_file_id(path)};
  });
  if (!wait_for_result(file, read_timeout)) {
    throw std::runtime_error(fmt::format("no result within {} s", read_timeout.count()));
  }
  return file.get();
}

void replace_file(const std::filesystem::path& path, Json document) {
  const std::filesystem::path new_path = path.string() + ".new";
  std::filesystem::remove(new_path);
  const FileDescriptor file(open(new_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  check_call(file.is_open(), "open");
  document["file_id"] = read_file_id(new_path);
  check_call(dprintf(file.get(), "%s\n", document.dump().c_str()) >= 0, "write");
  check_call(fsync(file.get()) == 0, "fsync");
  std::filesystem::rename(new_path, path);
  const FileDescriptor directory(open(path.parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  check_call(fsync(directory.get()) == 0, "fsync");
}

}  // namespace

void CotHistory::set_uid_prefix(const std::string& prefix) {
  if (prefix == uid_prefix) {
    return;
  }
  earlier_uid_prefixes.insert(std::exchange(uid_prefix, prefix));
  earlier_uid_prefixes.erase(prefix);
  has_new_key = true;
  std::erase_if(alerts, [](const auto& alert) {
    return alert.second.state != CotAlertRecord::State::raised;
  });
  for (auto& [radio_id, record] : alerts) {
    record.has_earlier_uid = true;
  }
}

CotHistoryStore::CotHistoryStore(const std::filesystem::path& directory, std::string incident_id)
    : path_(directory / file_name), incident_id_(std::move(incident_id)) {}

std::optional<CotHistory> CotHistoryStore::load() const {
  int version = 0;
  try {
    const std::optional<HistoryFile> file = read_history_file(path_);
    if (!file) {
      return std::nullopt;
    }
    const Json& document = file->document;
    version = document.at("version");
    if (version <= format_version) {
      if (document.at("incident") != incident_id_) {
        return std::nullopt;
      }
      const bool is_copy = document.at("file_id") != file->id;
      CotHistory history{document.at("uid_prefix"), document.at("earlier_uid_prefixes")};
      for (const Json& alert : document.at("alerts")) {
        history.alerts[alert.at("radio")] = parse_alert(alert, is_copy);
      }
      return history;
    }
  } catch (const std::exception& error) {
    spdlog::warn("{}: cannot read: {}; the alerts of earlier boots are unknown", path_.string(),
                 error.what());
    return std::nullopt;
  }
  throw InputError(fmt::format("{}: has version={}, but this release reads only version={}",
                               path_.string(), version, format_version));
}

void CotHistoryStore::save(const CotHistory& history) {
  if (write_result_.valid()) {
    if (!wait_for_result(write_result_)) {
      return;
    }
    try {
      write_result_.get();
      has_failed_ = false;
    } catch (const std::system_error& error) {
      written_history_.reset();
      if (!std::exchange(has_failed_, true)) {
        spdlog::warn("{}: cannot write: {}; retrying", path_.string(), error.what());
      }
    }
  }
  if (written_history_ != history) {
    written_history_ = history;
    const Json document{{"version", format_version},
                        {"incident", incident_id_},
                        {"uid_prefix", history.uid_prefix},
                        {"earlier_uid_prefixes", history.earlier_uid_prefixes},
                        {"alerts", format_alerts(history)}};
    write_result_ = start_detached_task([path = path_, document] { replace_file(path, document); });
  }
}

void CotHistoryStore::flush(const CotHistory& history) {
  if (write_result_.valid() && !wait_for_result(write_result_, flush_timeout)) {
    return;
  }
  save(history);
  if (write_result_.valid()) {
    wait_for_result(write_result_, flush_timeout);
  }
}

}  // namespace ridgeline
