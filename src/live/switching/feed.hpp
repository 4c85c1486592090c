#pragma once

#include <bitset>
#include <list>

#include "logbook/mirror.hpp"
#include "net/loop.hpp"
#include "switching/feeders.hpp"
#include "switching/points.hpp"

namespace meridian::switching {

// Writes SCADA's reports to the stores of every shard, and reads them. It has a thread of its own, and its
// calls block. Any thread may make them. The credential must be a gateway's or an operator's to write.
class Feed {
 public:
  Feed(const site::SitePtr& site, const net::TlsPtr& tls);
  ~Feed();

  void set_site(site::SitePtr site);

  // False if some shard has not synced them on three machines in time. They are still offered, and take
  // effect if that happens. Only each point's newest report waits, so no outage makes that grow.
  // `machine_lead` is that of this machine's clock over the site's time.
  bool save(std::vector<Report> reports, Duration patience, Duration machine_lead = 0s);

  // False if it has never yet read three stores of a shard. Until then, any report may be unknown to it.
  bool await_first_reading(Duration patience);
  std::vector<Report> read(Duration patience);  // By point: all that the stores have told by then.
  // The same, of only the entries that those reports go into.
  std::vector<Report> read_beside(std::span<const Report> reports, Duration patience);
  // The places in `reports` of those that a later report of another position overrules, as far as is known.
  std::vector<std::size_t> overruled(std::span<const Report> reports);

 private:
  using Buckets = std::bitset<std::size_t{1} << logbook::bucket_bits>;

  bool wait_for(Duration patience, const std::function<bool()>& condition);
  std::vector<Report> read_buckets(const Buckets& wanted, Duration patience);
  [[nodiscard]] std::vector<Report> held_in(std::size_t bucket) const;  // For its own thread.

  net::LoopThread thread_{"switching"};
  std::list<logbook::Mirror> shards_;  // Used on that thread.
  bool has_read_ = false;              // Likewise.
};

using logbook::date_no_later_than;

}  // namespace meridian::switching
