#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "cluster/records.hpp"
#include "cluster/view_codec.hpp"
#include "scoring/tally.hpp"

/// The histograms of error, radius and age need the complete views and the scored pairs, which are
/// known only after the run. So each host measures its own views then, and all hosts add them up.
namespace ridgeline {

/// Returns one view's part of `MeasuredSecond::digest`. The parts are added.
std::uint64_t compute_view_digest(const ServedView& view,
                                  std::span<const std::uint64_t> scored_subjects,
                                  std::size_t minute_index);

AccuracyResult make_accuracy_result(HostIndex host_index, std::vector<MeasuredSecond> seconds,
                                    Tally tally);
/// Returns a tally that has only the histograms of `result`. Throws `InputError` if they are
/// malformed.
Tally read_accuracy_result(const AccuracyResult& result);

}  // namespace ridgeline
