#include "medium/storage.hpp"

#include <gmock/gmock.h>

#include <algorithm>
#include <set>

namespace ridgeline {
namespace {

using testing::Each;
using testing::ElementsAre;

using Bytes = std::vector<std::uint8_t>;

Bytes read_bytes(const Storage& storage, std::size_t offset, std::size_t size) {
  Bytes bytes(size, 0xff);
  storage.read(offset, bytes);
  return bytes;
}

TEST(Storage, ReadsSeeUnsyncedWritesAndZeroElsewhere) {
  Storage storage;
  storage.write(2, Bytes{7, 8});
  EXPECT_THAT(read_bytes(storage, 1, 4), ElementsAre(0, 7, 8, 0));
  EXPECT_THAT(read_bytes(storage, 1'000'000, 2), ElementsAre(0, 0));
}

TEST(Storage, DurableContentExcludesOverlappingUnsyncedWrites) {
  Storage storage;
  storage.write(0, Bytes{1, 1, 1});
  storage.complete_sync();
  storage.write(0, Bytes{2, 2});
  storage.write(1, Bytes{3, 3, 3});
  Storage restored;
  restored.replace_content(storage.get_durable_content());
  EXPECT_THAT(read_bytes(restored, 0, 4), ElementsAre(1, 1, 1, 0));
}

TEST(Storage, KeepsAWriteAcrossPagesAndZeroBeforeIt) {
  Storage storage;
  storage.write(3 * 4096 - 2, Bytes{1, 2, 3, 4});
  storage.complete_sync();
  EXPECT_THAT(read_bytes(storage, 3 * 4096 - 3, 6), ElementsAre(0, 1, 2, 3, 4, 0));
  EXPECT_THAT(read_bytes(storage, 0, 3 * 4096 - 2), Each(0));
}

TEST(Storage, CrashKeepsSyncedWritesAndLosesKeepsOrTearsEachOther) {
  constexpr std::size_t size = 32;
  std::set<std::string> outcomes;
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    Storage storage;
    storage.write(0, Bytes(3 * size, 1));
    storage.complete_sync();
    storage.write(size, Bytes(size, 2));
    storage.write(2 * size, Bytes(size, 3));
    storage.lose_power(RandomGenerator(seed, RandomStream::storage));

    ASSERT_THAT(read_bytes(storage, 0, size), Each(1));
    const Bytes first = read_bytes(storage, size, size);
    ASSERT_THAT(first, Each(testing::AnyOf(1, 2)));
    const auto new_count = std::count(first.begin(), first.end(), 2);
    if (new_count == size) {
      outcomes.insert("kept");
    } else if (new_count == 0) {
      outcomes.insert(read_bytes(storage, 2 * size, size) == Bytes(size, 3) ? "reordered" : "lost");
    } else {
      outcomes.insert(std::is_sorted(first.rbegin(), first.rend()) ? "truncated" : "mixed");
    }
  }
  EXPECT_THAT(outcomes, ElementsAre("kept", "lost", "mixed", "reordered", "truncated"));
}

}  // namespace
}  // namespace ridgeline
