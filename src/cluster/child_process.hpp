#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "daemon/file_descriptor.hpp"
#include "link/host_clock.hpp"

namespace ridgeline {

struct ProcessUsage {
  std::int64_t lifetime_us = 0;
  std::int64_t cpu_time_us = 0;
  std::int64_t peak_resident_bytes = 0;
};

struct Pipe {
  FileDescriptor read_end;
  FileDescriptor write_end;
};

/// `exec` closes both ends. Throws `std::system_error`.
Pipe create_pipe();

/// A child that never outlives this object or the thread that created it, even after SIGKILL.
/// It has its own process group, so a terminal's Ctrl-C reaches only the parent.
class ChildProcess {
 public:
  /// Runs `arguments[0]`. Standard output and error are appended to `log_path`. If `output_pipe` is
  /// not negative, it is the child's standard output instead. Throws `std::system_error`.
  ChildProcess(std::vector<std::string> arguments, const std::filesystem::path& log_path,
               int output_pipe = -1);
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess();

  /// Does nothing once the child has been reaped.
  void send_signal(int signal_number);
  /// Returns the exit status, or 128 plus the signal number, once the child has ended.
  std::optional<int> poll_exit_status();
  int wait_for_exit();
  /// Returns the usage so far. Requires a child that is running or stopped.
  [[nodiscard]] ProcessUsage measure_usage() const;

 private:
  void reap_child(int wait_options);

  pid_t process_id_ = 0;
  HostTimeUs start_time_us_ = get_host_time_us();
  std::optional<int> exit_status_;
};

/// Returns the CPU time and peak resident set of a running process.
ProcessUsage measure_process_usage(pid_t process_id, HostTimeUs start_time_us);

}  // namespace ridgeline
