#include "client/roster.hpp"

#include "site/identifies.hpp"

namespace meridian::client {

Roster::Roster(site::SitePtr site, std::string first) : site_(std::move(site)), first_(std::move(first)) {
  learn(site::list_gateways(*site_));
  if (in_turn_.empty()) throw Error("the site has no gateway");
  if (first_.empty()) return;
  const auto found = std::ranges::find(in_turn_, first_, [](const Entry& one) { return one.gateway.name; });
  if (found == in_turn_.end()) throw Error("the site has no gateway named {}", first_);
  std::iter_swap(in_turn_.begin(), found);
}

void Roster::learn(site::GatewayList list) {
  std::erase_if(list.gateways, [this](const site::GatewayAddress& gateway) {
    const site::NodeSpec* node = site_->find_node(gateway.name);
    return gateway.name != first_ && node != nullptr && node->relay;
  });
  if (list.changes < changes_known_ || list.gateways.empty()) return;
  changes_known_ = list.changes;
  revoked_serials_.insert(list.revoked_serials.begin(), list.revoked_serials.end());
  if (std::ranges::is_permutation(in_turn_, list.gateways, {}, &Entry::gateway)) return;
  in_turn_.clear();
  for (const site::GatewayAddress& gateway : list.gateways) in_turn_.push_back({gateway});
  std::ranges::shuffle(in_turn_, random_);
}

void Roster::set_site(site::SitePtr site) {
  site_ = std::move(site);
  learn(site::list_gateways(*site_));
}

bool Roster::admits(const site::GatewayAddress& gateway, const Identity& shown) const {
  return site::identifies(shown, Role::gateway, gateway.name, revoked_serials_) &&
         std::ranges::count(in_turn_, gateway, &Entry::gateway) > 0;
}

std::string Roster::zone_of(const std::string& name) const {
  const site::NodeSpec* node = site_->find_node(name);
  return node != nullptr ? node->zone : "";
}

std::optional<site::GatewayAddress> Roster::take_next(std::span<const std::string> linked, Duration steady) {
  constexpr auto never = std::numeric_limits<std::ptrdiff_t>::max();
  const auto crowding = [&](const Entry& entry) {
    const bool rests = steady < entry.rests_until && !(linked.empty() && entry.was_serving);
    if (rests || std::ranges::count(linked, entry.gateway.name) > 0) return never;
    return std::ranges::count(linked, zone_of(entry.gateway.name),
                              [this](const std::string& name) { return zone_of(name); });
  };
  const auto best = std::ranges::min_element(in_turn_, {}, crowding);
  if (crowding(*best) == never) return std::nullopt;
  best->was_serving = false;
  std::rotate(best, best + 1, in_turn_.end());
  return in_turn_.back().gateway;
}

void Roster::note_failure(const std::string& name, Duration steady) {
  for (Entry& entry : in_turn_) {
    if (entry.gateway.name != name) continue;
    entry.rests_until =
        steady + entry.rest_limit / 4 + Duration(random_() % (entry.rest_limit * 3 / 4).count());
    entry.rest_limit = std::min(2 * entry.rest_limit, rest_max);
  }
}

void Roster::note_service(const std::string& name) {
  for (Entry& entry : in_turn_) {
    if (entry.gateway.name != name) continue;
    entry.rest_limit = rest_least;
    entry.was_serving = true;
  }
}

}  // namespace meridian::client
