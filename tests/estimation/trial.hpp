#pragma once

#include <array>

#include "estimation/state_estimator.hpp"
#include "grid/generator.hpp"
#include "grid/placement.hpp"
#include "simulation/world/snapshot.hpp"

// Scores estimates against a simulated world, with no cluster in between.
namespace meridian::testing {

constexpr Slot trial_start = 1'800'000'000LL * 60;
// So that all the bounds are there to be tested from the first timestamp on.
constexpr estimation::EstimatorOptions steady{.is_steady = true};

inline grid::ModelPtr trial_model(grid::Network network, std::uint64_t seed,
                                  grid::PlacementOptions placement = {}) {
  placement.seed = seed;
  grid::Model model = grid::place_stations(std::move(network), placement);
  std::vector<std::string> concentrators(
      grid::concentrator_count_for(static_cast<int>(model.stations.size())));
  for (std::size_t i = 0; i < concentrators.size(); ++i)
    concentrators[i] = "concentrator-" + std::to_string(i + 1);
  grid::assign_concentrators(model, concentrators, seed);
  return grid::seal(std::move(model));
}

// Sums over timestamps.
struct Score {
  static constexpr double wrong_pu = 0.01;  // And more than six of its sigmas.

  int timestamps = 0;
  std::array<int, 5> buses{};  // By BusStatus.
  std::array<int, 5> wrong{};
  int live_lost = 0;      // Unobservable or contested, and not dead.
  int far_checked = 0;    // Checked, and off by 0.02 pu.
  int outside_bound = 0;  // Anchored ones only: a contested bound rests on something flagged.
  int contested_outside = 0;
  int beyond_six_sigmas = 0;

  int bad_channels = 0;  // Forged or faulty. A faulty one counts only if it is five sigmas off.
  int bad_named = 0;
  int honest_channels = 0;
  int honest_excluded = 0;
  int honest_flagged = 0;
  int model_findings = 0;  // Branches and zero injections.
  int alarms = 0;          // On concentrators.

  [[nodiscard]] int count(estimation::BusStatus status) const { return buses.at(static_cast<int>(status)); }
  [[nodiscard]] int wrong_with(estimation::BusStatus status) const {
    return wrong.at(static_cast<int>(status));
  }

  void add(const grid::Model& model, const simulation::Snapshot& truth, const estimation::State& state) {
    ++timestamps;
    add_buses(truth, state);
    add_findings(model, truth, state);
  }

 private:
  void add_buses(const simulation::Snapshot& truth, const estimation::State& state) {
    using enum estimation::BusStatus;
    for (std::size_t index = 0; index < state.buses.size(); ++index) {
      const estimation::BusState& bus = state.buses[index];
      ++buses.at(static_cast<int>(bus.status));
      live_lost += bus.status >= contested && truth.voltages_pu[index] != 0.0 ? 1 : 0;
      if (bus.status == unobservable) continue;
      const double error = std::abs(bus.voltage_pu - truth.voltages_pu[index]);

      beyond_six_sigmas += error > 6 * bus.sigma_pu ? 1 : 0;
      wrong.at(static_cast<int>(bus.status)) += error > wrong_pu && error > 6 * bus.sigma_pu ? 1 : 0;
      far_checked += bus.status == checked && error > 0.02 ? 1 : 0;
      (bus.status == anchored ? outside_bound : contested_outside) += error > bus.bound_pu ? 1 : 0;
    }
  }

  void add_findings(const grid::Model& model, const simulation::Snapshot& truth,
                    const estimation::State& state) {
    using namespace estimation;
    std::vector<const Finding*> named(model.channels.size());
    for (const Finding& finding : state.findings) {
      if (finding.subject == Subject::station) {
        const grid::Station& station = model.stations[finding.index];
        std::fill_n(named.begin() + station.first_channel, station.channel_count, &finding);
      } else if (finding.subject == Subject::channel) {
        named[finding.index] = &finding;
      } else {
        ++(finding.subject == Subject::concentrator ? alarms : model_findings);
      }
    }
    for (std::size_t channel = 0; channel < named.size(); ++channel) {
      const Finding* finding = named[channel];
      if (finding != nullptr && finding->verdict == Verdict::missing) continue;
      const simulation::Honesty honesty = truth.honesty[model.channels[channel].station];
      if (honesty == simulation::Honesty::forged || truth.shift_sigmas[channel] > 5) {
        ++bad_channels;
        bad_named += finding != nullptr ? 1 : 0;
        continue;
      }
      ++honest_channels;
      if (finding != nullptr) ++(finding->verdict == Verdict::excluded ? honest_excluded : honest_flagged);
    }
  }
};

}  // namespace meridian::testing
