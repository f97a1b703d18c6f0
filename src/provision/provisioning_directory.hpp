#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "daemon/file_descriptor.hpp"
#include "provision/bundle.hpp"
#include "provision/revision.hpp"

namespace ridgeline {

/// The output of `ridgeline provision`, locked against other runs. Its roster file is the authority
/// on the numbers: all other files follow from it and the inputs.
class ProvisioningDirectory {
 public:
  /// Writes nothing. Throws `InputError` if the content of `path` would let a number be issued
  /// twice.
  explicit ProvisioningDirectory(std::filesystem::path path);

  /// Returns `nullopt` before the first revision.
  [[nodiscard]] const std::optional<IncidentRecord>& get_previous_record() const {
    return previous_record_;
  }
  /// True if the previous record is under the key in `previous.key`.
  [[nodiscard]] bool has_new_key() const {
    return previous_record_ && !is_sealed_with(sealed_, keys_.current);
  }
  /// Determines the files to write. Before the first revision, it creates the directory and the
  /// key.
  void prepare_revision(Revision revision);

  /// These need `prepare_revision`.
  [[nodiscard]] const IncidentRecord& get_record() const { return record_; }
  [[nodiscard]] std::string get_fingerprint() const {
    return format_fingerprint(record_, keys_.current, keys_.schedule);
  }
  [[nodiscard]] std::string get_roster_id() const {
    return format_roster_id(record_, sealed_.digest);
  }
  [[nodiscard]] std::size_t count_written_files() const { return outputs_.size(); }
  /// Returns the existing files that `write_files` replaces or removes.
  [[nodiscard]] const std::vector<std::filesystem::path>& get_replaced_paths() const {
    return replaced_paths_;
  }
  /// The files get mode 0600, and are on the disk when it returns. After a failure, another run
  /// completes the revision.
  void write_files();

 private:
  struct Output {
    std::filesystem::path path;
    std::string text;
    /// If true, `sealed_.bytes` follow `text`.
    bool has_record = false;
  };

  void lock_directory();
  void read_keys();
  void read_previous_record();
  [[nodiscard]] std::filesystem::path get_change_key_path(IncidentTimeS time_s) const;
  /// Throws `InputError` unless the key files are those of `record`. After `has_new_key`, it
  /// removes the record's key changes instead.
  void check_change_keys(IncidentRecord& record) const;
  /// Keeps, creates or removes the files of the scheduled keys, as `record_` requires.
  void update_key_schedule();
  /// Skips a file that has this content already.
  void add_output(Output output);
  void add_bundles();
  /// Keeps, creates or removes the file, as the radio's role requires.
  std::optional<CommandSecret> add_command_secret(std::size_t radio_id);
  void remove_existing_file(const std::filesystem::path& path);
  void sync_files() const;

  std::filesystem::path path_;
  FileDescriptor lock_;
  IncidentKeys keys_;
  /// The files of the scheduled keys, by the time of the change.
  std::map<IncidentTimeS, IncidentKey> change_keys_;
  std::optional<IncidentRecord> previous_record_;
  IncidentRecord record_;
  SealedRecord sealed_;
  std::vector<Output> outputs_;
  std::vector<std::filesystem::path> replaced_paths_;
  std::vector<std::filesystem::path> removed_paths_;
};

}  // namespace ridgeline
