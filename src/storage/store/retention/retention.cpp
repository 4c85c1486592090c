#include "store/retention/retention.hpp"

namespace meridian::store {
namespace {

// Each look goes by fingerprints in memory, unless the page has changed.
constexpr int pages_tested_at_once_max = 64;
constexpr std::size_t thinned_at_once_max = 64;
constexpr std::uint64_t thinned_bytes_at_once_max = 32 << 20;  // What stays must be written again.

Kind other_than(Kind kind) { return kind == Kind::frames ? Kind::estimates : Kind::frames; }

WindowSet windows_before(Window until) { return WindowSet(archive::WindowSpan{0, until}); }

std::optional<Window> first_stored(SegmentStore& segment_store, const WindowSet& windows) {
  for (const auto [from, until] : windows.spans()) {
    if (const std::vector<Window> first = segment_store.windows(from, until, 1); !first.empty())
      return first.front();
  }
  return std::nullopt;
}

}  // namespace

WindowSet held_windows(const site::Site& site) {
  WindowSet held;
  for (const site::Hold& hold : site.holds)
    held.add({archive::window_of(hold.from_slot), archive::window_of(hold.until_slot - 1) + 1});
  return held;
}

void Retention::on_site(const site::Site& site) {
  WindowSet held = held_windows(site);
  const std::scoped_lock lock(mutex_);
  held_ = std::move(held);
}

void Retention::on_leave(Duration until) {
  const std::scoped_lock lock(mutex_);
  leave_until_ = until;
}

bool Retention::has_leave() const {
  const std::scoped_lock lock(mutex_);
  return host_.steady_time() < leave_until_;
}

void Retention::on_events(WindowSet protected_windows) {
  const std::scoped_lock lock(mutex_);
  protected_ = std::move(protected_windows);
}

void Retention::set_horizons(Horizons horizons) {
  const bool may_advance = has_leave();
  const std::scoped_lock lock(mutex_);
  for (Window Horizons::*one :
       std::array<Window Horizons::*, 3>{&Horizons::frames, &Horizons::estimates, &Horizons::summaries}) {
    if (may_advance || horizons.*one < horizons_.*one) horizons_.*one = horizons.*one;
  }
}

Retention::Horizons Retention::horizons() const {
  const std::scoped_lock lock(mutex_);
  return horizons_;
}

bool Retention::is_kept(Window window, Kind kind) const {
  const std::scoped_lock lock(mutex_);
  return window >= horizons_[kind] || held_.contains(window) ||
         (window >= horizons_.summaries &&
          (protected_.contains(window) || !released_[kind].contains(window)));
}

bool Retention::is_held(Window window) const {
  const std::scoped_lock lock(mutex_);
  return held_.contains(window);
}

bool Retention::is_protected(Window window) const {
  const std::scoped_lock lock(mutex_);
  return protected_.contains(window);
}

WindowSet Retention::held() const {
  const std::scoped_lock lock(mutex_);
  return held_;
}

WindowSet Retention::past_time(Kind kind) const {
  const std::scoped_lock lock(mutex_);
  WindowSet windows =
      WindowSet(archive::WindowSpan{horizons_.summaries, horizons_[kind]}).without(protected_);
  windows.add({0, std::min(horizons_.summaries, horizons_[kind])});
  return windows.without(held_);
}

WindowSet Retention::without_summaries() const {
  const std::scoped_lock lock(mutex_);
  return windows_before(horizons_.summaries).without(held_);
}

Retention::Snapshot Retention::snapshot() const {
  std::unique_lock lock(mutex_);
  const Duration leave_until = leave_until_;
  lock.unlock();
  return {leave_until, {past_time(Kind::frames), past_time(Kind::estimates)}, without_summaries()};
}

WindowSet Retention::unkept(Kind kind) const {
  std::unique_lock lock(mutex_);
  WindowSet free = released_[kind];
  free.add({0, horizons_.summaries});
  lock.unlock();
  return past_time(kind).shared_with(free);
}

std::optional<Window> Retention::first_waiting() const {
  const std::scoped_lock lock(mutex_);
  const auto [frames, estimates] = first_waiting_;
  return frames && estimates ? std::min(frames, estimates) : std::max(frames, estimates);
}

bool Retention::has_overdue(SegmentStore& segment_store) const {
  return std::ranges::any_of(kinds, [&](Kind kind) {
    return first_stored(segment_store, past_time(kind).without(thinned(segment_store, kind))).has_value();
  });
}

void Retention::on_blocks_added(Window window) {
  const std::scoped_lock lock(mutex_);
  regrown_.add({window, window + 1});
}

WindowSet Retention::thinned(SegmentStore& segment_store, Kind kind) const {
  const WindowSet recorded = segment_store.thinned(kind).windows();
  const std::scoped_lock lock(mutex_);
  return recorded.without(regrown_);
}

// This thread makes every change to old windows, so none gets a block between the test and its deletion.
void Retention::release(SegmentStore& segment_store, Kind kind, const Awaited& awaited) {
  const WindowSet past = past_time(kind).without(without_summaries());
  // Where the other kind stays, only the receipt will tell a read that this one is gone.
  WindowSet unsettled = awaited.owed_receipts.without(past_time(other_than(kind)));
  unsettled.add(awaited.unsealed);
  WindowSet untested = past.without(thinned(segment_store, kind)), waiting;
  for (int count = 0; count < pages_tested_at_once_max && !untested.empty(); ++count) {
    const Window first = first_stored(segment_store, untested).value_or(archive::window_end);
    const archive::WindowSpan rest_of_page{first, archive::page_start(first) + archive::page_windows};
    const WindowSet tested = WindowSet(rest_of_page).shared_with(untested);
    if (!tested.empty()) waiting.add(tested.without(awaited.summaries(kind, tested.without(unsettled))));
    untested.remove({0, rest_of_page.until});
  }
  const std::optional<Window> first_waiting = first_stored(segment_store, waiting);
  const WindowSet passed = past.without(waiting).without(untested);
  // That this store has nothing of a window says nothing of the others, whose copies it must still repair.
  // But what is left elsewhere of a window that it has deleted is not copied back: on three stores, that
  // would pass for saved items which the summary lacks.
  WindowSet elsewhere = passed.shared_with(awaited.unsummarized[kind]).without(segment_store.deleted(kind));
  for (const auto [from, until] : elsewhere.spans()) {
    for (const Window window : segment_store.windows(from, until, SIZE_MAX))
      elsewhere.remove({window, window + 1});
  }
  const std::scoped_lock lock(mutex_);
  released_[kind] = passed.without(elsewhere);
  first_waiting_[kind] = first_waiting;
}

void Retention::thin(SegmentStore& segment_store, Kind kind, Window until) {
  WindowSet doomed = unkept(kind).without(unkept()).without(thinned(segment_store, kind));
  doomed.remove({until, archive::window_end});
  // The other kind will follow in a moment, and then nothing need be written.
  doomed = doomed.without(past_time(other_than(kind)));
  std::size_t left = thinned_at_once_max;
  std::uint64_t bytes = 0;
  for (const auto [from, end] : doomed.spans()) {
    for (const Window window : segment_store.windows(from, end, left)) {
      if (!has_leave() || bytes >= thinned_bytes_at_once_max) return;
      on_blocks_added(window);  // It is recorded as thinned first, and the rest may throw.
      const auto kept =
          segment_store.thin(window, kind, from, [&] { return has_leave() && !is_kept(window, kind); });
      const std::scoped_lock lock(mutex_);
      if (kept) regrown_.remove({window, window + 1});
      bytes += kept.value_or(0);
      --left;
    }
  }
}

void Retention::on_expired_elsewhere(WindowSet windows) {
  const std::scoped_lock lock(mutex_);
  expired_elsewhere_ = std::move(windows);
}

void Retention::expire(SegmentStore& segment_store, Window until, const Awaited& awaited) {
  for (const Kind kind : kinds) release(segment_store, kind, awaited);
  WindowSet doomed = has_leave() ? unkept() : WindowSet{};
  doomed.remove({until, archive::window_end});
  std::unique_lock lock(mutex_);
  const WindowSet expired_elsewhere = std::exchange(expired_elsewhere_, {});
  lock.unlock();
  // A store that had nothing of a window helps to remember that it is gone. One that still has it doesn't, as
  // a hold may yet save it.
  for (const archive::WindowSpan span : doomed.shared_with(expired_elsewhere).spans()) {
    const std::vector<Window> first = segment_store.windows(span.from, span.until, 1);
    segment_store.expired().add(
        WindowSet(archive::WindowSpan{span.from, first.empty() ? span.until : first.front()}));
  }
  // The leave first: the holds that come with a leave are set before it.
  segment_store.expire(doomed.spans(), [this](Window window) { return has_leave() && !is_kept(window); });
  try {
    for (const Kind kind : kinds) {
      thin(segment_store, kind, until);
      segment_store.save_thinned(kind);
    }
  } catch (const DiskFull&) {  // NOLINT(bugprone-empty-catch): the store's status says so.
  }
}

}  // namespace meridian::store
