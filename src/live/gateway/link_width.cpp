#include "gateway/link_width.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

namespace meridian::gateway {
namespace {

constexpr Duration between_looks = 300ms;
constexpr int looks_behind_for_narrow = 3;
constexpr Duration narrow_until_spared_for = 2s;
constexpr std::size_t offers_kept_least = 32;  // Cells are decided this many timestamps apart at most.

}  // namespace

bool LinkWidth::admits(Instant timestamp, const View& link) {
  if (!offers_.empty() && timestamp <= offers_.back().timestamp) {
    const auto recent = offers_ | std::views::reverse | std::views::take(offers_kept_least);
    if (const auto same = std::ranges::find(recent, timestamp, &Offer::timestamp); same != recent.end())
      return same->is_admitted;
  }
  if (!offers_.empty() && offers_.back().is_admitted)
    record_bytes_ = link.sent_bytes - offers_.back().sent_before;
  offers_.push_back({timestamp, link.sent_bytes});
  if (std::chrono::abs(link.now - looked_at_) >= between_looks) look(link);
  if (!is_narrow() || would_be_in_time(timestamp, link)) return true;
  shed_at_ = link.now;
  return offers_.back().is_admitted = false;
}

void LinkWidth::look(const View& link) {
  const std::uint64_t delivered = link.sent_bytes - std::min(link.undelivered_bytes(), link.sent_bytes);
  const double rate = (static_cast<double>(delivered) - static_cast<double>(delivered_bytes_)) /
                      to_seconds(link.now - std::exchange(looked_at_, link.now));
  delivered_bytes_ = delivered;
  // The first that has had to queue. The one before may long have arrived, but for some later message.
  // What waits is counted with its seals. Those of a preview must not pass for a part of the record before.
  const std::uint64_t seals = (link.sent_bytes - delivered) / 32;
  const auto oldest = std::ranges::upper_bound(offers_, delivered + seals, {}, &Offer::sent_before);
  const Duration lag = oldest != offers_.end() ? link.newest - oldest->timestamp : 0us;
  offers_.erase(offers_.begin(),
                std::min(oldest, offers_.end() - std::min(offers_.size(), offers_kept_least)));

  const bool is_gaining = lag < std::exchange(lag_, lag);
  looks_behind_ = lag > link.deadline * 3 / 4 && rate > 0 && !is_gaining ? looks_behind_ + 1 : 0;
  if (!is_narrow() && looks_behind_ < looks_behind_for_narrow) return;
  if (!is_narrow()) shed_at_ = link.now;
  // A link that isn't kept full carries less than it could.
  if (rate > bytes_per_second_ || (rate > 0 && lag > link.deadline / 2)) bytes_per_second_ = rate;
  if (std::chrono::abs(link.now - shed_at_) > narrow_until_spared_for) bytes_per_second_ = 0;
}

// Half of the time that is left is for the rate's error, unless the record needs more and little is in its
// way. An idle link takes any record.
bool LinkWidth::would_be_in_time(Instant timestamp, const View& link) const {
  const double left_s = to_seconds(timestamp + link.deadline - link.now);
  const std::size_t waiting = link.undelivered_bytes();
  const double share = waiting <= record_bytes_ / 4 ? 0.85 : 0.5;
  return left_s > 0 && (waiting <= record_bytes_ / 16 ||
                        static_cast<double>(waiting + record_bytes_) <= bytes_per_second_ * left_s * share);
}

}  // namespace meridian::gateway
