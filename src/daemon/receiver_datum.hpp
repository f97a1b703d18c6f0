#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace ridgeline {

/// The geodetic datum that a receiver states. gpsd passes positions on without converting them, and
/// its reports mostly omit the datum of a DTM or PGRMM sentence.
class ReceiverDatum {
 public:
  /// Ignores a line that is not a DTM or PGRMM sentence with a datum.
  void add_sentence(std::string_view line);
  /// Call for each fix, with the datum of gpsd's report or an empty `name`.
  void add_report(std::int64_t unix_s, std::string_view name);
  /// Returns a bound on the positions' offset from WGS 84, or nothing if that is unknown.
  [[nodiscard]] std::optional<double> find_offset_m() const;
  [[nodiscard]] const std::string& get_name() const { return name_; }

 private:
  void set_datum(std::string_view name, std::optional<double> offset_m);

  std::string name_;
  std::optional<double> offset_m_;
  /// The number of seconds with a fix for which the datum still applies.
  int remaining_second_count_ = 0;
  std::int64_t last_unix_s_ = 0;
};

}  // namespace ridgeline
