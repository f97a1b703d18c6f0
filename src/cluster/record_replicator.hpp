#pragma once

#include <atomic>
#include <chrono>
#include <filesystem>
#include <functional>
#include <future>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "cluster/deployment.hpp"
#include "cluster/record_file.hpp"

namespace httplib {
class Server;
class Client;
}  // namespace httplib

namespace ridgeline {

/// Copies all hosts' record files to every host during the run, so that any surviving host can
/// score it. Files are append-only and only durable bytes are served, so a copy is always a prefix.
class RecordReplicator {
 public:
  /// Serves `directory` over HTTP, on the TCP port of this host's entry in the host list.
  /// `own_file`, named `own_file_name`, is the only file there that is not a copy or complete.
  RecordReplicator(const Deployment& deployment, std::filesystem::path directory,
                   std::string own_file_name, const DurableFile& own_file);
  RecordReplicator(const RecordReplicator&) = delete;
  RecordReplicator& operator=(const RecordReplicator&) = delete;
  ~RecordReplicator();

  /// Copies this host's earlier files from a peer that is running, for a host that has lost them.
  /// Returns true if that added any bytes.
  bool restore_own_files();
  /// Starts the exchange with the peers that state the same `incident_start_unix_s`. No file of
  /// another run is copied. `has_joined` is true once this host's medium has joined the run.
  void set_run(std::int64_t incident_start_unix_s, bool has_joined);
  /// Announces that `own_file` has all records of the run. Returns when this host has those of all
  /// peers and they have its records, or after `timeout`.
  void exchange_records(std::chrono::seconds timeout);
  /// The same for the results that follow them. It waits for each peer that has reached the end of
  /// the run, until that peer has not answered for `timeout`.
  void exchange_results(std::chrono::seconds timeout);

 private:
  using Clock = std::chrono::steady_clock;
  /// What a host's own file holds.
  enum class Stage : std::uint8_t { running, has_records, has_results };
  struct Peer {
    Stage stage = Stage::running;
    /// What this host has copied of the peer's file, and the peer of this host's.
    Stage copied_stage = Stage::running;
    Stage acknowledged_stage = Stage::running;
    bool is_answering = false;
    Clock::time_point answer_time;

    [[nodiscard]] bool has_exchanged(Stage expected_stage) const {
      return copied_stage >= expected_stage &&
             (acknowledged_stage >= expected_stage || !is_answering);
    }
  };

  /// Announces `stage`, and waits until each peer has exchanged it or `is_overdue`.
  void exchange_stage(Stage stage, const std::function<bool(const Peer&)>& is_overdue);
  [[nodiscard]] std::vector<Peer> get_peers() const;
  void serve_files();
  void copy_until_stopped();
  [[nodiscard]] httplib::Client create_client(HostIndex peer_index) const;
  void copy_from_peer(HostIndex peer_index);
  /// Returns true if the local copy of `name` has at least `size` bytes afterwards.
  bool copy_file(httplib::Client& client, const std::string& name, std::uint64_t size);
  [[nodiscard]] std::uint64_t get_served_size(const std::string& name) const;

  const Deployment& deployment_;
  std::filesystem::path directory_;
  std::string own_file_name_;
  const DurableFile& own_file_;
  std::string token_;
  /// 0 until `set_run`.
  std::atomic<std::int64_t> run_id_ = 0;
  std::atomic<bool> has_joined_ = false;
  std::atomic<Stage> stage_ = Stage::running;
  std::atomic<bool> is_stopping_ = false;
  mutable std::mutex peer_mutex_;
  /// Indexed by host.
  std::vector<Peer> peers_;
  std::unique_ptr<httplib::Server> server_;
  std::thread server_thread_;
  std::future<void> copy_task_;
};

}  // namespace ridgeline
