#pragma once

#include <memory>
#include <span>
#include <vector>

#include "base/team.hpp"
#include "solver/pattern.hpp"
#include "solver/vectors.hpp"

namespace meridian::solver {

// A = L·D·Lᴴ without pivoting, and A's inverse on the pattern of L, one task at a time. Each step is for a
// sweep up the stages or for one down, so that a caller can put several steps into one sweep.
//
// The matrix ends up holding the multipliers -L, so that every update is a sum. A head's `diagonal` is the
// diagonal entry and the column's scale: assembly adds the same to both, and elimination changes only the
// first, in the end to 1/D. A negative scale marks a column whose pivot is negative.
class Factor {
 public:
  Factor(std::shared_ptr<const Pattern> pattern, VectorWidth width);

  [[nodiscard]] const Pattern& pattern() const { return pattern_; }
  [[nodiscard]] Pair* matrix() { return matrix_.data(); }
  [[nodiscard]] Head* heads() { return heads_.data(); }
  [[nodiscard]] const Pair* inverse() const { return inverse_.data(); }
  // By slot: the inverse's diagonal entry, twice, and the solution.
  [[nodiscard]] Head* results() { return results_.data(); }

  template <class Step>
  void sweep_up(Team& team, const Step& step) const {
    const std::vector<int>& starts = pattern_.stage_starts;
    for (std::size_t stage = 1; stage < starts.size(); ++stage)
      team.run(starts[stage] - starts[stage - 1], [&](int index) { step(starts[stage - 1] + index); });
  }
  // A team starts with the largest tasks. A thread alone goes back the way it came, through what is still in
  // its caches.
  template <class Step>
  void sweep_down(Team& team, const Step& step) const {
    const std::vector<int>& starts = pattern_.stage_starts;
    for (std::size_t stage = starts.size() - 1; stage > 0; --stage) {
      team.run(starts[stage] - starts[stage - 1], [&](int index) {
        step(team.threads() > 1 ? starts[stage - 1] + index : starts[stage] - 1 - index);
      });
    }
  }

  // Up. Between starting and finishing, the caller adds the task's share of A and of the right-hand side, or
  // of a further vector.
  void start_matrix(int task);
  void finish_matrix(int task);
  void start_vector(int task, Head* vector) const;
  void finish_vector(int task, Head* vector) const;

  // Down. Afterwards the task's part of the vector, which may be heads(), is solved, ghosts included.
  void substitute_back(int task, Head* vector) const;
  // Down. The same for results() and inverse().
  void invert(int task);
  // Exchanges those two with a second pair.
  void swap_results();

  [[nodiscard]] Complex inverse_entry(Node a, Node b) const;
  // The inverse among any nodes, row by row.
  void inverse_block(std::span<const Node> nodes, std::span<Complex> block) const;
  // gᴴ·A⁻¹·g, for a vector g with these entries.
  [[nodiscard]] double inverse_along(std::span<const std::pair<Node, Complex>> entries) const;

 private:
  struct Source {
    Node node;
    int vector;
    Pair value;
  };

  void inverse_among(std::span<const Source> sources, int count, std::span<Complex> block) const;
  template <bool Down, int Unrolled, class OnFour, class OnBlock>
  void for_each_block(int task, const OnFour& on_four, const OnBlock& on_block) const;

  std::shared_ptr<const Pattern> shared_pattern_;
  const Pattern& pattern_;
  VectorWidth width_;
  Stream<Pair> matrix_;
  Stream<Head> heads_;
  Stream<Pair> inverse_;
  Stream<Head> results_;
  Stream<Pair> other_inverse_;
  Stream<Head> other_results_;
};

}  // namespace meridian::solver
