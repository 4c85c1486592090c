#include "net/allowed_peers.hpp"

#include <gtest/gtest.h>

namespace meridian::net {
namespace {

TEST(AllowedPeers, AreLoopbackAndTheListedAddressesAndNetworks) {
  const AllowedPeers peers({"192.0.2.7", "198.51.100.0/25"});
  for (const char* host : {"127.0.0.9", "192.0.2.7", "198.51.100.127"})
    EXPECT_TRUE(peers.contains(resolve({host})));
  for (const char* host : {"0.0.0.0", "192.0.2.6", "198.51.100.128"})
    EXPECT_FALSE(peers.contains(resolve({host})));
  EXPECT_TRUE(AllowedPeers({"0.0.0.0/0"}).contains(resolve({"192.0.2.6"})));
  for (const char* entry : {"", "partner", "192.0.2", "192.0.2.0/", "192.0.2.0/33", "192.0.2.0/8x"})
    EXPECT_THROW(AllowedPeers({entry}), Error) << entry;
}

}  // namespace
}  // namespace meridian::net
