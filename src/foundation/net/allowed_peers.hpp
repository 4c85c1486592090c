#pragma once

#include <vector>

#include "net/socket.hpp"

namespace meridian::net {

// Who may connect to a port that has no authentication. This machine's loopback always may.
class AllowedPeers {
 public:
  // Each is an IPv4 address, or a network such as 10.1.2.0/24. Throws Error.
  explicit AllowedPeers(const std::vector<std::string>& entries = {});

  [[nodiscard]] bool contains(const Endpoint& peer) const;

 private:
  struct Block {
    std::uint32_t address, mask;
  };

  std::vector<Block> blocks_{{INADDR_LOOPBACK, IN_CLASSA_NET}};
};

}  // namespace meridian::net
