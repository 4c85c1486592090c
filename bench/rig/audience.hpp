#pragma once

#include "client/subscription.hpp"
#include "rig/judge.hpp"

namespace meridian::bench {

struct AudienceOptions {
  int subscribers = 150;
  int taking_everything = 20;
  bool few_buses = false;  // The rest each take a handful, as protection tools do.
  bool two_gateways = false;
  std::optional<bool> differences;  // As in client::Options.
  int threads = 0;                  // 0: chosen from the subscribers and cores.
  // Of an audience on several machines, this one has every Nth subscriber, from the Ith.
  int part = 1, parts = 1;
  int judges = 1;  // So many of the first parts take turns with the timestamps.
};

// How one timestamp reached all who subscribe to it.
struct Reception {
  Duration best_age = Duration::max();  // When it was decoded.
  Duration worst_age{};
  Duration worst_age_in_one_cell{};  // Of those who take only one cell of several.
  Duration last_record{};            // When the last of them had an estimate or a skip.
  int estimates = 0;
  int skips = 0;  // Of any cell that a subscriber takes.
  int skips_in_one_cell = 0;
  int expected = 0;
  std::map<CellId, std::uint64_t> digests;  // Their first eight bytes.
  bool digests_differ = false;
  std::string skip_reason;

  [[nodiscard]] bool complete() const { return estimates == expected; }
};

// Many subscribers, each with its own connections through the product's client library. All that one does
// with a record is note the time and digest in its own list. The first has a thread to itself, and also
// hands its estimates to the judge.
class Audience {
 public:
  // Only the first `judges` parts need a judge.
  Audience(const site::SitePtr& site, const AudienceOptions& options, Judge* judge);
  Audience(const site::SitePtr& site, const AudienceOptions& options, Judge& judge)
      : Audience(site, options, &judge) {}
  ~Audience();

  [[nodiscard]] bool is_served() const { return served_ == subscribers_; }  // Each has had an estimate.
  // Calls `pause` until then. Throws Error if that takes too long.
  void wait_until_served(const std::function<void()>& pause) const;
  // From the first slot that every subscriber has had a record of, until the first that one still awaits.
  std::pair<Slot, Slot> span_of_all();
  client::FeedTraffic take_traffic();  // Of all, since the last call.
  // Ask only for slots whose deadline has passed.
  std::vector<Reception> receptions(Slot from, Slot until);
  std::int64_t most_skips(Slot from, Slot until);  // Of one subscriber.
  // First records that were not for the very next timestamp that their subscriber was due.
  [[nodiscard]] std::int64_t out_of_order() const { return out_of_order_; }

 private:
  class Subscriber;
  struct Thread;

  int subscribers_ = 0;
  std::atomic<int> served_ = 0;
  std::atomic<std::int64_t> out_of_order_ = 0;
  std::vector<std::unique_ptr<Thread>> threads_;
};

}  // namespace meridian::bench
