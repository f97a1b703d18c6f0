#pragma once

#include <CLI/CLI.hpp>
#include <cstdint>

/// Each `add_` function adds one subcommand, whose callback may set `exit_status`.
namespace ridgeline {

inline constexpr int exit_success = 0;
inline constexpr int exit_promise_violated = 1;
inline constexpr int exit_bad_input = 2;
/// Any other failure, such as a full disk or a defect in the program.
inline constexpr int exit_failure = 3;
/// The shell's convention for a command that SIGINT ended.
inline constexpr int exit_interrupted = 130;

/// Of the medium, for its radios.
inline constexpr std::uint16_t default_radio_port = 7400;

void add_simulate_command(CLI::App& app, int& exit_status);
void add_fuzz_command(CLI::App& app, int& exit_status);
void add_generate_command(CLI::App& app);
void add_import_command(CLI::App& app);
void add_compare_command(CLI::App& app, int& exit_status);
void add_sweep_command(CLI::App& app, int& exit_status);
void add_plan_command(CLI::App& app, int& exit_status);
void add_provision_command(CLI::App& app);
void add_radio_command(CLI::App& app, int& exit_status);
void add_history_command(CLI::App& app);
void add_keygen_command(CLI::App& app, int& exit_status);
void add_medium_command(CLI::App& app);
void add_cluster_command(CLI::App& app, int& exit_status);

}  // namespace ridgeline
