#pragma once

#include "logbook/mirror.hpp"
#include "web/incidents.hpp"

namespace meridian::web {

// Keeps a gateway's incidents in the logbook too, so that they outlast every gateway's disk.
class IncidentLog {
 public:
  IncidentLog(net::Loop& loop, Incidents& incidents, std::string self, net::TlsPtr tls)
      : loop_(loop), incidents_(incidents), self_(std::move(self)), tls_(std::move(tls)) {}

  // Offers the stores those that have changed, if that is due. Until it has read a whole logbook after
  // `lacks_until`, on the steady clock, it also takes those that this gateway has missed.
  void poll(const site::SitePtr& site, Duration lacks_until);

 private:
  void read();
  void write();

  net::Loop& loop_;
  Incidents& incidents_;
  std::string self_;
  net::TlsPtr tls_;
  std::optional<logbook::Mirror> mirror_;
  Duration tried_at_{}, written_at_{};
  std::optional<Duration> read_whole_at_;
  std::uint64_t known_through_ = 0;  // A place in the mirror's book, before which it has missed nothing.
  std::uint64_t written_revision_ = 0;
};

}  // namespace meridian::web
