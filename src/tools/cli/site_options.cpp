#include "cli/site_options.hpp"

#include "grid/generator.hpp"

namespace meridian::cli {

void add_site_options(CLI::App& app, operations::InitOptions& options) {
  const auto add_milliseconds = [&](const char* name, auto& span, double most, const char* meaning) {
    app.add_option_function<double>(
           name, [&span](double value) { span = from_seconds(value / 1e3); }, meaning)
        ->check(CLI::Range(0.0, most));
  };
  auto* buses = app.add_option("--buses", options.buses, "Generate a grid of this size")
                    ->check(CLI::Range(grid::generated_buses_min, grid::generated_buses_max));
  app.add_option("--grid", options.grid, "A CGMES, MATPOWER or PSS/E RAW case")->excludes(buses);
  app.add_option("--seed", options.settings.seed, "Of whatever is generated");
  app.add_option("--station-count", options.station_count, "How many stations to place")
      ->check(CLI::Range(1, 65534));
  app.add_option("--signed-share", options.signed_share, "Share of the placed stations that sign (0.1)")
      ->check(CLI::Range(0.0, 1.0));
  app.add_flag("--substations", options.substations, "Make up bus bars and switches for a trial grid");
  app.add_flag("--three-phase", options.three_phase, "Placed stations send three phases, as real PMUs do");
  app.add_flag("--mac", options.mac, "Signed stations use the keyed MAC in place of Ed25519");
  app.add_option("--paths", options.paths, "Concentrators that each station streams to (2)")
      ->check(CLI::Range(1, 2));
  app.add_option("--cells", options.cells, "One up to 15,000 buses, and then one for about 5,000")
      ->check(CLI::Range(1, grid::cells_max));
  app.add_option("--groups", options.groups, "Of cells, each with its own stores: one for about three")
      ->check(CLI::Range(1, grid::cells_max));
  app.add_option("--relays", options.relays, "So many of the gateways take their estimates from the others")
      ->check(CLI::Range(0, 1000));
  app.add_option("--concentrators", options.concentrators, "One for about 80 stations, and at least 3")
      ->check(CLI::Range(2, 2000));
  app.add_option("--stores", options.stores, "One for 800 stations, and at least 5")
      ->check(CLI::Range(5, 500));
  app.add_option("--gateways", options.gateways, "3, or more on a large grid; 2 on a trial site")
      ->check(CLI::Range(2, 200));
  app.add_option("--rate", options.rate, "Frames a second (the grid's frequency)")->check(CLI::Range(1, 240));
  add_milliseconds("--wait-ms", options.settings.wait, 180,
                   "W: how late a frame may be for the first version");
  add_milliseconds("--hop-ms", options.hop, 60,
                   "Allowance from concentrator to estimator (2; between zones 10)");
  app.add_option("--set", options.assignments, "Any setting of meridian.toml, such as retention_s=3600")
      ->allow_extra_args(false);
}

}  // namespace meridian::cli
