#pragma once

#include <gtest/gtest.h>

#include <array>
#include <string>

#include "protocol/harness/test_mesh.hpp"

namespace ridgeline::harness {

/// See `is_coded_gossip_tested` for the third protocol.
inline const std::array<std::string, 2> protocol_names = {"default", "slotted"};

/// A mesh that runs the named protocol. Every test also requires that no promise was violated.
class ProtocolTest : public testing::TestWithParam<std::string> {
 protected:
  explicit ProtocolTest(const Provisioning& provisioning, double spacing_m = 50)
      : mesh(provisioning, spacing_m) {
    mesh.settings = {{"slotted_flood", GetParam() == "slotted" ? 1.0 : 0.0}};
  }

  void TearDown() override { EXPECT_EQ(mesh.format_violations(), ""); }

  TestMesh mesh;
};

}  // namespace ridgeline::harness
