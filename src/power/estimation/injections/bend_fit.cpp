#include "estimation/injections/bend_fit.hpp"

#include <amd.h>

#include "estimation/limits.hpp"

namespace meridian::estimation {
namespace {

// journal/injection-limits.md has what each of these was weighed against.
constexpr int fits = 3;
constexpr double free_sigma_pu = 1;       // Of a bus's bend. It only keeps the equations solvable.
constexpr double still_sigma_pu = 0.002;  // Signed data that is surer holds a bus still.
// Of the difference between two neighbours' bends: in the first fit, and the least after it.
constexpr double first_step_sigma_pu = 0.05;
constexpr double step_sigma_pu = 0.0005;
constexpr double step_allowance = 3;  // On the square of the last fit's difference.
constexpr double load_scatter_min = 0.05;
constexpr double generator_scatter_min = 0.1;
// The solution has settled the model's error already, so only a little of that is left in its injections.
constexpr double model_error_share = 0.25;
constexpr double current_sigma_min_pu = 0.005;

double median_of(std::vector<double>& values) {
  const auto middle = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

Complex median_of(std::span<const Complex> values) {
  std::vector<double> reals, imaginaries;
  for (const Complex value : values) {
    reals.push_back(value.real());
    imaginaries.push_back(value.imag());
  }
  return {median_of(reals), median_of(imaginaries)};
}

// An injection ties together all the neighbours of its bus. An order that suits the admittance matrix can
// fill this one in a thousandfold.
std::vector<BusIndex> in_order_of_elimination(const Layout& layout, const std::vector<BusIndex>& buses) {
  const auto count = static_cast<int>(buses.size());
  std::vector<int> place(layout.bus_count, -1);
  for (int at = 0; at < count; ++at) place[buses[at]] = at;
  std::vector<int> starts{0};
  std::vector<int> rows;
  std::vector<int> last_column(count, -1);
  for (int column = 0; column < count; ++column) {
    const auto add = [&](BusIndex bus) {
      if (place[bus] >= column && std::exchange(last_column[place[bus]], column) != column)
        rows.push_back(place[bus]);
    };
    add(buses[column]);
    for (const BusIndex neighbour : layout.neighbours_of[buses[column]]) {
      add(neighbour);
      std::ranges::for_each(layout.neighbours_of[neighbour], add);
    }
    starts.push_back(static_cast<int>(rows.size()));
  }
  std::vector<BusIndex> order(count);
  MERIDIAN_CHECK(count == 0 ||
                 amd_order(count, starts.data(), rows.data(), order.data(), nullptr, nullptr) >= AMD_OK);
  for (BusIndex& bus : order) bus = buses[bus];
  return order;
}

}  // namespace

bool BendFit::Evidence::has_value(BusIndex bus) const {
  return solution.variances[bus] <= square(observable_sigma_max_pu);
}

bool BendFit::Evidence::is_anchored(BusIndex bus) const {
  return signed_state.variances[bus] <= square(anchored_sigma_max_pu);
}

BendFit::BendFit(const Layout& layout, const InjectionModel& model, double model_error)
    : layout_(layout), model_(model), model_error_(model_error) {}

// A bus with no value starts from a neighbour's, and is free to go anywhere. So a gap hides no excess from
// the fit: it counts in the sum over the buses round the gap.
void BendFit::choose_region(const Evidence& evidence, std::span<const BusIndex> absurd, std::size_t size) {
  voltages_pu_.assign(layout_.bus_count, {no_value, no_value});
  region_.assign(absurd.begin(), absurd.end());
  for (const BusIndex bus : absurd) voltages_pu_[bus] = evidence.solution.voltages_pu[bus];
  inner_ = 0;
  is_anchored_ = false;
  for (; (inner_ < size || !is_anchored_) && inner_ < region_.size(); ++inner_) {
    const BusIndex bus = region_[inner_];
    is_anchored_ = is_anchored_ || evidence.is_anchored(bus);
    for (const grid::BranchEnd& end : layout_.topology.ends_at(bus)) {
      if (evidence.problem.branch_open[end.branch] != 0 || in_region(end.far_bus)) continue;
      voltages_pu_[end.far_bus] =
          evidence.has_value(end.far_bus) ? evidence.solution.voltages_pu[end.far_bus] : voltages_pu_[bus];
      region_.push_back(end.far_bus);
    }
  }
}

// Liars may have dragged an anchored bus along. It is put back, and then is only as sure as the signed solve.
void BendFit::choose_unknowns(const Evidence& evidence) {
  const SignedState& signed_state = evidence.signed_state;
  unknowns_.clear();
  for (const BusIndex bus : region_) {
    const bool dragged = evidence.is_anchored(bus) &&
                         !(std::norm(evidence.solution.voltages_pu[bus] - signed_state.voltages_pu[bus]) <=
                           square(still_sigma_pu));
    if (dragged) voltages_pu_[bus] = signed_state.voltages_pu[bus];
    if (dragged || signed_state.variances[bus] > square(still_sigma_pu)) unknowns_.push_back(bus);
  }
  unknowns_ = in_order_of_elimination(layout_, unknowns_);
  unknown_of_.assign(layout_.bus_count, -1);
  directions_.clear();
  for (const BusIndex bus : unknowns_) {
    unknown_of_[bus] = static_cast<std::int32_t>(directions_.size());
    directions_.push_back(direction_of(voltages_pu_[bus]));
  }
  normal_.resize(std::max(normal_.size(), unknowns_.size()));
  for (std::vector<Term>& entries : std::span(normal_).first(unknowns_.size())) entries.clear();
  sides_.assign(unknowns_.size(), {});
}

// From a sample of the whole grid, and by medians: a bend moves too few injections to matter.
BendFit::Loading BendFit::loading(const Evidence& evidence, bool of_generators) const {
  constexpr std::size_t rows_max = 600;
  constexpr std::size_t samples_min = 20;
  constexpr Loading unknown{1, 0.5};
  constexpr double sigmas_per_median = 2;
  std::vector<std::pair<BusIndex, double>> samples;
  std::vector<double> values;
  for (std::size_t row = 0; row < model_.rows.size(); row += model_.rows.size() / rows_max + 1) {
    const BusIndex bus = model_.rows[row].bus;
    if (model_.buses[bus].has_generator != of_generators) continue;
    const double power = model_.injection_at(row, evidence.solution.voltages_pu).real();
    const double level = power / model_.buses[bus].usual_pu.real();
    if (!std::isfinite(level) || !std::isnormal(model_.radii_pu[bus])) continue;
    samples.emplace_back(bus, power);
    values.push_back(level);
  }
  if (samples.size() < samples_min) return unknown;
  const double level = median_of(values);
  std::ranges::transform(samples, values.begin(), [&](const auto& sample) {
    const auto& [bus, power] = sample;
    return std::abs(power - level * model_.buses[bus].usual_pu.real()) / model_.radii_pu[bus];
  });
  return {level, std::max(sigmas_per_median * median_of(values),
                          of_generators ? generator_scatter_min : load_scatter_min)};
}

void BendFit::add_injection(const Evidence& evidence, BusIndex bus, Loading loading) {
  const RowIndex balance = layout_.rows->zero_injection_row(bus);
  if (std::isinf(model_.radii_pu[bus]) ||
      (balance >= 0 && evidence.problem.variances[balance] == solver::absent))
    return;
  const Complex voltage = voltages_pu_[bus];
  Complex own = layout_.model->network.buses[bus].shunt_pu;
  Complex current = own * voltage;
  double flows_squared = 0;
  double controls_variance = square(layout_.shunt_reaches_pu[bus] / shunt_reach_sigmas);
  const auto is_used = [&](ChannelIndex channel) { return evidence.solution.used[channel] != 0; };
  terms_.clear();
  for (const grid::BranchEnd& end : layout_.topology.ends_at(bus)) {
    if (evidence.selection.branch(end.branch) == BranchState::in_doubt) return;
    if (evidence.problem.branch_open[end.branch] != 0) continue;
    const EndModel& here = layout_.end_model(end.branch, end.end);
    own += here.own;
    current += here.own * voltage + here.mutual * voltages_pu_[end.far_bus];
    // A tap stays where the solution has it. With no meter, that may be anywhere in its range.
    if (const RowIndex weak_row = layout_.rows->weak_row(end.branch); weak_row >= 0) {
      const Complex per_move = end.end == grid::End::from ? here.own : here.mutual;
      current -= per_move * evidence.solution.residuals_pu[weak_row];
      if (std::ranges::none_of(layout_.currents_on[end.branch], is_used))
        controls_variance += std::norm(per_move) * (1 - evidence.solution.redundancies[weak_row]) *
                             evidence.problem.variances[weak_row];
    }
    flows_squared += layout_.branches[end.branch].usual_flow_squared;
    if (unknown_of_[end.far_bus] >= 0) terms_.push_back({unknown_of_[end.far_bus], here.mutual});
  }
  if (unknown_of_[bus] >= 0) terms_.push_back({unknown_of_[bus], own});

  const InjectionModel::Bus& limits = model_.buses[bus];
  const Complex direction = direction_of(voltage);
  const Complex surprise =
      direction * std::conj(current) - limits.range.nearest_to(loading.level * limits.usual_pu);
  // A generator's reactive power is whatever holds its voltage, so a surprise there says little.
  const double weight = 1 / (square(loading.scatter * model_.radii_pu[bus]) +
                             (limits.has_generator ? square(surprise.imag()) : 0) +
                             square(model_error_share * model_error_) * flows_squared + controls_variance +
                             square(current_sigma_min_pu));
  for (const Term& one : terms_) {
    const Complex weighted = weight * std::conj(one.factor);
    sides_[one.unknown] += weighted * direction * std::conj(surprise);
    for (const Term& other : terms_) {
      if (other.unknown <= one.unknown)
        normal_[one.unknown].push_back({other.unknown, weighted * other.factor});
    }
  }
}

void BendFit::solve(const Evidence& evidence, bool first) {
  const auto size = static_cast<std::int32_t>(unknowns_.size());
  factor_.start(size);
  for (std::int32_t unknown = 0; unknown < size; ++unknown) {
    const BusIndex bus = unknowns_[unknown];
    Complex diagonal =
        1 / (evidence.is_anchored(bus) ? evidence.signed_state.variances[bus] : square(free_sigma_pu));
    for (const auto& [other, entry] : normal_[unknown]) {
      if (other == unknown) {
        diagonal += entry;
      } else {
        factor_.add_earlier(unknown, other, entry, std::conj(entry));
      }
    }
    for (const BusIndex neighbour : layout_.neighbours_of[bus]) {
      const std::int32_t other = unknown_of_[neighbour];
      if (other < 0 || !evidence.can_be_bent(bus) || !evidence.can_be_bent(neighbour)) continue;
      const Complex turn = directions_[unknown] * std::conj(directions_[other]);
      const double weight =
          1 / (first ? square(first_step_sigma_pu)
                     : square(step_sigma_pu) +
                           step_allowance * std::norm(bends_pu_[unknown] - turn * bends_pu_[other]));
      diagonal += weight;
      if (other < unknown) factor_.add_earlier(unknown, other, -weight * turn, -weight * std::conj(turn));
    }
    factor_.finish_row(unknown, diagonal);
  }
  bends_pu_ = sides_;
  factor_.solve(bends_pu_);
}

std::vector<BendFit::Bend> BendFit::fit(const Evidence& evidence, std::span<const BusIndex> absurd,
                                        std::size_t size) {
  choose_region(evidence, absurd, size);
  choose_unknowns(evidence);
  const Loading loads = loading(evidence, false);
  const Loading generators = loading(evidence, true);
  for (const BusIndex bus : std::span(region_).first(inner_))
    add_injection(evidence, bus, model_.buses[bus].has_generator ? generators : loads);
  for (int round = 0; round < fits; ++round) solve(evidence, round == 0);

  std::ranges::transform(bends_pu_, directions_, bends_pu_.begin(),
                         [](Complex bend, Complex direction) { return bend * std::conj(direction); });
  // With no anchor, to bend one part forwards is to bend the rest back. The larger is taken to be right, and
  // the variances, which are mostly that common turn's, say nothing.
  const Complex common = is_anchored_ ? 0 : median_of(bends_pu_);
  const std::vector<double> variances =
      is_anchored_ ? factor_.inverse_diagonal() : std::vector<double>(unknowns_.size());
  std::vector<Bend> bends(layout_.bus_count);
  for (std::size_t at = 0; at < region_.size(); ++at) {
    const BusIndex bus = region_[at];
    const std::int32_t unknown = unknown_of_[bus];
    bends[bus] = {.is_fitted = true, .is_at_rim = at >= inner_};
    if (!evidence.can_be_bent(bus)) continue;
    bends[bus].share = bends_pu_[unknown] - common;
    bends[bus].variance = variances[unknown];
  }
  return bends;
}

}  // namespace meridian::estimation
