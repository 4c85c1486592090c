#pragma once

// The organisations that a site publishes to, as its partners.csv lists them. Each has a process of its own.

#include "net/stream.hpp"
#include "output/sttp/sttp_stream.hpp"

namespace meridian::output {

struct Partner {
  std::string name;
  net::Address address;           // Of its stream, as the site's own machines know it.
  std::uint16_t status_port = 0;  // There the site's users may ask for the stream's health.
  SttpStream::Contents contents;
  std::vector<std::string> signals{};  // Only its own stream looks them up, so a wrong name stops no other.
};

// None if the site has no such file. Throws Error.
std::vector<Partner> read_partners(const site::Site& site);

// Answers the site's users, and nobody else, with a stream's health.
class HealthPort {
 public:
  HealthPort(net::Loop& loop, const Partner& partner, const SttpStream& stream);  // Throws Error.

 private:
  std::list<net::Stream> askers_;
  net::Listener listener_;
};

// Asks each partner's stream, for a second at most. A JSON array. A table that can't be read is one entry
// with its error, so that it doesn't hide the rest of a status.
nlohmann::json partners_health(const site::Site& site, const net::TlsPtr& tls);
std::string describe_partners(const nlohmann::json& partners);

}  // namespace meridian::output
