// A holder of the key sends well-formed messages with arbitrary content to a running mesh. The
// positions in them cannot be checked, but no node may crash, hang or break the rules of
// `Platform`.
#include <gtest/gtest.h>

#include <random>

#include "protocol/dissemination/payload_planner.hpp"
#include "protocol/dissemination/report_window.hpp"
#include "protocol/harness/gossip_frame_codec.hpp"
#include "protocol/reconciliation/random_notice.hpp"

namespace ridgeline::harness {
namespace {

constexpr RadioId running_count = 8;

class Forger {
 public:
  Forger(const Provisioning& provisioning, TestMesh& mesh, std::uint64_t seed)
      : mesh_(mesh), codec_(provisioning), random_(seed) {}

  /// Sends an arbitrary codeword in the next slot of a random radio.
  void send_report() {
    const int radio_count = context_.schedule.get_radio_count();
    GossipFrame frame{.sender = draw_radio(), .slot = {}, .body = {}};
    const core::ReportIndex first_index =
        layout_.get_end_index(layout_.find_period(mesh_.get_time_us()));
    frame.slot = layout_.get_report_slot(
        first_index + (frame.sender + radio_count - first_index % radio_count) % radio_count);
    frame.body = draw_bytes(core::gossip::max_bare_report_bytes);
    deliver_frame(frame);
  }

  /// Sends the digest to which random bytes decode, with arbitrary anchors and notices.
  void send_digest() {
    const core::Period period = layout_.find_period(mesh_.get_time_us()) + 1;
    const int radio_count = context_.schedule.get_radio_count();
    core::gossip::Digest digest(radio_count, core::gossip::get_max_entry_count(radio_count));
    std::optional<core::Codeword> no_codeword;
    core::Body body;
    do {
      digest.reset(layout_.get_end_index(period));
      body.size = SIZE_MAX;
      if (messages_.decode_digest(draw_bytes(100), no_codeword, digest)) {
        add_entries(digest);
        messages_.encode_digest(no_codeword, digest, body);
      }
    } while (body.size > max_frame_payload_bytes - 6);
    const auto bytes = body.get_bytes();
    deliver_frame({draw_radio(), layout_.get_extra_slot(period), {bytes.begin(), bytes.end()}});
  }

 private:
  int draw_integer(int minimum, int maximum) {
    return minimum + static_cast<int>(random_() % (maximum - minimum + 1));
  }
  RadioId draw_radio() {
    return draw_integer(
        0, (draw_integer(0, 1) == 0 ? running_count : context_.schedule.get_radio_count()) - 1);
  }
  Bytes draw_bytes(int max_size) {
    Bytes bytes(draw_integer(0, max_size));
    std::ranges::generate(bytes, [this] { return static_cast<std::uint8_t>(random_()); });
    return bytes;
  }

  void add_entries(core::gossip::Digest& digest) {
    const core::ReportIndex index = digest.end_index - 1 - draw_integer(0, 2 * running_count);
    const IncidentTimeS time_s = layout_.get_report_time_s(index);
    const auto subject = static_cast<RadioId>(index % context_.schedule.get_radio_count());
    const core::Cell cell = core::make_cell(draw_integer(-9999, 9999), draw_integer(-9999, 9999));
    if (digest.anchors.empty()) {
      digest.anchors.append({subject, {time_s, time_s, cell}});
    }
    if (digest.notices.empty()) {
      digest.notices.append({draw_radio(), core::draw_notice(random_)});
    }
  }

  /// Delivers to a random subset of the radios, so that their states diverge.
  void deliver_frame(const GossipFrame& frame) {
    const Bytes payload = codec_.seal_frame(frame);
    const std::int64_t start_us =
        frame.slot.start_us + frame.slot.delay_us + context_.schedule.get_guard_us();
    const std::int64_t end_us =
        start_us + get_airtime_us(context_.provisioning.radio, payload.size());
    mesh_.run_until(static_cast<double>(end_us) / 1e6);
    for (RadioId receiver = 0; receiver < running_count; ++receiver) {
      const MemoryPlatform& platform = mesh_.get_radio(receiver).platform;
      if (receiver != frame.sender && draw_integer(0, 1) == 0) {
        const std::uint64_t refused_count = platform.get_refused_frame_count();
        mesh_.deliver_frame(receiver, start_us, payload, draw_integer(-105, -60));
        ASSERT_EQ(platform.get_refused_frame_count(), refused_count);
      }
    }
  }

  TestMesh& mesh_;
  GossipFrameCodec codec_;
  const core::Context& context_ = codec_.get_context();
  const core::SlotLayout& layout_ = context_.layout;
  core::gossip::GossipContext gossip_context_{context_};
  core::SubjectTable table_{context_};
  core::gossip::MessageCodec messages_{
      context_, gossip_context_.code,
      core::gossip::ReportWindow(gossip_context_, table_).get_size()};
  std::mt19937_64 random_;
};

void expect_recovery(std::uint64_t seed) {
  const Provisioning provisioning = make_provisioning(std::array{8U, 16U, 150U}.at(seed % 3));
  TestMesh mesh(provisioning, 0, seed);
  // Only a newer fix replaces a forged one, so the radios walk.
  for (RadioId radio = 0; radio < running_count; ++radio) {
    mesh.get_radio(radio).track = make_patrol_track({radio * 700.0, 0}, 1000);
  }
  mesh.run_until(0);
  for (RadioId radio = 0; radio < mesh.get_radio_count(); ++radio) {
    mesh.get_radio(radio).is_view_checked = false;
    if (radio >= running_count) {
      mesh.crash_radio(radio);
    }
  }
  mesh.run_until(150);
  Forger forger(provisioning, mesh, seed);
  for (int count = 0; count < 12; ++count) {
    forger.send_report();
    forger.send_digest();
  }
  mesh.run_until(mesh.get_time_s() + 400);
  EXPECT_EQ(mesh.count_entries_not_live(), 0);
}

TEST(ForgedMessageTest, MeshSurvivesAndRecovers) {
  for (std::uint64_t seed = 1; seed <= 100 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    expect_recovery(seed);
  }
}

}  // namespace
}  // namespace ridgeline::harness
