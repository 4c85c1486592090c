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
constexpr std::uint64_t seals_share = 32;      // At most one byte in so many of what waits is a seal.
constexpr double rise_per_s = 0.12, idle_rise_per_s = 0.36, fall = 0.85;  // Of the limit on ranks.
constexpr Duration between_falls = 100ms;

}  // namespace

bool LinkWidth::admits(Instant timestamp, const View& link, std::optional<double> rank) {
  if (!offers_.empty() && timestamp <= offers_.back().timestamp) {
    const auto recent = offers_ | std::views::reverse | std::views::take(offers_kept_least);
    if (const auto same = std::ranges::find(recent, timestamp, &Offer::timestamp); same != recent.end())
      return same->is_admitted;
  }
  if (!offers_.empty() && offers_.back().is_admitted)
    record_bytes_ = link.sent_bytes - offers_.back().sent_before;
  offers_.push_back({timestamp, link.sent_bytes});
  if (std::chrono::abs(link.now - looked_at_) >= between_looks) look(link);
  if (!is_narrow() || (rank ? admits_by_rank(timestamp, link, *rank) : would_be_in_time(timestamp, link)))
    return true;
  shed_at_ = link.now;
  return offers_.back().is_admitted = false;
}

double LinkWidth::rank_of(std::int64_t number) {
  constexpr std::uint64_t golden_ratio = 0x9E37'79B9'7F4A'7C15;
  return static_cast<double>(static_cast<std::uint64_t>(number) * golden_ratio >> 11) * 0x1p-53;
}

// The limit creeps up, and falls by a share of itself when the queue is long. All stripes wait equally long
// in one queue, so their limits draw together. Their rates differ and swing, and would have each shed its
// own.
bool LinkWidth::admits_by_rank(Instant timestamp, const View& link, double rank) {
  const std::uint64_t waiting = std::min(link.undelivered_bytes(), link.sent_bytes);
  const std::uint64_t delivered = link.sent_bytes - waiting + waiting / seals_share;
  // The first that has not begun to arrive.
  const auto next = std::ranges::lower_bound(offers_, delivered, {}, &Offer::sent_before);
  const Duration queued = next != offers_.end() ? timestamp - next->timestamp : 0us;
  const Duration left = timestamp + link.deadline - link.now;
  if (queued <= left / 3) {
    const double rise = to_seconds(std::min<Duration>(std::chrono::abs(link.now - ranked_at_), 1s)) *
                        (waiting <= record_bytes_ / 16 ? idle_rise_per_s : rise_per_s);
    rank_limit_ = std::min(rank_limit_ + rise, 1.0);
  } else if (std::chrono::abs(link.now - lowered_at_) >= between_falls) {
    lowered_at_ = link.now;
    rank_limit_ *= fall;
  }
  ranked_at_ = link.now;
  return rank < rank_limit_ && queued <= left * 2 / 3;
}

void LinkWidth::look(const View& link) {
  const std::uint64_t delivered = link.sent_bytes - std::min(link.undelivered_bytes(), link.sent_bytes);
  // A slow reader takes what waits in bursts, so a look lasts until something has arrived.
  is_stalled_ = delivered <= delivered_bytes_ && delivered < link.sent_bytes;
  if (is_stalled_ && !is_narrow() && !is_suspected_ && link.now > looked_at_) return;
  const double rate = (static_cast<double>(delivered) - static_cast<double>(delivered_bytes_)) /
                      to_seconds(link.now - std::exchange(looked_at_, link.now));
  delivered_bytes_ = delivered;
  // The first that has had to queue. The one before may long have arrived, but for some later message.
  // What waits is counted with its seals. Those of a preview must not pass for a part of the record before.
  const std::uint64_t seals = (link.sent_bytes - delivered) / seals_share;
  const auto oldest = std::ranges::upper_bound(offers_, delivered + seals, {}, &Offer::sent_before);
  const Duration lag = oldest != offers_.end() ? link.newest - oldest->timestamp : 0us;
  offers_.erase(offers_.begin(),
                std::min(oldest, offers_.end() - std::min(offers_.size(), offers_kept_least)));

  const bool is_gaining = lag < std::exchange(lag_, lag);
  looks_behind_ = lag > link.deadline * 3 / 4 && rate > 0 && !is_gaining ? looks_behind_ + 1 : 0;
  const bool is_suspected = std::exchange(is_suspected_, false);
  if (!is_narrow() && !is_suspected && looks_behind_ < looks_behind_for_narrow) return;
  if (!is_narrow()) rank_limit_ = 1;
  if (!is_narrow() || is_suspected) shed_at_ = link.now;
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
