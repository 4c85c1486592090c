#pragma once

// Switches and taps outlast the model that they were set on, though a later one may list the same branches
// otherwise.

#include <functional>
#include <map>

#include "grid/switching.hpp"
#include "grid/topology.hpp"
#include "site/history/actions.hpp"
#include "site/rules.hpp"

namespace meridian::site {

struct Circuit {
  grid::Branch branch;
  std::int32_t from_bus = 0;  // Its number, or 0 for a star.
  std::string star;           // The grid::unit_of its star, if it is a three-winding transformer's.
  grid::BranchIndex index = 0;
};
using Circuits = std::vector<Circuit>;  // All that join two buses, in the order of the case.

inline bool is_alike(const grid::Branch& one, const grid::Branch& other) {
  return one.impedance_pu == other.impedance_pu && one.charging_pu == other.charging_pu;
}

// Stars are numbered in the order of the file, and anew when one comes or goes. So the bus of the unit `star`
// stands for that end of `name`.
Circuits circuits_of(const BranchName& name, const std::string& star, const grid::Network& network,
                     const grid::Topology& topology);

// The circuit that a BranchName meant in the model that its author saw, on its way through later ones.
class MeantBranch {
 public:
  // Nothing if the name fits no one circuit.
  static std::optional<MeantBranch> find(const BranchName& name, Circuits parallel);
  // The same for a setting of before release 0.3, which went by its name up to the last model of that time.
  // If that fits several there, it has lapsed for good. If none, it is back only among the circuits of
  // `when_set`.
  static MeantBranch find_older(const BranchName& name, Circuits at_upgrade,
                                const std::function<Circuits()>& when_set);

  [[nodiscard]] bool has_lapsed() const { return first_.empty(); }
  [[nodiscard]] std::string star() const { return has_lapsed() ? "" : first_[first_index_].star; }

  // Whether these are the circuits that it was set among, so that the models between don't matter.
  [[nodiscard]] bool was_set_among(const Circuits& circuits) const;
  // To the next model. A circuit that has gone comes back only as it was, as at a rollback.
  void follow(Circuits next);

  [[nodiscard]] std::optional<std::size_t> position() const {
    return is_gone_ ? std::nullopt : std::optional(index_);
  }
  [[nodiscard]] bool is_turned() const { return parallel_[index_].from_bus != first_[first_index_].from_bus; }
  // These two are of the latest step. There is no name if it was gone before that, as another may have it.
  [[nodiscard]] bool is_sure() const { return is_sure_; }
  [[nodiscard]] const std::string& name_before() const { return name_before_; }

 private:
  Circuits parallel_;  // In the last model that had it.
  Circuits former_;    // Others that it has been beside, and that have left since.
  std::size_t index_ = 0;
  Circuits first_;
  std::size_t first_index_ = 0;
  bool is_gone_ = false;
  bool awaits_its_model_ = false;
  bool is_sure_ = true;
  std::string name_before_;
};

// Null unless the action is a switch or tap.
const BranchName* branch_named_by(const Action& action);

bool is_release(const Action& setting);

// Applies switches and taps to a copy of `base`, in their order. A branch that it lacks is passed over.
class BranchSettings {
 public:
  // Both must outlive it.
  BranchSettings(grid::Network& network, const grid::Network& base)
      : network_(network), base_(base), topology_(base) {}

  [[nodiscard]] Circuits circuits_for(const BranchName& name, const std::string& star) const {
    return circuits_of(name, star, base_, topology_);
  }
  // To the branch that has the name in this model.
  void apply(const Action& setting);
  // `meant` has been followed to this model.
  void apply(const Action& setting, const MeantBranch& meant);

  // A setting that went by its circuit's name, though this model may have given that to another.
  [[nodiscard]] Fault doubt() const;
  // A setting whose circuit `next` lacks, while one of its ends has a new neighbour there. That may be the
  // same line with a bus put into it, or with a bus of another number.
  [[nodiscard]] Fault doubt_of_rerouting(const grid::Network& next) const;
  // In words, those that are set just as the model has them. They differ from nothing, but bind later models.
  [[nodiscard]] std::vector<std::string> idle() const;
  [[nodiscard]] std::vector<grid::Position> positions() const;  // Of all that are set.

 private:
  void set(const Action& setting, grid::BranchIndex index, bool is_turned);

  grid::Network& network_;
  const grid::Network& base_;
  grid::Topology topology_;
  std::set<std::string> in_doubt_;
  std::set<grid::BranchIndex> switched_, tapped_;
};

}  // namespace meridian::site
