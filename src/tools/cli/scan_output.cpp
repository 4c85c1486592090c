#include "cli/scan_output.hpp"

#include <thread>

#include "changes/change_client.hpp"
#include "cli/archive_options.hpp"
#include "cli/bus_option.hpp"
#include "net/loop.hpp"
#include "scans/scan_reader.hpp"
#include "site/history/history.hpp"

namespace meridian::cli {
namespace {

// False once the reader has gone.
bool print_scan(const scans::Scan& scan, const wire::Filter& filter, bool as_json) {
  std::set<std::int32_t> numbers(filter.buses.begin(), filter.buses.end());
  const auto wants_bus = [&](std::int32_t number) { return filter.all_buses || numbers.contains(number); };
  const std::string line = as_json ? to_json(scan, wants_bus) : to_text(scan, wants_bus);
  return std::puts(line.c_str()) != EOF && std::fflush(stdout) == 0;
}

void require_buses(const wire::Filter& filter, const grid::Model& model) {
  for (const std::int32_t number : filter.buses) {
    if (std::ranges::count(model.network.buses, number, &grid::Bus::number) == 0)
      throw Error("the model has no bus {}", number);
  }
}

}  // namespace

int watch_scans(const std::string& site_folder, const std::vector<std::string>& buses, bool as_json,
                double seconds) {
  const site::SitePtr site = changes::open_current_site(site_folder);
  changes::ChangeClient changes(site, site::user_credential(*site));
  wire::Filter filter{.all_buses = as_json};
  if (!buses.empty()) choose_buses(site::named_now(*site), buses, filter);
  require_buses(filter, *site->ready_model_at(wall_clock()));

  net::Loop loop;
  loop.stop_on_signals();
  std::optional<archive::ArchiveReader> stores;
  scans::ScanReader reader;
  Instant due = scans::scan_at_or_before(wall_clock() - scans::scan_delay);
  net::Timer next(loop, [&] {
    changes.try_refresh();
    if (!stores || stores->site()->history->changes.size() != changes.site()->history->changes.size())
      stores.emplace(changes.site(),
                     archive::dial_with(changes.site(), site::user_credential(*changes.site())));
    if (!print_scan(reader.scan_at(*stores, due), filter, as_json)) return loop.stop();
    // One that falls far behind goes on from the present. `history` has what it passes over.
    due = std::max(due + scans::scan_interval,
                   scans::scan_at_or_before(wall_clock() - 3 * scans::scan_interval));
    next.start_in(std::max<Duration>(due + scans::scan_delay - wall_clock(), 1ms));
  });
  next.start_in(0s);
  net::Timer end(loop, [&] { loop.stop(); });
  if (seconds > 0) end.start_in(from_seconds(seconds));
  loop.run();
  return 0;
}

int print_past_scans(archive::ArchiveReader& stores, Instant from, Instant until,
                     const wire::Filter& filter) {
  require_buses(filter, *stores.site()->ready_model_at(from));
  scans::ScanReader reader;
  archive::Completeness completeness;
  for (Instant time = scans::scan_at_or_before(from + scans::scan_interval - 1us);
       time < std::min(until, wall_clock()); time += scans::scan_interval) {
    std::this_thread::sleep_for(time + scans::scan_delay - wall_clock());
    const scans::Scan scan = reader.scan_at(stores, time);
    completeness.add(scan.completeness);
    if (!scan.state) completeness.doubts.insert("some scans are skipped, for want of an estimate");
    if (!print_scan(scan, filter, true)) break;
  }
  return report(completeness);
}

}  // namespace meridian::cli
