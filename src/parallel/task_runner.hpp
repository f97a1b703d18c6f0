#pragma once

#include <cstddef>
#include <functional>

namespace ridgeline {

/// One of `part_count` independent parts of a computation.
using PartTask = std::function<void(std::size_t part_index, std::size_t part_count)>;

/// Chooses a part count, runs all parts, possibly in parallel, and waits for them.
using TaskRunner = std::function<void(const PartTask&)>;

/// Calls `visit(index)` for each index below `count`, with one contiguous range per part.
template <typename Visitor>
void visit_indices(const TaskRunner& run_parts, std::size_t count, const Visitor& visit) {
  run_parts([&](std::size_t part_index, std::size_t part_count) {
    const std::size_t end = count * (part_index + 1) / part_count;
    for (std::size_t index = count * part_index / part_count; index < end; ++index) {
      visit(index);
    }
  });
}

inline void run_serially(const PartTask& task) { task(0, 1); }

}  // namespace ridgeline
