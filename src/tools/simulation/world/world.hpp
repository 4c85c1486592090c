#pragma once

#include <memory>
#include <optional>

#include "simulation/world/grid_truth.hpp"

namespace meridian::simulation {

struct WorldOptions {
  std::uint64_t seed = 1;
  SlotRate rate;
  Slot start = 0;            // The scenario's times count from here.
  Links links = Links::lab;  // Unless the scenario says.
  GridOptions grid;
};

// What a station puts into one frame.
struct Report {
  Slot stamp = 0;
  std::vector<Complex> values_pu;  // For each of its channels,
  std::vector<bool> closed;        // and for each of its breakers, in the model's order.
  double hz = 0;
  double hz_per_s = 0;
  bool forged = false;
  bool faulty = false;  // An honest station's sensor or clock is off.
};

// How far a reading is from what a sound, honest station would have sent, in the channel's sigmas.
inline double shift_sigmas(const grid::Channel& channel, Complex sent_pu, Complex sound_pu) {
  return std::abs(sent_pu - sound_pu) / std::hypot(channel.sigma_pu, channel.sigma_rel * std::abs(sound_pu));
}

// Everything that the simulator knows, as a pure function of the model, seed, scenario and slot. So any
// share of the stations can run anywhere, and a checker can work out again what was true and what was sent.
// Const members may be called from many threads. A copy shares what was costly to work out.
class World {
 public:
  // Both throw Error if an event doesn't fit the model, or the power flow has no solution.
  World(grid::ModelPtr model, const Scenario& scenario, const WorldOptions& options);
  // Adds events whose times count from `start`. Earlier slots stay as they were.
  void add(const std::vector<Event>& events, Slot start);
  // An event of the grid's whose choices the caller has made.
  void add(const Plot& plot) { grid_.add(plots_.emplace_back(std::make_shared<Plot>(plot))); }

  [[nodiscard]] const grid::Model& model() const { return *model_; }
  [[nodiscard]] SlotRate rate() const { return rate_; }
  [[nodiscard]] const std::vector<std::shared_ptr<const Plot>>& plots() const { return plots_; }
  [[nodiscard]] const std::vector<grid::BreakerIndex>& breakers_of(grid::StationIndex station) const {
    return breakers_[station];
  }
  // The first such event that touches the station at this slot, or null.
  [[nodiscard]] const Plot* find(What what, grid::StationIndex station, Slot slot) const;

  [[nodiscard]] Moment at(Slot slot) const { return grid_.at(slot); }
  // Works out the steps that taps take in the two seconds from `slot`, so that no frame has to wait for that.
  void prepare(Slot slot) const;

  // Whether the station makes a frame for this slot: it is due, and not silent.
  [[nodiscard]] bool reports(grid::StationIndex station, Slot slot) const;
  // The truth plus noise: what a sound, honest station would report.
  void measure(const Moment& moment, grid::StationIndex station, Report& report) const;
  // What leaves the station, after bad sensors and forgers.
  void report(const Moment& moment, grid::StationIndex station, Report& report) const;
  // Adds `scale` times an event's bend, as far as its ramp has come.
  void bend(const Plot& plot, const Moment& moment, grid::StationIndex station, double scale,
            Report& report) const;

  // From a slot's time until its frame is put on a path. Paths count from 0.
  [[nodiscard]] Duration delay(grid::StationIndex station, int path, Slot slot) const;
  [[nodiscard]] bool link_up(grid::StationIndex station, int path, Slot slot) const;

 private:
  void sense(const Moment& moment, grid::StationIndex station, Report& report) const;
  void distort(const Plot& plot, const Moment& moment, grid::StationIndex station, Report& report) const;
  [[nodiscard]] Slot replayed_slot(const Plot& plot, Slot slot) const;
  [[nodiscard]] double seconds_into(const Plot& plot, Slot slot) const;

  grid::ModelPtr model_;
  SlotRate rate_;
  Links links_;
  Dice dice_;
  GridTruth grid_;
  std::vector<std::shared_ptr<const Plot>> plots_;
  std::vector<std::vector<const Plot*>> plots_of_;         // By station.
  std::vector<std::vector<grid::BreakerIndex>> breakers_;  // By station.
};

using WorldPtr = std::shared_ptr<const World>;

}  // namespace meridian::simulation
