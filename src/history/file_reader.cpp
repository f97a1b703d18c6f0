#include "history/file_reader.hpp"

#include <SQLiteCpp/VariadicBind.h>
#include <fmt/format.h>

#include "history/schema.hpp"
#include "scenario/input_error.hpp"
#include "scenario/text_file.hpp"

namespace ridgeline::history {
namespace {

/// Indexed by `EventFilter`.
constexpr std::array<const char*, 4> event_conditions = {
    "1", "kind NOT IN ('order_delivered', 'order_acknowledged')", "kind GLOB 'emergency_*'",
    "kind = 'recording_started'"};

/// Damage must not make an export invalid.
std::string get_text(const SQLite::Statement& query, int column_index) {
  return std::string(get_utf8_prefix(query.getColumn(column_index).getString()));
}

}  // namespace

struct FileReader::Connection {
  explicit Connection(const std::filesystem::path& path)
      : database(path.string(), SQLite::OPEN_READONLY, busy_timeout_ms) {}

  SQLite::Database database;
  std::unique_ptr<SQLite::Statement> block_query;
};

FileReader::FileReader(const std::filesystem::path& path) {
  try {
    connection_ = std::make_unique<Connection>(path);
    SQLite::Database& database = connection_->database;
    const SQLite::Transaction transaction(database);
    identity_ = read_identity(database);
    read_periods();
    read_holders();
    damaged_block_count_ = read_fragments(database, open_blocks_) ? 0 : 1;
    last_event_id_ = query_integer(database, "SELECT max(id) FROM event");
    connection_->block_query =
        std::make_unique<SQLite::Statement>(database, "SELECT samples FROM block WHERE id = ?");
  } catch (const std::runtime_error& error) {
    throw InputError(fmt::format("cannot read {}: {}", path.string(), error.what()));
  }
}

FileReader::~FileReader() = default;

void FileReader::read_periods() {
  SQLite::Statement query(
      connection_->database,
      "SELECT start_unix_s, has_gnss_time, is_continuation, has_positions, foot_speed_mps, "
      "vehicle_speed_mps, vehicle_acceleration_mps2, boarding_s, id, start_unix_s + duration_s, "
      "is_pruned, radio_count, zones, orders FROM period ORDER BY id");
  const auto get_integer = [&](int index) { return query.getColumn(index).getInt64(); };
  const auto get_real = [&](int index) { return query.getColumn(index).getDouble(); };
  while (query.executeStep()) {
    const StoredPeriod period{{get_integer(0),
                               get_integer(1) != 0,
                               get_integer(2) != 0,
                               get_integer(3) != 0,
                               {get_real(4), get_real(5), get_real(6), get_real(7)}},
                              get_integer(8),
                              get_integer(9),
                              get_integer(10) != 0,
                              static_cast<std::size_t>(get_integer(11)),
                              get_integer(12),
                              get_integer(13)};
    if (period.radio_count > max_radio_count) {
      throw DamagedData(fmt::format("period {} has radio_count={}", period.id, period.radio_count));
    }
    if (period.is_continuation && !periods_.empty()) {
      periods_.back().end_unix_s = std::max(periods_.back().end_unix_s, period.start_unix_s - 1);
    }
    holders_.resize(std::max(holders_.size(), period.radio_count));
    periods_.push_back(period);
  }
}

void FileReader::read_holders() {
  SQLite::Statement query(
      connection_->database,
      "SELECT radio, first_period, name, crew, role, division, duty, is_permanent, start_unix_s "
      "FROM holder JOIN period ON period.id = first_period ORDER BY radio, first_period");
  while (query.executeStep()) {
    const auto radio = static_cast<RadioId>(query.getColumn(0).getInt());
    if (radio >= holders_.size()) {
      throw DamagedData(fmt::format("no period has radio {}", radio));
    }
    const std::string default_name = fmt::format("Radio {}", radio);
    const std::string name = get_text(query, 2);
    Holder holder{radio,
                  query.getColumn(1).getInt64(),
                  name.empty() ? default_name : name,
                  get_text(query, 3),
                  get_text(query, 4),
                  get_text(query, 5),
                  get_text(query, 6)};
    if (!holders_[radio].empty() && query.getColumn(7).getInt() == 0) {
      const Holder& previous = holders_[radio].back();
      const bool is_reissued = previous.name != holder.name;
      holder.earlier_name = is_reissued ? previous.name : previous.earlier_name;
      holder.reissue_unix_s = is_reissued ? query.getColumn(8).getInt64() : previous.reissue_unix_s;
    }
    holders_[radio].push_back(std::move(holder));
  }
}

const Holder& FileReader::get_holder(const StoredPeriod& period, RadioId radio) const {
  const std::vector<Holder>& holders = holders_.at(radio);
  const auto next = std::ranges::upper_bound(holders, period.id, {}, &Holder::first_period_id);
  if (next == holders.begin()) {
    throw DamagedData(fmt::format("radio {} has no roster entry in period {}", radio, period.id));
  }
  return *std::prev(next);
}

std::vector<Sample> FileReader::read_samples(const StoredPeriod& period, RadioId radio) {
  SQLite::Statement& query = *connection_->block_query;
  try {
    if (period.id == periods_.back().id) {
      return decode_block(open_blocks_[radio]);
    }
    query.bind(1, get_block_id(period.id, radio));
    const std::string bytes = query.executeStep() ? query.getColumn(0).getString() : "";
    query.reset();
    return bytes.empty() ? std::vector<Sample>() : decode_block(remove_checksum(bytes));
  } catch (const SQLite::Exception& error) {
    query.tryReset();
    if (!is_corruption(error)) {
      throw;
    }
    ++damaged_block_count_;
  } catch (const DamagedData& /*error*/) {
    ++damaged_block_count_;
  }
  return {};
}

std::string FileReader::read_document(std::int64_t document_id) const {
  SQLite::Statement query(connection_->database, "SELECT json FROM document WHERE id = ?");
  query.bind(1, document_id);
  return query.executeStep() ? query.getColumn(0).getString() : "[]";
}

std::vector<StoredEvent> FileReader::read_events(const StoredPeriod& period,
                                                 EventFilter filter) const {
  SQLite::Statement query(
      connection_->database,
      fmt::format("SELECT id, offset_s, kind, detail, radio, order_id, east_cm, north_cm, "
                  "radius_cm, age_ms "
                  "FROM event WHERE period = ? AND +id <= ? AND {} ORDER BY +id",
                  event_conditions.at(static_cast<std::size_t>(filter))));
  SQLite::bind(query, period.id, last_event_id_);
  std::vector<StoredEvent> events;
  while (query.executeStep()) {
    StoredEvent event{{get_text(query, 2), std::nullopt, get_text(query, 3)},
                      query.getColumn(0).getInt64(),
                      period.start_unix_s + query.getColumn(1).getInt()};
    if (!query.isColumnNull(4)) {
      event.radio = static_cast<RadioId>(query.getColumn(4).getInt());
    }
    if (!query.isColumnNull(5)) {
      event.order_id = query.getColumn(5).getInt64();
    }
    if (!query.isColumnNull(6)) {
      event.position = {{query.getColumn(6).getInt(), query.getColumn(7).getInt()},
                        query.getColumn(8).getUInt(),
                        query.getColumn(9).getUInt()};
    }
    events.push_back(std::move(event));
  }
  return events;
}

std::vector<RadioId> FileReader::read_receipts(std::int64_t order_id, const char* kind,
                                               const StoredPeriod& period,
                                               std::int64_t time_unix_s) const {
  SQLite::Statement query(connection_->database,
                          "SELECT radio FROM event INDEXED BY event_by_order WHERE order_id = ? "
                          "AND kind = ? AND (period, offset_s) <= (?, ?) ORDER BY radio");
  SQLite::bind(query, order_id, kind, period.id, time_unix_s - period.start_unix_s);
  std::vector<RadioId> radios;
  while (query.executeStep()) {
    radios.push_back(static_cast<RadioId>(query.getColumn(0).getInt()));
  }
  return radios;
}

std::vector<StoredPeriod> list_spans(const FileReader& reader) {
  const auto get_state = [](const StoredPeriod& period) {
    return std::tuple(period.has_gnss_time, period.has_positions, period.is_pruned);
  };
  std::vector<StoredPeriod> spans;
  for (const StoredPeriod& period : reader.get_periods()) {
    if (spans.empty() || !period.is_continuation || get_state(period) != get_state(spans.back())) {
      spans.push_back(period);
    }
    spans.back().end_unix_s = period.end_unix_s;
  }
  return spans;
}

}  // namespace ridgeline::history
