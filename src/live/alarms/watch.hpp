#pragma once

#include "base/disk.hpp"
#include "logbook/entry.hpp"
#include "net/mailbox.hpp"
#include "net/tls.hpp"
#include "node/metrics.hpp"

namespace meridian::alarms {

// Runs a gateway's Watcher on real connections. It is an ordinary subscriber on a thread of its own, so it
// delays no estimate. The first three gateways of the whole grid that aren't relays have one.
class Watch {
 public:
  // `on_provisional` is called on that thread.
  Watch(site::SitePtr site, std::string gateway, net::TlsPtr tls, std::shared_ptr<net::LocalDoor> door,
        node::Metrics& metrics, std::function<void(const logbook::Entry&)> on_provisional);
  ~Watch();

  void set_site(site::SitePtr site);

 private:
  class Duty;

  void begin_duty(site::SitePtr site);

  std::string gateway_;
  net::TlsPtr tls_;
  std::shared_ptr<net::LocalDoor> door_;
  node::Metrics& metrics_;
  std::function<void(const logbook::Entry&)> on_provisional_;
  std::unique_ptr<Disk> disk_;
  net::LoopThread thread_{"events", Precedence::low};
  std::unique_ptr<Duty> duty_;  // The thread's.
};

}  // namespace meridian::alarms
