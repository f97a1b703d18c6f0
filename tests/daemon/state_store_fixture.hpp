#pragma once

#include <fstream>

#include "daemon/fixtures.hpp"
#include "daemon/state_store.hpp"

namespace ridgeline {

class StateStoreTest : public testing::Test {
 public:
  using Bytes = std::vector<std::uint8_t>;

  StateStoreTest() {
    provisioning.radio_id = 3;
    provisioning.radio_count = 10;
  }

  [[nodiscard]] StateStore open_store() const { return {directory, provisioning, "ridgeline"}; }

  void store_durably(std::size_t offset, const Bytes& bytes) const {
    StateStore store = open_store();
    store.write(offset, bytes);
    ASSERT_FALSE(store.sync());
  }

  [[nodiscard]] Bytes read_after_restart(std::size_t offset, std::size_t byte_count) const {
    Bytes bytes(byte_count, 0xEE);
    open_store().read(offset, bytes);
    return bytes;
  }

  [[nodiscard]] std::string read_file() const {
    std::ifstream file(path);
    return {std::istreambuf_iterator<char>(file), {}};
  }

  /// Writes a file of version 2 or 3, which has `storage` itself after the header.
  void write_in_place_file(int version, const Bytes& storage,
                           std::string_view protocol_name = "ridgeline",
                           std::span<const SettingValue> parameters = {}) const {
    std::string content = StateHeader(provisioning, protocol_name, parameters).format_text(version);
    content.resize(StateStore::page_bytes);
    content.append(storage.begin(), storage.end());
    content.resize(content.size() + -storage.size() % StateStore::page_bytes);
    std::filesystem::create_directories(directory);
    std::ofstream(path) << content;
  }

  TemporaryDirectory parent_directory;
  std::filesystem::path directory = parent_directory.get_path() / "state" / "3";
  std::filesystem::path path = directory / StateStore::file_name;
  Provisioning provisioning;
};

}  // namespace ridgeline
