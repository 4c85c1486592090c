#include "solver/solver.hpp"

#include <algorithm>
#include <optional>

#include "base/error.hpp"
#include "solver/equations.hpp"
#include "solver/observability.hpp"
#include "solver/registers.hpp"

namespace meridian::solver {
namespace {

// Each attempt drops the rows at the buses that troubled the last. After this many, every row is dropped.
constexpr int attempts_max = 4;

// Past these a square or a weight could overflow and spoil the whole grid, so such a row counts as absent.
constexpr double value_max_pu = 1e50;
constexpr double variance_max = 1e100;
constexpr double channel_variance_min = 1e-30;

// Consecutive rows of the subset: channels, or zero injections.
struct Stretch {
  RowIndex first;
  int size;
};
constexpr int stretch_size_max = 64;

// Written so that the compiler makes vector code of it.
void find_numbers(const double* __restrict variances, const Complex* values, int count, double variance_min,
                  std::uint8_t* __restrict flags) {
  fetch_ahead(variances, count);
  fetch_ahead(values, count);
  const double* __restrict const parts = reinterpret_cast<const double*>(values);
  for (int row = 0; row < count; ++row) {
    const double size = std::abs(parts[2 * row]) + std::abs(parts[2 * row + 1]);
    flags[row] = static_cast<int>(variances[row] < variance_max) &
                 static_cast<int>(variances[row] >= variance_min) & static_cast<int>(size < value_max_pu);
  }
}

}  // namespace

struct Solver::Parts {
  RowsPtr rows;
  Team& team;
  std::vector<Stretch> stretches;
  Observability observability;
  // Which of the two serves depends on the problem alone, so the answer doesn't depend on history.
  NormalEquations all_equations;
  std::optional<NormalEquations> usual_equations;  // Without the dormant rows, if those are many.
  std::vector<RowIndex> dormant;
  NormalEquations* equations = &all_equations;
  Flags present;              // By row.
  bool dropped_rows = false;  // From `present`, for the trouble that they gave.
  Solution solution;
  Solution aside;
  bool aside_dropped_rows = false;

  Parts(RowsPtr all_rows, SolverOptions options, Team& threads)
      : rows(std::move(all_rows)),
        team(threads),
        observability(rows, options.subset),
        all_equations(rows, options, team),
        present(rows->size()) {
    options.subset.resize(rows->size(), 1);
    const auto subset_size = std::ranges::count(options.subset, 1);
    for (RowIndex row = 0; row < rows->size(); ++row) {
      if (options.subset[row] != 0) add_to_stretches(row);
      if (observability.dormant_rows()[row] == 0) continue;
      dormant.push_back(row);
      options.subset[row] = 0;
    }
    if (std::ssize(dormant) > subset_size / 20) usual_equations.emplace(rows, options, team);
    size_solution();
  }

  void size_solution() {
    solution.voltages_pu.resize(rows->node_count());
    solution.variances.resize(rows->node_count());
    solution.residuals_pu.resize(rows->size_with_weak_rows());
    solution.redundancies.resize(rows->size_with_weak_rows());
  }

  void swap_results() {
    std::swap(solution, aside);
    size_solution();
    all_equations.swap_results();
    if (usual_equations) usual_equations->swap_results();
  }

  // The usual equations don't report these.
  void blank_dormant_rows() {
    for (const RowIndex row : dormant) solution.residuals_pu[row] = solution.redundancies[row] = 0;
  }

  void add_to_stretches(RowIndex row) {
    if (stretches.empty() || stretches.back().first + stretches.back().size != row ||
        stretches.back().size == stretch_size_max || row == rows->channel_count())
      stretches.push_back({row, 0});
    ++stretches.back().size;
  }

  void find_present(const Problem& problem) {
    dropped_rows = false;
    const auto count = static_cast<int>(stretches.size());
    team.run_ranges(count, 128, [&](int begin, int end) {
      with_quads(widest_vectors(), [&]<class>() {
        for (const auto [first, size] : std::span(stretches).subspan(begin, end - begin)) {
          find_numbers(&problem.variances[first], &problem.values_pu[first], size,
                       first < rows->channel_count() ? channel_variance_min : 0, &present[first]);
        }
      });
    });
  }

  // A weak row gives its inner node from its bus and no more, so neither changes what is observable.
  void observe(const Problem& problem) {
    solution.observable = observability.analyse(present, problem.branch_open);
    solution.used = observability.useful_rows();
    solution.used.resize(rows->size_with_weak_rows(), 1);
    const bool usual =
        usual_equations && std::ranges::none_of(dormant, [&](RowIndex row) { return solution.used[row]; });
    if (usual && equations == &all_equations) blank_dormant_rows();
    equations = usual ? &*usual_equations : &all_equations;
  }

  std::vector<BusIndex> attempt(const Problem& problem, Want want, FlagsView changed = {}) {
    const NormalEquations* const before = equations;
    observe(problem);
    NormalEquations::Inputs inputs{problem, solution.used, observability.free_buses()};
    if (equations == before) inputs.changed = changed;
    return equations->solve(inputs, solution, want);
  }

  const Solution& solve(const Problem& problem, Want want, FlagsView changed);

  void drop_rows_at(const std::vector<BusIndex>& buses, const Flags& branch_open) {
    dropped_rows = true;
    Flags troubled(rows->bus_count());
    for (const BusIndex bus : buses) troubled[bus] = 1;
    for (RowIndex row = 0; row < rows->size(); ++row) {
      for (const Term& term : rows->terms(row)) {
        if (troubled[term.bus] != 0 && term.applies(branch_open)) present[row] = 0;
      }
    }
  }
};

Solver::Solver(RowsPtr rows, const SolverOptions& options, Team& team)
    : parts_(std::make_unique<Parts>(std::move(rows), options, team)) {}

Solver::~Solver() = default;

const Solution& Solver::Parts::solve(const Problem& problem, Want want, FlagsView changed) {
  MERIDIAN_CHECK(std::ssize(problem.values_pu) == rows->size_with_weak_rows() &&
                 problem.variances.size() == problem.values_pu.size());
  const Team::Standby standby(team);
  solution.in_doubt.clear();
  find_present(problem);
  if (want == Want::voltages_only) {
    observe(problem);
    equations->solve_roughly({problem, solution.used, observability.free_buses()}, solution.voltages_pu);
    blank_unobservable(*rows, solution);
    return solution;
  }
  std::vector<BusIndex> troubled = attempt(problem, want, changed);
  if (troubled.empty()) return solution;

  const Flags observable = solution.observable;
  for (int attempts = 1; !troubled.empty(); ++attempts) {
    drop_rows_at(troubled, problem.branch_open);
    if (attempts == attempts_max) std::ranges::fill(present, 0);
    troubled = attempt(problem, want);
  }
  for (BusIndex bus = 0; bus < rows->bus_count(); ++bus) {
    if (observable[bus] != solution.observable[bus]) solution.in_doubt.push_back(bus);
  }
  solution.observable = observable;
  return solution;
}

const Solution& Solver::solve(const Problem& problem, Want want) { return parts_->solve(problem, want, {}); }

const Solution& Solver::solve_again(const Problem& problem, FlagsView changed, Want want) {
  return parts_->solve(problem, want, changed);
}

const Solution& Solver::solution() const { return parts_->solution; }

void Solver::set_aside() {
  parts_->aside_dropped_rows = parts_->dropped_rows;
  parts_->swap_results();
  parts_->blank_dormant_rows();
}

// Only a whole solve finds out again which rows to drop.
void Solver::take_back(const Problem& problem, FlagsView changed) {
  parts_->solve(problem, parts_->aside_dropped_rows ? Want::everything : Want::factor_only, changed);
  if (!parts_->aside_dropped_rows) parts_->swap_results();
}

Complex Solver::covariance(NodeIndex a, NodeIndex b) const {
  return parts_->equations->factor().inverse_entry(a, b);
}

Complex Solver::covariance_across(BranchIndex branch) const {
  return parts_->equations->inverse_across(branch);
}

void Solver::covariance_block(std::span<const NodeIndex> nodes, std::span<Complex> block) const {
  MERIDIAN_CHECK(block.size() == nodes.size() * nodes.size());
  parts_->equations->factor().inverse_block(nodes, block);
}

double Solver::covariance_along(std::span<const std::pair<NodeIndex, Complex>> entries) const {
  return parts_->equations->factor().inverse_along(entries);
}

void Solver::multiply_by_covariance(std::span<Complex> by_node) const {
  MERIDIAN_CHECK(std::ssize(by_node) == parts_->rows->node_count());
  parts_->equations->multiply_by_inverse(by_node);
}

}  // namespace meridian::solver
