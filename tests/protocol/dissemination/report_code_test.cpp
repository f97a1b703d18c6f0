#include "protocol/wire/report_code.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <array>

#include "protocol/generators.hpp"

namespace ridgeline::core {
namespace {

using harness::draw_flag;
using harness::draw_integer;

ReportCode make_code(double error_bound_m) {
  Settings settings;
  settings.error_bound_m = error_bound_m;
  return ReportCode(settings);
}

ReportCode draw_code() { return make_code(draw_integer(4, 60)); }

/// Returns a cell whose coordinates have a uniform number of bits, up to `max_width`.
Cell draw_cell(int max_width) {
  const int limit = 1 << draw_integer(0, max_width - 1);
  return make_cell(draw_integer(-limit, limit - 1), draw_integer(-limit, limit - 1));
}

MotionClass draw_motion() {
  return static_cast<MotionClass>(draw_flag() ? foot_motion : draw_integer(0, max_motion));
}

std::uint8_t draw_lag_s() {
  return static_cast<std::uint8_t>(draw_flag(4) ? draw_integer(1, max_sample_lag_s) : 0);
}

/// Changes each attribute in one of four cases.
Attributes draw_attributes(Attributes attributes) {
  if (draw_flag(4)) {
    attributes.slack_level = static_cast<std::uint8_t>(draw_integer(0, slack_level_count - 1));
  }
  if (draw_flag(4)) {
    attributes.gnss_level = static_cast<std::uint8_t>(draw_integer(0, gnss_level_count - 1));
  }
  attributes.has_emergency = attributes.has_emergency != draw_flag(4);
  return attributes;
}

Track draw_keyframe() {
  return {30, 30, draw_cell(16), {}, draw_motion(), true, draw_lag_s(), draw_attributes({})};
}

Step draw_step(const Track& base) {
  Step step{.motion = draw_motion(), .is_delta = !draw_flag(4)};
  if (step.is_delta) {
    step.residual = draw_cell(8);
    step.sample_lag_s = draw_lag_s();
    step.turn = static_cast<std::uint8_t>(
        has_known_speed(step.motion) ? draw_integer(0, turn_count - 1) : 0);
  } else if (step.motion == base.motion) {
    step.motion = foot_motion;
  }
  if (const Attributes attributes = draw_attributes(base.attributes);
      attributes != base.attributes || step.sample_lag_s > 0) {
    step.attributes = attributes;
    step.has_attributes = true;
  }
  return step;
}

RC_GTEST_PROP(ReportCodeTest, EachKeyframeSurvivesARoundTrip, ()) {
  const ReportCode code = draw_code();
  for (int index = 0; index < 50; ++index) {
    const Track keyframe = draw_keyframe();
    const Codeword codeword = code.encode_keyframe(keyframe);
    RC_ASSERT(code.is_keyframe(codeword));
    RC_ASSERT(code.decode_keyframe(codeword, 30) == keyframe);
    RC_ASSERT(!code.decode_step(codeword, keyframe));
    RC_ASSERT(code.get_layer_widths().get_total_width(codeword) <= code.get_max_bits());
  }
}

RC_GTEST_PROP(ReportCodeTest, EachEncodedStepSurvivesARoundTrip, ()) {
  const ReportCode code = draw_code();
  int encoded_count = 0;
  for (int index = 0; index < 200; ++index) {
    const Track base = draw_keyframe();
    const Step step = draw_step(base);
    if (const std::optional<Codeword> codeword = code.encode_step(step, base)) {
      RC_ASSERT(code.decode_step(*codeword, base) == step);
      RC_ASSERT(!code.is_keyframe(*codeword) && !code.decode_keyframe(*codeword, 30));
      RC_ASSERT(code.get_layer_widths().get_total_width(*codeword) <= code.get_typical_max_bits());
      ++encoded_count;
    }
  }
  RC_ASSERT(encoded_count > 50);
}

RC_GTEST_PROP(ReportCodeTest, AnyValueDecodesToAValidReportOrToNone, ()) {
  const ReportCode code = draw_code();
  for (int index = 0; index < 100; ++index) {
    const auto bits = *rc::gen::resize(rc::kNominalSize, rc::gen::arbitrary<Codeword>());
    const Codeword codeword = draw_flag(8) ? bits : code.get_layer_widths().clear_unused_bits(bits);
    const Track base = draw_keyframe();
    if (const std::optional<Step> step = code.decode_step(codeword, base)) {
      RC_ASSERT(step->motion <= max_motion && step->turn < turn_count);
      RC_ASSERT(code.decode_step(code.encode_step(*step, base).value(), base) == step);
    }
    if (const std::optional<Track> keyframe = code.decode_keyframe(codeword, 30)) {
      RC_ASSERT(keyframe->motion <= max_motion);
      RC_ASSERT(code.decode_keyframe(code.encode_keyframe(*keyframe), 30) == keyframe);
    }
  }
}

RC_GTEST_PROP(ReportCodeTest, CodewordsTakeTheirTotalWidthInAMessage, ()) {
  const ReportCode code = draw_code();
  const LayerWidths& widths = code.get_layer_widths();
  std::array<Codeword, 24> codewords{};
  std::array<std::uint8_t, 8 * codewords.size()> bytes{};
  RangeEncoder encoder(bytes);
  std::size_t bit_count = 0;
  for (Codeword& codeword : codewords) {
    const Track base = draw_keyframe();
    codeword = code.encode_step(draw_step(base), base).value_or(code.encode_keyframe(base));
    code_codeword(encoder, widths, codeword);
    bit_count += static_cast<std::size_t>(widths.get_total_width(codeword));
  }
  const std::size_t size = encoder.finish();
  RC_ASSERT(size <= bit_count / 8 + 1);
  RangeDecoder decoder({bytes.data(), size});
  for (const Codeword expected : codewords) {
    Codeword codeword = ~Codeword{0};
    code_codeword(decoder, widths, codeword);
    RC_ASSERT(codeword == expected);
  }
}

TEST(ReportCodeTest, TheCommonReportsAreShort) {
  const ReportCode code = make_code(9.95);
  const auto get_step_width = [&](const Step& step) {
    return code.get_layer_widths().get_total_width(code.encode_step(step, {}).value());
  };
  EXPECT_EQ(code.encode_step({}, {}), Codeword{0});
  EXPECT_EQ(code.encode_step({}, {.motion = speed_limit_motion}), Codeword{0});
  EXPECT_EQ(get_step_width({.residual = {2, 0}, .is_delta = true}), 6);
  EXPECT_LE(get_step_width({.attributes = {.gnss_level = 1}, .has_attributes = true}), 11);
  for (const Position position : {Position{1'900'000, 0}, Position{0, -1'900'000}}) {
    const Codeword codeword =
        code.encode_keyframe({.cell = find_nearest_cell(position), .motion = speed_limit_motion});
    EXPECT_EQ(code.get_layer_widths().get_total_width(codeword), 32);
  }
}

TEST(ReportCodeTest, KeyframesReachTheCornersOfTheLattice) {
  const ReportCode code = make_code(200);
  for (const int column : {INT16_MIN, INT16_MAX}) {
    for (const int row : {INT16_MIN, INT16_MAX}) {
      const Track keyframe{30,
                           30,
                           make_cell(column, row),
                           {},
                           airborne_motion,
                           true,
                           max_sample_lag_s,
                           {.slack_level = 15, .has_emergency = true, .gnss_level = 15}};
      EXPECT_EQ(code.decode_keyframe(code.encode_keyframe(keyframe), 30), keyframe);
    }
  }
}

}  // namespace
}  // namespace ridgeline::core
