#pragma once

#include "protocol/backbone.hpp"
#include "protocol/neighborhood.hpp"

namespace ridgeline::core {

/// A link is weak from below the lower margin until it reaches the higher one.
inline constexpr int weak_margin_db = 2;
inline constexpr int strong_margin_db = 6;

/// Returns the links that this relay should claim: those of `links` that it still hears, and new
/// ones that join components, bypass a cut vertex or shorten a long path. Few links are claimed, so
/// that claims are short and rarely change. Unless `is_optimizing`, only connectivity counts.
/// If `is_large`, weak links bypass and shorten too, so that a lost link rarely splits a sparse
/// backbone, and a strong link also bypasses a relay whose only other bypass is long.
LinkList select_links(const Backbone& backbone, const Neighborhood& neighborhood, RadioId own_id,
                      const LinkList& links, Cycle cycle, bool is_optimizing,
                      bool is_large = false);

}  // namespace ridgeline::core
