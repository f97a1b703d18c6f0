#pragma once

#include <cstddef>

namespace ridgeline::harness {

/// Forgets the nonces of all encryptions so far.
void clear_recorded_nonces();
/// Requires at least `min_encryption_count` encryptions since then, each with its own nonce.
void expect_unique_nonces(std::size_t min_encryption_count);

}  // namespace ridgeline::harness
