// The C library's headers would otherwise rename or inline the functions that this file defines.
#undef _FORTIFY_SOURCE
#undef _FILE_OFFSET_BITS

#include "geodata_reader/file_filter.hpp"

#include <cpl_string.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <ogr_srs_api.h>

#include <algorithm>
#include <mutex>
#include <set>

#include "scenario/key_format.hpp"
#include "scenario/text_file.hpp"

namespace ridgeline {
namespace {

namespace fs = std::filesystem;

/// Resolves the directories of `path`. The file itself may be a symbolic link.
fs::path resolve_directory(const fs::path& path) {
  std::error_code error;
  return fs::canonical(fs::absolute(path, error).parent_path(), error) / path.filename();
}

bool is_key_file(const fs::path& path) {
  std::string text(max_key_file_bytes, '\0');
  std::ifstream(path, std::ios::binary).read(text.data(), std::ssize(text));
  return to_lowercase(text).find(key_prefix) != std::string::npos;
}

bool is_within(const fs::path& path, const std::set<fs::path>& directories) {
  return std::ranges::any_of(directories, [&](const fs::path& directory) {
    return path.native().starts_with((directory / "").native());
  });
}

struct FileFilter {
  [[nodiscard]] bool is_allowed(const fs::path& path) const {
    for (fs::path stem = path;; stem.replace_extension()) {
      if (stems.contains(stem.parent_path() / to_lowercase(stem.filename().native()))) {
        return true;
      }
      if (!stem.has_extension()) {
        break;
      }
    }
    return is_within(path, directories) || is_within(path, library_directories);
  }

  std::set<fs::path> directories;
  std::set<fs::path> library_directories;
  /// Paths without their extension, and with the file name in lower case.
  std::set<fs::path> stems;
  std::set<fs::path> opened_paths;
  fs::path denied_path;
  std::mutex mutex;
};

/// Null while the libraries initialize. Never deleted, because they also open files at exit.
FileFilter* filter = nullptr;

bool may_open_file(const char* name) {
  thread_local bool is_checking = false;
  std::error_code error;
  if (filter == nullptr || is_checking || fs::is_directory(name, error)) {
    return true;
  }
  const fs::path path = resolve_directory(name);
  const std::scoped_lock lock(filter->mutex);
  is_checking = true;
  const bool is_allowed = filter->is_allowed(path) && !is_key_file(path);
  is_checking = false;
  const bool does_exist = fs::exists(path, error);
  if (!is_allowed) {
    filter->denied_path = does_exist ? path : filter->denied_path;
    errno = does_exist ? EACCES : ENOENT;
  } else if (does_exist && !is_within(path, filter->library_directories)) {
    filter->opened_paths.insert(path);
  }
  return is_allowed;
}

int open_descriptor(const char* name, int flags) {
  return may_open_file(name) ? openat64(AT_FDCWD, name, flags, 0600) : -1;
}

FILE* open_stream(const char* name, const char* mode) {
  static const auto open_unchecked =
      reinterpret_cast<decltype(&fopen64)>(dlsym(RTLD_NEXT, "fopen64"));
  // GDAL would write caches beside the input, and save a VRT that was changed in memory.
  if (std::string_view(mode).find_first_of("wa+") != std::string_view::npos && filter != nullptr) {
    errno = EACCES;
    return nullptr;
  }
  return may_open_file(name) ? open_unchecked(name, mode) : nullptr;
}

}  // namespace

void restrict_file_access() {
  const CPLStringList projection_directories(OSRGetPROJSearchPaths());
  const char* gdal_data_path = CPLFindFile("gdal", "gdalvrt.xsd");
  filter = new FileFilter;
  for (int index = 0; index < projection_directories.size(); ++index) {
    allow_dataset(projection_directories[index]);
  }
  // GDAL also searches the current directory.
  if (gdal_data_path != nullptr && fs::path(gdal_data_path).is_absolute()) {
    allow_dataset(fs::path(gdal_data_path).parent_path());
  }
  filter->library_directories.swap(filter->directories);
}

void allow_dataset(const fs::path& path) {
  const std::scoped_lock lock(filter->mutex);
  const fs::path file_path = resolve_directory(path);
  if (std::error_code error; fs::is_directory(path, error)) {
    filter->directories.insert(fs::canonical(path));
  } else if (to_lowercase(path.extension().native()) == ".adf") {
    // Any file of an ArcInfo binary grid stands for its directory.
    filter->directories.insert(file_path.parent_path());
  } else {
    filter->stems.insert(file_path.parent_path() / to_lowercase(path.stem().native()));
  }
}

std::string format_opened_paths() {
  const std::scoped_lock lock(filter->mutex);
  std::string text;
  for (const fs::path& path : filter->opened_paths) {
    text += path.native() + '\0';
  }
  return text + '\0';
}

std::string describe_denied_file() {
  const std::scoped_lock lock(filter->mutex);
  return filter->denied_path.empty()
             ? ""
             : "; " + filter->denied_path.string() + " is not part of this input and was not read";
}

}  // namespace ridgeline

// These are all that GDAL and its format libraries use. `open` creates no file for a reader but
// SQLite's temporary ones, so the mode is fixed.
// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {
int open(const char* name, int flags, ...) { return ridgeline::open_descriptor(name, flags); }
int open64(const char* name, int flags, ...) { return ridgeline::open_descriptor(name, flags); }
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
int __open_2(const char* name, int flags) { return ridgeline::open_descriptor(name, flags); }
FILE* fopen(const char* name, const char* mode) { return ridgeline::open_stream(name, mode); }
FILE* fopen64(const char* name, const char* mode) { return ridgeline::open_stream(name, mode); }
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
