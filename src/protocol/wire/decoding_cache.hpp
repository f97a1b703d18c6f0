#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "protocol/wire/frame_cipher.hpp"
#include "protocol/wire/gossip_codec.hpp"
#include "protocol/wire/parity_eliminator.hpp"

namespace ridgeline::core::gossip {

/// Memoizes `FrameCipher::open` and `MessageCodec::decode_digest` for a host that runs many nodes,
/// most of which receive the same frames. All nodes that use one cache need the same roster, radio
/// and `Settings`. It allocates, and is not thread-safe.
class DecodingCache {
 public:
  /// Has the same result as `cipher.open`.
  bool open_frame(FrameCipher& cipher, const FrameContext& context,
                  std::span<const std::uint8_t> sealed, std::span<std::uint8_t> plaintext);
  /// Has the same arguments as `MessageCodec::decode_digest`. Returns the decoded digest, which is
  /// valid until the next call and need not be `digest`, or null for a malformed message.
  const Digest* decode_digest(const MessageCodec& codec, std::span<const std::uint8_t> bytes,
                              std::optional<Codeword>& own_codeword, Digest& digest);

  /// Scratch memory. That of each node would never be in the CPU cache when it is needed.
  Slicer& get_slicer() { return slicer_; }
  ParityEliminator::Matrix& get_spare_matrix() { return spare_matrix_; }

 private:
  /// Several times the number of frames for which a simulator may defer a frame.
  static constexpr std::size_t entry_count = 256;

  struct Entry {
    std::vector<std::uint8_t> bytes;
    std::optional<Codeword> own_codeword;
    std::optional<Digest> digest;
  };

  struct FrameEntry {
    IncidentKey fingerprint{};
    FrameContext context;
    /// The sealed frame and its plaintext.
    std::vector<std::uint8_t> bytes;
  };

  /// Both are direct-mapped by a hash of the message, and hold only valid ones.
  std::vector<FrameEntry> frames_{entry_count};
  std::vector<Entry> entries_{entry_count};
  /// It suspends no task, so its stack is empty after each call of a node.
  Slicer slicer_;
  ParityEliminator::Matrix spare_matrix_;
};

}  // namespace ridgeline::core::gossip
