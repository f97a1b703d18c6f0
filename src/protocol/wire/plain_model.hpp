#pragma once

#include <optional>

#include "protocol/wire/adaptive_bit.hpp"
#include "protocol/wire/report_code.hpp"
#include "protocol/wire/report_model.hpp"

namespace ridgeline::core::gossip {

/// The code of the codewords in one plain payload. A step is verbatim. A keyframe is coded like an
/// anchor, relative to the earlier ones nearby, which takes a third of its bits within a crew.
class PlainModel {
 public:
  explicit PlainModel(const ReportCode& code) : code_(code) {}

  template <typename Coder>
  void code_report(Coder& coder, Codeword& codeword) {
    std::optional<Track> track = Coder::is_encoder ? find_keyframe(codeword) : std::nullopt;
    bool is_keyframe = track.has_value();
    is_keyframe_models_[was_keyframe_ ? 1 : 0].code_bit(coder, is_keyframe);
    was_keyframe_ = is_keyframe;
    if (!is_keyframe) {
      code_codeword(coder, code_.get_layer_widths(), codeword);
      return;
    }
    track = track.value_or(Track{});
    model_.code_anchor(coder, *track);
    codeword = Coder::is_encoder ? codeword : code_.encode_keyframe(*track);
  }

 private:
  [[nodiscard]] std::optional<Track> find_keyframe(Codeword codeword) const {
    return code_.is_keyframe(codeword) ? code_.decode_keyframe(codeword, 0) : std::nullopt;
  }

  static constexpr ReportModel prior{};

  const ReportCode& code_;
  ReportModel model_ = prior;
  /// Indexed by `was_keyframe_`.
  std::array<AdaptiveBit, 2> is_keyframe_models_{AdaptiveBit(8, 2, 128), AdaptiveBit(80, 2, 128)};
  bool was_keyframe_ = false;
};

}  // namespace ridgeline::core::gossip
