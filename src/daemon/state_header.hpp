#pragma once

#include <cstdint>
#include <filesystem>
#include <span>
#include <string>
#include <string_view>

#include "protocol/core.hpp"

namespace ridgeline {

/// The text in the first page of a state file, for one radio.
class StateHeader {
 public:
  enum class Version : std::uint8_t { corrupt, outdated, current };

  StateHeader(const Provisioning& provisioning, std::string_view protocol_name,
              std::span<const SettingValue> parameters);

  [[nodiscard]] std::string format_text() const;
  /// True if `page` has the fingerprint of this header's key.
  [[nodiscard]] bool has_same_key(std::span<const std::uint8_t> page) const;
  /// Throws `InputError`, which names `path` and the field, if `page` is an intact header of an
  /// unknown version or with other values.
  [[nodiscard]] Version check_page(const std::filesystem::path& path,
                                   std::span<const std::uint8_t> page) const;

 private:
  std::string identity_fields_;
  std::string parameter_fields_;
};

}  // namespace ridgeline
