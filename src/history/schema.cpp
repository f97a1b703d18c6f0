#include "history/schema.hpp"

#include <fmt/format.h>
#include <sqlite3.h>

#include "history/sample.hpp"

namespace ridgeline::history {
namespace {

/// "RLHY" in ASCII.
constexpr int application_id = 0x524c'4859;

constexpr const char* table_definitions = R"(
CREATE TABLE incident(
  observer INTEGER NOT NULL, start_unix_s INTEGER NOT NULL,
  latitude_deg REAL NOT NULL, longitude_deg REAL NOT NULL);
CREATE TABLE period(
  id INTEGER PRIMARY KEY, start_unix_s INTEGER NOT NULL, duration_s INTEGER NOT NULL,
  has_gnss_time INTEGER NOT NULL, is_continuation INTEGER NOT NULL, has_positions INTEGER NOT NULL,
  foot_speed_mps REAL NOT NULL, vehicle_speed_mps REAL NOT NULL,
  vehicle_acceleration_mps2 REAL NOT NULL, boarding_s REAL NOT NULL,
  radio_count INTEGER NOT NULL, zones INTEGER, orders INTEGER,
  boot_id INTEGER NOT NULL, start_uptime_ms INTEGER NOT NULL,
  first_sequence INTEGER NOT NULL, last_sequence INTEGER NOT NULL,
  is_pruned INTEGER NOT NULL DEFAULT 0);
CREATE TABLE document(id INTEGER PRIMARY KEY AUTOINCREMENT, json TEXT NOT NULL);
CREATE TABLE holder(
  radio INTEGER NOT NULL, first_period INTEGER NOT NULL, name TEXT NOT NULL, crew TEXT NOT NULL,
  role TEXT NOT NULL, division TEXT NOT NULL, duty TEXT NOT NULL, is_permanent INTEGER NOT NULL,
  PRIMARY KEY(radio, first_period)) WITHOUT ROWID;
CREATE TABLE block(id INTEGER PRIMARY KEY, samples BLOB NOT NULL);
CREATE TABLE fragment(id INTEGER PRIMARY KEY, samples BLOB NOT NULL);
CREATE TABLE event(
  id INTEGER PRIMARY KEY, period INTEGER NOT NULL, offset_s INTEGER NOT NULL, kind TEXT NOT NULL,
  radio INTEGER, detail TEXT NOT NULL, order_id INTEGER,
  east_cm INTEGER, north_cm INTEGER, radius_cm INTEGER, age_ms INTEGER);
CREATE INDEX event_by_period ON event(period, kind);
CREATE UNIQUE INDEX event_by_order ON event(order_id, kind, radio) WHERE order_id IS NOT NULL;
)";

}  // namespace

std::int64_t query_integer(const SQLite::Database& database, const char* sql) {
  SQLite::Statement query(database, sql);
  return query.executeStep() ? query.getColumn(0).getInt64() : 0;
}

bool is_corruption(const SQLite::Exception& error) {
  return error.getErrorCode() == SQLITE_CORRUPT || error.getErrorCode() == SQLITE_NOTADB;
}

bool is_empty(const SQLite::Database& database) {
  return query_integer(database, "SELECT count(*) FROM sqlite_schema") == 0;
}

void create_schema(SQLite::Database& database, const Identity& identity) {
  SQLite::Transaction transaction(database);
  database.exec(fmt::format("PRAGMA application_id = {}; PRAGMA user_version = {}; {}",
                            application_id, schema_version, table_definitions));
  SQLite::Statement insert(database, "INSERT INTO incident VALUES(?, ?, ?, ?)");
  insert.bind(1, identity.observer);
  insert.bind(2, identity.start_unix_s);
  insert.bind(3, identity.origin.latitude_deg);
  insert.bind(4, identity.origin.longitude_deg);
  insert.exec();
  transaction.commit();
}

Identity read_identity(const SQLite::Database& database) {
  if (query_integer(database, "PRAGMA application_id") != application_id) {
    throw ForeignFile("it is not a Ridgeline history");
  }
  if (const std::int64_t version = query_integer(database, "PRAGMA user_version");
      version != schema_version) {
    throw ForeignFile(fmt::format("it has schema version {}, and this release reads version {}",
                                  version, schema_version));
  }
  SQLite::Statement query(database, "SELECT * FROM incident");
  if (!query.executeStep()) {
    throw ForeignFile("it names no incident");
  }
  return {static_cast<RadioId>(query.getColumn(0).getInt()),
          query.getColumn(1).getInt64(),
          {query.getColumn(2).getDouble(), query.getColumn(3).getDouble()}};
}

bool read_fragments(const SQLite::Database& database, std::map<RadioId, std::string>& blocks) {
  SQLite::Statement query(database, "SELECT samples FROM fragment ORDER BY id");
  try {
    while (query.executeStep()) {
      apply_fragment(remove_checksum(query.getColumn(0).getString()), blocks);
    }
  } catch (const DamagedData& /*error*/) {
    return false;
  }
  return true;
}

}  // namespace ridgeline::history
