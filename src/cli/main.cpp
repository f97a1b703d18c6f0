#include <CLI/CLI.hpp>
#include <cstdio>
#include <exception>
#include <iostream>
#include <regex>
#include <stdexcept>
#include <string>

#include "cli/commands.hpp"
#include "cli/option_values.hpp"
#include "scenario/input_error.hpp"

namespace ridgeline {
namespace {

/// Error messages quote arguments, and a key that was passed as one must not reach a log.
std::string redact_keys(const std::string& message) {
  // The lookahead keeps the names of directories and of files with an extension.
  return std::regex_replace(message, std::regex(R"([0-9a-fA-F]{32,64}(?![\w/-]|\.\w))"),
                            "[redacted]");
}

/// Does not throw if standard error is unwritable, unlike `fmt::print`.
void print_error(const std::exception& error) {
  std::cerr << "error: " + redact_keys(error.what()) + '\n';
}

int run_command_line(int argc, char** argv) {
  CLI::App app("Position sharing for an off-grid radio mesh", "ridgeline");
  app.set_version_flag("--version", RIDGELINE_VERSION);
  app.require_subcommand(1);
  app.failure_message([](const CLI::App* command, const CLI::Error& error) {
    return redact_keys(CLI::FailureMessage::simple(command, error));
  });
  int exit_status = exit_success;
  add_simulate_command(app, exit_status);
  add_fuzz_command(app, exit_status);
  add_generate_command(app);
  add_import_command(app);
  add_compare_command(app, exit_status);
  add_sweep_command(app, exit_status);
  add_plan_command(app, exit_status);
  add_provision_command(app);
  add_radio_command(app, exit_status);
  add_history_command(app);
  add_keygen_command(app, exit_status);
  add_medium_command(app);
  add_cluster_command(app, exit_status);
  add_value_checks(app);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    exit_status = app.exit(error) == 0 ? exit_success : exit_bad_input;
  }
  // Standard output holds the result of every command but `radio`.
  if (!app.got_subcommand("radio") && exit_status <= exit_promise_violated &&
      (std::fflush(stdout) != 0 || std::ferror(stdout) != 0)) {
    throw std::runtime_error("cannot write to standard output");
  }
  return exit_status;
}

}  // namespace
}  // namespace ridgeline

int main(int argc, char** argv) {
  try {
    return ridgeline::run_command_line(argc, argv);
  } catch (const ridgeline::InputError& error) {
    ridgeline::print_error(error);
    return ridgeline::exit_bad_input;
  } catch (const std::exception& error) {
    ridgeline::print_error(error);
    return ridgeline::exit_failure;
  }
}
