#pragma once

#include <random>
#include <set>

#include "site/gateway_list.hpp"

namespace meridian::client {

// The site's gateways as they are now, and which to dial next. Times are of the steady clock.
class Roster {
 public:
  // A gateway that failed is left alone for a random time up to a limit, which doubles with each failure in
  // a row. The randomness spreads a crowd that lost it at the same moment.
  static constexpr Duration rest_least = 200ms;
  static constexpr Duration rest_max = 1600ms;
  static constexpr Duration failure_remembered =
      10s;  // For so long after its rest, a group's gateway doesn't go first.

  // Throws Error if there is no gateway, or none named `first`, unless that is empty. It leaves out
  // relays other than that one, which would otherwise take in cells for strangers. But beside groups'
  // gateways, relays carry most whole feeds, and their subscribers would swamp the rest.
  Roster(site::SitePtr site, std::string first);

  // A gateway may be behind, so an older list is ignored.
  void learn(site::GatewayList list, const site::GroupGateways& of_groups = {});
  void set_site(site::SitePtr site);
  [[nodiscard]] bool admits(const site::GatewayAddress& gateway, const Identity& shown) const;
  // From now on it offers only gateways that have all these cells. Cell 0 stands for the whole grid.
  void need(std::set<CellId> cells) { needed_ = std::move(cells); }
  [[nodiscard]] std::size_t size() const;  // Of those.
  [[nodiscard]] std::uint64_t changes_known() const { return changes_known_; }
  [[nodiscard]] bool is_of_an_earlier_epoch(std::uint64_t changes) const {
    return changes >> site::GatewayList::count_bits < changes_known_ >> site::GatewayList::count_bits;
  }
  // Empty for a gateway that was added after the subscriber read the site.
  [[nodiscard]] std::string zone_of(const std::string& name) const;

  // The next in turn that is neither linked nor resting. It comes from the data centre that has the fewest
  // of the links, so that the loss of one doesn't take them all. With no link left, one that was serving
  // gets one try at once: all hang up together when the subscriber's own certificate is retired.
  // A group's gateways go first, to spare the few that have every cell, unless the subscriber is `searching`.
  std::optional<site::GatewayAddress> take_next(std::span<const std::string> linked, Duration steady,
                                                bool searching = false);
  // The next, if it is `first` or a group's gateway, and hasn't failed of late.
  std::optional<site::GatewayAddress> take_preferred(std::span<const std::string> linked, Duration steady);
  void note_failure(const std::string& name, Duration steady);
  void note_service(const std::string& name);

 private:
  struct Entry {
    site::GatewayAddress gateway;
    Duration rest_limit = rest_least;
    Duration rests_until{};
    bool was_serving = false;  // When it was last dialled.
    bool was_taken = false;
  };

  [[nodiscard]] bool covers(const Entry& entry) const;
  [[nodiscard]] bool goes_first(const Entry& entry, Duration steady) const;
  site::GatewayAddress take(std::vector<Entry>::iterator entry);

  site::SitePtr site_;
  std::set<CellId> needed_;
  std::string first_;
  std::vector<Entry> in_turn_;
  std::set<std::string> revoked_serials_;
  std::uint64_t changes_known_ = 0;
  std::minstd_rand random_{std::random_device{}()};
};

}  // namespace meridian::client
