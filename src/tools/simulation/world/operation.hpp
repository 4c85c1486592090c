#pragma once

// How a grid in operation differs from its case: other loads, another dispatch, and taps, phase shifters and
// shunts that stand elsewhere and go on moving. Nothing leaves the range that the model gives it.

#include "grid/model.hpp"
#include "simulation/world/dice.hpp"

namespace meridian::simulation {

// The equipment that moves in steps. Where it stands is a pure function of the dice and the time.
class Controls {
 public:
  Controls(const grid::Model& model, Dice dice);

  // Puts each some steps from where `network` has it. A `share` under 1 moves them less.
  void displace(grid::Network& network, double share) const;
  // Moves each up to two steps from where `network` has it. Each takes a step every few minutes.
  void step(grid::Network& network, double time_s) const;

 private:
  enum class Kind : std::uint8_t { tap, shift, shunt };
  struct Control {
    Kind kind{};
    std::int32_t index = 0;  // Of its branch or bus.
    grid::Range range;
    double step = 0;       // Negative for a transformer that is listed from its other end.
    double steps_max = 0;  // Each way.
    Dice dice;             // The same for transformers in parallel, which move together.

    void move(grid::Network& network, double steps) const;
  };

  void add_transformers(const grid::Model& model, Dice dice);
  void add_shunts(const grid::Network& network, Dice dice);

  std::vector<Control> controls_;
};

// The case's grid at another hour, with its power flow's solution as its stored voltages. A case that is near
// the limit of its loading departs less from itself, or not at all.
grid::Network at_another_hour(const grid::Network& network, const Controls& controls, Dice dice);

}  // namespace meridian::simulation
