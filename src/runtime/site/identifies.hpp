#pragma once

#include "base/identity.hpp"
#include "site/revoked_serials.hpp"

namespace meridian::site {

// Whether the other end of a dialled stream is that very node, with a credential still in force.
inline bool identifies(const Identity& peer, Role role, std::string_view name,
                       const RevokedSerials& revoked_serials) {
  return peer.role == role && peer.name == name && !revoked_serials.contains(peer.serial);
}

}  // namespace meridian::site
