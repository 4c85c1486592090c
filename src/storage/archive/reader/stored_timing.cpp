#include "archive/reader/stored_timing.hpp"

#include <algorithm>
#include <ranges>

#include "site/history/history.hpp"

namespace meridian::archive {
namespace {

// All in this namespace is release 0.3's guess at a frame's clock, which its frames keep. It must not change.

// A locked clock can only be wrong by whole seconds, as after a leap second. Its frames' delays are then so
// many seconds and an ordinary link's delay. Zero for any other delay.
int whole_seconds_in(int delay_ms) {
  constexpr int clock_early_max_ms = 20, ordinary_link_max_ms = 200;
  const int shifted = delay_ms + clock_early_max_ms;
  return shifted % 1000 <= clock_early_max_ms + ordinary_link_max_ms ? shifted / 1000 : 0;
}

// Whether these frames may be the end of a longer run in the next or previous window, which isn't at hand. A
// burst isn't: its delays fall as fast as its stamps rise. Nor is a stretch of a backlog that drains slowly:
// its delay falls into or out of the run by no more than the time between two frames, where a clock's would
// jump.
bool is_cut_by_window(const Block& block, std::size_t first, std::size_t last, SlotRate rate) {
  if (last - first < 2 || last - first + 1 == block.size()) return false;
  const Slot span = block.slot_at(last) - block.slot_at(first);
  const Slot spacing = span / static_cast<Slot>(last - first);
  const Window window = block.key().window;
  const bool is_at_edge = block.slot_at(first) - spacing < first_slot_of(window) ||
                          block.slot_at(last) + spacing >= first_slot_of(window + 1);
  const auto drains_after = [&](std::size_t at) {
    const int fall_ms = block[at].delay_ms - block[at + 1].delay_ms;
    return fall_ms > 0 && (fall_ms - 1) * Slot{rate.per_second} <= 1000 * spacing;  // Delays are rounded.
  };
  if ((first > 0 && drains_after(first - 1)) || (last + 1 < block.size() && drains_after(last))) return false;
  return is_at_edge &&
         2 * std::abs(block[last].delay_ms - block[first].delay_ms) * rate.per_second < 1000 * span;
}

// The first and last of a second's frames on end that all pass the test, with the one at `index` among them.
// At a window's edge fewer may do.
template <class Test>
std::optional<std::pair<std::size_t, std::size_t>> second_around(const Block& block, std::size_t index,
                                                                 SlotRate rate, const Test& passes) {
  if (!passes(index)) return std::nullopt;
  std::size_t first = index, last = index;
  while (block.slot_at(last) - block.slot_at(first) < rate.per_second) {
    if (first > 0 && passes(first - 1)) {
      --first;
    } else if (last + 1 < block.size() && passes(last + 1)) {
      ++last;
    } else if (is_cut_by_window(block, first, last, rate)) {
      break;
    } else {
      return std::nullopt;
    }
  }
  return std::pair{first, last};
}

// The same whole number of seconds shows in frame after frame. A backlog's delays mostly fall as it drains,
// and a concentrator that knows of the wait stores none that look so.
bool is_whole_seconds_late(const Block& block, std::size_t index, SlotRate rate) {
  const auto seconds_late = [&](std::size_t at) { return whole_seconds_in(block[at].delay_ms); };
  const int seconds = seconds_late(index);
  return seconds > 0 &&
         second_around(block, index, rate, [&](std::size_t at) { return seconds_late(at) == seconds; });
}

// Later than the site is made for, and neither a backlog that drains nor a queue that fills.
bool is_steadily_late(const Block& block, std::size_t index, SlotRate rate, Duration wait) {
  constexpr Duration delay_max = 10s;
  constexpr int change_max_ms = 100;
  const auto is_late = [&](std::size_t at) {
    return block[at].delay_ms * 1ms > wait + wire::late_past_wait && block[at].delay_ms * 1ms <= delay_max;
  };
  if (!is_late(index)) return false;
  auto second = second_around(block, index, rate, is_late);
  // A block that has only just begun has less than a second to go by.
  if (block.slot_at(block.size() - 1) - block.slot_at(0) < rate.per_second &&
      std::ranges::all_of(std::views::iota(std::size_t{0}, block.size()), is_late))
    second = {0, block.size() - 1};
  if (!second) return false;
  const auto [first, last] = *second;
  // A link's jitter only adds to a delay.
  int early_ms = block[first].delay_ms, late_ms = block[last].delay_ms;
  for (std::size_t step = 1; step <= (last - first) / 4; ++step) {
    early_ms = std::min<int>(early_ms, block[first + step].delay_ms);
    late_ms = std::min<int>(late_ms, block[last - step].delay_ms);
  }
  return std::abs(late_ms - early_ms) <= change_max_ms;
}

}  // namespace

StoredTiming::StoredTiming(const site::Site& site)
    : rate_(site.settings.rate),
      wait_(site.settings.wait),
      upgraded_from_(site::first_slot_under(site, site::Release::v0_4)) {}

TimeRemark StoredTiming::of(const Block& block, std::size_t index) const {
  const Item item = block[index];
  if (item.standing == wire::Standing::early && wire::standing_of(item.delay_ms) != item.standing)
    return {{wire::TimeQuality::presumed, wire::timing_in(item.delay_ms).delay_ms}, false, true};
  if (const auto verdict = wire::verdict_in(item.delay_ms, item.slot >= upgraded_from_)) return {*verdict};
  using enum wire::TimeQuality;
  const wire::TimeQuality guess = is_whole_seconds_late(block, index, rate_)     ? wrong
                                  : is_steadily_late(block, index, rate_, wait_) ? late
                                                                                 : good;
  return {{guess, item.delay_ms}, true};
}

std::string_view TimeRemark::text() const {
  if (is_contradicted) return "time disputed";
  if (quality == wire::TimeQuality::late && is_guessed) return "steadily late";
  constexpr std::array<std::string_view, 5> texts{"", "late", "time unconfirmed", "stamp far from now",
                                                  "time presumed"};
  return texts.at(static_cast<std::size_t>(quality));
}

}  // namespace meridian::archive
