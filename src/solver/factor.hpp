#pragma once

#include <span>
#include <vector>

#include "base/team.hpp"
#include "solver/pattern.hpp"
#include "solver/vectors.hpp"

namespace meridian::solver {

// A = L·D·Lᴴ without pivoting, and A's inverse on the pattern of L, one task at a time. Each step is for a
// sweep up the stages or for one down, so that a caller can put several steps into one sweep.
//
// The imaginary part of a diagonal entry is the column's scale: assembly adds the same to both parts, and
// elimination changes only the real one. A negative scale marks a column whose pivot is negative.
class Factor {
 public:
  Factor(Pattern pattern, VectorWidth width);

  [[nodiscard]] const Pattern& pattern() const { return pattern_; }
  [[nodiscard]] Pair* matrix() { return matrix_.data(); }
  [[nodiscard]] const Pair* matrix() const { return matrix_.data(); }
  [[nodiscard]] const Pair* inverse() const { return inverse_.data(); }

  template <class Step>
  void sweep_up(Team& team, const Step& step) const {
    for (std::size_t stage = 0; stage + 1 < pattern_.stage_starts.size(); ++stage)
      run_stage(team, stage, step);
  }
  template <class Step>
  void sweep_down(Team& team, const Step& step) const {
    for (std::size_t stage = pattern_.stage_starts.size() - 1; stage-- > 0;) run_stage(team, stage, step);
  }

  // Up. Between starting and finishing, the caller adds the task's share of A, or of the right-hand side.
  void start_matrix(int task);
  void finish_matrix(int task, Pair* by_slot);  // Finishes a vector too.
  void start_vector(int task, Pair* by_slot) const;
  void finish_vector(int task, Pair* by_slot) const;

  // Down. Afterwards the task's slots hold the solution, and its entries the inverse, ghosts included.
  void substitute_back(int task, Pair* by_slot) const;
  void invert(int task);

  // The inverse among any nodes, row by row.
  void inverse_block(std::span<const Node> nodes, std::span<Complex> block) const;

 private:
  template <class Step>
  void run_stage(Team& team, std::size_t stage, const Step& step) const {
    const int first = pattern_.stage_starts[stage];
    team.run(pattern_.stage_starts[stage + 1] - first, [&](int index) { step(first + index); });
  }

  Pattern pattern_;
  VectorWidth width_;
  std::vector<Pair> matrix_;
  std::vector<Pair> inverse_;
};

}  // namespace meridian::solver
