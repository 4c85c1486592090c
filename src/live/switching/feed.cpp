#include "switching/feed.hpp"

#include <thread>

#include "logbook/report_timeline.hpp"
#include "net/run_on.hpp"

namespace meridian::switching {

Feed::Feed(const site::SitePtr& site, const net::TlsPtr& tls) {
  net::run_on(thread_.loop(), [&] {
    for (std::size_t shard = 0; shard < site->shards.size(); ++shard)
      shards_.emplace_back(thread_.loop(), site, tls, logbook::Span{}, nullptr, logbook::Volume::switching,
                           shard);
  }).get();
}

Feed::~Feed() {
  net::run_on(thread_.loop(), [this] { shards_.clear(); }).wait();
  thread_.join();
}

void Feed::set_site(site::SitePtr site) {
  thread_.loop().post([this, site = std::move(site)] {
    for (logbook::Mirror& shard : shards_) shard.set_site(site);
  });
}

bool Feed::wait_for(Duration patience, const std::function<bool()>& condition) {
  for (const Duration end = net::steady_clock() + patience;; std::this_thread::sleep_for(4ms)) {
    bool holds = false;
    net::run_on(thread_.loop(), [&] { holds = condition(); }).get();
    if (holds || net::steady_clock() >= end) return holds;
  }
}

bool Feed::save(std::vector<Report> reports, Duration patience, Duration machine_lead) {
  std::vector<logbook::Entry> entries = logbook::entries_of(std::move(reports));
  const Instant holding_time = logbook::holding_time_for(wall_clock() - machine_lead);
  for (logbook::Entry& entry : entries) entry.updated = holding_time;
  std::map<const logbook::Mirror*, std::uint64_t> last_puts;
  net::run_on(thread_.loop(), [&] {
    for (logbook::Mirror& shard : shards_) {
      shard.put_all(entries);
      last_puts[&shard] = shard.last_put();
    }
  }).get();
  // The caller's next reports wait for this answer, so a lost shard must not keep them from the others.
  wait_for(patience, [&] {
    std::erase_if(last_puts, [](const auto& put) { return put.first->has_saved_through(put.second); });
    return last_puts.size() < shards_.size() &&
           std::ranges::all_of(last_puts, [](const auto& put) { return put.first->is_cut_off(); });
  });
  return last_puts.empty();
}

std::vector<Report> Feed::held_in(std::size_t bucket) const {
  const logbook::Mirror& best = *std::ranges::max_element(shards_, {}, &logbook::Mirror::is_whole);
  const logbook::Entry* entry = best.book().find({logbook::Topic::reports, std::to_string(bucket)});
  return entry != nullptr ? reports_in(*entry) : std::vector<Report>{};
}

bool Feed::await_first_reading(Duration patience) {
  return wait_for(patience,
                  [&] { return has_read_ |= std::ranges::any_of(shards_, &logbook::Mirror::has_read_most); });
}

std::vector<Report> Feed::read_buckets(const Buckets& wanted, Duration patience) {
  wait_for(patience, [&] {
    return std::ranges::any_of(shards_, &logbook::Mirror::is_whole) ||
           std::ranges::all_of(shards_, &logbook::Mirror::is_settled);
  });
  std::vector<Report> held;
  net::run_on(thread_.loop(), [&] {
    for (std::size_t bucket = 0; bucket < wanted.size(); ++bucket) {
      if (wanted[bucket]) std::ranges::copy(held_in(bucket), std::back_inserter(held));
    }
  }).get();
  return held;
}

std::vector<Report> Feed::read(Duration patience) { return read_buckets(Buckets().set(), patience); }

std::vector<Report> Feed::read_beside(std::span<const Report> reports, Duration patience) {
  Buckets wanted;
  for (const Report& report : reports) wanted.set(logbook::bucket_of(report.point));
  return read_buckets(wanted, patience);
}

std::vector<std::size_t> Feed::overruled(std::span<const Report> reports) {
  const std::vector<Report> beside = read_beside(reports, 0s);
  std::vector<std::size_t> places;
  for (std::size_t place = 0; place < reports.size(); ++place) {
    const Report& own = reports[place];
    for (const Report& held : std::ranges::equal_range(beside, own.point, {}, &Report::point)) {
      if (held.rank() > own.rank() && (held.value != own.value || held.quality != own.quality))
        places.push_back(place);
    }
  }
  return places;
}

}  // namespace meridian::switching
