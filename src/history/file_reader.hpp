#pragma once

#include <filesystem>
#include <functional>
#include <limits>
#include <map>

#include "history/records.hpp"
#include "history/sample.hpp"

namespace ridgeline::history {

/// Both ends are included.
struct TimeRange {
  std::int64_t from_unix_s = 0;
  std::int64_t to_unix_s = std::numeric_limits<std::uint32_t>::max();
};

struct StoredPeriod : Period {
  [[nodiscard]] bool overlaps_range(TimeRange range) const {
    return start_unix_s <= range.to_unix_s && end_unix_s >= range.from_unix_s;
  }

  std::int64_t id = 0;
  /// Included. It reaches up to a continuation.
  std::int64_t end_unix_s = 0;
  /// Its positions were deleted at the disk limit.
  bool is_pruned = false;
  std::size_t radio_count = 0;
  /// For `read_document`.
  std::int64_t zones_id = 0;
  std::int64_t orders_id = 0;
};

/// The roster entry of a number, from one period until the number's next holder.
struct Holder {
  RadioId radio = 0;
  std::int64_t first_period_id = 0;
  /// `Radio N` if the roster had none.
  std::string name;
  std::string crew;
  std::string role;
  std::string division;
  std::string duty;
  /// If the number has passed from another person, that person's name and the time of the change.
  /// An earlier position is not this person's.
  std::string earlier_name{};
  std::int64_t reissue_unix_s = std::numeric_limits<std::int64_t>::min();
};

struct StoredEvent : Event {
  std::int64_t id = 0;
  std::int64_t time_unix_s = 0;
};

enum class EventFilter : std::uint8_t { all, without_receipts, emergencies, recording_starts };

/// Reads the file as it was at the construction, less the positions deleted since. It holds no
/// transaction between calls, so a slow caller never makes the write-ahead log grow.
class FileReader {
 public:
  /// Throws `InputError` if `path` is no readable history.
  explicit FileReader(const std::filesystem::path& path);
  ~FileReader();

  [[nodiscard]] const Identity& get_identity() const { return identity_; }
  /// In the order of their recording, which a clock step makes differ from that of their times.
  [[nodiscard]] const std::vector<StoredPeriod>& get_periods() const { return periods_; }
  /// By radio, in the order of their periods.
  [[nodiscard]] const std::vector<std::vector<Holder>>& get_holders() const { return holders_; }
  /// Requires that `radio` is below `period.radio_count`.
  [[nodiscard]] const Holder& get_holder(const StoredPeriod& period, RadioId radio) const;
  /// The number of times that `read_samples` or the constructor has met damaged positions.
  [[nodiscard]] std::size_t get_damaged_block_count() const { return damaged_block_count_; }

  /// Returns none for a damaged block.
  std::vector<Sample> read_samples(const StoredPeriod& period, RadioId radio);
  /// Returns a JSON array.
  [[nodiscard]] std::string read_document(std::int64_t document_id) const;
  /// Returns them in order.
  [[nodiscard]] std::vector<StoredEvent> read_events(const StoredPeriod& period,
                                                     EventFilter filter = EventFilter::all) const;
  /// Returns the radios of an order's events of `kind`, up to `time_unix_s` in `period`.
  [[nodiscard]] std::vector<RadioId> read_receipts(std::int64_t order_id, const char* kind,
                                                   const StoredPeriod& period,
                                                   std::int64_t time_unix_s) const;

 private:
  struct Connection;

  void read_periods();
  void read_holders();

  std::unique_ptr<Connection> connection_;
  Identity identity_;
  std::vector<StoredPeriod> periods_;
  std::vector<std::vector<Holder>> holders_;
  /// Those of the newest period.
  std::map<RadioId, std::string> open_blocks_;
  std::int64_t last_event_id_ = 0;
  std::size_t damaged_block_count_ = 0;
};

/// Returns the periods, with each continuation merged into a predecessor that has the same clock
/// and the same state of its positions.
std::vector<StoredPeriod> list_spans(const FileReader& reader);

}  // namespace ridgeline::history
