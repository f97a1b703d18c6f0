#include "daemon/zone_store.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "daemon/detached_task.hpp"
#include "daemon/durable_file.hpp"
#include "scenario/input_error.hpp"
#include "scenario/text_file.hpp"

namespace ridgeline {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view file_extension = ".geojson";
constexpr int file_version = 1;
constexpr std::size_t max_file_size_mib = 16;
constexpr std::chrono::seconds slow_sync_duration(2);

}  // namespace

ProjectedZone::ProjectedZone(Zone geodetic_zone, GeodeticPosition origin)
    : zone(std::move(geodetic_zone)),
      polygons_m(project_polygons(zone.polygons, origin)),
      shape(std::make_shared<ZoneShape>(polygons_m)) {}

ZoneStore::ZoneStore(fs::path directory, GeodeticPosition origin,
                     const std::vector<Zone>& provisioned_zones)
    : directory_(std::move(directory)), origin_(origin) {
  for (const Zone& zone : provisioned_zones) {
    const auto projected = std::make_shared<ProjectedZone>(zone, origin);
    projected->is_provisioned = true;
    insert_zone(projected);
  }
}

ZoneList ZoneStore::list_zones() const {
  const std::scoped_lock lock(mutex_);
  ZoneList list{revision_, zones_, {}};
  for (const auto& [id, error] : file_errors_) {
    list.problems.push_back(fmt::format("the stored zone {} is not shown: {}", id, error));
  }
  const bool is_slow =
      sync_start_ && std::chrono::steady_clock::now() - *sync_start_ >= slow_sync_duration;
  const std::string cause = is_slow ? "the disk does not respond" : sync_error_;
  if (!has_read_directory_) {
    list.problems.push_back("the stored zones are not read yet: " + cause);
  }
  if (!pending_revisions_.empty() && !cause.empty()) {
    list.problems.push_back("a restart would undo the last changes to zones: " + cause);
  }
  return list;
}

void ZoneStore::set_zone(const ZonePointer& zone) {
  const std::scoped_lock lock(mutex_);
  insert_zone(zone);
  pending_revisions_[zone->zone.id] = revision_;
  file_errors_.erase(zone->zone.id);
}

bool ZoneStore::remove_zone(const std::string& id) {
  const std::scoped_lock lock(mutex_);
  if (file_errors_.erase(id) == 0) {
    check_changeable(id);
    if (zones_.erase(id) == 0) {
      return false;
    }
  }
  pending_revisions_[id] = ++revision_;
  return true;
}

bool ZoneStore::sync_zones(std::chrono::milliseconds timeout) {
  std::unique_lock lock(mutex_);
  const auto is_synced = [&] { return has_read_directory_ && pending_revisions_.empty(); };
  if (!is_synced() && !sync_start_) {
    sync_start_ = std::chrono::steady_clock::now();
    lock.unlock();
    start_detached_task([self = shared_from_this()] { self->run_sync(); });
    lock.lock();
  }
  sync_end_.wait_for(lock, timeout, [&] { return !sync_start_; });
  return is_synced();
}

void ZoneStore::check_changeable(const std::string& id) const {
  if (zones_.contains(id) && zones_.at(id)->is_provisioned) {
    throw InputError(fmt::format("the scenario defines the zone {}, so it cannot be changed", id));
  }
}

void ZoneStore::insert_zone(const ZonePointer& zone) {
  check_changeable(zone->zone.id);
  std::map<std::string, ZonePointer> zones = zones_;
  zones[zone->zone.id] = zone;
  std::size_t vertex_count = 0;
  for (const auto& [id, other] : zones) {
    vertex_count += count_vertices(other->polygons_m);
  }
  check_zone_totals(zones.size(), vertex_count);
  zones_ = std::move(zones);
  ++revision_;
}

void ZoneStore::run_sync() {
  std::unique_lock lock(mutex_, std::defer_lock);
  std::string error;
  try {
    // Only this thread writes the flag.
    if (!has_read_directory_) {
      read_directory();
    }
    lock.lock();
    has_read_directory_ = true;
    while (!pending_revisions_.empty()) {
      const auto [id, revision] = *pending_revisions_.begin();
      // A provisioned zone has no file. One with its ID is left from an earlier scenario.
      const ZonePointer zone =
          zones_.contains(id) && !zones_.at(id)->is_provisioned ? zones_.at(id) : nullptr;
      lock.unlock();
      write_file(id, zone);
      lock.lock();
      if (pending_revisions_.at(id) == revision) {
        pending_revisions_.erase(id);
      }
    }
  } catch (const std::system_error& cause) {
    error = cause.what();
    lock.lock();
  }
  sync_error_ = error;
  sync_start_.reset();
  sync_end_.notify_all();
}

void ZoneStore::read_directory() {
  if (!fs::exists(directory_)) {
    return;
  }
  for (const fs::directory_entry& file : fs::directory_iterator(directory_)) {
    if (file.path().extension() == file_extension) {
      read_file(file.path());
    }
  }
}

void ZoneStore::read_file(const fs::path& path) {
  const std::string id = path.stem();
  try {
    check_zone_id(id);
    const auto feature = nlohmann::ordered_json::parse(read_binary_file(path, max_file_size_mib));
    if (feature.at("version") != file_version || feature.at("id") != id) {
      throw InputError(fmt::format("expected version={} and id={}", file_version, id));
    }
    const auto zone = std::make_shared<ProjectedZone>(convert_to_zone(feature), origin_);
    const std::scoped_lock lock(mutex_);
    if (!pending_revisions_.contains(id)) {
      insert_zone(zone);
    }
  } catch (const std::exception& error) {
    const std::scoped_lock lock(mutex_);
    file_errors_[id] = fmt::format("{}: {}", path.string(), error.what());
  }
}

void ZoneStore::write_file(const std::string& id, const ZonePointer& zone) const {
  const fs::path path = directory_ / (id + std::string(file_extension));
  fs::create_directory(directory_);
  sync_directory(directory_.parent_path());
  if (zone) {
    nlohmann::ordered_json feature = convert_to_feature(zone->zone);
    feature["version"] = file_version;
    replace_file_durably(path, feature.dump());
  } else {
    fs::remove(path);
    sync_directory(directory_);
  }
}

}  // namespace ridgeline
