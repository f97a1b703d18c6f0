#include "cluster/run_history.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "cluster/record_file.hpp"
#include "scenario/input_error.hpp"

namespace ridgeline {
namespace {

/// Calls `visit(record)` for each record of a file, while `location` is that record's.
template <typename Visitor>
void visit_records(const RunHistory& history, RecordLocation& location, Visitor visit) {
  const std::filesystem::path& path = history.files[location.file_index];
  const FileDescriptor file = open_file(path, O_RDONLY);
  while (const std::optional<Record> record = read_record(file.get())) {
    visit(*record);
    location.offset = lseek(file.get(), 0, SEEK_CUR);
  }
  check_file_tail(path, location.offset);
}

/// Adds the records of one file to a `RunHistory`.
class FileLoader {
 public:
  FileLoader(RunHistory& history, const Deployment& deployment, std::size_t file_index)
      : history_(history), deployment_(deployment), location_{file_index, 0} {}

  void load_file() {
    visit_records(history_, location_, [this](const Record& record) {
      std::visit([this](const auto& alternative) { this->add_record(alternative); }, record);
    });
  }

 private:
  [[nodiscard]] const std::filesystem::path& get_path() const {
    return history_.files[location_.file_index];
  }

  HostSession& get_session() {
    if (host_ == nullptr) {
      throw InputError(fmt::format("{}: the record at offset {} precedes the host's join",
                                   get_path().string(), location_.offset));
    }
    return host_->sessions.back();
  }

  void mark_active(IncidentTimeS time_s) {
    get_session().active_seconds.insert(time_s);
    history_.last_time_s = std::max(history_.last_time_s, time_s);
  }

  void add_record(const HostJoin& join) {
    const std::int64_t start_unix_s = join.timebase.incident_start_unix_s;
    if (join.deployment_digest != deployment_.digest) {
      throw InputError(
          fmt::format("{} is from a run with another scenario, --set value or host count",
                      get_path().string()));
    }
    if (history_.incident_start_unix_s.value_or(start_unix_s) != start_unix_s) {
      throw InputError(fmt::format("{} is from the run that started at {}, the others from {}",
                                   get_path().string(), start_unix_s,
                                   *history_.incident_start_unix_s));
    }
    history_.incident_start_unix_s = start_unix_s;
    host_ = &history_.hosts.at(join.host_index);
    host_->sessions.emplace_back().join_us = std::max<TrueTimeUs>(join.time_us, 0);
  }

  void add_record(const RunSettings& settings) {
    const std::string name(settings.protocol_name.begin(), settings.protocol_name.end());
    if (settings.data_digest != deployment_.data_digest) {
      throw InputError(fmt::format("{} is from a run with other tracks or another elevation grid",
                                   get_path().string()));
    }
    history_.check_protocol(name);
    history_.protocol_name = name;
  }

  void add_record(const EarlierRecords& earlier) {
    HostSession& session = get_session();
    host_->expected_seconds.insert(earlier.last_recorded_s);
    // A command repeats the value of its start if it joins again after a clock disagreement.
    if (!std::exchange(has_earlier_records_, true)) {
      session.last_stored_s = earlier.last_recorded_s;
    }
  }

  void add_record(const RunEnd& /*end*/) {
    history_.hosts.at(parse_record_file_name(get_path().filename()).value_or(0)).has_ended = true;
    if (host_ != nullptr) {
      get_session().has_ended = !get_session().has_clock_disagreement;
    }
  }

  void add_record(const HostSecond& second) {
    mark_active(second.time_s);
    host_->seconds[second.time_s] = location_;
    update_checkpoints(host_->checkpoints, second);
    for (std::size_t index = 0; index < second.peer_states.size(); ++index) {
      if (second.peer_states[index] == PeerState::agreeing) {
        history_.hosts.at(index).witnessed_seconds.insert(second.time_s);
      }
    }
    history_.counters.add_counters(second.counters);
    history_.largest_clock_difference_us =
        std::max(history_.largest_clock_difference_us, second.largest_clock_difference_us);
  }

  void add_record(const ViewBatch& batch) {
    mark_active(batch.time_s);
    history_.view_batches.emplace(batch.time_s, location_);
  }

  void add_record(const SummaryBatch& batch) {
    mark_active(batch.time_s);
    BatchLocations& summaries = host_->summarized_seconds[batch.time_s].summaries;
    summaries.locations.push_back(location_);
    summaries.view_count += batch.view_count;
  }

  void add_record(const AccuracyResult& result) {
    history_.accuracy_results.emplace(result.seconds.at(result.seconds.size() - 1).time_s,
                                      location_);
  }

  void add_record(const FaultSelection& selection) {
    history_.fault_selections[selection.fault_index].insert(selection.radio_ids.begin(),
                                                            selection.radio_ids.end());
  }

  void add_record(const ClockDisagreement& /*record*/) {
    get_session().has_clock_disagreement = true;
  }
  void add_record(const RadioChanges& changes) { get_session().radio_changes.push_back(changes); }
  void add_record(const StorageSnapshotRequest& /*request*/) {}
  void add_record(const FrameRecord& record) { history_.frames.push_back(record.frame); }
  void add_record(const ReportLogEntry& entry) { history_.reports.push_back(entry); }
  void add_record(const EmergencyLogEntry& entry) { history_.emergencies.push_back(entry); }
  void add_record(const ProcessEnd& end) { history_.process_ends.push_back(end); }

  RunHistory& history_;
  const Deployment& deployment_;
  RecordLocation location_;
  HostHistory* host_ = nullptr;
  bool has_earlier_records_ = false;
};

template <typename Element, typename GetKey>
void sort_by_key(std::vector<Element>& elements, GetKey get_key) {
  std::stable_sort(elements.begin(), elements.end(), [&](const auto& first, const auto& second) {
    return get_key(first) < get_key(second);
  });
}

template <typename Element, typename GetKey>
void sort_and_deduplicate(std::vector<Element>& elements, GetKey get_key) {
  sort_by_key(elements, get_key);
  const auto has_same_key = [&](const Element& first, const Element& second) {
    return get_key(first) == get_key(second);
  };
  elements.erase(std::unique(elements.begin(), elements.end(), has_same_key), elements.end());
}

}  // namespace

ReportKey get_report_key(const ReportLogEntry& entry) {
  const Fix& fix = entry.fix;
  return {entry.confirmed_time_s,  entry.radio_id,        fix.time_s,
          fix.position.east_cm,    fix.position.north_cm, fix.velocity.east_cmps,
          fix.velocity.north_cmps, fix.period_s};
}

void RunHistory::check_protocol(const std::string& name) const {
  if (!protocol_name.empty() && protocol_name != name) {
    throw InputError(fmt::format("{} holds a run with --protocol {}, not {}",
                                 files.front().parent_path().string(), protocol_name, name));
  }
}

Record RunHistory::read_record_at(const RecordLocation& location) const {
  const FileDescriptor file = open_file(files[location.file_index], O_RDONLY);
  lseek(file.get(), location.offset, SEEK_SET);
  return read_record(file.get()).value();
}

RunHistory load_run_history(const std::filesystem::path& directory, const Deployment& deployment) {
  RunHistory history;
  history.files = list_record_files(directory);
  history.hosts.resize(deployment.get_host_count());
  for (std::size_t index = 0; index < history.files.size(); ++index) {
    FileLoader(history, deployment, index).load_file();
  }
  for (HostHistory& host : history.hosts) {
    sort_by_key(host.sessions, [](const HostSession& session) { return session.join_us; });
  }
  sort_and_deduplicate(history.frames, [](const SentFrame& frame) {
    return std::pair(frame.start_us, frame.radio);
  });
  for (const SentFrame& frame : history.frames) {
    history.hosts[deployment.get_host_of(frame.radio)].frame_starts_us.push_back(frame.start_us);
  }
  sort_and_deduplicate(history.reports, get_report_key);
  sort_and_deduplicate(history.emergencies, [](const EmergencyLogEntry& entry) {
    return std::tuple(entry.time_us, entry.radio_id, entry.is_raised);
  });
  return history;
}

void add_view_files(RunHistory& history) {
  for (const std::filesystem::path& record_path : std::vector(history.files)) {
    if (!std::filesystem::exists(get_view_file_path(record_path))) {
      continue;
    }
    HostHistory& host =
        history.hosts.at(parse_record_file_name(record_path.filename()).value_or(0));
    RecordLocation location{history.files.size(), 0};
    history.files.push_back(get_view_file_path(record_path));
    visit_records(history, location, [&](const Record& record) {
      const auto* batch = std::get_if<ViewBatch>(&record);
      if (batch == nullptr) {
        throw InputError(fmt::format("{}: the record at offset {} holds no views",
                                     history.files.back().string(), location.offset));
      }
      BatchLocations& views = host.summarized_seconds[batch->time_s].views;
      views.locations.push_back(location);
      views.view_count += batch->view_count;
    });
  }
}

}  // namespace ridgeline
