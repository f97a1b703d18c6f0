#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "protocol/wire/field_codec.hpp"

/// The layout of a report on the air. `ReportCode` gives codewords their meaning.
namespace ridgeline::core {

/// One report, as a prefix code in layers. Layer `k` starts at bit `layer_offsets[k]`, and its bits
/// beyond its width are 0. Codeword 0 is the plain confirmation. Only a report's subject chooses a
/// codeword; all other radios store and forward it verbatim.
using Codeword = std::uint64_t;
/// `round * radio_count + subject`.
using ReportIndex = std::int64_t;

/// Layer 0 is one bit, which is 0 in the plain confirmation. Layer 1 is the *prefix*, which selects
/// the widths of the remaining layers, the *extension*. A long extension is split, because the
/// parity decoder solves a limited number of bits per layer.
inline constexpr std::array layer_offsets = {0, 1, 9, 33, 49};
inline constexpr int layer_count = layer_offsets.size();
inline constexpr int first_extension_layer = 2;

constexpr int get_layer_offset(int layer) { return layer_offsets[static_cast<std::size_t>(layer)]; }
constexpr int get_max_layer_width(int layer) {
  return (layer + 1 < layer_count ? get_layer_offset(layer + 1) : 64) - get_layer_offset(layer);
}
/// Returns the lowest `width` bits of `layer`.
constexpr std::uint32_t get_layer_bits(Codeword codeword, int layer, int width) {
  return static_cast<std::uint32_t>((codeword >> get_layer_offset(layer)) &
                                    ((Codeword{1} << width) - 1));
}

/// A layer's width depends only on the lower layers. All layers above one of width 0 have width 0.
class LayerWidths {
 public:
  using ExtensionWidths = std::array<std::uint8_t, layer_count - first_extension_layer>;

  /// `prefix_width` is from 1 to `get_max_layer_width(1)`. No prefix has an extension yet.
  constexpr explicit LayerWidths(int prefix_width = 4) : prefix_width_(prefix_width) {}
  constexpr void set_extension_widths(std::uint32_t prefix, ExtensionWidths widths) {
    extension_widths_[prefix] = widths;
  }

  [[nodiscard]] constexpr std::uint32_t get_prefix(Codeword codeword) const {
    return get_layer_bits(codeword, 1, prefix_width_);
  }
  /// Ignores the bits of `codeword` in `layer` and above.
  [[nodiscard]] constexpr int get_width(Codeword codeword, int layer) const {
    if (layer == 0) {
      return 1;
    }
    if ((codeword & 1U) == 0) {
      return 0;
    }
    return layer == 1 ? prefix_width_
                      : extension_widths_[get_prefix(codeword)]
                                         [static_cast<std::size_t>(layer - first_extension_layer)];
  }
  [[nodiscard]] constexpr int get_total_width(Codeword codeword) const {
    int width = 0;
    for (int layer = 0; layer < layer_count; ++layer) {
      width += get_width(codeword, layer);
    }
    return width;
  }
  /// Returns `codeword` without the bits that are beyond the widths of its layers.
  [[nodiscard]] constexpr Codeword clear_unused_bits(Codeword codeword) const {
    Codeword result = 0;
    for (int layer = 0; layer < layer_count; ++layer) {
      result |= Codeword{get_layer_bits(codeword, layer, get_width(codeword, layer))}
                << get_layer_offset(layer);
    }
    return result;
  }

 private:
  int prefix_width_;
  std::array<ExtensionWidths, std::size_t{1} << get_max_layer_width(1)> extension_widths_{};
};

/// Codes `codeword` in `widths.get_total_width(codeword)` bits.
template <typename Coder>
void code_codeword(Coder& coder, const LayerWidths& widths, Codeword& codeword) {
  Codeword result = 0;
  for (int layer = 0; layer < layer_count; ++layer) {
    const int width = widths.get_width(result, layer);
    std::uint32_t bits = get_layer_bits(codeword, layer, width);
    code_bits(coder, static_cast<std::uint32_t>(width), bits);
    result |= Codeword{bits} << get_layer_offset(layer);
  }
  codeword = result;
}

}  // namespace ridgeline::core
