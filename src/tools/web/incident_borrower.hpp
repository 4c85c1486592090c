#pragma once

#include "net/stream.hpp"
#include "web/incidents.hpp"

namespace meridian::web {

// After a gateway has missed estimates, this asks the other gateways for their incidents: at once, and again
// until they have had time to see those end. It goes on asking one that hasn't answered.
class IncidentBorrower {
 public:
  IncidentBorrower(net::Loop& loop, Incidents& incidents, std::string self, net::TlsPtr tls)
      : loop_(loop), incidents_(incidents), self_(std::move(self)), tls_(std::move(tls)) {}

  void note_missed() { missed_at_ = net::steady_clock(); }
  // On the steady clock: when the others will have saved all that it has missed.
  [[nodiscard]] Duration lacks_until() const;
  void poll(const site::SitePtr& site);

 private:
  struct Question {
    std::unique_ptr<net::Stream> stream;
    Duration next_try{};  // On the steady clock.
    bool is_sent = false;
    Duration answered_at{};
  };

  void ask(const site::SitePtr& site, const site::NodeSpec& node, Question& question);

  net::Loop& loop_;
  Incidents& incidents_;
  std::string self_;
  net::TlsPtr tls_;
  Instant watched_since_;
  Duration missed_at_{};
  std::map<std::string, Question> questions_;  // By gateway.
};

}  // namespace meridian::web
