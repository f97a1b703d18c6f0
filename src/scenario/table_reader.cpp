#include "scenario/table_reader.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "scenario/input_error.hpp"
#include "scenario/text_file.hpp"

namespace ridgeline {
namespace {

constexpr std::size_t max_file_size_mib = 16;
constexpr std::string_view override_source_prefix = "override ";

std::string format_location(const toml::source_region& source) {
  if (!source.path) {
    return "override";
  }
  return source.path->starts_with(override_source_prefix)
             ? *source.path
             : fmt::format("{}:{}", *source.path, source.begin.line);
}

std::string format_value(const toml::node& node) {
  if (const auto* text = node.as_string()) {
    return quote_text(text->get());
  }
  if (const auto* number = node.as_floating_point()) {
    return fmt::format("{}", number->get());
  }
  if (!node.is_value()) {
    return node.is_array() ? "[...]" : "{...}";
  }
  std::ostringstream stream;
  stream << toml::node_view(node);
  return stream.str();
}

/// Returns a table whose key `value` holds `text` as a TOML value, or else as a string.
toml::table parse_override_value(std::string_view text, const std::string& source) {
  try {
    return toml::parse(fmt::format("value = {}", text), source);
  } catch (const toml::parse_error&) {
    std::ostringstream document;
    document << toml::table{{"value", text}};
    return toml::parse(document.str(), source);
  }
}

/// Returns the table at `key`, which is created if absent, or the array element with that index.
toml::node* find_or_create_child(toml::node& parent, std::string_view key) {
  if (toml::table* table = parent.as_table()) {
    return &table->emplace<toml::table>(key).first->second;
  }
  const auto index = parse_number(key);
  toml::array* array = parent.as_array();
  if (array == nullptr || !index || *index < 0 || *index >= static_cast<double>(array->size())) {
    return nullptr;
  }
  return array->get(static_cast<std::size_t>(*index));
}

void apply_override(toml::table& root, std::string_view assignment) {
  const std::string source = std::string(override_source_prefix) + quote_text(assignment);
  const std::size_t equals_index = assignment.find('=');
  if (equals_index == std::string_view::npos || !is_valid_utf8(assignment)) {
    throw InputError(fmt::format("{}: expected KEY=VALUE, such as channel.loss=0.3", source));
  }
  std::string_view key = trim_whitespace(assignment.substr(0, equals_index));
  toml::node* parent = &root;
  for (std::size_t dot_index = key.find('.');
       parent != nullptr && dot_index != std::string_view::npos; dot_index = key.find('.')) {
    parent = find_or_create_child(*parent, key.substr(0, dot_index));
    key.remove_prefix(dot_index + 1);
  }
  if (parent == nullptr || !parent->is_table()) {
    throw InputError(fmt::format("{}: the scenario has no such table", source));
  }
  toml::table document =
      parse_override_value(trim_whitespace(assignment.substr(equals_index + 1)), source);
  parent->as_table()->insert_or_assign(key, std::move(*document.get("value")));
}

}  // namespace

toml::table parse_toml_file(const std::string& path, const std::vector<std::string>& overrides) {
  toml::table root;
  try {
    root = toml::parse(read_text_file(path, max_file_size_mib), path);
  } catch (const toml::parse_error& error) {
    throw InputError(fmt::format("{}:{}: invalid TOML: {}", path, error.source().begin.line,
                                 error.description()));
  }
  for (const std::string& assignment : overrides) {
    apply_override(root, assignment);
  }
  return root;
}

const toml::node* TableReader::find_node(std::string_view key) {
  known_keys_.emplace(key);
  return table_->get(key);
}

double TableReader::get_number(std::string_view key, const toml::node& node, ValueRange range,
                               bool is_integer) const {
  const double value = node.is_integer() ? static_cast<double>(node.as_integer()->get())
                                         : node.value_exact<double>().value_or(std::nan(""));
  if (!(value >= range.min && value <= range.max) || (is_integer && value != std::floor(value))) {
    const std::string element =
        table_->get(key) == &node ? "" : fmt::format(", found {}", format_value(node));
    throw_key_error(
        key, fmt::format("expected {} from {} to {}{}", is_integer ? "an integer" : "a number",
                         range.min, range.max, element));
  }
  return value;
}

std::size_t TableReader::get_choice_index(std::string_view key,
                                          std::span<const std::string_view> names) const {
  const auto name =
      std::find(names.begin(), names.end(), to_lowercase((*table_)[key].value_or("")));
  if (name == names.end()) {
    throw_key_error(key, fmt::format("expected one of {}", fmt::join(names, ", ")));
  }
  return static_cast<std::size_t>(name - names.begin());
}

std::optional<std::vector<double>> TableReader::find_numbers(std::string_view key, ValueRange range,
                                                             bool is_integer) {
  const toml::node* node = find_node(key);
  if (node == nullptr) {
    return std::nullopt;
  }
  if (!node->is_array()) {
    return std::vector{get_number(key, *node, range, is_integer)};
  }
  std::vector<double> numbers;
  for (const toml::node& element : *node->as_array()) {
    numbers.push_back(get_number(key, element, range, is_integer));
  }
  if (numbers.empty()) {
    throw_key_error(key, "expected at least one element");
  }
  return numbers;
}

void TableReader::read_boolean(std::string_view key, bool& value) {
  if (const toml::node* node = find_node(key)) {
    if (!node->is_boolean()) {
      throw_key_error(key, "expected true or false");
    }
    value = node->as_boolean()->get();
  }
}

std::optional<std::string> TableReader::find_string(std::string_view key) {
  const toml::node* node = find_node(key);
  if (node != nullptr && !node->is_string()) {
    throw_key_error(key, "expected a string");
  }
  return node == nullptr ? std::nullopt : node->value<std::string>();
}

std::optional<TableReader> TableReader::find_table(std::string_view key) {
  const toml::node* node = find_node(key);
  if (node == nullptr) {
    return std::nullopt;
  }
  if (!node->is_table()) {
    throw_key_error(key, fmt::format("expected a table, written [{}]", key));
  }
  return TableReader(*node->as_table(), get_dotted_key(key));
}

std::vector<TableReader> TableReader::find_tables(std::string_view key) {
  const toml::node* node = find_node(key);
  std::vector<TableReader> tables;
  if (node == nullptr || (node->is_array() && node->as_array()->empty())) {
    return tables;
  }
  if (!node->is_array_of_tables()) {
    throw_key_error(key, fmt::format("expected an array of tables, each written [[{}]]", key));
  }
  for (const toml::node& element : *node->as_array()) {
    tables.emplace_back(*element.as_table(), get_dotted_key(key));
  }
  return tables;
}

std::vector<std::string> TableReader::get_keys() const {
  std::vector<std::string> keys;
  for (const auto& entry : *table_) {
    keys.emplace_back(entry.first.str());
  }
  return keys;
}

std::string TableReader::get_dotted_key(std::string_view key) const {
  return name_.empty() ? std::string(key) : fmt::format("{}.{}", name_, key);
}

std::string TableReader::get_location(std::string_view key) const {
  const toml::node* node = table_->get(key);
  return format_location(node == nullptr ? table_->source() : node->source());
}

void TableReader::require_key(std::string_view key) const {
  if (!table_->contains(key)) {
    throw_key_error(key, "this key is required");
  }
}

void TableReader::reject_unknown_keys() const {
  for (const std::string& key : get_keys()) {
    if (!known_keys_.contains(key)) {
      throw_key_error(key,
                      fmt::format("unknown key; expected one of {}", fmt::join(known_keys_, ", ")));
    }
  }
}

void TableReader::throw_key_error(std::string_view key, std::string_view cause) const {
  const toml::node* node = table_->get(key);
  const bool has_value = node != nullptr && !node->is_table();
  throw InputError(fmt::format("{}: {}{}: {}", get_location(key),
                               to_single_line(get_dotted_key(key)),
                               has_value ? " = " + format_value(*node) : "", cause));
}

}  // namespace ridgeline
