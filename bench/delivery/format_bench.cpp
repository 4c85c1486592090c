// The size of an estimate in each format, the time to encode and decode it, and what rounding does to it.

#include <fmt/format.h>

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>

#include "cli/grid_options.hpp"
#include "estimation/state_estimator.hpp"
#include "estimation/trial.hpp"
#include "grid/case_file.hpp"
#include "wire/estimate_record.hpp"

namespace meridian::bench {
namespace {

constexpr int timestamps = 40;
constexpr Slot scenario_under_way = 600;
constexpr double stiff_pu = 1e-4;  // Below this impedance the floats that subscribers get limit a flow.

// The median over the states, each of which is worked on once, and so from memory.
double median_us(const auto& work) {
  std::vector<double> times;
  for (int index = 0; index < timestamps; ++index) {
    const auto before = std::chrono::steady_clock::now();
    work(index);
    times.push_back(
        std::chrono::duration<double, std::micro>(std::chrono::steady_clock::now() - before).count());
  }
  std::ranges::sort(times);
  return times[times.size() / 2];
}

// The worst on ordinary branches, and on stiff ones.
std::array<double, 2> flow_errors_mva(const grid::Model& model, const estimation::State& state,
                                      const wire::EstimateRecord& kept) {
  std::vector<grid::Branch> solved = model.network.branches;
  for (std::size_t at = 0; at < state.inner_voltages_pu.size(); ++at) {
    grid::Branch& branch = solved[model.tap_changers[at].branch];
    branch =
        grid::with_inner_voltage(branch, state.buses[branch.from].voltage_pu, state.inner_voltages_pu[at]);
  }
  const auto taps = kept.taps.by_branch(solved.size());
  std::array<double, 2> worst{};
  for (std::size_t index = 0; index < solved.size(); ++index) {
    const grid::Branch& branch = model.network.branches[index];
    if (std::isnan(solved[index].tap)) continue;
    const auto flow = [&](const grid::BranchAdmittance& y, const estimation::BusState& from,
                          const estimation::BusState& to) {
      return model.network.base_mva * from.voltage_pu *
             std::conj(y.ff * from.voltage_pu + y.ft * to.voltage_pu);
    };
    const Complex kept_mva =
        flow(taps[index] != nullptr ? admittance_at(branch, *taps[index]) : admittance_of(branch),
             kept.buses.at(branch.from), kept.buses.at(branch.to));
    double& entry = worst[std::abs(branch.impedance_pu) < stiff_pu ? 1 : 0];
    entry = std::fmax(entry, std::abs(kept_mva - flow(admittance_of(solved[index]), state.buses[branch.from],
                                                      state.buses[branch.to])));
  }
  return worst;
}

void run(const grid::ModelPtr& model, const simulation::Scenario& scenario,
         const simulation::GridChoice& truth, std::uint64_t seed) {
  const simulation::World world(
      model, scenario, {.seed = seed, .start = testing::trial_start, .grid = truth.options_for(*model)});
  estimation::StateEstimator estimator(model, {.is_steady = true});
  std::vector<estimation::State> states(timestamps);
  for (int index = 0; index < timestamps; ++index)
    states[index] =
        estimator.estimate(take_snapshot(world, testing::trial_start + scenario_under_way + index).readings);
  const auto loose =
      std::ranges::count_if(states.back().buses, [](const auto& bus) { return bus.loose_bound_pu > 0; });
  fmt::print("{} buses, {} with a loose bound; {} findings\n", model->network.buses.size(), loose,
             states.back().findings.size());
  fmt::print(
      "  taps  bytes a bus, most  µs: encode and digest, on 3 threads  decode  without buses  flow error, "
      "MVA; stiff\n");

  const wire::EstimateEncoder encoder(model);
  std::vector<estimation::State> without_taps = states;
  for (estimation::State& state : without_taps) state.inner_voltages_pu.clear();
  std::vector<double> sizes;
  for (const bool has_taps : {false, true}) {
    const auto& carried = has_taps ? states : without_taps;
    std::vector<Bytes> records(timestamps);
    const auto encode_us = [&](int threads) {
      Team team(threads);
      return median_us([&](int index) {
        records[index] = encoder.encode(
            {}, carried[index], team, [] { return wire::Frequencies{std::vector<wire::AreaFrequency>(16)}; });
        sha256(records[index]);
      });
    };
    const double alone_us = encode_us(1);
    const double team_us = encode_us(3);
    const auto errors = flow_errors_mva(*model, states.back(), wire::decode_estimate(records.back(), *model));
    fmt::print(
        "{:>6}{:19.2f}{:23.0f}{:14.0f}{:8.0f}{:15.0f}{:17.2f}{:7.2f}\n", has_taps ? "with" : "none",
        sizes.emplace_back(std::ranges::max(records, {}, &Bytes::size).size()) / model->network.buses.size(),
        alone_us, team_us, median_us([&](int index) { wire::decode_estimate(records[index], *model); }),
        median_us([&](int index) { wire::decode_without_buses(records[index]); }), errors[0], errors[1]);
  }
  fmt::print("{} tap changers, at {:.2f} bytes each\n", model->tap_changers.size(),
             (sizes[1] - sizes[0]) / model->tap_changers.size());
}

}  // namespace
}  // namespace meridian::bench

int main(int argc, char** argv) {
  using namespace meridian;
  CLI::App app("Measures the formats of an estimate, without a cluster");
  std::filesystem::path scenario;
  std::filesystem::path case_file;
  simulation::GridChoice truth;
  int buses = 11'000;
  std::uint64_t seed = 1;
  app.add_option("scenario", scenario, "None for a quiet grid");
  app.add_option("--grid", case_file, "A case, in place of a generated grid");
  app.add_option("--buses", buses);
  app.add_option("--seed", seed);
  cli::add_grid_options(app, truth);
  CLI11_PARSE(app, argc, argv);
  try {
    bench::run(
        testing::trial_model(
            case_file.empty() ? grid::generate_network(buses, seed) : grid::read_case(case_file), seed),
        scenario.empty() ? simulation::Scenario{} : simulation::read_scenario(scenario), truth, seed);
  } catch (const Error& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
