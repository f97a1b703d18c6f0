#include "cluster/real_time_channel.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "medium/test_scenario.hpp"

namespace ridgeline {
namespace {

using testing::ElementsAre;
using testing::Pair;

constexpr HostTimeUs origin_us = 777'000'000;

/// Host 0 of two, with the radios 0 and 2, on virtual time.
class RealTimeChannelTest : public testing::Test, public MediumIo {
 public:
  HostTimeUs read_clock() override { return origin_us + now_us; }
  const Timebase& get_timebase() override { return timebase; }
  void send_to_radio(RadioId /*radio*/, LinkMessage message) override {
    radio_messages.push_back(std::move(message));
  }
  void send_to_peers(const PeerPayload& payload) override { peer_payloads.push_back(payload); }
  void end_delivery(HostTimeUs end_us) override {
    counters.delivery_latency.add_latency(read_clock() - end_us);
  }
  void emit_record(Record record) override { records.push_back(std::move(record)); }

  void start_channel() {
    channel.emplace(scenario, deployment, 5000, *this, counters, checkpoints, fault_selections);
    for (const RadioId radio : {0, 2}) {
      channel->handle_radio_status(
          {.radio_id = radio, .boot_time_us = origin_us, .http_port = 80, .is_listening = true});
    }
  }
  void advance_to(TrueTimeUs time_us) {
    now_us = time_us;
    channel->advance_to(read_clock());
  }
  /// The frame is on air for 4.4 ms.
  static TransmitRequest make_frame(RadioId sender, std::int64_t start_us) {
    return {.radio_id = sender, .start_time_us = start_us, .payload = {1, 2, 3, 4}};
  }
  /// The channel must be idle from 11 ms before `start_us`.
  static ConditionalRequest make_conditional_frame(RadioId sender, std::int64_t start_us) {
    return {make_frame(sender, start_us), 11'000};
  }
  /// Returns the scenario start time and `is_sent` of each result.
  [[nodiscard]] std::vector<std::pair<TrueTimeUs, bool>> get_results() const {
    std::vector<std::pair<TrueTimeUs, bool>> results;
    for (const TransmitResult& result : select_all<TransmitResult>(radio_messages)) {
      results.emplace_back(result.start_time_us - origin_us, result.is_sent);
    }
    return results;
  }
  template <typename Alternative, typename Variant>
  static std::vector<Alternative> select_all(const std::vector<Variant>& values) {
    std::vector<Alternative> selected;
    for (const Variant& value : values) {
      if (const auto* alternative = std::get_if<Alternative>(&value)) {
        selected.push_back(*alternative);
      }
    }
    return selected;
  }
  [[nodiscard]] std::vector<FrameDelivery> get_deliveries() const {
    return select_all<FrameDelivery>(radio_messages);
  }

  /// Asks now for the interval from `begin_us` to `end_us`, and returns the reply.
  bool query_carrier(RadioId radio, TrueTimeUs begin_us, TrueTimeUs end_us) {
    radio_messages.clear();
    EXPECT_TRUE(channel->handle_carrier_query(
        {radio, origin_us + begin_us, origin_us + end_us, origin_us + end_us + 5000}));
    advance_to(now_us);
    const CarrierReply reply = select_all<CarrierReply>(radio_messages).at(0);
    EXPECT_EQ(reply.radio_id, radio);
    EXPECT_EQ(reply.end_time_us, origin_us + end_us);
    return reply.is_busy;
  }
  bool is_busy_at(RadioId radio, TrueTimeUs time_us) {
    now_us = time_us + 1000;
    return query_carrier(radio, time_us, time_us);
  }

  Scenario scenario = make_static_scenario({{0, 0}, {500, 0}, {0, 100}, {-500, 0}}, 100);
  Deployment deployment{.hosts = {{"first", 1}, {"second", 1}}};
  Timebase timebase{1'800'000'000, origin_us};
  TrueTimeUs now_us = -1000;
  MediumCounters counters;
  RadioCheckpoints checkpoints;
  FaultSelections fault_selections;
  std::optional<RealTimeChannel> channel;
  std::vector<LinkMessage> radio_messages;
  std::vector<PeerPayload> peer_payloads;
  std::vector<Record> records;
};

TEST_F(RealTimeChannelTest, LateWakeupDeliversTheExactStartTime) {
  start_channel();
  channel->handle_local_frame(make_frame(0, origin_us + 100'123));
  advance_to(104'000);
  EXPECT_TRUE(get_deliveries().empty());
  advance_to(180'000);
  ASSERT_EQ(get_deliveries().size(), 1);
  EXPECT_EQ(get_deliveries()[0].radio_id, 2);
  EXPECT_EQ(get_deliveries()[0].start_time_us, origin_us + 100'123);
  EXPECT_EQ(select_all<TransmitRequest>(peer_payloads).at(0).start_time_us, 100'123);
  EXPECT_EQ(select_all<FrameRecord>(records).size(), 1);
  EXPECT_EQ(counters.delivery_latency.counts[10], 1);
}

TEST_F(RealTimeChannelTest, StuckTransmitterOfAnotherHostIsACarrierAlsoAfterARejoin) {
  scenario.faults = {make_fault(FaultKind::stuck_transmitter, {1}, 1.5, 3)};
  now_us = 2'500'000;
  start_channel();
  EXPECT_TRUE(is_busy_at(0, 2'600'000));
  EXPECT_TRUE(is_busy_at(0, 3'000'100));
  EXPECT_TRUE(is_busy_at(0, 4'499'000));
  EXPECT_FALSE(is_busy_at(0, 4'501'000));
}

TEST_F(RealTimeChannelTest, SecondIncidentReachesOnlyTheRadioThatIsNotDeafAndIsNotRecorded) {
  scenario.faults = {make_fault(FaultKind::second_incident, {1}, 0, 10),
                     make_fault(FaultKind::deaf, {0}, 0, 10)};
  scenario.faults[0].delay_s = 1;
  start_channel();
  channel->handle_peer_frame(make_frame(1, 100'000));
  advance_to(200'000);
  advance_to(1'200'000);
  const std::vector<FrameDelivery> deliveries = get_deliveries();
  ASSERT_THAT(deliveries, ElementsAre(testing::Field(&FrameDelivery::radio_id, 2),
                                      testing::Field(&FrameDelivery::radio_id, 2)));
  EXPECT_EQ(deliveries[1].start_time_us, origin_us + 1'100'000);
  EXPECT_NE(deliveries[1].payload, deliveries[0].payload);
  EXPECT_EQ(select_all<FrameRecord>(records).size(), 1);
}

TEST_F(RealTimeChannelTest, RejoinSendsOnlyTheEmergencyInputsThatARadioHasMissed) {
  for (const auto& [radio, duration_s] : {std::pair<RadioId, double>{0, 90}, {2, 25}}) {
    Fault& fault = scenario.faults.emplace_back();
    fault.kind = FaultKind::emergency;
    fault.selection = RadioSelection::listed;
    fault.radios = {radio};
    fault.at_s = 5;
    fault.duration_s = duration_s;
    checkpoints[radio].last_running_s = 25;
  }
  now_us = 35'500'000;
  start_channel();
  advance_to(36'000'000);
  EXPECT_THAT(select_all<EmergencyInput>(radio_messages),
              ElementsAre(testing::FieldsAre(2, false)));
}

TEST_F(RealTimeChannelTest, RejoinKeepsARecordedBusiestSelectionAndRecordsANewOne) {
  for (const FaultKind kind : {FaultKind::crash, FaultKind::gnss_jump}) {
    Fault& fault = scenario.faults.emplace_back();
    fault.kind = kind;
    fault.selection = RadioSelection::busiest;
    fault.selection_count = 1;
    fault.at_s = 5;
    fault.duration_s = 90;
  }
  fault_selections[0] = {2};
  now_us = 35'500'000;
  start_channel();
  EXPECT_THAT(select_all<RadioChanges>(records).at(0).changes,
              ElementsAre(testing::FieldsAre(0, RadioEvent::boot, 0)));
  EXPECT_THAT(select_all<FaultSelection>(records),
              ElementsAre(testing::FieldsAre(1, ElementsAre(0))));
}

TEST_F(RealTimeChannelTest, RejoinKeepsTheBatteryShare) {
  checkpoints[2].battery_share = 0.25;
  checkpoints[0].battery_share = 0;
  now_us = 35'500'000;
  start_channel();
  advance_to(36'000'000);
  EXPECT_NEAR(select_all<HostSecond>(records).at(0).radios.at(1).battery_share, 0.25, 1e-4);
  EXPECT_THAT(select_all<RadioChanges>(records).at(0).changes,
              ElementsAre(testing::FieldsAre(2, RadioEvent::boot, 0)));
}

TEST_F(RealTimeChannelTest, EmergencyLogEntryReachesThePeers) {
  start_channel();
  channel->handle_local_emergency({2, origin_us + 7, true});
  EXPECT_THAT(select_all<EmergencyLogEntry>(peer_payloads),
              ElementsAre(testing::FieldsAre(2, 7, true)));
}

TEST_F(RealTimeChannelTest, EmptyBatteryCrashesTheRadioOnce) {
  // Listening uses this charge in 1.5 s.
  scenario.budget.initial_charge = 1.5 * 0.21 / (4.4 * 3600);
  start_channel();
  records.clear();
  for (int time_s = 0; time_s <= 4; ++time_s) {
    advance_to(time_s * microseconds_per_second);
  }
  channel->handle_local_frame(make_frame(0, origin_us + 4'100'000));
  advance_to(4'200'000);
  EXPECT_TRUE(select_all<FrameRecord>(records).empty());
  const auto crashes_radio = [](RadioId radio) {
    return testing::FieldsAre(2'000'000,
                              ElementsAre(testing::FieldsAre(radio, RadioEvent::crash, 0)));
  };
  EXPECT_THAT(select_all<RadioChanges>(records), ElementsAre(crashes_radio(0), crashes_radio(2)));
}

TEST_F(RealTimeChannelTest, FramesOfOtherHostsCollideWhateverTheirArrivalOrder) {
  start_channel();
  channel->handle_peer_frame(make_frame(3, 102'000));
  channel->handle_peer_frame(make_frame(1, 100'000));
  advance_to(200'000);
  EXPECT_TRUE(get_deliveries().empty());
  EXPECT_EQ(counters.modelled.outcomes[static_cast<std::size_t>(Outcome::collision)], 4);
  EXPECT_EQ(counters.transport_drops, MediumCounters().transport_drops);
}

TEST_F(RealTimeChannelTest, MissedDeadlinesAreCountedApartFromModelledLoss) {
  start_channel();
  channel->handle_peer_frame(make_frame(1, 100'000));
  advance_to(110'000);
  channel->handle_peer_frame(make_frame(3, 102'000));
  channel->handle_local_frame(make_frame(0, origin_us + 103'000));
  channel->handle_peer_frame(make_frame(1, 200'000));
  advance_to(900'000);
  EXPECT_EQ(get_deliveries().size(), 2);
  EXPECT_TRUE(peer_payloads.empty());
  EXPECT_EQ(counters.get_drop_count(TransportDrop::missed_peer_deadline), 1);
  EXPECT_EQ(counters.get_drop_count(TransportDrop::missed_local_deadline), 1);
  EXPECT_EQ(counters.get_drop_count(TransportDrop::missed_delivery_deadline), 1);
  EXPECT_EQ(counters.modelled.outcomes, (decltype(counters.modelled.outcomes){2}));
}

TEST_F(RealTimeChannelTest, RefusesDuplicatesAndImpossibleFrames) {
  start_channel();
  channel->handle_peer_frame(make_frame(1, 100'000));
  channel->handle_peer_frame(make_frame(1, 100'000));
  channel->handle_peer_frame(make_frame(0, 200'000));
  channel->handle_peer_frame(make_frame(5, 200'000));
  channel->handle_local_frame(make_frame(1, origin_us + 200'000));
  TransmitRequest unknown_power = make_frame(3, 200'000);
  unknown_power.power_index = 4;
  channel->handle_peer_frame(unknown_power);
  advance_to(300'000);
  EXPECT_EQ(get_deliveries().size(), 2);
  EXPECT_EQ(counters.get_drop_count(TransportDrop::invalid_datagram), 5);
}

TEST_F(RealTimeChannelTest, CarrierLastsForTheAirtimeWhateverTheLoss) {
  scenario.faults = {make_fault(FaultKind::loss, {0}, 0, until_end_s)};
  scenario.faults[0].loss = 1;
  scenario.channel.corruption = 0;
  start_channel();
  channel->handle_peer_frame(make_frame(1, 100'000));
  EXPECT_FALSE(is_busy_at(0, 100'399));
  EXPECT_TRUE(is_busy_at(0, 100'400));
  EXPECT_TRUE(is_busy_at(0, 104'399));
  EXPECT_FALSE(is_busy_at(0, 104'400));
  EXPECT_EQ(counters.modelled.outcomes[static_cast<std::size_t>(Outcome::link_loss)], 1);
  EXPECT_EQ(counters.transport_drops, MediumCounters().transport_drops);
}

TEST_F(RealTimeChannelTest, CarrierRespectsPartitionsPowerAndCrashes) {
  scenario.faults = {make_fault(FaultKind::partition, {2}, 0.05, 1),
                     make_fault(FaultKind::crash, {3}, 0.25, 1)};
  start_channel();
  TransmitRequest weak_frame = make_frame(1, 200'000);
  weak_frame.power_index = 3;
  for (const auto& frame : {make_frame(1, 100'000), weak_frame, make_frame(3, 300'000)}) {
    channel->handle_peer_frame(frame);
  }
  EXPECT_TRUE(is_busy_at(0, 100'600));
  EXPECT_FALSE(is_busy_at(2, 100'600));
  EXPECT_FALSE(is_busy_at(0, 200'600));
  EXPECT_FALSE(is_busy_at(0, 300'600));
}

TEST_F(RealTimeChannelTest, CarrierQueryCoversFramesThatEndedWithinItsInterval) {
  start_channel();
  channel->handle_peer_frame(make_frame(1, 100'000));
  advance_to(120'000);
  EXPECT_TRUE(query_carrier(0, 90'000, 120'000));
  EXPECT_TRUE(query_carrier(0, 104'399, 120'000));
  EXPECT_FALSE(query_carrier(0, 104'400, 120'000));
}

TEST_F(RealTimeChannelTest, CarrierIsBusyAfterTheDeadlineOrBeyondTheHistory) {
  start_channel();
  advance_to(1'000'000);
  EXPECT_TRUE(query_carrier(0, 994'999, 994'999));
  EXPECT_TRUE(query_carrier(0, now_us - carrier_history_us - 1, now_us));
  EXPECT_FALSE(query_carrier(0, now_us - carrier_history_us, now_us));
  EXPECT_EQ(counters.get_drop_count(TransportDrop::missed_carrier_deadline), 2);
}

TEST_F(RealTimeChannelTest, NoFrameContradictsAnIdleReply) {
  start_channel();
  EXPECT_FALSE(is_busy_at(0, 100'600));
  channel->handle_peer_frame(make_frame(1, 100'000));
  advance_to(200'000);
  EXPECT_TRUE(get_deliveries().empty());
  EXPECT_EQ(counters.get_drop_count(TransportDrop::missed_peer_deadline), 1);
}

TEST_F(RealTimeChannelTest, FirstConditionalFrameIsSentAndSilencesTheNextTurns) {
  start_channel();
  channel->handle_local_conditional_frame(make_conditional_frame(2, origin_us + 101'856));
  channel->handle_peer_conditional_frame(make_conditional_frame(1, 108'000));
  channel->handle_local_conditional_frame(make_conditional_frame(0, origin_us + 100'000));
  advance_to(200'000);
  EXPECT_THAT(get_results(), ElementsAre(Pair(100'000, true), Pair(101'856, false)));
  ASSERT_EQ(select_all<TransmitConfirmation>(peer_payloads).size(), 1);
  EXPECT_EQ(select_all<TransmitConfirmation>(peer_payloads)[0].start_time_us, 100'000);
  EXPECT_EQ(select_all<FrameRecord>(records).size(), 1);
  // The dropped frame has not kept its sender from receiving.
  ASSERT_EQ(get_deliveries().size(), 1);
  EXPECT_EQ(get_deliveries()[0].radio_id, 2);
  EXPECT_EQ(counters.transport_drops, MediumCounters().transport_drops);
}

TEST_F(RealTimeChannelTest, ConditionalFrameThatAlreadyHasACarrierIsNotForwarded) {
  start_channel();
  channel->handle_peer_frame(make_frame(1, 100'000));
  advance_to(101'000);
  channel->handle_local_conditional_frame(make_conditional_frame(0, origin_us + 112'000));
  EXPECT_THAT(get_results(), ElementsAre(Pair(112'000, false)));
  EXPECT_TRUE(peer_payloads.empty());
}

TEST_F(RealTimeChannelTest, ProbableLoserIsForwardedAtOnceAndConfirmedOnlyIfItIsSent) {
  scenario.faults = {make_fault(FaultKind::crash, {1}, 0.195, 1)};
  start_channel();
  for (const TrueTimeUs start_us : {100'000, 200'000}) {
    channel->handle_peer_frame(make_frame(1, start_us));
    channel->handle_local_conditional_frame(make_conditional_frame(0, origin_us + start_us + 1856));
  }
  EXPECT_EQ(select_all<ConditionalRequest>(peer_payloads).size(), 2);
  advance_to(300'000);
  EXPECT_THAT(get_results(), ElementsAre(Pair(101'856, false), Pair(201'856, true)));
  ASSERT_EQ(peer_payloads.size(), 3);
  EXPECT_EQ(select_all<TransmitConfirmation>(peer_payloads).at(0).start_time_us, 201'856);
}

TEST_F(RealTimeChannelTest, OwnHorizonMakesOnlyLocalFramesLate) {
  start_channel();
  now_us = 150'000;
  channel->set_horizon(100'001);
  channel->handle_local_frame(make_frame(0, origin_us + 100'000));
  channel->handle_peer_frame(make_frame(1, 100'000));
  advance_to(150'000);
  EXPECT_TRUE(peer_payloads.empty());
  EXPECT_EQ(counters.get_drop_count(TransportDrop::missed_local_deadline), 1);
  EXPECT_EQ(counters.get_drop_count(TransportDrop::missed_peer_deadline), 0);
  EXPECT_EQ(get_deliveries().size(), 2);
}

TEST_F(RealTimeChannelTest, PeerFrameIsACarrierAtOnceAndIsDeliveredAfterItsConfirmation) {
  start_channel();
  channel->handle_peer_conditional_frame(make_conditional_frame(1, 100'000));
  channel->handle_local_conditional_frame(make_conditional_frame(0, origin_us + 101'856));
  advance_to(150'000);
  EXPECT_THAT(get_results(), ElementsAre(Pair(101'856, false)));
  EXPECT_TRUE(get_deliveries().empty());
  EXPECT_TRUE(select_all<FrameRecord>(records).empty());
  channel->handle_peer_confirmation({1, 100'000});
  EXPECT_EQ(get_deliveries().size(), 2);
  EXPECT_EQ(select_all<FrameRecord>(records).size(), 1);
}

TEST_F(RealTimeChannelTest, PeerFrameWithoutAConfirmationIsNeverDelivered) {
  start_channel();
  channel->handle_peer_conditional_frame(make_conditional_frame(1, 100'000));
  advance_to(200'000);
  advance_to(1'000'000);
  EXPECT_EQ(counters.get_drop_count(TransportDrop::unconfirmed_peer_frame), 1);
  channel->handle_peer_confirmation({1, 100'000});
  EXPECT_TRUE(get_deliveries().empty());
  EXPECT_TRUE(select_all<FrameRecord>(records).empty());
}

TEST_F(RealTimeChannelTest, UnconfirmedFrameDoesNotInvalidateItsSendersNextFrame) {
  start_channel();
  channel->handle_peer_conditional_frame(make_conditional_frame(1, 100'000));
  advance_to(101'000);
  channel->handle_peer_frame(make_frame(1, 104'000));
  EXPECT_EQ(counters.transport_drops, MediumCounters().transport_drops);
}

TEST_F(RealTimeChannelTest, EarlyConfirmationOverridesTheOwnCarrierSense) {
  start_channel();
  channel->handle_peer_frame(make_frame(3, 90'000));
  channel->handle_peer_conditional_frame(make_conditional_frame(1, 100'000));
  channel->handle_peer_confirmation({1, 100'000});
  advance_to(200'000);
  EXPECT_EQ(get_deliveries().size(), 4);
}

TEST_F(RealTimeChannelTest, NoFrameContradictsASentConditionalFrame) {
  start_channel();
  channel->handle_local_conditional_frame(make_conditional_frame(0, origin_us + 100'000));
  advance_to(99'500);
  channel->handle_peer_frame(make_frame(1, 98'999));
  EXPECT_EQ(counters.get_drop_count(TransportDrop::missed_peer_deadline), 1);
}

TEST_F(RealTimeChannelTest, NoDetectableFrameContradictsASentConditionalFrame) {
  start_channel();
  channel->handle_local_conditional_frame(make_conditional_frame(0, origin_us + 100'000));
  advance_to(99'500);
  // Its carrier is detectable 1 us before the decision.
  channel->handle_peer_frame(make_frame(1, 98'599));
  EXPECT_EQ(counters.get_drop_count(TransportDrop::missed_peer_deadline), 1);
}

TEST_F(RealTimeChannelTest, RefusesImpossibleCarrierQueries) {
  start_channel();
  const HostTimeUs time_us = read_clock();
  EXPECT_FALSE(channel->handle_carrier_query({1, time_us, time_us, time_us}));
  EXPECT_FALSE(channel->handle_carrier_query({0, time_us, time_us - 1, time_us}));
  EXPECT_FALSE(channel->handle_carrier_query({0, time_us, time_us + 1, time_us}));
  EXPECT_EQ(counters.get_drop_count(TransportDrop::invalid_datagram), 3);
}

TEST_F(RealTimeChannelTest, CrashCancelsQueuedFramesAndRequestsOnlyLocalKills) {
  scenario.faults = {make_fault(FaultKind::crash, {1, 2}, 0.05, 1)};
  scenario.faults[0].storage = CrashStorage::empty;
  start_channel();
  channel->handle_peer_frame(make_frame(1, 100'000));
  advance_to(200'000);
  EXPECT_TRUE(get_deliveries().empty());
  const RadioChanges changes = select_all<RadioChanges>(records).at(1);
  ASSERT_EQ(changes.changes.size(), 2);
  EXPECT_EQ(changes.time_us, 50'000);
  EXPECT_EQ(changes.changes[0].radio_id, 2);
  EXPECT_EQ(changes.changes[0].event, RadioEvent::crash);
  EXPECT_EQ(changes.changes[1].event, RadioEvent::storage_lost);
}

TEST_F(RealTimeChannelTest, GnssSampleHasItsLogicalTimeAndStalledSecondsAreSkipped) {
  start_channel();
  advance_to(40'200'000);
  const std::vector<GnssDelivery> samples = select_all<GnssDelivery>(radio_messages);
  ASSERT_EQ(samples.size(), 2);
  EXPECT_EQ(samples[0].unix_time_s, timebase.incident_start_unix_s + 40);
  EXPECT_NEAR(samples[0].sample_time_us, origin_us + 40'000'000, scenario.gnss.time_error_us);
  EXPECT_EQ(select_all<HostSecond>(records).size(), 1);
}

TEST_F(RealTimeChannelTest, RejoiningHostBootsOnlyTheRadiosThatAreNotCrashed) {
  scenario.faults = {make_fault(FaultKind::crash, {0}, 10, until_end_s)};
  now_us = 50'500'000;
  start_channel();
  const RadioChanges boots = select_all<RadioChanges>(records).at(0);
  EXPECT_EQ(boots.time_us, now_us);
  ASSERT_EQ(boots.changes.size(), 1);
  EXPECT_EQ(boots.changes[0].radio_id, 2);
}

}  // namespace
}  // namespace ridgeline
