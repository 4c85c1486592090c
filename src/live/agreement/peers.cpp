#include "agreement/peers.hpp"

#include <ranges>

namespace meridian::agreement {
namespace {

constexpr Duration round_trip_max = 80ms;
constexpr Duration clocks_apart_max = 500ms;

template <class T>
T nth_highest(BySeat<T> values, int n) {
  std::ranges::sort(values, std::greater{});
  return values[n - 1];
}

}  // namespace

void Peers::on_heartbeat(Seat from, const Heartbeat& heartbeat) {
  if (heartbeat.echoes.size() != replica_count) throw Malformed("a heartbeat must echo five replicas");
  const Duration echo = heartbeat.echoes[self_];
  check_plausible(heartbeat.clock, heartbeat.stamp, echo);
  Other& other = others_[from];
  if (echo != 0us) {
    other.round_trip += (std::clamp(watch_.since(echo), 0us, round_trip_max) - other.round_trip) / 8;
  }
  other.heard_at = watch_.steady();
  other.clock = heartbeat.clock;
  other.stamp = heartbeat.stamp;
  other.health = heartbeat.health;
  for (Seat seat = 0; seat < replica_count; ++seat)
    other.hears[seat] = seat == from || heartbeat.echoes[seat] != 0us;
  if (!other.health.voting || other.health.concentrators == 0) other.unready_at = watch_.steady();
  follow_cuts();
}

void Peers::follow_cuts() {
  for (Seat seat = 0; seat < replica_count; ++seat) {
    const auto hears_it = [&](Seat other) {
      return other != self_ && hears(other) && others_[other].hears[seat];
    };
    const bool is_beyond =
        !hears(seat) && std::ranges::count_if(std::views::iota(0, replica_count), hears_it) >= majority - 1;
    std::optional<Duration>& since = others_[seat].beyond_a_cut_since;
    since = is_beyond ? std::optional(since.value_or(watch_.steady())) : std::nullopt;
  }
}

bool Peers::works_beyond_a_cut(Seat seat) const {
  const std::optional<Duration>& since = others_[seat].beyond_a_cut_since;
  return since && watch_.since(*since) > silence_max;
}

Duration Peers::silence_of(Seat seat) const {
  return seat == self_ ? 0us : watch_.since(others_[seat].heard_at);
}

std::bitset<replica_count> Peers::heard_by(Seat listener) const {
  if (listener != self_) return others_[listener].hears;
  std::bitset<replica_count> heard;
  for (Seat seat = 0; seat < replica_count; ++seat) heard[seat] = hears(seat);
  return heard;
}

bool Peers::all_hear_all() const {
  return count_heard_within(silence_suspect) == replica_count &&
         std::ranges::all_of(std::views::iota(0, replica_count),
                             [&](Seat seat) { return heard_by(seat).all(); });
}

bool Peers::bridges_a_cut_from(Seat seat) const {
  const auto is_beyond = [&](Seat other) {
    return hears(other) && !heard_by(other)[seat] && heard_by(other).count() >= majority;
  };
  return seat != self_ && hears(seat) && std::ranges::any_of(std::views::iota(0, replica_count), is_beyond);
}

bool Peers::bridges_a_cut() const {
  return std::ranges::any_of(std::views::iota(0, replica_count),
                             [&](Seat seat) { return bridges_a_cut_from(seat); });
}

int Peers::count_heard_within(Duration span) const {
  int heard = 0;
  for (Seat seat = 0; seat < replica_count; ++seat) heard += silence_of(seat) <= span;
  return heard;
}

bool Peers::most_are_strained() const {
  int strained = 0;
  for (Seat seat = 0; seat < replica_count; ++seat) strained += health(seat).strained != 0 && is_about(seat);
  return strained >= majority;
}

BySeat<wire::Shed> Peers::wishes() const {
  BySeat<wire::Shed> wishes{};
  for (Seat seat = 0; seat < replica_count; ++seat) {
    if (is_about(seat)) wishes[seat] = health(seat).wish();
  }
  return wishes;
}

bool Peers::can_propose(Seat seat, Slot slot, SlotRate rate) const {
  const Health& its = health(seat);
  const bool yet_to_begin = rate.at_or_before(others_[seat].clock) < its.floor;
  return hears(seat) && (its.voting || yet_to_begin) && its.concentrators > 0 && slot >= its.floor &&
         slot < its.horizon;
}

bool Peers::is_another_ready_for(Duration span) const {
  for (Seat seat = 0; seat < replica_count; ++seat) {
    if (seat != self_ && hears(seat) && ready_for(seat) >= span) return true;
  }
  return false;
}

std::vector<Duration> Peers::echoes() const {
  std::vector<Duration> echoes(replica_count);
  for (Seat seat = 0; seat < replica_count; ++seat) {
    const Other& other = others_[seat];
    if (seat != self_ && hears(seat)) echoes[seat] = other.stamp + watch_.since(other.heard_at);
  }
  return echoes;
}

BySeat<Instant> Peers::clocks() const {
  BySeat<Instant> clocks{};
  for (Seat seat = 0; seat < replica_count; ++seat) {
    if (hears(seat)) clocks[seat] = others_[seat].clock + watch_.since(others_[seat].heard_at);
  }
  clocks[self_] = watch_.clock();
  return clocks;
}

std::optional<Instant> Peers::majority_time() const {
  if (!hears_majority()) return std::nullopt;
  return std::min(nth_highest(clocks(), majority), watch_.clock() + clocks_apart_max);
}

bool Peers::majority_has_our_time() const {
  const auto is_ours = [&](Instant clock) { return abs(clock - watch_.clock()) < clocks_apart_max; };
  return std::ranges::count_if(clocks(), is_ours) >= majority;
}

Duration Peers::round_trip() const {
  BySeat<Duration> trips{};
  for (Seat seat = 0; seat < replica_count; ++seat) {
    if (hears(seat)) trips[seat] = others_[seat].round_trip;
  }
  return nth_highest(trips, count_heard_within(silence_max) > majority ? 2 : 1);
}

int Peers::concentrators_heard_by(int others) const {
  BySeat<int> counts{};
  for (Seat seat = 0; seat < replica_count; ++seat) {
    if (seat != self_ && hears(seat)) counts[seat] = health(seat).concentrators;
  }
  return nth_highest(counts, others);
}

}  // namespace meridian::agreement
