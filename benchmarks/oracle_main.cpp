#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "oracle.hpp"

int main(int argc, char** argv) try {
  CLI::App app("Print the bytes per radio per minute of a scheduler that knows every link");
  std::string scenario_path;
  std::vector<std::string> overrides;
  app.add_option("scenario", scenario_path)->required();
  app.add_option("--set", overrides, "Replace a scenario key, as in channel.range_m=1500");
  CLI11_PARSE(app, argc, argv);
  double total_bytes = 0;
  for (const auto& [purpose, bytes] :
       ridgeline::measure_oracle_costs(ridgeline::load_scenario(scenario_path, overrides))) {
    total_bytes += bytes;
    fmt::print("{}={:.1f} ", purpose, bytes);
  }
  fmt::print("B={:.1f}\n", total_bytes);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 2;
}
