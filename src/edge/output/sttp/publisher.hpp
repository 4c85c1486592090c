#pragma once

#include <list>
#include <nlohmann/json_fwd.hpp>

#include "net/allowed_peers.hpp"
#include "net/connection.hpp"
#include "sttp/metadata.hpp"

namespace meridian::output {

// Serves STTP subscribers. Each has a thread of its own, so that none can delay another or the caller,
// whether by reading slowly or by asking for much.
class Publisher {
 public:
  static constexpr std::size_t subscribers_max = 8;

  struct Door {
    net::Address address;  // Port 0 takes any.
    net::TlsPtr tls;
    net::AllowedPeers peers;  // Who may connect if there is no TLS.
  };

  Publisher(net::Loop& loop, Door door, sttp::MetadataPtr metadata);  // Throws Error.
  ~Publisher();

  [[nodiscard]] std::uint16_t port() const { return listener_.port(); }
  // Value::signal is the handle of one of the metadata's signals.
  void publish(const sttp::MetadataPtr& metadata, std::vector<sttp::Value> values);
  // Its subscribers, and why one was last lost or refused.
  [[nodiscard]] nlohmann::json health() const;

 private:
  class Subscriber;

  void admit(const net::ConnectionPtr& connection);
  void forget_those_gone();

  Door door_;
  sttp::MetadataPtr metadata_;
  std::list<Subscriber> subscribers_;
  std::string last_trouble_;
  net::Listener listener_;
  std::string logged_failure_;
  Duration logged_at_{};
};

}  // namespace meridian::output
