#include "changes/change_lease.hpp"

#include <algorithm>

#include "changes/quorum.hpp"

namespace meridian::changes {
namespace {

constexpr Duration floor_life = 1s;
constexpr Duration between_calls = 100ms;
constexpr Duration between_calls_with_intent = 10ms;  // Its change waits for the stores' disks.

}  // namespace

// An earlier life of this node may have given the lease away.
ChangeLease::ChangeLease(node::Host& host, Intents& intents)
    : host_(host), intents_(intents), given_until_(host.steady_time() + floor_life) {}

// Only a node that has most stores can prolong it. Otherwise two with half each would block each other for
// ever.
RollAnswer ChangeLease::answer(NodeId to, const RollCall& call) {
  if (call.floor == FloorWish::none) return {call.asked_at};
  const Duration steady = host_.steady_time();
  if (steady >= given_until_ || (to == given_to_ && call.floor == FloorWish::keep)) {
    given_to_ = to;
    given_until_ = steady + floor_life;
  }
  if (to != given_to_) return {call.asked_at};
  if (call.intent) intents_.note(*call.intent);
  return {call.asked_at, given_until_ - steady, intents_.ids(), intents_.are_saved()};
}

void ChangeLease::seek(Instant now, const site::Site& site, const std::set<node::Peer>& compared,
                       const std::optional<Digest>& intent) {
  const Duration steady = host_.steady_time();
  const auto interval = [&] { return intent ? between_calls_with_intent : between_calls + stagger_; };
  if (!called_at_ || steady >= *called_at_ + interval()) {
    called_at_ = steady;
    // Two judges that call in step would split the stores again each time that the lease runs out.
    stagger_ = is_held(site) ? Duration{} : Duration(host_.random() % between_calls.count());
    const RollCall call{steady, is_held(site) ? FloorWish::keep : FloorWish::take, intent};
    for (const node::Peer peer : compared) {
      if (peer.role == Role::store) host_.send(peer, call);
    }
    if (site.find_node(host_.self())->role == Role::store)
      on_answer(site, host_.self(), answer(host_.self(), call));
  }
  host_.wake_by(now + (*called_at_ + interval() - steady));
}

// Counted from the asking, and less a tenth: two machines' steady times differ by far less.
void ChangeLease::on_answer(const site::Site& site, NodeId store, const RollAnswer& answer) {
  if (!is_held(site)) held_since_ = host_.steady_time();
  if (answer.floor_for <= Duration{}) return;
  Grant& grant = grants_[store];
  grant = {std::max(grant.until, answer.asked_at + answer.floor_for * 9 / 10), answer};
}

bool ChangeLease::is_held(const site::Site& site, const std::optional<Digest>& intent) const {
  const Duration steady = host_.steady_time();
  const auto gives_it = [&](NodeId store) {
    const auto grant = grants_.find(store);
    if (grant == grants_.end() || grant->second.until <= steady) return false;
    const RollAnswer& latest = grant->second.latest;
    return !intent || (latest.are_saved && std::ranges::count(latest.intents, *intent) > 0);
  };
  return are_most_stores(site, gives_it);
}

std::set<Digest> ChangeLease::noted_intents() const {
  std::set<Digest> ids;
  for (const auto& [store, grant] : grants_) {
    if (grant.until > host_.steady_time())
      ids.insert(grant.latest.intents.begin(), grant.latest.intents.end());
  }
  return ids;
}

std::optional<Duration> ChangeLease::held_since(const site::Site& site) const {
  return is_held(site) ? std::optional(held_since_) : std::nullopt;
}

}  // namespace meridian::changes
