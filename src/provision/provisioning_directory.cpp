#include "provision/provisioning_directory.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "daemon/key_file.hpp"
#include "provision/sheet.hpp"
#include "scenario/input_error.hpp"
#include "scenario/output_file.hpp"

namespace ridgeline {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view key_file_name = "incident.key";
constexpr std::string_view bundle_directory_name = "bundles";
constexpr std::string_view retired_directory_name = "retired";
constexpr std::string_view command_directory_name = "command";
constexpr std::string_view change_directory_name = "key-changes";

bool has_content(const fs::path& path, const std::string& expected) {
  std::string content(expected.size() + 1, '\0');
  std::ifstream stream(path, std::ios::binary);
  stream.read(content.data(), std::ssize(content));
  content.resize(static_cast<std::size_t>(stream.gcount()));
  return content == expected;
}

/// The medium drains every battery from the incident's start on, and nobody can change one there.
std::string format_medium_scenario(const IncidentRecord& record) {
  constexpr double inexhaustible_battery_wh = 1e6;
  Scenario scenario = parse_record_settings(record, {});
  scenario.budget.battery_wh = inexhaustible_battery_wh;
  for (Repeater& repeater : scenario.repeaters) {
    repeater.battery_wh = inexhaustible_battery_wh;
  }
  return format_scenario(scenario, false);
}

/// Throws `InputError` if a bundle in `directory` is newer than its roster file.
void check_bundle_revisions(const fs::path& directory, std::size_t revision) {
  std::error_code ignored_error;
  for (const fs::path& path :
       fs::directory_iterator(directory / bundle_directory_name, ignored_error)) {
    if (path.extension() == ".bundle" && read_bundle_revision(path) > revision) {
      throw InputError(fmt::format(
          "{} is {}, so numbers could be issued twice: {} has revision {}. Restore that file from "
          "a "
          "backup or a radio, or provision a new incident in another --output",
          (directory / roster_file_name).string(), revision == 0 ? "missing" : "outdated",
          path.string(), read_bundle_revision(path)));
    }
  }
}

/// The bundles that a killed run has staged hold the key, and numbers that were never recorded.
void remove_staged_bundles(const fs::path& directory) {
  for (const std::string_view name : {bundle_directory_name, retired_directory_name,
                                      command_directory_name, change_directory_name}) {
    std::error_code ignored_error;
    for (const fs::path& path : fs::directory_iterator(directory / name, ignored_error)) {
      if (path.extension() == ".partial" && path.filename().native().starts_with("ridgeline-")) {
        fs::remove(path);
      }
    }
  }
}

}  // namespace

ProvisioningDirectory::ProvisioningDirectory(fs::path path) : path_(std::move(path)) {
  if (std::error_code ignored_error; fs::exists(path_, ignored_error)) {
    lock_directory();
    read_previous_record();
    remove_staged_bundles(path_);
  }
}

void ProvisioningDirectory::lock_directory() {
  lock_ = FileDescriptor(open(path_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock_.is_open() || flock(lock_.get(), LOCK_EX | LOCK_NB) != 0) {
    throw InputError(fmt::format(
        "--output {}: {}", path_.string(),
        errno == EWOULDBLOCK ? "another `ridgeline provision` is using it" : get_errno_message()));
  }
}

void ProvisioningDirectory::read_keys() {
  keys_.current = read_key_file(path_ / key_file_name);
  if (const fs::path path = path_ / "previous.key"; fs::exists(path)) {
    keys_.previous = read_key_file(path);
  }
  if (keys_.previous == keys_.current) {
    throw InputError(
        fmt::format("{}: previous.key and {} hold the same key", path_.string(), key_file_name));
  }
  std::error_code ignored_error;
  for (const fs::path& path :
       fs::directory_iterator(path_ / change_directory_name, ignored_error)) {
    IncidentTimeS time_s = 0;
    std::istringstream(path.stem().string()) >> time_s;
    if (path == get_change_key_path(time_s)) {
      change_keys_[time_s] = read_key_file(path);
    }
  }
}

fs::path ProvisioningDirectory::get_change_key_path(IncidentTimeS time_s) const {
  return path_ / change_directory_name / fmt::format("{}.key", time_s);
}

void ProvisioningDirectory::read_previous_record() {
  if (fs::exists(path_ / roster_file_name)) {
    read_keys();
    // Only the record tells which of the key files count, and the roster file is under the last.
    IncidentKeys candidates = keys_;
    for (auto file = change_keys_.rbegin();
         file != change_keys_.rend() && candidates.schedule.change_count < max_key_change_count;
         ++file) {
      candidates.schedule.append_change({file->first, file->second});
    }
    sealed_ = read_roster_file(path_ / roster_file_name, candidates).record;
    previous_record_ = unseal_record(sealed_);
    check_change_keys(*previous_record_);
  }
  check_bundle_revisions(path_, sealed_.revision);
}

void ProvisioningDirectory::check_change_keys(IncidentRecord& record) const {
  // Whoever made that change necessary may have the scheduled keys too.
  if (has_new_key()) {
    record.key_change_times_s.clear();
  }
  KeySchedule schedule;
  for (const IncidentTimeS time_s : record.key_change_times_s) {
    schedule.append_change({time_s, read_key_file(get_change_key_path(time_s))});
  }
  if (schedule.change_count > 0 &&
      format_fingerprint(record, keys_.current, schedule) != record.fingerprint) {
    throw InputError(fmt::format("{}: a key differs from the one in the bundles; restore it",
                                 (path_ / change_directory_name).string()));
  }
}

void ProvisioningDirectory::update_key_schedule() {
  const auto is_listed = [](const IncidentRecord& record, IncidentTimeS time_s) {
    return std::ranges::count(record.key_change_times_s, time_s) > 0;
  };
  for (const IncidentTimeS time_s : record_.key_change_times_s) {
    const bool is_new = !previous_record_ || !is_listed(*previous_record_, time_s);
    keys_.schedule.append_change({time_s, is_new ? generate_key() : change_keys_.at(time_s)});
    add_output({get_change_key_path(time_s), format_key(keys_.schedule.get_changes().back().key)});
  }
  for (const auto& [time_s, key] : change_keys_) {
    if (!is_listed(record_, time_s)) {
      remove_existing_file(get_change_key_path(time_s));
    }
  }
  record_.fingerprint = get_fingerprint();
}

void ProvisioningDirectory::prepare_revision(Revision revision) {
  umask(S_IRWXG | S_IRWXO);
  record_ = std::move(revision.record);
  if (!previous_record_) {
    if (!lock_.is_open()) {
      if (std::error_code error; !fs::create_directories(path_, error)) {
        throw InputError(fmt::format("--output {}: cannot create the directory: {}", path_.string(),
                                     error.message()));
      }
      lock_directory();
    }
    if (!fs::exists(path_ / key_file_name)) {
      create_key_file(path_ / key_file_name);
    }
    read_keys();
    record_.settings_digest = compute_keyed_digest(keys_.current, record_.settings_digest);
  }
  update_key_schedule();
  if (!previous_record_) {
    sealed_ = seal_record(record_, keys_.current);
  } else if (has_new_key() || encode_record(record_) != encode_record(*previous_record_)) {
    record_.ancestor_digests.push_back(sealed_.digest);
    sealed_ = seal_record(record_, keys_.current);
  }
  add_output({path_ / roster_file_name, format_roster_header(keys_, sealed_), true});
  add_bundles();
  std::ostringstream tracks;
  write_tracks(revision.tracks, tracks);
  add_output({path_ / "medium" / "tracks.csv", tracks.str()});
  add_output({path_ / "medium" / "scenario.toml", format_medium_scenario(record_)});
  add_output({path_ / "sheet.html", format_sheet(record_, get_fingerprint(), get_roster_id())});
}

void ProvisioningDirectory::add_output(Output output) {
  if (fs::exists(output.path)) {
    if (has_content(output.path, output.has_record ? output.text + sealed_.bytes : output.text)) {
      return;
    }
    replaced_paths_.push_back(output.path);
  }
  outputs_.push_back(std::move(output));
}

void ProvisioningDirectory::remove_existing_file(const fs::path& path) {
  if (fs::exists(path)) {
    replaced_paths_.push_back(path);
    removed_paths_.push_back(path);
  }
}

std::optional<CommandSecret> ProvisioningDirectory::add_command_secret(std::size_t radio_id) {
  const fs::path path =
      path_ / command_directory_name / fmt::format("radio-{:04}.secret", radio_id);
  if (!record_.assignments[radio_id].command_index) {
    remove_existing_file(path);
    return std::nullopt;
  }
  if (fs::exists(path)) {
    return CommandSecret::read_file(path);
  }
  const CommandSecret secret = CommandSecret::generate_secret();
  add_output({path, secret.get_text() + '\n'});
  return secret;
}

// A spare has no bundle, so nobody can be using a number when it is issued.
void ProvisioningDirectory::add_bundles() {
  for (std::size_t radio_id = 0; radio_id < record_.assignments.size(); ++radio_id) {
    const Duty duty = record_.assignments[radio_id].entry.duty;
    fs::path path = path_ / bundle_directory_name / fmt::format("radio-{:04}.bundle", radio_id);
    if (duty == Duty::retired) {
      remove_existing_file(path);
      // Only a radio with this number can clear a flag that it has left raised.
      path = path_ / retired_directory_name / path.filename();
    }
    if (duty != Duty::spare) {
      add_output({path,
                  format_bundle_header(static_cast<RadioId>(radio_id), keys_, sealed_,
                                       add_command_secret(radio_id)),
                  true});
    }
  }
}

void ProvisioningDirectory::sync_files() const {
  if (syncfs(lock_.get()) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot sync " + path_.string());
  }
}

void ProvisioningDirectory::write_files() {
  OutputTransaction key_transaction;
  OutputTransaction roster_transaction;
  OutputTransaction transaction;
  for (const Output& output : outputs_) {
    fs::create_directories(output.path.parent_path());
    (output.path.extension() == ".key"            ? key_transaction
     : output.path.filename() == roster_file_name ? roster_transaction
                                                  : transaction)
        .stage_file(output.path, [&](std::ostream& stream) {
          stream << output.text;
          if (output.has_record) {
            stream << sealed_.bytes;
          }
        });
  }
  // The roster file is under the last key. No bundle may exist before its number is durably
  // recorded as issued.
  sync_files();
  key_transaction.commit_files();
  sync_files();
  roster_transaction.commit_files();
  sync_files();
  transaction.commit_files();
  for (const fs::path& path : removed_paths_) {
    fs::remove(path);
  }
  sync_files();
}

}  // namespace ridgeline
