#pragma once
#include <atomic>
#include <cmath>
#include <cstdio>
#include <cstring>
#include <map>
#include "protocol/core.hpp"
#include "protocol/digest_codec.hpp"
#include "protocol/hash.hpp"
#include "protocol/map_view.hpp"
#include "protocol/report_model.hpp"
#include "protocol/reporter.hpp"
#include "scoring/report.hpp"
#include "simulator/simulation.hpp"
using namespace ridgeline;
using namespace ridgeline::core;
inline std::map<std::string, double> options;
inline double get_option(const char* n, double f) {
  auto i = options.find(n);
  return i == options.end() ? f : i->second;
}
#define O(name, f)                                \
  ([&] {                                          \
    static const double v = get_option(#name, f); \
    return v;                                     \
  }())
inline std::map<std::string, std::array<double, 2>> stats;
inline double g_now = 0;
inline void count(const char* n, double b = 0) {
  if (g_now < 300) return;
  auto& s = stats[n];
  s[0] += 1;
  s[1] += b;
}
inline const Scenario* g_scenario;
template <class N>
int run_main(int argc, char** argv) {
  std::vector<std::string> ov;
  for (int i = 2; i < argc; ++i) {
    std::string a = argv[i], n = a.substr(0, a.find('='));
    if (n.find('.') != std::string::npos || n == "duration_s" || n == "seed")
      ov.push_back(a);
    else
      options[n] = std::stod(a.substr(n.size() + 1));
  }
  Scenario sc = load_scenario(argv[1], ov);
  g_scenario = &sc;
  std::vector<SettingValue> set;
  for (auto& s : sc.protocol_settings) set.push_back({s.name, s.value});
  Report r =
      run_simulation(sc,
                     SimulatedProtocol{"model",
                                       [&](const Provisioning& p, Platform& h) {
                                         return std::make_unique<N>(p, resolve_settings(p, set), h);
                                       },
                                       predict_position},
                     {.thread_count = 1});
  auto j = convert_report_to_json(r);
  double m = sc.get_radio_count() * (sc.duration_s - 300) / 60.0,
         cycles = (sc.duration_s - 300) / 5.0;
  for (auto& [k, v] : stats) j["stats"][k] = {v[0] / cycles, v[1] / m};
  puts(j.dump().c_str());
  return 0;
}
