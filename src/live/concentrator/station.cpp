#include "concentrator/station.hpp"

#include "base/prefetch.hpp"

namespace meridian::concentrator {
namespace {

constexpr Duration awaited_span = 250ms;
constexpr Duration heard_span = 1s;
constexpr int periods_missed_max = 3;  // For a station so slow that the spans above hold fewer frames.

constexpr int allowance_burst = 128;
// A plain device's frames wait for their configuration, and may then all come under two. It can't resend, so
// there is room for several configurations to have been lost.
constexpr Duration plain_allowance_span = 10min;
constexpr int configuration_cost = 5;  // In receipts, not in time: the clock can step.
constexpr int configuration_burst = 16;

}  // namespace

Station::Station(StationId station, SlotRate rate)
    : id(station),
      rate_(rate),
      recent_(rate.slots_in(wire::feed_late_max) + rate.slots_in(wire::feed_early_max) + 3),
      allowance_(static_cast<double>(rate.slots_in(plain_allowance_span))) {}

void Station::prefetch() const {
  prefetch_object(recent_[(latest_ + 1) % recent_.size()]);
  if (link) link->prefetch_for_frame();
}

SlotCopies* Station::copies_of(Slot slot, Slot current) {
  if (slot < current - rate_.slots_in(wire::feed_late_max)) return nullptr;
  SlotCopies& copies = recent_[slot % recent_.size()];
  if (copies.slot != slot) copies = {slot};
  latest_ = std::max(latest_, slot);
  return &copies;
}

void Station::note_live_frame(const frames::StationConfiguration& configuration, Slot slot, Slot current,
                              bool on_time) {
  data_rate_ = configuration.shape.data_rate;
  const Slot period =
      data_rate_ < 0 ? -data_rate_ * rate_.per_second : rate_.per_second / std::max(data_rate_, 1);
  heard_until_ = current + std::max(rate_.slots_in(heard_span), periods_missed_max * period);
  if (on_time) {
    awaited_until_ =
        std::max(awaited_until_, slot + std::max(rate_.slots_in(awaited_span), periods_missed_max * period));
  }
}

void Station::note_trouble(estimation::Reason reason, Slot current) {
  trouble_ = reason;
  trouble_until_ = current + rate_.slots_in(heard_span);
}

// A trouble that lies in the future was noted by a clock that has since been put back.
bool Station::is_troubled(Slot current) const {
  return current <= trouble_until_ && trouble_until_ <= current + 2 * rate_.slots_in(heard_span);
}

bool Station::is_due(Slot slot) const {
  if (data_rate_ == rate_.per_second) return true;
  return data_rate_ < 0 ? slot % (-data_rate_ * rate_.per_second) == 0
                        : slot * data_rate_ % rate_.per_second == 0;
}

wire::FeedStation Station::describe(Slot current) const {
  return {id, is_awaited(current), is_troubled(current) ? trouble_ : estimation::Reason::no_frame};
}

bool Station::pay_for_extra_frame(int frames_a_slot) {
  if (!can_pay_for_extra_frame()) return false;
  allowance_ -= 1.0 / frames_a_slot;
  return true;
}

void Station::top_up(int resend_credit) {
  configuration_debt_ = std::max(configuration_debt_ - 1, 0);
  const int live_frames = static_cast<int>(rate_.slots_in(wire::link_receipt_interval)) + 1;
  allowance_ =
      std::min<double>(allowance_ + live_frames + resend_credit,
                       link ? allowance_burst + resend_credit : rate_.slots_in(plain_allowance_span));
}

bool Station::pay_for_configuration() {
  if (configuration_debt_ >= configuration_burst * configuration_cost) return false;
  configuration_debt_ += configuration_cost;
  return true;
}

}  // namespace meridian::concentrator
