// Radios hold different codewords for one report. That makes the syndrome of each parity block that
// names it random, so without the checksum the steps of other subjects would be decoded wrongly.
// Surplus rows alone detect most such blocks, so the tests have conflicts in many subjects.
#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "protocol/harness/gossip_frame_codec.hpp"
#include "protocol/harness/test_mesh.hpp"
#include "protocol/harness/time_error.hpp"

namespace ridgeline::harness {
namespace {

constexpr RadioId radio_count = 60;
constexpr int duration_s = 400;

/// A line of vehicles, three hops long, with frame loss. The parameter is the seed.
class CodewordConflictTest : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    mesh.loss = 0.3;
    std::mt19937_64 random(GetParam());
    for (RadioId radio = 0; radio < radio_count; ++radio) {
      Track track;
      for (int time_s = 0; time_s <= duration_s + 20; time_s += 20) {
        const Vector2 offset_m{static_cast<double>(random() % 100),
                               static_cast<double>(random() % 100)};
        track.append_row({static_cast<double>(time_s), Vector2{radio * 100.0, 0} + offset_m, true});
      }
      mesh.get_radio(radio).track = track;
      // The scorer assumes one radio per number and true clocks, so `check_maps` replaces it.
      mesh.get_radio(radio).is_view_checked = false;
    }
  }

  [[nodiscard]] bool is_wrong(const MapEntry& entry, RadioId subject) {
    return entry.status != EntryStatus::unknown &&
           !mesh.get_radio(subject).platform.has_logged_fix(entry);
  }

  void check_maps() {
    for (RadioId observer = 0; observer < radio_count; ++observer) {
      if (!mesh.get_radio(observer).node) {
        continue;
      }
      const std::vector<MapEntry> view = mesh.get_view(observer);
      for (RadioId subject = 0; subject < radio_count; ++subject) {
        if (!conflicting_subjects.contains(mesh.get_radio(subject).provisioning.radio_id)) {
          wrong_count += is_wrong(view[subject], subject) ? 1 : 0;
          live_count += view[subject].status == EntryStatus::live ? 1 : 0;
          ++entry_count;
        }
      }
    }
  }

  void run_until(int time_s) {
    mesh.run_until(time_s, [&] {
      // A fix stays on a map for a round.
      if (static_cast<int>(mesh.get_time_s()) % 3 == 0) {
        check_maps();
      }
    });
  }

  /// Runs to the end. The other subjects must be live from now on, and must never have been wrong.
  void expect_other_entries_intact() {
    entry_count = live_count = 0;
    run_until(duration_s);
    EXPECT_EQ(wrong_count, 0);
    EXPECT_GT(100 * live_count, 99 * entry_count);
  }

  /// Returns the number of reports that went on air in two variants.
  int count_conflicting_reports(const std::function<int(const AirFrame&)>& get_clock_error_s) {
    std::map<core::ReportIndex, std::set<core::Codeword>> variants;
    for (AirFrame frame : mesh.get_frames()) {
      frame.sender = mesh.get_radio(frame.sender).provisioning.radio_id;
      const auto opened = codec.open_frame(frame, get_clock_error_s(frame));
      if (opened && opened->is_owned()) {
        variants[codec.get_report_index(*opened)].insert(codec.get_own_codeword(*opened));
      }
    }
    return static_cast<int>(
        std::ranges::count_if(variants, [](const auto& entry) { return entry.second.size() > 1; }));
  }

  /// The odd radios receive the selected reports with a flipped bit in the last layer, as after a
  /// memory error behind the tag check.
  void flip_bits(std::function<bool(RadioId subject, int round)> is_selected) {
    mesh.filter_frame = [this, is_selected = std::move(is_selected)](const AirFrame& frame,
                                                                     RadioId receiver) {
      std::optional<GossipFrame> opened;
      if (conflicting_subjects.contains(frame.sender) && receiver % 2 == 1) {
        opened = codec.open_frame(frame);
      }
      if (!opened || !opened->is_owned() || !is_selected(frame.sender, opened->slot.round)) {
        return true;
      }
      const core::Codeword codeword = codec.get_own_codeword(*opened);
      int layer = core::layer_count - 1;
      while (codec.get_widths().get_width(codeword, layer) == 0) {
        --layer;
      }
      core::Body body;
      codec.get_message_codec().encode_bare_report(
          codeword ^ core::Codeword{1} << core::get_layer_offset(layer), body);
      opened->body.assign(body.get_bytes().begin(), body.get_bytes().end());
      mesh.deliver_frame(receiver, frame.start_us, codec.seal_frame(*opened), -110);
      ++flipped_count;
      return false;
    };
  }

  TestMesh mesh{make_provisioning(radio_count), 0, static_cast<std::uint64_t>(GetParam())};
  GossipFrameCodec codec{make_provisioning(radio_count)};
  std::set<RadioId> conflicting_subjects;
  std::int64_t wrong_count = 0;
  std::int64_t entry_count = 0;
  std::int64_t live_count = 0;
  int flipped_count = 0;
};

TEST_P(CodewordConflictTest, DuplicateRadioNumbersDamageNoOtherEntry) {
  for (RadioId radio = 0; radio < radio_count / 2; radio += 2) {
    mesh.get_radio(radio + radio_count / 2).provisioning.radio_id = radio;
    conflicting_subjects.insert(radio);
  }
  run_until(120);
  expect_other_entries_intact();
  EXPECT_GT(count_conflicting_reports([](const AirFrame&) { return 0; }), 100);
}

TEST_P(CodewordConflictTest, EntryIsRightAgainAfterADuplicateIsSwitchedOff) {
  constexpr RadioId original = 5;
  constexpr RadioId duplicate = 50;
  // People who stand still confirm alike, so only the keyframes of the two radios conflict.
  for (const RadioId radio : {original, duplicate}) {
    Track track;
    track.append_row({0, {radio * 100.0, 0}, false});
    mesh.get_radio(radio).track = track;
  }
  mesh.get_radio(duplicate).provisioning.radio_id = original;
  mesh.run_until(100 + 15 * GetParam());
  mesh.crash_radio(duplicate);
  // The exclusion of 20 rounds has ended by then.
  mesh.run_until(560);
  for (RadioId observer = 0; observer < radio_count; ++observer) {
    if (observer != duplicate) {
      const MapEntry entry = mesh.get_entry(observer, original);
      EXPECT_EQ(entry.status, EntryStatus::live) << "observer=" << observer;
      EXPECT_FALSE(is_wrong(entry, original)) << "observer=" << observer;
    }
  }
}

// The conflicts of one subject are too far apart for the quarantine to exclude it.
TEST_P(CodewordConflictTest, FlippedBitsDamageNoOtherEntry) {
  for (RadioId radio = 0; radio < radio_count; radio += 3) {
    conflicting_subjects.insert(radio);
  }
  flip_bits([](RadioId subject, int round) { return (subject / 3 + round) % 5 == 0; });
  run_until(120);
  expect_other_entries_intact();
  EXPECT_GT(flipped_count, 500);
}

// A subject sends a keyframe once any radio has found two variants of its report.
TEST_P(CodewordConflictTest, SubjectsRepairTheirEntriesAfterFlippedBit) {
  for (RadioId radio = 0; radio < radio_count; radio += 3) {
    mesh.get_radio(radio).track = make_patrol_track({radio * 100.0, 0}, duration_s);
    conflicting_subjects.insert(radio);
  }
  flip_bits([](RadioId subject, int round) { return round == 5 + subject / 3 % 10; });
  const auto has_wrong_entry = [&](RadioId subject) {
    for (RadioId observer = 1; observer < radio_count; observer += 2) {
      if (is_wrong(mesh.get_entry(observer, subject), subject)) {
        return true;
      }
    }
    return false;
  };
  std::set<RadioId> damaged_subjects;
  for (int time_s = 75; time_s <= 300; time_s += 5) {
    mesh.run_until(time_s);
    std::ranges::copy_if(conflicting_subjects,
                         std::inserter(damaged_subjects, damaged_subjects.end()), has_wrong_entry);
  }
  const auto repaired_count = std::ranges::count_if(damaged_subjects, std::not_fn(has_wrong_entry));
  EXPECT_FALSE(damaged_subjects.empty());
  EXPECT_EQ(repaired_count, std::ssize(damaged_subjects));
}

// Some radios lose their storage and boot with a shared past time, so they report used times again.
// Their clocks then step forward, to neighbors that hold the first variants.
TEST_P(CodewordConflictTest, ClockStepDamagesNoOtherEntry) {
  constexpr int clock_error_s = -45;
  constexpr int boot_s = 120;
  constexpr int step_s = 162;
  for (RadioId radio = 0; radio < radio_count; radio += 2) {
    conflicting_subjects.insert(radio);
  }
  run_until(boot_s);
  for (const RadioId radio : conflicting_subjects) {
    mesh.crash_radio(radio);
    add_time_error(mesh, radio, clock_error_s, step_s);
    mesh.boot_radio(radio, Bytes{});
  }
  run_until(step_s + 120);
  expect_other_entries_intact();
  const auto get_clock_error_s = [&](const AirFrame& frame) {
    const std::int64_t time_s = frame.start_us / microseconds_per_second;
    return time_s >= boot_s && time_s < step_s ? clock_error_s : 0;
  };
  EXPECT_GT(count_conflicting_reports(get_clock_error_s), 10);
}

INSTANTIATE_TEST_SUITE_P(Seeds, CodewordConflictTest, testing::Range(1, 3));

}  // namespace
}  // namespace ridgeline::harness
