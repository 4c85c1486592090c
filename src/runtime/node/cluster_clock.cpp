#include "node/cluster_clock.hpp"

#include <algorithm>
#include <utility>
#include <vector>

#include "node/unslewed_clock.hpp"

namespace meridian::node {
namespace {

constexpr int majority_least = 3;
constexpr Duration tolerance = 1ms;
constexpr Duration setting_error_max = 10ms;  // Of a machine whose time service works.
constexpr Duration silence_max = 5s;
// Until the stations have given a measure: clocks that are further apart don't tell the same time.
constexpr Duration first_doubt = 50ms;
// Machines that are merely badly set mustn't keep a start waiting.
constexpr Duration machines_apart_max = 500ms;
constexpr Duration trial_max = 5s;    // A start that hears a concentrator has judged its time by then.
constexpr int drift_divisor = 5'000;  // Two free-running crystals part by at most 200 ppm.

// Whether a clock that is read as an answer comes tells the same time as that.
bool fits(Instant clock, Instant told, Duration round_trip) {
  return clock >= told - first_doubt && clock <= told + round_trip + first_doubt;
}

}  // namespace

ClusterClock::Range ClusterClock::Range::aged(Duration steady) const {
  const Duration drift = (steady - as_of) / drift_divisor;
  return {low - drift, high + drift, steady, standing};
}

ClusterClock::Standing ClusterClock::standing() const {
  using enum Standing;
  if (role_ == Role::estimator) {
    if (borne_out_) return counts_on_ ? proven : unopposed;
    return stations_.is == StationsTime::Is::the_same && !outvoted_ ? tentative : opposed;
  }
  const auto is_backed = [&](Standing least) {
    return std::ranges::count_if(ranges_, [&](const auto& one) { return one.second.standing >= least; }) >=
           majority_least;
  };
  // So a relay hears of it from the stores.
  if (std::ranges::count(ranges_, opposed, [](const auto& one) { return one.second.standing; }) >=
          majority_least &&
      !is_backed(unopposed))
    return opposed;
  return is_backed(proven) ? proven : is_backed(unopposed) ? unopposed : tentative;
}

bool ClusterClock::is_in_doubt(Duration steady) const {
  const auto is_recent = [&](const auto& entry) { return steady - entry.second < trial_max / 2; };
  return is_tentative() &&
         (role_ == Role::estimator || std::ranges::count_if(doubted_at_, is_recent) >= majority_least);
}

bool ClusterClock::heeds_tentative_clocks() const {
  if (role_ != Role::estimator) return role_ != Role::gateway;
  return !borne_out_ && (legacy_ == Legacy::awaited || legacy_ == Legacy::given_up);
}

bool ClusterClock::is_against_the_proven(const Range& range) const {
  if (range.standing != Standing::unopposed) return false;
  bool is_against = false;
  for (const auto& [estimator, other] : ranges_) {
    if (other.standing != Standing::proven || range.as_of - other.as_of > silence_max) continue;
    if (range.low <= other.high + first_doubt && range.high >= other.low - first_doubt) return false;
    is_against = true;
  }
  return is_against;
}

void ClusterClock::observe(NodeId estimator, Duration asked, Instant its_clock, Duration answered,
                           Standing standing, Instant machine_clock) {
  doubted_at_.erase(estimator);
  if (standing > Standing::tentative || heeds_tentative_clocks()) {
    const Duration told = its_clock.time_since_epoch();
    narrow(estimator, {told - answered, told - asked, answered, standing});
    std::erase_if(ranges_, [&](const auto& entry) { return is_against_the_proven(entry.second); });
    return;
  }
  first_unheeded_at_ = first_unheeded_at_.value_or(answered);
  if (standing == Standing::opposed ? fits(machine_clock, its_clock, answered - asked)
                                    : answered - *first_unheeded_at_ < trial_max)
    doubted_at_[estimator] = answered;
}

// One node that agrees with the machine's clock settles it, so no single node can mislead a start.
void ClusterClock::inherit(Duration asked, Instant its_clock, Duration answered, Instant machine_clock) {
  if (legacy_ != Legacy::awaited && legacy_ != Legacy::taken) return;
  const Duration round_trip = answered - asked;
  const Instant so_far = legacy_ == Legacy::taken ? zero_ + answered : its_clock + round_trip / 2;
  legacy_ = fits(machine_clock, its_clock, round_trip) ? Legacy::same_as_machine : Legacy::taken;
  zero_ = (legacy_ == Legacy::taken ? std::clamp(so_far, its_clock, its_clock + round_trip) : machine_clock) -
          answered;
  stations_ = {.doubt = first_doubt};
  counts_on_ = has_witness_ = true;
  borne_out_ &= legacy_ != Legacy::taken;
  std::erase_if(ranges_, [](const auto& entry) { return entry.second.standing <= Standing::tentative; });
}

void ClusterClock::note_machine(NodeId node, Duration asked, Instant its_clock, Duration answered) {
  if (role_ != Role::estimator || borne_out_) return;
  const Duration told = its_clock.time_since_epoch();
  machines_[node] = {told - answered, told - asked, answered};
}

// A time that is too early takes no feed into the future.
bool ClusterClock::most_machines_are_behind(Duration steady) const {
  const Duration offset = zero_.time_since_epoch();
  int heard = 0;
  int behind = 0;
  for (const auto& [node, range] : machines_) {
    if (steady - range.as_of > silence_max) continue;
    ++heard;
    behind += static_cast<int>(range.high < offset - machines_apart_max);
  }
  return 2 * behind > heard;
}

void ClusterClock::narrow(NodeId estimator, const Range& fresh) {
  Range& known = ranges_.try_emplace(estimator, fresh).first->second;
  const Range old = known.aged(fresh.as_of);
  known = {std::max(old.low, fresh.low), std::min(old.high, fresh.high), fresh.as_of, fresh.standing};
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
  is_machine_early_ &= machine_clock > zero_ + after + setting_error_max;
  const Duration told = own(machine_clock, after).time_since_epoch();
  narrow(self, {told - after, told - before, after, standing()});
  const Instant zero = now(machine_clock, after) - after;
  const Instant before_it = std::exchange(zero_, zero);
  note_machine(self, before, machine_clock, after);
  // Stations have borne out a time that it inherited, whatever the machines say.
  outvoted_ = !borne_out_ && !counts_on_ && most_machines_are_behind(after);
  const auto creep_max =
      std::chrono::ceil<Duration>((after - std::exchange(zero_as_of_, after)) * crystal_error_max);
  if (abs(zero - before_it) <= stations_.doubt) {
    if (counts_on_) zero_ = std::clamp(zero, before_it - creep_max, before_it + creep_max);
    return;
  }
  if (counts_on_ && zero < before_it) former_zero_ = before_it;
  // The stations' word was about the old time. If the others have moved it, ours may be the right one.
  stations_.lead = 0us;
  counts_on_ &= abs(zero.time_since_epoch() + after - told) <= stations_.doubt;
}

void ClusterClock::note(StationsTime stations) {
  using enum StationsTime::Is;
  borne_out_ |= stations.is == the_same || (stations.is == unopposed && !outvoted_);
  has_witness_ |= stations.is == the_same || (stations.is == unopposed && stations.has_witness);
  was_timely_ |= stations.is == the_same;
  if (stations.is == unopposed) return;
  if (stations.is != the_same && legacy_ != Legacy::awaited) legacy_ = Legacy::given_up;
  stations_ = stations;
  counts_on_ = (counts_on_ || stations.is == the_same) && stations.lead;
  if (stations.is != the_same) is_machine_early_ = stations.is == earlier;
  // Their frames may only have been held up.
  returning_ = former_zero_ && stations.lead > 0us && *former_zero_ > zero_ &&
               abs(*former_zero_ - zero_ - *stations.lead) <= 2 * stations.doubt;
}

Instant ClusterClock::own(Instant machine_clock, Duration steady) const {
  if (returning_) return *former_zero_ + steady;
  if (!counts_on_) return machine_clock;
  const Instant counted = zero_ + steady;
  if (is_machine_early_ && machine_clock > counted + setting_error_max) return counted;
  const Duration lead = *stations_.lead;
  // Delay hides some of a lead, so any clock will do that the stations are nearer to.
  const bool believed =
      machine_clock >= counted + std::min(lead, 0us) - stations_.doubt &&
      machine_clock <= counted + (lead > 0us ? 2 * lead + stations_.doubt : 0us) + stations_.doubt;
  return believed ? machine_clock : counted;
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
  // A third that is ahead would close slots before their frames exist. To go back a little spoils none.
  const Duration lateness = stations_.is == StationsTime::Is::earlier ? -stations_.lead.value_or(0us) : 0us;
  const auto is_near = [&](const auto& entry) {
    return entry.second.high >= offset - stations_.doubt - lateness;
  };
  if (std::ssize(ranges_) == majority_least && behind == 2 && std::ranges::count_if(ranges_, is_near) > 1)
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
