#pragma once

#include <cstddef>
#include <map>
#include <vector>

#include "cluster/records.hpp"
#include "cluster/view_codec.hpp"

namespace ridgeline {

/// A response can be late. Each view is scored in the second in which the radio took it.
using ViewsBySecond = std::map<IncidentTimeS, std::vector<ServedView>>;

/// Requests the view of each radio of `second` that has a port, during that second.
/// The requests are spread over the second, so that they do not delay the radios' transmissions.
ViewsBySecond poll_views(const HostSecond& second, std::size_t radio_count);

}  // namespace ridgeline
