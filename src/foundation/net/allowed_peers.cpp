#include "net/allowed_peers.hpp"

#include <arpa/inet.h>

#include <algorithm>
#include <charconv>

namespace meridian::net {

AllowedPeers::AllowedPeers(const std::vector<std::string>& entries) {
  for (const std::string& entry : entries) {
    const std::size_t slash = entry.find('/');
    const std::string length = slash == std::string::npos ? "32" : entry.substr(slash + 1);
    in_addr address{};
    unsigned bits = 0;
    const auto [end, error] = std::from_chars(length.data(), length.data() + length.size(), bits);
    if (inet_pton(AF_INET, entry.substr(0, slash).c_str(), &address) != 1 || error != std::errc{} ||
        *end != 0 || bits > 32)
      throw Error("{} is neither an IPv4 address nor a network such as 10.1.2.0/24", entry);
    blocks_.push_back({ntohl(address.s_addr), static_cast<std::uint32_t>(~std::uint64_t{0} << (32 - bits))});
  }
}

bool AllowedPeers::contains(const Endpoint& peer) const {
  return std::ranges::any_of(blocks_, [address = ntohl(peer.sin_addr.s_addr)](Block block) {
    return ((address ^ block.address) & block.mask) == 0;
  });
}

}  // namespace meridian::net
