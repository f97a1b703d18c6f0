#include "cluster/launcher.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <deque>
#include <future>
#include <optional>
#include <stdexcept>

#include "cluster/evidence_spool.hpp"
#include "cluster/radio_supervisor.hpp"
#include "cluster/record_replicator.hpp"
#include "cluster/run_history.hpp"
#include "cluster/run_replay.hpp"
#include "cluster/scripted_users.hpp"
#include "cluster/view_poller.hpp"
#include "cluster/view_store.hpp"
#include "daemon/detached_task.hpp"
#include "link/datagram.hpp"
#include "scenario/input_error.hpp"
#include "scenario/scenario_copy.hpp"
#include "scenario/text_file.hpp"

namespace ridgeline {
namespace {

namespace fs = std::filesystem;

/// Lets the medium continue while the launcher starts or ends many processes.
constexpr int pipe_capacity_bytes = 1 << 20;
constexpr int interrupt_check_period_ms = 100;
/// The medium's exit status for an `InputError`.
constexpr int bad_input_status = 2;
/// Older records lack `RunSettings`, against which a rejoin is checked.
constexpr int min_rejoin_record_version = 5;

FileDescriptor lock_directory(const fs::path& directory) {
  FileDescriptor lock = open_file(directory, O_RDONLY | O_DIRECTORY);
  if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    throw InputError(fmt::format("{} is in use by another cluster command", directory.string()));
  }
  return lock;
}

/// What a restarted host continues from. All values are empty for a new run.
struct EarlierRun {
  std::optional<std::int64_t> incident_start_unix_s;
  std::optional<IncidentTimeS> last_recorded_s;
  RadioCheckpoints checkpoints;
  FaultSelections fault_selections;
};

/// A run replaces or deletes these paths. It creates them only after its join is durable, so
/// without a join they are someone else's.
void check_unused_directory(const fs::path& work_directory) {
  for (const fs::path& path :
       {get_roster_path(work_directory), work_directory / "state", work_directory / "snapshots"}) {
    if (fs::exists(path) && !(fs::is_directory(path) && fs::is_empty(path))) {
      throw InputError(fmt::format(
          "{} exists, and is not from a run that is recorded in {}: name another --work-directory",
          path.string(), get_record_directory(work_directory).string()));
    }
  }
}

EarlierRun find_earlier_run(const Deployment& deployment, const fs::path& work_directory) {
  const RunHistory history = load_run_history(get_record_directory(work_directory), deployment);
  const HostHistory& host = history.hosts[deployment.host_index];
  if (host.sessions.empty()) {
    check_unused_directory(work_directory);
  }
  if (host.has_ended) {
    throw InputError(fmt::format(
        "{} holds a finished run: name another --work-directory, or add --score-only to score it",
        work_directory.string()));
  }
  if (const int version = find_oldest_record_version(get_record_directory(work_directory));
      version < min_rejoin_record_version) {
    throw InputError(fmt::format(
        "{} holds a run of an earlier release (record version {}), which cannot be continued: name "
        "another --work-directory, or add --score-only to score it",
        work_directory.string(), version));
  }
  history.check_protocol(deployment.protocol_name);
  return {history.incident_start_unix_s,
          host.seconds.empty() ? std::nullopt : std::optional(host.seconds.rbegin()->first),
          host.checkpoints, history.fault_selections};
}

/// Stores a fingerprint of `key` for a new run. Throws `InputError` if `earlier_run` has another,
/// because each radio would refuse its state and count as failed.
void bind_run_to_key(const IncidentKey& key, const EarlierRun& earlier_run,
                     const fs::path& work_directory) {
  const fs::path path = get_record_directory(work_directory) / "key.fingerprint";
  const std::string fingerprint =
      fmt::format("{:02x}\n", fmt::join(derive_key(key, "ridgeline run fingerprint"), ""));
  if (!earlier_run.incident_start_unix_s || !fs::exists(path) ||
      fs::file_size(path) != fingerprint.size()) {
    write_text_file(path, [&](std::ostream& stream) { stream << fingerprint; });
    DurableFile(path).sync_to_disk();
  } else if (read_binary_file(path, /*max_size_mib=*/1) != fingerprint) {
    throw InputError(fmt::format("{} holds a run with another key: repeat its --key-file",
                                 work_directory.string()));
  }
}

/// Carries out the medium's records, and stores them with the views that the radios serve.
class Launcher {
 public:
  /// `replicator` is null for a single host.
  Launcher(const Scenario& scenario, const Deployment& deployment, const LaunchSettings& settings,
           DurableFile& record_file, ViewStore& view_store, RecordReplicator* replicator)
      : scenario_(scenario),
        deployment_(deployment),
        settings_(settings),
        record_file_(record_file),
        view_store_(view_store),
        replicator_(replicator) {}

  bool run(const EarlierRun& earlier_run) {
    last_recorded_s_ = earlier_run.last_recorded_s;
    incident_start_unix_s_ = earlier_run.incident_start_unix_s;
    if (incident_start_unix_s_) {
      read_evidence_spool(get_spool_path(), *incident_start_unix_s_, sink_);
      record_file_.sync_to_disk();
    }
    const FileDescriptor records = start_medium(earlier_run);
    while (!InterruptGuard::has_interrupt && !has_ended_ && !has_restored_records_) {
      pollfd request = {records.get(), POLLIN, 0};
      if (poll(&request, 1, interrupt_check_period_ms) > 0) {
        std::optional<Record> record = read_record(records.get());
        if (!record) {
          throw_medium_failure();
        }
        std::visit([this](auto& alternative) { this->handle_record(alternative); }, *record);
      }
    }
    if (has_restored_records_) {
      return false;
    }
    stop_radios();
    store_record(ProcessEnd{ProcessRole::medium, 0, true, medium_usage_});
    store_record(ProcessEnd{ProcessRole::launcher, 0, true,
                            measure_process_usage(getpid(), start_time_us_)});
    if (has_ended_) {
      store_record(RunEnd{});
      fs::remove(get_spool_path());
    }
    record_file_.sync_to_disk();
    return has_ended_;
  }

  /// True if `run` returned before the join, because its `EarlierRun` is outdated.
  [[nodiscard]] bool has_restored_records() const { return has_restored_records_; }

 private:
  [[nodiscard]] fs::path get_medium_log_path() const {
    return settings_.work_directory / "logs" / "medium.log";
  }

  [[nodiscard]] fs::path get_spool_path() const {
    return get_record_directory(settings_.work_directory) / "medium.spool";
  }

  FileDescriptor start_medium(const EarlierRun& earlier_run) {
    std::vector<std::string> command = settings_.medium_command;
    command.insert(command.end(),
                   {"--port", "0", "--emit-records", "--spool", get_spool_path().string()});
    if (incident_start_unix_s_) {
      command.insert(command.end(), {"--incident-start", std::to_string(*incident_start_unix_s_)});
    }
    for (const auto& [radio, checkpoint] : earlier_run.checkpoints) {
      command.push_back(fmt::format("--checkpoint={} {} {}", radio, checkpoint.last_running_s,
                                    checkpoint.battery_share));
    }
    for (const auto& [fault_index, radios] : earlier_run.fault_selections) {
      command.push_back(fmt::format("--selection={} {}", fault_index, fmt::join(radios, " ")));
    }
    Pipe pipe = create_pipe();
    fcntl(pipe.write_end.get(), F_SETPIPE_SZ, pipe_capacity_bytes);
    medium_.emplace(std::move(command), get_medium_log_path(), pipe.write_end.get());
    return std::move(pipe.read_end);
  }

  [[noreturn]] void throw_medium_failure() {
    const int status = medium_->wait_for_exit();
    const std::string message = fmt::format("the medium ended with status {}: {}", status,
                                            read_last_line(get_medium_log_path()));
    if (status == bad_input_status) {
      throw InputError(message);
    }
    throw std::runtime_error(message);
  }

  void store_record(Record record) { record_file_.append_bytes(encode_record(std::move(record))); }

  void stop_radios() {
    for (; !polls_.empty(); polls_.pop_front()) {
      polls_.front().get();
    }
    if (supervisor_) {
      supervisor_->kill_all_radios();
    }
  }

  template <typename OtherRecord>
  void handle_record(OtherRecord& record) {
    store_record(std::move(record));
  }

  void check_join(const HostJoin& join) const {
    const std::int64_t start_unix_s = join.timebase.incident_start_unix_s;
    if (incident_start_unix_s_.value_or(start_unix_s) != start_unix_s) {
      throw InputError(
          fmt::format("{} holds the run with start time {}, but the other hosts have start time "
                      "{}: name another --work-directory",
                      settings_.work_directory.string(), *incident_start_unix_s_, start_unix_s));
    }
    if (!supervisor_ && to_seconds(join.time_us) >= scenario_.duration_s) {
      throw InputError(
          fmt::format("cannot rejoin at scenario time {:.1f} s, because the run ended at {} s: "
                      "name another --work-directory, or add --score-only to score its records",
                      to_seconds(join.time_us), scenario_.duration_s));
    }
    if (last_recorded_s_ && to_seconds(join.time_us) <= *last_recorded_s_) {
      throw InputError(fmt::format(
          "cannot rejoin at scenario time {:.1f} s, because this host already ran until {} s: "
          "correct the wall clock, or start again later",
          to_seconds(join.time_us), *last_recorded_s_));
    }
  }

  /// Records that the radios without a state directory start with empty storage.
  void store_storage_losses(TrueTimeUs time_us) {
    RadioChanges losses{time_us, {}};
    for (const RadioId radio :
         deployment_.list_radios(deployment_.host_index, scenario_.get_radio_count())) {
      if (!supervisor_->has_storage(radio)) {
        losses.changes.push_back({radio, RadioEvent::storage_lost});
      }
    }
    if (!losses.changes.empty()) {
      store_record(std::move(losses));
      record_file_.sync_to_disk();
    }
  }

  void start_users() {
    if (scenario_.command.radios.empty()) {
      return;
    }
    const fs::path path = settings_.work_directory / "command.secret";
    users_ = std::make_shared<ScriptedUsers>(scenario_, CommandSecret::read_or_create_file(path),
                                             last_recorded_s_.value_or(-1) + 1);
    for (const RadioId post : scenario_.command.radios) {
      supervisor_->add_options(post, {"--command-secret-file", path.string()});
    }
    spdlog::info("the command secret of radio {} is in {}",
                 fmt::join(scenario_.command.radios, ", "), path.string());
  }

  /// Skips `second` while the radios have yet to answer the requests of an earlier one.
  void run_users(const HostSecond& second) {
    if (user_task_.valid() && wait_for_result(user_task_)) {
      user_task_.get();
    }
    if (users_ && !user_task_.valid()) {
      user_task_ = std::async(std::launch::async, &ScriptedUsers::run_second, users_, second);
    }
  }

  void handle_record(HostJoin& join) {
    check_join(join);
    // The peers may have resumed their run only after this host's start.
    has_restored_records_ = !incident_start_unix_s_ && join.time_us > 0 && replicator_ != nullptr &&
                            replicator_->restore_own_files();
    if (has_restored_records_) {
      return;
    }
    incident_start_unix_s_ = join.timebase.incident_start_unix_s;
    spdlog::info("joined the run at scenario time {:.1f} s of {} s", to_seconds(join.time_us),
                 scenario_.duration_s);
    // The state directories are bound to this start time, so it is durable before they exist.
    store_record(RunSettings{{deployment_.protocol_name.begin(), deployment_.protocol_name.end()},
                             deployment_.data_digest});
    store_record(join);
    if (last_recorded_s_) {
      store_record(EarlierRecords{*last_recorded_s_});
    }
    record_file_.sync_to_disk();
    if (replicator_ != nullptr) {
      replicator_->set_run(join.timebase.incident_start_unix_s, true);
    }
    // A radio never generates movement, so it cannot derive a generated scenario's roster.
    const fs::path roster_path = get_roster_path(settings_.work_directory);
    write_text_file(roster_path,
                    [&](std::ostream& stream) { write_roster(scenario_.roster, stream); });
    std::vector<std::string> command = settings_.radio_command;
    command.insert(command.end(), {"--roster", roster_path.string()});
    command.insert(command.end(),
                   {"--radio-count", std::to_string(scenario_.get_radio_count()), "--medium",
                    fmt::format("127.0.0.1:{}", join.radio_port), "--incident-start",
                    std::to_string(join.timebase.incident_start_unix_s)});
    supervisor_.emplace(std::move(command), settings_.work_directory, sink_);
    supervisor_->add_options(join.host_index, settings_.first_radio_options);
    start_users();
    if (join.time_us > 0) {
      store_storage_losses(join.time_us);
    }
  }

  void handle_record(ClockDisagreement& disagreement) {
    spdlog::error("this host's clock disagrees with the others: its radios stop until it rejoins");
    stop_radios();
    store_record(disagreement);
    record_file_.sync_to_disk();
  }

  void handle_record(RunEnd& /*end*/) { has_ended_ = true; }
  void handle_record(StorageSnapshotRequest& request) { supervisor_->save_storage(request); }

  void handle_record(RadioChanges& changes) {
    // Durable first: after a power loss, a wiped directory is never without its record.
    store_record(changes);
    if (std::any_of(changes.changes.begin(), changes.changes.end(),
                    [](auto& change) { return change.event == RadioEvent::storage_lost; })) {
      record_file_.sync_to_disk();
    }
    supervisor_->apply_changes(changes.changes);
  }

  void handle_record(HostSecond& second) {
    store_record(second);
    while (!polls_.empty() &&
           polls_.front().wait_for(std::chrono::seconds(0)) == std::future_status::ready) {
      polls_.front().get();
      polls_.pop_front();
    }
    polls_.push_back(std::async(std::launch::async, [this, second] {
      // One thread checks and compresses: a burst on every core would delay the radios' timers.
      for (auto& [time_s, views] : poll_views(second, scenario_.get_radio_count())) {
        view_store_.store_views(time_s, std::move(views));
      }
      record_file_.sync_to_disk();
    }));
    for (const std::string& description : supervisor_->reap_failed_radios()) {
      spdlog::error("{}", description);
    }
    for (const RadioSecond& radio : second.radios) {
      supervisor_->record_http_port(radio.radio_id, radio.http_port);
    }
    medium_usage_ = medium_->measure_usage();
    print_map_address(second);
    run_users(second);
  }

  /// Prefers a command radio. Prints again whenever the radio whose map was printed stops serving.
  void print_map_address(const HostSecond& second) {
    const auto begin = second.radios.begin();
    const auto end = second.radios.end();
    const auto is_serving = [](const RadioSecond& radio) { return radio.http_port != 0; };
    const auto is_printed = [&](const RadioSecond& radio) {
      return is_serving(radio) && radio.http_port == printed_port_;
    };
    const auto is_post = [&](const RadioSecond& radio) {
      return is_serving(radio) && std::ranges::count(scenario_.command.radios, radio.radio_id) > 0;
    };
    const auto radio = std::any_of(begin, end, is_post) ? std::find_if(begin, end, is_post)
                                                        : std::find_if(begin, end, is_serving);
    if (radio != end &&
        (is_post(*radio) ? !is_printed(*radio) : std::none_of(begin, end, is_printed))) {
      printed_port_ = radio->http_port;
      fmt::print("Map of radio {}: http://127.0.0.1:{}/\n", radio->radio_id, printed_port_);
      std::fflush(stdout);
    }
  }

  const Scenario& scenario_;
  const Deployment& deployment_;
  const LaunchSettings& settings_;
  DurableFile& record_file_;
  ViewStore& view_store_;
  RecordReplicator* replicator_;
  RecordSink sink_ = [this](Record record) { store_record(std::move(record)); };
  HostTimeUs start_time_us_ = get_host_time_us();
  std::optional<ChildProcess> medium_;
  ProcessUsage medium_usage_;
  std::optional<RadioSupervisor> supervisor_;
  std::deque<std::future<void>> polls_;
  /// Null without a command radio.
  std::shared_ptr<ScriptedUsers> users_;
  std::future<void> user_task_;
  std::optional<IncidentTimeS> last_recorded_s_;
  std::optional<std::int64_t> incident_start_unix_s_;
  std::uint16_t printed_port_ = 0;
  bool has_ended_ = false;
  bool has_restored_records_ = false;
};

}  // namespace

fs::path get_record_directory(const fs::path& work_directory) { return work_directory / "records"; }

fs::path get_roster_path(const fs::path& work_directory) { return work_directory / "roster.csv"; }

fs::path get_scenario_copy_path(const fs::path& work_directory) {
  return get_record_directory(work_directory) / "scenario.copy";
}

std::vector<fs::path> list_run_directories(const fs::path& work_directory) {
  return {get_record_directory(work_directory), work_directory / "state",
          work_directory / "snapshots"};
}

bool run_host(const Scenario& scenario, const Deployment& deployment, const ScoringSetup& setup,
              const LaunchSettings& settings, std::unique_ptr<InterruptGuard> interrupt_guard) {
  // A radio may die while the launcher writes a request to it.
  std::signal(SIGPIPE, SIG_IGN);
  const fs::path record_directory = get_record_directory(settings.work_directory);
  fs::create_directories(record_directory);
  fs::create_directories(settings.work_directory / "logs");
  const FileDescriptor lock = lock_directory(settings.work_directory);
  EarlierRun earlier_run = find_earlier_run(deployment, settings.work_directory);
  bind_run_to_key(deployment.key, earlier_run, settings.work_directory);
  write_scenario_copy(scenario, get_scenario_copy_path(settings.work_directory));
  const std::string file_name = make_record_file_name(deployment.host_index);
  DurableFile record_file(record_directory / file_name);
  ViewStore view_store(scenario, setup, deployment.get_host_count(), record_directory / file_name,
                       record_file);
  std::optional<RecordReplicator> replicator;
  if (deployment.get_host_count() > 1) {
    replicator.emplace(deployment, record_directory, file_name, record_file);
    if (!earlier_run.incident_start_unix_s && replicator->restore_own_files()) {
      earlier_run = find_earlier_run(deployment, settings.work_directory);
    }
    if (earlier_run.incident_start_unix_s) {
      replicator->set_run(*earlier_run.incident_start_unix_s, false);
    }
    spdlog::info("waiting for the other hosts");
  }
  bool has_ended = false;
  for (bool should_start = true; should_start;) {
    Launcher launcher(scenario, deployment, settings, record_file, view_store,
                      replicator ? &*replicator : nullptr);
    has_ended = launcher.run(earlier_run);
    should_start = launcher.has_restored_records();
    if (should_start) {
      earlier_run = find_earlier_run(deployment, settings.work_directory);
    }
  }
  interrupt_guard.reset();
  // An interrupt that arrives while the launcher stops the radios counts too.
  has_ended = has_ended && !InterruptGuard::has_interrupt;
  if (has_ended && replicator) {
    const std::chrono::seconds timeout(settings.merge_timeout_s);
    replicator->exchange_records(timeout);
    spdlog::info("measuring the accuracy of this host's views");
    RunHistory history = load_run_history(record_directory, deployment);
    add_view_files(history);
    for (AccuracyResult& result : measure_own_views(scenario, deployment, history, setup)) {
      record_file.append_bytes(encode_record(std::move(result)));
    }
    record_file.sync_to_disk();
    replicator->exchange_results(timeout);
  }
  return has_ended;
}

}  // namespace ridgeline
