#include "agent/draft_channels.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "frames/signal_names.hpp"
#include "tables/text.hpp"

namespace meridian::agent {
namespace {

using c37118::Component;
using Phases = std::array<std::size_t, 3>;

const Complex third_turn = std::polar(1.0, to_radians(120.0));

class Drafter {
 public:
  Drafter(const c37118::Pmu& pmu, const c37118::PmuData& data)
      : channels_(pmu.phasors), values_(data.phasors), names_(frames::SignalNames::of_phasors(pmu)) {}

  std::vector<DraftChannel> draft() {
    find_sets();
    // Where the phases follow each other as A, C, B, so do the currents, however little of them flows.
    const bool reversed = std::ranges::any_of(sets_, [&](const Phases& set) {
      return !channels_[set[0]].is_current && is_balanced({set[0], set[2], set[1]});
    });
    std::vector<DraftChannel> rows;
    for (std::size_t i = 0; i < channels_.size(); ++i) {
      const Component component = channels_[i].component;
      if (component == Component::positive || (component == Component::unknown && !is_taken(i)))
        rows.push_back({names_[i], channels_[i].is_current, values_[i]});
      const auto set = std::ranges::find(sets_, i, [](const Phases& phases) { return phases[0]; });
      if (set == sets_.end()) {
        // A device of one phase has nothing nearer.
        if (component == Component::phase_a && !sends_positive(i))
          rows.push_back({names_[i], channels_[i].is_current, values_[i]});
        continue;
      }
      const Phases phases = reversed ? Phases{i, (*set)[2], (*set)[1]} : *set;
      if (sends_itself(phases)) continue;
      rows.push_back({fmt::format("{1}{0}{2}{0}{3}", frames::phase_separator, names_[phases[0]],
                                  names_[phases[1]], names_[phases[2]]),
                      channels_[i].is_current, sequence_of(phases)});
    }
    return rows;
  }

 private:
  [[nodiscard]] Complex sequence_of(Phases set) const {
    return (values_[set[0]] + values_[set[1]] * third_turn + values_[set[2]] / third_turn) / 3.0;
  }
  [[nodiscard]] bool is_balanced(Phases set) const {
    const Complex positive = sequence_of(set);
    const std::array turned{values_[set[0]], values_[set[1]] * third_turn, values_[set[2]] / third_turn};
    return std::ranges::all_of(
        turned, [&](Complex value) { return std::abs(value - positive) < 0.2 * std::abs(positive); });
  }
  [[nodiscard]] bool is_taken(std::size_t index) const {
    return std::ranges::any_of(sets_, [&](const Phases& set) { return std::ranges::count(set, index) > 0; });
  }
  [[nodiscard]] bool sends_positive(std::size_t like) const {
    return std::ranges::any_of(channels_, [&](const c37118::PhasorChannel& channel) {
      return channel.component == Component::positive && channel.is_current == channels_[like].is_current;
    });
  }

  // The same sensors must not count twice. A device's own sum agrees far better than another sensor would.
  bool sends_itself(Phases set) {
    const Complex positive = sequence_of(set);
    for (std::size_t i = 0; i < channels_.size(); ++i) {
      const Component component = channels_[i].component;
      if (channels_[i].is_current != channels_[set[0]].is_current || is_taken(i) || claimed_[i]) continue;
      const double miss_max = component == Component::positive  ? 0.02
                              : component == Component::unknown ? 0.002
                                                                : -1;
      if (std::abs(values_[i] - positive) <= miss_max * std::abs(positive) && miss_max > 0)
        return claimed_[i] = true;
    }
    return false;
  }

  // The free phasor whose label is this one's with `letter` at `place`.
  [[nodiscard]] std::optional<std::size_t> sibling(std::size_t first, std::size_t place, char letter) const {
    std::string label = tables::lower_case(channels_[first].name);
    label[place] = letter;
    for (std::size_t i = 0; i < channels_.size(); ++i) {
      if (tables::lower_case(channels_[i].name) == label && !is_taken(i)) return i;
    }
    return std::nullopt;
  }

  [[nodiscard]] bool may_be_set(Phases set) const {
    constexpr std::array stated{Component::phase_a, Component::phase_b, Component::phase_c};
    for (std::size_t i = 0; i < set.size(); ++i) {
      const c37118::PhasorChannel& channel = channels_[set.at(i)];
      if (is_taken(set.at(i)) || channel.is_current != channels_[set[0]].is_current ||
          (channel.component != Component::unknown && channel.component != stated.at(i)))
        return false;
    }
    return true;
  }

  // "LINE A", "LINE B" and "LINE C" may as well be three lines, so labels alone are not enough.
  [[nodiscard]] bool is_set(Phases set) const {
    return may_be_set(set) && (channels_[set[0]].component == Component::phase_a || is_balanced(set) ||
                               is_balanced({set[0], set[2], set[1]}));
  }

  void find_sets() {
    for (std::size_t first = 0; first < channels_.size(); ++first) {
      const std::string label = tables::lower_case(channels_[first].name);
      for (std::size_t place = 0; place < label.size(); ++place) {
        for (const std::string_view letters : {"abc", "123", "rst", "ryb", "uvw"}) {
          if (label[place] != letters[0]) continue;
          const auto second = sibling(first, place, letters[1]), third = sibling(first, place, letters[2]);
          if (second && third && is_set({first, *second, *third})) sets_.push_back({first, *second, *third});
        }
      }
    }
    for (std::size_t first = 0; first + 2 < channels_.size(); ++first) {
      if (is_set({first, first + 1, first + 2})) sets_.push_back({first, first + 1, first + 2});
    }
  }

  const std::vector<c37118::PhasorChannel>& channels_;
  const std::vector<Complex>& values_;
  frames::SignalNames names_;
  std::vector<Phases> sets_;
  std::vector<bool> claimed_ = std::vector<bool>(channels_.size());  // As some set's positive sequence.
};

}  // namespace

std::vector<DraftChannel> draft_channels(const c37118::Pmu& pmu, const c37118::PmuData& data) {
  return Drafter(pmu, data).draft();
}

}  // namespace meridian::agent
