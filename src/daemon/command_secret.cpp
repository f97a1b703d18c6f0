#include "daemon/command_secret.hpp"

#include <fmt/format.h>
#include <unistd.h>
extern "C" {
#include <mbedtls/constant_time.h>
}

#include <array>
#include <cstdint>

#include "daemon/durable_file.hpp"
#include "daemon/key_file.hpp"
#include "scenario/input_error.hpp"
#include "scenario/text_file.hpp"

namespace ridgeline {
namespace {

constexpr std::size_t group_count = 5;
constexpr std::size_t group_size = 4;

}  // namespace

CommandSecret CommandSecret::generate_secret() {
  std::array<std::uint16_t, group_count> groups{};
  if (getentropy(groups.data(), sizeof(groups)) != 0) {
    throw std::system_error(errno, std::generic_category(), "getentropy");
  }
  return CommandSecret(fmt::format("{:04x}", fmt::join(groups, "-")));
}

std::optional<CommandSecret> CommandSecret::parse_text(std::string_view text) {
  std::string digits = normalize_name(text);
  if (digits.size() != group_count * group_size ||
      digits.find_first_not_of("0123456789abcdef") != std::string::npos) {
    return std::nullopt;
  }
  for (std::size_t group = group_count - 1; group > 0; --group) {
    digits.insert(group * group_size, 1, '-');
  }
  return CommandSecret(digits);
}

CommandSecret CommandSecret::read_file(const std::filesystem::path& path) {
  const std::optional<CommandSecret> secret = parse_text(read_text_file(path, /*max_size_mib=*/1));
  if (!secret) {
    throw InputError(fmt::format("{}: not a command secret: expected {} hexadecimal digits",
                                 path.string(), group_count * group_size));
  }
  warn_if_key_is_exposed(path);
  return *secret;
}

CommandSecret CommandSecret::read_or_create_file(const std::filesystem::path& path) try {
  // The log would show the name of the new file.
  if (parse_text(path.native())) {
    throw InputError("--command-secret-file takes the name of a file, not the secret");
  }
  if (!std::filesystem::exists(path)) {
    replace_file_durably(std::filesystem::absolute(path), generate_secret().text_ + '\n');
  }
  return read_file(path);
} catch (const std::system_error& error) {
  throw InputError(fmt::format("cannot create the command secret: {}", error.what()));
}

bool CommandSecret::operator==(const CommandSecret& other) const {
  return mbedtls_ct_memcmp(text_.data(), other.text_.data(), text_.size()) == 0;
}

}  // namespace ridgeline
