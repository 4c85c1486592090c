#include "client/roster.hpp"

namespace meridian::client {

Roster::Roster(site::SitePtr site, std::string first) : site_(std::move(site)), first_(std::move(first)) {
  learn(site::list_gateways(*site_), site::list_group_gateways(*site_));
  if (in_turn_.empty()) throw Error("the site has no gateway");
  if (first_.empty()) return;
  const auto found = std::ranges::find(in_turn_, first_, [](const Entry& one) { return one.gateway.name; });
  if (found == in_turn_.end()) throw Error("the site has no gateway named {}", first_);
  std::iter_swap(in_turn_.begin(), found);
}

void Roster::learn(site::GatewayList list, const site::GroupGateways& of_groups) {
  const auto is_relay = [this](const std::string& name) {
    const site::NodeSpec* node = site_->find_node(name);
    return node != nullptr && node->relay;
  };
  const bool takes_relays = is_relay(first_) && !of_groups.gateways.empty();
  std::erase_if(list.gateways, [&](const site::GatewayAddress& gateway) {
    return !takes_relays && gateway.name != first_ && is_relay(gateway.name);
  });
  if (list.changes < changes_known_ || list.gateways.empty()) return;
  // A restore may bring back the certificates that the lost site had retired since its backup.
  if (list.epoch() > changes_known_ >> site::GatewayList::count_bits) revoked_serials_.clear();
  changes_known_ = list.changes;
  list.gateways.insert(list.gateways.end(), of_groups.gateways.begin(), of_groups.gateways.end());
  revoked_serials_.insert(list.revoked_serials.begin(), list.revoked_serials.end());
  if (std::ranges::is_permutation(in_turn_, list.gateways, {}, &Entry::gateway)) return;
  in_turn_.clear();
  for (const site::GatewayAddress& gateway : list.gateways) in_turn_.push_back({gateway});
  std::ranges::shuffle(in_turn_, random_);
}

void Roster::set_site(site::SitePtr site) {
  site_ = std::move(site);
  learn(site::list_gateways(*site_), site::list_group_gateways(*site_));
}

bool Roster::admits(const site::GatewayAddress& gateway, const Identity& shown) const {
  return shown.role == Role::gateway && shown.name == gateway.name &&
         !site::is_listed_as_revoked(revoked_serials_, shown.serial) &&
         std::ranges::count(in_turn_, gateway, &Entry::gateway) > 0;
}

std::string Roster::zone_of(const std::string& name) const {
  const site::NodeSpec* node = site_->find_node(name);
  return node != nullptr ? node->zone : "";
}

bool Roster::covers(const Entry& entry) const {
  return entry.gateway.cells.empty() || std::ranges::includes(entry.gateway.cells, needed_);
}

std::size_t Roster::size() const {
  return std::ranges::count_if(in_turn_, [this](const Entry& entry) { return covers(entry); });
}

bool Roster::goes_first(const Entry& entry, Duration steady) const {
  if (entry.gateway.name == first_ && !entry.was_taken) return true;
  return (!entry.gateway.cells.empty() || entry.gateway.name == first_) &&
         (entry.rest_limit == rest_least || steady > entry.rests_until + failure_remembered);
}

site::GatewayAddress Roster::take(std::vector<Entry>::iterator entry) {
  entry->was_serving = false;
  entry->was_taken = true;
  std::rotate(entry, entry + 1, in_turn_.end());
  return in_turn_.back().gateway;
}

std::optional<site::GatewayAddress> Roster::take_preferred(std::span<const std::string> linked,
                                                           Duration steady) {
  const auto found = std::ranges::find_if(in_turn_, [&](const Entry& entry) {
    return covers(entry) && goes_first(entry, steady) && std::ranges::count(linked, entry.gateway.name) == 0;
  });
  return found != in_turn_.end() ? std::optional(take(found)) : std::nullopt;
}

std::optional<site::GatewayAddress> Roster::take_next(std::span<const std::string> linked, Duration steady,
                                                      bool searching) {
  constexpr auto never = std::numeric_limits<std::ptrdiff_t>::max();
  const auto crowding = [&](const Entry& entry) {
    const bool rests = steady < entry.rests_until && !(linked.empty() && entry.was_serving);
    if (rests || !covers(entry) || std::ranges::count(linked, entry.gateway.name) > 0) return never;
    return std::ranges::count(linked, zone_of(entry.gateway.name),
                              [this](const std::string& name) { return zone_of(name); });
  };
  const auto best = std::ranges::min_element(in_turn_, {}, [&](const Entry& entry) {
    return std::pair(crowding(entry), searching || !goes_first(entry, steady));
  });
  if (crowding(*best) == never) return std::nullopt;
  return take(best);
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
