#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "base/time.hpp"

namespace meridian::gateway {

// On a link that is too narrow for its feed, every estimate would come after its deadline. This finds such a
// link out, and then admits only the timestamps that will get through in time. A link that has only stalled,
// or is catching up, gets them all.
//
// The stripes of one subscription may share such a link, and a record is whole only if all their gateways
// admit it. So every gateway ranks the timestamps alike, and admits those below its own limit. Whatever the
// most hard-pressed one admits, the others then admit too.
class LinkWidth {
 public:
  struct View {
    Instant now;
    Instant newest;  // The last timestamp that the gateway has released.
    Duration deadline{};
    std::uint64_t sent_bytes = 0;                    // So far.
    std::function<std::size_t()> undelivered_bytes;  // Of those. It costs a system call.
  };

  // For each first version, in the order of sending. All cells of a timestamp get one answer.
  // A stripe's have a rank.
  bool admits(Instant timestamp, const View& link, std::optional<double> rank = {});
  // From 0 to 1, for a feed's Nth timestamp since 1970. Those below any limit are evenly spread.
  static double rank_of(std::int64_t number);
  [[nodiscard]] bool is_behind() const { return is_stalled_ || looks_behind_ > 0; }  // At the last look.
  // It takes the link for narrow without waiting to fall behind. That sheds nothing unless a queue forms.
  void suspect() { is_suspected_ = true; }
  [[nodiscard]] bool is_narrow() const { return bytes_per_second_ > 0; }

 private:
  struct Offer {
    Instant timestamp;
    std::uint64_t sent_before = 0;
    bool is_admitted = true;
  };

  void look(const View& link);
  [[nodiscard]] bool would_be_in_time(Instant timestamp, const View& link) const;
  bool admits_by_rank(Instant timestamp, const View& link, double rank);

  std::deque<Offer> offers_;  // From the oldest that may not have been delivered.
  std::size_t record_bytes_ = 0;
  Instant looked_at_, shed_at_;
  std::uint64_t delivered_bytes_ = 0;  // By then.
  Duration lag_{};                     // Likewise: how far the link was behind the gateway.
  bool is_stalled_ = false;            // Nothing had arrived by then.
  int looks_behind_ = 0;               // In a row.
  double bytes_per_second_ = 0;        // Only of a narrow link.
  double rank_limit_ = 1;
  Instant ranked_at_, lowered_at_;
  bool is_suspected_ = false;
};

}  // namespace meridian::gateway
