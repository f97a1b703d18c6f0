#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "cluster/deployment.hpp"
#include "cluster/interrupt_guard.hpp"
#include "scenario/scenario.hpp"
#include "scoring/inputs.hpp"

namespace ridgeline {

struct LaunchSettings {
  /// Starts this host's medium. The launcher appends `--port`, `--emit-records`, `--spool` and,
  /// after a restart, `--incident-start`, `--checkpoint` and `--selection`.
  std::vector<std::string> medium_command;
  /// Starts a radio. The launcher appends the options that differ between radios and runs.
  std::vector<std::string> radio_command;
  /// Further options of this host's lowest-numbered radio.
  std::vector<std::string> first_radio_options;
  /// Receives `records`, `state`, `snapshots` and `logs`. A host that starts again with the same
  /// directory rejoins its run.
  std::filesystem::path work_directory;
  /// How long to wait, after the end, for the records of hosts that do not answer.
  int merge_timeout_s = 30;
};

std::filesystem::path get_record_directory(const std::filesystem::path& work_directory);
std::filesystem::path get_roster_path(const std::filesystem::path& work_directory);
std::filesystem::path get_scenario_copy_path(const std::filesystem::path& work_directory);
/// Returns the subdirectories in which a run creates, replaces or deletes files.
std::vector<std::filesystem::path> list_run_directories(
    const std::filesystem::path& work_directory);

/// Runs this host's medium and radios to the end of the scenario, records what the radios serve,
/// and exchanges records and results with the other hosts. Returns false if SIGINT or SIGTERM ended
/// the run early. No child process outlives `interrupt_guard`, which is released before the records
/// are collected.
bool run_host(const Scenario& scenario, const Deployment& deployment, const ScoringSetup& setup,
              const LaunchSettings& settings, std::unique_ptr<InterruptGuard> interrupt_guard);

}  // namespace ridgeline
