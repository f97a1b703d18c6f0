#include "daemon/durable_file.hpp"

#include <fcntl.h>

#include <cstdio>

#include "daemon/file_descriptor.hpp"

namespace ridgeline {

void replace_file_durably(const std::filesystem::path& path, std::string_view content) {
  const std::string new_path = path.string() + ".new";
  const FileDescriptor file(open(new_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  if (!file.is_open() ||
      dprintf(file.get(), "%.*s", static_cast<int>(content.size()), content.data()) < 0 ||
      fsync(file.get()) != 0 || std::rename(new_path.c_str(), path.c_str()) != 0) {
    const int error_number = errno;
    unlink(new_path.c_str());
    throw std::system_error(error_number, std::generic_category(), "cannot write " + path.string());
  }
  sync_directory(path.parent_path());
}

void sync_directory(const std::filesystem::path& directory) {
  const FileDescriptor file(open(directory.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open() || fsync(file.get()) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot sync " + directory.string());
  }
}

}  // namespace ridgeline
