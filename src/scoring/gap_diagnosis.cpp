#include "scoring/gap_diagnosis.hpp"

#include <bit>

#include "scoring/budget_checks.hpp"
#include "scoring/link_search.hpp"

namespace ridgeline {
namespace {

using Diagnoses = std::vector<std::optional<Diagnosis>>;

std::optional<RadioId> find_first_common_radio(std::span<const std::uint64_t> first,
                                               std::span<const std::uint64_t> second) {
  for (std::size_t index = 0; index < first.size(); ++index) {
    if (const std::uint64_t word = first[index] & second[index]; word != 0) {
      return static_cast<RadioId>(index * bits_per_word +
                                  static_cast<std::size_t>(std::countr_zero(word)));
    }
  }
  return std::nullopt;
}

class Diagnoser {
 public:
  Diagnoser(const World& world, std::span<const double> battery_shares,
            const std::optional<LinksInRange>& links_in_range)
      : world_(world),
        battery_shares_(battery_shares),
        links_in_range_(links_in_range),
        links_(world.connectivity.get_links()),
        range_links_(links_in_range ? links_in_range->links : links_),
        command_post_(world.setup.command_post.value()) {}

  [[nodiscard]] Diagnoses diagnose_radios() const {
    Diagnoses diagnoses = diagnose_paths();
    const std::optional<Diagnosis> command_post_stop = diagnose_stop(command_post_);
    for (RadioId radio = 0; radio < world_.get_radio_count(); ++radio) {
      if (const auto stop = diagnose_stop(radio)) {
        diagnoses[radio] = stop;
      } else if (command_post_stop) {
        diagnoses[radio] = command_post_stop;
      } else if (world_.statuses[radio].is_in_outage) {
        diagnoses[radio] = {GapCause::no_gnss, radio};
      } else if (!diagnoses[radio] && world_.statuses[radio].has_limit_fault) {
        diagnoses[radio] = {GapCause::limit_fault, radio};
      }
    }
    return diagnoses;
  }

 private:
  [[nodiscard]] std::optional<Diagnosis> diagnose_stop(RadioId radio) const {
    const TrueRadioState& status = world_.statuses[radio];
    if (!status.is_running) {
      return Diagnosis{battery_shares_[radio] > 0 ? GapCause::crash : GapCause::battery, radio};
    }
    return status.is_paused ? std::optional(Diagnosis{GapCause::pause, radio}) : std::nullopt;
  }

  /// Returns why `radio` cannot forward the reports of others.
  [[nodiscard]] std::optional<Diagnosis> diagnose_forwarding(RadioId radio) const {
    if (const auto stop = diagnose_stop(radio)) {
      return stop;
    }
    if (is_energy_limited(world_.setup.radio, world_.get_battery_budget(radio),
                          world_.get_shift_time_s(radio, world_.time_s), battery_shares_[radio])) {
      return Diagnosis{GapCause::battery, radio};
    }
    return world_.statuses[radio].is_in_outage ? std::optional(Diagnosis{GapCause::no_gnss, radio})
                                               : std::nullopt;
  }

  /// Returns why two radios in range of each other have no link.
  [[nodiscard]] Diagnosis diagnose_link(RadioId first, RadioId second) const {
    return {links_in_range_.value().is_lossy(first, second) ? GapCause::loss : GapCause::partition};
  }

  /// Ignores the state of each path's two ends.
  [[nodiscard]] Diagnoses diagnose_paths() const {
    const RadioId radio_count = world_.get_radio_count();
    RadioSet forwarders(get_word_count(radio_count));
    for (RadioId radio = 0; radio < radio_count; ++radio) {
      if (!diagnose_forwarding(radio)) {
        set_bit(forwarders, radio);
      }
    }
    LinkSearch usable(links_, forwarders, radio_count);
    usable.search_from(command_post_);
    Diagnoses diagnoses(radio_count,
                        Diagnosis{world_.setup.has_terrain ? GapCause::terrain : GapCause::range});
    for (const std::size_t radio : usable.get_order()) {
      diagnoses[radio] = usable.get_depth(radio) > max_path_link_count
                             ? std::optional(Diagnosis{GapCause::hop_count})
                             : std::nullopt;
    }
    if (usable.get_order().size() < radio_count) {
      diagnose_broken_paths(usable.get_reached(), diagnoses);
    }
    return diagnoses;
  }

  /// Follows the paths that would exist without any fault, and assigns to each radio outside
  /// `connected` the fault at which its path leaves `connected`.
  void diagnose_broken_paths(const RadioSet& connected, Diagnoses& diagnoses) const {
    const RadioSet all_radios(connected.size(), ~std::uint64_t{0});
    LinkSearch intact(range_links_, all_radios, world_.get_radio_count());
    intact.search_from(command_post_);
    for (const std::size_t radio : intact.get_order()) {
      if (test_bit(connected, radio)) {
        continue;
      }
      if (const auto neighbor = find_first_common_radio(links_.get_row(radio), connected)) {
        diagnoses[radio] = diagnoses[*neighbor];
      } else if (const auto other =
                     find_first_common_radio(range_links_.get_row(radio), connected)) {
        diagnoses[radio] = diagnose_link(static_cast<RadioId>(radio), *other);
      } else {
        RadioId parent = 0;
        intact.visit_predecessors(radio,
                                  [&](std::size_t index) { parent = static_cast<RadioId>(index); });
        diagnoses[radio] = diagnoses[parent] ? diagnoses[parent] : diagnose_forwarding(parent);
      }
    }
  }

  const World& world_;
  std::span<const double> battery_shares_;
  const std::optional<LinksInRange>& links_in_range_;
  const BitMatrix& links_;
  const BitMatrix& range_links_;
  RadioId command_post_;
};

}  // namespace

Diagnoses diagnose_radios(const World& world, std::span<const double> battery_shares,
                          const std::optional<LinksInRange>& links_in_range) {
  return Diagnoser(world, battery_shares, links_in_range).diagnose_radios();
}

}  // namespace ridgeline
