#pragma once

#include <toml++/toml.h>

#include <cmath>
#include <cstdint>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "scenario/input_error.hpp"

namespace ridgeline {

/// Inclusive bounds of a numeric key.
struct ValueRange {
  double min = 0;
  double max = 0;
};

/// Reads typed values from one TOML table. Each error is an `InputError` that names the file, the
/// line, the key and the value. A `read_` method leaves its output unchanged for an absent key.
class TableReader {
 public:
  /// `name` is the table's dotted path, which is empty for the root.
  TableReader(const toml::table& table, std::string name)
      : table_(&table), name_(std::move(name)) {}

  template <typename Number>
  void read_number(std::string_view key, Number& value, ValueRange range) {
    if (const toml::node* node = find_node(key)) {
      const double number = get_number(key, *node, range, std::is_integral_v<Number>);
      value = node->is_integer() ? static_cast<Number>(node->as_integer()->get())
                                 : static_cast<Number>(number);
    }
  }

  void read_boolean(std::string_view key, bool& value);

  /// Reads a string that equals one of `names`, which are in the order of the enumerators.
  template <typename Enum>
  void read_choice(std::string_view key, Enum& value, std::span<const std::string_view> names) {
    if (find_node(key) != nullptr) {
      value = static_cast<Enum>(get_choice_index(key, names));
    }
  }

  /// Returns the result of `read`, and reports its `InputError` as an error of `key`.
  template <typename Read>
  auto read_for_key(std::string_view key, Read read) const {
    try {
      return read();
    } catch (const InputError& error) {
      throw_key_error(key, error.what());
    }
  }

  /// Returns the elements of a non-empty array. A single number counts as an array of one.
  std::optional<std::vector<double>> find_numbers(std::string_view key, ValueRange range,
                                                  bool is_integer);
  std::optional<std::string> find_string(std::string_view key);
  std::optional<TableReader> find_table(std::string_view key);
  /// Returns the elements of an array of tables, or none for an absent key.
  std::vector<TableReader> find_tables(std::string_view key);
  /// Records `key` as known, and returns its value or null.
  const toml::node* find_node(std::string_view key);

  [[nodiscard]] std::vector<std::string> get_keys() const;
  /// Returns `file:line` of the key or else of the table, or the override that set the key.
  [[nodiscard]] std::string get_location(std::string_view key) const;
  void require_key(std::string_view key) const;
  /// Throws for a key that no `read_` or `find_` call has named.
  void reject_unknown_keys() const;
  [[noreturn]] void throw_key_error(std::string_view key, std::string_view cause) const;

 private:
  [[nodiscard]] double get_number(std::string_view key, const toml::node& node, ValueRange range,
                                  bool is_integer) const;
  [[nodiscard]] std::size_t get_choice_index(std::string_view key,
                                             std::span<const std::string_view> names) const;
  [[nodiscard]] std::string get_dotted_key(std::string_view key) const;

  const toml::table* table_;
  std::string name_;
  std::set<std::string, std::less<>> known_keys_;
};

/// Parses a TOML file and applies overrides of the form `table.key=value`. Throws `InputError`.
toml::table parse_toml_file(const std::string& path, const std::vector<std::string>& overrides);

}  // namespace ridgeline
