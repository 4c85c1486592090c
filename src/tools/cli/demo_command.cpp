#include "cli/grid_options.hpp"
#include "cli/site_options.hpp"
#include "operations/local/demo.hpp"

namespace meridian::cli::demo_command {
namespace {

const Command demo("demo", "Make a trial site, run it, and feed it from simulated stations",
                   [](CLI::App& app) -> Command::Run {
                     const auto options = std::make_shared<operations::DemoOptions>();
                     options->site.settings.wait = 20ms;
                     app.add_option("SITE", options->site.folder,
                                    "The folder to make or reuse; without it, a temporary one");
                     add_site_options(app, options->site);
                     const std::vector<CLI::Option*> shaping =
                         app.get_options([](CLI::Option* option) { return option->nonpositional(); });
                     app.add_option("--scenario", options->scenario,
                                    "Events and attacks to play: a file, or one that comes with the program");
                     app.add_option("--record", options->record,
                                    "Write what becomes of every frame to this file");
                     app.add_option("--seconds", options->seconds, "Stop this long after estimates begin")
                         ->check(CLI::Range(0.001, 1e8));
                     app.add_option("--disk-mb", options->disk_mb,
                                    "Cap on all stores together (half the free space, at most 64,000)")
                         ->check(CLI::Range(100.0, 1e9));
                     const auto grid = std::make_shared<simulation::GridChoice>();
                     add_grid_options(app, *grid);
                     return [options, grid, shaping, &app] {
                       options->grid_arguments = grid->arguments();
                       options->sized = app.count("--buses") + app.count("--grid") > 0;
                       options->shaped = std::ranges::any_of(
                           shaping, [](const CLI::Option* option) { return option->count() > 0; });
                       return operations::run_demo(*options);
                     };
                   });

}  // namespace
}  // namespace meridian::cli::demo_command
