#pragma once

#include "base/codec.hpp"
#include "site/site.hpp"

namespace meridian::site {

struct GatewayAddress {
  std::string name;
  std::string host;
  std::uint16_t port = 0;
  std::vector<CellId> cells;  // Ascending, if it serves only a group.
  MERIDIAN_FIELDS(name, host, port)

  bool operator==(const GatewayAddress&) const = default;
};

// All that a subscriber needs to know of a site's changes. It is also a message of the binary feed, which a
// gateway sends after its welcome and whenever the list changes.
struct GatewayList {
  static constexpr std::uint8_t kind = 0x89;
  std::uint64_t changes = 0;  // How many its maker knew of: a gateway may be behind its subscriber.
  std::vector<GatewayAddress> gateways;
  std::vector<std::string> revoked_serials;  // Of gateways' certificates: see is_listed_as_revoked.
  MERIDIAN_FIELDS(changes, gateways, revoked_serials)

  // A restored site may have fewer changes than its subscribers have seen the lost one make, so its epoch
  // stands above the count.
  static constexpr unsigned count_bits = 20;
  [[nodiscard]] std::uint64_t epoch() const { return changes >> count_bits; }

  [[nodiscard]] bool says_the_same_as(const GatewayList& other) const {
    return gateways == other.gateways && revoked_serials == other.revoked_serials;
  }
};

// Comes just before each GatewayList, if the site has gateways for groups. That list has only those with
// every cell, since clients before release 0.4 would ask any that it has for anything.
struct GroupGateways {
  static constexpr std::uint8_t kind = 0x9C;
  struct Entry : GatewayAddress {
    MERIDIAN_FIELDS(name, host, port, cells)
  };
  std::vector<Entry> gateways;
  MERIDIAN_FIELDS(gateways)
};

// A restored site can't name the certificates that the lost one issued after its backup. So its list has an
// entry "before-" and its epoch in hexadecimal, which stands for all that are older than that.
bool is_listed_as_revoked(const std::set<std::string>& revoked_serials, const std::string& serial);

GatewayList list_gateways(const Site& site);
GroupGateways list_group_gateways(const Site& site);

// The content of gateways.json, for clients that can't read changes.
std::string format_gateway_list(const Site& site);
// That file of a folder. The lists are empty if it is missing or half copied.
std::pair<GatewayList, GroupGateways> read_gateway_lists(const std::filesystem::path& folder);

}  // namespace meridian::site
