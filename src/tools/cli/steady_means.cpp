#include "cli/steady_means.hpp"

#include "archive/summaries/summary_reader.hpp"

namespace meridian::cli {
namespace steady_means {
namespace {

constexpr Slot windows_max = 168;  // One an hour for a week.
constexpr Slot intervals_min = 48;
constexpr double coherence_min = 0.5;
constexpr double gap_error_max_rad = 2e-4;
// How far a steady reading's size ranges, with its noise.
constexpr double range_share_max = 0.1;
constexpr double range_floor_pu = 0.03;

// Phasors turn with the frequency, and a summary has only the sum of their directions. Those of two channels
// can be compared if they are over the same times, and haven't gone round the circle. So only single windows
// serve, and a missing frame matters as far as the phasor turns.
Complex steady_mean_of(const archive::Sums& sums, double frames_due) {
  const auto count = static_cast<double>(sums.count);
  const double coherence = std::min(1.0, std::abs(sums.directions) / count);
  const double turn_reach_rad = std::sqrt(6 * (1 - coherence));
  const double size_pu = sums.magnitudes / count;
  const bool is_steady =
      sums.count > 0 && coherence >= coherence_min &&
      (std::floor(frames_due) - count) / count * turn_reach_rad <= gap_error_max_rad &&
      sums.magnitude.high - sums.magnitude.low <= range_share_max * size_pu + range_floor_pu;
  return is_steady ? std::polar(size_pu, std::arg(sums.directions)) : Complex{no_value, no_value};
}

struct IntervalSums {
  std::vector<archive::Sums> channels;
  std::vector<int> rates;  // By station, as in its frames. It is negative for seconds a frame.

  explicit IntervalSums(const grid::Model& model)
      : channels(model.channels.size()), rates(model.stations.size()) {}

  void add(const grid::Model& model, archive::Subject subject, const archive::Summary& part) {
    const grid::StationIndex index = model.find_station(static_cast<StationId>(subject));
    if (index < 0) return;
    for (const archive::Stretch& stretch : part.arrivals.stretches) rates[index] = stretch.data_rate;
    const grid::Station& station = model.stations[index];
    const auto own = std::span(model.channels).subspan(station.first_channel, station.channel_count);
    for (const archive::SignalSums& signal : part.signals) {
      const auto found = std::ranges::find(own, signal.name, &grid::Channel::name);
      if (found != own.end()) channels[station.first_channel + (found - own.begin())].merge(signal.sums);
    }
  }

  [[nodiscard]] std::vector<Complex> means(const grid::Model& model, double seconds) const {
    std::vector<Complex> values_pu(channels.size(), {no_value, no_value});
    for (std::size_t at = 0; at < channels.size(); ++at) {
      const int rate = rates[model.channels[at].station];
      if (rate > 0) values_pu[at] = steady_mean_of(channels[at], rate * seconds + 1e-6);
    }
    return values_pu;
  }
};

}  // namespace
}  // namespace steady_means

archive::Completeness read_steady_means(archive::ArchiveReader& reader, const grid::Model& model,
                                        archive::SlotRange range, const OnMeans& visit) {
  using namespace steady_means;
  const archive::Window first = archive::window_of(range.from + archive::window_slots - 1);
  const Slot windows = archive::window_of(range.until) - first;
  const bool is_long = windows >= intervals_min;
  const Slot step =
      is_long ? archive::window_slots : std::max<Slot>(1, (range.until - range.from) / intervals_min);
  const Slot count = is_long ? std::min(windows, windows_max) : (range.until - range.from) / step;
  const double seconds = static_cast<double>(step) / reader.site()->settings.rate.per_second;

  archive::Completeness completeness;
  archive::VouchingWait wait;
  // A short range is read at once, so that each block is decoded once.
  const Slot at_once = is_long ? 1 : count;
  for (Slot done = 0; done < count; done += at_once) {
    const Slot from = is_long ? archive::first_slot_of(first + done * windows / count) : range.from;
    std::vector<IntervalSums> intervals(at_once, IntervalSums(model));
    const archive::Query query{.range = {from, from + at_once * step}, .stations = {}, .channels = {}};
    const auto add = [&](std::int64_t interval, archive::Subject subject, const archive::Summary& part) {
      intervals.at(interval).add(model, subject, part);
    };
    completeness.add(
        read_frame_summaries(reader, wait, query, archive::Detail::signals_too, {from, step}, add)
            .completeness);
    for (Slot at = 0; at < at_once; ++at) visit(intervals[at].means(model, seconds), done + at + 1, count);
  }
  return completeness;
}

}  // namespace meridian::cli
