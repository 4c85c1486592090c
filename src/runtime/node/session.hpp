#pragma once

#include <deque>

#include "base/codec.hpp"
#include "net/stream.hpp"
#include "site/site.hpp"

namespace meridian::node {

// The node's certificate is older than the restore that the caller's folder is of.
struct FromBeforeRestore : Error {
  using Error::Error;
};

// A blocking connection to one node, for commands and query threads. One thread at a time.
// The node sees a Peer with the credential's role; a gateway's credential gets a viewer's.
class Session {
 public:
  // Starts connecting and returns at once, so that several nodes can be dialled side by side.
  Session(const site::Site& site, const site::NodeSpec& node, net::TlsPtr tls);

  // Both throw Error, naming the node, if the link is lost or `timeout` passes. The socket is served only
  // inside them, so a caller that reads slowly holds the node back and uses no memory.
  void send(ByteView message, Duration timeout = 3s);
  Bytes receive(Duration timeout = 3s);

  template <Message M>
  void send(const M& message, Duration timeout = 3s) {
    send(ByteView(encode(message)), timeout);
  }

 private:
  void wait_until(const std::function<bool()>& condition, Duration timeout);

  std::string name_;
  net::Loop loop_;
  std::deque<Bytes> received_;
  std::optional<std::string> failure_;
  bool is_from_before_restore_ = false;
  net::Stream stream_;
};

}  // namespace meridian::node
