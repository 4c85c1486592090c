#include "estimation/commissioning/explanations.hpp"

#include <algorithm>
#include <functional>
#include <set>

#include "estimation/commissioning/wiring_faults.hpp"
#include "estimation/limits.hpp"

namespace meridian::estimation {
namespace {

// As a log-likelihood. Noise puts the true cause so far behind another once in 30,000 times at most.
constexpr double misfit_tie_margin = 8;
constexpr double plausible_sigmas = 4;
constexpr std::size_t exchanged_among_max = 24;

// What a mistake in the model could be, and so what it could not.
class BranchErrors {
 public:
  BranchErrors(const Misfit& misfit, BranchIndex index)
      : misfit_(misfit),
        layout_(misfit.layout()),
        index_(index),
        branch_(layout_.model->network.branches[index]) {}

  // A usual mistake, and any currents at all at its ends, as from a tap far outside its range.
  [[nodiscard]] std::array<Explanation, 2> explanations() const {
    const Complex from_pu = voltage_at(branch_.from), to_pu = voltage_at(branch_.to);
    const Misfit::Response at_from = misfit_.respond_to(changes_for(from_pu, 0));
    const Misfit::Response at_to = misfit_.respond_to(changes_for(0, to_pu));
    const double usual_gain = std::max({gain_of_series(), gain_of_shunts(at_from), gain_of_shunts(at_to),
                                        gain_of_shunts(misfit_.respond_to(changes_for(from_pu, to_pu)))});
    constexpr auto kind = Explanation::Kind::branch;
    return {Explanation{.kind = kind, .index = index_, .gain = usual_gain},
            Explanation{
                .kind = kind, .index = index_, .gain = at_from.gain_beside(at_to), .is_far_fetched = true}};
  }

  [[nodiscard]] std::vector<RowChange> series_changes() const {
    return changes_for(1.0 / std::conj(ratio()), -1);
  }

  // Whether a usual mistake could add that series current, with which the voltages shift so.
  // An impedance may be of any size, and of about the model's angle. A tap may move the magnitude, and a
  // shift the angle.
  [[nodiscard]] bool could_add(Complex added_pu, double sigma_pu, const auto& shift_pu) const {
    constexpr double turn_max_rad = to_radians(25), tap_error_max = 0.2;
    constexpr double drop_max_pu = 1.1;  // That of a dead end, or of 60 degrees.
    const auto fitted_pu = [&](NodeIndex node) { return misfit_.voltage_pu(node) + shift_pu(node); };
    const Complex near_pu = fitted_pu(layout_.rows->from_node(index_)) / ratio(),
                  far_pu = fitted_pu(branch_.to);
    if (std::max(std::abs(near_pu), std::abs(far_pu)) > credible_voltage_max_pu ||
        std::abs(near_pu - far_pu) > drop_max_pu)
      return false;
    const Complex modelled_pu = (near_pu - far_pu) / branch_.impedance_pu;
    const Complex real_pu = modelled_pu + added_pu;
    const double slack_pu = plausible_sigmas * sigma_pu;
    const double excess_rad = std::clamp(std::abs(std::arg(modelled_pu * std::conj(real_pu))) - turn_max_rad,
                                         0.0, std::numbers::pi / 2);
    const bool is_impedance =
        std::min(std::abs(modelled_pu), std::abs(real_pu)) * std::sin(excess_rad) <= slack_pu;
    // An open line draws no charging current either, which this fit can only put into the series current.
    const bool is_open = std::abs(real_pu) < std::sqrt(layout_.branches[index_].charging_squared) + slack_pu;
    const Complex move = added_pu * branch_.impedance_pu / far_pu;
    const double stray_max = tap_turn_share * std::abs(move) + slack_pu * std::abs(branch_.impedance_pu);
    const bool is_tap = std::abs(move) < tap_error_max && std::abs(move.imag()) < stray_max;
    const bool is_shift = std::abs(std::abs(1.0 + move) - 1) < stray_max;
    return is_impedance || is_open || (branch_.transformer && (is_tap || is_shift));
  }

 private:
  [[nodiscard]] Complex ratio() const { return std::polar(branch_.tap, branch_.shift_rad); }
  [[nodiscard]] Complex voltage_at(BusIndex bus) const {
    return std::isnan(misfit_.voltage_pu(bus).real()) ? 0 : misfit_.voltage_pu(bus);
  }

  // What takes away currents that flow into the branch beyond the model's.
  [[nodiscard]] std::vector<RowChange> changes_for(Complex at_from_pu, Complex at_to_pu) const {
    std::vector<RowChange> changes;
    for (const ChannelIndex channel : layout_.currents_on[index_])
      changes.push_back({channel, layout_.meters[channel].end == grid::End::from ? -at_from_pu : -at_to_pu});
    for (const auto& [bus, current_pu] : {std::pair(branch_.from, at_from_pu), {branch_.to, at_to_pu}}) {
      if (const RowIndex row = layout_.rows->zero_injection_row(bus); row >= 0)
        changes.push_back({row, -current_pu});
    }
    return changes;
  }

  // Charging, or a reactor, is a susceptance.
  [[nodiscard]] static double gain_of_shunts(const Misfit::Response& response) {
    constexpr double conductance_share_max = 0.05;
    if (!response.shows()) return 0;
    const Complex admittance_pu = response.multiple();
    const bool is_reactive =
        std::abs(admittance_pu.real()) <=
        conductance_share_max * std::abs(admittance_pu) + plausible_sigmas * response.sigma();
    return is_reactive ? response.gain() : 0;
  }

  [[nodiscard]] double gain_of_series() const {
    const Misfit::Response response = misfit_.respond_to(series_changes());
    const auto shift_pu = [&](NodeIndex node) { return response.multiple() * response.shift_pu[node]; };
    return response.shows() && could_add(response.multiple(), response.sigma(), shift_pu) ? response.gain()
                                                                                          : 0;
  }

  const Misfit& misfit_;
  const Layout& layout_;
  BranchIndex index_;
  const grid::Branch& branch_;
};

// Everything that has a part in some rows.
struct Suspects {
  void add(const Misfit& misfit, RowIndex row) {
    const Layout& layout = misfit.layout();
    const BusIndex bus = layout.rows->bus_of(row);
    if (layout.is_channel(row)) {
      add_channel(misfit, row);
    } else {
      balances.insert(bus);
    }
    if (layout.is_channel(row) && layout.meters[row].is_current()) {
      branches.insert(layout.meters[row].branch);
    } else {
      for (const grid::BranchEnd& end : layout.topology.ends_at(bus)) branches.insert(end.branch);
    }
  }

  void add_channel(const Misfit& misfit, ChannelIndex channel) {
    const Meter& meter = misfit.layout().meters[channel];
    const auto where = [&](bool is_at_bus, bool is_alike) {
      std::vector<ChannelIndex> channels;
      for (auto [other, last] = misfit.layout().channels_of(meter.station); other < last; ++other) {
        const Meter& its = misfit.layout().meters[other];
        if (misfit.in_use[other] != 0 && (!is_at_bus || its.bus == meter.bus) &&
            (!is_alike || its.is_current() == meter.is_current()))
          channels.push_back(other);
      }
      return channels;
    };
    const std::vector<ChannelIndex> beside = where(true, true);
    sets.insert({{channel}, beside, where(true, false), where(false, true), where(false, false)});
    if (!meter.is_current()) return;
    if (meter.opposite >= 0 && misfit.in_use[meter.opposite] != 0)
      sets.insert({std::min(channel, meter.opposite), std::max(channel, meter.opposite)});
    for (const ChannelIndex other : beside) {
      if (other != channel && beside.size() <= exchanged_among_max) pairs.insert(std::minmax(channel, other));
    }
  }

  std::set<std::vector<ChannelIndex>> sets;
  std::set<std::pair<ChannelIndex, ChannelIndex>> pairs;
  std::set<BranchIndex> branches;
  std::set<BusIndex> balances;
};

std::vector<Explanation> try_suspects(const Misfit& misfit, const Suspects& suspects) {
  using enum Explanation::Kind;
  std::vector<Explanation> tried;
  tried.reserve(suspects.sets.size());
  for (const std::vector<ChannelIndex>& channels : suspects.sets)
    tried.push_back(fit_factor(misfit, channels));
  for (const auto& [one, other] : suspects.pairs) {
    const Complex gap_pu = misfit.values_pu[other] - misfit.values_pu[one];
    const Misfit::Response response =
        misfit.respond_to(std::array{RowChange{one, gap_pu}, RowChange{other, -gap_pu}});
    tried.push_back({exchange, {one, other}, -1, -2 * response.slope.real() - response.curvature});
  }
  for (const BranchIndex index : suspects.branches) {
    if (misfit.is_closed(index) && misfit.doubted_branches[index] == 0)
      std::ranges::move(BranchErrors(misfit, index).explanations(), std::back_inserter(tried));
  }
  for (const BusIndex index : suspects.balances) {
    const RowChange injection{misfit.layout().rows->zero_injection_row(index), 1};
    tried.push_back({bus, {}, index, misfit.respond_to({&injection, 1}).gain()});
  }
  std::erase_if(tried, [&](const Explanation& one) {
    return std::ranges::find_first_of(one.channels, misfit.presumed_sound) != one.channels.end();
  });
  return tried;
}

// The branches, their currents and the exchanges of those that meet a cause of the worst row's misfit, and
// that `tried` didn't have yet. Rows are weighted by what they read, so those that read little are too firm
// for their own misfit to show in them.
Suspects take_suspects_beside(const Misfit& misfit, const std::vector<Explanation>& best_first,
                              double worst_score, Suspects& tried) {
  const Layout& layout = misfit.layout();
  std::set<BusIndex> buses;
  for (const Explanation& one : best_first) {
    if (one.gain < std::min(best_first.front().gain, worst_score) - misfit_tie_margin) break;
    for (const ChannelIndex channel : one.channels) buses.insert(layout.meters[channel].bus);
    if (one.kind == Explanation::Kind::bus) buses.insert(one.index);
    if (one.kind != Explanation::Kind::branch) continue;
    const grid::Branch& branch = layout.model->network.branches[one.index];
    buses.insert({branch.from, branch.to});
  }
  Suspects beside;
  for (const BusIndex bus : buses) {
    Suspects here;
    for (const grid::BranchEnd& end : layout.topology.ends_at(bus)) {
      if (tried.branches.insert(end.branch).second) beside.branches.insert(end.branch);
      for (const ChannelIndex channel : layout.currents_on[end.branch]) {
        if (tried.sets.insert({channel}).second) beside.sets.insert({channel});
        if (layout.meters[channel].bus == bus && misfit.in_use[channel] != 0)
          here.add_channel(misfit, channel);
      }
    }
    for (const auto& pair : here.pairs) {
      if (tried.pairs.insert(pair).second) beside.pairs.insert(pair);
    }
  }
  return beside;
}

// Whether it is one usual mistake in channels, which another cause would mimic only by a rare chance. A
// factor that may be 0, or a turn with a ratio, fits far more, unless it is just what another branch carries.
// So does a voltage's slight ratio, or a part of the model.
bool is_plain(Misfit& misfit, const Explanation& one) {
  constexpr double slight_max = 0.35;
  if (one.kind != Explanation::Kind::factor) return one.kind == Explanation::Kind::exchange;
  if (std::abs(one.factor) > leak_factor_min) return true;
  const bool has_a_voltage = misfit.has_a_voltage(one.channels);
  if (has_a_voltage && std::abs(one.factor - 1.0) < slight_max) return false;
  const WiringFault fault = classify_factor(one.channels, one.factor, one.sigma);
  if ((fault.is_one_mistake() || fault.is_of_a_delta()) &&
      plausible_sigmas * one.sigma < std::abs(one.factor))
    return true;
  return one.channels.size() == 1 && !has_a_voltage &&
         !misfit.find_other_places(one.channels[0], misfit.values_pu[one.channels[0]]).fitting.empty();
}

// Far-fetched causes give way to the usual ones. But a factor stands if the misfit is too small to tell its
// kind, or if its channel may be at another place. And a branch gives way only to plain mistakes.
void drop_far_fetched(Misfit& misfit, std::vector<Explanation>& tied) {
  if (std::ranges::all_of(tied, &Explanation::is_far_fetched)) return;
  const bool is_telling = tied.front().gain > telling_gain_min;
  const bool has_loose_cause = std::ranges::any_of(
      tied, [&](const Explanation& one) { return !one.is_far_fetched && !is_plain(misfit, one); });
  std::erase_if(tied, [&](const Explanation& one) {
    if (!one.is_far_fetched) return false;
    if (one.channels.empty()) return !has_loose_cause;
    if (!is_telling || one.channels.size() > 1) return is_telling;
    const auto places = misfit.find_other_places(one.channels[0], misfit.values_pu[one.channels[0]]);
    return places.fitting.empty() && !places.has_vague;
  });
}

// By how much it must fit better than a rival. One wrong impedance looks much like a ratio on several
// currents, and a second, slight mistake can make up the difference.
double lead_needed_by(const Misfit& misfit, const Explanation& one) {
  const bool is_of_several_currents =
      one.kind == Explanation::Kind::factor && one.channels.size() > 1 && !misfit.has_a_voltage(one.channels);
  return is_of_several_currents ? 2 * alarm_score : misfit_tie_margin;
}

// Where one factor fits some channels and a few more, those few are wrong only if that fits clearly better.
bool gives_way_to(const Misfit& misfit, const Explanation& one, const Explanation& other) {
  constexpr auto factor = Explanation::Kind::factor;
  if (one.kind != factor || other.kind != factor || one.channels == other.channels ||
      std::abs(one.factor - other.factor) > plausible_sigmas * std::max(one.sigma, other.sigma))
    return false;
  if (std::ranges::includes(one.channels, other.channels))
    return one.gain <= other.gain + lead_needed_by(misfit, one);
  return std::ranges::includes(other.channels, one.channels) &&
         other.gain > one.gain + lead_needed_by(misfit, other);
}

}  // namespace

Explanation fit_factor(const Misfit& misfit, std::vector<ChannelIndex> channels) {
  std::erase_if(channels, [&](ChannelIndex channel) { return misfit.in_use[channel] == 0; });
  std::vector<RowChange> changes;
  changes.reserve(channels.size());
  for (const ChannelIndex channel : channels)
    changes.push_back({channel, misfit.values_pu[channel] == 0.0 ? 1e-9 : misfit.values_pu[channel]});
  const Misfit::Response response = misfit.respond_to(changes);
  if (!response.shows()) return {};
  const Complex factor = 1.0 + response.multiple();
  return {.kind = Explanation::Kind::factor,
          .channels = std::move(channels),
          .gain = response.gain(),
          .factor = factor,
          .sigma = response.sigma(),
          .is_far_fetched = std::abs(factor) <= leak_factor_min &&
                            classify_factor({}, factor, response.sigma()).cause == WiringCause::other_error};
}

std::vector<Explanation> find_rival_pairs(const Misfit& misfit, const Explanation& ratio,
                                          const std::set<BusIndex>& near) {
  using enum Explanation::Kind;
  const Layout& layout = misfit.layout();
  std::vector<std::pair<Explanation, Misfit::Response>> causes;
  const auto add = [&](Explanation cause, std::span<const RowChange> changes) {
    if (Misfit::Response response = misfit.respond_to(changes); response.shows())
      causes.emplace_back(std::move(cause), std::move(response));
  };
  // A lone CT's ratio has the rival that another CT and an impedance are both off by just that ratio. Only
  // slight errors are common enough to meet so.
  constexpr double slight_ratio_max = 1.5;
  const bool tries_other_currents =
      ratio.channels.size() > 1 || std::abs(std::log(std::abs(ratio.factor))) < std::log(slight_ratio_max);
  std::set<BranchIndex> branches;
  for (const BusIndex index : near) {
    for (const grid::BranchEnd& end : layout.topology.ends_at(index)) branches.insert(end.branch);
    if (const RowIndex row = layout.rows->zero_injection_row(index); row >= 0)
      add({bus, {}, index}, std::array{RowChange{row, 1}});
  }
  for (const BranchIndex index : branches) {
    if (!misfit.is_closed(index) || misfit.doubted_branches[index] != 0) continue;
    add({branch, {}, index}, BranchErrors(misfit, index).series_changes());
    for (const ChannelIndex channel : layout.currents_on[index]) {
      if (tries_other_currents && std::ranges::count(ratio.channels, channel) == 0)
        add({factor, {channel}}, std::array{RowChange{channel, misfit.values_pu[channel]}});
    }
  }
  std::vector<Explanation> rivals;
  for (std::size_t first = 0; first < causes.size(); ++first) {
    for (std::size_t second = 0; second < first; ++second) {
      const Misfit::Response &one = causes[first].second, &other = causes[second].second;
      const Complex overlap = misfit.overlap(one, other);
      const double apart = 1 - std::norm(overlap) / (one.curvature * other.curvature);
      if (apart < 1e-6) continue;  // They are one cause to the readings, and each has been tried alone.
      const Complex of_one = (one.multiple() - overlap * other.multiple() / one.curvature) / apart;
      const Complex of_other = other.multiple() - std::conj(overlap) * of_one / other.curvature;
      const double gain = -(std::conj(of_one) * one.slope + std::conj(of_other) * other.slope).real();
      const auto shift_pu = [&](NodeIndex node) {
        return of_one * one.shift_pu[node] + of_other * other.shift_pu[node];
      };
      const auto is_usual = [&](std::size_t at, Complex multiple) {
        const auto& [cause, response] = causes[at];
        const double sigma = response.sigma() / std::sqrt(apart);
        if (cause.kind == factor)
          return classify_factor({}, 1.0 + multiple, sigma).cause == WiringCause::wrong_ratio;
        return cause.kind == bus || BranchErrors(misfit, cause.index).could_add(multiple, sigma, shift_pu);
      };
      if (gain > ratio.gain - misfit_tie_margin && is_usual(first, of_one) && is_usual(second, of_other))
        rivals.insert(rivals.end(), {causes[first].first, causes[second].first});
    }
  }
  return rivals;
}

std::vector<Explanation> explain_worst_misfit(Misfit& misfit) {
  misfit.solve();
  if (misfit.layout().rows->size() == 0) return {};
  // Several rows may share a misfit of which none is an alarm.
  constexpr double score_min = alarm_score / 4, score_share_min = 0.02;
  const Misfit::Worst worst = misfit.find_worst();
  if (worst.score < score_min) return {};
  Suspects suspects;
  for (RowIndex row = 0; row < misfit.layout().rows->size(); ++row) {
    const double score = misfit.score_of(row);  // It is 0 for a row that is too firm to test.
    if ((score == 0 || score >= std::max(score_min, score_share_min * worst.score)) &&
        misfit.goes_with(worst, std::array{RowChange{row, 1}}))
      suspects.add(misfit, row);
  }
  // A branch's error can show far from it, while each of its own rows fits.
  for (BranchIndex branch = 0; branch < misfit.layout().rows->branch_count(); ++branch) {
    if (misfit.goes_with(worst, BranchErrors(misfit, branch).series_changes()))
      suspects.branches.insert(branch);
  }
  std::vector<Explanation> tried = try_suspects(misfit, suspects);
  std::ranges::stable_sort(tried, std::greater(), &Explanation::gain);
  if (tried.empty() || tried.front().gain < alarm_score) return {};
  for (std::size_t count = 0; count != tried.size();) {
    count = tried.size();
    std::ranges::move(try_suspects(misfit, take_suspects_beside(misfit, tried, worst.score, suspects)),
                      std::back_inserter(tried));
    std::ranges::stable_sort(tried, std::greater(), &Explanation::gain);
  }
  const double tied_gain = tried.front().gain - lead_needed_by(misfit, tried.front());
  std::erase_if(tried, [&](const Explanation& one) { return one.gain < tied_gain; });
  drop_far_fetched(misfit, tried);
  std::vector<Explanation> fitting;
  std::ranges::copy_if(tried, std::back_inserter(fitting), [&](const Explanation& one) {
    return std::ranges::none_of(tried,
                                [&](const Explanation& other) { return gives_way_to(misfit, one, other); });
  });
  return fitting.empty() ? tried : fitting;
}

}  // namespace meridian::estimation
