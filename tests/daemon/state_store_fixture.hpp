#pragma once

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

  TemporaryDirectory parent_directory;
  std::filesystem::path directory = parent_directory.get_path() / "state" / "3";
  std::filesystem::path path = directory / StateStore::file_name;
  Provisioning provisioning;
};

}  // namespace ridgeline
