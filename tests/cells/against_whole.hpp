#pragma once

// Holds cells against the global estimate of the same readings.

#include "cells/cut.hpp"
#include "estimation/cell_estimators.hpp"
#include "estimation/trial.hpp"
#include "grid/power_flow.hpp"
#include "grid/topology.hpp"
#include "simulation/script.hpp"

namespace meridian::testing {

inline grid::ModelPtr cut_model(grid::Model model, int count) {
  cells::cut_into_cells(model.network, count);
  return grid::seal(std::move(model));
}

// Tie lines that aren't transformers, by falling current in the case.
inline std::vector<grid::Branch> ties_of(const grid::Network& network) {
  std::vector<Complex> voltages_pu;
  voltages_pu.reserve(network.buses.size());
  for (const grid::Bus& bus : network.buses) voltages_pu.push_back(bus.voltage_pu);
  std::vector<grid::Branch> ties = network.branches;
  std::erase_if(ties, [&](const grid::Branch& branch) {
    return branch.transformer || network.buses[branch.from].cell == network.buses[branch.to].cell;
  });
  std::ranges::stable_sort(ties, std::greater{}, [&](const grid::Branch& branch) {
    return std::abs(grid::current_into(branch, grid::End::from, voltages_pu));
  });
  return ties;
}

// Its bus's number.
inline int nearest_generator(const grid::Network& network, grid::BusIndex start) {
  const grid::Topology topology(network);
  std::vector<grid::BusIndex> reached{start};
  for (std::size_t next = 0;; ++next) {
    const grid::BusIndex bus = reached.at(next);
    if (network.buses[bus].type == grid::BusType::generator) return network.buses[bus].number;
    for (const grid::BranchEnd& end : topology.ends_at(bus)) {
      if (std::ranges::count(reached, end.far_bus) == 0) reached.push_back(end.far_bus);
    }
  }
}

// Moves a scenario's events that could be anywhere onto a tie line: at first the busiest.
inline simulation::Scenario on_the_border(simulation::Scenario scenario, const grid::Model& model,
                                          int attempt) {
  using enum simulation::What;
  const grid::Branch tie = ties_of(model.network).at(attempt);
  const int from = model.network.buses[tie.from].number;
  for (simulation::Event& event : scenario.events) {
    if (event.selection.near == 0) event.selection.near = from;
    if (event.bus != 0) continue;
    if (event.what == fault) event.bus = from;
    if (event.what == island) event.bus = nearest_generator(model.network, tie.from);
    if (event.what == line_trip && event.branches == 1)
      std::tie(event.bus, event.to_bus, event.circuit) =
          std::tuple{from, model.network.buses[tie.to].number, tie.circuit};
  }
  return scenario;
}

// Not every island can live by itself, so several are tried.
inline std::unique_ptr<simulation::World> world_on_the_border(const grid::ModelPtr& model,
                                                              const std::string& name, std::uint64_t seed,
                                                              const simulation::GridOptions& truth = {}) {
  const simulation::Scenario scenario =
      name == "quiet" ? simulation::Scenario{}
                      : simulation::parse_scenario(simulation::scenario_text(name), name);
  for (int attempt = 0;; ++attempt) {
    try {
      return std::make_unique<simulation::World>(
          model, on_the_border(scenario, *model, attempt),
          simulation::WorldOptions{.seed = seed, .start = trial_start, .grid = truth});
    } catch (const Error&) {
      if (attempt == 15) throw;
    }
  }
}

// The state as a subscriber of every cell would act on it: each measurement has the verdict of the cell that
// owns its bus.
inline estimation::State as_owners_judge(const grid::Model& model, const estimation::JoinedState& joined) {
  estimation::State state{joined.state.buses};
  for (std::size_t i = 0; i < joined.cells.size(); ++i) {
    const estimation::Finding& finding = joined.state.findings[i];
    grid::ChannelIndex channel = -1;
    if (finding.subject == estimation::Subject::channel) channel = finding.index;
    if (finding.subject == estimation::Subject::station)
      channel = model.stations[finding.index].first_channel;
    if (channel < 0 || joined.cells[i] == 0 ||
        joined.cells[i] == model.cells.cell_of_bus(model.channels[channel].bus))
      state.findings.push_back(finding);
  }
  return state;
}

// Over all timestamps so far.
struct Departure {
  std::vector<double> sigmas;  // For each bus with a value in both: the distance, in the global sigmas.
  double sigma_growth = 0;     // The most by which a cell's sigma exceeds the global one, as a ratio.
  int lost = 0;                // Buses with a value in the global estimate alone,
  int gained = 0;              // and the other way round.
  int ties = 0;
  double tie_squares_pu = 0;  // Of tie flows' errors against the truth,
  double global_tie_squares_pu = 0;

  void add(const grid::Model& model, const estimation::State& global,
           const std::vector<estimation::State>& each, const estimation::State& joined,
           const std::vector<Complex>& truth_pu) {
    for (std::size_t bus = 0; bus < global.buses.size(); ++bus) {
      const estimation::BusState& whole = global.buses[bus];
      const estimation::BusState& part = joined.buses[bus];
      lost += has_value(whole) && !has_value(part) ? 1 : 0;
      gained += has_value(part) && !has_value(whole) ? 1 : 0;
      if (!has_value(whole) || !has_value(part)) continue;
      sigmas.push_back(std::abs(part.voltage_pu - whole.voltage_pu) / whole.sigma_pu);
      sigma_growth = std::max(sigma_growth, part.sigma_pu / whole.sigma_pu);
    }
    for (grid::BranchIndex index = 0; index < std::ssize(model.network.branches); ++index) {
      const grid::Branch& branch = model.network.branches[index];
      if (model.cells.cell_of_bus(branch.from) == model.cells.cell_of_bus(branch.to)) continue;
      const CellId cell = model.cells.cell_of_branch(index);
      const auto rows = model.cells.buses_of(cell);
      const auto error_pu = [&](auto voltage_of) {
        const grid::BranchAdmittance y = admittance_of(branch);
        return y.ff * (voltage_of(branch.from) - truth_pu[branch.from]) +
               y.ft * (voltage_of(branch.to) - truth_pu[branch.to]);
      };
      const double own = std::norm(error_pu([&](grid::BusIndex bus) {
        return each[cell - 1].buses[std::ranges::lower_bound(rows, bus) - rows.begin()].voltage_pu;
      }));
      const double whole =
          std::norm(error_pu([&](grid::BusIndex bus) { return global.buses[bus].voltage_pu; }));
      if (std::isnan(own + whole)) continue;
      ++ties;
      tie_squares_pu += own;
      global_tie_squares_pu += whole;
    }
  }

  double quantile(double share) {
    if (sigmas.empty()) return 0;
    const auto place =
        sigmas.begin() + static_cast<std::ptrdiff_t>(share * static_cast<double>(sigmas.size() - 1));
    std::ranges::nth_element(sigmas, place);
    return *place;
  }

 private:
  static bool has_value(const estimation::BusState& bus) {
    return bus.status != estimation::BusStatus::unobservable;
  }
};

// Runs both from a third of a second before `from_s`, on two slots in five as a replica sees them, and calls
// `score(slot, snapshot, global, cells)` for those from `from_s` on.
inline Departure compare_with_whole(const grid::ModelPtr& cut, const simulation::World& world, double from_s,
                                    double seconds, const auto& score) {
  estimation::StateEstimator whole(cut, {});
  estimation::CellEstimators cells(cut, {});
  Departure departure;
  const Slot first = trial_start + std::lround(from_s * 60);
  for (Slot slot = first - 20; slot < first + std::lround(seconds * 60); ++slot) {
    if (slot % 5 >= 2) continue;
    const simulation::Snapshot snapshot = take_snapshot(world, slot);
    const estimation::State global = whole.estimate(snapshot.readings);
    const std::vector<estimation::State> each = cells.estimate_each(snapshot.readings);
    if (slot < first) continue;
    const estimation::State joined = as_owners_judge(*cut, cells.join(each));
    departure.add(*cut, global, each, joined, snapshot.voltages_pu);
    score(slot, snapshot, global, joined);
  }
  return departure;
}

}  // namespace meridian::testing
