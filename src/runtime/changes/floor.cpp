#include "changes/floor.hpp"

#include <algorithm>

namespace meridian::changes {
namespace {

constexpr Duration floor_life = 1s;
constexpr Duration between_calls = 100ms;

}  // namespace

// An earlier life of this node may have given the floor away.
Floor::Floor(node::Host& host) : host_(host), given_until_(host.steady_time() + floor_life) {}

// Only a node that has most stores can prolong it. Otherwise two with half each would block each other for
// ever.
Duration Floor::grant(NodeId to, FloorWish wish) {
  if (wish == FloorWish::none) return {};
  const Duration steady = host_.steady_time();
  if (steady >= given_until_ || (to == given_to_ && wish == FloorWish::keep)) {
    given_to_ = to;
    given_until_ = steady + floor_life;
  }
  return to == given_to_ ? given_until_ - steady : Duration{};
}

void Floor::seek(Instant now, const site::Site& site, const std::set<node::Peer>& compared) {
  const Duration steady = host_.steady_time();
  if (steady >= next_call_) {
    next_call_ = steady + between_calls;
    const RollCall call{steady, is_held(site) ? FloorWish::keep : FloorWish::take};
    for (const node::Peer peer : compared) {
      if (peer.role == Role::store) host_.send(peer, call);
    }
    if (site.find_node(host_.self())->role == Role::store)
      on_answer(site, host_.self(), {steady, grant(host_.self(), call.floor)});
  }
  host_.wake_by(now + (next_call_ - steady));
}

// Counted from the asking, and less a tenth: two machines' steady times differ by far less.
void Floor::on_answer(const site::Site& site, NodeId store, const RollAnswer& answer) {
  if (!is_held(site)) held_since_ = host_.steady_time();
  until_[store] = std::max(until_[store], answer.asked_at + answer.floor_for * 9 / 10);
}

bool Floor::is_held(const site::Site& site) const {
  const std::vector<NodeId> stores = site.nodes_with(Role::store);
  const Duration steady = host_.steady_time();
  const auto gives_it = [&](NodeId store) { return until_.contains(store) && until_.at(store) > steady; };
  return 2 * std::ranges::count_if(stores, gives_it) > std::ssize(stores);
}

std::optional<Duration> Floor::held_since(const site::Site& site) const {
  return is_held(site) ? std::optional(held_since_) : std::nullopt;
}

}  // namespace meridian::changes
