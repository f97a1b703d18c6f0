#pragma once

#include <cstdint>
#include <filesystem>
#include <future>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "protocol/types.hpp"

namespace ridgeline {

/// The last alert of one subject.
struct CotAlertRecord {
  /// `superseded` is a cancellation in a restored file: later alerts may be missing from it.
  enum class State : std::uint8_t { raised, cancelled, superseded };

  State state = State::raised;
  /// The `MapEntry::flag_version` of the raise or the clear.
  std::uint64_t flag_version = 0;
  /// The wall clock, rounded down to 10 s, at the last located alert or the first cancellation.
  std::int64_t time_unix_s = 0;
  /// The point of that alert.
  std::optional<Position> position = std::nullopt;
  /// Clients may also hold this alert under a uid from before an upgrade or a change of the key.
  bool has_earlier_uid = false;
  friend bool operator==(const CotAlertRecord&, const CotAlertRecord&) = default;
};

/// What a Cursor on Target sender has told its clients, also in earlier boots.
struct CotHistory {
  /// Adopts the prefix of the current key.
  void set_uid_prefix(const std::string& prefix);

  std::string uid_prefix;
  std::set<std::string> earlier_uid_prefixes{};
  /// By subject.
  std::map<std::size_t, CotAlertRecord> alerts{};
  /// True while the versions of `alerts` are from another key, and order no later request. Not
  /// stored.
  bool has_new_key = false;
  friend bool operator==(const CotHistory&, const CotHistory&) = default;
};

/// Keeps a `CotHistory` in a file of the state directory. A slow disk blocks no call of `save`.
class CotHistoryStore {
 public:
  static constexpr std::string_view file_name = "cot-alerts.json";

  /// `incident_id` identifies the incident across a change of its key.
  CotHistoryStore(const std::filesystem::path& directory, std::string incident_id);

  /// Returns `nullopt` if the file is missing, unreadable for 5 s, corrupt or of another incident.
  /// Throws `InputError` if it has a later version.
  [[nodiscard]] std::optional<CotHistory> load() const;
  /// Starts to replace the file, unless it holds `history` or a write is in progress.
  void save(const CotHistory& history);
  /// As `save`, but waits up to 1 s each for a write in progress and for its own.
  void flush(const CotHistory& history);

 private:
  const std::filesystem::path path_;
  const std::string incident_id_;
  /// The content of the last write, unless that has failed.
  std::optional<CotHistory> written_history_;
  std::future<void> write_result_;
  bool has_failed_ = false;
};

}  // namespace ridgeline
