#pragma once

#include <list>

#include "net/loop.hpp"
#include "site/site.hpp"

namespace meridian::bench {

// What a roomful of consoles asks of a trial site's gateways. Each takes two whole pictures a second, with
// flows, and throws them away.
class Consoles {
 public:
  struct Figures {
    int answered = 0;
    int failed = 0;        // Queries that were refused or cut off, and streams that ended.
    double slowest_s = 0;  // Unanswered queries too.
  };

  Consoles(site::SitePtr site, int count);
  ~Consoles();

  // All at once, each asks for the trend of another station's last ten seconds, unless it still waits for
  // one.
  void query();
  Figures figures();

 private:
  class Console;

  site::SitePtr site_;
  net::LoopThread thread_{"consoles"};
  std::list<Console> consoles_;
  Figures figures_;
  std::size_t queries_ = 0;
};

}  // namespace meridian::bench
