#include "store/retention/retention.hpp"

namespace meridian::store {

void Retention::on_site(const site::Site& site) {
  WindowSet held;
  for (const site::Hold& hold : site.holds)
    held.add({archive::window_of(hold.from_slot), archive::window_of(hold.until_slot - 1) + 1});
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

void Retention::set_first_retained(Window window) {
  const bool may_advance = has_leave();
  const std::scoped_lock lock(mutex_);
  if (may_advance || window < first_retained_) first_retained_ = window;
}

Window Retention::first_retained() const {
  const std::scoped_lock lock(mutex_);
  return first_retained_;
}

bool Retention::is_kept(Window window) const {
  const std::scoped_lock lock(mutex_);
  return window >= first_retained_ || held_.contains(window);
}

bool Retention::is_held(Window window) const {
  const std::scoped_lock lock(mutex_);
  return held_.contains(window);
}

WindowSet Retention::held() const {
  const std::scoped_lock lock(mutex_);
  return held_;
}

WindowSet Retention::unkept() const {
  const std::scoped_lock lock(mutex_);
  return WindowSet(archive::WindowSpan{0, first_retained_}).without(held_);
}

void Retention::on_expired_elsewhere(WindowSet windows) {
  const std::scoped_lock lock(mutex_);
  expired_elsewhere_ = std::move(windows);
}

void Retention::expire(SegmentStore& segment_store, Window until) {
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
}

}  // namespace meridian::store
