#include "node/cluster_clock.hpp"

#include <algorithm>
#include <utility>
#include <vector>

namespace meridian::node {
namespace {

constexpr int majority_least = 3;
constexpr Duration tolerance = 1ms;
constexpr Duration silence_max = 5s;
constexpr int drift_divisor = 5'000;  // Two free-running crystals part by at most 200 ppm.

}  // namespace

ClusterClock::Range ClusterClock::Range::aged(Duration steady) const {
  const Duration drift = (steady - as_of) / drift_divisor;
  return {low - drift, high + drift, steady};
}

void ClusterClock::observe(NodeId estimator, Duration asked, Instant its_clock, Duration answered) {
  const Range fresh{its_clock.time_since_epoch() - answered, its_clock.time_since_epoch() - asked, answered};
  Range& known = ranges_.try_emplace(estimator, fresh).first->second;
  const Range old = known.aged(answered);
  known = {std::max(old.low, fresh.low), std::min(old.high, fresh.high), answered};
  if (known.low > known.high) known = fresh;  // That clock has stepped.
  forget_the_silent();
}

// Their ranges only widen, and would vote for this machine's clock for ever. Silence is measured from the
// third latest answer, so a node that is cut off from all keeps what it knew.
void ClusterClock::forget_the_silent() {
  if (std::ssize(ranges_) <= majority_least) return;
  std::vector<Duration> heard_at;
  heard_at.reserve(ranges_.size());
  for (const auto& [estimator, range] : ranges_) heard_at.push_back(range.as_of);
  std::ranges::sort(heard_at, std::greater{});
  std::erase_if(ranges_, [&](const auto& entry) {
    return entry.second.as_of < heard_at[majority_least - 1] - silence_max;
  });
}

void ClusterClock::observe_own(NodeId self, Duration before, Instant machine_clock, Duration after) {
  observe(self, before, own(machine_clock, after), after);
  const Instant zero = now(machine_clock, after) - after;
  // The others have moved the time, and the stations' word was about the old one.
  if (abs(zero - std::exchange(zero_, zero)) > stations_.doubt) refuses_earlier_ = refuses_later_ = false;
}

void ClusterClock::note(StationsTime stations) {
  using enum StationsTime::Is;
  stations_ = stations;
  refuses_earlier_ = stations.is == the_same || (refuses_earlier_ && stations.is == later);
  refuses_later_ = stations.is == the_same || (refuses_later_ && stations.is == earlier);
}

Instant ClusterClock::own(Instant machine_clock, Duration steady) const {
  const Instant counted = zero_ + steady;
  const bool refused = (refuses_earlier_ && machine_clock < counted - stations_.doubt) ||
                       (refuses_later_ && machine_clock > counted + stations_.doubt);
  return refused ? counted : machine_clock;
}

Instant ClusterClock::now(Instant machine_clock, Duration steady) const {
  const Instant own_clock = own(machine_clock, steady);
  const Duration offset = own_clock.time_since_epoch() - steady;
  int ahead = 0;
  int behind = 0;
  for (const auto& [estimator, known] : ranges_) {
    const Range range = known.aged(steady);
    ahead += static_cast<int>(range.low > offset + tolerance);
    behind += static_cast<int>(range.high < offset - tolerance);
  }
  // A node that hears several cells goes by most of their estimators, so no one cell moves its time.
  int majority = std::max(majority_least, static_cast<int>(ranges_.size()) / 2 + 1);
  // Of the last three estimators, two can outvote the third only with the stations on their side.
  if (std::ssize(ranges_) == majority_least && ahead == 2 && stations_.is == StationsTime::Is::later)
    majority = 2;
  if (ahead < majority && behind < majority) return own_clock;
  std::vector<Duration> offsets;
  offsets.reserve(ranges_.size());
  for (const auto& [estimator, range] : ranges_) offsets.push_back(range.low + (range.high - range.low) / 2);
  std::ranges::sort(offsets);
  // Only as far as a majority goes: of four clocks, two mustn't move it with a third that is barely off.
  return Instant{steady + (ahead >= majority ? offsets[offsets.size() - majority] : offsets[majority - 1])};
}

}  // namespace meridian::node
