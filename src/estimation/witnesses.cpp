#include "estimation/witnesses.hpp"

#include <algorithm>
#include <boost/container/static_vector.hpp>

#include "estimation/branch_states.hpp"
#include "estimation/limits.hpp"

namespace meridian::estimation {
namespace {

// Speakers are stations, then concentrators, or one of these.
constexpr std::int32_t the_model = -1;
constexpr std::int32_t unusable = -2;
constexpr std::int32_t nobody = -3;

constexpr std::size_t equations_max = 8;
constexpr std::size_t unknowns_max = 8;
constexpr std::size_t terms_max = 64;
constexpr std::size_t speakers_max = 16;

template <class T, std::size_t Capacity>
using Few = boost::container::static_vector<T, Capacity>;

struct Term {
  std::int32_t index;  // A row or a bus.
  Complex factor;
};

// A short sparse sum. Once it overflows it is of no use, and says so.
template <std::size_t Capacity>
struct Sum {
  Few<Term, Capacity> terms;
  bool overflowed = false;

  void add(std::int32_t index, Complex factor) {
    for (Term& term : terms) {
      if (term.index != index) continue;
      term.factor += factor;
      return;
    }
    overflowed = overflowed || terms.size() == Capacity;
    if (!overflowed) terms.push_back({index, factor});
  }
};

// Σ buses·V = Σ rows·z, but for the errors of the rows.
struct Equation {
  Sum<16> buses;
  Sum<16> rows;
};

}  // namespace

class Witnesses::Search {
 public:
  Search(const Witnesses& owner, const solver::Problem& problem, const solver::Solution& solution)
      : layout_(owner.layout_), speakers_(owner.speakers_), views_(owner.views_), problem_(problem), solution_(solution) {}

  Outcome examine(BusIndex bus);

 private:
  using Speakers = Few<std::int32_t, speakers_max>;

  [[nodiscard]] Outcome judge(BusIndex bus, const View& witness) const;
  [[nodiscard]] bool allowed(RowIndex row) const { return speakers_[row] != unusable && speakers_[row] != suspect_; }
  [[nodiscard]] ChannelIndex best_viewer(BusIndex bus) const;
  void add_balance(BusIndex bus);
  bool gather_equations(BusIndex target);
  void add_view(ChannelIndex viewer, Complex factor, Sum<terms_max>& sum) const;
  View derive(BusIndex target, std::int32_t suspect, Speakers* relied_on);

  const Layout& layout_;
  const std::vector<std::int32_t>& speakers_;
  const std::vector<View>& views_;
  const solver::Problem& problem_;
  const solver::Solution& solution_;

  std::int32_t suspect_ = nobody;
  Few<Equation, equations_max> equations_;
  Few<BusIndex, equations_max> balanced_;
  Few<BusIndex, unknowns_max> unknowns_;  // The target first.
};

// The witness is unbiased and the estimate is the best there is, so their difference has the difference of
// their variances.
Witnesses::Outcome Witnesses::Search::judge(BusIndex bus, const View& witness) const {
  if (!witness.exists()) return Outcome::unchecked;
  constexpr double own_share_min = 0.05;  // Keeps rounding from being tested.
  const double allowed_squared =
      alarm_score * std::max(witness.variance - solution_.variances[bus], own_share_min * witness.variance);
  const double gap_squared = std::norm(solution_.voltages_pu[bus] - witness.voltage_pu);
  if (gap_squared > allowed_squared) return Outcome::contradicted;
  return std::sqrt(gap_squared) + std::sqrt(allowed_squared) < checked_shift_max_pu ? Outcome::checked
                                                                                    : Outcome::unchecked;
}

ChannelIndex Witnesses::Search::best_viewer(BusIndex bus) const {
  ChannelIndex best = -1;
  for (const ChannelIndex viewer : layout_.viewers_of[bus]) {
    if (!views_[viewer].exists() || speakers_[viewer] == suspect_) continue;
    if (best < 0 || views_[viewer].variance < views_[best].variance) best = viewer;
  }
  return best;
}

// The zero injection at a bus, with measured currents in place of the model's wherever they can be had. A current
// worked out from two voltages would be far noisier.
void Witnesses::Search::add_balance(BusIndex bus) {
  const RowIndex row = layout_.rows->zero_injection_row(bus);
  if (row < 0 || !allowed(row) || equations_.size() == equations_max) return;
  if (std::ranges::find(balanced_, bus) != balanced_.end()) return;
  balanced_.push_back(bus);
  Equation& equation = equations_.emplace_back();
  equation.rows.add(row, 1);
  equation.buses.add(bus, layout_.rows->terms(row).front().coefficient);
  for (const grid::BranchEnd& end : layout_.topology.ends_at(bus)) {
    if (problem_.branch_open[end.branch] != 0) continue;
    const EndModel& near = layout_.end_model(end.branch, end.end);
    const auto currents = layout_.currents_on[end.branch];
    const auto measured = std::ranges::find_if(currents, [&](ChannelIndex channel) { return allowed(channel); });
    if (measured == currents.end()) {
      equation.buses.terms.front().factor += near.own;
      equation.buses.add(end.far_bus, near.mutual);
    } else if (layout_.meters[*measured].end == end.end) {
      equation.rows.add(*measured, -1);
    } else {
      const EndModel& far = layout_.end_model(layout_.meters[*measured]);
      equation.buses.terms.front().factor += near.when_far_open;
      equation.rows.add(*measured, -near.mutual * std::conj(far.own) / std::norm(far.own));
    }
  }
  if (equation.buses.overflowed || equation.rows.overflowed) equations_.pop_back();
}

// The zero injections at and beside the target, and those round any bus in them that nobody else views.
bool Witnesses::Search::gather_equations(BusIndex target) {
  equations_.clear();
  balanced_.clear();
  unknowns_.assign(1, target);
  std::size_t scanned = 0;
  for (std::size_t next = 0; next < unknowns_.size() && (next == 0 || equations_.size() < unknowns_.size()); ++next) {
    add_balance(unknowns_[next]);
    for (const BusIndex neighbour : layout_.neighbours_of[unknowns_[next]]) {
      if (balanced_.size() < equations_max) add_balance(neighbour);
    }
    for (; scanned < equations_.size(); ++scanned) {
      for (const Term& term : equations_[scanned].buses.terms) {
        if (std::ranges::find(unknowns_, term.index) != unknowns_.end() || best_viewer(term.index) >= 0) continue;
        if (unknowns_.size() == unknowns_max) {
          equations_.resize(scanned);
          return scanned > 0;
        }
        unknowns_.push_back(term.index);
      }
    }
    if (balanced_.size() == equations_max) break;
  }
  return !equations_.empty();
}

void Witnesses::Search::add_view(ChannelIndex viewer, Complex factor, Sum<terms_max>& sum) const {
  const Meter& meter = layout_.meters[viewer];
  if (!meter.is_current()) return sum.add(viewer, factor);
  sum.add(viewer, factor * layout_.end_model(meter).per_current);
  sum.add(meter.voltage, factor * layout_.end_model(meter).per_voltage);
}

// Finds the mix of the gathered equations in which every unknown but the target cancels, by projecting the
// target's column off the others. The mix is then written out in rows, which gives its variance exactly.
View Witnesses::Search::derive(BusIndex target, std::int32_t suspect, Speakers* relied_on) {
  suspect_ = suspect;
  if (!gather_equations(target)) return {};
  const std::size_t count = equations_.size();
  using Column = std::array<Complex, equations_max>;
  std::array<Column, unknowns_max> columns;
  std::array<double, equations_max> scales;
  for (std::size_t e = 0; e < count; ++e) {
    double variance = 1e-12;
    for (std::size_t u = 0; u < unknowns_.size(); ++u) columns[u][e] = 0;
    for (const Term& term : equations_[e].rows.terms) variance += std::norm(term.factor) * problem_.variances[term.index];
    for (const Term& term : equations_[e].buses.terms) {
      const std::size_t u = std::ranges::find(unknowns_, term.index) - unknowns_.begin();
      if (u < unknowns_.size()) {
        columns[u][e] = term.factor;
      } else {
        variance += std::norm(term.factor) * views_[best_viewer(term.index)].variance;
      }
    }
    scales[e] = 1 / std::sqrt(variance);
    for (std::size_t u = 0; u < unknowns_.size(); ++u) columns[u][e] *= scales[e];
  }

  const auto dot = [&](const Column& a, const Column& b) {
    Complex sum;
    for (std::size_t e = 0; e < count; ++e) sum += std::conj(a[e]) * b[e];
    return sum;
  };
  constexpr double weight_min = 1 / square(observable_sigma_max_pu);
  constexpr double negligible_weight = 1e-6;  // A volt per unit there moves the target by 1e-3 of its sigma.
  for (std::size_t u = unknowns_.size() - 1; u > 0; --u) {
    const double weight = dot(columns[u], columns[u]).real();
    if (weight < negligible_weight) continue;
    for (std::size_t other = 0; other < u; ++other) {
      const Complex share = dot(columns[u], columns[other]) / weight;
      for (std::size_t e = 0; e < count; ++e) columns[other][e] -= share * columns[u][e];
    }
  }
  const double weight = dot(columns[0], columns[0]).real();
  if (weight < weight_min) return {};

  Sum<terms_max> sum;
  for (std::size_t e = 0; e < count; ++e) {
    const Complex mix = std::conj(columns[0][e]) * (scales[e] / weight);
    if (std::norm(columns[0][e]) < 1e-16 * weight) continue;
    for (const Term& term : equations_[e].rows.terms) sum.add(term.index, mix * term.factor);
    for (const Term& term : equations_[e].buses.terms) {
      if (std::ranges::find(unknowns_, term.index) != unknowns_.end()) continue;
      add_view(best_viewer(term.index), -mix * term.factor, sum);
    }
  }
  if (sum.overflowed) return {};

  View witness{0, 0};
  for (const auto& [row, factor] : sum.terms) {
    witness.voltage_pu += factor * problem_.values_pu[row];
    witness.variance += std::norm(factor) * problem_.variances[row];
    if (relied_on == nullptr || speakers_[row] == the_model) continue;
    if (std::ranges::find(*relied_on, speakers_[row]) != relied_on->end()) continue;
    if (relied_on->size() == speakers_max) return {};
    relied_on->push_back(speakers_[row]);
  }
  return witness;
}

Witnesses::Outcome Witnesses::Search::examine(BusIndex bus) {
  // Each station's best view. Those of different stations are independent, so they can be averaged.
  Few<ChannelIndex, speakers_max> viewers;
  for (const ChannelIndex viewer : layout_.viewers_of[bus]) {
    if (!views_[viewer].exists()) continue;
    const auto same = std::ranges::find_if(viewers, [&](ChannelIndex other) {
      return layout_.meters[other].station == layout_.meters[viewer].station;
    });
    if (same != viewers.end()) {
      if (views_[viewer].variance < views_[*same].variance) *same = viewer;
    } else if (viewers.size() < speakers_max) {
      viewers.push_back(viewer);
    }
  }
  const auto average_without = [&](std::int32_t suspect) {
    Complex sum;
    double weight = 0;
    for (const ChannelIndex viewer : viewers) {
      if (speakers_[viewer] == suspect) continue;
      const double inverse = 1 / views_[viewer].variance;
      sum += views_[viewer].voltage_pu * inverse;
      weight += inverse;
    }
    return weight > 0 ? View{sum / weight, 1 / weight} : View{};
  };

  // One witness serves against everyone that it doesn't rely on, and each of the others needs its own.
  Speakers relied_on;
  Outcome outcome = judge(bus, average_without(nobody));
  if (outcome == Outcome::checked) {
    for (const ChannelIndex viewer : viewers) relied_on.push_back(speakers_[viewer]);
  } else if (outcome == Outcome::unchecked) {
    outcome = judge(bus, derive(bus, nobody, &relied_on));
  }
  for (const std::int32_t suspect : relied_on) {
    if (outcome != Outcome::checked) break;
    outcome = judge(bus, average_without(suspect));
    if (outcome == Outcome::unchecked) outcome = judge(bus, derive(bus, suspect, nullptr));
  }
  return outcome;
}

Witnesses::Witnesses(const Layout& layout)
    : layout_(layout), speakers_(layout.rows->size()), views_(layout.channel_count), outcomes_(layout.bus_count) {}

void Witnesses::examine(const solver::Problem& problem, const solver::Solution& solution, const Selection& selection,
                        const std::vector<NodeId>& sole_paths, const Flags& wanted, solver::Team& team) {
  // A flag with this reason comes from this very test, and a recomputation must find the same witnesses.
  const auto trusted = [&](RowIndex row) {
    return problem.variances[row] != solver::absent &&
           (selection.standing(row) == Standing::used || selection.reason(row) == Reason::residual);
  };
  const auto station_count = static_cast<std::int32_t>(sole_paths.size());
  team.run_ranges(layout_.channel_count, 4096, [&](ChannelIndex begin, ChannelIndex end) {
    for (ChannelIndex channel = begin; channel < end; ++channel) {
      const Meter& meter = layout_.meters[channel];
      const NodeId path = sole_paths[meter.station];
      speakers_[channel] = !trusted(channel) ? unusable : path != 0 ? station_count + path : meter.station;
      const bool views = trusted(channel) && meter.voltage >= 0 && trusted(meter.voltage);
      views_[channel] = views ? view_from(layout_, problem, channel) : View{};
    }
  });
  // A zero injection beside a branch that the readings switched is only as good as those readings.
  for (RowIndex row = layout_.channel_count; row < layout_.rows->size(); ++row) {
    const bool as_modelled = std::ranges::all_of(layout_.topology.ends_at(layout_.rows->bus_of(row)),
                                                 [&](const grid::BranchEnd& end) { return selection.as_modelled(end.branch); });
    speakers_[row] = trusted(row) && as_modelled ? the_model : unusable;
  }

  team.run_ranges(layout_.bus_count, 512, [&](BusIndex begin, BusIndex end) {
    Search search(*this, problem, solution);
    for (BusIndex bus = begin; bus < end; ++bus) outcomes_[bus] = wanted[bus] != 0 ? search.examine(bus) : Outcome::unchecked;
  });
}

void Witnesses::flag_contradicted(Selection& selection) const {
  for (BusIndex bus = 0; bus < layout_.bus_count; ++bus) {
    if (outcomes_[bus] != Outcome::contradicted) continue;
    for (const StationIndex station : unsigned_stations_near(layout_, selection, bus)) {
      selection.demote_station(station, Standing::flagged, Reason::residual);
    }
  }
}

}  // namespace meridian::estimation
