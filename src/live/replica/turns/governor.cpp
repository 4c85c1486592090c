#include "replica/turns/governor.hpp"

#include <utility>

namespace meridian::estimator {
namespace {

// A step shows in the queue after about this long.
constexpr Duration period_least = 140ms;
// Under a tight deadline, ordinary jitter must not pass for a queue.
constexpr Duration budget_least = 60ms;
// The work that strain puts off would bring it back at once.
constexpr Duration strain_memory = 600ms;
// The shortage may well go on, and only a strained replica refuses to close without starved concentrators.
constexpr Duration shedding_memory = 1200ms;
// A queue that neither grows nor goes may be a slow link, which no shedding cures.
constexpr int periods_between_probes = 6;
constexpr int tries_least = 5;
constexpr Duration trial_memory = 2s;
// A stall leaves a queue too, but one that is gone by then.
constexpr Duration onset_time = 60ms;
// A cell that has been slow for longer misses a timestamp now and then, and that alone proves nothing.
constexpr Duration sudden_within = 1s;
// What has piled up must be worked off too, and a step too far is soon taken back.
constexpr int first_step = 5;
constexpr int step_with_room_to_spare = -3;

void add(Governor::Count& sum, Governor::Count more) {
  sum.reached += more.reached;
  sum.lacking += more.lacking;
}

bool are_all_made(Governor::Count count) { return count.reached > 0 && count.lacking == 0; }
bool are_all_lacking(Governor::Count count) { return count.reached > 0 && count.lacking == count.reached; }

}  // namespace

Governor::Governor(Duration budget, SlotRate rate)
    : budget_(std::max(budget, budget_least)),
      period_(std::max<Duration>(period_least, rate.time_of(wire::Shed::period / 2) - rate.time_of(0))) {}

void Governor::observe(Duration now, const Sample& sample, wire::Shed shed) {
  if (const wire::Shed before = std::exchange(shed_, shed); before != shed) {
    changed_at_ = now;
    if (shed > before && on_trial_) failed_trial_ = {before, now};
    on_trial_ = shed < before && now - kept_up_at_ < 2 * period_;
    tried_ = {};
  }
  if (shed.eighths > 0 && now - changed_at_ > period_) add(tried_, sample.due);
  if (sample.queue + sample.solve > budget_ / 3) busy_at_ = now;
  queue_ = std::max(queue_, sample.queue);
  add(soon_, sample.soon);
  add(halfway_, sample.halfway);
  add(due_, sample.due);

  // One stall is no strain: the twins and corrections are needed just then.
  if (sample.queue > budget_ / 4 || sample.saturated) {
    if (now - std::exchange(behind_at_, now) > period_ / 2) behind_since_ = now;
    if (now - behind_since_ > period_) strained_at_ = now;
  }
  if (overrun_ && overrun_before_) strained_at_ = now;
  if (sample.queue <= budget_ / 4) roomy_at_ = now;
  if (sample.halfway.lacking < sample.halfway.reached) made_by_halfway_at_ = now;
  if (shed.eighths == 0 && wish_.eighths == 0 && sample.due.lacking > 0 &&
      now - made_by_halfway_at_ < sudden_within &&
      now - std::max(roomy_at_, made_by_halfway_at_) > onset_time) {
    wish_.eighths = first_step;
    strained_at_ = period_began_ = now;
  }
  is_strained_ =
      now - strained_at_ < strain_memory || shed.eighths > 0 || now - changed_at_ < shedding_memory;

  if (now - period_began_ < period_) return;
  // With no queue the solves may just be slow, and giving some up would save none of the rest.
  const bool misses_many =
      queue_ > budget_ / 3 ? 3 * due_.lacking > due_.reached : 4 * due_.lacking > 3 * due_.reached;
  overrun_before_ = std::exchange(overrun_, misses_many && now - busy_at_ < period_);
  if (are_all_made(halfway_)) kept_up_at_ = now;
  wish_.eighths = std::clamp(shed.eighths + step(now, shed.eighths), 0, wire::Shed::most);
  period_began_ = now;
  queue_ = 0us;
  soon_ = halfway_ = due_ = {};
}

int Governor::step(Duration now, int shed) const {
  if (shed == 0) return overrun_ && overrun_before_ ? (are_all_lacking(due_) ? first_step : 2) : 0;
  if (are_all_made(soon_) && are_all_made(halfway_)) return step_with_room_to_spare;
  // A queue takes seconds to grow until timestamps are missed, and costs many more of them until it is gone.
  if (on_trial_ && 2 * halfway_.lacking > halfway_.reached) return 1;
  // The last step has yet to show.
  if (now - changed_at_ < period_) return 0;
  if (are_all_lacking(halfway_) && are_all_lacking(due_) && tried_.lacking == tried_.reached) return 1;
  if (are_all_made(halfway_)) {
    const bool has_just_failed =
        shed - 1 <= failed_trial_.shed.eighths && now - failed_trial_.at < trial_memory;
    return !has_just_failed && (shed > wire::Shed::period / 2 || now - changed_at_ > 2 * period_) ? -1 : 0;
  }
  if (tried_.reached < tries_least) return 0;
  // At best, one more step would save all that it leaves. Where the delay is in nodes that shedding hardly
  // relieves, it saves far fewer. So it is taken only if even two thirds of that best would be a gain.
  const int left = wire::Shed::period - shed;
  if (3 * (tried_.reached - tried_.lacking) * left < 2 * tried_.reached * (left - 1)) return 1;
  return now - changed_at_ > periods_between_probes * period_ && !are_all_lacking(due_) ? -1 : 0;
}

}  // namespace meridian::estimator
