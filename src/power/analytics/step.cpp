#include "analytics/step.hpp"

namespace meridian::analytics {
namespace {

constexpr float sigmas_per_median_deviation = 1.48F;
constexpr float wander = 0.1F;  // How far the levels may move, as a share of the step.
constexpr std::size_t side_values_least = 4;

// Second differences pass noise, and hardly any swing.
float noise_of(const Series& values) {
  Series bends;
  for (std::size_t at = 2; at < values.size(); ++at)
    bends.push_back(std::abs(values[at] - 2 * values[at - 1] + values[at - 2]));
  return sigmas_per_median_deviation * median(bends) / std::sqrt(6.0F);
}

float spread_around(float level, Series values) {
  for (float& value : values) value = std::abs(value - level);
  return sigmas_per_median_deviation * median(values);
}

}  // namespace

std::optional<Instant> unseen_since(Ticks ticks, BranchIndex index) {
  const Ticks before = ticks.first(ticks.size() - 1);
  const auto read = std::find_if(before.rbegin(), before.rend(),
                                 [&](const Tick& tick) { return !tick.has(index, branch_flag::unread); });
  return gap_between(read != before.rend() ? *read : before.back(), ticks.back());
}

std::optional<Step> find_change_of_level(const StepWindow& window, const Series& series) {
  Series values, early, late;
  std::vector<std::size_t> places;
  for (std::size_t at = 0; at < series.size(); ++at) {
    if (std::isnan(series[at])) continue;
    values.push_back(series[at]);
    places.push_back(at);
    if (at < window.before.size()) early.push_back(series[at]);
    if (at >= series.size() - window.after.size()) late.push_back(series[at]);
  }
  if (std::min(early.size(), late.size()) < side_values_least) return std::nullopt;
  const float before = median(early), after = median(late), size = after - before;
  const float noise = noise_of(values);
  // Each level is good to about a third of one tick's noise.
  if (std::abs(size) <= 3 * noise || std::max(spread_around(before, early), spread_around(after, late)) >
                                         wander * std::abs(size) + 2 * noise)
    return std::nullopt;

  // The division that leaves the values nearest to their levels.
  std::size_t change = 1;
  float gain = 0, gain_most = -INFINITY;
  for (std::size_t at = 1; at < values.size(); ++at) {
    gain += std::abs(values[at - 1] - after) - std::abs(values[at - 1] - before);
    if (gain > std::exchange(gain_most, std::max(gain, gain_most))) change = at;
  }
  // Half a cycle of a slow swing also has two levels, but takes its time between them.
  const auto median_from = [&](std::ptrdiff_t first) {
    const auto place = [&](std::ptrdiff_t at) {
      return values.begin() + std::clamp<std::ptrdiff_t>(at, 0, std::ssize(values));
    };
    return median({place(first), place(first + 3)});
  };
  const auto at = static_cast<std::ptrdiff_t>(change);
  if ((median_from(at) - median_from(at - 3)) / size < 0.7F) return std::nullopt;
  return Step{before, size, &window.all[places[change - 1] + 1], &window.all[places[change]]};
}

std::optional<Step> find_step(const StepWindow& window, const Series& series) {
  const std::optional<Step> step = find_change_of_level(window, series);
  return step && step->is_sudden() ? step : std::nullopt;
}

std::optional<Step> find_jolt(const StepWindow& window, const Series& series) {
  const auto at = std::ranges::lower_bound(window.all, window.middle, {}, &Tick::index) - window.all.begin();
  if (at < 1 || at + 3 >= std::ssize(series)) return std::nullopt;
  const Step jump = jump_at(window, series, window.all[at]);
  const float size = series[at + 1] - series[at - 1];
  const bool is_sudden = size / jump.size > 0.7F && (series[at] - series[at - 1]) / size > 0.1F &&
                         std::abs(series[at + 3] - series[at + 1]) < std::abs(size) / 2 &&
                         std::none_of(
                             series.begin() + at + 1, series.end(),
                             [&](float value) { return (value - jump.before) / size < 0.25F; });
  return jump.onset != nullptr && is_sudden ? std::optional(Step{jump.before, size, jump.onset})
                                            : std::nullopt;
}

Step jump_at(const StepWindow& window, const Series& series, const Tick& onset) {
  const auto level_at = [&](Slot offset, Slot count) {
    Series values;
    for (std::size_t at = 0; at < series.size(); ++at) {
      if (const Slot past = window.all[at].index - onset.index - offset; past >= 0 && past < count)
        values.push_back(series[at]);
    }
    return median(values);
  };
  float least = NAN, most = NAN;
  for (const Slot offset : {-13, -10, -7, -4}) {
    least = std::fmin(least, level_at(offset, 3));
    most = std::fmax(most, level_at(offset, 3));
  }
  Series read = series;
  std::erase_if(read, [](float value) { return std::isnan(value); });
  const float before = level_at(-5, 4), size = level_at(1, 4) - before;
  return std::abs(size) > 3 * (most - least) && std::abs(size) > 4 * noise_of(read)
             ? Step{before, size, &onset}
             : Step{};
}

}  // namespace meridian::analytics
