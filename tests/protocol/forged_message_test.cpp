// A holder of the key sends well-formed messages with arbitrary content to a running mesh. The
// positions in them cannot be checked, but no node may crash, hang or break the rules of
// `Platform`.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "protocol/generators.hpp"
#include "protocol/harness/frame_codec.hpp"
#include "protocol/message_generators.hpp"
#include "protocol/wire/flood_codec.hpp"

namespace ridgeline::harness {
namespace {

using core::Cycle;
using core::SlotKind;

constexpr RadioId running_count = 8;
constexpr Cycle first_forged_cycle = 30;
constexpr Cycle forged_cycle_count = 12;

class Forger {
 public:
  Forger(const Provisioning& provisioning, TestMesh& mesh)
      : radio_(provisioning.radio), mesh_(mesh), codec_(provisioning) {}

  void send_uplink(Cycle cycle) {
    const core::Slot slot = draw_slot(cycle, SlotKind::uplink);
    encode_flood_uplink(schedule_, cycle, draw_flood_uplink(schedule_, cycle), body_);
    if (const std::optional<RadioId> sender = schedule_.find_uplink_sender(slot)) {
      deliver_frame(*sender, slot);
    }
  }

  void send_digest(Cycle cycle) {
    core::Digest digest = draw_digest(schedule_, cycle);
    const core::FloodHeader header = draw_flood_header(schedule_);
    const auto fits_frame = [&] {
      encode_flood_frame(schedule_, cycle, header, digest, body_);
      return core::sender_bytes + body_.size + core::tag_bytes <= max_frame_payload_bytes;
    };
    while (!fits_frame()) {
      digest.steps.truncate(digest.steps.size() / 2);
      digest.anchors.truncate(digest.anchors.size() / 2);
      digest.needs.truncate(digest.needs.size() / 2);
    }
    const int last_sender = draw_flag() ? running_count - 1 : schedule_.get_radio_count() - 1;
    deliver_frame(draw_integer(0, last_sender), draw_slot(cycle, SlotKind::relay));
  }

 private:
  [[nodiscard]] core::Slot draw_slot(Cycle cycle, SlotKind kind) const {
    const int index = draw_integer(0, schedule_.get_slot_count(kind) - 1);
    const int turn = kind == SlotKind::uplink ? 0 : draw_integer(0, core::max_turn);
    return schedule_.delay_slot(schedule_.get_slot(cycle, kind, index), turn);
  }

  /// Delivers to a random subset of the radios, so that their states diverge.
  void deliver_frame(RadioId sender, const core::Slot& slot) {
    const Bytes payload = codec_.seal_frame(sender, slot, body_.get_bytes());
    const std::int64_t start_us = slot.start_us + schedule_.get_guard_us();
    mesh_.run_until(static_cast<double>(start_us + get_airtime_us(radio_, payload.size())) / 1e6);
    for (RadioId receiver = 0; receiver < running_count; ++receiver) {
      const MemoryPlatform& platform = mesh_.get_radio(receiver).platform;
      if (receiver != sender && draw_flag()) {
        const std::uint64_t refused_count = platform.get_refused_frame_count();
        mesh_.deliver_frame(receiver, start_us, payload, draw_integer(-105, -60));
        RC_ASSERT(platform.get_refused_frame_count() == refused_count);
      }
    }
  }

  RadioParameters radio_;
  TestMesh& mesh_;
  FrameCodec codec_;
  const core::Schedule& schedule_ = codec_.get_schedule();
  core::Body body_{};
};

RC_GTEST_PROP(ForgedMessageTest, MeshSurvivesAndRecovers, (std::uint64_t seed)) {
  const Provisioning provisioning = make_provisioning(*rc::gen::element(8U, 16U, 150U));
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
  Forger forger(provisioning, mesh);
  for (Cycle cycle = first_forged_cycle; cycle < first_forged_cycle + forged_cycle_count; ++cycle) {
    forger.send_uplink(cycle);
    forger.send_digest(cycle);
  }
  mesh.run_until(mesh.get_time_s() + 400);
  RC_ASSERT(mesh.count_entries_not_live() == 0);
}

}  // namespace
}  // namespace ridgeline::harness
