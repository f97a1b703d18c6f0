#include "provision/roster_files.hpp"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <utility>

#include "scenario/input_error.hpp"

namespace ridgeline {

RosterFiles::RosterFiles(const std::filesystem::path& bundle_path)
    : files_{{{bundle_path, true, read_version(bundle_path)},
              {bundle_path.parent_path() / roster_file_name}}},
      bundle_(read_bundle(bundle_path)),
      record_(unseal_record(bundle_.record)),
      digest_(bundle_.record.digest) {
  files_.front().digest = digest_;
  read_changed_file(files_.back());
  initial_zones_text_ = record_.zones_text;
  initial_command_index_ = record_.assignments.at(bundle_.radio_id).command_index;
  reported_digest_ = digest_;
}

RosterFiles::FileVersion RosterFiles::read_version(const std::filesystem::path& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) {
    return {};
  }
  return {status.st_ino, status.st_size, status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
}

void RosterFiles::adopt_record(const RosterFile& roster, WatchedFile& file) {
  const SealedRecord& sealed = roster.record;
  file.digest = sealed.digest;
  const auto has_ancestor = [](const IncidentRecord& record, const std::string& digest) {
    return std::ranges::find(record.ancestor_digests, digest) != record.ancestor_digests.end();
  };
  if (sealed.digest == digest_ || has_ancestor(record_, sealed.digest)) {
    return;
  }
  if (!roster.has_newest_key) {
    throw InputError(fmt::format(
        "{}: the roster file is under an earlier key than this radio's newest; if a key change "
        "was cancelled, this radio needs its new bundle",
        file.path.string()));
  }
  IncidentRecord record = unseal_record(sealed);
  // Two copies of a provisioning directory can issue one spare number to different people.
  if (!has_ancestor(record, digest_)) {
    throw InputError(fmt::format(
        "{}: roster {} does not continue roster {}; it is from another copy of the provisioning "
        "directory, or from another incident",
        file.path.string(), format_roster_id(record, sealed.digest), get_roster_id()));
  }
  record_ = std::move(record);
  digest_ = sealed.digest;
}

void RosterFiles::adopt_bundle(const Bundle& bundle, WatchedFile& file) {
  if (bundle.keys.current != bundle_.keys.current ||
      bundle.keys.previous != bundle_.keys.previous || bundle.radio_id != bundle_.radio_id) {
    throw InputError(fmt::format(
        "{}: this is now the bundle of another number, key or incident, which applies at the next "
        "start",
        file.path.string()));
  }
  adopt_record({bundle.record, true}, file);
  if (bundle.keys.schedule != bundle_.keys.schedule) {
    if (bundle.record.digest != digest_) {
      throw InputError(fmt::format(
          "{}: this is an older bundle with other key changes, which a restart would apply; copy "
          "the newest one again",
          file.path.string()));
    }
    bundle_.keys.schedule = bundle.keys.schedule;
    // The roster file may be under the new key.
    files_.back().version = {0, -1, 0, 0};
  }
  if (bundle.command_secret != bundle_.command_secret) {
    file.error = fmt::format(
        "{}: the command role or its secret has changed, which applies at the next start",
        file.path.string());
  }
}

void RosterFiles::read_changed_file(WatchedFile& file) {
  const FileVersion version = read_version(file.path);
  if (std::exchange(file.version, version) == version) {
    return;
  }
  file.digest.clear();
  file.error.clear();
  if (version == FileVersion{}) {
    return;
  }
  try {
    if (!file.is_bundle) {
      adopt_record(read_roster_file(file.path, bundle_.keys), file);
    } else {
      adopt_bundle(read_bundle(file.path), file);
    }
  } catch (const std::exception& error) {
    file.error = error.what();
  }
}

std::string RosterFiles::find_error() const {
  for (const WatchedFile& file : files_) {
    if (!file.error.empty()) {
      return file.error;
    }
  }
  if (std::ranges::count(files_, digest_, &WatchedFile::digest) == 0) {
    return fmt::format(
        "neither {} nor {} holds roster {} any more, so a restart would lose it; copy it again",
        files_.front().path.string(), files_.back().path.string(), get_roster_id());
  }
  if (const auto index = record_.assignments.at(bundle_.radio_id).command_index;
      index != initial_command_index_ || (index && !bundle_.command_secret)) {
    return fmt::format(
        "roster {} changes the command role of this radio; restart it with its new bundle",
        get_roster_id());
  }
  return record_.zones_text == initial_zones_text_
             ? ""
             : fmt::format(
                   "roster {} has other zones, which apply only after a restart of this radio",
                   get_roster_id());
}

std::shared_ptr<const RosterUpdate> RosterFiles::poll_update() {
  for (WatchedFile& file : files_) {
    read_changed_file(file);
  }
  const std::string error = find_error();
  if (digest_ == reported_digest_ && error == reported_error_) {
    return nullptr;
  }
  reported_digest_ = digest_;
  reported_error_ = error;
  return std::make_shared<RosterUpdate>(RosterUpdate{get_roster_id(), record_.make_roster(),
                                                     record_.find_command_post(), error,
                                                     get_fingerprint(), bundle_.keys.schedule});
}

}  // namespace ridgeline
