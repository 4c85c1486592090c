#include "replica/turns/governor.hpp"

#include <utility>

namespace meridian::estimator {
namespace {

// A step shows in the queue after about this long. Seven steps down must fit well within 2 s.
constexpr Duration period_least = 160ms;
// Under a tight deadline, ordinary jitter must not pass for a queue.
constexpr Duration budget_least = 60ms;
// The work that strain puts off would bring it back at once.
constexpr Duration strain_memory = 600ms;
// A queue that neither grows nor goes may be a slow link, which no shedding cures.
constexpr int periods_between_probes = 5;
constexpr int tries_least = 4;

}  // namespace

Governor::Governor(Duration budget, SlotRate rate)
    : budget_(std::max(budget, budget_least)),
      period_(std::max<Duration>(period_least, rate.time_of(wire::Shed::period / 2) - rate.time_of(0))) {}

void Governor::observe(Duration now, const Sample& sample, wire::Shed shed) {
  if (std::exchange(shed_, shed) != shed) {
    changed_at_ = now;
    tried_ = made_ = 0;
  }
  if (shed.eighths > 0 && now - changed_at_ > period_) {
    tried_ += sample.due;
    made_ += sample.due - sample.missed;
  }
  if (sample.queue + sample.solve > budget_ / 3) busy_at_ = now;
  queue_ = std::max(queue_, sample.queue);
  due_ += sample.due;
  missed_ += sample.missed;

  // One stall is no strain: the twins and corrections are needed just then.
  if (sample.queue > budget_ / 4 || sample.saturated) {
    if (now - std::exchange(behind_at_, now) > period_ / 2) behind_since_ = now;
    if (now - behind_since_ > period_) strained_at_ = now;
  }
  if (overrun_ && overrun_before_) strained_at_ = now;
  is_strained_ = now - strained_at_ < strain_memory || shed.eighths > 0 || now - changed_at_ < period_;

  if (now - period_began_ < period_) return;
  // With no queue the solves may just be slow, and giving some up would save none of the rest.
  const bool misses_many = queue_ > budget_ / 3 ? 3 * missed_ > due_ : 4 * missed_ > 3 * due_;
  overrun_before_ = std::exchange(overrun_, misses_many && now - busy_at_ < period_);
  wish_.eighths = std::clamp(shed.eighths + step(now, shed.eighths), 0, wire::Shed::most);
  period_began_ = now;
  queue_before_ = std::exchange(queue_, 0us);
  due_ = missed_ = 0;
}

int Governor::step(Duration now, int shed) const {
  if (shed == 0) return overrun_ && overrun_before_ ? 2 : 0;
  if (std::max(queue_, queue_before_) < budget_ / 6 && !overrun_ && !overrun_before_) return -1;
  if (tried_ < tries_least) return 0;
  // At best, one more step would save all that it leaves. Where the delay is in nodes that shedding hardly
  // relieves, it saves far fewer. So it is taken only if even two thirds of that best would be a gain.
  const int left = wire::Shed::period - shed;
  if (3 * made_ * left < 2 * tried_ * (left - 1)) return 1;
  const bool has_room = made_ == tried_ && queue_ < budget_ / 2;
  return has_room || now - changed_at_ > periods_between_probes * period_ ? -1 : 0;
}

}  // namespace meridian::estimator
