#include "history/table_updates.hpp"

#include <SQLiteCpp/VariadicBind.h>

#include "history/sample.hpp"

namespace ridgeline::history {
namespace {

/// The state of the newest row of `period`.
struct OpenPeriod {
  std::int64_t id = 0;
  std::int64_t boot_id = 0;
  std::int64_t first_sequence = 0;
  std::int64_t last_sequence = 0;
  std::int64_t start_unix_s = 0;
  std::int64_t duration_s = 0;
  bool has_positions = false;
  /// Not stored yet.
  std::string fragment{};
};

template <typename... Values>
void execute_statement(const SQLite::Database& database, const char* sql, const Values&... values) {
  SQLite::Statement statement(database, sql);
  SQLite::bind(statement, values...);
  statement.exec();
}

void insert_samples(SQLite::Statement& insert, const std::string& samples) {
  const std::string bytes = append_checksum(samples);
  insert.bind(":samples", bytes.data(), static_cast<int>(bytes.size()));
  insert.exec();
  insert.reset();
}

OpenPeriod read_open_period(const SQLite::Database& database) {
  SQLite::Statement query(
      database,
      "SELECT id, boot_id, first_sequence, last_sequence, start_unix_s, duration_s, has_positions "
      "FROM period ORDER BY id DESC LIMIT 1");
  if (!query.executeStep()) {
    return {};
  }
  return {query.getColumn(0).getInt64(),   query.getColumn(1).getInt64(),
          query.getColumn(2).getInt64(),   query.getColumn(3).getInt64(),
          query.getColumn(4).getInt64(),   query.getColumn(5).getInt64(),
          query.getColumn(6).getInt() != 0};
}

void store_progress(const SQLite::Database& database, const OpenPeriod& period) {
  execute_statement(database, "UPDATE period SET duration_s = ?, last_sequence = ? WHERE id = ?",
                    period.duration_s, period.last_sequence, period.id);
  if (!period.fragment.empty()) {
    SQLite::Statement insert(database, "INSERT INTO fragment(samples) VALUES(:samples)");
    insert_samples(insert, period.fragment);
  }
}

/// Replaces the fragments with one block for each subject.
void close_period(SQLite::Database& database, const OpenPeriod& period) {
  store_progress(database, period);
  std::map<RadioId, std::string> blocks;
  read_fragments(database, blocks);
  database.exec("DELETE FROM fragment");
  SQLite::Statement insert(database, "INSERT OR REPLACE INTO block VALUES(:id, :samples)");
  for (const auto& [subject, block] : blocks) {
    insert.bind(":id", get_block_id(period.id, subject));
    insert_samples(insert, block);
  }
}

/// Returns the ID of a row with `json`, or 0 if that is null.
std::int64_t store_document(const SQLite::Database& database,
                            const std::shared_ptr<const std::string>& json) {
  if (!json) {
    return 0;
  }
  SQLite::Statement query(database,
                          "SELECT document.id FROM period, document WHERE period.id = (SELECT "
                          "max(id) FROM period) AND document.id IN (zones, orders) AND json = ?");
  query.bindNoCopy(1, *json);
  if (query.executeStep()) {
    return query.getColumn(0).getInt64();
  }
  execute_statement(database, "INSERT INTO document(json) VALUES(?)", *json);
  return database.getLastInsertRowid();
}

/// Adds a row for each number whose roster entry has changed.
void store_holders(const SQLite::Database& database, std::int64_t period_id,
                   const Context& context) {
  SQLite::Statement insert(
      database,
      "INSERT INTO holder SELECT ?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8 WHERE (?3, ?4, ?5, ?6, ?7) IS NOT "
      "(SELECT name, crew, role, division, duty FROM holder WHERE radio = ?1 "
      "ORDER BY first_period DESC LIMIT 1)");
  for (std::uint32_t radio_id = 0; radio_id < context.roster->size(); ++radio_id) {
    const RosterEntry& person = (*context.roster)[radio_id];
    SQLite::bind(insert, radio_id, period_id, person.name, person.crew, person.role,
                 person.division, std::string(get_duty_name(person.duty)),
                 context.has_permanent_numbers);
    insert.exec();
    insert.reset();
  }
}

OpenPeriod open_period(const SQLite::Database& database, const Batch& batch, bool has_predecessor) {
  const RecordedPeriod& period = *batch.period;
  const auto boot_id = static_cast<std::int64_t>(period.boot_id);
  const std::int64_t start_unix_s = period.start_unix_s + batch.offset_s;
  if (period.has_gnss_time) {
    execute_statement(database,
                      "UPDATE period SET has_gnss_time = 1, start_unix_s = ?1 - (?2 - "
                      "start_uptime_ms) / 1000 WHERE boot_id = ?3 AND NOT has_gnss_time",
                      period.start_unix_s, period.start_uptime_ms, boot_id);
  }
  const std::int64_t zones_id = store_document(database, period.context.zones);
  const std::int64_t orders_id = store_document(database, period.context.orders);
  const MotionLimits& motion = period.motion;
  const bool has_positions = batch.sequence == period.first_sequence && period.has_positions;
  execute_statement(database,
                    "INSERT INTO period VALUES(NULL, ?, 0, ?, ?, ?, ?, ?, ?, ?, ?, nullif(?, 0), "
                    "nullif(?, 0), ?, ?, ?, 0, 0)",
                    start_unix_s, period.has_gnss_time, has_predecessor && period.is_continuation,
                    has_positions, motion.foot_speed_mps, motion.vehicle_speed_mps,
                    motion.vehicle_acceleration_mps2, motion.boarding_s,
                    std::int64_t{std::ssize(*period.context.roster)}, zones_id, orders_id, boot_id,
                    period.start_uptime_ms + batch.offset_s * 1000L, period.first_sequence);
  const std::int64_t period_id = database.getLastInsertRowid();
  store_holders(database, period_id, period.context);
  return {period_id, boot_id, period.first_sequence, 0, start_unix_s, 0, has_positions};
}

void insert_event(SQLite::Statement& insert, std::int64_t period_id, std::int64_t offset_s,
                  const Event& event) {
  insert.clearBindings();
  SQLite::bind(insert, period_id, offset_s, event.kind, event.detail);
  if (event.radio) {
    insert.bind(5, *event.radio);
  }
  if (event.order_id) {
    insert.bind(6, *event.order_id);
  }
  if (event.position) {
    insert.bind(7, event.position->position.east_cm);
    insert.bind(8, event.position->position.north_cm);
    insert.bind(9, event.position->radius_cm);
    insert.bind(10, event.position->age_ms);
  }
  insert.exec();
  insert.reset();
}

}  // namespace

bool append_batches(SQLite::Database& database, std::span<const Batch> batches) {
  OpenPeriod period = read_open_period(database);
  SQLite::Statement insert(database,
                           "INSERT OR IGNORE INTO event(period, offset_s, kind, detail, radio, "
                           "order_id, east_cm, north_cm, radius_cm, age_ms) "
                           "VALUES(?, ?, ?, ?, ?, ?, ?, ?, ?, ?)");
  bool is_complete = true;
  for (const Batch& batch : batches) {
    const bool is_same_boot = period.boot_id == static_cast<std::int64_t>(batch.period->boot_id);
    // A commit that reported an error can still have reached the disk.
    if (is_same_boot && batch.sequence <= period.last_sequence) {
      continue;
    }
    const bool has_predecessor = is_same_boot && batch.sequence == period.last_sequence + 1;
    if (!has_predecessor || batch.period->first_sequence != period.first_sequence) {
      close_period(database, period);
      period = open_period(database, batch, has_predecessor);
    }
    is_complete = (is_complete && has_predecessor) ||
                  (!batch.events.empty() && batch.events[0].kind == event_kinds::recording_started);
    period.last_sequence = batch.sequence;
    period.duration_s = batch.period->start_unix_s + batch.offset_s - period.start_unix_s;
    period.fragment += period.has_positions ? batch.fragment : "";
    for (const Event& event : batch.events) {
      insert_event(insert, period.id, period.duration_s, event);
    }
  }
  store_progress(database, period);
  return is_complete;
}

bool delete_oldest_positions(SQLite::Database& database) {
  const std::int64_t period_id =
      query_integer(database,
                    "SELECT min(id) FROM period WHERE (has_positions OR zones IS NOT NULL) AND "
                    "id < (SELECT max(id) FROM period)");
  if (period_id == 0) {
    return false;
  }
  SQLite::Transaction transaction(database);
  execute_statement(database, "DELETE FROM block WHERE id < ?", get_block_id(period_id + 1, 0));
  execute_statement(database,
                    "DELETE FROM document WHERE id = (SELECT zones FROM period WHERE id = ?1) AND "
                    "id IS NOT (SELECT zones FROM period WHERE id = ?1 + 1)",
                    period_id);
  execute_statement(
      database,
      "UPDATE period SET is_pruned = has_positions, has_positions = 0, zones = NULL WHERE id = ?",
      period_id);
  transaction.commit();
  return true;
}

}  // namespace ridgeline::history
