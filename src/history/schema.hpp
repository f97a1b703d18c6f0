#pragma once

#include <SQLiteCpp/SQLiteCpp.h>

#include <map>

#include "history/records.hpp"

/// What the reader and the writer both know of the tables in docs/history.md.
namespace ridgeline::history {

inline constexpr int schema_version = 1;
inline constexpr int busy_timeout_ms = 2000;

/// The file is a database of another program, schema, incident or radio.
class ForeignFile : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

inline std::int64_t get_block_id(std::int64_t period_id, RadioId subject) {
  return period_id * std::int64_t{max_radio_count} + subject;
}

/// Returns the first value of the result of `sql`, or 0 for `NULL`.
std::int64_t query_integer(const SQLite::Database& database, const char* sql);
/// True if SQLite has found that the file is damaged, or is no database.
bool is_corruption(const SQLite::Exception& error);

bool is_empty(const SQLite::Database& database);
void create_schema(SQLite::Database& database, const Identity& identity);
/// Throws `ForeignFile` unless the database has this schema.
Identity read_identity(const SQLite::Database& database);
/// Adds the fragments of the newest period to `blocks`. Returns false if it stopped at a damaged
/// one.
bool read_fragments(const SQLite::Database& database, std::map<RadioId, std::string>& blocks);

}  // namespace ridgeline::history
