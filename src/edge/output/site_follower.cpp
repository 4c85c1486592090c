#include "output/site_follower.hpp"

#include <algorithm>

namespace meridian::output {
namespace {

constexpr Duration refresh_interval = 1s;

}  // namespace

SiteFollower::SiteFollower(net::Loop& loop, const site::SitePtr& site,
                           std::function<std::vector<NodeId>()> reached)
    : site_(site),
      desk_(site, site::user_credential(*site)),
      reached_(std::move(reached)),
      timer_(loop, [this] { refresh(); }),
      worker_(loop, wall_clock, "site", 1, Precedence::ordinary) {
  timer_.start_in(refresh_interval);
}

void SiteFollower::refresh() {
  std::vector<site::NodeSpec> nodes;
  for (const NodeId id : reached_ ? reached_() : std::vector<NodeId>{}) {
    if (const site::NodeSpec* node = site_->find_node(id)) nodes.push_back(*node);
  }
  if (!nodes.empty())
    std::ranges::rotate(nodes, nodes.begin() + static_cast<std::ptrdiff_t>(turn_++ % nodes.size()));
  worker_.submit(
      [this, nodes] {
        if (std::ranges::none_of(nodes,
                                 [&](const site::NodeSpec& node) { return desk_.try_refresh_from(node); }))
          desk_.try_refresh();
      },
      [this](Instant) {
        site_ = desk_.site();
        timer_.start_in(refresh_interval);
      });
}

}  // namespace meridian::output
