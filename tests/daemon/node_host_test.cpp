#include "daemon/node_host.hpp"

#include <fstream>
#include <future>

#include "daemon/fixtures.hpp"

namespace ridgeline {
namespace {

using testing::_;

class MockNode : public Node {
 public:
  MOCK_METHOD(void, handle_boot, (LocalTimeUs), (override));
  MOCK_METHOD(void, handle_gnss_sample, (LocalTimeUs, const GnssSample&, bool), (override));
  MOCK_METHOD(void, handle_frame, (LocalTimeUs, const ReceivedFrame&), (override));
  MOCK_METHOD(void, handle_timeout, (LocalTimeUs), (override));
  MOCK_METHOD(void, handle_sync_result, (LocalTimeUs, bool), (override));
  MOCK_METHOD(void, handle_transmit_result, (LocalTimeUs, LocalTimeUs, bool), (override));
  MOCK_METHOD(void, handle_emergency, (LocalTimeUs, bool), (override));
  MOCK_METHOD(void, get_view, (LocalTimeUs, std::span<MapEntry>), (const, override));
  [[nodiscard]] LocalTimeUs get_next_timeout() const override { return timeout_us; }
  [[nodiscard]] bool is_relay() const override { return false; }

  LocalTimeUs timeout_us = no_timeout;
};

/// Radios 1 and 2 have a raise, and radio 3 has a clear.
void fill_stored_flags(LocalTimeUs /*now_us*/, std::span<MapEntry> entries) {
  entries[1].has_emergency = entries[2].has_emergency = true;
  entries[1].flag_version = entries[2].flag_version = 3;
  entries[3].flag_version = 2;
}

/// Hosts a mock node as radio 5, and plays its medium on the test's thread.
class NodeHostTest : public testing::Test {
 public:
  NodeHostTest() {
    host.start(8123);
    status = receive_message<RadioStatus>();
  }

  static Provisioning make_test_provisioning() {
    Provisioning result;
    result.radio_id = 5;
    result.radio_count = 8;
    result.transmit_lead_us = 2 * microseconds_per_second;
    return result;
  }

  std::unique_ptr<Node> create_mock_node(Platform& host_platform) {
    auto mock_node = std::make_unique<testing::StrictMock<MockNode>>();
    EXPECT_CALL(*mock_node, handle_boot);
    EXPECT_CALL(*mock_node, get_view).WillOnce(fill_stored_flags).RetiresOnSaturation();
    node = mock_node.get();
    platform = &host_platform;
    return mock_node;
  }

  void run_until(const std::function<bool()>& condition) {
    ASSERT_TRUE(wait_until([&] {
      io_context.poll();
      return condition();
    }));
  }

  /// Returns the next message of type `Message`, skipping others.
  template <typename Message>
  Message receive_message() {
    std::optional<LinkMessage> message;
    run_until([&] {
      std::vector<std::uint8_t> bytes(medium.available());
      if (!bytes.empty()) {
        medium.receive_from(asio::buffer(bytes), radio_endpoint);
        message = codec.decode(bytes);
      }
      return message && std::holds_alternative<Message>(*message);
    });
    return std::get<Message>(message.value());
  }

  void send_message(LinkMessage message) {
    medium.send_to(asio::buffer(codec.encode(std::move(message))), radio_endpoint);
  }

  /// Runs `action` inside a call to the node, where `Platform` may be used.
  void run_in_node(const std::function<void(LocalTimeUs)>& action) {
    bool has_run = false;
    EXPECT_CALL(*node, handle_emergency(_, true)).WillOnce([&](LocalTimeUs now_us, bool) {
      action(now_us);
      has_run = true;
    });
    send_message(EmergencyInput{5, true});
    run_until([&] { return has_run; });
  }

  /// Plays the medium on another thread for one carrier query, which the future returns. The reply
  /// follows a battery level, and a reply with the opposite result for another query.
  std::future<CarrierQuery> answer_carrier_query(bool is_busy) {
    return std::async(std::launch::async, [this, is_busy] {
      std::array<std::uint8_t, max_datagram_bytes> bytes{};
      asio::ip::udp::endpoint source;
      LinkMessage message;
      while (!std::holds_alternative<CarrierQuery>(message)) {
        const std::size_t byte_count = medium.receive_from(asio::buffer(bytes), source);
        message = codec.decode(std::span(bytes).first(byte_count)).value();
      }
      const CarrierQuery query = std::get<CarrierQuery>(message);
      send_message(MediumStatus{5, 0.5});
      for (const CarrierReply reply : {CarrierReply{5, query.end_time_us - 1, !is_busy},
                                       CarrierReply{5, query.end_time_us, is_busy}}) {
        medium.send_to(asio::buffer(codec.encode(reply)), source);
      }
      return query;
    });
  }

  TemporaryDirectory directory;
  Provisioning provisioning = make_test_provisioning();
  DatagramCodec codec{provisioning.key};
  asio::io_context io_context;
  asio::ip::udp::socket medium{io_context, {make_private_loopback_address(), 0}};
  asio::ip::udp::endpoint radio_endpoint;
  StateStore store{directory.get_path(), provisioning, "mock"};
  MockNode* node = nullptr;
  Platform* platform = nullptr;
  NodeHost host{
      io_context,
      {provisioning,
       {medium.local_endpoint().address().to_string(), medium.local_endpoint().port()}},
      store,
      [this](const Provisioning&, Platform& services) { return create_mock_node(services); }};
  RadioStatus status;
};

TEST_F(NodeHostTest, AnnouncesItselfAndItsListeningChanges) {
  EXPECT_EQ(status.radio_id, 5);
  EXPECT_EQ(status.http_port, 8123);
  EXPECT_FALSE(status.is_listening);
  run_in_node([&](LocalTimeUs) {
    platform->count_refusal(Refusal::no_time, 3);
    platform->set_listening(true);
  });
  run_until([&] { return (status = receive_message<RadioStatus>()).is_listening; });
  EXPECT_EQ(status.refusal_counts[0], 3U);
}

TEST_F(NodeHostTest, SendsTheLogEntryBeforeTheFrameInHostTime) {
  const std::vector<std::uint8_t> payload = {1, 2, 3};
  run_in_node([&](LocalTimeUs) {
    platform->log_report({.time_s = 4, .position = {}, .velocity = {}}, 9);
    platform->transmit({.start_us = 777'000, .payload = payload, .purpose_bytes = {2, 1}});
  });
  EXPECT_EQ(receive_message<ReportLogEntry>().confirmed_time_s, 9);
  const auto request = receive_message<TransmitRequest>();
  EXPECT_EQ(request.start_time_us, status.boot_time_us + 777'000);
  EXPECT_EQ(request.payload, payload);
  EXPECT_EQ(request.purpose_bytes[0], 2);
  EXPECT_EQ(host.get_statistics().transmitted_byte_count, 10U);
}

TEST_F(NodeHostTest, DeliversFramesAndSamplesWithTheirOwnTimestamps) {
  const HostTimeUs time_us = get_host_time_us();
  EXPECT_CALL(*node, handle_frame).WillOnce([&](LocalTimeUs, const ReceivedFrame& frame) {
    EXPECT_EQ(frame.start_us, time_us - status.boot_time_us);
    EXPECT_EQ(frame.payload.size(), 2U);
  });
  EXPECT_CALL(
      *node,
      handle_gnss_sample(
          _, testing::Field(&GnssSample::local_time_us, time_us - status.boot_time_us), true));
  send_message(FrameDelivery{5, time_us, -90, {7, 8}});
  send_message(GnssDelivery{5, 1000, time_us, {}, {}, 500, true});
  run_until([&] { return host.get_statistics().gnss_sample_count == 1; });
  EXPECT_THAT(host.get_statistics().gnss_error,
              testing::StartsWith("GNSS time 1970-01-01T00:16:40.000Z is outside the incident"));
}

TEST_F(NodeHostTest, DropsInputFromBeforeTheBootFromTheFutureOrFromAPause) {
  const HostTimeUs time_us = get_host_time_us();
  for (const HostTimeUs start_us : {status.boot_time_us - 1, time_us + 3'600'000'000, time_us}) {
    send_message(FrameDelivery{5, start_us, -90, {7}});
    send_message(GnssDelivery{5, 1000, start_us, {}, {}, 500, false});
  }
  std::this_thread::sleep_for(std::chrono::milliseconds(2100));
  run_until([&] { return host.get_statistics().expired_input_count == 6; });
}

TEST_F(NodeHostTest, RefusesAnotherKeyAnotherRadioAndGarbage) {
  medium.send_to(asio::buffer(DatagramCodec(IncidentKey{1}).encode(EmergencyInput{5, true})),
                 radio_endpoint);
  send_message(EmergencyInput{6, true});
  medium.send_to(asio::buffer(std::string(3000, 'x')), radio_endpoint);
  run_until([&] { return host.get_statistics().refused_datagram_count == 3; });
}

TEST_F(NodeHostTest, TimeoutsFollowTheNodeAndNeverComeEarly) {
  // An earlier timeout replaces the timer, and a later one re-arms it on expiry.
  run_in_node([&](LocalTimeUs now_us) { node->timeout_us = now_us + 3'600'000'000; });
  bool has_expired = false;
  EXPECT_CALL(*node, handle_timeout).WillOnce([&](LocalTimeUs now_us) {
    EXPECT_GE(now_us, std::exchange(node->timeout_us, no_timeout));
    has_expired = true;
  });
  EXPECT_CALL(*node, handle_emergency(_, false))
      .WillOnce([&](LocalTimeUs now_us, bool) { node->timeout_us = now_us + 20'000; })
      .WillOnce([&](LocalTimeUs now_us, bool) { node->timeout_us = now_us + 60'000; });
  send_message(EmergencyInput{5, false});
  send_message(EmergencyInput{5, false});
  run_until([&] { return has_expired; });
}

TEST_F(NodeHostTest, EmergencyRequestReachesTheNodeOnlyBeforeItsDeadlineAndInItsBoot) {
  EXPECT_CALL(*node, get_view);
  const ViewSnapshot view = host.get_view();
  // The node's thread is stalled until the deadline has passed. The mock allows no call.
  EXPECT_EQ(host.set_emergency({false, RequestDeadline{view.boot_id, view.uptime_us + 20'000}}),
            EmergencyResult::expired);
  io_context.poll();

  const auto send_clear = [&](std::uint64_t boot_id) {
    auto result = std::async(std::launch::async, [&] {
      return host.set_emergency({false, RequestDeadline{boot_id, no_timeout}}) ==
             EmergencyResult::applied;
    });
    run_until(
        [&] { return result.wait_for(std::chrono::seconds(0)) == std::future_status::ready; });
    return result.get();
  };
  EXPECT_FALSE(send_clear(view.boot_id + 1));
  EXPECT_CALL(*node, handle_emergency(_, false));
  EXPECT_TRUE(send_clear(view.boot_id));
}

TEST_F(NodeHostTest, ConditionalFrameGetsOneResultAndCountsOnlyIfSent) {
  const std::array<std::uint8_t, 3> payload = {1, 2, 3};
  for (const bool is_sent : {false, true}) {
    LocalTimeUs start_us = 0;
    run_in_node([&](LocalTimeUs now_us) {
      start_us = now_us + 11'000;
      platform->transmit({.start_us = start_us, .payload = payload, .idle_from_us = now_us});
    });
    const auto request = receive_message<ConditionalRequest>();
    EXPECT_EQ(request.idle_lead_us, 11'000);
    EXPECT_CALL(*node, handle_transmit_result(_, start_us, is_sent));
    const std::uint64_t expired_count = host.get_statistics().expired_input_count;
    send_message(TransmitResult{5, request.start_time_us, is_sent});
    send_message(TransmitResult{5, request.start_time_us, is_sent});
    run_until([&] { return host.get_statistics().expired_input_count > expired_count; });
  }
  EXPECT_EQ(host.get_statistics().dropped_conditional_frame_count, 1U);
  EXPECT_EQ(host.get_statistics().transmitted_frame_count, 1U);
  EXPECT_EQ(host.get_statistics().transmitted_byte_count, 10U);
}

TEST_F(NodeHostTest, CarrierSenseReturnsTheMatchingReplyAndDefersOtherMessages) {
  for (const bool is_busy : {false, true}) {
    std::future<CarrierQuery> answer = answer_carrier_query(is_busy);
    run_in_node([&](LocalTimeUs now_us) {
      EXPECT_EQ(platform->is_channel_busy(), is_busy);
      const CarrierQuery query = answer.get();
      EXPECT_EQ(query.begin_time_us, status.boot_time_us + now_us);
      EXPECT_EQ(query.end_time_us, query.begin_time_us);
      EXPECT_EQ(query.deadline_us, query.end_time_us + provisioning.transmit_lead_us);
    });
  }
  run_until([&] { return host.get_statistics().battery_share == 0.5; });
  EXPECT_EQ(host.get_statistics().carrier_query_count, 2U);
  EXPECT_EQ(host.get_statistics().unanswered_carrier_query_count, 0U);
}

TEST_F(NodeHostTest, CarrierSenseAfterALateTimerCoversTheWholeDelay) {
  std::future<CarrierQuery> answer = answer_carrier_query(true);
  EXPECT_CALL(*node, handle_timeout).WillOnce([&](LocalTimeUs now_us) {
    platform->is_channel_busy();
    const CarrierQuery query = answer.get();
    EXPECT_EQ(query.begin_time_us, status.boot_time_us + 1);
    EXPECT_EQ(query.end_time_us, status.boot_time_us + now_us);
    node->timeout_us = no_timeout;
  });
  run_in_node([&](LocalTimeUs) { node->timeout_us = 1; });
  run_until([&] { return !answer.valid(); });
}

TEST_F(NodeHostTest, ChannelIsBusyIfTheMediumIsSilentOrDown) {
  run_in_node([&](LocalTimeUs) {
    EXPECT_TRUE(platform->is_channel_busy());
    medium.close();
    EXPECT_TRUE(platform->is_channel_busy());
  });
  EXPECT_EQ(host.get_statistics().unanswered_carrier_query_count, 2U);
}

TEST_F(NodeHostTest, ReportsASyncOnlyAfterTheFileHasTheData) {
  EXPECT_CALL(*node, handle_sync_result(_, true)).WillOnce([&] {
    std::ifstream file(directory.get_path() / StateStore::file_name);
    // The log's first entry follows the 8 bytes of its sector's header.
    EXPECT_EQ(file.seekg(StateStore::page_bytes + 8 + 10).get(), 42);
  });
  run_in_node([&](LocalTimeUs) {
    platform->write_storage(10, std::array<std::uint8_t, 1>{42});
    platform->start_sync();
    EXPECT_THROW(platform->write_storage(0, {}), std::logic_error);
  });
  run_until([&] { return !host.get_statistics().sync_start_us; });
}

TEST_F(NodeHostTest, OnlyAnUnchangedFlagFromTheBootCountsAsRestored) {
  EXPECT_CALL(*node, get_view).WillOnce([](LocalTimeUs now_us, std::span<MapEntry> entries) {
    fill_stored_flags(now_us, entries);
    entries[2].flag_version = 5;
    entries[3] = entries[4] = entries[1];
  });
  EXPECT_THAT(host.get_view().restored_raises, testing::ElementsAre(1));
  EXPECT_CALL(*node, get_view).WillOnce(fill_stored_flags);
  EXPECT_THAT(host.get_view().restored_clears, testing::ElementsAre(3));
}

TEST_F(NodeHostTest, AViewCarriesTheTimeThatTheNodeWasGiven) {
  LocalTimeUs view_time_us = 0;
  EXPECT_CALL(*node, get_view).WillOnce(testing::SaveArg<0>(&view_time_us));
  const ViewSnapshot view = host.get_view();
  EXPECT_EQ(view.uptime_us, view_time_us);
  EXPECT_EQ(view.host_boot_time_us, status.boot_time_us + view_time_us);
  EXPECT_EQ(view.entries.size(), 8U);
}

}  // namespace
}  // namespace ridgeline
