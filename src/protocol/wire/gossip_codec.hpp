#pragma once

#include <cstddef>
#include <optional>
#include <span>

#include "protocol/platform/slot_layout.hpp"
#include "protocol/platform/task.hpp"
#include "protocol/tracking/context.hpp"
#include "protocol/wire/body.hpp"
#include "protocol/wire/gossip_message.hpp"
#include "protocol/wire/report_code.hpp"

namespace ridgeline::core::gossip {

/// An owner's body of at most this size is only its codeword and table summary, without trailing
/// zero bytes. A longer one is range coded, and has a digest too. An extra frame is a digest of any
/// size.
inline constexpr std::size_t max_bare_report_bytes = sizeof(Codeword);

/// Encodes and decodes the bodies of coded gossip. See docs/wire-format.md.
class MessageCodec {
 public:
  /// A digest names only the last `window_size` reports. `tables` must outlive the codec.
  MessageCodec(const Context& context, const ReportCode& code, int window_size,
               std::span<const SectorTable> tables = {})
      : context_(context),
        code_(code),
        widths_(code.get_layer_widths()),
        window_size_(window_size),
        tables_(tables) {}

  /// Returns the table of the digest's bitmap, or null if it has none or this codec lacks it.
  [[nodiscard]] const SectorTable* find_table(const Digest& digest) const;

  /// Omits `table_summary` if the body would exceed `capacity_bytes`.
  void encode_bare_report(Codeword codeword, Body& body, std::uint32_t table_summary = 0,
                          std::size_t capacity_bytes = max_bare_report_bytes) const;
  [[nodiscard]] Codeword decode_bare_report(std::span<const std::uint8_t> bytes,
                                            std::uint32_t* table_summary = nullptr) const;

  /// Encodes an owner's frame, or an extra frame without `own_codeword`. If `body.size` exceeds
  /// its buffer, the content is invalid.
  Task<> encode_digest(Slicer& slicer, std::optional<Codeword> own_codeword, Digest& digest,
                       Body& body) const;
  /// Decodes an owner's frame if `own_codeword` has a value. `digest` must be reset. Returns false
  /// for a malformed message.
  Task<bool> decode_digest(Slicer& slicer, std::span<const std::uint8_t> bytes,
                           std::optional<Codeword>& own_codeword, Digest& digest) const;

  /// The same two in one slice, for a tool or a simulator.
  void encode_digest(std::optional<Codeword> own_codeword, Digest& digest, Body& body) const {
    Slicer slicer;
    encode_digest(slicer, own_codeword, digest, body).finish();
  }
  [[nodiscard]] bool decode_digest(std::span<const std::uint8_t> bytes,
                                   std::optional<Codeword>& own_codeword, Digest& digest) const {
    Slicer slicer;
    return decode_digest(slicer, bytes, own_codeword, digest).finish();
  }

  /// These shorten one part of `digest` to at most `capacity_bits`, and return its bits.
  float fit_missing_set(Digest& digest, float capacity_bits) const;
  Task<float> fit_anchors(Slicer& slicer, Digest& digest, float capacity_bits) const;
  float fit_notices(Digest& digest, float capacity_bits) const;
  float fit_orders(Digest& digest, float capacity_bits) const;
  /// True if the digest is shorter with its sector table than without. It is not if the sender
  /// lacks subjects regardless of their position.
  Task<bool> is_table_useful(Slicer& slicer, const Digest& digest) const;
  /// Returns the bits of the fields that precede the missing set.
  [[nodiscard]] float count_header_bits(Digest& digest) const;

 private:
  const Context& context_;
  const ReportCode& code_;
  const LayerWidths& widths_;
  int window_size_;
  std::span<const SectorTable> tables_;
};

}  // namespace ridgeline::core::gossip
