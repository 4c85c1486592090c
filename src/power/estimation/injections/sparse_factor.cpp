#include "estimation/injections/sparse_factor.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

namespace meridian::estimation {

void SparseFactor::start(Index size) {
  for (const auto& [row, inverse] : exact_.inverse_pivots) nodes_[row] = {};
  nodes_.resize(size);
  links_.clear();
  exact_.forward.clear();
  exact_.inverse_pivots.clear();
  exact_.backward.clear();
}

[[gnu::flatten]] void SparseFactor::add_known(Index row, Index known, Complex entry) {
  exact_.forward.push_back({row, known, entry});
}

// A row of the factor has the matrix's entries, and their ancestors in the elimination tree.
[[gnu::flatten]] void SparseFactor::add_earlier(Index row, Index earlier, Complex in_row, Complex in_column) {
  nodes_[earlier].in_row += in_row;
  nodes_[earlier].in_column += in_column;
  nodes_[row].reached_by = row;
  const std::ptrdiff_t before = std::ssize(reached_);
  for (Index at = earlier; nodes_[at].reached_by != row; at = nodes_[at].parent) {
    if (nodes_[at].parent < 0) nodes_[at].parent = row;
    nodes_[at].reached_by = row;
    reached_.push_back(at);
  }
  std::reverse(reached_.begin() + before, reached_.end());
}

[[gnu::flatten]] void SparseFactor::finish_row(Index row, Complex diagonal) {
  for (; !reached_.empty(); reached_.pop_back()) {
    const Index earlier = reached_.back();
    Node& node = nodes_[earlier];
    const Complex in_row = std::exchange(node.in_row, {});
    const Complex in_column = std::exchange(node.in_column, {});
    for (std::int32_t link = node.first_link; link >= 0; link = links_[link].next) {
      const Step<Complex>& lower = exact_.forward[links_[link].forward];
      nodes_[lower.target].in_row -= in_row * exact_.backward[link].factor;
      nodes_[lower.target].in_column -= in_column * lower.factor;
    }
    const Complex multiplier = in_row * node.inverse_pivot;
    diagonal -= multiplier * in_column;
    links_.push_back({static_cast<std::int32_t>(exact_.forward.size()), node.first_link});
    node.first_link = static_cast<std::int32_t>(exact_.backward.size());
    exact_.forward.push_back({row, earlier, multiplier});
    exact_.backward.push_back({earlier, row, in_column * node.inverse_pivot});
  }
  nodes_[row].inverse_pivot = std::conj(diagonal) * (1 / std::norm(diagonal));
  exact_.inverse_pivots.emplace_back(row, nodes_[row].inverse_pivot);
}

// Takahashi's recurrence, from the last column to the first. It needs the inverse only where L has entries.
std::vector<double> SparseFactor::inverse_diagonal() const {
  std::vector<double> diagonal(nodes_.size());
  std::vector<Complex> below(links_.size());
  std::vector<std::int32_t> link_at(nodes_.size(), -1);  // By row, in this column.
  const auto entry = [&](std::int32_t link) -> const Step<Complex>& {
    return exact_.forward[links_[link].forward];
  };
  for (const auto& [column, inverse_pivot] : std::views::reverse(exact_.inverse_pivots)) {
    const std::int32_t first = nodes_[column].first_link;
    for (std::int32_t link = first; link >= 0; link = links_[link].next) link_at[entry(link).target] = link;
    for (std::int32_t link = first; link >= 0; link = links_[link].next) {
      const auto& [row, source, factor] = entry(link);
      below[link] -= diagonal[row] * factor;
      for (std::int32_t later = nodes_[row].first_link; later >= 0; later = links_[later].next) {
        const std::int32_t other = link_at[entry(later).target];
        if (other < 0) continue;
        below[other] -= below[later] * factor;
        below[link] -= std::conj(below[later]) * entry(other).factor;
      }
    }
    diagonal[column] = inverse_pivot.real();
    for (std::int32_t link = first; link >= 0; link = links_[link].next) {
      diagonal[column] -= (std::conj(entry(link).factor) * below[link]).real();
      link_at[entry(link).target] = -1;
    }
  }
  return diagonal;
}

// Each couple is substituted exactly through its first few ancestors in the elimination tree. By then most of
// it has cancelled, and what is left goes on as sizes.
void SparseFactor::spread(std::span<double> sizes, std::span<const Couple> couples) const {
  constexpr int exact_steps = 3;  // All the rest would narrow the median loose bound by under 2%.
  std::vector<std::pair<Index, double>> substituted;
  std::vector<Complex> values(sizes.size());
  std::vector<Index> reached;
  for (const Couple& couple : couples) {
    values[couple.earlier] = couple.at_earlier;
    values[couple.later] = couple.at_later;
    Index at = couple.earlier;
    for (int step = 0; step < exact_steps && at >= 0; ++step, at = nodes_[at].parent) {
      const Complex value = std::exchange(values[at], {});
      substituted.emplace_back(at, std::sqrt(std::norm(value)));
      // A column has all the later rows of its children, so these are all that the couple has reached.
      reached.clear();
      for (std::int32_t link = nodes_[at].first_link; link >= 0; link = links_[link].next) {
        const Step<Complex>& lower = exact_.forward[links_[link].forward];
        values[lower.target] -= lower.factor * value;
        reached.push_back(lower.target);
      }
    }
    for (const Index row : reached) sizes[row] += std::sqrt(std::norm(std::exchange(values[row], {})));
  }
  worst_.go_forward(sizes);
  for (const auto& [row, size] : substituted) sizes[row] += size;
  worst_.go_back(sizes);
}

void SparseFactor::take_moduli() {
  const auto take = [](const std::vector<Step<Complex>>& exact, std::vector<Step<double>>& worst) {
    worst.resize(exact.size());
    std::ranges::transform(exact, worst.begin(), [](const Step<Complex>& step) {
      return Step<double>{step.target, step.source, -std::sqrt(std::norm(step.factor))};
    });
  };
  take(exact_.forward, worst_.forward);
  take(exact_.backward, worst_.backward);
  worst_.inverse_pivots.resize(exact_.inverse_pivots.size());
  std::ranges::transform(exact_.inverse_pivots, worst_.inverse_pivots.begin(), [](const auto& pivot) {
    return std::pair(pivot.first, std::sqrt(std::norm(pivot.second)));
  });
}

}  // namespace meridian::estimation
