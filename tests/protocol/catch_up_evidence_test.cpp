// The evidence that `CatchUp` requires before it shows a last known position after a storage loss.
#include <gtest/gtest.h>

#include "protocol/catch_up.hpp"
#include "protocol/harness/test_mesh.hpp"

namespace ridgeline::core {
namespace {

constexpr RadioId neighbor = 1;
constexpr RadioId subject = 2;
constexpr RadioId control_subject = 3;
constexpr IncidentTimeS boot_s = 1500;
constexpr Track old_track{600, 600};
/// After the release of last known positions at 116 s, and before the catch-up's timeout.
constexpr int check_uptime_s = 130;

/// Radio 0, which boots at `boot_s`, by default with empty storage, and hears each uplink of
/// `neighbor`.
class CatchUpEvidenceTest : public testing::Test {
 protected:
  explicit CatchUpEvidenceTest(std::uint32_t radio_count = 400, const Track& stored_track = {})
      : provisioning(harness::make_provisioning(radio_count)) {
    if (stored_track.confirmed_time_s != no_time) {
      store_subject_track(stored_track);
      state.view.load_storage();
    }
    state.clock.update({.unix_time_s = harness::incident_start_unix_s + boot_s + uptime_s,
                        .local_time_us = get_local_time_us(),
                        .position = {},
                        .velocity = {}});
    catch_up.restart_timers(get_local_time_us());
  }

  /// Writes `track` as an earlier boot would have. The first sync of a boot writes nothing.
  void store_subject_track(const Track& track) {
    RadioState earlier{provisioning, resolve_settings(provisioning, {}), platform};
    earlier.view.load_storage();
    earlier.table.merge_anchor(subject, track);
    for (int sync_count = 0; sync_count < 2; ++sync_count) {
      earlier.view.start_commit();
      earlier.view.finish_commit(platform.complete_sync());
    }
  }
  void send_queries() {
    for (int query_count = 0; query_count < 10; ++query_count) {
      state.start_digest(state.neighborhood.get_cycle());
      state.digest.needs.append({.subject = subject,
                                 .kind = NeedKind::last_known,
                                 .held_time_s = catch_up.get_query_time_s(subject)});
      catch_up.record_query(true);
      run_cycle();
    }
  }
  [[nodiscard]] LocalTimeUs get_local_time_us() const { return uptime_s * microseconds_per_second; }
  void run_cycle() {
    const int cycle_s = state.context.schedule.get_cycle_s();
    uptime_s += cycle_s;
    const Cycle cycle = (boot_s + uptime_s) / cycle_s;
    if (is_overloaded) {
      state.gossip.request_level(cycle, 1);
      state.backbone.set_suspended(true);
    }
    state.neighborhood.start_cycle(cycle, is_overloaded);
    state.neighborhood.record_uplink(neighbor, cycle, -60, {});
    catch_up.record_uplink(neighbor, 30);
    catch_up.start_cycle(get_local_time_us());
    catch_up.update_view(get_local_time_us());
  }
  void run_until(int end_uptime_s) {
    while (uptime_s < end_uptime_s) {
      run_cycle();
    }
  }
  void receive_old_track(RadioId owner) {
    ASSERT_TRUE(state.table.merge_anchor(owner, old_track));
    catch_up.record_news(owner, true);
  }

  Provisioning provisioning;
  harness::MemoryPlatform platform{1};
  RadioState radio{provisioning, resolve_settings(provisioning, {}), platform};
  NodeState state{radio};
  CatchUp catch_up{state};
  int uptime_s = 1;
  bool is_overloaded = false;
};

TEST_F(CatchUpEvidenceTest, EqualAnchorUnderOverloadCountsOnlyWithUnansweredQueries) {
  is_overloaded = true;
  ASSERT_TRUE(state.table.merge_anchor(subject, old_track));
  catch_up.record_match(subject, neighbor);
  receive_old_track(control_subject);
  run_until(check_uptime_s);
  EXPECT_TRUE(state.view.is_recovered(control_subject));
  EXPECT_FALSE(state.view.is_recovered(subject));

  send_queries();
  EXPECT_TRUE(state.view.is_recovered(subject));
}

TEST_F(CatchUpEvidenceTest, OffersThatAreNeverDeliveredWithholdALateTrackOnlyUntilTheTimeout) {
  run_until(700);
  ASSERT_FALSE(state.is_catching_up);
  receive_old_track(subject);
  const auto run_with_offers = [&](int end_uptime_s) {
    while (uptime_s < end_uptime_s) {
      catch_up.record_offer(subject, old_track.confirmed_time_s + 100);
      run_cycle();
    }
  };
  run_with_offers(1000);
  EXPECT_FALSE(state.view.is_recovered(subject));
  run_with_offers(1310);
  EXPECT_TRUE(state.view.is_recovered(subject));
}

TEST_F(CatchUpEvidenceTest, FirstTrackIsWithheldOnlyIfItArrivesAfterTheDeadline) {
  run_until(110);
  // Without a steady neighbor, the catch-up ends at its first opportunity.
  state.neighborhood.start_cycle(state.neighborhood.get_cycle() + 10, false);
  catch_up.update_view(117 * microseconds_per_second);
  ASSERT_FALSE(state.is_catching_up);
  receive_old_track(subject);
  catch_up.update_view(120 * microseconds_per_second);
  receive_old_track(control_subject);
  EXPECT_TRUE(state.view.is_recovered(subject));
  EXPECT_FALSE(state.view.is_recovered(control_subject));
}

TEST_F(CatchUpEvidenceTest, OnlyRaisedFlagsAreComparedAfterEachContactAmongManySilentSubjects) {
  constexpr RadioId resuming_subject = 5;
  run_until(700);
  ASSERT_FALSE(state.is_catching_up);
  state.table.merge_notice(subject, first_raise_notice);
  int flagged_count = 0;
  int unflagged_count = 0;
  for (int contact_count = 0; contact_count < 5; ++contact_count) {
    const IncidentTimeS time_s = boot_s + uptime_s;
    ASSERT_TRUE(state.table.merge_anchor(resuming_subject, {time_s, time_s}));
    run_until(uptime_s + 35);
    flagged_count += catch_up.needs_last_known(subject) ? 1 : 0;
    unflagged_count += catch_up.needs_last_known(control_subject) ? 1 : 0;
    for (const int end_s = uptime_s + 150; uptime_s < end_s; run_cycle()) {
      state.start_digest(state.neighborhood.get_cycle());
      for (RadioId other = 0; other < state.table.get_size(); ++other) {
        state.digest.needs.append({.subject = other, .kind = NeedKind::last_known});
      }
      catch_up.record_query(true);
    }
  }
  EXPECT_EQ(flagged_count, 5);
  EXPECT_EQ(unflagged_count, 1);
}

TEST_F(CatchUpEvidenceTest, LossyRadioWaitsForItsSteadyNeighbor) {
  ASSERT_TRUE(state.table.merge_anchor(subject, old_track));
  const int shard_count = state.context.schedule.get_shard_count();
  while (uptime_s < check_uptime_s) {
    run_cycle();
    // Every second uplink of 100 other radios is lost.
    const Cycle cycle = state.neighborhood.get_cycle();
    for (RadioId sender = 10; cycle % (2 * shard_count) == 0 && sender < 110; ++sender) {
      state.neighborhood.record_uplink(sender, cycle, -60, {});
    }
  }
  ASSERT_TRUE(state.neighborhood.is_lossy());
  EXPECT_FALSE(state.view.is_recovered(subject));
}

class RecentStorageEvidenceTest : public CatchUpEvidenceTest {
 protected:
  RecentStorageEvidenceTest() : CatchUpEvidenceTest(400, {boot_s - 60, boot_s - 60}) {}
};

TEST_F(RecentStorageEvidenceTest, TrackIsWithheldUntilItHasBeenQueried) {
  ASSERT_FALSE(state.view.may_have_lost_storage());
  run_until(check_uptime_s);
  EXPECT_FALSE(state.view.is_recovered(subject));
  send_queries();
  EXPECT_TRUE(state.view.is_recovered(subject));
}

class LargeRosterEvidenceTest : public CatchUpEvidenceTest {
 protected:
  LargeRosterEvidenceTest() : CatchUpEvidenceTest(1000) {}
};

TEST_F(LargeRosterEvidenceTest, TrackFromAPeerIsWithheldWhileALaterStepIsLogged) {
  ASSERT_TRUE(state.context.is_large());
  ASSERT_TRUE(state.table.merge_step(subject, boot_s - 10, {}));
  catch_up.record_news(subject, false);
  receive_old_track(subject);
  receive_old_track(control_subject);
  run_until(check_uptime_s);
  EXPECT_TRUE(state.view.is_recovered(control_subject));
  EXPECT_FALSE(state.view.is_recovered(subject));

  ASSERT_TRUE(state.table.merge_anchor(subject, {boot_s - 10, boot_s - 10}));
  catch_up.record_news(subject, true);
  run_cycle();
  EXPECT_TRUE(state.view.is_recovered(subject));
}

}  // namespace
}  // namespace ridgeline::core
