#pragma once

#include <functional>

#include "estimation/readings.hpp"
#include "simulation/world/world.hpp"

namespace meridian::simulation {

// From best to worst.
enum class Honesty : std::uint8_t { honest, faulty, forged };

// One slot of a world as an estimator would get it, with the answers, and with no cluster in between.
struct Snapshot {
  estimation::Readings readings;
  std::vector<Complex> voltages_pu;  // The truth; 0 where a bus is dead.
  // By station: the worst of the copies that arrived. A forger's frame is forged as a whole.
  std::vector<Honesty> honesty;
  // By channel: how far the worst copy is from what a sound, honest station would have sent.
  std::vector<double> shift_sigmas;
};

// The id that a snapshot gives a concentrator: its place among the model's sorted names, from 1.
NodeId snapshot_id_of(const grid::Model& model, std::string_view concentrator);

// Whether the copy of a station's frame that this concentrator passed on fails to reach the estimator.
using IsLost = std::function<bool(grid::StationIndex, NodeId)>;

// Takes the frames that are sent within `wait` of the slot's time.
Snapshot take_snapshot(const World& world, Slot slot, Duration wait = 20ms, const IsLost& is_lost = {});

}  // namespace meridian::simulation
