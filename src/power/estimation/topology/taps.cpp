#include "estimation/topology/taps.hpp"

#include <algorithm>
#include <random>

#include "estimation/full/shared_errors.hpp"
#include "estimation/full/weights.hpp"
#include "estimation/gather.hpp"
#include "estimation/limits.hpp"
#include "solver/observability.hpp"

namespace meridian::estimation {
namespace {

// A multiple of the model error. At the default, five sigmas are 1.5%, and a larger move fails a test.
constexpr double unseen_tap_error = 0.15;
constexpr double untested_tap_error = 0.25;  // Five sigmas are 2.5%, as a bound assumes.
constexpr double tap_move_min = 0.005;

// No solve uses a row that says nothing of any observable bus, so a tap in it moves nothing.
void drop_useless_rows(const Layout& layout, solver::Problem& problem) {
  Flags present(layout.rows->size());
  std::ranges::transform(std::span(problem.variances).first(present.size()), present.begin(),
                         [](double variance) { return variance != solver::absent; });
  solver::Observability observability(layout.rows);
  observability.analyse(present, problem.branch_open);
  for (RowIndex row = 0; row < layout.rows->size(); ++row) {
    if (observability.useful_rows()[row] == 0) problem.variances[row] = solver::absent;
  }
}

// By bus: the far ends of its transformers with fixed taps.
Lists fixed_windings_of(const Layout& layout) {
  std::vector<std::vector<BusIndex>> far_buses(layout.bus_count);
  for (BusIndex bus = 0; bus < layout.bus_count; ++bus) {
    for (const grid::BranchEnd& end : layout.topology.ends_at(bus)) {
      if (layout.branches[end.branch].has_fixed_tap()) far_buses[bus].push_back(end.far_bus);
    }
  }
  return Lists(far_buses);
}

// No sensor reads a star point. Unless two fixed windings join it to buses that are read now, tap changers
// take up an error in such a winding's ratio, and no test fails.
bool hangs_on_one_ratio(const Layout& layout, const solver::Solution& solution,
                        std::span<const BusIndex> behind_windings) {
  const auto is_read = [&](BusIndex bus) {
    return std::ranges::any_of(layout.viewers_of[bus],
                               [&](ChannelIndex viewer) { return solution.used[viewer] != 0; });
  };
  return behind_windings.size() < 2 || std::ranges::count_if(behind_windings, is_read) < 2;
}

}  // namespace

Taps::Taps(const Layout& layout, double model_error)
    : layout_(layout), fixed_windings_(fixed_windings_of(layout)), exposures_(layout.bus_count) {
  if (model_error == 0) return;
  solver::Problem usual = usual_problem(layout, model_error);
  drop_useless_rows(layout, usual);
  list_transformers(usual);

  std::vector<std::vector<solver::Term>> pulls;
  solver::SolverOptions options;
  for (const Transformer& transformer : transformers_) {
    std::vector<NodeIndex>& group = options.covariance_groups.emplace_back();
    for (const solver::Term& term : pulls.emplace_back(pull_of(transformer, usual)))
      group.push_back(term.node);
  }
  Team alone(1);
  solver::Solver solver(layout.rows, options, alone);
  const solver::Solution& solution = solver.solve(usual);

  for (std::size_t index = 0; index < pulls.size(); ++index) {
    double followed = 0;
    for (const solver::Term& a : pulls[index]) {
      for (const solver::Term& b : pulls[index])
        followed += (std::conj(a.coefficient) * solver.covariance(a.node, b.node) * b.coefficient).real();
    }
    transformers_[index].information = transformers_[index].weight - followed;
  }
  std::erase_if(transformers_, [](const Transformer& transformer) {
    return transformer.information * square(tap_move_max) < alarm_score;
  });
  find_exposures(pulls, solver, solution, unseen_tap_error * model_error);
}

Taps::Taps(const Layout& layout, const Taps& unsplit)
    : layout_(layout), fixed_windings_(fixed_windings_of(layout)), exposures_(unsplit.exposures_) {
  const Layout& before = unsplit.layout_;
  for (Transformer transformer : unsplit.transformers_) {
    const auto [from, to] = before.rows->ends_of(transformer.branch);
    for (Miss& miss : transformer.misses) {
      if (!before.is_channel(miss.row))
        miss.row = layout.rows->zero_injection_row(before.rows->bus_of(miss.row));
    }
    if (is_alike_in(layout, before, from) && is_alike_in(layout, before, to) &&
        std::ranges::count(transformer.misses, -1, &Miss::row) == 0)
      transformers_.push_back(transformer);
  }
  // Such a bus may now hang on one transformer, and have the whole of its error.
  exposures_.resize(layout.bus_count);
  for (BusIndex bus = 0; bus < layout.bus_count; ++bus) {
    const auto ends = layout.topology.ends_at(bus);
    if (is_alike_in(layout, before, bus) || ends.empty() ||
        ends.front().branch >= before.rows->branch_count())
      continue;
    exposures_[bus] =
        unsplit.exposures_[bus_at(before.model->network.branches[ends.front().branch], ends.front().end)];
    exposures_[bus].sigma_min_pu = exposures_[bus].sigma_max_pu;
  }
}

// To first order, a tap scales the voltage that the transformer sees at its from end.
void Taps::list_transformers(const solver::Problem& usual) {
  for (BranchIndex branch = 0; branch < std::ssize(layout_.branches); ++branch) {
    const BranchModel& model = layout_.branches[branch];
    if (!model.has_fixed_tap() || usual.branch_open[branch] != 0) continue;
    Transformer transformer{branch};
    const auto add = [&](RowIndex row, grid::End end) {
      if (row < 0 || usual.variances[row] == solver::absent ||
          transformer.misses.size() == transformer.misses.capacity())
        return;
      const EndModel& at = layout_.end_model(branch, end);
      const Miss& miss =
          transformer.misses.emplace_back(Miss{row, end == grid::End::from ? at.own : at.mutual});
      transformer.weight += std::norm(miss.per_move) / usual.variances[row];
    };
    for (const ChannelIndex channel : layout_.currents_on[branch]) add(channel, layout_.meters[channel].end);
    add(layout_.rows->zero_injection_row(model.from), grid::End::from);
    add(layout_.rows->zero_injection_row(model.to), grid::End::to);
    if (!transformer.misses.empty()) transformers_.push_back(transformer);
  }
}

// Hᴴ·W·d by node, where d is how the rows miss. The covariance matrix times it is how the estimate moves.
std::vector<solver::Term> Taps::pull_of(const Transformer& transformer, const solver::Problem& usual) const {
  std::vector<solver::Term> pull;
  for (const auto& [row, per_move] : transformer.misses) {
    for (const solver::Term& term : layout_.rows->terms(row)) {
      if (!term.applies(usual.branch_open)) continue;
      auto at = std::ranges::find(pull, term.node, &solver::Term::node);
      if (at == pull.end()) at = pull.insert(at, {.node = term.node});
      at->coefficient += std::conj(term.coefficient) * per_move / usual.variances[row];
    }
  }
  return pull;
}

// With random phases the taps' effects add up as squares, so a few solves stand in for one for each tap.
void Taps::find_exposures(const std::vector<std::vector<solver::Term>>& pulls, const solver::Solver& solver,
                          const solver::Solution& usual, double tap_sigma) {
  constexpr int probes = 16;
  constexpr std::array<Complex, 4> phases{Complex{1, 0}, {0, 1}, {-1, 0}, {0, -1}};
  std::mt19937 random(1);  // Every replica must get the same.
  std::vector<double> shares_squared(layout_.bus_count);
  for (int probe = 0; probe < probes; ++probe) {
    std::vector<Complex> shifts(layout_.rows->node_count());
    for (const std::vector<solver::Term>& pull : pulls) {
      const Complex phase = phases.at(random() % phases.size());
      for (const solver::Term& term : pull) shifts[term.node] += phase * term.coefficient;
    }
    solver.multiply_by_covariance(shifts);
    for (BusIndex bus = 0; bus < layout_.bus_count; ++bus)
      shares_squared[bus] += std::norm(shifts[bus]) / probes;
  }
  double sensor_variance = 0;
  double sensors = 0;
  for (const Meter& meter : layout_.meters) {
    if (!meter.is_current()) sensor_variance += (meter.variance_of(1) - sensor_variance) / ++sensors;
  }
  for (BusIndex bus = 0; bus < layout_.bus_count; ++bus) {
    if (usual.variances[bus] == solver::absent) continue;
    const double sigma_pu = tap_sigma * std::sqrt(shares_squared[bus]);
    exposures_[bus] = {static_cast<float>(sigma_pu / usual.variances[bus]), static_cast<float>(sigma_pu),
                       static_cast<float>(std::max(sigma_pu, tap_sigma)),
                       static_cast<float>(2 * std::max(sensor_variance, usual.variances[bus]))};
    if (layout_.model->network.buses[bus].is_star() && !fixed_windings_[bus].empty())
      exposures_[bus].untested_sigma_pu =
          static_cast<float>(tap_sigma * untested_tap_error / unseen_tap_error);
  }
}

// With this solve's rows and weights, and what it leaves of a move in its residuals.
Taps::Transformer Taps::as_solved(const Transformer& usual, const solver::Problem& problem,
                                  const solver::Solution& solution, const solver::Solver& solver) const {
  Transformer used{usual.branch};
  for (const Miss& miss : usual.misses) {
    if (solution.used[miss.row] == 0) continue;
    used.misses.push_back(miss);
    used.weight += std::norm(miss.per_move) / problem.variances[miss.row];
  }
  const std::vector<solver::Term> pull = pull_of(used, problem);
  std::vector<NodeIndex> nodes(pull.size());
  std::ranges::transform(pull, nodes.begin(), &solver::Term::node);
  std::vector<Complex> block(nodes.size() * nodes.size());
  solver.covariance_block(nodes, block);
  double followed = 0;
  for (auto covariance = block.begin(); const solver::Term& a : pull) {
    for (const solver::Term& b : pull)
      followed += (std::conj(a.coefficient) * *covariance++ * b.coefficient).real();
  }
  constexpr double share_min = 1e-9;  // Less is rounding.
  used.information =
      used.weight - followed > share_min * used.weight ? used.weight - followed : solver::absent;
  return used;
}

// What the errors that a station's channels share add to the variance of the residuals' pull on a tap. It
// takes a pass over the whole grid.
double Taps::shared_variance(const Transformer& used, const solver::Problem& problem,
                             const solver::Solution& solution, const solver::Solver& solver) const {
  std::vector<Complex> shifts(layout_.rows->node_count());
  for (const solver::Term& term : pull_of(used, problem)) shifts[term.node] = term.coefficient;
  solver.multiply_by_covariance(shifts);
  const auto weight_of = [&](ChannelIndex channel) {
    const auto miss = std::ranges::find(used.misses, channel, &Miss::row);
    return miss == used.misses.end() ? 0 : std::conj(miss->per_move) / problem.variances[channel];
  };
  return variance_from_shared_errors(layout_, problem, solution, shifts, weight_of);
}

// The case's flows give a first score. But a move on a stiff transformer makes the flows round it many times
// those, and a sound one nearby can then outscore it. So the best are scored again by this very solve.
std::vector<Taps::Move> Taps::moves(const solver::Problem& problem, const solver::Solution& solution,
                                    const solver::Solver& solver, double score_min, Team& team) const {
  constexpr int rescored_max = 24;
  struct Candidate {
    const Transformer* transformer;
    RowIndex row;
    Complex pull;
    double information;
  };
  std::vector<Candidate> candidates;
  gather(team, static_cast<int>(transformers_.size()), 512, candidates,
         [&](int at, std::vector<Candidate>& found) {
           const Transformer& transformer = transformers_[at];
           if (problem.branch_open[transformer.branch] != 0) return;
           RowIndex first_row = 0;
           Complex pull;
           double weight = 0;
           for (const auto& [row, per_move] : transformer.misses) {
             if (solution.used[row] == 0) continue;
             pull += std::conj(per_move) * solution.residuals_pu[row] / problem.variances[row];
             if (weight == 0) first_row = row;
             weight += std::norm(per_move) / problem.variances[row];
           }
           // Smaller flows than the case's have smaller errors, and tell more.
           const double information = transformer.information * std::max(1.0, weight / transformer.weight);
           if (std::norm(pull) >= score_min * information)
             found.push_back({&transformer, first_row, pull, information});
         });
  std::ranges::stable_sort(candidates, std::greater(),
                           [](const Candidate& one) { return std::norm(one.pull) / one.information; });

  std::vector<Move> moved;
  gather(team, static_cast<int>(candidates.size()), 1, moved, [&](int rank, std::vector<Move>& found) {
    const auto& [transformer, row, pull, usual] = candidates[rank];
    const bool is_rescored = rank < rescored_max;
    const Transformer used = is_rescored ? as_solved(*transformer, problem, solution, solver) : Transformer{};
    const double information = is_rescored ? used.information : usual;
    const Complex voltage = solution.voltages_pu[layout_.branches[transformer->branch].from];
    const double size = (pull / voltage).real() / information;
    double score = square(size) * std::norm(voltage) * information;
    if (!(std::abs(size) > tap_move_min && std::abs(size) < tap_move_max && score > score_min)) return;
    if (is_rescored && has_shared_errors(layout_))
      score /= 1 + shared_variance(used, problem, solution, solver) / information;
    if (score > score_min) found.push_back({transformer->branch, row, score});
  });
  return moved;
}

// As other rows go missing, a transformer's share in the bus grows as the bus's variance does, up to the
// whole. A zero injection goes further: it turns a stiff transformer's error into a current, and sends that
// through a weak branch. Finding how far would take several solves, so it is taken as a multiple of the rest.
double Taps::sigma_with_taps(BusIndex bus, const solver::Solution& full) const {
  constexpr double inferred_gain = 3;
  const Exposure& exposure = exposures_[bus];
  const double variance = full.variances[bus];
  double taps_pu =
      std::clamp<double>(exposure.per_variance * variance, exposure.sigma_min_pu, exposure.sigma_max_pu);
  if (exposure.untested_sigma_pu > taps_pu && hangs_on_one_ratio(layout_, full, fixed_windings_[bus]))
    taps_pu = exposure.untested_sigma_pu;
  const double direct = variance + square(taps_pu);
  const double inferred = direct + square(inferred_gain) * (variance - exposure.inferred_variance);
  return std::sqrt(std::max(direct, std::min(inferred, square(observable_sigma_max_pu))));
}

}  // namespace meridian::estimation
