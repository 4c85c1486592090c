#include "site/history/lineage.hpp"

#include <algorithm>
#include <bitset>
#include <functional>
#include <numeric>

namespace meridian::site {
namespace {

using Positions = std::vector<std::size_t>;

constexpr std::size_t mask_bits_max = 16;

// Each list has the likeliest to be a departure first.
struct Suspects {
  Suspects(const std::vector<StepFacts>& steps, Slot used_at) {
    for (std::size_t index = steps.size(); index-- > 0;) {
      if (steps[index].slot > used_at) {
        early.insert(early.begin(), index);
        continue;
      }
      if (steps[index].in_force) by_slot.push_back(index);
      if (steps[index].raced || !steps[index].in_force) raced.push_back(index);
    }
    by_order = by_slot;
    for (Positions* list : {&by_order, &raced})
      std::ranges::sort(*list, std::greater{}, [&](std::size_t index) { return steps[index].order; });
  }

  // The first of each list, then the second, and so on.
  [[nodiscard]] Positions merged(std::size_t count) const {
    Positions all;
    for (std::size_t rank = 0; rank < count; ++rank) {
      for (const Positions* list : {&by_order, &raced, &by_slot, &early}) {
        if (all.size() < count && rank < list->size() && std::ranges::count(all, (*list)[rank]) == 0)
          all.push_back((*list)[rank]);
      }
    }
    return all;
  }

  Positions by_order;  // The estimator hadn't heard of it yet.
  Positions by_slot;   // It had, but its solver wasn't ready.
  Positions raced;     // It was made beyond a partition.
  Positions early;     // The estimator no longer held the model before it.
};

bool has_bit(const Digest& digest, std::size_t bit) { return (digest[bit / 8] >> (bit % 8) & 1) != 0; }

}  // namespace

// Gaussian elimination over GF(2).
std::optional<Departures> solve_lineage(const std::vector<StepFacts>& steps, Slot used_at, Digest lineage) {
  for (const StepFacts& step : steps) {
    if (step.counts_at(used_at)) toggle(lineage, step.id);
  }
  if (lineage == Digest{}) return Departures{};

  struct Sum {
    Digest value{};
    std::bitset<unknowns_max> terms;
  };
  std::array<std::optional<Sum>, 8 * sizeof(Digest)> pivots;
  // Returns the first bit that no pivot clears.
  const auto reduce = [&](Sum& sum) -> std::optional<std::size_t> {
    for (std::size_t bit = 0; bit < pivots.size(); ++bit) {
      if (!has_bit(sum.value, bit)) continue;
      const std::optional<Sum>& pivot = pivots[bit];
      if (!pivot) return bit;
      toggle(sum.value, pivot->value);
      sum.terms ^= pivot->terms;
    }
    return std::nullopt;
  };
  const Positions unknowns = Suspects(steps, used_at).merged(unknowns_max);
  for (std::size_t term = 0; term < unknowns.size(); ++term) {
    Sum sum{steps[unknowns[term]].id, {}};
    sum.terms.set(term);
    if (const auto bit = reduce(sum)) pivots[*bit] = sum;
  }
  Sum wanted{lineage, {}};
  if (reduce(wanted)) return std::nullopt;
  Departures departures;
  for (std::size_t term = 0; term < unknowns.size(); ++term) {
    if (wanted.terms[term]) departures.insert(unknowns[term]);
  }
  return departures;
}

// What a side of a partition lacks is one of each pair of changes with the same number, and then the latest
// changes, if the other side made more. Each round doubles how far it goes in every direction.
std::vector<Departures> likely_departures(const std::vector<StepFacts>& steps, Slot used_at,
                                          std::size_t count) {
  const Suspects suspects(steps, used_at);
  std::vector<Departures> guesses;
  std::set<Departures> seen{{}};
  const auto guess = [&](std::span<const std::size_t> latest, const Positions& others, std::size_t mask) {
    Departures departures(latest.begin(), latest.end());
    for (std::size_t bit = 0; bit < std::min(others.size(), mask_bits_max); ++bit) {
      if ((mask >> bit & 1) != 0) departures.insert(others[bit]);
    }
    if (guesses.size() < count && seen.insert(departures).second) guesses.push_back(std::move(departures));
  };
  const auto first = [](const Positions& list, std::size_t length) {
    return std::span(list).first(std::min(length, list.size()));
  };
  const Positions any = suspects.merged(unknowns_max);
  for (std::size_t reach = 2; reach <= 2 * count && guesses.size() < count; reach *= 2) {
    for (std::size_t length = 0; length <= std::min(reach, suspects.by_order.size()); ++length) {
      const auto latest = first(suspects.by_order, length);
      Positions raced = suspects.raced;
      std::erase_if(raced, [&](std::size_t index) { return std::ranges::count(latest, index) > 0; });
      for (std::size_t mask = 0; mask <= reach / (length + 1); ++mask) guess(latest, raced, mask);
      guess(first(suspects.by_slot, length), {}, 0);
    }
    for (const std::size_t& one : first(any, reach)) guess({&one, 1}, {}, 0);
    for (std::size_t mask = 0; mask <= reach / 2; ++mask) guess({}, any, mask);
  }
  return guesses;
}

}  // namespace meridian::site
