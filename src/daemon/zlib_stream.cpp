#include "daemon/zlib_stream.hpp"

#include <fmt/format.h>
#include <zlib.h>

#include <stdexcept>

namespace ridgeline {

std::vector<std::uint8_t> deflate_bytes(std::span<const std::byte> bytes, int level) {
  uLongf output_size = compressBound(bytes.size());
  std::vector<std::uint8_t> output(output_size);
  const int status = compress2(output.data(), &output_size,
                               reinterpret_cast<const Bytef*>(bytes.data()), bytes.size(), level);
  if (status != Z_OK) {
    throw std::runtime_error(fmt::format("compress2 failed with status={}", status));
  }
  output.resize(output_size);
  return output;
}

bool inflate_bytes(std::span<const std::uint8_t> compressed_bytes, std::span<std::byte> output) {
  uLongf size = output.size();
  return uncompress(reinterpret_cast<Bytef*>(output.data()), &size, compressed_bytes.data(),
                    compressed_bytes.size()) == Z_OK &&
         size == output.size();
}

}  // namespace ridgeline
