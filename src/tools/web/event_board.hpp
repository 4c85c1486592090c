#pragma once

#include "logbook/mirror.hpp"
#include "web/request.hpp"

namespace meridian::web {

// The events that are open or of the last day, which every console asks for every second.
class EventBoard {
 public:
  EventBoard(net::Loop& loop, site::SitePtr site, net::TlsPtr tls);

  void set_site(site::SitePtr site);
  // From this gateway's own watcher, so that it is told even if no store can be reached.
  void take_provisional(const logbook::Entry& entry) { mirror_.take(entry); }
  void answer(const ExchangePtr& exchange, Instant now);

 private:
  void answer_all();

  site::SitePtr site_;
  logbook::Mirror mirror_;
  Duration made_at_ = net::steady_clock(), described_at_{};
  Instant now_;
  net::SharedText text_;
  std::vector<ExchangePtr> waiting_;  // For the stores' first answers.
  net::Timer retry_;
};

}  // namespace meridian::web
