#include "analytics/oscillation_search.hpp"

#include <numeric>

#include "analytics/fast_swing.hpp"
#include "analytics/gap_echo.hpp"
#include "analytics/steady_tone.hpp"

namespace meridian::analytics {
namespace {

constexpr std::ptrdiff_t sample_count = History::ticks_max;
constexpr double samples_per_second = tick_rate.per_second;
constexpr double bin_hz = samples_per_second / sample_count;
constexpr double lowest_hz = 0.097;
constexpr std::ptrdiff_t samples_least = 5L * tick_rate.per_second;
constexpr double gain_least = 0.4;  // Where less is left of a swing, noise would be blown up too.
constexpr std::size_t peaks_max = 4, signals_fitted = 5;

// By row: how far its values lie from the straight line that fits them, as a root mean square. It reads each
// tick in order, which is many times quicker than following every row through the ticks.
// `centre` has a recent value for each row from `first_row` on.
Column unrest_of(Ticks ticks, Column Tick::* column, std::size_t first_row, std::span<const float> centre) {
  Column sums(centre.size()), slopes = sums, squares = sums;
  const auto count = static_cast<float>(ticks.size());
  for (std::size_t at = 0; at < ticks.size(); ++at) {
    const auto values = std::span(ticks[at].*column).subspan(first_row);
    const float ramp = (2 * static_cast<float>(at) + 1) / count - 1;
    for (std::size_t row = 0; row < centre.size(); ++row) {
      const float offset = values[row] - centre[row], value = std::isnan(offset) ? 0 : offset;
      sums[row] += value;
      slopes[row] += ramp * value;
      squares[row] += value * value;
    }
  }
  for (std::size_t row = 0; row < centre.size(); ++row) {
    const float rest = squares[row] - (sums[row] * sums[row] + 3 * slopes[row] * slopes[row]) / count;
    squares[row] = std::isnan(centre[row]) ? INFINITY : std::sqrt(std::max(rest, 0.0F) / count);
  }
  return squares;
}

// The flows that move enough to matter, on the grid of ticks. Gaps are bridged by straight lines.
struct Flows {
  using Name = std::pair<BranchIndex, bool>;  // And whether it is reactive.
  static constexpr std::size_t gathered_together = 64, branches_per_task = 4096;

  Flows(const History& history, double amplitude_least_pu, Team& team)
      : ticks(history.aged(sample_count - 1)) {
    for (const Tick& tick : ticks)
      places.push_back(static_cast<float>(
          sample_count - 1 - to_seconds(ticks.back().middle - tick.middle) * samples_per_second));
    first = std::max<std::ptrdiff_t>(0, std::lround(places.front()));
    if (sample_count - first < samples_least || 2 * std::ssize(ticks) < sample_count - first) return;
    const Ticks last = ticks.last(std::min<std::size_t>(ticks.size(), 10));
    const Column p_pu = mean_of(last, &Tick::p_from_pu), q_pu = mean_of(last, &Tick::q_from_pu);
    std::vector<Flows> parts((p_pu.size() + branches_per_task - 1) / branches_per_task, *this);
    team.run(static_cast<int>(parts.size()), [&](int task) {
      const std::size_t from = task * branches_per_task,
                        count = std::min(branches_per_task, p_pu.size() - from);
      parts[task].search(from, std::span(p_pu).subspan(from, count), std::span(q_pu).subspan(from, count),
                         amplitude_least_pu);
    });
    for (Flows& part : parts) {
      std::ranges::move(part.names, std::back_inserter(names));
      std::ranges::move(part.signals, std::back_inserter(signals));
      std::ranges::move(part.levelled, std::back_inserter(levelled));
    }
  }

  // The branches from `from` on, whose recent flows these are.
  void search(std::size_t from, std::span<const float> p_pu, std::span<const float> q_pu,
              double amplitude_least_pu) {
    const std::array unrest{unrest_of(ticks, &Tick::p_from_pu, from, p_pu),
                            unrest_of(ticks, &Tick::q_from_pu, from, q_pu)};
    std::vector<std::uint8_t> unread(p_pu.size(), branch_flag::unread);  // In all recent ticks.
    for (const Tick& tick : ticks.last(ticks.size() / 3))
      std::ranges::transform(unread, std::span(tick.branch_flags).subspan(from), unread.begin(),
                             std::bit_and());
    std::vector<Name> moving;
    for (std::size_t row = 0; row < unread.size(); ++row) {
      for (const bool is_reactive : {false, true}) {
        if (unrest.at(is_reactive ? 1 : 0)[row] >= amplitude_least_pu / 4 && unread[row] == 0)
          moving.emplace_back(from + row, is_reactive);
      }
      if (moving.size() >= gathered_together) add(std::exchange(moving, {}), amplitude_least_pu);
    }
    add(moving, amplitude_least_pu);
  }

  // Tick by tick, since following one flow through the ticks misses the cache at each.
  void add(const std::vector<Name>& moving, double amplitude_least_pu) {
    std::vector<Series> values(moving.size(), Series(ticks.size()));
    for (std::size_t at = 0; at < ticks.size(); ++at) {
      const Tick& tick = ticks[at];
      for (std::size_t row = 0; row < moving.size(); ++row) {
        const auto [branch, is_reactive] = moving[row];
        const float value = (is_reactive ? tick.q_from_pu : tick.p_from_pu)[branch];
        values[row][at] = tick.has(branch, branch_flag::unread) ? NAN : value;
      }
    }
    for (std::size_t row = 0; row < moving.size(); ++row) {
      Samples samples = resampled(values[row], moving[row].first);
      if (samples.empty()) continue;
      Samples level = samples;
      detrend(std::span(level).subspan(first));
      std::fill_n(level.begin(), first, 0.0F);
      if (const auto [least, most] = std::ranges::minmax(level); most - least < 1.2 * amplitude_least_pu)
        continue;
      names.push_back(moving[row]);
      signals.push_back(std::move(samples));
      levelled.push_back(std::move(level));
    }
  }

  // Empty if a third of what was due is missing, or half of all.
  [[nodiscard]] Samples resampled(const Series& values, BranchIndex branch) const {
    Samples samples(sample_count);
    std::ptrdiff_t filled = 0;
    std::size_t known = 0, due = 0;
    float last = NAN, last_place = -1;
    for (std::size_t at = 0; at < ticks.size(); ++at) {
      const float value = values[at];
      due += ticks[at].awaits_branch(branch) ? 0 : 1;
      if (std::isnan(value)) continue;
      const float place = place_of(at, branch);
      const float slope = known++ == 0 ? 0 : (value - last) / (place - last_place);
      for (; filled < sample_count && static_cast<float>(filled) <= place + 0.01F; ++filled)
        samples[filled] = value + slope * (static_cast<float>(filled) - place);
      last = value;
      last_place = place;
    }
    if (3 * known < 2 * due || 2 * known < ticks.size()) return {};
    std::fill(samples.begin() + filled, samples.end(), last);
    return samples;
  }

  [[nodiscard]] float place_of(std::size_t tick, BranchIndex branch) const {
    return places[tick] + ticks[tick].branch_lag_s(branch) * static_cast<float>(samples_per_second);
  }

  [[nodiscard]] bool is_read_in(const Tick& tick, std::size_t row) const {
    const BranchIndex branch = names[row].first;
    return !std::isnan(tick.p_from_pu[branch]) && !tick.has(branch, branch_flag::unread);
  }

  // What the ticks' means and the lines between them leave of a sinusoid, in the samples from `onset` on.
  [[nodiscard]] double gain(std::size_t row, double hz, std::ptrdiff_t onset) const {
    const double rad = 2 * std::numbers::pi * hz / samples_per_second;
    const BranchIndex branch = names[row].first;
    Series cosines(ticks.size(), NAN), sines = cosines;
    for (std::size_t at = 0; at < ticks.size(); ++at) {
      const Tick& tick = ticks[at];
      if (!is_read_in(tick, row)) continue;
      const int count = tick.estimates;
      const double half_step_rad =
          2 * std::numbers::pi * hz * to_seconds(tick.middle - tick.first) / (count - 1);
      const double left = count > 1 ? std::sin(count * half_step_rad) / (count * std::sin(half_step_rad)) : 1;
      cosines[at] = static_cast<float>(left * std::cos(rad * place_of(at, branch)));
      sines[at] = static_cast<float>(left * std::sin(rad * place_of(at, branch)));
    }
    const Samples real = resampled(cosines, branch), imaginary = resampled(sines, branch);
    Complex sum;
    for (std::ptrdiff_t at = onset; at < std::ssize(real); ++at)
      sum += Complex(real[at], imaginary[at]) * std::polar(1.0, -rad * static_cast<double>(at));
    return std::max(std::abs(sum) / static_cast<double>(sample_count - onset), gain_least);
  }

  [[nodiscard]] bool is_echo(std::size_t row, double hz) const {
    std::vector<bool> is_read(sample_count - first);
    for (const Tick& tick : ticks) {
      if (!is_read_in(tick, row)) continue;
      is_read[std::max<Slot>(0, std::ssize(is_read) - 1 - (ticks.back().index - tick.index))] = true;
    }
    return is_echo_of_gaps(std::span(levelled[row]).subspan(first), is_read, hz / samples_per_second);
  }

  Ticks ticks;
  std::vector<float> places;  // Of each tick, among the samples.
  std::ptrdiff_t first = 0;   // The history may be shorter than the samples.
  std::vector<Name> names;
  std::vector<Samples> signals, levelled;
};

// The first sample from which the signal moves at this frequency. Against the mean of the samples half a
// cycle before and after, a sinusoid doubles and a ramp vanishes.
std::ptrdiff_t onset_in(const Samples& samples, std::ptrdiff_t first, double hz) {
  const std::ptrdiff_t half = std::max(1L, std::lround(samples_per_second / hz / 2));
  Samples motion(samples.size());
  for (std::ptrdiff_t at = first; at < sample_count; ++at)
    motion[at] = std::abs(samples[at] - 2 * samples[std::max(first, at - half)] +
                          samples[std::max(first, at - 2 * half)]);
  const float most = std::ranges::max(motion);
  return std::ranges::find_if(motion, [&](float one) { return one >= 0.2F * most; }) - motion.begin();
}

Oscillation as_oscillation(const History& history, const Flows& flows, std::size_t row, const Mode& mode,
                           std::ptrdiff_t onset) {
  const double gain = flows.gain(row, mode.hz, onset);
  const auto [branch, is_reactive] = flows.names[row];
  return {branch,
          is_reactive,
          mode.hz,
          mode.damping,
          damping_error_of(mode, std::span(flows.signals[row]).subspan(onset + tick_rate.per_second),
                           samples_per_second),
          std::max(mode.first_amplitude, mode.last_amplitude) / gain,
          mode.last_amplitude / gain,
          history.aged(sample_count - 1 - onset).front().first,
          history.aged(sample_count - 1 - onset - tick_rate.per_second)};
}

// The largest other wave that a spectrum of this span would smear into the mode. Random pushes split a
// natural swing into several modes too, but seldom into two that both keep their size.
const Mode* find_beat(const ModeFit& fit, const Mode& mode, double span_s) {
  constexpr double cycles_apart_least = 0.2, cycles_apart_most = 2, growth_max = 1.5, share_least = 0.1;
  const auto is_steady = [](const Mode& one) {
    const auto [least, most] = std::minmax(one.first_amplitude, one.last_amplitude);
    return most < growth_max * least;
  };
  const Mode* beat = nullptr;
  for (const Mode& other : fit.modes) {
    const double cycles_apart = std::abs(other.hz - mode.hz) * span_s;
    if (cycles_apart > cycles_apart_least && cycles_apart < cycles_apart_most && is_steady(other) &&
        other.rms_most >
            std::max({share_least * mode.rms, 3 * fit.residual_rms, beat != nullptr ? beat->rms_most : 0}))
      beat = &other;
  }
  return is_steady(mode) ? beat : nullptr;
}

std::optional<Oscillation> measure(const History& history, const Flows& flows,
                                   std::span<const std::size_t> rows, double rough_hz) {
  const std::ptrdiff_t onset = onset_in(flows.signals[rows.front()], flows.first, rough_hz);
  // Whatever set it off has usually passed in a second.
  const std::ptrdiff_t length = sample_count - onset - tick_rate.per_second;
  const double span_s = static_cast<double>(length) / samples_per_second;
  if (length < samples_least || (span_s * rough_hz < 5 && span_s < 20)) return std::nullopt;
  std::vector<Samples> signals;
  for (const std::size_t row : rows)
    signals.emplace_back(flows.signals[row].end() - length, flows.signals[row].end());
  const ModeFit fit = fit_modes(signals, samples_per_second);
  std::vector<Mode> near = fit.modes;
  std::erase_if(
      near, [&](const Mode& mode) { return std::abs(mode.hz - rough_hz) > std::max(bin_hz, 0.7 / span_s); });
  if (near.empty()) return std::nullopt;
  const Mode mode = std::ranges::max(near, {}, &Mode::rms);
  // Two waves that nearly cancel can each be larger than the signal.
  const auto [least, most] = std::ranges::minmax(signals.front());
  const double amplitude = std::max(mode.first_amplitude, mode.last_amplitude);
  if (mode.hz < lowest_hz || mode.hz > traced_highest_hz || mode.rms < 1.5 * fit.residual_rms ||
      amplitude > most - least)
    return std::nullopt;
  Oscillation found = as_oscillation(history, flows, rows.front(), mode, onset);
  if (const Mode* beat = find_beat(fit, mode, span_s)) {
    found.beat_hz = beat->hz;
    found.beat_amplitude_pu = found.last_amplitude_pu * beat->rms_most / mode.rms;
  }
  return found;
}

// By bin: the rows that peak there.
using Peaks = std::vector<std::vector<std::size_t>>;
constexpr std::size_t bin_count = static_cast<std::size_t>(traced_highest_hz / bin_hz) + 2;

// The few bins with the highest scores, no two side by side. It leaves each bin its best rows, in order.
std::vector<std::size_t> best_bins(Peaks& peaks, const auto& score_of) {
  std::vector<std::size_t> bins, best;
  for (std::size_t bin = 0; bin < peaks.size(); ++bin) {
    std::ranges::stable_sort(peaks[bin], std::greater(), [&](std::size_t row) { return score_of(row, bin); });
    peaks[bin].resize(std::min(peaks[bin].size(), signals_fitted));
    if (!peaks[bin].empty()) bins.push_back(bin);
  }
  std::ranges::stable_sort(bins, std::greater(),
                           [&](std::size_t bin) { return score_of(peaks[bin].front(), bin); });
  for (const std::size_t bin : bins) {
    const auto is_beside = [&](std::size_t other) { return other + 1 >= bin && bin + 1 >= other; };
    if (best.size() < peaks_max && std::ranges::none_of(best, is_beside)) best.push_back(bin);
  }
  return best;
}

std::vector<Oscillation> find_largest(const History& history, const Flows& flows,
                                      const std::vector<Samples>& spectra, double amplitude_least_pu) {
  // By bin: the signals that peak there, well above their noise and the skirts of any step.
  Peaks peaks(bin_count);
  for (std::size_t row = 0; row < spectra.size(); ++row) {
    const Samples& spectrum = spectra[row];
    // The window leaves little of an oscillation that has only just begun.
    float floor = std::max(static_cast<float>(amplitude_least_pu / 8),
                           0.2F * *std::max_element(spectrum.begin() + 6, spectrum.end()));
    bool knows_noise = false;
    for (std::size_t bin = 2; bin < peaks.size(); ++bin) {
      if (spectrum[bin] < floor || spectrum[bin] < spectrum[bin - 1] || spectrum[bin] <= spectrum[bin + 1])
        continue;
      if (!std::exchange(knows_noise, true)) floor = std::max(floor, 6 * median(spectrum));
      if (spectrum[bin] >= floor) peaks[bin].push_back(row);
    }
  }
  std::vector<Oscillation> found;
  for (const std::size_t bin :
       best_bins(peaks, [&](std::size_t row, std::size_t at) { return spectra[row][at]; })) {
    const auto one = measure(history, flows, peaks[bin], static_cast<double>(bin) * bin_hz);
    if (one && one->amplitude_pu >= amplitude_least_pu && !flows.is_echo(peaks[bin].front(), one->hz))
      found.push_back(*one);
  }
  return found;
}

// Those that stand out most from the frequencies beside them, however much more the flows move at others.
std::vector<Oscillation> find_steady(const History& history, const Flows& flows,
                                     const std::vector<Samples>& spectra, double amplitude_least_pu) {
  const auto prominence = [&](std::size_t row, std::size_t bin) {
    const auto peak = spectra[row].begin() + static_cast<std::ptrdiff_t>(bin);
    const float above = std::reduce(peak + 3, peak + 7);
    return 8 * *peak / (above + (bin > 7 ? std::reduce(peak - 6, peak - 2) : 3 * above));
  };
  Peaks peaks(bin_count);
  for (std::size_t row = 0; row < spectra.size(); ++row) {
    const Samples& spectrum = spectra[row];
    for (std::size_t bin = 3; bin < bin_count; ++bin) {
      if (spectrum[bin] > amplitude_least_pu / 4 && spectrum[bin] >= spectrum[bin - 1] &&
          spectrum[bin] > spectrum[bin + 1] && prominence(row, bin) > 3)
        peaks[bin].push_back(row);
    }
  }
  Peaks largest = peaks;
  best_bins(largest, [&](std::size_t row, std::size_t bin) { return spectra[row][bin]; });
  std::vector<Oscillation> found;
  for (const std::size_t bin : best_bins(peaks, prominence)) {
    largest[bin].push_back(peaks[bin].front());
    for (const std::size_t row : largest[bin]) {
      const auto tone = find_steady_tone(std::span(flows.signals[row]).subspan(flows.first),
                                         samples_per_second, static_cast<double>(bin) * bin_hz, bin_hz);
      if (!tone || tone->mode.hz < lowest_hz || tone->mode.hz > traced_highest_hz) continue;
      const Oscillation one = as_oscillation(history, flows, row, tone->mode, flows.first + tone->onset);
      if (one.amplitude_pu >= amplitude_least_pu && !flows.is_echo(row, one.hz)) found.push_back(one);
      break;
    }
  }
  return found;
}

// A steady tone that a much larger swing covers with its skirts. It shows once that one is taken out.
std::optional<Oscillation> find_covered(const History& history, const Flows& flows, const Oscillation& large,
                                        std::ptrdiff_t onset, double amplitude_least_pu,
                                        bool may_begin_later) {
  constexpr double reach_hz = 8 * bin_hz, step_hz = bin_hz / 8;
  constexpr std::size_t rows_tried = 3;
  const std::ptrdiff_t count = sample_count - onset;
  const Mode mode{large.hz, large.damping};
  const auto since_onset = [&](std::size_t row) {
    return Samples(flows.signals[row].begin() + onset, flows.signals[row].end());
  };
  const ModeRemover alone(mode, 0, count, samples_per_second);
  std::vector<std::pair<double, std::size_t>> rests;
  for (std::size_t row = 0; row < flows.signals.size(); ++row) {
    Samples signal = since_onset(row);
    const double squares = alone.take_from(signal);
    if (std::sqrt(squares / static_cast<double>(count)) > amplitude_least_pu / 2)
      rests.emplace_back(squares, row);
  }
  std::ranges::sort(rests, std::greater());
  rests.resize(std::min(rests.size(), rows_tried));

  // Under a whole beat of the two, they are one swing that grows or fades.
  const double apart_least_hz =
      std::max(one_oscillation_within_hz + step_hz, samples_per_second / static_cast<double>(count));
  struct Best {
    double squares = INFINITY, hz = 0;
    Samples rest;
  };
  std::vector<Best> bests(rests.size());
  for (int step = -static_cast<int>(reach_hz / step_hz); !rests.empty() && step * step_hz <= reach_hz;
       ++step) {
    const double hz = large.hz + step * step_hz;
    if (hz < lowest_hz || std::abs(step * step_hz) < apart_least_hz / 2) continue;
    const ModeRemover remover(mode, hz, count, samples_per_second);
    for (std::size_t at = 0; at < rests.size(); ++at) {
      Samples signal = since_onset(rests[at].second);
      if (const double squares = remover.take_from(signal); squares < bests[at].squares)
        bests[at] = {squares, hz, std::move(signal)};
    }
  }
  for (std::size_t at = 0; at < rests.size(); ++at) {
    if (std::abs(bests[at].hz - large.hz) < apart_least_hz || bests[at].rest.empty()) continue;
    const auto tone = find_steady_tone(bests[at].rest, samples_per_second, bests[at].hz, step_hz);
    if (!tone || tone->mode.hz > traced_highest_hz) continue;
    // One that began later has been fitted wrongly.
    if (tone->onset > tick_rate.per_second / 2)
      return may_begin_later
                 ? find_covered(history, flows, large, onset + tone->onset, amplitude_least_pu, false)
                 : std::nullopt;
    Oscillation one = as_oscillation(history, flows, rests[at].second, tone->mode, onset);
    one.is_steady = true;
    if (one.amplitude_pu >= amplitude_least_pu && !flows.is_echo(rests[at].second, one.hz)) return one;
  }
  return std::nullopt;
}

void correct_if_fast(const History& history, Oscillation& one) {
  one.seeming_hz = one.hz;
  const auto fast = find_fast_swing(history, one.branch, one.is_reactive, one.hz,
                                    std::max(one.last_amplitude_pu, one.amplitude_pu / 4));
  if (!fast) return;
  one.hz = fast->hz;
  one.beat_hz = no_value;
  // It decays as fast as it seemed to, in more cycles.
  one.damping *= one.seeming_hz / one.hz;
  one.damping_error *= one.seeming_hz / one.hz;
  one.amplitude_pu = one.last_amplitude_pu = fast->amplitude_pu;
}

}  // namespace

std::vector<Oscillation> find_oscillations(const History& history, double amplitude_least_pu, Team& team) {
  const Flows flows(history, amplitude_least_pu, team);
  const std::vector<Samples> spectra = spectra_of(flows.levelled);
  std::vector<Oscillation> found = find_largest(history, flows, spectra, amplitude_least_pu);
  for (const Oscillation& steady : find_steady(history, flows, spectra, amplitude_least_pu)) {
    const auto same = std::ranges::find_if(found, [&](const Oscillation& one) {
      return std::abs(one.hz - steady.hz) < one_oscillation_within_hz;
    });
    Oscillation& kept = same != found.end() ? *same : found.emplace_back(steady);
    if (!std::isnan(kept.beat_hz)) continue;  // That fit has parted what this one takes for one tone.
    if (std::abs(kept.damping - steady.damping) > 0.01 && steady.amplitude_pu > kept.last_amplitude_pu / 2)
      kept = steady;
    kept.is_steady = std::abs(kept.damping - steady.damping) <= 0.01;
  }
  const auto large = std::ranges::max_element(found, {}, &Oscillation::last_amplitude_pu);
  if (large != found.end() && large->last_amplitude_pu > 2 * amplitude_least_pu) {
    const std::ptrdiff_t onset = sample_count - 1 - (history.newest().index - large->ticks.front().index);
    const std::optional<Oscillation> covered =
        find_covered(history, flows, *large, onset, amplitude_least_pu, true);
    if (covered && std::ranges::none_of(found, [&](const Oscillation& one) {
          return std::abs(one.hz - covered->hz) < one_oscillation_within_hz;
        }))
      found.push_back(*covered);
  }
  for (Oscillation& one : found) correct_if_fast(history, one);
  return found;
}

}  // namespace meridian::analytics
