#pragma once

#include <condition_variable>
#include <deque>
#include <map>
#include <thread>

#include "grid/topology.hpp"
#include "rig/claims.hpp"
#include "rig/recomputation.hpp"
#include "site/site.hpp"

namespace meridian::bench {

// Grades every estimate, on threads of its own and well after its deadline, so that the ledger is complete
// and no subscriber waits for it. One in about two seconds is also worked out again.
class Judge {
 public:
  // `ledger` may be null. `claims` gets each estimate, for grading again later. So many `judges` take turns.
  Judge(simulation::WorldPtr world, const site::Site& site, const Ledger* ledger,
        ClaimsWriter* claims = nullptr, int judges = 1);
  ~Judge();

  void set_world(simulation::WorldPtr world);
  void set_site(site::SitePtr site);  // With the branches that the operator has switched since.
  // An estimate with every bus. If too many are waiting it gets no grade, and so counts as unusable.
  void submit(const client::Estimate& estimate);
  // A filtered copy, to be compared with the whole.
  void submit_sample(const client::Estimate& estimate);

  // Waits for what has been submitted of those slots.
  std::map<Slot, Grade> grades(Slot from, Slot until);
  [[nodiscard]] std::int64_t samples_compared() const { return samples_compared_; }
  [[nodiscard]] std::int64_t samples_differing() const { return samples_differing_; }

 private:
  void work(Duration wait, const Ledger* ledger);
  void compare(const client::Estimate& sample, const client::Estimate& whole, const grid::Topology& topology);

  std::mutex mutex_;
  std::condition_variable changed_;
  simulation::WorldPtr world_;
  site::SitePtr site_;
  std::deque<client::Estimate> waiting_;
  std::multimap<Slot, client::Estimate> samples_;
  std::set<Slot> in_hand_;
  std::map<Slot, Grade> grades_;
  std::map<Slot, Answer> put_off_;  // To be worked out again once their models are known here.
  ClaimsWriter* claims_;
  std::atomic<std::int64_t> samples_compared_ = 0, samples_differing_ = 0;
  bool stopping_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace meridian::bench
