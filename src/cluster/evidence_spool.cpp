#include "cluster/evidence_spool.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <asio/post.hpp>
#include <system_error>

namespace ridgeline {

EvidenceSpool::EvidenceSpool(const std::filesystem::path& path)
    : file_(open_file(path, O_WRONLY | O_CREAT | O_TRUNC)) {}

void EvidenceSpool::add_record(const Record& record) {
  if (!std::holds_alternative<HostJoin>(record) && !std::holds_alternative<FrameRecord>(record) &&
      !std::holds_alternative<ReportLogEntry>(record) &&
      !std::holds_alternative<EmergencyLogEntry>(record)) {
    return;
  }
  asio::post(writer_, [this, block = encode_record(record)] {
    try {
      if (file_.is_open()) {
        write_all(file_.get(), block);
      }
    } catch (const std::system_error& error) {
      spdlog::error("the evidence spool ends here: {}", error.what());
      file_ = FileDescriptor();
    }
  });
}

void read_evidence_spool(const std::filesystem::path& path, std::int64_t incident_start_unix_s,
                         const RecordSink& sink) {
  if (!std::filesystem::exists(path)) {
    return;
  }
  const FileDescriptor file = open_file(path, O_RDONLY);
  bool is_same_run = false;
  while (std::optional<Record> record = read_record(file.get())) {
    if (const auto* join = std::get_if<HostJoin>(&*record)) {
      is_same_run = join->timebase.incident_start_unix_s == incident_start_unix_s;
    } else if (is_same_run) {
      sink(std::move(*record));
    }
  }
}

}  // namespace ridgeline
