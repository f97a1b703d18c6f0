#include "protocol/reconciliation/reconciler_fixture.hpp"

namespace ridgeline::harness {
namespace {

class ReleasePolicyTest : public ReconcilerTest {
 protected:
  /// The observer receives no exchange frame of `step`.
  void drop_step(core::ExchangeStep step) {
    mesh.get_radio(observer).is_view_checked = false;
    mesh.filter_frame = [this, step](const AirFrame& frame, RadioId receiver) {
      const std::optional<core::ExchangeMessage> message = codec.open_message(frame.payload);
      return receiver != observer || !message || message->step != step;
    };
  }
};

TEST_F(ReleasePolicyTest, AgreementOfTheNeighborsReleasesBeforeTheDeadline) {
  restart_radio(observer, 1, lose_subject());
  run_for(100);
  expect_final_position();
}

TEST_F(ReleasePolicyTest, RadioWithEmptyStorageAsksThoughNoSummaryArrives) {
  lose_subject();
  // Of the slotted frames, only confirmations without a summary pass to and from the observer.
  mesh.get_radio(observer).is_view_checked = false;
  mesh.filter_frame = [this](const AirFrame& frame, RadioId receiver) {
    return codec.open_message(frame.payload) ||
           (frame.sender != observer &&
            (receiver != observer || frame.payload.size() == core::tag_bytes));
  };
  for (RadioId radio = 1; radio < subject; ++radio) {
    mesh.get_radio(radio).is_view_checked = false;
  }
  restart_radio(observer, 1, Bytes{});
  run_for(40);
  EXPECT_TRUE(mesh.get_radio(observer).node->find_held_position(subject));
}

TEST_F(ReleasePolicyTest, OfferedTrackIsAwaitedBeyondTheDeadline) {
  const Bytes old_storage = lose_subject();
  drop_step(core::ExchangeStep::entries);
  restart_radio(observer, 1, old_storage);
  run_for(300);
  EXPECT_EQ(get_subject_entry().status, EntryStatus::unknown);
  mesh.filter_frame = {};
  run_for(60);
  expect_final_position();
}

TEST_F(ReleasePolicyTest, SilenceOfANeighborThatIsHeardConfirmsNothingUntilTheTimeout) {
  const Bytes old_storage = lose_subject();
  mesh.get_radio(observer).is_view_checked = false;
  mesh.filter_frame = [](const AirFrame& frame, RadioId) { return frame.sender != observer; };
  restart_radio(observer, 1, old_storage);
  run_for(600);
  EXPECT_EQ(get_subject_entry().status, EntryStatus::unknown);
  run_for(30);
  EXPECT_EQ(get_subject_entry().status, EntryStatus::recovered);
}

TEST_F(ReleasePolicyTest, IsolatedRadioReleasesOnlyAtTheDeadline) {
  const Bytes old_storage = lose_subject();
  mesh.get_radio(observer).is_isolated = true;
  mesh.get_radio(observer).is_view_checked = false;
  restart_radio(observer, 1, old_storage);
  run_for(115);
  EXPECT_EQ(get_subject_entry().status, EntryStatus::unknown);
  run_for(3);
  EXPECT_EQ(get_subject_entry().status, EntryStatus::recovered);
}

TEST_F(ReleasePolicyTest, FirstTrackAfterTheDeadlineWaitsForNewerOnes) {
  constexpr RadioId stale_holder = 1;
  warm_up_mesh();
  mesh.get_radio(stale_holder).is_isolated = true;
  mesh.get_radio(stale_holder).is_view_checked = mesh.get_radio(observer).is_view_checked = false;
  run_for(200);
  mesh.crash_radio(subject);
  run_for(100);
  final_fix_s = get_subject_entry().fix_time_s;
  ASSERT_LT(mesh.get_entry(stale_holder, subject).fix_time_s, final_fix_s);
  mesh.get_radio(observer).is_isolated = true;
  restart_radio(observer, 1, Bytes{});
  run_for(200);
  mesh.get_radio(stale_holder).is_isolated = mesh.get_radio(observer).is_isolated = false;
  mesh.filter_frame = [this](const AirFrame& frame, RadioId receiver) {
    return mesh.get_radio(observer).node->find_held_position(subject) ||
           (frame.sender <= stale_holder) == (receiver <= stale_holder);
  };
  mesh.run_until(mesh.get_time_s() + 150, [&] {
    const MapEntry entry = get_subject_entry();
    ASSERT_TRUE(entry.status == EntryStatus::unknown || entry.fix_time_s == final_fix_s)
        << "time_s=" << mesh.get_time_s();
  });
  expect_final_position();
}

TEST_F(ReleasePolicyTest, TrackUnderAnotherTimeIsRefused) {
  warm_up_mesh();
  mesh.crash_radio(subject);
  run_for(100);
  mesh.get_radio(observer).is_view_checked = false;
  core::ExchangeMessage message{
      .kind = core::EntryKind::track, .step = core::ExchangeStep::entries, .sender = 1};
  message.entries.append({subject, core::Track{200, 200}});
  for (const std::int64_t error_us : {1'000'000, 0}) {
    message.time = (mesh.get_time_us() + error_us) / core::exchange_time_unit_us;
    mesh.deliver_frame(observer, mesh.get_time_us(), codec.seal_message(message));
    run_for(2);
    EXPECT_EQ(get_subject_entry().fix_time_s == 200, error_us == 0) << "error_us=" << error_us;
  }
}

}  // namespace
}  // namespace ridgeline::harness
