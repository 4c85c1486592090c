#pragma once

namespace meridian::wire {

// A locked clock can only be wrong by whole seconds, as after a leap second. Its frames' delays are then so
// many seconds and an ordinary link's delay.
constexpr int clock_early_max_ms = 20, ordinary_link_max_ms = 200;

// Zero for any other delay.
constexpr int whole_seconds_in(int delay_ms) {
  const int shifted = delay_ms + clock_early_max_ms;
  return shifted % 1000 <= clock_early_max_ms + ordinary_link_max_ms ? shifted / 1000 : 0;
}

// The least delay from this one on that no reader takes for such a clock's.
constexpr int past_whole_seconds(int delay_ms) {
  const int seconds = whole_seconds_in(delay_ms);
  return seconds > 0 ? seconds * 1000 + ordinary_link_max_ms + 1 : delay_ms;
}

}  // namespace meridian::wire
