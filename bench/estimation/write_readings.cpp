// Writes a site's simulated readings as CSV on standard output, to time `meridian estimate` on.

#include <fmt/compile.h>

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <deque>
#include <future>

#include "cli/grid_options.hpp"
#include "estimation/trial.hpp"
#include "grid/case_file.hpp"
#include "grid/model_tables.hpp"

namespace meridian::bench {
namespace {

constexpr std::size_t timestamps_ahead = 4;

std::string rows_at(const simulation::World& world, Slot slot) {
  const grid::Model& model = world.model();
  const estimation::Readings readings = take_snapshot(world, slot).readings;
  const std::string time = format_time(readings.time);
  fmt::memory_buffer rows;
  for (std::size_t index = 0; index < model.channels.size(); ++index) {
    const grid::Channel& channel = model.channels[index];
    const Complex value = readings.values_pu[index];
    fmt::format_to(fmt::appender(rows), FMT_COMPILE("{},{},{},{},{}\n"), time,
                   model.stations[channel.station].id, channel.name, static_cast<float>(std::abs(value)),
                   static_cast<float>(to_degrees(std::arg(value))));
  }
  for (std::size_t index = 0; index < model.breakers.size(); ++index) {
    const grid::Breaker& breaker = model.breakers[index];
    const bool closed = readings.breakers[index] == estimation::BreakerReading::closed;
    fmt::format_to(fmt::appender(rows), FMT_COMPILE("{},{},{},{},\n"), time,
                   model.stations[breaker.station].id, breaker.bit_name,
                   closed == breaker.closed_when ? 1 : 0);
  }
  return fmt::to_string(rows);
}

void write_readings(const std::filesystem::path& site, const simulation::GridChoice& truth, int timestamps) {
  const grid::ModelPtr model =
      grid::seal(grid::read_model(grid::read_case(site / "grid.m"),
                                  {site / "stations.csv", site / "channels.csv", site / "breakers.csv"}));
  const simulation::World world(model, {},
                                {.start = testing::trial_start, .grid = truth.options_for(*model)});
  std::puts("time,station,channel,magnitude,angle");
  std::deque<std::future<std::string>> pending;
  for (int next = 0; next < timestamps || !pending.empty(); pending.pop_front()) {
    for (; next < timestamps && pending.size() < timestamps_ahead; ++next)
      pending.push_back(
          std::async(std::launch::async, rows_at, std::cref(world), testing::trial_start + next));
    std::fputs(pending.front().get().c_str(), stdout);
  }
}

}  // namespace
}  // namespace meridian::bench

int main(int argc, char** argv) {
  std::filesystem::path site;
  int timestamps = 3600;
  meridian::simulation::GridChoice truth;
  CLI::App app("Writes a site's simulated readings, breaker bits included, as CSV");
  app.add_option("site", site, "A folder that `meridian init` made")->required();
  app.add_option("--timestamps", timestamps)->capture_default_str();
  meridian::cli::add_grid_options(app, truth);
  CLI11_PARSE(app, argc, argv);
  try {
    meridian::bench::write_readings(site, truth, timestamps);
  } catch (const meridian::Error& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
