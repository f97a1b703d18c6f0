#include "cluster/child_process.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <ctime>
#include <fstream>
#include <system_error>

namespace ridgeline {
namespace {

/// Runs between `fork` and `exec`, so it calls only async-signal-safe functions.
[[noreturn]] void execute_child(char* const* arguments, const char* log_path, int output_pipe,
                                pid_t parent_id) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  setpgid(0, 0);
  const int log_file = open(log_path, O_WRONLY | O_CREAT | O_APPEND, 0644);
  // The parent may have ended before `prctl` took effect.
  if (getppid() == parent_id && log_file >= 0) {
    dup2(output_pipe >= 0 ? output_pipe : log_file, STDOUT_FILENO);
    dup2(log_file, STDERR_FILENO);
    closefrom(STDERR_FILENO + 1);
    execv(arguments[0], arguments);
  }
  _exit(127);
}

}  // namespace

Pipe create_pipe() {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot create a pipe");
  }
  return {FileDescriptor(ends[0]), FileDescriptor(ends[1])};
}

ChildProcess::ChildProcess(std::vector<std::string> arguments,
                           const std::filesystem::path& log_path, int output_pipe) {
  std::vector<char*> argument_pointers;
  argument_pointers.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) {
    argument_pointers.push_back(argument.data());
  }
  argument_pointers.push_back(nullptr);
  const pid_t parent_id = getpid();
  Pipe pipe = create_pipe();
  process_id_ = fork();
  if (process_id_ < 0) {
    throw std::system_error(errno, std::generic_category(), "cannot start " + arguments.front());
  }
  if (process_id_ == 0) {
    execute_child(argument_pointers.data(), log_path.c_str(), output_pipe, parent_id);
  }
  // Waits for the child's `closefrom`. A child that is stopped before it would outlive the parent,
  // and keep the parent's locks.
  pipe.write_end = FileDescriptor();
  char byte = 0;
  TEMP_FAILURE_RETRY(read(pipe.read_end.get(), &byte, 1));
}

ChildProcess::~ChildProcess() {
  send_signal(SIGKILL);
  wait_for_exit();
}

void ChildProcess::send_signal(int signal_number) {
  if (!exit_status_) {
    kill(process_id_, signal_number);
  }
}

void ChildProcess::reap_child(int wait_options) {
  int status = 0;
  if (!exit_status_ && TEMP_FAILURE_RETRY(waitpid(process_id_, &status, wait_options)) != 0) {
    exit_status_ = WIFSIGNALED(status) ? 128 + WTERMSIG(status) : WEXITSTATUS(status);
  }
}

std::optional<int> ChildProcess::poll_exit_status() {
  reap_child(WNOHANG);
  return exit_status_;
}

int ChildProcess::wait_for_exit() {
  reap_child(0);
  return exit_status_.value_or(0);
}

ProcessUsage ChildProcess::measure_usage() const {
  return measure_process_usage(process_id_, start_time_us_);
}

ProcessUsage measure_process_usage(pid_t process_id, HostTimeUs start_time_us) {
  ProcessUsage usage{.lifetime_us = get_host_time_us() - start_time_us};
  clockid_t cpu_clock = 0;
  timespec cpu_time{};
  if (clock_getcpuclockid(process_id, &cpu_clock) == 0 &&
      clock_gettime(cpu_clock, &cpu_time) == 0) {
    usage.cpu_time_us = std::int64_t{cpu_time.tv_sec} * 1'000'000 + cpu_time.tv_nsec / 1000;
  }
  // `ru_maxrss` of `wait4` would include the parent's pages from before `exec`.
  std::ifstream status(fmt::format("/proc/{}/status", process_id));
  for (std::string word; status >> word;) {
    if (word == "VmHWM:" && status >> usage.peak_resident_bytes) {
      usage.peak_resident_bytes *= 1024;
    }
  }
  return usage;
}

}  // namespace ridgeline
