#include "analytics/fast_swing.hpp"

namespace meridian::analytics {
namespace {

constexpr double full_turn = 2 * std::numbers::pi;
// The window of three seconds smears a frequency, and the level, by 0.6 Hz either way.
constexpr double apart_least_hz = 1;

struct Sample {
  double time_s = 0, tick_time_s = 0, weight = 0, value = 0;
};

// Their weights are a Hann window that adds up to 1, and their mean is 0.
std::vector<Sample> samples_of(Ticks ticks, BranchIndex branch, bool is_reactive) {
  const Instant start = ticks.front().first;
  const double span_s = to_seconds(tick_rate.time_of(ticks.back().index + 1) - start);
  std::vector<Sample> samples;
  double weights = 0, sum = 0;
  for (const Tick& tick : ticks) {
    for (const auto& [time, from_pu] : tick.instants) {
      const double time_s = to_seconds(time - start),
                   value = is_reactive ? from_pu[branch].imag() : from_pu[branch].real();
      if (std::isnan(value) || tick.has(branch, branch_flag::unread)) continue;
      const double weight = std::pow(std::sin(std::numbers::pi * time_s / span_s), 2);
      samples.push_back({time_s, to_seconds(tick.middle - start), weight, value});
      weights += weight;
      sum += weight * value;
    }
  }
  for (Sample& sample : samples) {
    sample.weight /= weights;
    sample.value -= sum / weights;
  }
  return samples;
}

}  // namespace

std::optional<FastSwing> find_fast_swing(const History& history, BranchIndex branch, bool is_reactive,
                                         double seeming_hz, double seeming_amplitude_pu) {
  const std::vector<Sample> samples =
      samples_of(history.aged(History::whole_ticks_max - 1), branch, is_reactive);
  if (std::ssize(samples) < History::whole_ticks_max) return std::nullopt;
  Series intervals_s;
  for (std::size_t at = 1; at < samples.size(); ++at)
    intervals_s.push_back(static_cast<float>(samples[at].time_s - samples[at - 1].time_s));
  const double highest_hz = 0.5 / median(intervals_s);
  const auto amplitude_at = [&](double hz) {
    Complex sum;
    for (const Sample& one : samples) sum += one.value * std::polar(one.weight, -full_turn * hz * one.time_s);
    return 2 * std::abs(sum);
  };
  // Estimates fall into ticks in a pattern that repeats each second, so means shift a swing by whole hertz.
  std::optional<FastSwing> best;
  double shown_most_pu = seeming_amplitude_pu / 2;
  for (int shift = 1; shift < highest_hz + seeming_hz; ++shift) {
    for (const double seen_hz : {seeming_hz, -seeming_hz}) {
      const double hz = shift + seen_hz;
      if (hz < seeming_hz + apart_least_hz || hz > highest_hz) continue;
      Complex gain;
      for (const Sample& one : samples)
        gain += std::polar(one.weight, full_turn * (hz * one.time_s - seen_hz * one.tick_time_s));
      const FastSwing swing{hz, amplitude_at(hz)};
      if (const double shown_pu = swing.amplitude_pu * std::abs(gain); shown_pu > shown_most_pu)
        std::tie(shown_most_pu, best) = std::pair(shown_pu, swing);
    }
  }
  // Gaps give a slow swing fast echoes, but smaller ones.
  return best && best->amplitude_pu > amplitude_at(seeming_hz) ? best : std::nullopt;
}

}  // namespace meridian::analytics
