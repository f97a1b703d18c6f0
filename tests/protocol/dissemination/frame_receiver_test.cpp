// `FrameReceiver::read_equal_entries` is a shortcut of `read_offer` and `read_request`.
#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <tuple>
#include <vector>

#include "protocol/dissemination/gossip_radio.hpp"

namespace ridgeline::core::gossip {
namespace {

constexpr RadioId sender = 1;
constexpr int round_count = 3;

/// Gives each subject a random track, reports and demand, and names at most one of its reports in
/// `radio.digest`. The sender is not near, so its requests postpone no own request.
void draw_state(GossipRadio& radio, std::uint64_t seed) {
  std::mt19937_64 random(seed);
  ReportWindow& window = radio.state.window;
  radio.store_track(0, 1);
  radio.add_neighbor(sender, 1000);
  radio.add_neighbor(2, -2000);
  radio.update_sites();
  radio.digest.reset(window.get_end());
  for (RadioId subject = 0; subject < GossipRadio::radio_count; ++subject) {
    if (random() % 4 > 0) {
      radio.store_track(subject, static_cast<int>(random() % (round_count + 1)),
                        subject == sender ? 1000 : 0);
    }
    for (int round_age = round_count; round_age-- > 0;) {
      const ReportIndex index = GossipRadio::get_index(subject, round_age);
      if (subject == 0) {
        window.store_own_report(index, 0, 0);
      } else if (random() % 4 > 0) {
        window.store_report(index, 0);
      }
      window.add_demand(index, random() % 2 * random());
    }
    if (seed % 4 == 0 && !window.needs_anchor(subject)) {
      radio.state.anchors.add_demand(subject, radio.state.sites.get_site(sender), 0, false);
    }
    // Among many entries, another one would select the responder.
    if (seed % 2 == 1 && subject > 3) {
      continue;
    }
    const ReportIndex index =
        GossipRadio::get_index(subject, static_cast<int>(random() % round_count));
    radio.digest.entries.append({static_cast<std::uint16_t>(window.get_end() - 1 - index),
                                 random() % 2 == 0 ? ReportStatus::held : ReportStatus::lacking});
  }
  std::sort(radio.digest.entries.begin(), radio.digest.entries.end(),
            [](const auto& first, const auto& second) { return first.depth < second.depth; });
}

void receive_entries(GossipRadio& radio) {
  radio.receiver.receive_frame(radio.slicer, radio.period, sender, std::nullopt, &radio.digest)
      .finish();
}

/// The shortcut takes no offer of a digest with `has_baseless`, and no request for a report with
/// `is_requested`. Neither field has another effect here.
void receive_entries_without_shortcut(GossipRadio& radio) {
  std::vector<Report*> reports;
  for (const DigestEntry& entry : radio.digest.entries) {
    Report& report = radio.state.window[radio.digest.get_index(entry)];
    if (entry.status == ReportStatus::lacking && !report.has_codeword && !report.is_requested) {
      report.is_requested = true;
      reports.push_back(&report);
    }
  }
  radio.digest.has_baseless = true;
  receive_entries(radio);
  for (Report* report : reports) {
    report->is_requested = false;
  }
}

/// The shortcut counts no repeated request for a report that the radio lacks.
auto list_fields(const Report& report) {
  return std::tuple<ColumnMask, TimeCs, bool, bool, bool, bool>(
      report.demand, report.since_cs, bool{report.has_codeword}, bool{report.is_offered},
      bool{report.is_requested}, report.has_codeword && report.has_repeated_request);
}

std::vector<RadioId> list_anchor_subjects(GossipRadio& radio) {
  radio.scan_demand(10);
  radio.state.anchors.list_anchors(radio.digest);
  std::vector<RadioId> subjects;
  for (const AnchorEntry& anchor : radio.digest.anchors) {
    subjects.push_back(anchor.subject);
  }
  return subjects;
}

TEST(FrameReceiverTest, ShortcutForEqualEntriesHasTheResultOfTheGeneralRules) {
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    GossipRadio actual{0};
    GossipRadio expected{0};
    draw_state(actual, seed);
    draw_state(expected, seed);
    receive_entries(actual);
    receive_entries_without_shortcut(expected);
    const ReportWindow& window = actual.state.window;
    for (ReportIndex index = window.get_begin(); index < window.get_end(); ++index) {
      ASSERT_EQ(list_fields(window[index]), list_fields(expected.state.window[index]))
          << "index=" << index;
    }
    EXPECT_EQ(actual.state.echoed_index, expected.state.echoed_index);
    EXPECT_EQ(actual.state.requester.get_responder(), expected.state.requester.get_responder());
    EXPECT_EQ(list_anchor_subjects(actual), list_anchor_subjects(expected));
  }
}

}  // namespace
}  // namespace ridgeline::core::gossip
