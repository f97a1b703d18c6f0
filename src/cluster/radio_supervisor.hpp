#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "cluster/child_process.hpp"
#include "cluster/http_ports.hpp"
#include "cluster/record_file.hpp"

namespace ridgeline {

/// Runs one host's radio processes, and applies faults to them and to their state directories.
class RadioSupervisor {
 public:
  /// `command` starts a radio once `--id`, `--state-directory` and `--http` are appended. `sink`
  /// gets a `ProcessEnd` for each process.
  RadioSupervisor(std::vector<std::string> command, std::filesystem::path work_directory,
                  RecordSink sink);

  /// Appends `options` to the command of each later boot of `radio`.
  void add_options(RadioId radio, const std::vector<std::string>& options) {
    options_[radio].insert(options_[radio].end(), options.begin(), options.end());
  }
  /// A restart of `radio` will listen on the same `port`.
  void record_http_port(RadioId radio, std::uint16_t port);
  void apply_changes(const std::vector<RadioChange>& changes);
  [[nodiscard]] bool has_storage(RadioId radio) const;
  void save_storage(const StorageSnapshotRequest& request);
  /// Returns a description of each radio that has ended by itself since the last call.
  std::vector<std::string> reap_failed_radios();
  void kill_all_radios();

 private:
  void boot_radio(RadioId radio);
  void kill_radios(const std::vector<RadioId>& radios);
  void signal_radio(RadioId radio, int signal_number);
  void replace_storage(const RadioChange& change);
  [[nodiscard]] std::filesystem::path get_state_directory(RadioId radio) const;
  [[nodiscard]] std::filesystem::path get_snapshot_directory(std::uint32_t fault_index,
                                                             RadioId radio) const;
  [[nodiscard]] std::filesystem::path get_log_path(RadioId radio) const;

  std::vector<std::string> command_;
  std::map<RadioId, std::vector<std::string>> options_;
  std::filesystem::path work_directory_;
  RecordSink sink_;
  std::map<RadioId, ChildProcess> processes_;
  HttpPorts http_ports_;
};

/// Returns the last line of a text file, or an empty string.
std::string read_last_line(const std::filesystem::path& path);

}  // namespace ridgeline
