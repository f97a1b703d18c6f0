#include <fmt/format.h>
#include <gtest/gtest.h>

#include <array>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "protocol/harness/test_mesh.hpp"

namespace ridgeline::harness {
namespace {

/// Applies random requests and faults to one radio of three, and models whether its last request
/// is an acknowledged raise or clear that the mesh must keep.
class RandomHistory {
 public:
  explicit RandomHistory(std::uint64_t seed)
      : random_(seed), mesh_(make_provisioning(3), 50, seed) {
    for (const RadioId peer : {1, 2}) {
      set_gnss(peer, has_peer_gnss_);
    }
    set_gnss(subject, draw_flag());
    run_for(60);
  }

  void run_steps(int step_count) {
    for (int step = 0; step < step_count && !testing::Test::HasFailure(); ++step) {
      apply_random_operation();
      run_for(std::array{0.0, 0.02, 1.0, 6.0, 45.0}.at(draw_index(5)));
      if (is_raise_acknowledged_ && is_raise_stored_) {
        EXPECT_TRUE(mesh_.get_entry(subject, subject).has_emergency) << log_;
      }
    }
  }

  /// Raises the flag between two restarts, mostly out of range: the hardest request to order.
  void raise_between_restarts() {
    mesh_.get_radio(subject).is_isolated = log_operation("is_isolated", draw_index(4) > 0);
    get_platform().is_sync_failing = false;
    restart_subject(draw_flag());
    request_flag(true);
    run_for(3);
    restart_subject(draw_index(4) == 0);
  }

  /// Clears the flag with working storage, and restarts with that storage. Returns whether the
  /// mesh must keep the clear.
  bool clear_before_restart() {
    get_platform().is_sync_failing = false;
    request_flag(false);
    run_for(std::array{3.0, 45.0}.at(draw_index(2)));
    const NodeStatus status = mesh_.get_status(subject);
    // `ExpectedFailureFlagTest` has the other clears after a storage loss.
    is_clear_acknowledged_ = has_replaced_storage_ ? has_peer_gnss_ && status.emergency_delivery ==
                                                                           EmergencyDelivery::echoed
                                                   : status.is_emergency_acknowledged;
    restart_subject(false);
    return is_clear_acknowledged_;
  }

  /// Ends the partitions and GNSS outages, and checks all maps.
  void expect_convergence() {
    for (RadioId radio = 0; radio < mesh_.get_radio_count(); ++radio) {
      mesh_.get_radio(radio).is_isolated = false;
      set_gnss(radio, true);
    }
    run_for(180);
    for (RadioId radio = 0; radio < mesh_.get_radio_count(); ++radio) {
      const bool has_emergency = mesh_.get_entry(radio, subject).has_emergency;
      if (is_clear_acknowledged_) {
        EXPECT_FALSE(has_emergency) << "radio=" << radio << log_;
      } else if (is_raise_acknowledged_ || boot_request_) {
        EXPECT_EQ(has_emergency, boot_request_.value_or(true)) << "radio=" << radio << log_;
      }
    }
  }

 private:
  static constexpr RadioId subject = 0;

  std::size_t draw_index(std::size_t count) { return random_() % count; }
  bool draw_flag() { return draw_index(2) == 1; }
  MemoryPlatform& get_platform() { return mesh_.get_radio(subject).platform; }
  bool log_operation(const std::string& name, bool value) {
    log_ += fmt::format("\ntime_s={:.2f} {}={}", mesh_.get_time_s(), name, value);
    return value;
  }

  void apply_random_operation() {
    const std::size_t operation = draw_index(12);
    if (operation < 3) {
      request_flag(draw_index(4) == 0 || boot_request_ != true);
    } else if (operation < 4) {
      for (std::size_t count = 1 + draw_index(100); count > 0; --count) {
        mesh_.set_emergency(subject, count % 2 == 0);
      }
      log_operation("is_burst", true);
      boot_request_.reset();
      request_flag(false);
    } else if (operation < 5) {
      get_platform().is_sync_failing = log_operation("is_sync_failing", draw_flag());
    } else if (operation < 7) {
      const auto radio = static_cast<RadioId>(draw_index(2));
      mesh_.get_radio(radio).is_isolated =
          log_operation(fmt::format("radio={} is_isolated", radio), draw_flag());
    } else if (operation < 8) {
      set_gnss(subject, log_operation("has_gnss", draw_flag()));
    } else if (operation < 9) {
      backups_.push_back(get_platform().get_durable_storage());
      log_operation("is_backup", true);
    } else {
      restart_subject(operation == 11);
    }
  }

  void request_flag(bool is_raised) {
    if (boot_request_ != log_operation("is_raised", is_raised)) {
      is_raise_acknowledged_ = is_raise_stored_ = is_raise_echoed_ = false;
    }
    boot_request_ = is_raised;
    mesh_.set_emergency(subject, is_raised);
  }

  /// A raise that storage has lost must survive only if a radio with GNSS time has echoed it.
  void restart_subject(bool is_storage_replaced) {
    has_replaced_storage_ |= is_storage_replaced;
    is_raise_stored_ = is_raise_stored_ && !is_storage_replaced;
    is_raise_acknowledged_ = is_raise_stored_ || (is_raise_echoed_ && has_peer_gnss_);
    boot_request_.reset();
    mesh_.crash_radio(subject, draw_flag());
    mesh_.run_until(mesh_.get_time_s() + 1);
    mesh_.boot_radio(subject, log_operation("restart: is_storage_replaced", is_storage_replaced)
                                  ? std::optional(backups_.at(draw_index(backups_.size())))
                                  : std::nullopt);
  }

  void set_gnss(RadioId radio, bool has_gnss) {
    mesh_.get_radio(radio).filter_sample = [has_gnss](const GnssSample& sample) {
      return has_gnss ? std::optional(sample) : std::nullopt;
    };
  }

  void run_for(double duration_s) {
    mesh_.run_until(mesh_.get_time_s() + duration_s);
    const NodeStatus status = mesh_.get_status(subject);
    if (boot_request_ == true && status.is_emergency_acknowledged) {
      const bool is_echoed = status.emergency_delivery == EmergencyDelivery::echoed;
      is_raise_acknowledged_ = true;
      is_raise_echoed_ = is_echoed;
      // After an echo, a failed sync is repeated within 2 s.
      is_raise_stored_ |= !get_platform().is_sync_failing && duration_s > 2;
    }
  }

  std::mt19937_64 random_;
  TestMesh mesh_;
  const bool has_peer_gnss_ = draw_index(4) > 0;
  /// The first image is empty storage.
  std::vector<Bytes> backups_{Bytes{}};
  /// The flag of the last request, if it was made since the boot.
  std::optional<bool> boot_request_;
  bool is_raise_acknowledged_ = false;
  bool has_replaced_storage_ = false;
  bool is_clear_acknowledged_ = false;
  bool is_raise_stored_ = false;
  bool is_raise_echoed_ = false;
  std::string log_;
};

TEST(EmergencyOrderTest, AcknowledgedRaiseIsNeverUndoneInRandomHistories) {
  for (std::uint64_t seed = 1; seed <= 400 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    RandomHistory history(seed);
    history.run_steps(10 + static_cast<int>(seed % 40));
    if (seed % 4 > 0) {
      history.raise_between_restarts();
    }
    history.expect_convergence();
  }
}

TEST(EmergencyOrderTest, AcknowledgedClearSurvivesARestartInRandomHistories) {
  int acknowledged_count = 0;
  for (std::uint64_t seed = 1; seed <= 400 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    RandomHistory history(seed);
    history.run_steps(10 + static_cast<int>(seed % 40));
    acknowledged_count += history.clear_before_restart() ? 1 : 0;
    history.expect_convergence();
  }
  EXPECT_GT(acknowledged_count, 100);
}

}  // namespace
}  // namespace ridgeline::harness
