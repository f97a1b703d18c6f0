#include "protocol/state/ancestor_store.hpp"

#include <gtest/gtest.h>

#include "protocol/harness/test_mesh.hpp"

namespace ridgeline::harness {
namespace {

core::Notice make_raise(std::uint16_t root) { return {1, true, 0, 0x5'0101, root, true}; }

TEST(AncestorStoreTest, LatestThreeLineagesAreLoadedOnlyForTheSameNotice) {
  TestMesh mesh(make_provisioning(2));
  TestRadio& host = mesh.get_radio(0);
  const core::Context context(
      host.provisioning, core::resolve_settings(host.provisioning, mesh.settings), host.platform);
  core::AncestorStore written(context);
  for (const std::uint16_t root : {1, 2, 3, 3, 4}) {
    written.add_lineage(make_raise(root));
  }
  written.write_record(77);
  for (const std::uint64_t notice_hash : {77, 78}) {
    core::AncestorStore loaded(context);
    loaded.load_record(notice_hash);
    for (std::uint16_t root = 1; root <= 5; ++root) {
      EXPECT_EQ(loaded.has_descendant_of(make_raise(root)),
                notice_hash == 77 && root >= 2 && root <= 4)
          << "notice_hash=" << notice_hash << " root=" << root;
    }
  }
}

}  // namespace
}  // namespace ridgeline::harness
