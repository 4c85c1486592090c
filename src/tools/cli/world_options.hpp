#pragma once

#include "cli/command.hpp"
#include "cli/grid_options.hpp"
#include "simulation/simulation.hpp"

namespace meridian::cli {

inline CLI::Option* add_time_option(CLI::App& app, const std::string& name, std::optional<Instant>& time,
                                    const std::string& help) {
  const auto read = [&time, name](const std::string& text) {
    time = parse_time(text);
    if (!time) throw CLI::ValidationError(name, "write the time as 2027-01-05T12:00:00Z");
  };
  return app.add_option_function<std::string>(name, read, help)->type_name("TIME");
}

// The options that `simulate`, `truth` and the benchmarks share.
inline void add_world_options(CLI::App& app, simulation::WorldChoice& world) {
  app.add_option("--scenario", world.scenario,
                 "A scenario file, or the name of one that comes with the program");
  const auto set_links = [&world](const std::string& name) {
    world.links = name == "field" ? simulation::Links::field : simulation::Links::lab;
  };
  app.add_option_function<std::string>("--links", set_links,
                                       "Link delays: lab (up to 20 ms) or field (80 ms)")
      ->check(CLI::IsMember({"lab", "field"}));
  add_time_option(app, "--start", world.start, "When the scenario's times count from");
  add_grid_options(app, world.grid);
}

}  // namespace meridian::cli
