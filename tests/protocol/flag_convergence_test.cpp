#include <fmt/format.h>
#include <gtest/gtest.h>

#include <array>
#include <optional>
#include <random>

#include "protocol/harness/test_mesh.hpp"

namespace ridgeline::harness {
namespace {

/// Applies random requests and faults to a line of three hops. The radios with even numbers make
/// requests and keep their storage. The others can lose it.
class MeshHistory {
 public:
  explicit MeshHistory(std::uint64_t seed)
      : random_(seed), mesh_(make_provisioning(radio_count), 900, seed) {
    mesh_.loss = 0.15;
    mesh_.run_until(1);
  }

  void run_steps(int step_count) {
    for (int step = 0; step < step_count; ++step) {
      apply_random_operation(static_cast<RadioId>(draw_index(radio_count)));
      run_for(std::array{0.0, 0.02, 1.0, 6.0, 45.0}.at(draw_index(5)));
    }
  }

  /// Reconnects all radios but the first, which dies. GNSS outages continue.
  void expect_convergence() {
    if (mesh_.get_radio(0).node) {
      mesh_.crash_radio(0);
    }
    for (RadioId radio = 1; radio < radio_count; ++radio) {
      mesh_.get_radio(radio).is_isolated = false;
      if (!mesh_.get_radio(radio).node) {
        mesh_.boot_radio(radio);
      }
    }
    run_for(120);
    for (RadioId subject = 0; subject < radio_count; subject += 2) {
      const RadioId holder = subject == 0 ? 1 : subject;
      const bool held_flag = mesh_.get_entry(holder, subject).has_emergency;
      const bool expected_flag =
          subject == 0 ? held_flag : acknowledged_flags_.at(subject).value_or(held_flag);
      for (RadioId observer = 1; observer < radio_count; ++observer) {
        EXPECT_EQ(mesh_.get_entry(observer, subject).has_emergency, expected_flag)
            << "observer=" << observer << " subject=" << subject;
      }
    }
  }

 private:
  static constexpr RadioId radio_count = 7;

  std::size_t draw_index(std::size_t count) { return random_() % count; }

  void apply_random_operation(RadioId radio) {
    TestRadio& state = mesh_.get_radio(radio);
    const std::size_t operation = draw_index(8);
    if (!state.node) {
      mesh_.boot_radio(radio);
    } else if (operation < 4 && radio % 2 == 0) {
      const bool is_raised = !mesh_.get_status(radio).is_emergency_requested;
      pending_flags_.at(radio) = is_raised;
      acknowledged_flags_.at(radio).reset();
      mesh_.set_emergency(radio, is_raised);
    } else if (operation == 4) {
      state.is_isolated = !state.is_isolated;
    } else if (operation == 5) {
      state.filter_sample = [has_gnss = draw_index(2) == 0](const GnssSample& sample) {
        return has_gnss ? std::optional(sample) : std::nullopt;
      };
    } else {
      mesh_.crash_radio(radio, draw_index(2) == 0);
      pending_flags_.at(radio).reset();
      if (operation == 0) {
        shown_versions_.at(radio) = {};
        mesh_.boot_radio(radio, Bytes{});
      } else if (operation != 7) {
        mesh_.boot_radio(radio);
      }
    }
  }

  void check_maps() {
    for (RadioId radio = 0; radio < radio_count; ++radio) {
      if (!mesh_.get_radio(radio).node) {
        continue;
      }
      if (pending_flags_.at(radio) && mesh_.get_status(radio).is_emergency_acknowledged) {
        acknowledged_flags_.at(radio) = pending_flags_.at(radio);
      }
      const std::vector<MapEntry> view = mesh_.get_view(radio);
      const bool own_flag = view[radio].has_emergency;
      EXPECT_EQ(own_flag, acknowledged_flags_.at(radio).value_or(own_flag)) << "radio=" << radio;
      for (RadioId subject = 0; subject < radio_count; ++subject) {
        std::uint64_t& version = shown_versions_.at(radio).at(subject);
        EXPECT_GE(view[subject].flag_version, version)
            << "observer=" << radio << " subject=" << subject << " time_s=" << mesh_.get_time_s();
        version = view[subject].flag_version;
      }
    }
  }

  void run_for(double duration_s) {
    mesh_.run_until(mesh_.get_time_s() + duration_s, [&] { check_maps(); });
    check_maps();
  }

  std::mt19937_64 random_;
  TestMesh mesh_;
  /// By radio: the last request of its boot, and the last one if that is acknowledged.
  std::array<std::optional<bool>, radio_count> pending_flags_{};
  std::array<std::optional<bool>, radio_count> acknowledged_flags_{};
  /// By observer and subject.
  std::array<std::array<std::uint64_t, radio_count>, radio_count> shown_versions_{};
};

/// Radio 0 makes requests and restarts with empty or old storage, in reach of few others. Returns
/// whether its last boot has a request, and the flag of that.
std::pair<bool, bool> run_forking_history(TestMesh& mesh, std::mt19937_64& random) {
  std::vector<Bytes> backups{Bytes{}};
  bool has_boot_request = false;
  bool is_raised = false;
  for (int step = 0; step < 40; ++step) {
    for (RadioId radio = 1; radio < mesh.get_radio_count(); ++radio) {
      mesh.get_radio(radio).is_isolated = random() % 4 > 0;
    }
    if (random() % 3 == 0) {
      backups.push_back(mesh.get_radio(0).platform.get_durable_storage());
      mesh.crash_radio(0);
      mesh.boot_radio(0, backups.at(random() % 2 == 0 ? 0 : random() % backups.size()));
      has_boot_request = false;
    } else {
      has_boot_request = true;
      is_raised = random() % 3 > 0;
      mesh.set_emergency(0, is_raised);
    }
    mesh.run_until(mesh.get_time_s() + 5);
  }
  for (RadioId radio = 1; radio < mesh.get_radio_count(); ++radio) {
    mesh.get_radio(radio).is_isolated = false;
  }
  return {has_boot_request, is_raised};
}

TEST(FlagConvergenceTest, AllMapsReachTheAcknowledgedFlagsAndNeverGoBack) {
  for (std::uint64_t seed = 1; seed <= 60 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    MeshHistory history(seed);
    history.run_steps(20 + static_cast<int>(seed % 80));
    history.expect_convergence();
  }
}

TEST(FlagConvergenceTest, ConcurrentRequestsOfOneSubjectEndInOneLastingVersion) {
  constexpr RadioId radio_count = 6;
  for (std::uint64_t seed = 1; seed <= 100 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    std::mt19937_64 random(seed);
    TestMesh mesh(make_provisioning(radio_count), 400, seed);
    for (RadioId radio = 0; radio < radio_count; ++radio) {
      if (seed % 2 == 0 || random() % 2 == 0) {
        mesh.get_radio(radio).filter_sample = [](const GnssSample&) { return std::nullopt; };
      }
    }
    mesh.run_until(1);
    const auto [has_boot_request, is_raised] = run_forking_history(mesh, random);
    mesh.run_until(mesh.get_time_s() + 120);
    const MapEntry expected = mesh.get_entry(1, 0);
    EXPECT_TRUE(!has_boot_request || expected.has_emergency == is_raised);
    mesh.run_until(mesh.get_time_s() + 60);
    for (RadioId radio = 1; radio < radio_count; ++radio) {
      EXPECT_EQ(mesh.get_entry(radio, 0).flag_version, expected.flag_version) << "radio=" << radio;
    }
    EXPECT_EQ(mesh.get_entry(0, 0).has_emergency, expected.has_emergency);
  }
}

}  // namespace
}  // namespace ridgeline::harness
