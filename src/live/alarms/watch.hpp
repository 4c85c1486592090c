#pragma once

#include "base/disk.hpp"
#include "net/mailbox.hpp"
#include "net/tls.hpp"
#include "node/metrics.hpp"

namespace meridian::alarms {

// Looks for events in a gateway's estimates, and writes them in the logbook. It is an ordinary subscriber on
// a thread of its own, so it delays no estimate. The first gateway that isn't a relay does it, and two stand
// by.
class Watch {
 public:
  Watch(site::SitePtr site, std::string gateway, net::TlsPtr tls, std::shared_ptr<net::LocalDoor> door,
        node::Metrics& metrics);
  ~Watch();

  void set_site(site::SitePtr site);

 private:
  class Duty;

  void begin_duty(site::SitePtr site);

  std::string gateway_;
  net::TlsPtr tls_;
  std::shared_ptr<net::LocalDoor> door_;
  node::Metrics& metrics_;
  std::unique_ptr<Disk> disk_;
  net::LoopThread thread_{"events", Precedence::low};
  std::unique_ptr<Duty> duty_;  // The thread's.
};

}  // namespace meridian::alarms
