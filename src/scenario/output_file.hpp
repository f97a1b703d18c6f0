#pragma once

#include <filesystem>
#include <functional>
#include <ostream>
#include <span>
#include <vector>

namespace ridgeline {

/// Checks all outputs of a command before it does any work, and creates their directories. Throws
/// `InputError` if an output cannot be written, or would replace another output, one of
/// `input_paths` or a file below one. Existing files are unchanged. Empty paths are ignored.
void prepare_output_files(std::span<const std::filesystem::path> output_paths,
                          std::span<const std::filesystem::path> input_paths);

/// Replaces files that belong together. Until `commit_files`, existing regular files are unchanged.
/// A symbolic link is followed, and a FIFO or a device is written directly. Failures throw
/// `std::system_error`.
class OutputTransaction {
 public:
  OutputTransaction() = default;
  OutputTransaction(const OutputTransaction&) = delete;
  OutputTransaction& operator=(const OutputTransaction&) = delete;
  ~OutputTransaction();

  /// Calls `write` on a temporary file that will replace `path`.
  void stage_file(const std::filesystem::path& path,
                  const std::function<void(std::ostream&)>& write);
  /// The file that was staged last is absent while the others are replaced, so it should be the one
  /// that refers to them.
  void commit_files();

 private:
  struct StagedFile {
    std::filesystem::path temporary_path;
    std::filesystem::path target_path;
  };

  std::vector<StagedFile> files_;
};

}  // namespace ridgeline
