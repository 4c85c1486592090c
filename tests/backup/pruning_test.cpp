#include "backup/pruning.hpp"

#include <gtest/gtest.h>

#include <random>

#include "site/retention.hpp"

namespace meridian::backup {
namespace {

using archive::Window;
using archive::WindowSet;

// The stores' records and their views of the policy are arbitrary, as after any restores and changes.
TEST(Pruning, RemovesJustWhatWasDeletedAndThePresentPolicyWouldDelete) {
  constexpr Window first = 200'000'000, count = 60;
  int removed = 0, spared = 0;
  for (int seed = 1; seed <= 300; ++seed) {
    std::mt19937 random(seed);
    const auto any_window = [&] { return first + static_cast<Window>(random() % count); };
    const auto any_windows = [&] {
      WindowSet windows(archive::WindowSpan{0, any_window()});
      windows.add({any_window(), any_window()});
      return windows;
    };
    const auto any_time = [&]() -> Duration {
      return random() % 3 == 0 ? 0s : 1s * static_cast<int>(1 + random() % 400);
    };
    site::Site site;
    site.settings.retention = any_time();
    if (random() % 2 == 0) site.settings.estimate_retention = any_time();
    if (random() % 2 == 0) site.settings.summary_retention = any_time();
    for (auto holds = random() % 3; holds > 0; --holds) {
      const Slot from = archive::first_slot_of(any_window()) + static_cast<Slot>(random() % 512);
      site.holds.push_back({"hold", from, from + 1 + static_cast<Slot>(random() % 4000)});
    }
    const Instant now = site.settings.rate.time_of(archive::first_slot_of(first + count));
    Deleted recorded{any_windows(), {any_windows(), any_windows()}, any_windows()};
    for (const store::Kind kind : store::kinds) recorded.blocks[kind].add(recorded.expired);
    const store::ByKind<WindowSet> past_time{any_windows(), any_windows()};

    const Deleted gone = prunable(recorded, past_time, site, now);
    require_still_prunable(gone, site, now);
    // A hold that comes during the run stops it, unless the run takes nothing of that window.
    site::Site later = site;
    const Window late = first + seed % count;
    later.holds.push_back({"late", archive::first_slot_of(late), archive::first_slot_of(late) + 1});
    if (gone.blocks.frames.contains(late) || gone.blocks.estimates.contains(late) ||
        gone.summaries.contains(late)) {
      ASSERT_THROW(require_still_prunable(gone, later, now), Error) << seed;
    } else {
      require_still_prunable(gone, later, now);
    }
    const site::RetentionTimes times(site.settings);
    for (Window window = first; window < first + count; ++window) {
      const Slot from = archive::first_slot_of(window), until = archive::first_slot_of(window + 1);
      const auto is_kept = [&](Duration retention) {
        return retention == 0s || site.settings.rate.time_of(until) > now - retention ||
               std::ranges::any_of(site.holds, [&](const site::Hold& hold) {
                 return hold.from_slot < until && hold.until_slot > from;
               });
      };
      const auto may_go = [&](store::Kind kind, Duration retention) {
        return recorded.blocks[kind].contains(window) && past_time[kind].contains(window) &&
               !is_kept(retention);
      };
      const bool frames = may_go(store::Kind::frames, times.frames);
      const bool estimates = may_go(store::Kind::estimates, times.estimates);
      ASSERT_EQ(gone.blocks.frames.contains(window), frames) << seed;
      ASSERT_EQ(gone.blocks.estimates.contains(window), estimates) << seed;
      ASSERT_EQ(gone.expired.contains(window), frames && estimates && recorded.expired.contains(window))
          << seed;
      ASSERT_EQ(gone.summaries.contains(window),
                recorded.summaries.contains(window) && !is_kept(times.summaries))
          << seed;
      removed += frames;
      spared += recorded.blocks.frames.contains(window) && is_kept(times.frames);
    }
  }
  EXPECT_GT(removed, 1000);
  EXPECT_GT(spared, 1000);
}

}  // namespace
}  // namespace meridian::backup
