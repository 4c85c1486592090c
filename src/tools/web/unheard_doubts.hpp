#pragma once

#include <set>

#include "grid/model.hpp"
#include "wire/subscription.hpp"

namespace meridian::web {

// An estimator that has just started can't know what silent stations last said, and so doubts all their
// branches. This tells which of an estimate's doubts no reading of that timestamp is behind.
class UnheardDoubts {
 public:
  // `readers` is count_readers() of that model.
  UnheardDoubts(std::span<const wire::NamedFinding> findings, const grid::Model& model,
                std::vector<int> readers);

  static std::vector<int> count_readers(const grid::Model& model);  // The channels on each branch.

  [[nodiscard]] bool has(const wire::NamedFinding& finding) const;

 private:
  std::set<std::string> names_;  // Of such branches, and of the zero injections at their ends.
};

}  // namespace meridian::web
