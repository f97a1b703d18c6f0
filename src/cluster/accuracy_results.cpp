#include "cluster/accuracy_results.hpp"

#include <fmt/format.h>

#include <array>
#include <utility>

#include "scenario/input_error.hpp"
#include "scenario/random.hpp"

namespace ridgeline {
namespace {

constexpr std::size_t histogram_count = 5;

std::array<Histogram*, histogram_count> list_histograms(Tally& tally) {
  return {&tally.foot.error_cm, &tally.foot.radius_cm, &tally.aboard.error_cm,
          &tally.aboard.radius_cm, &tally.age_ds};
}

struct StoredHistogram {
  /// Each bin's value minus that of the bin before it.
  std::vector<std::uint32_t> value_steps;
  std::vector<std::uint64_t> counts;
  std::uint64_t infinite_count = 0;
  auto get_fields() { return std::tie(value_steps, counts, infinite_count); }
};

struct StoredHistograms {
  std::array<StoredHistogram, histogram_count> elements;
  auto get_fields() { return std::tie(elements); }
};

}  // namespace

std::uint64_t compute_view_digest(const ServedView& view,
                                  std::span<const std::uint64_t> scored_subjects,
                                  std::size_t minute_index) {
  std::uint64_t digest = mix_bits(mix_bits(mix_bits(minute_index + 1) + view.observer) +
                                  static_cast<std::uint64_t>(view.time_us));
  for (const std::uint64_t word : scored_subjects) {
    digest = mix_bits(digest + word + 1);
  }
  return digest;
}

AccuracyResult make_accuracy_result(HostIndex host_index, std::vector<MeasuredSecond> seconds,
                                    Tally tally) {
  StoredHistograms histograms;
  for (std::size_t index = 0; index < histogram_count; ++index) {
    const Histogram& histogram = *list_histograms(tally).at(index);
    StoredHistogram& stored = histograms.elements.at(index);
    std::uint32_t previous_value = 0;
    histogram.visit_bins([&](std::uint32_t value, std::uint64_t count) {
      stored.value_steps.push_back(value - std::exchange(previous_value, value));
      stored.counts.push_back(count);
    });
    stored.infinite_count = histogram.get_infinite_count();
  }
  return {host_index, std::move(seconds), compress_fields(histograms)};
}

Tally read_accuracy_result(const AccuracyResult& result) {
  StoredHistograms histograms;
  if (!decompress_fields(result.histograms, histograms)) {
    throw InputError(fmt::format("an accuracy result of host {} is malformed", result.host_index));
  }
  Tally tally;
  for (std::size_t index = 0; index < histogram_count; ++index) {
    Histogram& histogram = *list_histograms(tally).at(index);
    const StoredHistogram& stored = histograms.elements.at(index);
    std::uint32_t value = 0;
    for (std::size_t bin = 0; bin < stored.counts.size(); ++bin) {
      value += stored.value_steps.at(bin);
      histogram.add_value(value, stored.counts[bin]);
    }
    histogram.add_infinite(stored.infinite_count);
  }
  return tally;
}

}  // namespace ridgeline
