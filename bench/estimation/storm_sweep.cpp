// Counts the wrong values of a scenario as a cell's five solvers meet it, over grids and start times.

#include "estimation/storm_sweep.hpp"

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>

#include "grid/case_file.hpp"

namespace meridian::bench {
namespace {

struct Options {
  std::string scenario = "storm";
  std::filesystem::path grid;
  int buses = 11'000;
  int seeds = 1;
  testing::StormOptions storm;
  std::vector<grid::BusIndex> watched;
};

// With each channel that sees it: how far that is from a sound one, and what was found of it.
void print_bus(const grid::Model& model, grid::BusIndex index, Slot frame, const simulation::Snapshot& truth,
               const estimation::State& state) {
  const estimation::BusState& bus = state.buses.at(index);
  fmt::print("frame {}: bus {} {}, {:.4f} off, sigma {:.4f};", frame, index, to_string(bus.status),
             std::abs(bus.voltage_pu - truth.voltages_pu[index]), bus.sigma_pu);
  for (grid::ChannelIndex at = 0; at < std::ssize(model.channels); ++at) {
    const grid::Channel& channel = model.channels[at];
    const grid::Branch* branch = channel.branch < 0 ? nullptr : &model.network.branches[channel.branch];
    if (branch != nullptr ? branch->from != index && branch->to != index : channel.bus != index) continue;
    fmt::print(" [{}{} {} at {}: {:.0f} sigmas", model.stations[channel.station].is_signed() ? "signed " : "",
               channel.station, branch != nullptr ? fmt::format("I{}-{}", branch->from, branch->to) : "V",
               channel.bus, truth.shift_sigmas[at]);
    for (const estimation::Finding& finding : state.findings) {
      if ((finding.subject == estimation::Subject::channel && finding.index == at) ||
          (finding.subject == estimation::Subject::station && finding.index == channel.station))
        fmt::print(", {} {}", to_string(finding.verdict), to_string(finding.reason));
    }
    fmt::print("]");
  }
  fmt::print("\n");
}

constexpr std::string_view row = "{:>6} {:>10} {:>6} {:>15} {:>13} {:>14}\n";

void print_row(const std::string& name, const testing::StormScore& score) {
  for (const std::string& line : score.listed) fmt::print("  {}\n", line);
  fmt::print(
      row, name, score.estimates, score.wrong, score.outside, fmt::format("{:.1f}", score.worst_sigmas),
      fmt::format("{:.3f}%", 100.0 * static_cast<double>(score.wide) / static_cast<double>(score.values)));
  std::fflush(stdout);
}

void run(const Options& options) {
  const simulation::Scenario scenario =
      simulation::parse_scenario(simulation::scenario_text(options.scenario), options.scenario);
  fmt::print(row, "seed", "estimates", "wrong", "outside bounds", "worst sigmas", "over 0.005 pu");
  testing::StormScore total;
  for (testing::StormOptions one = options.storm; one.seed < options.storm.seed + options.seeds; ++one.seed) {
    const grid::ModelPtr model =
        testing::trial_model(options.grid.empty() ? grid::generate_network(options.buses, one.seed)
                                                  : grid::read_case(options.grid),
                             one.seed);
    const testing::StormScore score =
        testing::StormSweep(model, scenario, one).run([&](Slot frame, const auto& truth, const auto& state) {
          for (const grid::BusIndex bus : options.watched) print_bus(*model, bus, frame, truth, state);
        });
    print_row(std::to_string(one.seed), score);
    total.add(score);
  }
  print_row("all", total);
}

}  // namespace
}  // namespace meridian::bench

int main(int argc, char** argv) {
  meridian::bench::Options options;
  CLI::App app("Counts the wrong values of a scenario with five solvers in turn, without a cluster");
  app.add_option("scenario", options.scenario, "A name or a file")->capture_default_str();
  app.add_option("--grid", options.grid, "A case, in place of a generated grid");
  app.add_option("--buses", options.buses)->capture_default_str();
  app.add_option("--seed", options.storm.seed);
  app.add_option("--seeds", options.seeds, "How many, from --seed on")->check(CLI::Range(1, 10'000));
  app.add_option("--start-slot", options.storm.start, "By default each seed draws its own");
  app.add_option("--calm", options.storm.calm_s, "Seconds before the scenario")->capture_default_str();
  app.add_option("--seconds", options.storm.seconds)->capture_default_str();
  app.add_option("--every", options.storm.every, "Solve one timestamp in so many; no multiple of five")
      ->check(CLI::Range(1, 600));
  app.add_option("--troubled", options.storm.troubled_share,
                 "Share of timestamps that are skipped, and as many taken over, hurried and late")
      ->check(CLI::Range(0.0, 0.9))
      ->capture_default_str();
  app.add_option("--list-from", options.storm.listed_sigmas, "List values that are over so many sigmas off")
      ->capture_default_str();
  app.add_option("--watch", options.watched, "Print these buses and their channels at each timestamp");
  CLI11_PARSE(app, argc, argv);
  try {
    meridian::bench::run(options);
  } catch (const std::runtime_error& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
