#pragma once

#include "net/stream.hpp"
#include "web/incidents.hpp"

namespace meridian::web {

// Each time that a gateway begins to watch, this asks the other gateways for the incidents from before. It
// goes on asking each until that one has answered.
class IncidentBorrower {
 public:
  IncidentBorrower(net::Loop& loop, Incidents& incidents, std::string self, net::TlsPtr tls)
      : loop_(loop), incidents_(incidents), self_(std::move(self)), tls_(std::move(tls)) {}

  void poll(const site::SitePtr& site);

 private:
  struct Question {
    std::unique_ptr<net::Stream> stream;
    Duration next_try{};  // On the steady clock.
    bool is_sent = false;
  };

  void ask(const site::SitePtr& site, const site::NodeSpec& node, Question& question);

  net::Loop& loop_;
  Incidents& incidents_;
  std::string self_;
  net::TlsPtr tls_;
  Instant watched_since_;
  std::map<std::string, Question> questions_;  // By gateway.
};

}  // namespace meridian::web
