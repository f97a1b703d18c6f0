#pragma once

#include <atomic>
#include <chrono>
#include <filesystem>
#include <future>
#include <memory>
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
  /// Announces that `own_file` is complete. Returns when this host has the complete files of all
  /// peers and they have its files, or after `timeout`.
  void finish_exchange(std::chrono::seconds timeout);

 private:
  void serve_files();
  void copy_until_stopped();
  [[nodiscard]] httplib::Client create_client(HostIndex peer_index) const;
  /// Returns true if the exchange with the peer is complete in both directions.
  bool copy_from_peer(HostIndex peer_index);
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
  std::atomic<bool> has_finished_ = false;
  std::atomic<bool> is_stopping_ = false;
  /// Indexed by host: whether this host has copied that peer's complete files.
  std::vector<std::atomic<bool>> is_copied_;
  std::unique_ptr<httplib::Server> server_;
  std::thread server_thread_;
  std::future<void> copy_task_;
};

}  // namespace ridgeline
