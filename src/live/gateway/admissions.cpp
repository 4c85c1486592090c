#include "gateway/admissions.hpp"

#include "wire/compact_feed.hpp"

namespace meridian::gateway {

void Admissions::add(node::Peer peer, ByteView message) {
  if (kind_of(message) == wire::Attend::kind) return;  // It is repeated for as long as it matters.
  const bool follows = kind_of(message) == wire::Start::kind || kind_of(message) == wire::Unsubscribe::kind;
  const auto [entry, is_new] = waiting_.try_emplace(peer);
  if (is_new) order_.push_back(peer);
  entry->second.resize(follows && !is_new ? 1 : 0);
  entry->second.emplace_back(message.begin(), message.end());
}

std::optional<Admissions::Applicant> Admissions::take_next(Instant now) {
  if (now < charged_) paid_until_ = charged_ = now;  // Time has stepped back.
  while (!order_.empty() && paid_until_ <= now) {
    auto entry = waiting_.extract(order_.front());
    order_.pop_front();
    if (entry) return Applicant{entry.key(), std::move(entry.mapped())};
  }
  return std::nullopt;
}

void Admissions::charge(Instant now, std::size_t bytes) {
  charged_ = now;
  paid_until_ = std::max(paid_until_, now - burst) +
                std::chrono::microseconds((cost_least_bytes + bytes) / bytes_per_microsecond);
}

std::optional<Instant> Admissions::next_turn() const {
  return waiting_.empty() ? std::nullopt : std::optional(paid_until_);
}

}  // namespace meridian::gateway
