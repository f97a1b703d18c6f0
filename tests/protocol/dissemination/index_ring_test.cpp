#include "protocol/platform/index_ring.hpp"

#include <gtest/gtest.h>

#include <random>
#include <set>
#include <vector>

namespace ridgeline::core {
namespace {

TEST(IndexRing, VisitsTheMembersOfASlidingWindowInOrder) {
  std::mt19937_64 random(1);
  for (const std::int64_t size : {8, 64, 127, 128, 1800}) {
    IndexRing ring(size);
    std::set<std::int64_t> members;
    for (std::int64_t begin = 0; begin < 5000; ++begin) {
      const std::int64_t index = begin + static_cast<std::int64_t>(random() % size);
      ring.insert(index);
      members.insert(index);
      const std::int64_t end = begin + 1 + static_cast<std::int64_t>(random() % size);
      const std::vector expected(members.begin(), members.lower_bound(end));
      std::vector<std::int64_t> visited;
      ring.visit_indexes(begin, end, [&](std::int64_t member) {
        visited.push_back(member);
        const bool is_kept = member > begin && random() % 64 != 0;
        if (!is_kept) {
          members.erase(member);
        }
        return is_kept;
      });
      ASSERT_EQ(visited, expected) << "size=" << size << " begin=" << begin;
    }
  }
}

}  // namespace
}  // namespace ridgeline::core
