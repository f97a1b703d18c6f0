#include "protocol/harness/frame_inspector.hpp"

#include <fmt/core.h>

#include <stdexcept>

#include "protocol/dissemination/report_window.hpp"
#include "protocol/wire/exchange_frame.hpp"
#include "protocol/wire/frame_link.hpp"
#include "protocol/wire/gossip_codec.hpp"

namespace ridgeline::harness {
namespace {

void list_subjects(const core::gossip::Digest& digest, FrameContent& content) {
  for (const auto& anchor : digest.anchors) {
    content.anchor_subjects.push_back(anchor.subject);
  }
  for (const auto& notice : digest.notices) {
    content.notice_subjects.push_back(notice.subject);
  }
}

}  // namespace

struct FrameInspector::State {
  State(const Provisioning& provisioning, std::span<const SettingValue> settings)
      : context(provisioning, core::resolve_settings(provisioning, settings), platform),
        cipher(provisioning.key, core::hash_configuration(provisioning, context.settings)) {}

  [[nodiscard]] std::optional<core::Slot> find_slot(const AirFrame& frame) const {
    return context.layout.find_slot(frame.start_us - context.schedule.get_guard_us());
  }

  bool decode_gossip_body(const core::Slot& slot, const Bytes& body, FrameContent& content) const {
    if (content.is_in_own_slot && body.size() <= core::gossip::max_bare_report_bytes) {
      return true;
    }
    const core::gossip::GossipContext gossip_context(context);
    core::SubjectTable table(context);
    const int window_size = core::gossip::ReportWindow(gossip_context, table).get_size();
    core::gossip::Digest digest(context.provisioning.radio_count, window_size);
    digest.reset(context.layout.get_end_index(context.layout.get_period(slot)));
    auto codeword = content.is_in_own_slot ? std::optional<core::Codeword>(0) : std::nullopt;
    const core::gossip::MessageCodec codec(context, gossip_context.code, window_size);
    const bool is_valid = codec.decode_digest(body, codeword, digest);
    list_subjects(digest, content);
    return is_valid;
  }

  MemoryPlatform platform{0};
  core::Context context;
  core::FrameCipher cipher;
};

FrameInspector::FrameInspector(const Provisioning& provisioning,
                               std::span<const SettingValue> settings)
    : state_(std::make_unique<State>(provisioning, settings)) {}

FrameInspector::~FrameInspector() = default;

FrameContent FrameInspector::inspect_frame(const AirFrame& frame) {
  if (const auto message =
          core::ExchangeCodec(state_->context, state_->cipher).open_message(frame.payload)) {
    FrameContent content;
    for (const core::IndexedEntry& entry : message->entries) {
      if (message->kind != core::EntryKind::time_error) {
        (message->kind == core::EntryKind::track ? content.anchor_subjects
                                                 : content.notice_subjects)
            .push_back(entry.index);
      }
    }
    return content;
  }
  const std::optional<core::Slot> slot = state_->find_slot(frame);
  FrameContent content{.is_in_own_slot = slot && slot->kind == core::SlotKind::owned};
  const auto sealed =
      std::span(frame.payload).subspan(content.is_in_own_slot ? 0 : core::sender_bytes);
  Bytes body(std::max(sealed.size(), core::tag_bytes) - core::tag_bytes);
  const bool is_authentic = slot && sealed.size() >= core::tag_bytes &&
                            state_->cipher.open({frame.sender, slot->start_us}, sealed, body);
  if (!is_authentic && !frame.is_relayed) {
    const bool is_beacon = frame.payload.size() == core::salt_bytes + core::tag_bytes;
    return {.is_in_own_slot = content.is_in_own_slot && is_beacon};
  }
  if (!slot || !is_authentic || !state_->decode_gossip_body(*slot, body, content)) {
    throw std::logic_error(
        fmt::format("radio={} sent an invalid frame at start_us={}", frame.sender, frame.start_us));
  }
  return content;
}

}  // namespace ridgeline::harness
