#pragma once

#include <chrono>
#include <condition_variable>
#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "scenario/zone.hpp"
#include "zones/zone_shape.hpp"

namespace ridgeline {

/// A zone with its form in the incident's plane.
struct ProjectedZone {
  /// Throws `InputError`.
  ProjectedZone(Zone geodetic_zone, GeodeticPosition origin);

  Zone zone;
  std::vector<PlanePolygon> polygons_m;
  std::shared_ptr<const ZoneShape> shape;
  /// It comes from the scenario, and cannot be changed.
  bool is_provisioned = false;
};

using ZonePointer = std::shared_ptr<const ProjectedZone>;

struct ZoneList {
  /// Increases with each change of `zones`.
  std::uint64_t revision = 0;
  /// By ID.
  std::map<std::string, ZonePointer> zones;
  /// Why a stored zone is missing, or why a change is not stored.
  std::vector<std::string> problems;
};

/// A radio's zones. A change applies at once, and a detached thread stores it as one file for each
/// zone, so that a failing disk blocks no caller. Thread-safe, and must be owned by a `shared_ptr`.
class ZoneStore : public std::enable_shared_from_this<ZoneStore> {
 public:
  ZoneStore(std::filesystem::path directory, GeodeticPosition origin,
            const std::vector<Zone>& provisioned_zones);

  [[nodiscard]] GeodeticPosition get_origin() const { return origin_; }
  [[nodiscard]] ZoneList list_zones() const;
  /// Adds or replaces a zone. Throws `InputError` for a provisioned zone or at a limit.
  void set_zone(const ZonePointer& zone);
  /// Also removes an unreadable file. Returns false for an unknown `id`, and throws `InputError`
  /// for a provisioned zone.
  bool remove_zone(const std::string& id);
  /// Reads the directory unless that has succeeded before, and stores the pending changes. Returns
  /// true if both have succeeded within `timeout`.
  bool sync_zones(std::chrono::milliseconds timeout);

 private:
  // The next two functions need `mutex_` locked.
  void check_changeable(const std::string& id) const;
  void insert_zone(const ZonePointer& zone);
  void run_sync();
  void read_directory();
  void read_file(const std::filesystem::path& path);
  void write_file(const std::string& id, const ZonePointer& zone) const;

  const std::filesystem::path directory_;
  const GeodeticPosition origin_;
  mutable std::mutex mutex_;
  std::condition_variable sync_end_;
  std::map<std::string, ZonePointer> zones_;
  std::uint64_t revision_ = 0;
  /// By ID, the revision of each change that is not stored yet.
  std::map<std::string, std::uint64_t> pending_revisions_;
  /// By ID, why a file was not loaded.
  std::map<std::string, std::string> file_errors_;
  std::string sync_error_;
  bool has_read_directory_ = false;
  /// Set while the detached thread runs.
  std::optional<std::chrono::steady_clock::time_point> sync_start_;
};

}  // namespace ridgeline
