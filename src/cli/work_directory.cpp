#include "cli/work_directory.hpp"

#include <fmt/format.h>

#include <asio/post.hpp>
#include <csignal>
#include <cstdlib>
#include <system_error>

#include "cli/commands.hpp"
#include "cluster/launcher.hpp"
#include "scenario/input_error.hpp"

namespace ridgeline {

namespace fs = std::filesystem;

WorkDirectory::WorkDirectory(const fs::path& path) : path_(path) {
  std::error_code error;
  if (path.empty()) {
    signals_.add(SIGINT);
    signals_.add(SIGTERM);
    interrupt_guard_ = std::make_unique<InterruptGuard>();
    std::string pattern = fs::temp_directory_path(error) / "ridgeline-XXXXXX";
    if (error) {
      throw InputError(fmt::format("cannot use TMPDIR: {}; correct it, or name a --work-directory",
                                   error.message()));
    }
    error.assign(mkdtemp(pattern.data()) == nullptr ? errno : 0, std::generic_category());
    path_ = pattern;
  } else {
    fs::create_directories(get_record_directory(path_), error);
  }
  if (error) {
    throw InputError(fmt::format("cannot create {}: {}", path_.string(), error.message()));
  }
  if (path.empty()) {
    signals_.async_wait([this](const asio::error_code& cancellation, int /*signal_number*/) {
      remove_directory();
      if (!cancellation) {
        std::_Exit(exit_interrupted);
      }
    });
    removal_thread_ = std::thread([this] { io_context_.run(); });
  }
}

WorkDirectory::~WorkDirectory() {
  if (removal_thread_.joinable()) {
    asio::post(io_context_, [this] { signals_.cancel(); });
    removal_thread_.join();
  }
}

void WorkDirectory::remove_directory() const {
  // The rename is atomic, so a scorer that is still running fails instead of omitting some records.
  const fs::path renamed_path = path_.string() + ".removed";
  std::error_code error;
  fs::rename(path_, renamed_path, error);
  fs::remove_all(error ? path_ : renamed_path, error);
}

}  // namespace ridgeline
