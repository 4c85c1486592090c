#include "node/user_turns.hpp"

#include <algorithm>
#include <utility>

namespace meridian::node {

UserTurns::UserTurns(net::Loop& loop, int share_divisor, std::function<void(LinkId, ByteView)> serve,
                     std::function<Duration()> cost_clock)
    : share_divisor_(share_divisor),
      serve_(std::move(serve)),
      cost_clock_(std::move(cost_clock)),
      next_turn_(loop, [this] { begin_turn(); }) {}

void UserTurns::take(LinkId link, const std::string& serial, ByteView request) {
  Account& account = accounts_[serial];
  if (!std::exchange(has_asked_for_turn_, true)) next_turn_.start_in(0ms);
  if (account.waiting.empty() && used_in_turn_ < slice && due_at(account) <= net::steady_clock())
    return serve(account, link, request);
  account.waiting_bytes += request.size();
  account.waiting.push_back({link, {request.begin(), request.end()}});
  if (++waiting_counts_[link] > waiting_per_link_max || account.waiting_bytes > waiting_bytes_max)
    throw Malformed("too many of its requests wait for their turn");
}

void UserTurns::forget(LinkId link) {
  if (waiting_counts_.erase(link) == 0) return;
  for (auto& [serial, account] : accounts_) {
    std::erase_if(account.waiting, [&](const Waiting& waiting) {
      if (waiting.link == link) account.waiting_bytes -= waiting.request.size();
      return waiting.link == link;
    });
  }
}

void UserTurns::serve(Account& account, LinkId link, ByteView request) {
  const Duration before = cost_clock_();
  serve_(link, request);
  const Duration cost = cost_clock_() - before;
  used_in_turn_ += cost;
  account.paid_up_at = std::max(account.paid_up_at, net::steady_clock()) + share_divisor_ * cost;
}

// Whoever has used the least goes first.
void UserTurns::begin_turn() {
  const auto rank = [](const auto& entry) {
    return entry.second.waiting.empty() ? Duration::max() : entry.second.paid_up_at;
  };
  used_in_turn_ = {};
  has_asked_for_turn_ = false;
  while (!waiting_counts_.empty()) {
    Account& account = std::ranges::min_element(accounts_, {}, rank)->second;
    const Duration wait = due_at(account) - net::steady_clock();
    if (wait > 0us || used_in_turn_ >= slice) {
      has_asked_for_turn_ = wait <= 0us;
      return next_turn_.start_in(std::max(wait, 0us));
    }
    const Waiting next = std::move(account.waiting.front());
    account.waiting.pop_front();
    account.waiting_bytes -= next.request.size();
    if (--waiting_counts_.at(next.link) == 0) waiting_counts_.erase(next.link);
    serve(account, next.link, next.request);
  }
  const Duration now = net::steady_clock();
  std::erase_if(accounts_, [&](const auto& entry) { return entry.second.paid_up_at < now; });
}

}  // namespace meridian::node
