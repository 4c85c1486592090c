#pragma once

// Switches and taps outlast the model that they were set on, though a later one may list the same branches
// otherwise.

#include <map>

#include "grid/topology.hpp"
#include "site/actions.hpp"
#include "site/rules.hpp"

namespace meridian::site {

// What a BranchName meant in the model that its author saw.
struct MeantBranch {
  struct Circuit {
    grid::Branch branch;
    std::int32_t from_bus = 0;  // Its number.
  };
  std::vector<Circuit> parallel;  // All that join the two buses. Empty if the name meant nothing.
  std::size_t index = 0;
};

MeantBranch meaning_of(const BranchName& name, const grid::Network& network, const grid::Topology& topology);

// Null unless the action is a switch or tap.
const BranchName* branch_named_by(const Action& action);

// Applies switches and taps to a copy of `base`, in their order. A branch that it lacks is passed over.
class BranchSettings {
 public:
  // Both must outlive it.
  BranchSettings(grid::Network& network, const grid::Network& base)
      : network_(network), base_(base), topology_(base) {}

  // Whether the outcome can depend on what the name meant.
  [[nodiscard]] bool needs_meaning(const Action& setting) const;
  // To the branch that has the name in this model.
  void apply(const Action& setting);
  void apply(const Action& setting, const MeantBranch& meant);

  // A setting that went by its circuit's name, though this model may have given that to another.
  [[nodiscard]] Fault doubt() const;

 private:
  void set(const Action& setting, grid::BranchIndex index, bool is_turned);

  grid::Network& network_;
  const grid::Network& base_;
  grid::Topology topology_;
  std::set<std::string> in_doubt_;
};

}  // namespace meridian::site
