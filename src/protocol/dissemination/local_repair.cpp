#include "protocol/dissemination/local_repair.hpp"

#include <algorithm>

namespace ridgeline::core::gossip {
namespace {

constexpr float peer_margin_db = 6;
constexpr int min_request_count = 400;
constexpr int end_request_count = 200;
constexpr float first_request_wait_s = 2;
constexpr float answer_timeout_s = 2;
constexpr float answer_gap_s = 0.7;
constexpr float max_local_retry_s = 12;
constexpr float answer_attempt_count = 1;
constexpr float request_attempt_count = 0.1;
constexpr int min_answer_count = 80;
constexpr int min_continuation_count = 30;
constexpr int first_power_index = 2;
constexpr int last_power_index = 0;

}  // namespace

void LocalRepair::clear() {
  is_lagging_ = has_demand_ = false;
  request_cs_ = 0;
}

void LocalRepair::update_state(int request_count) {
  is_lagging_ = request_count >= (is_lagging_ ? end_request_count : min_request_count);
  if (!is_lagging_) {
    request_cs_ = context_.now_cs + to_centiseconds(first_request_wait_s + 1);
    retry_s_ = answer_timeout_s;
    request_power_index_ = first_power_index;
    is_unanswered_ = false;
  }
  if (has_demand_ && context_.now_cs > demand_end_cs_) {
    clear_demand();
  }
}

void LocalRepair::clear_demand() {
  has_demand_ = false;
  window_.visit_active_reports(window_.get_end(),
                               [&](ReportIndex index) { window_[index].demand &= ~local_column; });
}

bool LocalRepair::is_request_due() const { return is_lagging_ && context_.now_cs >= request_cs_; }

bool LocalRepair::draw_attempt() const {
  return (has_demand_ || is_request_due()) &&
         context_.node.draw_share() < (has_demand_ ? answer_share_ : request_attempt_count);
}

BatchSelection LocalRepair::select_batch() {
  const auto select = [&](auto is_item) {
    selector_.clear();
    int count = 0;
    window_.visit_active_reports(window_.get_end(), [&](ReportIndex index) {
      if (is_item(index)) {
        selector_.add_item(index);
        ++count;
      }
    });
    return count;
  };
  if (has_demand_) {
    if (select([&](ReportIndex index) {
          return (window_[index].demand & local_column) != 0 &&
                 window_.get_status(index) == ReportStatus::held;
        }) >= min_continuation_count) {
      power_index_ = answer_power_index_;
      return selector_.select_batch();
    }
    clear_demand();
    return {};
  }
  if (!is_request_due()) {
    return {};
  }
  select([&](ReportIndex index) { return window_[index].is_requested; });
  power_index_ = std::max(last_power_index, request_power_index_ - (is_unanswered_ ? 1 : 0));
  return selector_.select_batch();
}

void LocalRepair::record_batch(const Digest& digest, bool is_own, float margin_db, int held_count, bool is_near) {
  const int power_index = digest.power_index - 1;
  if (digest.has_payload()) {
    if (is_own) {
      answer_share_ = 1;
      demand_end_cs_ = context_.now_cs + to_centiseconds(answer_timeout_s);
    } else if (has_demand_ && answer_share_ < 1) {
      clear_demand();
    }
    if (held_count >= min_continuation_count) {
      is_unanswered_ = false;
      retry_s_ = answer_timeout_s;
      request_cs_ = context_.now_cs + to_centiseconds(answer_gap_s);
    }
    return;
  }
  if (is_own || is_near) {
    retry_s_ = is_unanswered_ && power_index == last_power_index ? std::min(max_local_retry_s, 2 * retry_s_) : retry_s_;
    is_unanswered_ = true;
    request_power_index_ = power_index;
    request_cs_ = context_.now_cs + to_centiseconds(retry_s_);
  }
  if (is_own) {
    return;
  }
  if (held_count < min_answer_count || margin_db < peer_margin_db) {
    clear_demand();
    return;
  }
  const RadioParameters& radio = context_.node.provisioning.radio;
  const auto reduction_db = static_cast<float>(radio.tx_power_dbm[0] - radio.tx_power_dbm[power_index]);
  has_demand_ = true;
  demand_end_cs_ = context_.now_cs + to_centiseconds(answer_timeout_s);
  answer_power_index_ = power_index;
  answer_share_ = std::min(0.9F, answer_attempt_count / static_cast<float>(1 + sites_.count_neighbors(reduction_db + peer_margin_db)));
}

}  // namespace ridgeline::core::gossip
