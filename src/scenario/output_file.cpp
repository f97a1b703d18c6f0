#include "scenario/output_file.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <fstream>
#include <random>
#include <system_error>

#include "scenario/input_error.hpp"

namespace ridgeline {
namespace {

namespace fs = std::filesystem;

/// Returns the absolute path without symbolic links. The last link's target need not exist.
fs::path resolve_path(const fs::path& path) {
  constexpr int max_link_count = 40;
  std::error_code error;
  fs::path target = fs::absolute(path, error);
  for (int count = 0; count < max_link_count && fs::is_symlink(target, error); ++count) {
    target = target.parent_path() / fs::read_symlink(target);
  }
  const fs::path canonical_target = fs::weakly_canonical(target, error);
  return error ? target : canonical_target;
}

bool would_replace(const fs::path& output_path, const fs::path& used_path) {
  const fs::path output = resolve_path(output_path);
  const fs::path used = resolve_path(used_path);
  std::error_code ignored_error;
  const bool is_below = std::ranges::mismatch(used, output).in1 == used.end();
  return output == used || fs::equivalent(output, used, ignored_error) ||
         (is_below && fs::exists(output, ignored_error));
}

/// Returns the `errno` value with which writing to `path` would fail, or 0.
int find_write_error(const fs::path& path) {
  std::error_code ignored_error;
  if (fs::is_directory(path, ignored_error)) {
    return EISDIR;
  }
  // An existing file is not opened, because the reader of a FIFO would see the end of its input.
  if (fs::exists(path, ignored_error)) {
    return access(path.c_str(), W_OK) == 0 ? 0 : errno;
  }
  if (!std::ofstream(path, std::ios::app)) {
    return errno;
  }
  fs::remove(resolve_path(path));
  return 0;
}

}  // namespace

void prepare_output_files(std::span<const fs::path> output_paths,
                          std::span<const fs::path> input_paths) {
  // All directories come first, because one output's directory may have another output's name.
  for (const fs::path& path : output_paths) {
    std::error_code ignored_error;  // `find_write_error` reports the cause.
    fs::create_directories(path.parent_path(), ignored_error);
  }
  std::vector<fs::path> used_paths(input_paths.begin(), input_paths.end());
  for (const fs::path& path : output_paths) {
    if (path.empty()) {
      continue;
    }
    for (const fs::path& used_path : used_paths) {
      if (!used_path.empty() && would_replace(path, used_path)) {
        throw InputError(fmt::format("cannot write {}: this command already uses that file as {}",
                                     path.string(), used_path.string()));
      }
    }
    if (const int error_number = find_write_error(path); error_number != 0) {
      throw InputError(fmt::format("cannot write {}: {}", path.string(),
                                   std::generic_category().message(error_number)));
    }
    used_paths.push_back(path);
  }
}

OutputTransaction::~OutputTransaction() {
  for (const StagedFile& file : files_) {
    std::error_code ignored_error;
    fs::remove(file.temporary_path, ignored_error);
  }
}

void OutputTransaction::stage_file(const fs::path& path,
                                   const std::function<void(std::ostream&)>& write) {
  std::error_code ignored_error;
  const fs::file_status status = fs::status(path, ignored_error);
  const fs::path target_path = resolve_path(path);
  // A link in /proc/self/fd can lead to a regular file that has no name.
  const bool is_replaceable =
      fs::is_regular_file(status) && fs::equivalent(path, target_path, ignored_error);
  fs::path written_path = path;
  if (is_replaceable || !fs::exists(status)) {
    std::random_device random;
    written_path = target_path.parent_path() /
                   fmt::format("ridgeline-{:08x}{:08x}.partial", random(), random());
    files_.push_back({written_path, target_path});
  }
  std::ofstream stream(written_path, std::ios::binary);
  if (stream) {
    if (is_replaceable) {
      fs::permissions(written_path, status.permissions(), ignored_error);
    }
    write(stream);
    stream.close();
  }
  if (!stream) {
    throw std::system_error(errno, std::generic_category(), "cannot write " + path.string());
  }
}

void OutputTransaction::commit_files() {
  if (files_.size() > 1) {
    fs::remove(files_.back().target_path);
  }
  for (const StagedFile& file : files_) {
    fs::rename(file.temporary_path, file.target_path);
  }
  files_.clear();
}

}  // namespace ridgeline
