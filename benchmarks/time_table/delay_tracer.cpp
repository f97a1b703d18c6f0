#include "delay_tracer.hpp"

#include <algorithm>

namespace ridgeline::time_table {

DelayTracer::DelayTracer(std::size_t radio_count, RadioId subject, IncidentTimeS time_s)
    : subject_(subject), time_s_(time_s), receivers_(radio_count) {
  receivers_[subject].delivery.held_s = time_s;
}

void DelayTracer::record_event(RadioId radio, const Frame& frame, TrueTimeUs now_us,
                               IncidentTimeS time_s, ReportEvent event) {
  Receiver& receiver = receivers_[radio];
  if (receiver.delivery.held_s != never_s) {
    return;
  }
  const Offer offer{frame.sender, to_seconds(frame.start_us), to_seconds(frame.end_us)};
  const double now_s = to_seconds(now_us);
  if (event < ReportEvent::applied) {
    if (time_s == time_s_ && receiver.stored_s == never_s) {
      receiver.first_offer = receiver.first_offer.value_or(offer);
      receiver.stored_s = event == ReportEvent::named ? never_s : now_s;
      receiver.route = event == ReportEvent::received ? get_verbatim_route(frame) : parity;
    }
  } else if (time_s >= time_s_) {
    if (event == ReportEvent::repaired || time_s > time_s_ || receiver.base_repaired_us == now_us) {
      receiver.route = anchor;
    } else if (!receiver.first_offer) {
      receiver.route = get_verbatim_route(frame);
    }
    record_arrival(receiver, receiver.first_offer.value_or(offer), now_s);
  } else if (event == ReportEvent::repaired) {
    receiver.base_repaired_us = now_us;
  }
}

void DelayTracer::record_arrival(Receiver& receiver, const Offer& offer, double now_s) const {
  // A sender that lacks the report has supplied only its base.
  const bool is_holder = receivers_[offer.sender].delivery.held_s <= offer.start_s;
  Delivery delivery = receivers_[is_holder ? offer.sender : subject_].delivery;
  DelayCause wait_cause = offer.sender == subject_ ? own_slot : forwarding_slot;
  if (!is_holder || (receiver.route == anchor && !receiver.first_offer)) {
    wait_cause = repair;
  }
  delivery.delays_s[wait_cause] += offer.start_s - delivery.held_s;
  delivery.delays_s[airtime] += offer.end_s - offer.start_s;
  const double stored_s = std::min(receiver.stored_s, now_s);
  delivery.delays_s[decoding] += stored_s - offer.end_s;
  delivery.delays_s[repair] += now_s - stored_s;
  ++delivery.frame_count;
  delivery.route = receiver.route;
  delivery.held_s = now_s;
  receiver.delivery = delivery;
}

std::optional<Delivery> DelayTracer::find_delivery(RadioId radio, double shown_s) const {
  Delivery delivery = receivers_[radio].delivery;
  if (shown_s == never_s || delivery.held_s > shown_s) {
    return std::nullopt;
  }
  delivery.delays_s[sync] = shown_s - delivery.held_s;
  return delivery;
}

}  // namespace ridgeline::time_table
