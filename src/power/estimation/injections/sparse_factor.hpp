#pragma once

#include <span>
#include <vector>

#include "base/units.hpp"
#include "solver/memory.hpp"

namespace meridian::estimation {

// A = L·D·U for a complex matrix with a symmetric pattern, made a row at a time. Nothing is analysed
// beforehand, so the pattern may differ every time, which the solver's own factor doesn't allow. Rows are
// never exchanged: that suits an admittance or a normal matrix. A zero pivot gives NaN, in its own island
// alone.
class SparseFactor {
 public:
  using Index = std::int32_t;

  // Unknowns that get no row keep, in solve(), the value that they are given.
  void start(Index size);

  // To add a row, give its entries and then finish it. Entries for one place add up.
  void add_known(Index row, Index known, Complex entry);
  void add_earlier(Index row, Index earlier, Complex in_row, Complex in_column);
  void finish_row(Index row, Complex diagonal);

  // Starts to fetch what solve() and spread() go through. A small factor's lists end before the processor has
  // noticed that they are read in order.
  [[gnu::always_inline]] void fetch() const {
    exact_.fetch();
    worst_.fetch();
  }
  // Replaces right-hand sides with the solution.
  void solve(std::span<Complex> values) const { exact_.apply(values); }

  // The inverse's diagonal, for a Hermitian matrix with a row for every unknown. Those are the variances, if
  // it is a normal matrix.
  [[nodiscard]] std::vector<double> inverse_diagonal() const;

  // After the last row, and before spread().
  void take_moduli();
  // As solve(), for the sizes of changes: if no value changes by more than this, no unknown changes by more
  // than the result. It counts on no cancellation, which in a grid loses little: every branch's impedance has
  // much the same angle.
  void spread(std::span<double> sizes) const { worst_.apply(sizes); }

  // Two neighbours' values that change by these, times one unknown factor of size 1 or less.
  struct Couple {
    Index earlier, later;
    Complex at_earlier, at_later;
  };
  // The same, with couples on top. Those do cancel, as the currents at the two ends of a branch do.
  void spread(std::span<double> sizes, std::span<const Couple> couples) const;

 private:
  // values[target] -= factor · values[source]
  template <class Number>
  struct Step {
    Index target, source;
    Number factor;
  };
  template <class Number>
  struct Substitution {
    std::vector<Step<Number>> forward;
    std::vector<std::pair<Index, Number>> inverse_pivots;
    std::vector<Step<Number>> backward;  // To be taken from the last to the first.

    [[gnu::always_inline]] void fetch() const {
      solver::fetch_whole(forward);
      solver::fetch_whole(inverse_pivots);
      solver::fetch_whole(backward);
    }
    void apply(std::span<Number> values) const {
      go_forward(values);
      go_back(values);
    }
    void go_forward(std::span<Number> values) const {
      for (const Step<Number>& step : forward) values[step.target] -= step.factor * values[step.source];
    }
    void go_back(std::span<Number> values) const {
      for (const auto& [row, inverse] : inverse_pivots) values[row] *= inverse;
      for (auto step = backward.rbegin(); step != backward.rend(); ++step)
        values[step->target] -= step->factor * values[step->source];
    }
  };
  struct Node {
    Complex in_row, in_column;  // Its entries in the row and the column that are being added.
    Complex inverse_pivot;
    Index parent = -1;  // In the elimination tree.
    Index reached_by = -1;
    std::int32_t first_link = -1;
  };
  // Pairs an entry of U with its mirror in L, in a list of those of one node.
  struct Link {
    std::int32_t forward, next;
  };

  Substitution<Complex> exact_;
  Substitution<double> worst_;
  std::vector<Node> nodes_;
  std::vector<Link> links_;     // As exact_.backward.
  std::vector<Index> reached_;  // Read backwards, it has every node before its ancestors.
};

}  // namespace meridian::estimation
