#include "medium/foreign_links.hpp"

#include <algorithm>

#include "medium/link_model.hpp"

namespace ridgeline {

ForeignLinks::ForeignLinks(const Scenario& scenario)
    : model_(std::make_shared<MedianLinkModel>(scenario)),
      channel_(scenario.channel),
      highest_power_dbm_(scenario.radio.tx_power_dbm[0]),
      handheld_height_m_(scenario.terrain.antenna_height_m) {
  for (std::size_t index = 0; index < scenario.faults.size(); ++index) {
    if (has_foreign_transmitter(scenario.faults[index])) {
      sources_.push_back(
          {index, scenario.faults[index], std::vector<float>(scenario.get_radio_count())});
    }
  }
  for (std::size_t radio = 0; radio < scenario.get_radio_count(); ++radio) {
    antennas_.push_back({{}, scenario.get_antenna_height_m(radio)});
  }
}

void ForeignLinks::set_conditions(std::span<const RadioCondition> conditions) {
  for (std::size_t radio = 0; radio < conditions.size(); ++radio) {
    antennas_[radio].altitude_m = conditions[radio].altitude_m;
  }
}

void ForeignLinks::move_radios(IncidentTimeS time_s, std::span<const Vector2> positions_m) {
  time_s_ = time_s;
  for (std::size_t radio = 0; radio < antennas_.size(); ++radio) {
    antennas_[radio].position_m = positions_m[radio];
  }
  for (Source& source : sources_) {
    const Fault& fault = source.fault;
    if (fault.kind == FaultKind::foreign_carrier && fault.at_s < time_s + 1 &&
        time_s < fault.at_s + fault.duration_s) {
      const Antenna transmitter{fault.offset_m, handheld_height_m_, fault.altitude_m};
      std::ranges::transform(antennas_, source.margins_db.begin(), [&](const Antenna& antenna) {
        return static_cast<float>(model_->compute_margin_db(transmitter, antenna));
      });
    }
  }
}

bool ForeignLinks::fill_margins(const Frame& frame, std::span<const RadioId> receivers,
                                std::span<float> margins_db) const {
  const auto source = std::ranges::find(sources_, frame.fault_index, &Source::fault_index);
  if (frame.kind == FrameKind::own || source == sources_.end()) {
    return false;
  }
  Antenna copy = antennas_[frame.sender];
  copy.position_m = copy.position_m + source->fault.offset_m;
  std::ranges::transform(receivers, margins_db.begin(), [&](RadioId receiver) {
    return frame.kind == FrameKind::foreign
               ? static_cast<float>(model_->compute_margin_db(copy, antennas_[receiver]))
               : source->margins_db[receiver];
  });
  return true;
}

std::vector<std::vector<float>> ForeignLinks::list_lasting_carriers() const {
  std::vector<std::vector<float>> carriers;
  for (const Source& source : sources_) {
    const Fault& fault = source.fault;
    if (fault.kind == FaultKind::foreign_carrier && fault.at_s <= time_s_ &&
        time_s_ < fault.at_s + fault.duration_s &&
        (fault.duty == 1 ||
         channel_.loss + fault.duty * (1 - channel_.loss) > channel_.max_scored_loss)) {
      for (float& margin_db : carriers.emplace_back(source.margins_db)) {
        margin_db += static_cast<float>(fault.power_dbm - highest_power_dbm_);
      }
    }
  }
  return carriers;
}

}  // namespace ridgeline
