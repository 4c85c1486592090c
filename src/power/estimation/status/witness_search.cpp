#include "estimation/status/witness_search.hpp"

#include <algorithm>

#include "estimation/limits.hpp"

namespace meridian::estimation {

ChannelIndex WitnessSearch::best_viewer(BusIndex bus) {
  for (const auto& [known, viewer] : best_viewers_) {
    if (known == bus) return viewer;
  }
  ChannelIndex& best = best_viewers_.emplace_back(bus, -1).second;
  for (const ChannelIndex viewer : layout_.viewers_of[bus]) {
    if (views_[viewer].variance < (best < 0 ? View{} : views_[best]).variance && ask(viewer) &&
        ask(layout_.sights[viewer].voltage))
      best = viewer;
  }
  return best;
}

// The zero injection at a bus, with measured currents in place of the model's wherever they can be had. A
// current worked out from two voltages would be far noisier.
void WitnessSearch::add_balance(BusIndex bus) {
  const RowIndex row = layout_.rows->zero_injection_row(bus);
  if (row < 0 || !allowed(row) || equations_.size() == equations_max) return;
  if (std::ranges::find(balanced_, bus) != balanced_.end()) return;
  balanced_.push_back(bus);
  Equation& equation = equations_.emplace_back();
  equation.rows.add(row, 1);
  equation.buses.add(bus, layout_.rows->terms(row).front().coefficient);
  for (const grid::BranchEnd& end : layout_.topology.ends_at(bus)) {
    if (!ask(layout_.rows->size() + end.branch)) continue;
    const EndModel& near = layout_.end_model(end.branch, end.end);
    const auto currents = layout_.currents_on[end.branch];
    const auto measured =
        std::ranges::find_if(currents, [&](ChannelIndex channel) { return allowed(channel); });
    if (measured == currents.end()) {
      equation.buses.terms.front().factor += near.own;
      equation.buses.add(end.far_bus, near.mutual);
      if (const RowIndex weak_row = layout_.rows->weak_row(end.branch); weak_row >= 0)
        equation.rows.add(weak_row, end.end == grid::End::from ? -near.own : -near.mutual);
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
bool WitnessSearch::gather_equations(BusIndex target) {
  equations_.clear();
  balanced_.clear();
  unknowns_.assign(1, target);
  std::size_t scanned = 0;
  for (std::size_t next = 0; next < unknowns_.size() && (next == 0 || equations_.size() < unknowns_.size());
       ++next) {
    add_balance(unknowns_[next]);
    for (const BusIndex neighbour : layout_.neighbours_of[unknowns_[next]]) {
      if (balanced_.size() < equations_max) add_balance(neighbour);
    }
    for (; scanned < equations_.size(); ++scanned) {
      for (const Part& term : equations_[scanned].buses.terms) {
        if (std::ranges::find(unknowns_, term.index) != unknowns_.end() || best_viewer(term.index) >= 0)
          continue;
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

void WitnessSearch::add_view(ChannelIndex viewer, Complex factor, Sum<terms_max>& sum) {
  const Meter& meter = layout_.meters[viewer];
  if (!meter.is_current()) return sum.add(viewer, factor);
  sum.add(viewer, factor * layout_.end_model(meter).per_current);
  sum.add(meter.voltage, factor * layout_.end_model(meter).per_voltage);
  if (const RowIndex weak_row = layout_.rows->weak_row(meter.branch); weak_row >= 0)
    sum.add(weak_row, meter.end == grid::End::from ? factor * layout_.end_model(meter).per_voltage : -factor);
}

// Finds the mix of the gathered equations in which every unknown but the target cancels, by projecting the
// target's column off the others. The mix is then written out in rows, which gives its variance exactly.
std::span<const Summand> WitnessSearch::derive(BusIndex target, Speaker suspect) {
  suspect_ = suspect;
  asked_.clear();
  best_viewers_.clear();
  if (!gather_equations(target)) return {};
  const std::size_t count = equations_.size();
  using Column = std::array<Complex, equations_max>;
  std::array<Column, unknowns_max> columns;
  std::array<double, equations_max> scales;
  for (std::size_t e = 0; e < count; ++e) {
    double variance = 1e-12;
    for (std::size_t u = 0; u < unknowns_.size(); ++u) columns[u][e] = 0;
    for (const Part& term : equations_[e].rows.terms)
      variance += std::norm(term.factor) * variances_[term.index];
    for (const Part& term : equations_[e].buses.terms) {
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
  constexpr double negligible_weight = 1e-6;  // One per unit there moves the target by 1e-3 of its sigma.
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

  sum_.terms.clear();
  sum_.overflowed = false;
  for (std::size_t e = 0; e < count; ++e) {
    const Complex mix = std::conj(columns[0][e]) * (scales[e] / weight);
    if (std::norm(columns[0][e]) < 1e-16 * weight) continue;
    for (const Part& term : equations_[e].rows.terms) sum_.add(term.index, mix * term.factor);
    for (const Part& term : equations_[e].buses.terms) {
      if (std::ranges::find(unknowns_, term.index) != unknowns_.end()) continue;
      add_view(best_viewer(term.index), -mix * term.factor, sum_);
    }
  }
  if (sum_.overflowed) return {};

  result_.clear();
  for (const Part& term : sum_.terms) result_.push_back({term.index, std::complex<float>(term.factor)});
  return {result_.data(), result_.size()};
}

bool WitnessSearch::holds(std::span<const Premise> premises, Speaker suspect) const {
  return std::ranges::all_of(
      premises, [&](Premise premise) { return is_usable(premise >> 1, suspect) == ((premise & 1) != 0); });
}

}  // namespace meridian::estimation
