#pragma once

#include "site/history/branch_settings.hpp"

namespace meridian::site {

// What has become of one network's branches in another. Both must outlive this.
class Succession {
 public:
  struct Heir {
    grid::BranchIndex branch =
        -1;  // In the other network. It is -1 if the branch is gone, or was renumbered.
    bool is_sure = true;
    bool is_turned = false;
  };

  Succession(const grid::Network& before, const grid::Network& after);

  [[nodiscard]] Heir heir_of(grid::BranchIndex index) const;
  // Whether its buses' names, or failing those its impedance, show that the branch has other numbers now.
  [[nodiscard]] bool is_renumbered(grid::BranchIndex index) const;
  // Whether that is so, and that branch of the other network has its former ones.
  [[nodiscard]] bool has_passed_its_numbers_to(grid::BranchIndex index, grid::BranchIndex other) const;

 private:
  const grid::Network& before_;
  const grid::Network& after_;
  grid::Topology old_, new_;
  std::set<std::int32_t> moved_;  // The former numbers of buses whose names show that they have others now.
};

// A RAW file's ids are made of the numbers of nodes and circuits, and an export may number those anew.
// By former id: the new one of each switch, branch or tap whose name, in its place, has passed to another id.
// It is empty if another has taken that id, and its own is gone.
std::map<std::string, std::string> reidentified(const grid::Network& before, const grid::Network& after);

}  // namespace meridian::site
