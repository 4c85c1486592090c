// world_seeds FIRST [LAST] [--verbose] runs the seeded whole-cluster simulation for each seed of a range.
// Each runs in a process of its own, so that a crash is reported like any other failure.

#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>

#include "base/log.hpp"
#include "world/cluster/holds.hpp"

namespace {

using namespace meridian;

bool run_and_report(std::uint64_t seed, int cells, int groups, bool holds, bool verbose) {
  log::configure("world", verbose ? log::Level::info : log::Level::silent);
  const world::Trial trial = holds ? world::run_hold_trial(seed) : world::run_trial(seed, cells, groups);
  if (verbose) {
    for (const std::string& line : trial.story) fmt::print("{}\n", line);
    fmt::print("{:.1f} s simulated, {} estimates, {} frames acknowledged, history {}\n",
               to_seconds(trial.simulated), trial.estimates, trial.acknowledged, to_hex(trial.history));
  }
  for (const std::string& line : trial.violations) {
    fmt::print("seed {} {}\n", seed, line);
    if (!verbose) break;
  }
  return trial.violations.empty();
}

}  // namespace

int main(int argc, char** argv) {
  std::uint64_t first = 1;
  std::uint64_t last = 0;
  std::size_t jobs = 1;
  int cells = 1;
  int groups = 0;
  bool holds = false;
  bool verbose = false;
  bool stop = false;
  CLI::App app("Runs whole clusters under seeded faults, and checks the promises");
  app.add_option("first", first, "The first seed")->required();
  app.add_option("last", last, "The last seed; by default the first");
  app.add_option("-j,--jobs", jobs, "How many seeds run at once")->check(CLI::PositiveNumber);
  app.add_option("--cells", cells, "How many cells the site has")->check(CLI::Range(1, 8));
  app.add_option("--groups", groups, "How many groups those are in")->check(CLI::Range(0, 8));
  app.add_flag("--holds", holds, "Make holds on a site with retention, while stores are in trouble");
  app.add_flag("-v,--verbose", verbose, "Print each fault, and the nodes' logs");
  app.add_flag("--stop", stop, "Start no more seeds once one has failed");
  CLI11_PARSE(app, argc, argv);
  if (last <= first) return run_and_report(first, cells, groups, holds, verbose) ? 0 : 1;

  std::map<pid_t, std::uint64_t> running;
  std::uint64_t failures = 0;
  for (std::uint64_t seed = first; seed <= last || !running.empty();) {
    if (seed <= last && running.size() < jobs) {
      std::fflush(stdout);
      const pid_t child = fork();
      MERIDIAN_CHECK(child >= 0);
      if (child == 0) {
        constexpr unsigned hung_after_seconds = 600;
        alarm(hung_after_seconds);
        return run_and_report(seed, cells, groups, holds, verbose) ? 0 : 1;
      }
      running[child] = seed++;
      continue;
    }
    int status = 0;
    const auto ended = running.extract(wait(&status));
    failures += status != 0;
    if (stop && failures > 0) last = seed - 1;
    if (WIFSIGNALED(status)) fmt::print("seed {} ended with signal {}\n", ended.mapped(), WTERMSIG(status));
  }
  fmt::print("seeds {} to {}: {} passed, {} failed\n", first, last, last - first + 1 - failures, failures);
  return failures == 0 ? 0 : 1;
}
