#pragma once

#include "changes/change_client.hpp"
#include "node/thread_worker.hpp"

namespace meridian::output {

// Keeps a subscriber's view of the site up to date, without ever blocking its loop. It asks every second, and
// model changes by default take effect three seconds on, so a model is usually here before its first
// estimate.
class SiteFollower {
 public:
  // `reached` gives the concentrators that the caller has links to, as it may reach no other node. They are
  // asked in turn, so that none can keep a change back. Throws Error.
  SiteFollower(net::Loop& loop, const site::SitePtr& site, std::function<std::vector<NodeId>()> reached = {});

  [[nodiscard]] const site::SitePtr& site() const { return site_; }
  // Asks now, unless it has done so often of late. `then` follows the answer.
  void hurry(std::function<void()> then);

 private:
  void refresh();

  site::SitePtr site_;
  changes::ChangeClient change_client_;  // The worker's, while a refresh is under way.
  std::function<std::vector<NodeId>()> reached_;
  std::size_t turn_ = 0;
  bool is_asking_ = false;
  int hurries_ = 0;  // Lately.
  std::function<void()> then_;
  net::Timer timer_;
  node::ThreadWorker worker_;
};

}  // namespace meridian::output
