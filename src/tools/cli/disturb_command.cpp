#include <fmt/format.h>

#include "cli/command.hpp"
#include "cli/grid_options.hpp"
#include "simulation/script.hpp"
#include "site/folder.hpp"

namespace meridian::cli::disturb_command {
namespace {

struct Options {
  std::filesystem::path folder;
  std::string scenario;
  double seconds = 30;
  std::optional<std::uint32_t> seed;
  simulation::GridChoice grid;
};

int run(const Options& options) {
  const site::SitePtr site = site::open_site(options.folder);
  const std::string text = simulation::scenario_text(options.scenario);
  const auto plots = simulation::disturb(*site, options.grid, text, options.scenario,
                                         from_seconds(options.seconds), options.seed);
  fmt::print("{}\n", simulation::parse_scenario(text, options.scenario).about);
  for (const auto& plot : plots) {
    const Instant from = site->settings.rate.time_of(plot->from);
    fmt::print("In {:.0f} s, at {}: {}, for {:g} s.\n", to_seconds(from - wall_clock()), format_time(from),
               describe(*plot, *site->model_at(plot->from)), plot->event.for_s);
  }
  return 0;
}

const Command disturb(
    "disturb", "Set off a scenario in a running simulation", [](CLI::App& app) -> Command::Run {
      const auto options = std::make_shared<Options>();
      app.add_option("SITE", options->folder, "A site whose simulator is running")->required();
      app.add_option(
             "SCENARIO", options->scenario,
             fmt::format("A scenario file, or one of: {}", fmt::join(simulation::shipped_scenarios(), ", ")))
          ->required();
      app.add_option("--for", options->seconds, "Whatever lasts longer ends after this many seconds")
          ->check(CLI::Range(0.1, 86'400.0))
          ->capture_default_str();
      app.add_option("--seed", options->seed, "Chooses where it strikes; without it, that differs each time");
      add_grid_options(app, options->grid);
      return [options] { return run(*options); };
    });

}  // namespace
}  // namespace meridian::cli::disturb_command
