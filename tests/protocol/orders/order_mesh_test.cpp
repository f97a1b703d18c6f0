#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "protocol/dissemination/payload_planner.hpp"
#include "protocol/harness/gossip_frame_codec.hpp"
#include "protocol/mesh_test.hpp"
#include "protocol/reconciliation/exchange_codec.hpp"

namespace ridgeline::harness {
namespace {

/// Finds the bytes that a frame would not have without orders.
class OrderByteCounter {
 public:
  explicit OrderByteCounter(const Provisioning& provisioning)
      : overhead_bytes_(provisioning.radio.overhead_bytes),
        gossip_(provisioning),
        exchange_(provisioning) {}

  std::size_t count_bytes(const AirFrame& air_frame) {
    const std::size_t frame_bytes = overhead_bytes_ + air_frame.payload.size();
    if (const auto message = exchange_.open_message(air_frame.payload)) {
      return message->kind == core::EntryKind::order ? frame_bytes : (message->order_hash ? 3 : 0);
    }
    const std::optional<GossipFrame> frame = gossip_.open_frame(air_frame);
    if (!frame) {
      return 0;
    }
    const core::Context& context = gossip_.get_context();
    const core::gossip::MessageCodec& codec = gossip_.get_message_codec();
    const int radio_count = context.schedule.get_radio_count();
    core::gossip::Digest digest(radio_count, core::gossip::get_max_entry_count(radio_count));
    digest.reset(context.layout.get_end_index(context.layout.get_period(frame->slot)));
    auto codeword = frame->is_owned() ? std::optional<core::Codeword>(0) : std::nullopt;
    const bool is_bare = codeword && frame->body.size() <= core::gossip::max_bare_report_bytes;
    if (is_bare) {
      codeword = codec.decode_bare_report(frame->body, &digest.table_summary);
    } else if (!codec.decode_digest(frame->body, codeword, digest) || digest.orders.size() > 0) {
      return frame_bytes;
    }
    constexpr std::uint32_t base = core::slot_hash_count + 1;
    digest.table_summary %= base * base * base;
    core::Body body;
    if (is_bare) {
      codec.encode_bare_report(*codeword, body, digest.table_summary);
    } else {
      codec.encode_digest(codeword, digest, body);
    }
    return frame->body.size() - std::min(body.size, frame->body.size());
  }

 private:
  std::size_t overhead_bytes_;
  GossipFrameCodec gossip_;
  ExchangeFrameCodec exchange_;
};

/// Two radios of the line have the command role.
class OrderMeshTest : public MeshTest {
 protected:
  static constexpr RadioId post = observer;
  static constexpr RadioId second_post = neighbor;

  void SetUp() override {
    mesh.get_radio(post).provisioning.command_post_index = 0;
    mesh.get_radio(second_post).provisioning.command_post_index = 3;
    warm_up_mesh();
  }

  template <typename Call>
  auto call_node(RadioId radio, Call call) {
    decltype(call(std::declval<Node&>(), 0)) result{};
    mesh.call_node(radio, [&](Node& node, LocalTimeUs now_us) { result = call(node, now_us); });
    return result;
  }
  OrderResult request_order(RadioId radio, const OrderRequest& request = {}) {
    return call_node(radio, [&](Node& node, auto now) { return node.give_order(now, request); });
  }
  OrderId give_order(const OrderRequest& request = {}, RadioId radio = post) {
    const OrderResult result = request_order(radio, request);
    EXPECT_EQ(result.error, OrderError::none);
    return result.id;
  }
  OrderError cancel_order(RadioId radio, OrderId id) {
    return call_node(radio, [&](Node& node, auto now) { return node.cancel_order(now, id); });
  }
  OrderError acknowledge_order(RadioId radio, OrderId id) {
    return call_node(radio, [&](Node& node, auto now) { return node.acknowledge_order(now, id); });
  }
  OrderError acknowledge_emergency(std::uint64_t version) {
    return call_node(post, [&](Node& node, auto now) {
      return node.acknowledge_emergency(now, subject, version);
    });
  }
  bool has_acknowledgment(RadioId radio) {
    return mesh.get_radio(radio).node->has_command_acknowledgment(subject);
  }
  std::optional<Order> find_order(RadioId radio, OrderId id) {
    std::vector<Order> orders(max_order_count);
    orders.resize(mesh.get_radio(radio).node->get_orders(orders));
    const auto order = std::ranges::find(orders, id, &Order::id);
    return order != orders.end() ? std::optional(*order) : std::nullopt;
  }
  bool shows_order(RadioId radio, OrderId id) {
    const std::optional<Order> order = find_order(radio, id);
    return order && order->is_active && order->own_receipt >= Receipt::delivered;
  }
  /// Returns one digit per radio: the number of its `Receipt`.
  std::string get_roll_call(OrderId id) {
    std::vector<Receipt> receipts(mesh.get_radio_count());
    EXPECT_TRUE(mesh.get_radio(post).node->get_roll_call(id, receipts));
    std::string digits;
    for (const Receipt receipt : receipts) {
      digits += std::to_string(static_cast<int>(receipt));
    }
    return digits;
  }
  void run_for(double duration_s) { mesh.run_until(mesh.get_time_s() + duration_s); }
};

TEST_F(OrderMeshTest, OrderReachesEveryoneAndThePostSeesEachReceipt) {
  const OrderContent content{OrderKind::go_to_point, Audience::everyone, 0,
                             Position{-123'400, max_coordinate_cm}, hash_label("Drop point 7")};
  const OrderId id = give_order({content});
  EXPECT_EQ(get_roll_call(id), "011111");
  EXPECT_FALSE(find_order(post, id).value().is_saved);
  run_for(15);
  EXPECT_EQ(find_order(subject, id),
            (Order{id, post, 120, content, false, true, Receipt::delivered, true}));
  EXPECT_EQ(acknowledge_order(subject, id), OrderError::none);
  run_for(30);
  EXPECT_EQ(get_roll_call(id), "022223");
}

TEST_F(OrderMeshTest, OnlyTheAddresseesShowAnOrder) {
  const std::array<RadioId, 2> crew = {subject, 2};
  const OrderId id = give_order({{.audience = Audience::crew, .audience_label = 7}, crew});
  run_for(30);
  EXPECT_EQ(get_roll_call(id), "002002");
  EXPECT_TRUE(shows_order(subject, id));
  EXPECT_FALSE(shows_order(neighbor, id));
  EXPECT_EQ(acknowledge_order(neighbor, id), OrderError::not_addressed);
}

TEST_F(OrderMeshTest, InvalidRequestsAreRefusedWithTheirCause) {
  const std::array<RadioId, 1> outsider = {6};
  EXPECT_EQ(request_order(subject).error, OrderError::no_command_role);
  EXPECT_EQ(request_order(post, {{.audience = Audience::zone}}).error,
            OrderError::invalid_addressees);
  EXPECT_EQ(request_order(post, {{.audience = Audience::crew}, outsider}).error,
            OrderError::invalid_addressees);
  EXPECT_EQ(request_order(post, {{OrderKind::go_to_point}}).error, OrderError::invalid_point);
  EXPECT_EQ(request_order(post, {{.point = Position{INT32_MIN, 0}}}).error,
            OrderError::invalid_point);
  EXPECT_EQ(request_order(post, {.content = {}, .superseded_id = 99}).error,
            OrderError::unknown_order);
  const OrderId id = give_order();
  run_for(15);
  EXPECT_EQ(cancel_order(subject, id), OrderError::no_command_role);
  EXPECT_EQ(cancel_order(post, id), OrderError::none);
  EXPECT_EQ(request_order(post, {.content = {}, .superseded_id = id}).error,
            OrderError::order_ended);
  run_for(15);
  EXPECT_EQ(acknowledge_order(subject, id), OrderError::order_ended);
}

TEST_F(OrderMeshTest, PostWithAllSlotsInUseCanOnlySupersedeOrCancel) {
  std::vector<OrderId> ids(max_orders_per_post);
  std::ranges::generate(ids, [&] { return give_order(); });
  EXPECT_EQ(request_order(post).error, OrderError::too_many_orders);
  const OrderId superseded_id = ids[0];
  ids[0] = give_order({.content = {OrderKind::all_clear}, .superseded_id = superseded_id});
  EXPECT_EQ(cancel_order(post, ids[1]), OrderError::none);
  ids[1] = give_order();
  ids.push_back(give_order({}, second_post));
  run_for(30);
  for (const OrderId id : ids) {
    EXPECT_TRUE(shows_order(subject, id)) << "id=" << id;
  }
  EXPECT_TRUE(find_order(subject, ids[0]).value().is_replacement);
  EXPECT_FALSE(find_order(subject, superseded_id));
}

TEST_F(OrderMeshTest, PostSupersedesTheOrderOfAnother) {
  const OrderId first_id = give_order();
  run_for(15);
  const OrderId id = give_order({.content = {}, .superseded_id = first_id}, second_post);
  run_for(15);
  EXPECT_FALSE(find_order(subject, first_id).value().is_active);
  EXPECT_TRUE(shows_order(subject, id));
}

TEST_F(OrderMeshTest, RadioThatWasOffGetsTheOrderLongAfterwards) {
  mesh.crash_radio(subject);
  const OrderId id = give_order();
  run_for(600);
  EXPECT_EQ(get_roll_call(id), "022221");
  mesh.boot_radio(subject);
  run_for(90);
  EXPECT_EQ(get_roll_call(id), "022222");
}

TEST_F(OrderMeshTest, RadioWithoutGnssGetsTheOrderAndAnswers) {
  subject_radio.filter_sample = [](const GnssSample&) { return std::nullopt; };
  restart_radio(subject, 100);
  const OrderId id = give_order();
  run_for(60);
  EXPECT_EQ(acknowledge_order(subject, id), OrderError::none);
  run_for(30);
  EXPECT_EQ(get_roll_call(id), "022223");
}

TEST_F(OrderMeshTest, OrdersAndReceiptsSurviveARestartOfAllRadios) {
  const OrderId id = give_order();
  run_for(15);
  EXPECT_EQ(acknowledge_order(subject, id), OrderError::none);
  run_for(30);
  const std::optional<Order> expected = find_order(subject, id);
  for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
    mesh.crash_radio(radio, /*is_torn=*/true);
    mesh.boot_radio(radio);
  }
  run_for(0.1);
  EXPECT_EQ(find_order(subject, id), expected);
  EXPECT_EQ(get_roll_call(id), "022223");
}

TEST_F(OrderMeshTest, OldStorageDoesNotReviveAnEndedOrderOnOtherRadios) {
  const OrderId cancelled_id = give_order();
  const OrderId superseded_id = give_order();
  run_for(15);
  const Bytes backup = mesh.get_radio(post).platform.get_durable_storage();
  EXPECT_EQ(cancel_order(post, cancelled_id), OrderError::none);
  const OrderId id = give_order({.content = {}, .superseded_id = superseded_id});
  run_for(300);
  restart_radio(post, 1, backup);
  ASSERT_TRUE(find_order(post, cancelled_id).value().is_active);
  mesh.run_until(mesh.get_time_s() + 90, [&] {
    ASSERT_FALSE(shows_order(1, cancelled_id) || shows_order(1, superseded_id));
  });
  EXPECT_FALSE(find_order(post, cancelled_id).value().is_active);
  EXPECT_EQ(get_roll_call(id), "022222");
}

TEST_F(OrderMeshTest, PostWithEmptyStorageFetchesItsOrdersBeforeItGivesAnother) {
  for (std::size_t count = 0; count < max_orders_per_post; ++count) {
    give_order();
  }
  run_for(400);
  restart_radio(post, 0.5, Bytes{});
  EXPECT_EQ(request_order(post).error, OrderError::no_time);
  OrderError error = OrderError::catching_up;
  for (int count = 0; count < 100 && error == OrderError::catching_up; ++count) {
    run_for(1);
    error = request_order(post).error;
  }
  EXPECT_EQ(error, OrderError::too_many_orders);
}

TEST_F(OrderMeshTest, IsolatedPostWithEmptyStorageReplacesNoActiveOrder) {
  std::vector<OrderId> ids(max_orders_per_post);
  std::ranges::generate(ids, [&] { return give_order(); });
  run_for(30);
  mesh.get_radio(post).is_isolated = true;
  restart_radio(post, 1, Bytes{});
  run_for(90);
  EXPECT_EQ(request_order(post).error, OrderError::catching_up);
  mesh.get_radio(post).is_isolated = false;
  run_for(120);
  EXPECT_TRUE(std::ranges::all_of(ids, [&](OrderId id) { return shows_order(subject, id); }));
}

class IsolatedPostTest : public OrderMeshTest {
 protected:
  /// Gives `order_count` orders, and restarts the post and the radios up to `last_radio` without
  /// storage, out of contact with the rest. Then tries each second to give as many again, and
  /// expects that all accepted orders are shown after the merge.
  void expect_orders_survive(RadioId last_radio, std::size_t order_count = max_orders_per_post) {
    const OrderRequest request{.content = {}, .quorum_count = mesh.get_radio_count() / 2U + 1};
    run_for(100);
    std::vector<OrderId> ids(order_count);
    std::ranges::generate(ids, [&] { return give_order(request); });
    run_for(400);
    for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
      mesh.crash_radio(radio);
    }
    for (RadioId radio = post; radio <= last_radio; ++radio) {
      mesh.boot_radio(radio, Bytes{});
    }
    for (int time_s = 0; time_s < 400; ++time_s) {
      for (RadioId radio = last_radio + 1; time_s == 200 && radio < mesh.get_radio_count();
           ++radio) {
        mesh.boot_radio(radio);
      }
      run_for(1);
      if (ids.size() < 2 * order_count) {
        if (const OrderResult result = request_order(post, request); result.id != no_order) {
          ids.push_back(result.id);
        }
      }
    }
    EXPECT_TRUE(std::ranges::all_of(ids, [&](OrderId id) { return shows_order(subject, id); }));
  }
};

TEST_F(IsolatedPostTest, EndsNoEarlierOrderAfterALossOfItsStorage) {
  expect_orders_survive(post);
  EXPECT_EQ(request_order(post).error, OrderError::too_many_orders);
}

TEST_F(IsolatedPostTest, KeepsThreeOrdersFromEachSideOfAPartition) {
  expect_orders_survive(post + 1, max_orders_per_post / 2);
  EXPECT_EQ(request_order(post).error, OrderError::too_many_orders);
}

TEST_F(IsolatedPostTest, HasNoQuorumUntilItHasHadTimeToFetchOrdersAfterAMerge) {
  const auto gives_order_in_quorum_slot = [&] {
    return give_order({.content = {}, .quorum_count = 4}) % order_id_stride <
           max_orders_per_post / 2;
  };
  mesh.get_radio(post).is_isolated = true;
  run_for(200);
  EXPECT_FALSE(gives_order_in_quorum_slot());
  mesh.get_radio(post).is_isolated = false;
  run_for(40);
  ASSERT_EQ(mesh.count_entries_not_live(), 0);
  EXPECT_FALSE(gives_order_in_quorum_slot());
  run_for(100);
  EXPECT_TRUE(gives_order_in_quorum_slot());
}

using ExpectedFailureIsolatedPostTest = IsolatedPostTest;

TEST_F(ExpectedFailureIsolatedPostTest, EndsNoneOfSixOrdersAmongRadiosThatLostTheirStorageToo) {
  EXPECT_NONFATAL_FAILURE(expect_orders_survive(post + 1), "shows_order");
}

TEST_F(OrderMeshTest, OrderSpreadsButIsNotSavedWhileSyncsFail) {
  mesh.get_radio(post).platform.is_sync_failing = true;
  mesh.get_radio(post).is_view_checked = false;
  const OrderId id = give_order();
  run_for(15);
  EXPECT_TRUE(shows_order(subject, id));
  EXPECT_FALSE(find_order(post, id).value().is_saved);
  mesh.get_radio(post).platform.is_sync_failing = false;
  run_for(30);
  EXPECT_TRUE(find_order(post, id).value().is_saved);
}

TEST_F(OrderMeshTest, SettledAndEndedOrdersCostUnderOneBytePerRadioAndMinute) {
  give_order();
  EXPECT_EQ(cancel_order(post, give_order()), OrderError::none);
  run_for(300);
  constexpr int minute_count = 60;
  const std::size_t first_index = mesh.get_frames().size();
  run_for(60 * minute_count);
  OrderByteCounter counter(subject_radio.provisioning);
  std::size_t byte_count = 0;
  for (const AirFrame& frame : std::span(mesh.get_frames()).subspan(first_index)) {
    byte_count += counter.count_bytes(frame);
  }
  EXPECT_GT(byte_count, 0);
  EXPECT_LT(byte_count, minute_count * mesh.get_radio_count());
}

TEST_F(OrderMeshTest, CommandAcknowledgesOneRaiseOnly) {
  mesh.set_emergency(subject, true);
  run_for(15);
  const std::uint64_t version = get_subject_entry().flag_version;
  EXPECT_FALSE(has_acknowledgment(subject));
  EXPECT_EQ(acknowledge_emergency(version), OrderError::none);
  EXPECT_TRUE(has_acknowledgment(post));
  run_for(15);
  EXPECT_TRUE(has_acknowledgment(subject));
  restart_radio(subject, 1);
  EXPECT_TRUE(has_acknowledgment(subject));
  run_for(60);
  mesh.set_emergency(subject, false);
  mesh.set_emergency(subject, true);
  EXPECT_FALSE(has_acknowledgment(subject));
  run_for(15);
  EXPECT_EQ(acknowledge_emergency(version), OrderError::emergency_changed);
  EXPECT_FALSE(has_acknowledgment(post));
  EXPECT_EQ(acknowledge_emergency(get_subject_entry().flag_version), OrderError::none);
  run_for(15);
  EXPECT_TRUE(has_acknowledgment(subject));
}

}  // namespace
}  // namespace ridgeline::harness
