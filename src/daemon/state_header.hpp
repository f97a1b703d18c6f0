#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/core.hpp"

namespace ridgeline {

/// The text in the first page of a state file, for one radio.
class StateHeader {
 public:
  static constexpr int current_version = 4;
  /// The last version whose file has the storage itself, and not a log of it.
  static constexpr int last_in_place_version = 3;

  StateHeader(const Provisioning& provisioning, std::string_view protocol_name,
              std::span<const SettingValue> parameters);

  /// Returns this header with the protocol name and the `protocol.` parameters of `page`, if that
  /// is from a protocol with the same storage format. Such state is converted, not refused.
  [[nodiscard]] StateHeader adopt_protocol_fields(std::span<const std::uint8_t> page) const;
  [[nodiscard]] std::span<const SettingValue> get_parameters() const { return parameters_; }
  [[nodiscard]] bool has_same_parameters(const StateHeader& other) const {
    return format_parameter_fields() == other.format_parameter_fields();
  }

  [[nodiscard]] std::string format_text(int version = current_version) const;
  /// True if `page` has the fingerprint of this header's key.
  [[nodiscard]] bool has_same_key(std::span<const std::uint8_t> page) const;
  /// Returns the version, or `nullopt` for a corrupt header. Throws `InputError`, which names
  /// `path` and the field, if `page` is an intact header of an unknown version or with other
  /// values.
  [[nodiscard]] std::optional<int> check_page(const std::filesystem::path& path,
                                              std::span<const std::uint8_t> page) const;

 private:
  [[nodiscard]] std::string format_identity_fields() const;
  [[nodiscard]] std::string format_parameter_fields() const;

  std::string radio_fields_;
  std::string protocol_name_;
  std::vector<SettingValue> parameters_;
};

}  // namespace ridgeline
