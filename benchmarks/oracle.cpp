#include "oracle.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <numeric>

#include "medium/link_loss.hpp"
#include "medium/link_model.hpp"
#include "protocol/harness/memory_platform.hpp"
#include "protocol/wire/frame_cipher.hpp"
#include "report_source.hpp"
#include "step_model.hpp"

namespace ridgeline {
namespace {

enum Phase : std::uint8_t { uplink, gather, spread, repair };
constexpr std::array<std::string_view, 4> phase_names = {"uplink", "gather", "spread", "anchor"};

constexpr double uplink_gap_s = 0.00015;
constexpr double digest_gap_s = 0.001;
constexpr double cycle_guard_s = 0.05;
constexpr double digest_header_bits = 17;
constexpr double section_header_bits = 8;
/// Size estimates that rank the senders of anchors. Frames are charged their coded size.
constexpr double estimated_framing_bytes = 14;
constexpr double estimated_anchor_bytes = 3.3;
constexpr std::size_t max_frame_anchor_count = 65;
constexpr int unreachable = -1;

using Reports = std::vector<SubjectReport>;
/// Hop counts by radio, or `unreachable`.
using Depths = std::vector<int>;

template <typename Value>
RadioId find_max_index(const std::vector<Value>& values) {
  return static_cast<RadioId>(std::max_element(values.begin(), values.end()) - values.begin());
}

/// The links above the sensitivity at one second.
class Topology {
 public:
  explicit Topology(const Scenario& scenario)
      : scenario_(scenario),
        links_(scenario),
        radios_(scenario.get_radio_count()),
        neighbors_(radios_.size()) {
    std::iota(radios_.begin(), radios_.end(), 0);
  }

  void advance_to(IncidentTimeS time_s) {
    std::vector<Vector2> positions_m(radios_.size());
    while (time_s_ < time_s) {
      ++time_s_;
      for (const RadioId radio : radios_) {
        positions_m[radio] = scenario_.get_track_state(radio, time_s_).position_m;
      }
      links_.move_radios(time_s_, positions_m);
    }
    std::vector<float> margins_db(radios_.size());
    for (const RadioId radio : radios_) {
      links_.fill_margins(radio, radios_, margins_db);
      neighbors_[radio].clear();
      std::copy_if(radios_.begin(), radios_.end(), std::back_inserter(neighbors_[radio]),
                   [&](RadioId other) { return margins_db[other] >= 0; });
    }
  }

  [[nodiscard]] const std::vector<RadioId>& get_radios() const { return radios_; }
  [[nodiscard]] const std::vector<RadioId>& get_neighbors(RadioId radio) const {
    return neighbors_[radio];
  }

  [[nodiscard]] Depths get_depths(RadioId root) const {
    Depths depths(radios_.size(), unreachable);
    depths[root] = 0;
    std::vector<RadioId> queue{root};
    for (std::size_t index = 0; index < queue.size(); ++index) {
      for (const RadioId next : neighbors_[queue[index]]) {
        if (depths[next] == unreachable) {
          depths[next] = depths[queue[index]] + 1;
          queue.push_back(next);
        }
      }
    }
    return depths;
  }

  /// Returns the radio halfway between two far ends of the component of `member`.
  [[nodiscard]] RadioId find_center(RadioId member) const {
    const Depths first = get_depths(find_max_index(get_depths(member)));
    const Depths second = get_depths(find_max_index(first));
    const auto get_rank = [&](RadioId radio) {
      return std::tuple(first[radio] == unreachable, std::max(first[radio], second[radio]),
                        -std::ssize(neighbors_[radio]));
    };
    return *std::min_element(radios_.begin(), radios_.end(), [&](RadioId left, RadioId right) {
      return get_rank(left) < get_rank(right);
    });
  }

 private:
  const Scenario& scenario_;
  LinkModel links_;
  IncidentTimeS time_s_ = 0;
  std::vector<RadioId> radios_;
  std::vector<std::vector<RadioId>> neighbors_;
};

class Oracle {
 public:
  Oracle(const Scenario& scenario, const core::Context& context)
      : scenario_(scenario),
        context_(context),
        source_(scenario, context),
        topology_(scenario),
        radios_(topology_.get_radios()),
        link_loss_(scenario.seed, scenario.channel.loss_burst_s),
        held_times_s_(radios_.size(), std::vector(radios_.size(), core::no_time)),
        last_frame_s_(radios_.size()) {}

  void run_cycle(int cycle) {
    const IncidentTimeS start_s = cycle * context_.schedule.get_cycle_s();
    now_s_ = start_s;
    end_s_ = start_s + context_.schedule.get_cycle_s() - cycle_guard_s;
    topology_.advance_to(start_s);
    const Reports reports = source_.make_reports(cycle);
    has_report_.assign(radios_.size(), std::vector<bool>(radios_.size()));
    for (const SubjectReport& report : reports) {
      merge_report(report.subject, report);
      send_frame(report.subject, {report}, uplink);
    }
    std::vector<bool> is_served(radios_.size());
    for (const RadioId member : radios_) {
      if (is_served[member]) {
        continue;
      }
      const RadioId root = topology_.find_center(member);
      const Depths depths = topology_.get_depths(root);
      for (const RadioId radio : radios_) {
        is_served[radio] = is_served[radio] || depths[radio] != unreachable;
      }
      while (now_s_ < end_s_ && gather_deepest_reports(reports, depths)) {
      }
      spread_block(select_held_reports(root, reports), depths);
    }
    while (now_s_ < end_s_ && send_anchors()) {
    }
  }

  /// Bytes on air by `Phase`.
  [[nodiscard]] const auto& get_bytes() const { return bytes_; }

 private:
  /// The number of neighbors that lack a subject's track, and that subject.
  using Offer = std::pair<int, RadioId>;

  [[nodiscard]] double get_body_bytes(const Reports& reports, Phase phase) const {
    const double error_bound_m = context_.settings.error_bound_m;
    auto model = phase == uplink ? core::StepModel::make_uplink_model(error_bound_m)
                                 : core::StepModel::make_digest_model(error_bound_m);
    std::vector<std::uint8_t> buffer(reports.size() * sizeof(SubjectReport));
    core::RangeEncoder encoder(buffer);
    std::map<std::pair<IncidentTimeS, bool>, int> section_sizes;
    for (SubjectReport report : reports) {
      ++section_sizes[{report.track.confirmed_time_s, report.step.has_value()}];
      if (report.step) {
        model.code_step(encoder, *report.step);
      } else {
        model.code_anchor(encoder, report.track);
      }
    }
    // The slot implies an uplink's subject. A digest lists its subjects in an enumerative code.
    const int shard_count = source_.get_shard_count();
    const int shard_size = (context_.schedule.get_radio_count() + shard_count - 1) / shard_count;
    double index_bits = digest_header_bits;
    for (const auto& [section, size] : section_sizes) {
      index_bits += section_header_bits + (std::lgamma(shard_size + 1) - std::lgamma(size + 1) -
                                           std::lgamma(shard_size - size + 1)) /
                                              std::log(2);
    }
    return static_cast<double>(encoder.finish()) + (phase == uplink ? 0 : index_bits / 8);
  }

  void merge_report(RadioId radio, const SubjectReport& report) {
    has_report_[report.subject][radio] = true;
    IncidentTimeS& held_s = held_times_s_[report.subject][radio];
    if (!report.step || held_s + context_.schedule.get_round_s() == report.track.confirmed_time_s) {
      held_s = report.track.confirmed_time_s;
    }
  }

  /// Returns the radios that received the frame.
  std::vector<RadioId> send_frame(RadioId sender, const Reports& reports, Phase phase) {
    std::vector<RadioId> receivers = topology_.get_neighbors(sender);
    std::erase_if(receivers, [&](RadioId receiver) {
      return link_loss_.is_bad(sender, receiver, std::llround(now_s_ * 1e6),
                               scenario_.channel.loss);
    });
    for (const SubjectReport& report : reports) {
      for (const RadioId receiver : receivers) {
        merge_report(receiver, report);
      }
    }
    const double frame_bytes = scenario_.radio.overhead_bytes + core::tag_bytes +
                               std::ceil(get_body_bytes(reports, phase));
    bytes_[phase] += frame_bytes;
    last_frame_s_[sender] = now_s_;
    now_s_ += frame_bytes * 8 / scenario_.radio.bitrate_bps +
              (phase == uplink ? uplink_gap_s : digest_gap_s);
    return receivers;
  }

  /// Discounts a recent sender, because a link that lost its frame may be in the same burst.
  [[nodiscard]] double get_sender_weight(RadioId sender) const {
    return 1.001 - std::exp((last_frame_s_[sender] - now_s_) / scenario_.channel.loss_burst_s);
  }

  [[nodiscard]] Reports select_held_reports(RadioId radio, Reports reports) const {
    std::erase_if(reports, [&](const auto& report) { return !has_report_[report.subject][radio]; });
    return reports;
  }

  /// Sends the most reports that one radio holds among those farthest from the root. Returns false
  /// if the root has them all.
  bool gather_deepest_reports(const Reports& reports, const Depths& depths) {
    std::map<int, Reports, std::greater<>> reports_by_depth{{0, {}}};
    for (const SubjectReport& report : reports) {
      int depth = depths[report.subject];
      for (const RadioId radio : radios_) {
        depth = has_report_[report.subject][radio] ? std::min(depth, depths[radio]) : depth;
      }
      reports_by_depth[depth].push_back(report);
    }
    const auto& [depth, deepest] = *reports_by_depth.begin();
    if (depth == 0) {
      return false;
    }
    std::vector<double> gains(radios_.size());
    for (const RadioId radio : radios_) {
      if (depths[radio] == depth) {
        gains[radio] = select_held_reports(radio, deepest).size() * get_sender_weight(radio);
      }
    }
    const RadioId sender = find_max_index(gains);
    send_frame(sender, select_held_reports(sender, deepest), gather);
    return true;
  }

  /// The holder with the most lacking neighbors sends `block`, until the component has it.
  void spread_block(const Reports& block, const Depths& depths) {
    std::vector<bool> is_lacking(radios_.size());
    for (const RadioId radio : radios_) {
      is_lacking[radio] =
          depths[radio] != unreachable && select_held_reports(radio, block).size() < block.size();
    }
    while (now_s_ < end_s_) {
      std::vector<double> gains = count_lacking_neighbors(is_lacking);
      for (const RadioId radio : radios_) {
        gains[radio] *= get_sender_weight(radio);
      }
      const RadioId sender = find_max_index(gains);
      if (gains[sender] == 0) {
        return;
      }
      for (const RadioId receiver : send_frame(sender, block, spread)) {
        is_lacking[receiver] = false;
      }
    }
  }

  /// Returns the count by radio, which is 0 for a radio that is lacking itself.
  [[nodiscard]] std::vector<double> count_lacking_neighbors(
      const std::vector<bool>& is_lacking) const {
    std::vector<double> counts(radios_.size());
    for (const RadioId radio : radios_) {
      if (is_lacking[radio]) {
        for (const RadioId neighbor : topology_.get_neighbors(radio)) {
          counts[neighbor] += is_lacking[neighbor] ? 0 : 1;
        }
      }
    }
    return counts;
  }

  /// Returns each radio's offers for two frames' worth of subjects, taken shard by shard.
  [[nodiscard]] std::vector<std::vector<Offer>> list_offers() const {
    std::vector<RadioId> subjects = radios_;
    std::stable_sort(subjects.begin(), subjects.end(), [&](RadioId left, RadioId right) {
      return left % source_.get_shard_count() < right % source_.get_shard_count();
    });
    std::vector<std::vector<Offer>> offers(radios_.size());
    std::vector<bool> is_lacking(radios_.size());
    std::size_t offered_count = 0;
    for (const RadioId subject : subjects) {
      for (const RadioId radio : radios_) {
        is_lacking[radio] =
            held_times_s_[subject][radio] < source_.get_track(subject).confirmed_time_s;
      }
      const std::vector<double> gains = count_lacking_neighbors(is_lacking);
      for (const RadioId radio : radios_) {
        if (gains[radio] > 0) {
          offers[radio].emplace_back(gains[radio], subject);
        }
      }
      if (gains[find_max_index(gains)] > 0 && ++offered_count == 2 * max_frame_anchor_count) {
        break;
      }
    }
    return offers;
  }

  /// Sends the anchors that update the most entries per byte. Returns false if none can.
  bool send_anchors() {
    std::vector<std::vector<Offer>> offers = list_offers();
    std::vector<double> values(radios_.size());
    for (const RadioId radio : radios_) {
      std::sort(offers[radio].begin(), offers[radio].end(), std::greater<>());
      offers[radio].resize(std::min(offers[radio].size(), max_frame_anchor_count));
      for (const Offer& offer : offers[radio]) {
        values[radio] += offer.first;
      }
      values[radio] *= get_sender_weight(radio) /
                       (estimated_framing_bytes + estimated_anchor_bytes * offers[radio].size());
    }
    const RadioId sender = find_max_index(values);
    Reports anchors;
    for (const Offer& offer : offers[sender]) {
      anchors.push_back({offer.second, source_.get_track(offer.second), std::nullopt});
    }
    if (!anchors.empty()) {
      send_frame(sender, anchors, repair);
    }
    return !anchors.empty();
  }

  const Scenario& scenario_;
  const core::Context& context_;
  ReportSource source_;
  Topology topology_;
  const std::vector<RadioId>& radios_;
  LinkLoss link_loss_;
  /// By subject and radio: the time of the last applied report.
  std::vector<std::vector<IncidentTimeS>> held_times_s_;
  /// By subject and radio: true if a report has arrived in this cycle, with or without its base.
  std::vector<std::vector<bool>> has_report_;
  std::vector<double> last_frame_s_;
  std::array<double, phase_names.size()> bytes_{};
  double now_s_ = 0;
  double end_s_ = 0;
};

}  // namespace

std::vector<OracleCost> measure_oracle_costs(const Scenario& scenario) {
  harness::MemoryPlatform platform(scenario.seed);
  const core::Context context = make_context(scenario, platform);
  Oracle oracle(scenario, context);
  for (int cycle = 0; cycle * context.schedule.get_cycle_s() < scenario.duration_s; ++cycle) {
    oracle.run_cycle(cycle);
  }
  const double radio_minutes = scenario.get_radio_count() * (scenario.duration_s / 60.0);
  std::vector<OracleCost> costs;
  for (std::size_t phase = 0; phase < phase_names.size(); ++phase) {
    costs.push_back({phase_names[phase], oracle.get_bytes()[phase] / radio_minutes});
  }
  return costs;
}

}  // namespace ridgeline
