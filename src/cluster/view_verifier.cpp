#include "cluster/view_verifier.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <functional>
#include <system_error>

#include "cluster/record_file.hpp"
#include "cluster/scenario_timeline.hpp"

namespace ridgeline {

ViewVerifier::ViewVerifier(const Scenario& scenario, const ScoringSetup& setup,
                           std::filesystem::path record_directory)
    : scenario_(scenario),
      record_directory_(std::move(record_directory)),
      faults_(scenario),
      world_(setup),
      caches_(setup.radio_count),
      flagged_subjects_(get_word_count(setup.radio_count)) {
  for (const Fault& fault : scenario.faults) {
    if (fault.kind == FaultKind::helicopter_lift && fault.selection == RadioSelection::busiest) {
      unknown_positions_us_ = std::min(unknown_positions_us_, to_microseconds(fault.at_s));
    }
  }
}

void ViewVerifier::add_record(const Record& record) {
  if (const auto* report = std::get_if<ReportLogEntry>(&record)) {
    if (report_keys_.insert(get_report_key(*report)).second) {
      // The final scoring compares the report with the radio's samples.
      world_.logs.at(report->radio_id).add_report({report->fix, report->confirmed_time_s});
    }
  } else if (const auto* emergency = std::get_if<EmergencyLogEntry>(&record)) {
    add_flagged_subject(emergency->radio_id);
  } else if (const auto* selection = std::get_if<FaultSelection>(&record);
             selection != nullptr &&
             scenario_.faults.at(selection->fault_index).kind == FaultKind::emergency) {
    for (const RadioId radio : selection->radio_ids) {
      add_flagged_subject(radio);
    }
  }
}

void ViewVerifier::add_flagged_subject(RadioId subject) {
  if (subject < world_.get_radio_count()) {
    set_bit(flagged_subjects_, subject);
  }
}

void ViewVerifier::read_new_records() {
  try {
    for (const std::filesystem::path& path : list_record_files(record_directory_)) {
      const FileDescriptor file = open_file(path, O_RDONLY);
      std::int64_t& offset = file_offsets_[path];
      lseek(file.get(), offset, SEEK_SET);
      while (const std::optional<Record> record = read_record(file.get())) {
        add_record(*record);
        offset = lseek(file.get(), 0, SEEK_CUR);
      }
    }
  } catch (const std::system_error& error) {
    spdlog::warn("checking views without the newest reports: {}", error.what());
  }
}

std::vector<RadioSet> ViewVerifier::select_complete_subjects(IncidentTimeS time_s,
                                                             std::span<const ServedView> views) {
  read_new_records();
  world_.time_s = time_s;
  while (faults_.get_next_time_us() <= world_.get_time_us()) {
    // A host that rejoins has not seen the flags that its radios showed before.
    for (const ConditionChange& change : faults_.apply_next_step().changes) {
      if (change.after.has_emergency) {
        add_flagged_subject(change.radio);
      }
    }
  }
  std::vector<RadioSet> selections;
  for (const ServedView& view : views) {
    // The clock's error bound is lowest at a sample, so no later knowledge makes it stricter.
    world_.statuses[view.observer].last_sample_s = time_s;
    const std::vector<TruePosition> positions =
        list_true_positions(faults_, world_.get_radio_count(), to_seconds(view.time_us));
    RadioSet& subjects = selections.emplace_back(find_unverified_subjects(
        world_, {view.observer, view.time_us, view.entries, positions}, caches_));
    for (std::size_t subject = 0; subject < view.entries.size(); ++subject) {
      if (view.entries[subject].has_emergency) {
        set_bit(flagged_subjects_, subject);
      }
      if (view.time_us >= unknown_positions_us_) {
        set_bit(subjects, subject);
      }
    }
    std::ranges::transform(subjects, flagged_subjects_, subjects.begin(), std::bit_or<>());
  }
  return selections;
}

}  // namespace ridgeline
