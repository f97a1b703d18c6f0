#include "cluster/view_store.hpp"

#include <algorithm>

#include "cluster/summary_codec.hpp"

namespace ridgeline {
namespace {

/// The batches of one second are decompressed in parallel.
constexpr std::size_t views_per_batch = 50;

void append_views(DurableFile& file, IncidentTimeS time_s, std::span<const ServedView> views) {
  for (std::size_t first = 0; first < views.size(); first += views_per_batch) {
    file.append_bytes(encode_record(compress_views(
        time_s, views.subspan(first, std::min(views_per_batch, views.size() - first)))));
  }
  file.sync_to_disk();
}

}  // namespace

ViewStore::ViewStore(const Scenario& scenario, const ScoringSetup& setup, HostIndex host_count,
                     const std::filesystem::path& record_path, DurableFile& record_file)
    : record_file_(record_file),
      shared_observers_(setup.recorded_observers.begin(), setup.recorded_observers.end()) {
  if (setup.command_post) {
    shared_observers_.insert(*setup.command_post);
  }
  // The check of the zones needs the position and the radius of every entry.
  if (host_count > 1 && setup.zones.empty()) {
    verifier_.emplace(scenario, setup, record_path.parent_path());
    view_file_.emplace(get_view_file_path(record_path));
  }
}

void ViewStore::store_views(IncidentTimeS time_s, std::vector<ServedView> views) {
  if (!verifier_ || !view_file_) {
    append_views(record_file_, time_s, views);
    return;
  }
  const auto first_local = std::stable_partition(
      views.begin(), views.end(),
      [this](const ServedView& view) { return shared_observers_.contains(view.observer); });
  const std::span<const ServedView> local_views(first_local, views.end());
  if (!local_views.empty()) {
    const std::scoped_lock lock(mutex_);
    record_file_.append_bytes(encode_record(summarize_views(
        time_s, local_views, verifier_->select_complete_subjects(time_s, local_views))));
  }
  // The summaries are durable first, so that no stored view is without one.
  append_views(record_file_, time_s, std::span(views.begin(), first_local));
  append_views(*view_file_, time_s, local_views);
}

}  // namespace ridgeline
