#pragma once

#include <deque>

#include "store/jobs.hpp"
#include "store/segments/segment_store.hpp"

namespace meridian::store {

// The two threads that change the segments. One seals live windows. The other does all else, in order, and
// may have many seconds of repair and backfill before it: behind those, live frames would fill the memory and
// stop all writes. The two never work on one window at once.
class SegmentLanes {
 public:
  explicit SegmentLanes(node::Host& host)
      : live_(host.make_worker("seal", 1, node::Priority::normal)),
        rest_(host.make_worker("segments", 1, node::Priority::normal)) {}

  enum class Place : std::uint8_t { first, last };

  // As run_job.
  template <class Work, class Done>
  void run_in_order(Window window, Work work, Done done, Place place = Place::last) {
    const auto at = place == Place::first ? waiting_.begin() : waiting_.end();
    waiting_.emplace(at, window, [this, work = std::move(work), done = std::move(done)]() mutable {
      run_job(rest_, std::move(work), finishing(rest_window_, std::move(done)));
    });
    start_next();
  }

  // Ahead of all that wait. One at a time.
  template <class Work, class Done>
  void run_live(Window window, Work work, Done done) {
    live_window_ = window;
    const bool clashes = window == rest_window_ || window < expiring_until_;
    run_job(clashes ? rest_ : live_, std::move(work), finishing(live_window_, std::move(done)));
  }

  // `work(Window until)` may remove windows before its argument, which is no later than `until`.
  template <class Work, class Done>
  void run_expiry(Window until, Work work, Done done) {
    expiring_until_ = std::min(until, live_window_.value_or(until));
    run_job(rest_, std::bind_front(std::move(work), expiring_until_), std::move(done));
  }

 private:
  template <class Done>
  auto finishing(std::optional<Window>& lane, Done done) {
    return [this, &lane, done = std::move(done)](Instant now, auto& result) {
      lane.reset();
      start_next();
      done(now, result);
    };
  }

  void start_next() {
    if (rest_window_ || waiting_.empty() || waiting_.front().first == live_window_) return;
    rest_window_ = waiting_.front().first;
    waiting_.front().second();
    waiting_.pop_front();
  }

  node::Worker& live_;
  node::Worker& rest_;
  std::optional<Window> live_window_, rest_window_;
  std::deque<std::pair<Window, std::function<void()>>> waiting_;  // The callers bound their number.
  Window expiring_until_ = 0;
};

}  // namespace meridian::store
