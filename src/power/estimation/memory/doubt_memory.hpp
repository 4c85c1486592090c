#pragma once

#include <map>

#include "base/time.hpp"
#include "estimation/readings.hpp"

namespace meridian::estimation {

// Remembers which branches estimates have in doubt, for solvers that didn't see an unmetered one lose its
// flow: those of corrections, of a new model, and of a replica that has just started. The estimates may be
// anyone's, of any version and model, and in any order.
class DoubtMemory {
 public:
  void learn(const grid::Model& model, Instant time, std::span<const Finding> findings);
  // Fills in `doubted` and `doubted_alone`.
  void recall(const grid::Model& model, Instant time, Remembered& remembered);

 private:
  using Name = std::tuple<std::int32_t, std::int32_t, std::string>;  // Bus numbers and circuit.
  struct Entry {
    Instant since, last_seen;
    grid::BranchIndex branch = 0;    // Where it was last found.
    Instant until = Instant::max();  // When an estimate first left it out, with nothing named beside it.
    Instant began = since;           // The last time.
    bool is_alone = true;            // It didn't begin with an open branch at either end.
  };

  static Name name_of(const grid::Network& network, grid::BranchIndex branch);
  static bool find(const grid::Network& network, const Name& name, Entry& entry);

  std::map<Name, Entry> entries_;
};

}  // namespace meridian::estimation
