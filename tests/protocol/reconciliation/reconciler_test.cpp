#include <fmt/format.h>

#include <set>

#include "protocol/platform/energy_budget.hpp"
#include "protocol/reconciliation/reconciler_fixture.hpp"
#include "protocol/sole_holder.hpp"

namespace ridgeline::harness {
namespace {

TEST_F(ReconcilerTest, MeshWithADeadRadioSendsNoExchangeFrame) {
  lose_subject();
  const double start_s = mesh.get_time_s();
  run_for(600);
  EXPECT_TRUE(find_exchange_frames(mesh, start_s).empty());
}

TEST_F(ReconcilerTest, RadiosThatAgreeOnAFlagSendOnlyAFewSummaries) {
  raise_flag_after_warm_up();
  run_for(30);
  const double start_s = mesh.get_time_s();
  run_for(600);
  const std::vector<AirFrame> frames = find_exchange_frames(mesh, start_s);
  EXPECT_LE(frames.size(), 30U);
  for (const AirFrame& frame : frames) {
    ASSERT_EQ(codec.open_message(frame.payload).value().step, core::ExchangeStep::summary);
  }
}

TEST_F(ReconcilerTest, RadioWithoutAPositionLearnsItsOwnTrackAndStopsComparing) {
  warm_up_mesh();
  subject_radio.filter_sample = [](GnssSample sample) {
    sample.accuracy_cm = UINT32_MAX;
    return sample;
  };
  for (RadioId radio = 0; radio <= subject; ++radio) {
    mesh.get_radio(radio).is_view_checked = false;
  }
  restart_radio(subject, 1);
  run_for(300);
  ASSERT_EQ(get_subject_entry().status, EntryStatus::stale);
  const double start_s = mesh.get_time_s();
  run_for(300);
  EXPECT_TRUE(find_exchange_frames(mesh, start_s).empty());
}

/// The partition ends before any subject is silent, so nothing but the hashes shows the difference.
TEST_F(ReconcilerTest, FinalReportOfABriefPartitionReachesTheOtherSide) {
  warm_up_mesh();
  start_partition();
  const IncidentTimeS shown_s = mesh.get_entry(neighbor, subject).fix_time_s;
  while (mesh.get_entry(neighbor, subject).fix_time_s == shown_s) {
    run_for(1);
  }
  mesh.crash_radio(subject);
  final_fix_s = mesh.get_entry(neighbor, subject).fix_time_s;
  ASSERT_LT(get_subject_entry().fix_time_s, final_fix_s);
  // Digests would bring the report after the partition.
  mesh.filter_frame = [this](const AirFrame& frame, RadioId receiver) {
    return frame.sender != neighbor || frame.payload.size() < 8 ||
           codec.open_message(frame.payload) || receiver == subject;
  };
  run_for(120);
  EXPECT_EQ(get_subject_entry().fix_time_s, final_fix_s);
}

TEST_F(ReconcilerTest, NoNonceRepeatsAcrossRestarts) {
  start_mesh_without_gnss();
  request_flag_until_echoed(true);
  for (int boot_index = 0; boot_index < 10; ++boot_index) {
    restart_radio(observer, 1, Bytes{});
    run_for(60);
  }
  const std::vector<AirFrame> frames = find_exchange_frames(mesh, 0);
  std::set<std::uint64_t> nonces;
  for (const AirFrame& frame : frames) {
    nonces.insert(codec.open_message(frame.payload).value().nonce);
  }
  EXPECT_GE(frames.size(), 100U);
  EXPECT_EQ(nonces.size(), frames.size());
}

TEST(ReconcilerCrowdTest, SummariesOf100RadiosWithoutTimeTakeAtMostTwoPercentOfTheChannel) {
  TestMesh mesh(make_provisioning(100), 1);
  start_without_gnss(mesh);
  mesh.set_emergency(0, true);
  mesh.run_until(240);
  std::int64_t airtime_us = 0;
  for (const AirFrame& frame : find_exchange_frames(mesh, 60)) {
    airtime_us += frame.end_us - frame.start_us;
  }
  EXPECT_GT(airtime_us, 0);
  EXPECT_LE(airtime_us, 180'000'000 / 50);
}

TEST(ReconcilerCrowdTest, NearRadioGetsRaisesBeforeClearsAtLowPower) {
  constexpr RadioId radio_count = 300;
  constexpr RadioId first_raise = 290;
  TestMesh mesh(make_provisioning(radio_count));
  start_without_gnss(mesh);
  make_sole_holder(mesh, first_raise, {100, true});
  core::FlagFrameCodec flag_codec(make_provisioning(radio_count));
  for (RadioId radio = 2; radio < first_raise; ++radio) {
    mesh.crash_radio(radio);
    mesh.deliver_frame(
        0, 0, flag_codec.seal_message({core::FlagMessageKind::echo, radio, {100, false}}, radio));
  }
  mesh.run_until(30);
  ExchangeFrameCodec codec(make_provisioning(radio_count));
  std::vector<RadioId> sent_subjects;
  for (const AirFrame& frame : find_exchange_frames(mesh, 0)) {
    const core::ExchangeMessage message = codec.open_message(frame.payload).value();
    for (const core::IndexedEntry& entry : message.entries) {
      EXPECT_LT(frame.power_dbm, 20);
      sent_subjects.push_back(entry.index);
    }
  }
  ASSERT_EQ(sent_subjects.size(), radio_count - 2);
  EXPECT_EQ(sent_subjects.front(), first_raise);
}

/// Returns the energy of radio 0's exchange frames, whose neighbor loses its storage every 20 s.
double measure_repair_energy_mj(const Provisioning& provisioning, double spacing_m,
                                int duration_s) {
  TestMesh mesh(provisioning, spacing_m);
  start_without_gnss(mesh);
  make_sole_holder(mesh, 2, {30'000, true, 0, 0x10101, 9});
  for (int time_s = 20; time_s <= duration_s; time_s += 20) {
    mesh.run_until(time_s);
    mesh.crash_radio(1);
    mesh.boot_radio(1, Bytes{});
  }
  double energy_mj = 0;
  for (const AirFrame& frame : find_exchange_frames(mesh, 0)) {
    const auto& powers_dbm = provisioning.radio.tx_power_dbm;
    const auto power_index = static_cast<std::uint8_t>(
        std::ranges::find(powers_dbm, frame.power_dbm) - powers_dbm.begin());
    energy_mj += frame.sender == 0 ? static_cast<double>(frame.end_us - frame.start_us) / 1e6 *
                                         core::get_transmit_power_mw(provisioning, power_index)
                                   : 0;
  }
  return energy_mj;
}

TEST(ReconcilerCrowdTest, RepairsWithoutTimeUseAQuarterOfTheSparePower) {
  constexpr int duration_s = 1800;
  const Provisioning provisioning = make_provisioning(200);
  const double allowed_mj =
      duration_s / 4.0 *
      core::get_spare_power_mw(provisioning, core::resolve_settings(provisioning, {}));
  // One second is borrowed, and the last frame can exceed that.
  const double max_mj = allowed_mj + 1.1 * core::get_transmit_power_mw(provisioning, 0);
  const double far_mj = measure_repair_energy_mj(provisioning, 2000, duration_s);
  EXPECT_LE(far_mj, max_mj);
  EXPECT_GE(far_mj, allowed_mj / 2);
  const double near_mj = measure_repair_energy_mj(provisioning, 50, duration_s);
  EXPECT_LE(near_mj, max_mj);
  EXPECT_GE(near_mj, allowed_mj / 4);
}

/// Applies random requests, deaths, partitions, GNSS outages and restarts with kept, old or empty
/// storage to a line of three hops.
class TableHistory {
 public:
  explicit TableHistory(std::uint64_t seed)
      : random_(seed), mesh_(make_provisioning(radio_count), 600, seed) {
    mesh_.loss = 0.25;
    for (RadioId radio = 0; radio < radio_count; ++radio) {
      mesh_.get_radio(radio).track = make_patrol_track({radio * 600.0, 0}, 4000);
    }
    mesh_.run_until(40);
  }

  void apply_random_operation() {
    const auto radio = static_cast<RadioId>(random_() % radio_count);
    TestRadio& state = mesh_.get_radio(radio);
    const std::size_t operation = random_() % 8;
    if (!state.node) {
      mesh_.boot_radio(radio, operation < 4 ? std::optional(backups_.at(radio)) : std::nullopt);
    } else if (operation < 2) {
      mesh_.set_emergency(radio, !mesh_.get_status(radio).is_emergency_requested);
    } else if (operation == 2) {
      state.is_isolated = !state.is_isolated;
    } else if (operation == 3) {
      state.filter_sample = [](const GnssSample&) { return std::nullopt; };
    } else if (operation == 4) {
      backups_.at(radio) = state.platform.get_durable_storage();
    } else {
      mesh_.crash_radio(radio, operation == 5);
    }
    mesh_.run_until(mesh_.get_time_s() + std::array{0.02, 3.0, 30.0}.at(random_() % 3));
  }

  /// Every third radio dies, and the faults of the others end.
  void expect_convergence() {
    for (RadioId radio = 0; radio < radio_count; ++radio) {
      TestRadio& state = mesh_.get_radio(radio);
      state.is_isolated = false;
      state.filter_sample = {};
      if (is_dead(radio) && state.node) {
        mesh_.crash_radio(radio);
      } else if (!is_dead(radio) && !state.node) {
        mesh_.boot_radio(radio);
      }
    }
    mesh_.run_until(mesh_.get_time_s() + 240);
    for (RadioId subject = 0; subject < radio_count; ++subject) {
      const MapEntry expected = mesh_.get_entry(0, subject);
      for (RadioId observer = 1; observer < radio_count; ++observer) {
        if (is_dead(observer)) {
          continue;
        }
        const MapEntry entry = mesh_.get_entry(observer, subject);
        SCOPED_TRACE(fmt::format("observer={} subject={}", observer, subject));
        EXPECT_EQ(entry.flag_version, expected.flag_version);
        EXPECT_TRUE(!is_dead(subject) || entry.fix_time_s == expected.fix_time_s);
      }
    }
  }

 private:
  static constexpr RadioId radio_count = 10;
  static bool is_dead(RadioId radio) { return radio % 3 == 1; }

  std::mt19937_64 random_;
  TestMesh mesh_;
  /// Empty storage, until a radio has a backup.
  std::array<Bytes, radio_count> backups_{};
};

TEST(ReconcilerHistoryTest, FlagsAndLastKnownPositionsConvergeInRandomHistories) {
  for (std::uint64_t seed = 1; seed <= 60 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    TableHistory history(seed);
    for (std::uint64_t count = 10 + seed % 50; count > 0; --count) {
      history.apply_random_operation();
    }
    history.expect_convergence();
  }
}

}  // namespace
}  // namespace ridgeline::harness
