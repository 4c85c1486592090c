#include "concentrator/plain/stream_bindings.hpp"

namespace meridian::concentrator {

bool StreamBindings::follow(std::vector<Period> next, Slot present) {
  next.insert(next.begin(), periods_.begin(),
              std::ranges::lower_bound(periods_, next.front().from_slot, {}, &Period::from_slot));
  next.erase(std::ranges::unique(next, {}, &Period::stations).begin(), next.end());
  while (next.size() > 1 && next[1].from_slot < present - rate_.slots_in(kept_for)) next.erase(next.begin());
  for (std::size_t index = 0; index < next.size(); ++index)
    next[index].is_past = index + 1 < next.size() && next[index + 1].from_slot <= present;
  const auto essence = [](const Period& one) { return std::tie(one.from_slot, one.stations, one.is_past); };
  if (std::ranges::equal(next, periods_, {}, essence, essence)) return false;
  periods_ = std::move(next);
  make_splits();
  return true;
}

void StreamBindings::configure(const c37118::Configuration& configuration) {
  configuration_before_ = std::exchange(configuration_, configuration);
  make_splits();
}

void StreamBindings::make_splits() {
  trouble_.clear();
  for (Period& period : periods_) {
    const auto complain = [&](const std::string& cause) {
      if (!period.is_past) on_trouble_(trouble_ = cause);
    };
    period.split = configuration_ ? std::make_shared<devices::StationSplit>(*configuration_, period.stations,
                                                                            complain, configuration_before_)
                                  : std::make_shared<devices::StationSplit>(period.stations);
  }
}

// A wrong clock mustn't hide a frame from its station.
Slot StreamBindings::slot_of(const devices::Arrival& arrival, Instant read_at) const {
  return rate_.at_or_before(std::max(arrival.stamp, read_at - arrival.doubt - stamp_age_max) +
                            frames::off_grid_max);
}

const StreamBindings::Period& StreamBindings::period_for(const devices::Arrival& arrival,
                                                         Instant read_at) const {
  if (periods_.size() == 1) return periods_.front();
  return *std::prev(std::ranges::upper_bound(periods_.begin() + 1, periods_.end(), slot_of(arrival, read_at),
                                             {}, &Period::from_slot));
}

bool StreamBindings::lacks(StationId station) const {
  return configuration_ && std::ranges::none_of(periods_, [&](const Period& period) {
           return !period.is_past && period.split->has(station);
         });
}

}  // namespace meridian::concentrator
