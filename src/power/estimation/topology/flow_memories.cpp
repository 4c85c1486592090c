#include "estimation/topology/flow_memories.hpp"

#include "estimation/limits.hpp"

namespace meridian::estimation {

FlowMemories::FlowMemories(ChannelIndex count)
    : fours_((count + lanes - 1) / lanes,
             Four{.busy_s = Floats{} + INFINITY, .unread_s = Floats{} + INFINITY}) {}

void FlowMemories::begin_with(ChannelIndex channel, float squared, int traits) {
  Four& four = fours_[channel / lanes];
  four.usual_squared[channel % lanes] = four.last_squared[channel % lanes] = squared;
  four.traits[channel % lanes] = traits;
}

[[gnu::always_inline, gnu::flatten]] inline void FlowMemories::Four::follow(Ints seen, Floats squared,
                                                                            float gap_s) {
  constexpr float recent_s = 0.06F;
  constexpr float unrest_memory_s = 0.5;
  // A meter's filter spreads a trip over this long. A swing takes longer to bring a steady flow to nothing.
  constexpr float fall_max_s = 0.1F;
  constexpr float surge_max_s = 1;  // A flow that lasts no longer may be a short circuit's.
  constexpr float steady_share_squared = 0.5;
  constexpr auto small_squared = static_cast<float>(square(small_flow_pu));
  const auto is_seen = [&](Seen what) { return seen == static_cast<int>(what); };
  const auto is = [&](int trait) { return (traits & trait) == trait; };
  const auto set = [&](int trait, Ints where, Ints value) { traits ^= (traits ^ value) & where & trait; };
  const auto share_of = [&](float memory_s) { return std::min(gap_s / memory_s, 1.0F); };

  const Ints is_read = ~is_seen(Seen::unread);
  const Ints has_lapsed = (~is_read | (share_of(flow_memory_s) == 1 ? -1 : 0)) & ~is(lost | carried);
  set(slight, has_lapsed, usual_squared <= small_squared);
  set(watched, has_lapsed, Ints{});
  unread_s += gap_s;
  set(fell, is_read & ~is(lost), unread_s <= turn_max_s);
  unread_s = is_read ? 0 : unread_s;
  set(lost, is_read, is_seen(Seen::idle) | is_seen(Seen::cut));

  const Ints counts = is_read & ~is_seen(Seen::cut);
  const auto update = [&](Floats& member, Floats value) { member = counts ? value : member; };
  const Floats miss_pu =
      Floats{std::sqrt(squared[0]), std::sqrt(squared[1]), std::sqrt(squared[2]), std::sqrt(squared[3])} -
      recent_pu;
  const auto size = [](Floats value) { return value > -value ? value : -value; };
  update(recent_pu, recent_pu + (is(watched) ? share_of(recent_s) * miss_pu : miss_pu));
  update(unrest_pu, is(watched) ? unrest_pu + share_of(unrest_memory_s) * (size(miss_pu) - unrest_pu) : 0);
  set(watched, counts, counts);
  update(busy_s, is(lost) ? 0 : busy_s + gap_s);
  set(slight, counts, is(usually_idle) & (busy_s < surge_max_s));
  const Ints keeps_its_size = (2 * squared >= usual_squared) | (size(squared - last_squared) < squared / 10);
  update(unsteady_s, keeps_its_size ? 0 : unsteady_s + gap_s);
  const Ints may_be_tripping = is(carried) & ~keeps_its_size & (unsteady_s <= fall_max_s) &
                               (usual_squared > static_cast<float>(square(fall_seen_min_pu)));
  update(usual_squared, usual_squared + share_of(flow_memory_s) * (squared - usual_squared));
  const Ints is_telling = ~is(usually_idle) | (usual_squared > small_squared);
  // A flow that swings through zero is small just before, and still falling. A short circuit may lower one
  // too, or raise its average, but in one step.
  const Ints is_fading = (squared <= small_squared) & (squared <= steady_share_squared * last_squared) &
                         (last_squared <= falling_share_squared * usual_squared);
  set(carried, counts, may_be_tripping | (is_seen(Seen::flowing) & is_telling & ~is_fading));
  update(last_squared, squared);
}

void FlowMemories::follow(std::span<const Seen> seen, std::span<const float> squares, float gap_s) {
  const std::size_t last = seen.size() - 1;  // Lanes past the end repeat it.
  for (std::size_t index = 0; index < fours_.size(); ++index) {
    solver::fetch_ahead(&fours_[index], 1);
    const auto at = [&](int lane) { return std::min(lanes * index + lane, last); };
    const auto seen_at = [&](int lane) { return static_cast<int>(seen[at(lane)]); };
    fours_[index].follow(Ints{seen_at(0), seen_at(1), seen_at(2), seen_at(3)},
                         Floats{squares[at(0)], squares[at(1)], squares[at(2)], squares[at(3)]}, gap_s);
  }
}

}  // namespace meridian::estimation
