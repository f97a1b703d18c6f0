#include "daemon/state_header.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <charconv>
#include <sstream>

#include "baselines/removed_options.hpp"
#include "link/datagram.hpp"
#include "scenario/input_error.hpp"

namespace ridgeline {
namespace {

constexpr std::string_view fingerprint_key = "key_fingerprint=";
constexpr std::string_view checksum_key = "checksum=";
/// Version 1 has its parameters in a second block, which its first release did not write.
constexpr std::size_t version_1_parameters_offset = 1024;

/// Returns the first 64 bits of the HMAC-SHA-256 of `text`, in hexadecimal.
std::string compute_digest(const IncidentKey& key, std::string_view text) {
  const DerivedKey digest = derive_key(key, text);
  return fmt::format("{:02x}", fmt::join(std::span(digest).first(8), ""));
}

/// The checksum uses the zero key, so that a wrong incident key differs from corruption.
std::string append_checksum(std::string_view fields) {
  return fmt::format("{}{}{}\n", fields, checksum_key, compute_digest({}, fields));
}

std::string format_version_field(int version) {
  return fmt::format("ridgeline_state_version={}\n", version);
}

/// Returns the text before the first zero byte.
std::string read_text(std::span<const std::uint8_t> bytes) {
  return {bytes.begin(), std::ranges::find(bytes, 0)};
}

bool has_valid_checksum(std::string_view header) {
  return header == append_checksum(header.substr(0, header.find(checksum_key)));
}

/// Returns the value of the field `name`, which is not the first one, or an empty string.
std::string_view find_field_value(std::string_view text, std::string_view name) {
  const std::string prefix = fmt::format("\n{}=", name);
  const std::size_t offset = text.find(prefix);
  text.remove_prefix(offset == std::string_view::npos ? text.size() : offset + prefix.size());
  return text.substr(0, text.find('\n'));
}

/// True for each name under which a release has run the protocol core.
bool has_core_storage(std::string_view protocol_name) {
  return protocol_name == "ridgeline" || protocol_name == "full-fix" ||
         is_removed_protocol(protocol_name);
}

/// Throws `InputError` with the first line in which the headers differ.
void check_header(const std::filesystem::path& path, const std::string& header,
                  const std::string& expected_header) {
  std::istringstream lines(header);
  std::istringstream expected_lines(expected_header);
  std::string line;
  for (std::string expected_line; std::getline(expected_lines, expected_line);) {
    if (!std::getline(lines, line) || line != expected_line) {
      throw InputError(fmt::format(
          "{}: the state has {}, but this radio has {}; {}use another --state-directory",
          path.string(), line, expected_line,
          line.starts_with(fingerprint_key)
              ? "check --key-file. To change the key, pass the state's key as "
                "--previous-key-file; for another incident, "
              : ""));
    }
  }
}

}  // namespace

StateHeader::StateHeader(const Provisioning& provisioning, std::string_view protocol_name,
                         std::span<const SettingValue> parameters)
    : radio_fields_(fmt::format(
          "{}{}\nincident_start_unix_s={}\nradio_id={}\nradio_count={}\n", fingerprint_key,
          compute_digest(provisioning.key, "ridgeline state fingerprint"),
          provisioning.incident_start_unix_s, provisioning.radio_id, provisioning.radio_count)),
      protocol_name_(protocol_name),
      parameters_(parameters.begin(), parameters.end()) {}

std::string StateHeader::format_identity_fields() const {
  return fmt::format("{}protocol={}\n", radio_fields_, protocol_name_);
}

std::string StateHeader::format_parameter_fields() const {
  std::string fields;
  for (const SettingValue& parameter : parameters_) {
    fields += fmt::format("{}={}\n", parameter.name, parameter.value);
  }
  return fields;
}

StateHeader StateHeader::adopt_protocol_fields(std::span<const std::uint8_t> page) const {
  StateHeader result = *this;
  std::string text = read_text(page);
  const std::string_view stored_name = find_field_value(text, "protocol");
  if (!has_core_storage(protocol_name_) || !has_core_storage(stored_name)) {
    return result;
  }
  result.protocol_name_ = stored_name;
  if (text.starts_with(format_version_field(1))) {
    text = read_text(page.subspan(version_1_parameters_offset));
  }
  for (SettingValue& parameter : result.parameters_) {
    if (parameter.name.starts_with("protocol.") && has_valid_checksum(text)) {
      const std::string_view value = find_field_value(text, parameter.name);
      // A missing field keeps this radio's value, and `check_page` then names it.
      std::from_chars(value.data(), value.data() + value.size(), parameter.value);
    }
  }
  return result;
}

std::string StateHeader::format_text(int version) const {
  return append_checksum(format_version_field(version) + format_identity_fields() +
                         format_parameter_fields());
}

bool StateHeader::has_same_key(std::span<const std::uint8_t> page) const {
  return read_text(page).find(radio_fields_.substr(0, radio_fields_.find('\n'))) !=
         std::string::npos;
}

std::optional<int> StateHeader::check_page(const std::filesystem::path& path,
                                           std::span<const std::uint8_t> page) const {
  const std::string header = read_text(page);
  if (!has_valid_checksum(header)) {
    return std::nullopt;
  }
  if (!header.starts_with(format_version_field(1))) {
    int version = 2;
    while (version < current_version && !header.starts_with(format_version_field(version))) {
      ++version;
    }
    check_header(path, header, format_text(version));
    return version;
  }
  check_header(path, header, append_checksum(format_version_field(1) + format_identity_fields()));
  const std::string parameter_fields = format_parameter_fields();
  // Of a damaged block, either the fields or their checksum must still show the same values.
  const std::string expected_block = append_checksum(parameter_fields);
  const auto bytes = page.subspan(version_1_parameters_offset);
  std::string block(bytes.begin(), bytes.end());
  block.erase(block.find_last_not_of('\0') + 1);
  const bool is_absent = expected_block.starts_with(block) || std::ranges::count(block, '=') < 2;
  if (!is_absent && !block.starts_with(parameter_fields) &&
      block.find(expected_block.substr(parameter_fields.size())) == std::string::npos) {
    check_header(path, read_text(bytes), expected_block);
  }
  if (is_absent && !block.starts_with(parameter_fields)) {
    spdlog::warn(
        "{}: the state does not list its origin; its positions are correct only if the scenario's "
        "is unchanged",
        path.string());
  }
  return 1;
}

}  // namespace ridgeline
