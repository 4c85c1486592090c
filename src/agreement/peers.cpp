#include "agreement/peers.hpp"

namespace meridian::agreement {
namespace {

constexpr Duration round_trip_max = 80ms;
constexpr Duration outage_least = 200ms;  // A longer gap says nothing about how evenly heartbeats come.

// A slot's backup is the replica whose own turn was two slots before, and comes again three after. Standing
// in for the slot just before its own would make that one late too, and so on down the line.
constexpr int backup_stride = 3;

template <class T>
T nth_highest(BySeat<T> values, int n) {
  std::ranges::sort(values, std::greater{});
  return values[n - 1];
}

void check_span(Duration span) {
  if (span < 0us || span > span_max) throw Malformed("a heartbeat's time is out of range");
}

}  // namespace

void Peers::on_heartbeat(Seat from, const Heartbeat& heartbeat) {
  if (heartbeat.echoes.size() != replica_count) throw Malformed("a heartbeat must echo five replicas");
  const Duration echo = heartbeat.echoes[self_];
  for (const Duration span :
       {heartbeat.clock.time_since_epoch(), heartbeat.stamp, echo, heartbeat.health.typical_age})
    check_span(span);
  Other& other = others_[from];
  if (echo != 0us) {
    other.round_trip += (std::clamp(watch_.since(echo), 0us, round_trip_max) - other.round_trip) / 8;
  }
  other.longest_gap -= other.longest_gap / 128;
  if (const Duration gap = silence_of(from); gap < outage_least)
    other.longest_gap = std::max(other.longest_gap, gap);
  BySeat<Duration> gaps{};
  std::ranges::transform(others_, gaps.begin(), &Other::longest_gap);
  silence_allowed_ = std::clamp(2 * nth_highest(gaps, 2), silence_max, 3 * silence_max);
  other.heard_at = watch_.steady();
  other.clock = heartbeat.clock;
  other.stamp = heartbeat.stamp;
  other.health = heartbeat.health;
}

Duration Peers::silence_of(Seat seat) const {
  return seat == self_ ? 0us : watch_.since(others_[seat].heard_at);
}

bool Peers::hears(Seat seat) const { return silence_of(seat) <= silence_allowed_; }

bool Peers::hears_majority() const {
  int heard = 0;
  for (Seat seat = 0; seat < replica_count; ++seat) heard += hears(seat);
  return heard >= majority;
}

std::vector<Duration> Peers::echoes() const {
  std::vector<Duration> echoes(replica_count);
  for (Seat seat = 0; seat < replica_count; ++seat) {
    const Other& other = others_[seat];
    if (seat != self_ && hears(seat)) echoes[seat] = other.stamp + watch_.since(other.heard_at);
  }
  return echoes;
}

std::optional<Instant> Peers::majority_time() const {
  if (!hears_majority()) return std::nullopt;
  BySeat<Instant> clocks{};
  for (Seat seat = 0; seat < replica_count; ++seat) {
    if (hears(seat)) clocks[seat] = others_[seat].clock + watch_.since(others_[seat].heard_at);
  }
  clocks[self_] = watch_.clock();
  return nth_highest(clocks, majority);
}

Duration Peers::round_trip() const {
  BySeat<Duration> trips{};
  for (Seat seat = 0; seat < replica_count; ++seat) trips[seat] = others_[seat].round_trip;
  return nth_highest(trips, 2);
}

Duration Peers::usual_age() const {
  BySeat<Duration> ages{};
  for (Seat seat = 0; seat < replica_count; ++seat) {
    if (seat != self_ && hears(seat)) ages[seat] = health(seat).typical_age;
  }
  return nth_highest(ages, 2);
}

BySeat<int> Peers::concentrator_counts() const {
  BySeat<int> counts{};
  for (Seat seat = 0; seat < replica_count; ++seat)
    counts[seat] = hears(seat) ? health(seat).concentrators : 0;
  return counts;
}

// Judged against the median, so that a concentrator can't pick the proposer by talking to only one. But when
// a cut heals, the replicas that have no links yet may be the majority.
bool Peers::short_of_concentrators() const {
  const BySeat<int> counts = concentrator_counts();
  return counts[self_] < nth_highest(counts, majority) || 2 * counts[self_] < nth_highest(counts, 1);
}

bool Peers::another_is_benched() const {
  for (Seat seat = 0; seat < replica_count; ++seat) {
    if (seat != self_ && hears(seat) && health(seat).benched_until > 0) return true;
  }
  return false;
}

bool Peers::can_do_without_us(Slot slot) const {
  int fit = 0;
  for (Seat seat = 0; seat < replica_count; ++seat) {
    fit += seat != self_ && hears(seat) && health(seat).voting && health(seat).is_fit_for(slot);
  }
  return fit >= majority;
}

int Peers::rank(Slot slot, Seat first) const {
  const auto can_vote = [&](Seat seat) {
    return hears(seat) && slot >= health(seat).floor && slot < health(seat).horizon;
  };
  // Just after a cut heals nobody is fit, and only some have their links back. One concentrator's word counts
  // for nothing here either.
  const BySeat<int> counts = concentrator_counts();
  const int most = nth_highest(counts, 1);
  const auto tier_of = [&](Seat seat) {
    return health(seat).is_fit_for(slot) ? 0 : counts[seat] + 1 >= most ? 1 : 2;
  };
  int ahead = 0;
  for (const int tier : {0, 1, 2}) {
    for (int step = 0; step < replica_count; ++step) {
      const Seat seat = (first + step * backup_stride) % replica_count;
      if (!can_vote(seat) || tier_of(seat) != tier) continue;
      if (seat == self_) return ahead;
      ++ahead;
    }
  }
  return replica_count;
}

}  // namespace meridian::agreement
