#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

namespace ridgeline {

/// What a request must present to act as command: 80 random bits, which a radio never sends.
/// In its text, case, hyphens and white space do not matter.
class CommandSecret {
 public:
  static CommandSecret generate_secret();
  static std::optional<CommandSecret> parse_text(std::string_view text);
  /// Throws `InputError` if `path` is no such file. No message quotes the file's content.
  static CommandSecret read_file(const std::filesystem::path& path);
  /// Unless `path` exists, first writes a new secret to it, readable only by its owner.
  static CommandSecret read_or_create_file(const std::filesystem::path& path);

  /// Returns five groups of four hexadecimal digits.
  [[nodiscard]] const std::string& get_text() const { return text_; }
  /// Takes constant time.
  bool operator==(const CommandSecret& other) const;

 private:
  explicit CommandSecret(std::string text) : text_(std::move(text)) {}

  std::string text_;
};

}  // namespace ridgeline
