#pragma once

#include "grid/formats/cgmes/solution.hpp"

namespace meridian::grid::cgmes {

constexpr int steps_max = 1000;  // Of a tap changer or a shunt.

struct Winding {
  const Object* end = nullptr;  // A PowerTransformerEnd, or null for the star of a three-winding unit.
  double base_kv = 1;           // Of its node.
};

struct Transformer {
  Branch branch;          // Without its ends.
  std::vector<Tap> taps;  // Without their branch.
};

// As in IEC 61970-301, each winding has its tap changers at its terminal, and its impedance behind them.
class Transformers {
 public:
  Transformers(const Objects& all, double base_mva, SolvedZeros& zeros);

  [[nodiscard]] ObjectList ends_of(const Object& unit) const;  // By their numbers.
  [[nodiscard]] Transformer between(Winding from, Winding to) const;

 private:
  struct Effect;
  struct Changer;

  [[nodiscard]] Changer read_changer(const Object& changer, double reactance_ohms) const;
  [[nodiscard]] bool read_table(const Object& changer, Steps<Effect>& steps) const;
  static void apply_formulas(const Object& changer, double reactance_ohms, Steps<Effect>& steps);

  double base_mva_;
  SolvedZeros& zeros_;
  Backlinks ends_, ratio_changers_, phase_changers_, ratio_points_, phase_points_, solved_steps_;
};

}  // namespace meridian::grid::cgmes
