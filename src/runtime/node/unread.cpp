#include "node/unread.hpp"

#include "net/loop.hpp"
#include "node/node.hpp"

namespace meridian::node {

Duration unread_for(Host& host) {
  return host.loop() != nullptr ? net::steady_clock() - host.loop()->read_through() : 0us;
}

}  // namespace meridian::node
