#include "backup/pruning.hpp"

#include "site/retention.hpp"
#include "store/retention/retention.hpp"

namespace meridian::backup {

Deleted prunable(const Deleted& recorded, const store::ByKind<archive::WindowSet>& past_time,
                 const site::Site& site, Instant now) {
  const archive::WindowSet held = store::held_windows(site);
  const auto unkept_among = [&](const archive::WindowSet& windows, Duration retention) {
    const Instant before = retention == 0s ? Instant{} : std::max(now - retention, Instant{});
    archive::WindowSet unkept = windows.without(held);
    unkept.remove({archive::window_of(site.slot_at(before)), archive::window_end});
    return unkept;
  };
  const site::RetentionTimes times(site.settings);
  Deleted removable{
      .blocks = {unkept_among(recorded.blocks.frames.shared_with(past_time.frames), times.frames),
                 unkept_among(recorded.blocks.estimates.shared_with(past_time.estimates), times.estimates)},
      .summaries = unkept_among(recorded.summaries, times.summaries)};
  removable.expired =
      recorded.expired.shared_with(removable.blocks.frames).shared_with(removable.blocks.estimates);
  return removable;
}

void require_still_prunable(const Deleted& to_prune, const site::Site& site, Instant now) {
  const Deleted still = prunable(to_prune, to_prune.blocks, site, now);
  const auto keeps_some = [&](store::Kind kind) {
    return !to_prune.blocks[kind].without(still.blocks[kind]).empty();
  };
  if (std::ranges::any_of(store::kinds, keeps_some) || !to_prune.summaries.without(still.summaries).empty())
    throw Error(
        "a hold or a longer retention time was saved during this run, so it has stopped: run it again");
}

}  // namespace meridian::backup
