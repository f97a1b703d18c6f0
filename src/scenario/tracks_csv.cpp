#include <fmt/compile.h>
#include <fmt/format.h>
#include <tbb/parallel_pipeline.h>

#include <atomic>
#include <exception>

#include "scenario/csv_reader.hpp"
#include "scenario/input_error.hpp"
#include "scenario/motion_validator.hpp"
#include "scenario/text_file.hpp"
#include "scenario/tracks.hpp"

namespace ridgeline {
namespace {

enum Column : std::uint8_t { time_column, radio_column, east_column, north_column, aboard_column };
constexpr std::size_t max_concurrent_block_count = 8;

struct NumberedRow {
  std::size_t line_number = 0;
  std::size_t radio_id = 0;
  TrackRow row;
};

struct ParsedBlock {
  std::vector<NumberedRow> rows;
  /// Deferred, so that the first error in file order is reported at any thread count.
  std::exception_ptr error;
};

/// Runs `action` and returns its `InputError`, if any. An exception must not leave a pipeline
/// stage, since oneTBB then leaks the blocks in flight.
template <typename Action>
std::exception_ptr capture_input_error(Action action) {
  try {
    action();
    return nullptr;
  } catch (const InputError&) {
    return std::current_exception();
  }
}

ParsedBlock parse_block(CsvBlock& block) {
  ParsedBlock parsed;
  parsed.error = capture_input_error([&] {
    while (block.read_row()) {
      parsed.rows.push_back({block.get_line_number(),
                             block.get_index(radio_column, max_radio_count),
                             {block.get_number(time_column),
                              {block.get_number(east_column), block.get_number(north_column)},
                              block.get_flag(aboard_column)}});
    }
  });
  return parsed;
}

/// Validates rows in file order and collects them into tracks.
class TracksBuilder {
 public:
  TracksBuilder(std::string path, const MotionLimits& limits)
      : path_(std::move(path)), limits_(limits) {}

  void add_block(const ParsedBlock& block) {
    for (const auto& [line_number, radio_id, row] : block.rows) {
      if (radio_id >= tracks_.size()) {
        tracks_.resize(radio_id + 1);
        validators_.resize(radio_id + 1, MotionValidator(limits_));
        highest_radio_line_number_ = line_number;
      }
      if (const auto violation = validators_[radio_id].find_violation(row)) {
        throw InputError(
            fmt::format("{}:{}: radio {}: {}", path_, line_number, radio_id, *violation));
      }
      validators_[radio_id].add_row(row);
      tracks_[radio_id].append_row(row);
    }
    if (block.error) {
      std::rethrow_exception(block.error);
    }
  }

  Tracks take_tracks() {
    if (tracks_.empty()) {
      throw InputError(fmt::format("{}:1: the file has no rows below its header", path_));
    }
    for (std::size_t radio_id = 0; radio_id < tracks_.size(); ++radio_id) {
      if (tracks_[radio_id].get_row_count() == 0) {
        throw InputError(
            fmt::format("{}:{}: radio {} has rows, but radio {} has none; number the radios from 0 "
                        "without gaps",
                        path_, highest_radio_line_number_, tracks_.size() - 1, radio_id));
      }
    }
    return std::move(tracks_);
  }

 private:
  std::string path_;
  MotionLimits limits_;
  Tracks tracks_;
  std::vector<MotionValidator> validators_;
  std::size_t highest_radio_line_number_ = 0;
};

}  // namespace

Tracks read_tracks(const std::filesystem::path& path, const MotionLimits& limits) {
  CsvReader reader(path, {{"time_s"}, {"radio"}, {"east_m"}, {"north_m"}, {"aboard"}});
  TracksBuilder builder(path.string(), limits);
  using OptionalBlock = std::optional<CsvBlock>;
  std::exception_ptr read_error;
  std::exception_ptr row_error;
  std::atomic<bool> has_row_error = false;
  const auto read = [&](tbb::flow_control& control) {
    OptionalBlock block;
    read_error = capture_input_error([&] { block = reader.read_block(); });
    if (!block || has_row_error) {
      control.stop();
    }
    return block;
  };
  const auto parse = [](OptionalBlock block) { return parse_block(block.value()); };
  const auto add = [&](const ParsedBlock& block) {
    if (!row_error) {
      row_error = capture_input_error([&] { builder.add_block(block); });
      has_row_error = row_error != nullptr;
    }
  };
  tbb::parallel_pipeline(
      max_concurrent_block_count,
      tbb::make_filter<void, OptionalBlock>(tbb::filter_mode::serial_in_order, read) &
          tbb::make_filter<OptionalBlock, ParsedBlock>(tbb::filter_mode::parallel, parse) &
          tbb::make_filter<ParsedBlock, void>(tbb::filter_mode::serial_in_order, add));
  if (row_error || read_error) {
    std::rethrow_exception(row_error ? row_error : read_error);
  }
  return builder.take_tracks();
}

void write_tracks(std::span<const Track> tracks, std::ostream& stream) {
  stream << "time_s,radio,east_m,north_m,aboard\n";
  for (std::size_t radio_id = 0; radio_id < tracks.size(); ++radio_id) {
    fmt::memory_buffer text;
    for (std::size_t index = 0; index < tracks[radio_id].get_row_count(); ++index) {
      const TrackRow row = tracks[radio_id].get_row(index);
      fmt::format_to(fmt::appender(text), FMT_COMPILE("{},{},{},{},{}\n"), row.time_s, radio_id,
                     row.position_m.east, row.position_m.north, row.is_aboard ? 1 : 0);
    }
    stream << std::string_view(text.data(), text.size());
  }
}

}  // namespace ridgeline
