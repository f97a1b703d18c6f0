#pragma once

#include <filesystem>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "cluster/record_file.hpp"
#include "cluster/view_verifier.hpp"

namespace ridgeline {

/// Stores the views of this host's radios. With several hosts, the record file gets only their
/// summaries, and the views go into a file that no other host copies. The views of the command post
/// and of the recorded observers always go into the record file.
class ViewStore {
 public:
  /// `record_file` is open at `record_path`. It and `scenario` must outlive this object.
  ViewStore(const Scenario& scenario, const ScoringSetup& setup, HostIndex host_count,
            const std::filesystem::path& record_path, DurableFile& record_file);

  /// Returns when the views are durable. Thread-safe.
  void store_views(IncidentTimeS time_s, std::vector<ServedView> views);

 private:
  DurableFile& record_file_;
  std::set<RadioId> shared_observers_;
  std::mutex mutex_;
  // Empty for a single host, and for a scenario with zones.
  std::optional<ViewVerifier> verifier_;
  std::optional<DurableFile> view_file_;
};

}  // namespace ridgeline
