// Times the solver beside CHOLMOD, KLU and Eigen, and the whole checked timestamp. See
// docs/develop/solver.md.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <functional>
#include <thread>

#include "baselines.hpp"
#include "estimation/state_estimator.hpp"
#include "solver/observability.hpp"
#include "workload.hpp"

namespace meridian::solver::bench {
namespace {

using Clock = std::chrono::steady_clock;
using Milliseconds = std::chrono::duration<double, std::milli>;

struct Options {
  std::string grid = "11000";
  int timestamps = 300;
  double absent = 0.05;
  int forged = 300;
  std::vector<int> threads{1, 4, 8};
  std::string only;
  std::uint64_t seed = 1;
};

struct Timestamp {
  Problem problem;
  Flags used;
  Flags pinned;
  estimation::Readings honest;
  estimation::Readings forged;
  Solution refined;
};

// Runs once for each timestamp, and then reports its voltages by bus: NaN where it gives none.
struct Contender {
  std::string name;
  std::function<void(const Timestamp&)> run;
  std::function<Complex(BusIndex)> voltage;
  bool is_baseline = false;
  std::function<void()> afterwards = [] {};  // Nobody waits for it, so it counts only as processor time.
  std::vector<double> times_ms;
  double processor_ms = 0;
  double error_max_sigmas = 0;
  std::int64_t buses_given = 0;

  void time(const Timestamp& timestamp) {
    const std::clock_t processor_before = std::clock();
    const Clock::time_point before = Clock::now();
    run(timestamp);
    times_ms.push_back(Milliseconds(Clock::now() - before).count());
    afterwards();
    std::this_thread::sleep_for(std::chrono::microseconds{300});  // Helpers fall asleep, as between frames.
    processor_ms += 1e3 * static_cast<double>(std::clock() - processor_before) / CLOCKS_PER_SEC;

    const Solution& refined = timestamp.refined;
    for (BusIndex bus = 0; bus < std::ssize(refined.variances); ++bus) {
      const double error = std::norm(voltage(bus) - refined.voltages_pu[bus]) / refined.variances[bus];
      if (std::isnan(error)) continue;
      ++buses_given;
      error_max_sigmas = std::max(error_max_sigmas, std::sqrt(error));
    }
  }

  [[nodiscard]] double quantile(double share) const {
    std::vector<double> sorted = times_ms;
    std::ranges::sort(sorted);
    return sorted[static_cast<std::size_t>(share * static_cast<double>(sorted.size()))];
  }
};

template <class Solve>
Contender bare(std::string name, const Rows& rows, const Solve& solve, bool is_baseline) {
  auto voltages = std::make_shared<std::vector<Complex>>(rows.bus_count());
  return {std::move(name), [=](const Timestamp& t) { solve({t.problem, t.used, t.pinned}, *voltages); },
          [=](BusIndex bus) { return (*voltages)[bus]; }, is_baseline};
}

Contender complete(const RowsPtr& rows, int threads) {
  struct State {
    Team team;
    Solver solver;
    const Solution* solution = nullptr;
    State(const RowsPtr& r, int count) : team(count), solver(r, {}, team) {}
  };
  auto state = std::make_shared<State>(rows, threads);
  return {fmt::format("complete solve, {} threads", threads),
          [=](const Timestamp& t) { state->solution = &state->solver.solve(t.problem); },
          [=](BusIndex bus) { return state->solution->voltages_pu[bus]; }};
}

Contender checked(const grid::ModelPtr& model, int threads, bool forged) {
  auto estimator =
      std::make_shared<estimation::StateEstimator>(model, estimation::EstimatorOptions{.threads = threads});
  auto state = std::make_shared<estimation::StatePtr>();
  return {.name = fmt::format("{} timestamp, {} threads", forged ? "forged" : "checked", threads),
          .run = [=](const Timestamp& t) { *state = estimator->conclude(forged ? t.forged : t.honest); },
          .voltage = [=](BusIndex bus) { return (*state)->buses[bus].voltage_pu; },
          .afterwards = [=] { estimator->remember(); }};
}

std::vector<Contender> line_up(const Workload& workload, const Options& options, Team& one_thread) {
  using Inputs = NormalEquations::Inputs;
  const RowsPtr& rows = workload.rows();
  std::vector<Contender> contenders;
  for (std::unique_ptr<Baseline>& owned : make_baselines(*rows)) {
    const std::shared_ptr<Baseline> baseline = std::move(owned);
    const auto solve = [=](const Inputs& inputs, std::span<Complex> out) { baseline->solve(inputs, out); };
    contenders.push_back(bare("bare: " + baseline->name(), *rows, solve, true));
  }
  auto equations = std::make_shared<NormalEquations>(rows, SolverOptions{}, one_thread);
  const auto solve = [=](const Inputs& inputs, std::span<Complex> out) {
    equations->solve_roughly(inputs, out);
  };
  contenders.push_back(bare("bare: Meridian", *rows, solve, false));
  for (const int threads : options.threads) contenders.push_back(complete(rows, threads));
  for (const int threads : options.threads) contenders.push_back(checked(workload.model(), threads, false));
  contenders.push_back(checked(workload.model(), options.threads.back(), true));
  std::erase_if(contenders,
                [&](const Contender& c) { return c.name.find(options.only) == std::string::npos; });
  return contenders;
}

void report(const std::vector<Contender>& contenders, int timestamps) {
  double fastest_baseline = no_value;
  for (const Contender& contender : contenders) {
    if (contender.is_baseline) fastest_baseline = std::fmin(fastest_baseline, contender.quantile(0.5));
  }
  fmt::print("{:30} {:>7} {:>7} {:>7} {:>7} {:>7} {:>7} {:>7} {:>9}\n", "ms", "least", "median", "p99",
             "p99.9", "CPU", "speed", "buses", "sigmas");
  for (const Contender& c : contenders) {
    fmt::print("{:30} {:7.2f} {:7.2f} {:7.2f} {:7.2f} {:7.2f} {:7.2f} {:7} {:9.2g}\n", c.name, c.quantile(0),
               c.quantile(0.5), c.quantile(0.99), c.quantile(0.999), c.processor_ms / timestamps,
               fastest_baseline / c.quantile(0.5), c.buses_given / timestamps, c.error_max_sigmas);
  }
}

void run(const Options& options) {
  Workload workload(options.grid, options.seed);
  const RowsPtr& rows = workload.rows();
  Team one_thread(1);
  const Clock::time_point start = Clock::now();
  Solver referee(rows, {}, one_thread);
  fmt::print("{}: {} buses, {} stations, {} rows; analysed in {:.0f} ms\n", options.grid, rows->bus_count(),
             workload.model()->stations.size(), rows->size(), Milliseconds(Clock::now() - start).count());
  Observability observability(rows);
  std::vector<Contender> contenders = line_up(workload, options, one_thread);

  for (int index = 0; index < options.timestamps; ++index) {
    const Problem problem = workload.next_problem(options.absent);
    Flags present(rows->size());
    std::ranges::transform(problem.variances, present.begin(),
                           [](double variance) { return variance < absent; });
    observability.analyse(present, problem.branch_open);
    const Instant time = Instant{} + index * std::chrono::microseconds{16'667};
    const Timestamp timestamp{problem,
                              observability.useful_rows(),
                              observability.free_buses(),
                              workload.readings_of(problem, time, 0),
                              workload.readings_of(problem, time, options.forged),
                              referee.solve(problem)};
    // Taking turns exposes all to the same noise, and to caches that others have used.
    for (std::size_t turn = 0; turn < contenders.size(); ++turn) {
      contenders[(turn + index) % contenders.size()].time(timestamp);
    }
  }
  report(contenders, options.timestamps);
}

}  // namespace
}  // namespace meridian::solver::bench

int main(int argc, char** argv) {
  meridian::solver::bench::Options options;
  CLI::App app{"Times the solver beside CHOLMOD, KLU and Eigen"};
  app.option_defaults()->always_capture_default();
  app.add_option("grid", options.grid, "A case file, or a number of buses to generate");
  app.add_option("--timestamps", options.timestamps)->check(CLI::PositiveNumber);
  app.add_option("--absent", options.absent, "Share of the stations, drawn afresh for each timestamp");
  app.add_option("--forged", options.forged, "Stations turned by 3 degrees in the forged timestamps");
  app.add_option("--threads", options.threads)->delimiter(',');
  app.add_option("--only", options.only, "Only the lines whose name has this text");
  app.add_option("--seed", options.seed);
  CLI11_PARSE(app, argc, argv);
  try {
    meridian::solver::bench::run(options);
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
