#include "daemon/key_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <charconv>
#include <fstream>
#include <regex>
#include <string>

#include "daemon/file_descriptor.hpp"
#include "scenario/input_error.hpp"
#include "scenario/key_format.hpp"

namespace ridgeline {

std::string format_key(const IncidentKey& key) {
  return fmt::format("{}{:02x}\n", key_prefix, fmt::join(key, ""));
}

std::optional<IncidentKey> parse_key(const std::string& text) {
  const std::regex pattern(fmt::format("(?:\xEF\xBB\xBF)?\\s*{}([0-9a-f]{{32}})\\s*", key_prefix),
                           std::regex::icase);
  std::smatch match;
  if (!std::regex_match(text, match, pattern)) {
    return std::nullopt;
  }
  IncidentKey key{};
  const char* digits = text.data() + match.position(1);
  for (std::uint8_t& byte : key) {
    digits = std::from_chars(digits, digits + 2, byte, 16).ptr;
  }
  return key;
}

void warn_if_key_is_exposed(const std::filesystem::path& path) {
  // Refusing the file would keep a radio off the air, and would not make the key secret again.
  if (const auto status = std::filesystem::status(path);
      is_regular_file(status) && (status.permissions() & std::filesystem::perms::others_read) !=
                                     std::filesystem::perms::none) {
    // The default logger still writes to standard output, whose first line programs parse.
    spdlog::logger("key", std::make_shared<spdlog::sinks::stderr_sink_mt>())
        .warn("{}: all users can read the key file; restrict it with `chmod 600`", path.string());
  }
}

IncidentKey generate_key() {
  IncidentKey key{};
  if (getentropy(key.data(), key.size()) != 0) {
    throw std::system_error(errno, std::generic_category(), "getentropy");
  }
  return key;
}

void create_key_file(const std::filesystem::path& path) {
  const IncidentKey key = generate_key();
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file.is_open()) {
    throw InputError(
        fmt::format("{}: cannot create the key file: {}", path.string(), get_errno_message()));
  }
  const std::string text = format_key(key);
  if (write(file.get(), text.data(), text.size()) != std::ssize(text) || fsync(file.get()) != 0) {
    const std::string cause = get_errno_message();
    std::filesystem::remove(path);
    throw InputError(fmt::format("{}: cannot write the key file: {}", path.string(), cause));
  }
}

IncidentKey read_key_file(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  if (!file) {
    // A key that was passed in place of a path must not reach the log.
    const bool resembles_key = std::regex_search(path.string(), std::regex("[0-9a-fA-F]{32}"));
    throw InputError(fmt::format("{}: cannot open the key file: {}",
                                 resembles_key ? "--key-file" : path.string(),
                                 get_errno_message()));
  }
  std::string text(max_key_file_bytes, '\0');
  file.read(text.data(), std::ssize(text));
  text.resize(static_cast<std::size_t>(file.gcount()));

  const std::optional<IncidentKey> key = parse_key(text);
  if (!key) {
    throw InputError(fmt::format(
        "{}: not a key file: expected `{}` and 32 hexadecimal digits, as `ridgeline keygen` writes",
        path.string(), key_prefix));
  }
  warn_if_key_is_exposed(path);
  return *key;
}

}  // namespace ridgeline
