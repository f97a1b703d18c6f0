#pragma once

#include <asio/thread_pool.hpp>
#include <filesystem>

#include "cluster/record_file.hpp"

namespace ridgeline {

/// A medium's own copy of the frames and log entries that it sends to its launcher. The radios keep
/// running while the launcher is stopped, and the records in its pipe are lost if it then ends.
class EvidenceSpool {
 public:
  /// Replaces the file.
  explicit EvidenceSpool(const std::filesystem::path& path);

  /// Ignores other records. Writes in the background, so that the disk cannot delay the channel.
  void add_record(const Record& record);

 private:
  FileDescriptor file_;
  asio::thread_pool writer_{1};
};

/// Passes the spooled records of the run with `incident_start_unix_s` to `sink`, if `path` exists.
void read_evidence_spool(const std::filesystem::path& path, std::int64_t incident_start_unix_s,
                         const RecordSink& sink);

}  // namespace ridgeline
