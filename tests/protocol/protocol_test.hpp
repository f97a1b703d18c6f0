#pragma once

#include <gtest/gtest.h>

#include "protocol/harness/test_mesh.hpp"

namespace ridgeline::harness {

/// Every test of this mesh also requires that no promise was violated.
class ProtocolTest : public testing::Test {
 protected:
  explicit ProtocolTest(const Provisioning& provisioning, double spacing_m = 50)
      : mesh(provisioning, spacing_m) {}

  void TearDown() override { EXPECT_EQ(mesh.format_violations(), ""); }

  TestMesh mesh;
};

}  // namespace ridgeline::harness
