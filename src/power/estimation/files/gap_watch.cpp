#include "estimation/files/gap_watch.hpp"

#include "estimation/memory/frozen_readings.hpp"

namespace meridian::estimation {
namespace {

// Every station reports once a second. These two bound the memory.
constexpr Duration next_reading_wait_max = 1100ms;
constexpr std::size_t held_timestamps_max = 300;

}  // namespace

// The period falls at once and rises slowly, so that one gap doesn't hide the next.
void GapWatch::Pace::step_to(Instant time) {
  if (last) period = std::min<Duration>(time - *last, period.value_or(time - *last) * 5 / 4);
  last = time;
}

void GapWatch::follow(grid::ChannelIndex channel, Held& now) {
  Track& track = tracks_[channel];
  const Complex value_pu = now.readings.values_pu[channel];
  const bool repeats = std::exchange(track.value_pu, value_pu) == value_pu;
  if (const std::int64_t at = std::exchange(track.returned_at, -1); at >= given_) {
    Held& then = held_[at - given_];
    --then.awaited;
    if (repeats)
      then.readings.remarks.push_back({Subject::channel, channel, Verdict::excluded, Reason::frozen_value});
  }
  Pace& pace = track.pace;
  if (!pace.period) pace.period = file_.period;
  const bool is_after_gap =
      pace.period && (!pace.last || now.readings.time - *pace.last > *pace.period * 3 / 2);
  pace.step_to(now.readings.time);
  if (!is_after_gap || repeats || size_of(value_pu) <= still_reading_max_pu) return;
  track.returned_at = given_ + std::ssize(held_) - 1;
  ++now.awaited;
}

void GapWatch::take(Readings readings) {
  file_.step_to(readings.time);
  Held& now = held_.emplace_back(std::move(readings));
  std::vector<bool> is_unfit(tracks_.size());
  for (const Finding& remark : now.readings.remarks) {
    if (remark.subject == Subject::channel) is_unfit[remark.index] = true;
  }
  for (const grid::Station& station : model_->stations) {
    if (!station.is_signed()) continue;
    for (auto channel = station.first_channel; channel < station.first_channel + station.channel_count;
         ++channel) {
      if (!is_unfit[channel] && !std::isnan(now.readings.values_pu[channel].real())) follow(channel, now);
    }
  }
}

std::optional<Readings> GapWatch::next() {
  const auto must_wait = [&] {
    return held_.front().awaited > 0 && held_.size() < held_timestamps_max &&
           held_.back().readings.time - held_.front().readings.time < next_reading_wait_max;
  };
  while (held_.empty() || must_wait()) {
    std::optional<Readings> readings = source_();
    if (!readings) break;
    take(std::move(*readings));
  }
  if (held_.empty()) return std::nullopt;
  Readings readings = std::move(held_.front().readings);
  held_.pop_front();
  ++given_;
  return readings;
}

}  // namespace meridian::estimation
