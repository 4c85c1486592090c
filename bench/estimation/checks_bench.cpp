// Runs the estimator through scenarios in one process, and grades it against the simulated truth.

#include <fmt/format.h>
#include <sched.h>

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <ctime>
#include <map>
#include <numeric>
#include <random>
#include <ranges>
#include <thread>

#include "base/precedence.hpp"
#include "cli/grid_options.hpp"
#include "cli/world_options.hpp"
#include "estimation/memory/memory.hpp"
#include "estimation/state_estimator.hpp"
#include "estimation/trial.hpp"
#include "grid/case_file.hpp"
#include "grid/synthetic/substations.hpp"
#include "largest_residual.hpp"
#include "replica/solve/area_frequencies.hpp"
#include "rig/recomputation.hpp"
#include "simulation/script.hpp"
#include "simulation/world/scada.hpp"
#include "stage_report.hpp"
#include "turns.hpp"
#include "wire/estimate_record.hpp"

namespace meridian::bench {
namespace {

// 14% of the stations are absent from the first version, and the grid swings.
constexpr std::string_view weather =
    "[[event]]\nwhat='swing'\ndegrees=2\n[[event]]\nwhat='silence'\nstations='5%'\n"
    "[[event]]\nwhat='delay'\nstations='9%'";

constexpr double wide_sigma_pu = 0.005;

struct Options {
  std::vector<std::string> scenarios;
  std::filesystem::path grid;
  simulation::GridChoice truth;
  int buses = 11'000;
  std::uint64_t seed = 1;
  int seeds = 1;
  double stations_per_bus = 0;
  bool single_bus = false;
  bool substations = false;
  int threads = 1;
  double from_s = 2;
  double seconds = 1;
  double warm_s = 1.0 / 3;
  double absent = 0;
  double lost_copies = 0;
  double late_concentrators = 0;
  int every = 0;
  int recompute_every = 12;
  int wait_ms = 20;
  bool cold = false;
  bool live = false;
  bool signed_ahead = false;
  bool frequencies = false;
  bool ungraded = false;
  bool weather = false;
  bool baseline = false;
  bool reasons = false;
  bool list = false;
  bool digest = false;
  bool stages = false;
  std::optional<Instant> start_time;

  [[nodiscard]] Slot start() const {
    return start_time ? SlotRate{60}.nearest(*start_time) : testing::trial_start;
  }
};

struct Result {
  Grade first, all;
  std::vector<double> wall_ms;
  double cpu_ms = 0;
  StageReport stages;
  int solves = 0;
  std::int64_t wide_sigmas = 0;
  Digest digest{};  // Of all its estimates.
  std::map<std::string, int> reasons;

  void add(const Result& other) {
    first.add(other.first);
    all.add(other.all);
    wall_ms.insert(wall_ms.end(), other.wall_ms.begin(), other.wall_ms.end());
    cpu_ms += other.cpu_ms;
    solves += other.solves;
    wide_sigmas += other.wide_sigmas;
  }
};

void print_heading() {
  fmt::print(
      "Means for one timestamp. Wrong is over 0.01 pu and 6 sigmas; 'alone' has nothing named within two "
      "branches.\n'first' is the first timestamp alone, and 'far' is over two branches from a bad "
      "station.\n");
  fmt::print("{:24} {:11} {:^29} {:^11} {:^29} {:5} {:^19} {:^17} {:6} {:^23}\n", "", "", "buses",
             "needlessly", "wrong", "off", "bad channels", "honest", "", "ms");
  fmt::print(
      "{:24} {:>11}  anch check  unch  cont unobs unobs  cont  anch check  unch alone  cont bound count "
      "named% "
      "first%   out  flag  far% solves   p50 p99.9 worst   cpu\n",
      "scenario", "unusable");
}

void print_row(const std::string& name, Result& result) {
  const Grade& all = result.all;
  const auto mean = [&](double sum) { return sum / all.slots; };
  const auto named = [](const Grade& grade) {
    return 100 - 100.0 * grade.bad_kept / std::max<std::int64_t>(grade.bad, 1);
  };
  std::ranges::sort(result.wall_ms);
  fmt::print("{:24.24} {:>11}", name, fmt::format("{}/{}", all.unusable_slots, all.slots));
  for (const std::int64_t count : all.buses) fmt::print(" {:5.0f}", mean(count));
  fmt::print(" {:5.1f} {:5.1f} {:5.2f} {:5.2f} {:5.1f} {:5.1f} {:5.1f} {:5.2f}", mean(all.lost),
             mean(all.needlessly_contested), mean(all.wrong[0]), mean(all.wrong[1]), mean(all.wrong[2]),
             mean(all.wrong_unannounced), mean(all.wrong[3]), mean(all.outside_bound));
  fmt::print(" {:5.0f} {:6.1f} {:6.1f} {:5.1f} {:5.1f} {:5.3f}", mean(all.bad), named(all),
             named(result.first), mean(all.honest_excluded), mean(all.honest_flagged),
             100.0 * all.distant_named / std::max<std::int64_t>(all.distant, 1));
  fmt::print(" {:6.2f} {:5.1f} {:5.1f} {:5.1f} {:5.1f}\n", mean(result.solves),
             result.wall_ms[result.wall_ms.size() / 2], result.wall_ms[result.wall_ms.size() * 999 / 1000],
             result.wall_ms.back(), mean(result.cpu_ms));
  for (const auto& [reason, count] : result.reasons) fmt::print("    {:8.1f} {}\n", mean(count), reason);
  std::fflush(stdout);
}

void count_reasons(const estimation::State& state, Result& result) {
  constexpr std::array subjects{"station", "channel", "zero injection", "branch", "breaker", "concentrator"};
  for (const estimation::Finding& finding : state.findings) {
    ++result.reasons[fmt::format("{} {}: {}", subjects.at(static_cast<int>(finding.subject)),
                                 to_string(finding.verdict), to_string(finding.reason))];
  }
}

void list_wrong(const simulation::Snapshot& truth, const estimation::State& state, Slot frame) {
  for (std::size_t index = 0; index < state.buses.size(); ++index) {
    const estimation::BusState& bus = state.buses[index];
    const double error_pu = std::abs(bus.voltage_pu - truth.voltages_pu[index]);
    if (error_pu > testing::Score::wrong_pu && error_pu > 6 * bus.sigma_pu)
      fmt::print("    frame {}: {} bus {} is {:.3f} pu off, with sigma {:.4f}\n", frame,
                 to_string(bus.status), index, error_pu, bus.sigma_pu);
  }
}

std::string shares_text(const Result& result) {
  const auto& buses = result.all.buses;
  const auto percent = [all = static_cast<double>(std::reduce(buses.begin(), buses.end()))](
                           std::int64_t count) { return 100 * static_cast<double>(count) / all; };
  return fmt::format("{:.2f}% by status, {:.2f}% with a sigma over {} pu, and {} wrong values in all.",
                     fmt::join(buses | std::views::transform(percent), ", "), percent(result.wide_sigmas),
                     wide_sigma_pu, std::reduce(result.all.wrong.begin(), result.all.wrong.end()));
}

using Clock = std::chrono::steady_clock;

double ms_since(Clock::time_point then) {
  return std::chrono::duration<double, std::milli>(Clock::now() - then).count();
}

double cpu_ms_since(std::clock_t then) {
  return 1e3 * static_cast<double>(std::clock() - then) / CLOCKS_PER_SEC;
}

struct Checked {
  estimation::StatePtr state;
  StageReport::Sample cost;
  double cpu_ms = 0;  // With what follows the proposal.
};

// Makes the record. Without the stations' frequencies it has none of the areas'.
class Packer {
 public:
  explicit Packer(const grid::ModelPtr& model) : encoder_(model), frequencies_(*model) {}

  Bytes pack(const estimator::SlotInput& input, const estimation::State& state, Team& team) {
    return encoder_.encode({}, state, team, [&] {
      return input.frequencies.empty() ? wire::Frequencies{} : frequencies_.of(input, state, team);
    });
  }

 private:
  wire::EstimateEncoder encoder_;
  estimator::AreaFrequencies frequencies_;
};

std::vector<estimator::StationFrequency> frequencies_at(const simulation::World& world, Slot slot) {
  const simulation::Moment moment = world.at(slot);
  std::vector<estimator::StationFrequency> frequencies;
  simulation::Report report;
  for (grid::StationIndex station = 0; station < std::ssize(world.model().stations); ++station) {
    world.report(moment, station, report);
    frequencies.push_back({static_cast<float>(report.hz), static_cast<float>(report.hz_per_s)});
  }
  return frequencies;
}

// What a replica does from a slot's close on.
Checked check(estimation::StateEstimator& estimator, Packer& packer, const estimator::SlotInput& input,
              const estimation::Remembered* shared, bool is_scored, Digest& digest) {
  // The kernel stops a real-time thread that never rests, for 50 ms in every second.
  if (sched_getscheduler(0) != SCHED_OTHER) std::this_thread::sleep_for(4ms);
  const auto stages_before = StageReport::so_far(estimator.stage_times());
  if (is_scored) name_thread("check");  // So that a profile can leave the rest out.
  const std::clock_t cpu_before = std::clock();
  const Clock::time_point closed = Clock::now();
  Checked checked{estimator.conclude(input.readings, shared), {}};
  const Clock::time_point concluded = Clock::now();
  const Digest own = sha256(packer.pack(input, *checked.state, estimator.team()));
  checked.cost = {.solves = estimator.solves(),
                  .encode_ms = ms_since(concluded),
                  .wall_ms = ms_since(closed),
                  .cpu_ms = cpu_ms_since(cpu_before)};
  if (is_scored) name_thread("remember");
  estimator.remember();
  name_thread("bench");
  checked.cpu_ms = cpu_ms_since(cpu_before);
  std::ranges::transform(StageReport::so_far(estimator.stage_times()), stages_before,
                         checked.cost.stage_ms.begin(), std::minus<>());
  std::ranges::transform(digest, own, digest.begin(), std::bit_xor<>());
  return checked;
}

// Checks one timestamp's readings, and adds the estimate to the digest.
using Checker = std::function<Checked(const estimator::SlotInput&, bool is_scored, Digest&)>;

Checker one_solver(const grid::ModelPtr& model, const Options& options) {
  return [model, is_cold = options.cold, packer = std::make_shared<Packer>(model),
          memory = std::make_shared<estimation::Memory>(15s),
          estimator = std::make_shared<estimation::StateEstimator>(
              model, estimation::EstimatorOptions{.threads = options.threads, .is_steady = !options.cold})](
             const estimator::SlotInput& input, bool is_scored, Digest& digest) {
    estimator->rearrange(input.readings.arrangement);
    if (!is_cold) return check(*estimator, *packer, input, nullptr, is_scored, digest);
    memory->learn(*model, input.readings);
    const estimation::Remembered shared = memory->recall(*model, input.readings);
    Checked checked = check(*estimator, *packer, input, &shared, is_scored, digest);
    memory->learn(*model, input.readings.time, checked.state->findings, input.readings.switched());
    return checked;
  };
}

Checker five_solvers(const grid::ModelPtr& model, const Options& options) {
  return [signed_ahead = options.signed_ahead, packer = std::make_shared<Packer>(model),
          turns = std::make_shared<Turns>(model, options.threads)](const estimator::SlotInput& input,
                                                                   bool is_scored, Digest& digest) {
    estimation::StateEstimator& estimator = turns->begin(input.readings, signed_ahead);
    Checked checked = check(estimator, *packer, input, &turns->remembered(), is_scored, digest);
    turns->propose(input.readings.time, checked.state);
    return checked;
  };
}

Checker largest_residual(const grid::ModelPtr& model, const Options& options) {
  return [baseline = std::make_shared<LargestResidual>(model, 0.02, options.threads)](
             const estimator::SlotInput& input, bool, Digest&) {
    const std::clock_t cpu_before = std::clock();
    const Clock::time_point closed = Clock::now();
    const auto state = std::make_shared<estimation::State>(baseline->estimate(input.readings));
    return Checked{
        state, {.solves = baseline->solves(), .wall_ms = ms_since(closed)}, cpu_ms_since(cpu_before)};
  };
}

// Runs slots [first, last) from the start of scoring.
Result run(const grid::ModelPtr& model, const simulation::World& world, const Checker& checker,
           const Options& options, Slot first, Slot last) {
  const Slot scored_from = options.start() + std::lround(options.from_s * 60);
  const Duration wait = std::chrono::milliseconds(options.wait_ms);
  Grader grader(world.model(), wait, nullptr);
  const Recomputer recomputer(*model);
  std::mt19937_64 random(options.seed);
  Result result;
  for (Slot slot = scored_from + first; slot < scored_from + last; ++slot) {
    if (options.every > 0 ? slot % options.every != 0 : slot % 5 >= 2) continue;
    const auto draw = [&](double share) { return share > 0 && std::bernoulli_distribution(share)(random); };
    std::map<NodeId, bool> is_late;
    simulation::Snapshot snapshot = take_snapshot(world, slot, wait, [&](grid::StationIndex, NodeId via) {
      return is_late.try_emplace(via, draw(options.late_concentrators)).first->second ||
             draw(options.lost_copies);
    });
    for (estimation::StationReading& station : snapshot.readings.stations) {
      if (std::bernoulli_distribution(options.absent)(random)) station = {};
    }
    estimator::SlotInput input{model, std::move(snapshot.readings), {}};
    if (options.frequencies) input.frequencies = frequencies_at(world, slot);
    Checked checked = checker(input, slot >= scored_from, result.digest);
    const estimation::State& state = *checked.state;
    if (slot < scored_from) continue;
    checked.cost.at_s = static_cast<double>(slot - options.start()) / 60;
    result.stages.add(checked.cost);
    result.cpu_ms += checked.cpu_ms;
    result.wall_ms.push_back(checked.cost.wall_ms);
    result.solves += checked.cost.solves;
    if (options.reasons) count_reasons(state, result);
    if (options.ungraded) {
      ++result.all.slots;
      continue;
    }
    result.wide_sigmas +=
        std::ranges::count_if(state.buses, [](const auto& bus) { return bus.sigma_pu > wide_sigma_pu; });
    if (options.list) list_wrong(snapshot, state, slot - options.start());
    Answer answer(state, world.model());
    if (model->network.equipment) answer.switching = reported_state(world, slot);
    Grade grade = grader.grade(world, slot, answer);
    if (options.recompute_every > 0 && result.all.slots % options.recompute_every == 0)
      recomputer.check(world, slot, answer, grade);
    if (options.list && grade.unusable_slots > 0)
      fmt::print(
          "    frame {}: unusable, with {} of {} honest channels out, and of {} buses {} lost and {} "
          "contested\n",
          slot - options.start(), grade.honest_missing + grade.honest_excluded, grade.honest,
          grade.determined, grade.lost, grade.needlessly_contested);
    result.all.add(grade);
    if (result.first.slots == 0) result.first = result.all;
  }
  return result;
}

grid::ModelPtr model_for(const Options& options, std::uint64_t seed) {
  grid::Network network =
      options.grid.empty() ? grid::generate_network(options.buses, seed) : grid::read_case(options.grid);
  if (options.substations) grid::add_substations(network);
  const auto stations =
      static_cast<int>(options.stations_per_bus * static_cast<double>(network.buses.size()));
  return testing::trial_model(std::move(network), seed,
                              {.stations = stations, .whole_substations = !options.single_bus});
}

simulation::Scenario scenario_for(const Options& options, const std::string& name) {
  std::string text = name == "quiet" ? "" : simulation::scenario_text(name);
  if (options.weather) text += fmt::format("\n{}", weather);
  return text.empty() ? simulation::Scenario{} : simulation::parse_scenario(text, name);
}

void run_all(const Options& options) {
  std::map<std::string, Result> totals;
  double share_max = 0;
  for (std::uint64_t seed = options.seed; seed < options.seed + options.seeds; ++seed) {
    const grid::ModelPtr model = model_for(options, seed);
    const simulation::GridOptions truth = options.truth.options_for(*model);
    share_max = simulation::unshown_share_max(model->network);
    if (seed == options.seed) {
      fmt::print("{} buses, {} stations, {} channels; {} threads\n", model->network.buses.size(),
                 model->stations.size(), model->channels.size(), options.threads);
      print_heading();
    }
    for (const std::string& scenario : options.scenarios) {
      const simulation::World world(model, scenario_for(options, scenario),
                                    {.seed = seed, .start = options.start(), .grid = truth});
      Result result =
          run(model, world, (options.live ? five_solvers : one_solver)(model, options), options,
              options.cold ? 0 : -std::max<long>(std::lround(options.warm_s * 60), 4L * options.every),
              std::max<long>({5, options.every, std::lround(options.seconds * 60)}));
      const std::string name = std::filesystem::path(scenario).stem();
      print_row(fmt::format("{} {}", seed, name), result);
      if (options.digest) fmt::print("    digest {:02x}\n", fmt::join(std::span(result.digest).first(8), ""));
      if (options.stages) result.stages.print(options.threads);
      totals[name].add(result);
      if (!options.baseline) continue;
      Options unrecomputed = options;
      unrecomputed.recompute_every = 0;
      result = run(model, world, largest_residual(model, options), unrecomputed, 0, 1);
      print_row("  largest residual", result);
    }
  }
  for (auto& [name, total] : totals) {
    if (options.seeds > 1) print_row("all " + name, total);
  }
  if (options.ungraded) return;
  for (const auto& [name, total] : totals)
    fmt::print(stderr, "{}: {} {} {}\n", name, shares_text(total), total.all.unshown_text(share_max),
               total.all.recomputed_text());
}

}  // namespace
}  // namespace meridian::bench

int main(int argc, char** argv) {
  meridian::bench::Options options;
  CLI::App app("Grades the estimator against simulated trouble, without a cluster");
  app.add_option("scenarios", options.scenarios, "Names or files; none, or 'quiet', for a quiet grid");
  app.add_option("--grid", options.grid, "A case, in place of a generated grid");
  app.add_option("--buses", options.buses);
  app.add_option("--seed", options.seed);
  app.add_option("--seeds", options.seeds, "How many, from --seed on")->check(CLI::Range(1, 1000));
  app.add_option("--density", options.stations_per_bus,
                 "Stations for each bus; by default as init places them")
      ->check(CLI::Range(0.01, 1.0));
  app.add_flag("--single-bus", options.single_bus, "A station measures at one bus, not a whole substation");
  app.add_flag("--substations", options.substations, "Give the grid nodes and switches, and a SCADA feed");
  app.add_option("--threads", options.threads)->check(CLI::Range(1, 64));
  meridian::cli::add_time_option(app, "--start", options.start_time,
                                 "When the scenario starts. Loads and lies depend on it, as on the seed");
  app.add_option("--from", options.from_s, "The second of the scenario at which scoring starts");
  app.add_option("--seconds", options.seconds);
  app.add_option("--warm", options.warm_s, "For how many seconds the estimator runs before scoring starts");
  app.add_option("--every", options.every, "Solve one timestamp in so many, in place of two in five")
      ->check(CLI::Range(1, 600));
  app.add_option("--absent", options.absent,
                 "Share of stations dropped, afresh at each timestamp. It is for timing: the grade counts "
                 "them as owed")
      ->check(CLI::Range(0.0, 1.0));
  app.add_option("--lost-copies", options.lost_copies, "The same for single copies of stations' frames")
      ->check(CLI::Range(0.0, 1.0));
  app.add_option("--late-concentrators", options.late_concentrators, "And for all that a concentrator sends")
      ->check(CLI::Range(0.0, 1.0));
  app.add_option("--recompute-every", options.recompute_every,
                 "One estimate in so many is worked out again (12), or none")
      ->check(CLI::NonNegativeNumber);
  app.add_flag("--cold", options.cold,
               "As a replica that has just started: no warm-up, and nothing declared steady");
  app.add_option("--wait-ms", options.wait_ms, "Frames that are sent later are absent. A correction has 80");
  app.add_flag(
      "--live", options.live,
      "As a cell: five solvers take all timestamps in turn, with one memory and nothing declared steady");
  app.add_flag("--signed-ahead", options.signed_ahead, "With --live, the signed solve precedes the close");
  app.add_flag("--frequencies", options.frequencies, "The records have the areas' frequencies too")
      ->excludes("--substations");
  app.add_flag("--ungraded", options.ungraded, "Only times and digests, which is quicker");
  app.add_flag("--weather", options.weather, "Add a swing, and 14% of the stations silent or late");
  app.add_flag("--baseline", options.baseline, "Also run largest-residual removal on the first timestamp");
  app.add_flag("--reasons", options.reasons, "Count the findings by reason");
  app.add_flag("--list", options.list, "Print each wrong value and unusable estimate");
  app.add_flag("--digest", options.digest, "Print a hash of the estimates, to see that a change kept them");
  app.add_flag("--stages", options.stages, "Print each stage's times, and the slowest timestamps");
  meridian::cli::add_grid_options(app, options.truth);
  CLI11_PARSE(app, argc, argv);
  if (options.live) {
    options.every = std::max(options.every, 1);
    if (app.count("--warm") == 0) options.warm_s = 1.25;  // A current is steady after a second.
  }
  if (options.scenarios.empty()) options.scenarios.emplace_back("quiet");
  try {
    meridian::bench::run_all(options);
  } catch (const meridian::Error& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
