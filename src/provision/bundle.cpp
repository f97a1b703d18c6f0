#include "provision/bundle.hpp"

#include <fmt/format.h>
#include <zlib.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "daemon/key_file.hpp"
#include "scenario/input_error.hpp"
#include "scenario/key_format.hpp"
#include "scenario/text_file.hpp"

namespace ridgeline {
namespace {

constexpr int format_version = 1;
constexpr std::string_view bundle_type = "ridgeline-bundle";
constexpr std::string_view roster_type = "ridgeline-roster";
constexpr std::string_view command_prefix = "ridgeline-command-v1:";
constexpr std::string_view change_prefix = "ridgeline-change-v1:";
constexpr std::size_t max_file_size_mib = 256;
/// The geodata reader refuses a file that has a key within this prefix.
constexpr std::size_t max_header_bytes = max_key_file_bytes;

/// The fields of a file's first line, before they are authenticated.
struct Header {
  std::string type;
  int version = 0;
  std::size_t revision = 0;
  RadioId radio_id = 0;
};

Header parse_header(std::string_view text) {
  Header header;
  std::istringstream stream{std::string(text.substr(0, max_header_bytes))};
  std::string label;
  stream >> header.type >> header.version >> label >> header.revision >> label >> header.radio_id;
  return header;
}

Header read_header(const std::filesystem::path& path) {
  std::string text(max_header_bytes, '\0');
  // Reading a pipe would consume a scenario.
  if (std::error_code error; std::filesystem::is_regular_file(path, error)) {
    std::ifstream(path, std::ios::binary).read(text.data(), std::ssize(text));
  }
  return parse_header(text);
}

std::string append_tag(const std::string& fields, const IncidentKey& key,
                       const std::string& context) {
  return fmt::format("{} tag {}\n", fields, compute_keyed_digest(key, fields + context));
}

std::string compute_record_digest(const IncidentKey& key, const std::string& bytes) {
  return compute_keyed_digest(key, "ridgeline record " + bytes);
}

std::string format_roster_line(const IncidentKey& key, const SealedRecord& record) {
  return append_tag(fmt::format("{} {} revision {}", roster_type, format_version, record.revision),
                    key, record.digest);
}

/// A damaged line gives values that `format_bundle_header` does not turn into the same line.
ScheduledKey parse_key_change(const std::string& line) {
  ScheduledKey change;
  std::string key_text;
  std::istringstream(line.substr(change_prefix.size())) >> change.time_s >> key_text;
  change.key = parse_key(key_text).value_or(IncidentKey{});
  return change;
}

/// Returns the header of a file that should have `type`.
Header check_header(const std::filesystem::path& path, std::string_view content,
                    std::string_view type) {
  Header header = parse_header(content);
  if (header.type != type) {
    throw InputError(fmt::format("{}: expected a {} from `ridgeline provision`{}", path.string(),
                                 type == bundle_type ? "bundle" : "roster file",
                                 header.type == bundle_type
                                     ? ", but this is a bundle, which holds the key"
                                 : header.type == roster_type ? ", but this is the roster file"
                                                              : ""));
  }
  if (header.version > format_version) {
    throw InputError(
        fmt::format("{}: the file has version {}, but this release reads only {}; upgrade it",
                    path.string(), header.version, format_version));
  }
  return header;
}

/// Removes the first line from `text`, and returns it.
std::string extract_line(std::string& text) {
  std::string line = text.substr(0, text.substr(0, max_header_bytes).find('\n') + 1);
  text.erase(0, line.size());
  return line;
}

}  // namespace

SealedRecord seal_record(const IncidentRecord& record, const IncidentKey& key) {
  const std::string plain = encode_record(record);
  uLongf size = compressBound(plain.size());
  std::string compressed(size, '\0');
  if (compress(reinterpret_cast<Bytef*>(compressed.data()), &size,
               reinterpret_cast<const Bytef*>(plain.data()), plain.size()) != Z_OK) {
    throw std::runtime_error("cannot compress the incident's record");
  }
  const std::string bytes = fmt::format("{}\n{}", plain.size(), compressed.substr(0, size));
  return {record.get_revision(), bytes, compute_record_digest(key, bytes)};
}

IncidentRecord unseal_record(const SealedRecord& sealed) {
  std::string compressed = sealed.bytes;
  uLongf size = std::stoul(extract_line(compressed));
  std::string plain(size, '\0');
  if (uncompress(reinterpret_cast<Bytef*>(plain.data()), &size,
                 reinterpret_cast<const Bytef*>(compressed.data()), compressed.size()) != Z_OK) {
    throw std::runtime_error("cannot decompress the incident's record");
  }
  return decode_record(plain);
}

std::string format_bundle_header(RadioId radio_id, const IncidentKeys& keys,
                                 const SealedRecord& record,
                                 const std::optional<CommandSecret>& command_secret) {
  const std::string fields = fmt::format("{} {} revision {} radio {}", bundle_type, format_version,
                                         record.revision, radio_id);
  std::string optional_lines = keys.previous ? format_key(*keys.previous) : "";
  for (const ScheduledKey& change : keys.schedule.get_changes()) {
    optional_lines += fmt::format("{}{} {}", change_prefix, change.time_s, format_key(change.key));
  }
  if (command_secret) {
    optional_lines += fmt::format("{}{}\n", command_prefix, command_secret->get_text());
  }
  return append_tag(fields, keys.current, record.digest + optional_lines) +
         format_key(keys.current) + optional_lines;
}

std::string format_roster_header(const IncidentKeys& keys, const SealedRecord& record) {
  const auto changes = keys.schedule.get_changes();
  return format_roster_line(changes.empty() ? keys.current : changes.back().key, record);
}

bool is_bundle_file(const std::filesystem::path& path) {
  const std::string type = read_header(path).type;
  return path.extension() == ".bundle" || type == bundle_type || type == roster_type;
}

std::size_t read_bundle_revision(const std::filesystem::path& path) {
  return read_header(path).revision;
}

Bundle read_bundle(const std::filesystem::path& path) {
  std::string content = read_binary_file(path, max_file_size_mib);
  const Header header = check_header(path, content, bundle_type);
  std::string lines = extract_line(content);
  const auto extract_optional_line = [&](std::string_view prefix) {
    std::string line = content.starts_with(prefix) ? extract_line(content) : "";
    lines += line;
    return line;
  };
  const auto extract_key = [&] { return parse_key(extract_optional_line(key_prefix)); };
  IncidentKeys keys{extract_key().value_or(IncidentKey{}), extract_key()};
  while (content.starts_with(change_prefix) && keys.schedule.change_count < max_key_change_count) {
    const std::string line = extract_optional_line(change_prefix);
    keys.schedule.append_change(line.empty() ? ScheduledKey{} : parse_key_change(line));
  }
  const std::string secret_text =
      extract_optional_line(command_prefix).erase(0, command_prefix.size());
  Bundle bundle{header.radio_id,
                keys,
                {header.revision, content, compute_record_digest(keys.current, content)},
                CommandSecret::parse_text(secret_text)};
  if (lines != format_bundle_header(bundle.radio_id, keys, bundle.record, bundle.command_secret)) {
    throw InputError(fmt::format(
        "{}: the bundle is incomplete or has been altered; copy it again, as a binary file",
        path.string()));
  }
  return bundle;
}

RosterFile read_roster_file(const std::filesystem::path& path, const IncidentKeys& keys) {
  std::string content = read_binary_file(path, max_file_size_mib);
  const Header header = check_header(path, content, roster_type);
  const std::string first_line = extract_line(content);
  for (const IncidentKey& key : {keys.current, keys.previous.value_or(keys.current)}) {
    const SealedRecord record{header.revision, content, compute_record_digest(key, content)};
    const auto has_key = [&](const ScheduledKey& change) {
      return first_line == format_roster_line(change.key, record);
    };
    if (first_line == format_roster_line(key, record) ||
        std::ranges::any_of(keys.schedule.get_changes(), has_key)) {
      return {record,
              keys.schedule.change_count == 0 || first_line == format_roster_header(keys, record)};
    }
  }
  throw InputError(
      fmt::format("{}: the roster file is incomplete, has been altered, or is under another key; "
                  "after a key change, a radio needs its new bundle and the new roster file",
                  path.string()));
}

bool is_sealed_with(const SealedRecord& record, const IncidentKey& key) {
  return record.digest == compute_record_digest(key, record.bytes);
}

std::filesystem::path get_default_state_directory(const std::filesystem::path& path,
                                                  const IncidentRecord& record, RadioId radio_id) {
  return path.parent_path() /
         fmt::format("state-{}-{:04}", record.settings_digest.substr(0, 8), radio_id);
}

}  // namespace ridgeline
