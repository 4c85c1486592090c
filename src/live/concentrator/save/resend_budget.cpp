#include "concentrator/save/resend_budget.hpp"

#include <algorithm>
#include <cmath>

namespace meridian::concentrator {
namespace {

constexpr int budget_idle = 100;  // A failover's resends are quick at this, and a whole fleet's harmless.
// As shares of the live frames that its stations send in an interval.
constexpr double budget_max_share = 3;
constexpr double budget_lagging_share = 0.05;
constexpr double budget_strained_share = 0.25;
constexpr double budget_pressed_share = 0.5;
constexpr double growth_share = 0.05;
constexpr int spool_budget_most = 800;  // Even a small one may drain its own spool by so many an interval.
constexpr int live_frames_least = 135;  // A small concentrator has as much to spare as one with this many.
constexpr Duration save_patience_least = 150ms;
constexpr Duration wake_lateness_max = 15ms;

}  // namespace

// Fair queueing: a station's place is the amount of service at which its wish would be met in equal shares.
void ResendBudget::note_wanted(StationLink& link, int frames) const {
  StationLink::Resends& resends = link.resends;
  const double start = resends.wanted > 0 ? resends.place - resends.wanted : std::max(served_, resends.place);
  resends.wanted = std::min(frames, wire::link_wish_max);
  resends.is_pressed = frames == wire::link_urgent_wish;
  resends.place = start + resends.wanted;
}

void ResendBudget::begin_interval(const Load& load, const Stations& stations, bool saving) {
  ++intervals_;
  waiting_.clear();
  int streaming = 0;
  bool is_pressed = load.is_spool_pressed && load.spool_wants_credit;
  for (const auto& station : stations) {
    streaming += station->link || station->is_plain ? 1 : 0;
    if (!station->link) continue;
    station->link->pace.begin_interval(wait_, load.latest_wake <= wake_lateness_max);
    StationLink::Resends& resends = station->link->resends;
    resends.wished = resends.wanted > 0;
    const bool is_ready = station->link->is_ready_for_backfill();
    if (resends.wished && is_ready) waiting_.push_back(station.get());
    is_pressed |= resends.wished && resends.is_pressed;
    // One lost frame may be resent without asking. Under strain only a few stations are offered that.
    const bool offered =
        resends.wanted == 0 && (budget_ >= budget_idle || (intervals_ + station->id) % 8 == 0);
    resends.last_credit = std::exchange(resends.credit, saving && offered && is_ready ? 1 : 0);
  }

  // Stores that are behind answer only in some intervals, and their silence in the others is no relief.
  if (load.slowest_live_save > 0us || !load.awaits_stores) last_save_ = load.slowest_live_save;
  // Distant or slow stores are no lag. What is usual is learnt only while backfill can't be its cause.
  if (budget_ <= budget_idle || load.slowest_live_save < usual_save_)
    usual_save_ += (std::min<Duration>(load.slowest_live_save, 1s) - usual_save_) / 64;
  const bool lagging = load.live_frames_late || load.latest_wake > wake_lateness_max ||
                       last_save_ > std::max(save_patience_least, 2 * usual_save_);
  const bool used = !waiting_.empty() || load.backfill_waiting > 0 || load.spool_wants_credit;
  live_frames_ = std::max(streaming * frames_per_interval_, live_frames_least);
  const auto share = [&](double part) { return static_cast<int>(std::ceil(part * live_frames_)); };
  const int most = std::max(share(budget_max_share), load.spool_wants_credit ? spool_budget_most : 0);
  const int grown = std::min(budget_ + share(growth_share), used ? most : budget_idle);
  // While nothing is saved, every station builds up a backlog. They must not all begin on it at once. And on
  // a busy machine live frames lag whatever backfill does, so lag alone never stops it.
  const auto fallen = [&](int to, double least_share) {
    return std::min(grown, std::max(to, share(is_pressed ? budget_pressed_share : least_share)));
  };
  using enum wire::Pressure;
  budget_ = !saving                     ? std::max(budget_ / 2, budget_min)
            : load.pressure == shedding ? fallen(0, budget_lagging_share)
            : lagging                   ? fallen(budget_ * 3 / 4, budget_lagging_share)
            : load.pressure == strained ? fallen(budget_ * 7 / 8, budget_strained_share)
                                        : grown;
  spool_credit_ = 0;
  if (!saving || std::cmp_greater(load.backfill_waiting, budget_)) return;
  if (load.spool_wants_credit) spool_credit_ = waiting_.empty() ? budget_ : budget_ / 2;

  // A station is pressed on its own word, so the others go first in every fourth interval.
  const bool others_first = intervals_ % 4 == 0;
  std::ranges::stable_sort(waiting_, {}, [&](const Station* station) {
    return std::pair(station->link->resends.is_pressed == others_first, station->link->resends.place);
  });
  int left = budget_ - spool_credit_;
  for (Station* station : waiting_) {
    StationLink::Resends& resends = station->link->resends;
    // What it was last allowed may still be on its way.
    const int room = Station::extra_held_max - station->frames_held - resends.last_credit;
    resends.credit =
        std::max(std::min({resends.wanted, station->link->pace.credit_allowed(), room, left}), 0);
    station->link->pace.note_credit(resends.credit);
    resends.wanted -= resends.credit;
    left -= resends.credit;
    served_ += static_cast<double>(resends.credit) / static_cast<double>(waiting_.size());
  }
}

}  // namespace meridian::concentrator
