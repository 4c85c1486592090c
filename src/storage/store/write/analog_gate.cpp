#include "store/write/analog_gate.hpp"

#include "base/time_limits.hpp"

namespace meridian::store {
namespace {

constexpr std::size_t closed_seconds_kept = 4096;
constexpr std::size_t analog_block_items_max = 4096, analog_block_bytes_max = 24 << 20;

// A bus has a MW, a Mvar and a kV, and each end of a branch a MW and a Mvar.
std::size_t analog_bytes_a_period(const grid::Network& network) {
  constexpr std::size_t bytes_an_analog = 21, bytes_for_small_posts = 16 << 10;
  const std::size_t points = 3 * network.buses.size() + 4 * network.branches.size();
  return archive::analog_tables_a_period * points * bytes_an_analog + bytes_for_small_posts;
}

}  // namespace

void AnalogGate::on_start(Instant now) {
  for (Duration age = 1s; age <= 1s + archive::analogs_close_after; age += 1s)
    closed_.insert(archive::analog_slot(site_->settings.rate, now - age));
}

bool AnalogGate::close(Instant now, std::span<const Slot> slots) {
  const Slot present = archive::analog_slot(site_->settings.rate, now);
  for (const Slot slot : slots) {
    check_plausible(slot);
    if (slot >= present) return false;
  }
  for (const Slot slot : slots) {
    if (slot == archive::analog_slot(site_->settings.rate, site_->settings.rate.time_of(slot)))
      closed_.insert(slot);
    if (closed_.size() > closed_seconds_kept) closed_.erase(closed_.begin());
  }
  return true;
}

bool AnalogGate::is_closed(Instant now, Slot slot) const {
  return closed_.contains(slot) ||
         slot < archive::analog_slot(site_->settings.rate, now - archive::analogs_close_after);
}

bool AnalogGate::charge(const archive::Item& item, const archive::Block* block) {
  constexpr std::size_t bytes_an_item = 32;
  constexpr std::int64_t periods_kept = 4;  // Either way: more than are ever open at once.
  const std::int64_t period =
      site_->settings.rate.time_of(item.slot).time_since_epoch() / archive::analog_ration_period;
  std::erase_if(charged_bytes_, [&](const auto& one) { return std::abs(one.first - period) > periods_kept; });
  const std::size_t bytes = charged_bytes_[period] + bytes_an_item + item.body.size();
  if (bytes > analog_bytes_a_period(site_->models.largest().network) ||
      (block != nullptr && (block->size() >= analog_block_items_max ||
                            block->content_bytes() + item.body.size() > analog_block_bytes_max)))
    return false;
  charged_bytes_[period] = bytes;
  return true;
}

}  // namespace meridian::store
