#include "output/site_follower.hpp"

#include <algorithm>

namespace meridian::output {
namespace {

constexpr Duration refresh_interval = 1s;
constexpr int hurries_max = 5;  // In a row. After those, one for each ordinary refresh.

}  // namespace

SiteFollower::SiteFollower(net::Loop& loop, const site::SitePtr& site,
                           std::function<std::vector<NodeId>()> reached)
    : site_(site),
      change_client_(site, site::user_credential(*site)),
      reached_(std::move(reached)),
      timer_(loop,
             [this] {
               hurries_ = std::max(hurries_ - 1, 0);
               refresh();
             }),
      worker_(loop, wall_clock, "site", 1, Precedence::ordinary) {
  timer_.start_in(refresh_interval);
}

void SiteFollower::hurry(std::function<void()> then) {
  then_ = std::move(then);
  if (is_asking_ || hurries_ >= hurries_max) return;
  ++hurries_;
  timer_.stop();
  refresh();
}

void SiteFollower::refresh() {
  is_asking_ = true;
  std::vector<site::NodeSpec> nodes;
  for (const NodeId id : reached_ ? reached_() : std::vector<NodeId>{}) {
    if (const site::NodeSpec* node = site_->find_node(id)) nodes.push_back(*node);
  }
  if (!nodes.empty())
    std::ranges::rotate(nodes, nodes.begin() + static_cast<std::ptrdiff_t>(turn_++ % nodes.size()));
  worker_.submit(
      [this, nodes] {
        if (std::ranges::none_of(
                nodes, [&](const site::NodeSpec& node) { return change_client_.try_refresh_from(node); }))
          change_client_.try_refresh();
      },
      [this](Instant) {
        site_ = change_client_.site();
        is_asking_ = false;
        timer_.start_in(refresh_interval);
        if (then_) std::exchange(then_, nullptr)();
      });
}

}  // namespace meridian::output
