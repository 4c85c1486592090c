// Sets off one scenario after another on a running cluster, and holds every estimate against the truth.
// docs/develop/benchmarks.md is the reference.

#include "rig/main.hpp"

#include <future>
#include <random>

#include "cli/grid_options.hpp"
#include "estimation/largest_residual.hpp"
#include "outcome.hpp"
#include "simulation/world/snapshot.hpp"

namespace meridian::bench {
namespace {

// These two need minutes to show anything.
constexpr std::array<std::string_view, 2> long_scenarios{"backfill", "slow-bend"};
constexpr Duration planning_allowance = 15s;

struct Options {
  std::vector<std::string> scenarios;
  std::uint32_t seed = std::random_device()();
  double seconds = 4;
  double recovery_s = 6;
  bool baseline = true;
  TrialOptions trial;
  AudienceOptions audience;
};

class Campaign {
 public:
  explicit Campaign(const Options& options)
      : options_(options),
        trial_(options.trial),
        judge_(world(), *trial_.site(), &trial_.ledger()),
        audience_(trial_.site(), options.audience, judge_) {
    audience_.wait_until_served([this] { trial_.tend(); });
  }

  [[nodiscard]] const simulation::WorldPtr& world() { return trial_.simulation().script().world(); }
  [[nodiscard]] const Trial& trial() const { return trial_; }

  Outcome play(const std::string& scenario) {
    const site::Site& site = *trial_.site();
    Outcome outcome{
        .scenario = scenario, .rate = site.settings.rate, .from = std::numeric_limits<Slot>::max()};
    log::info("next: {}", scenario);
    for (const auto& plot :
         simulation::disturb(site, options_.trial.world.grid, simulation::scenario_text(scenario), scenario,
                             from_seconds(options_.seconds))) {
      outcome.events.push_back(plot->event.what);
      outcome.from = std::min(outcome.from, plot->from);
      outcome.until = std::max(outcome.until, plot->until);
    }
    const Instant recovered = outcome.rate.time_of(outcome.until) + from_seconds(options_.recovery_s);
    while (wall_clock() < recovered + site.settings.deadline) {
      trial_.tend();
      judge_.set_world(world());
    }
    outcome.receptions = audience_.receptions(outcome.from, outcome.until);
    outcome.skipped_afterwards = std::ranges::count(
        audience_.receptions(outcome.until, outcome.rate.nearest(recovered)), false, &Reception::complete);
    outcome.grades = judge_.grades(outcome.from, outcome.rate.nearest(recovered));
    return outcome;
  }

 private:
  const Options& options_;
  Trial trial_;
  Judge judge_;
  Audience audience_;
};

void add_baseline(Outcome& outcome, const simulation::World& world, const grid::ModelPtr& model,
                  Duration wait) {
  LargestResidual baseline(model);
  const estimation::State state = baseline.estimate(take_snapshot(world, outcome.middle(), wait).readings);
  outcome.baseline = Grader(*model, wait, nullptr).grade(world, outcome.middle(), Answer(state, *model));
  outcome.baseline_solves = baseline.solves();
}

int run_benchmark(Options options) {
  if (options.scenarios.empty()) {
    for (const std::string_view name : simulation::shipped_scenarios()) {
      if (std::ranges::count(long_scenarios, name) == 0) options.scenarios.emplace_back(name);
    }
  }
  for (const std::string& name : options.scenarios)
    simulation::parse_scenario(simulation::scenario_text(name), name);
  options.trial.init_arguments.insert(options.trial.init_arguments.end(),
                                      {"--seed", std::to_string(options.seed)});
  options.trial.span = std::ssize(options.scenarios) *
                       (from_seconds(options.seconds + options.recovery_s) + planning_allowance);
  fmt::print("Seed {}.\n", options.seed);

  std::vector<Outcome> outcomes;
  outcomes.reserve(options.scenarios.size());
  std::optional<Campaign> campaign(std::in_place, options);
  for (const std::string& name : options.scenarios) outcomes.push_back(campaign->play(name));
  const simulation::WorldPtr world = campaign->world();
  const site::SitePtr site = campaign->trial().site();
  const std::vector<std::string> crashes = campaign->trial().crashes();
  campaign.reset();

  // It takes thousands of solves for one timestamp, so it waits until the cluster has gone.
  if (options.baseline) {
    log::info("running the baseline");
    std::vector<std::future<void>> jobs;
    jobs.reserve(outcomes.size());
    for (Outcome& outcome : outcomes) {
      jobs.push_back(std::async(std::launch::async, [&] {
        add_baseline(outcome, *world, site->models.front().model, site->settings.wait);
      }));
    }
    for (std::future<void>& job : jobs) job.get();
  }
  for (const std::string& crash : crashes) fmt::print("{}\n", crash);
  return print_outcomes(outcomes, simulation::unshown_share_max(world->model().network)) && crashes.empty()
             ? 0
             : 1;
}

}  // namespace
}  // namespace meridian::bench

int main(int argc, char** argv) {
  using namespace meridian;
  bench::Options options;
  CLI::App app("Attacks a running cluster, and holds every estimate against the truth.");
  app.add_option("--scenarios", options.scenarios,
                 "Names or files, with commas between; by default all the short ones")
      ->delimiter(',')
      ->allow_extra_args(false);
  app.add_option("--seed", options.seed, "By default a fresh one");
  app.add_option("--seconds", options.seconds, "For each scenario")
      ->check(CLI::Range(0.5, 600.0))
      ->capture_default_str();
  app.add_option("--recovery", options.recovery_s, "Quiet seconds after each")
      ->check(CLI::Range(0.0, 600.0))
      ->capture_default_str();
  app.add_option("--subscribers", options.audience.subscribers)
      ->check(CLI::Range(1, 5000))
      ->capture_default_str();
  app.add_flag("!--no-baseline", options.baseline, "Leave out largest-residual removal");
  cli::add_grid_options(app, options.trial.world.grid);
  return bench::run_main(app, options.trial, argc, argv, [&] { return bench::run_benchmark(options); });
}
