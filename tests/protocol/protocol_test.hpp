#pragma once

#include <gtest/gtest.h>

#include <array>
#include <string>

#include "protocol/harness/test_mesh.hpp"

namespace ridgeline::harness {

inline const std::array<std::string, 3> protocol_names = {"ridgeline", "slotted", "coded"};

/// A mesh that runs the named protocol. Every test also requires that no promise was violated.
class ProtocolTest : public testing::TestWithParam<std::string> {
 protected:
  explicit ProtocolTest(const Provisioning& provisioning, double spacing_m = 50)
      : mesh(provisioning, spacing_m) {
    mesh.settings = {{"slotted_flood", GetParam() == "slotted" ? 1.0 : 0.0},
                     {"coded_gossip", GetParam() == "coded" ? 1.0 : 0.0}};
  }

  void TearDown() override { EXPECT_EQ(mesh.format_violations(), ""); }

  TestMesh mesh;
};

}  // namespace ridgeline::harness
