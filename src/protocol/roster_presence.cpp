#include "protocol/roster_presence.hpp"

namespace ridgeline::core {
namespace {

/// The size of the largest roster for which `Context::is_small` holds by default.
constexpr int max_present_count = 189;

}  // namespace

void RosterPresence::start_cycle() {
  if (!context_.is_large() || has_many_subjects_) {
    return;
  }
  ++cycle_count_;
  int present_count = 0;
  for (RadioId radio = 0; radio < table_.get_size(); ++radio) {
    const Subject& subject = table_[radio];
    present_count +=
        subject.log_time_s != no_time || view_.is_confirmed_since_boot(subject.track) ? 1 : 0;
  }
  has_many_subjects_ = present_count > max_present_count;
}

}  // namespace ridgeline::core
