#pragma once

#include <asio/io_context.hpp>
#include <asio/signal_set.hpp>
#include <filesystem>
#include <memory>
#include <thread>

#include "cluster/interrupt_guard.hpp"

namespace ridgeline {

/// The work directory of `cluster`: the given one, which is kept, or for an empty `path` a
/// temporary one. That holds the key and the positions, so SIGINT and SIGTERM remove it too, and
/// then end the process with `exit_interrupted`.
class WorkDirectory {
 public:
  /// Throws `InputError` if the directory cannot be created.
  explicit WorkDirectory(const std::filesystem::path& path);
  WorkDirectory(const WorkDirectory&) = delete;
  WorkDirectory& operator=(const WorkDirectory&) = delete;
  ~WorkDirectory();

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  /// Returns a guard that defers the removal, which would race with the creation of files.
  [[nodiscard]] std::unique_ptr<InterruptGuard> take_interrupt_guard() {
    return interrupt_guard_ ? std::move(interrupt_guard_) : std::make_unique<InterruptGuard>();
  }

 private:
  void remove_directory() const;

  std::filesystem::path path_;
  asio::io_context io_context_;
  asio::signal_set signals_{io_context_};
  std::unique_ptr<InterruptGuard> interrupt_guard_;
  /// Runs only for a temporary directory.
  std::thread removal_thread_;
};

}  // namespace ridgeline
