#pragma once

// A site's folder that comes back from a backup lacks the keys that were made since. What it has in their
// place must reach no bundle: its holder would give up a working key for one that the site has ended.

#include "site/rules.hpp"

namespace meridian::operations {

// Of the nodes, and of the stations of today's model and those to come.
struct NeededSecrets {
  std::set<std::string> holders;
  std::set<StationId> signers;
};

NeededSecrets find_needed_secrets(const site::Site& site);
std::size_t mac_generations_in_use(const site::Site& site);

struct LostSecrets {
  std::vector<std::string> holders;  // Its certificate is revoked, and they have a newer one.
  std::vector<StationId> stations;   // Its key has been ended, and they have a newer one.
};

LostSecrets find_lost_secrets(const site::Site& site);

// Each says what to do about it.
site::Fault fault_in_mac_secret(const site::Site& site);
site::Fault fault_in_secrets(const site::Site& site);  // Of any kind.

}  // namespace meridian::operations
