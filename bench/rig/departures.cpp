#include "rig/departures.hpp"

#include <algorithm>
#include <map>

#include "rig/grade.hpp"
#include "simulation/stations/record_file.hpp"

namespace meridian::bench {
namespace {

std::pair<std::string, int> commonest(const std::map<std::string, int>& counts) {
  if (counts.empty()) return {};
  return *std::ranges::max_element(counts, {}, [](const auto& entry) { return entry.second; });
}

}  // namespace

Departures::Departures(const site::Site& site, simulation::WorldPtr world, Slot from, Slot until, int stride)
    : site_(site),
      world_(std::move(world)),
      from_(from),
      until_(until),
      stride_(stride),
      record_of_(world_->model().stations.size()),
      frames_(place_of(until + stride - 1, 0)) {
  for (const auto& plot : world_->plots()) {
    if (plot->event.what == simulation::What::own_concentrator)
      outages_.push_back({site.find_node(plot->concentrator)->id, plot->from, plot->until});
  }
}

void Departures::strike(NodeId concentrator, Instant from, Instant until) {
  const SlotRate rate = world_->rate();
  outages_.push_back({concentrator, rate.at_or_after(from - site_.settings.wait), rate.at_or_after(until)});
  struck_.begin(concentrator, from);
  struck_.end(concentrator, until);
}

void Departures::read(const std::filesystem::path& record, bool is_known_whole) {
  Slot first = std::numeric_limits<Slot>::max();
  Slot last = 0;
  simulation::read_record(record, [&](const simulation::Sighting& sighting) {
    if (!sighting.is_departure()) return;
    const grid::StationIndex station = world_->model().find_station(sighting.station);
    if (station < 0) throw Error("{}: the site has no station {}", record.string(), sighting.station);
    if (record_of_[station].empty()) record_of_[station] = record.filename();
    first = std::min(first, sighting.slot);
    last = std::max(last, sighting.slot);
    note(station, sighting);
  });
  if (!is_known_whole && (first > from_ || last < until_ - 1))
    throw Error("{}: it doesn't span the run", record.string());
}

void Departures::note(grid::StationIndex station, const simulation::Sighting& departure) {
  const Duration after = departure.time - world_->rate().time_of(departure.slot);
  const auto is_out = [&](const Outage& outage) {
    return outage.concentrator == departure.concentrator && outage.from <= departure.slot &&
           departure.slot < outage.until;
  };
  if (departure.slot < from_ || departure.slot >= until_ || after > site_.settings.wait ||
      std::ranges::any_of(outages_, is_out))
    return;
  Frame& frame = frames_[place_of(departure.slot, station)];
  frame.earliest_us = std::min(frame.earliest_us, static_cast<std::int32_t>(after.count()));
  const auto room = std::ranges::find_if(frame.concentrators,
                                         [&](NodeId id) { return id == 0 || id == departure.concentrator; });
  if (room != frame.concentrators.end()) *room = departure.concentrator;
}

void Departures::require_every_station() const {
  for (grid::StationIndex station = 0; station < std::ssize(record_of_); ++station) {
    if (record_of_[station].empty() && world_->reports(station, from_) && world_->link_up(station, 0, from_))
      throw Error("no record has a frame of station {}", world_->model().stations[station].id);
  }
}

solver::Flags Departures::on_time(Slot slot, Duration transit) const {
  solver::Flags flags(record_of_.size());
  for (grid::StationIndex station = 0; station < std::ssize(flags); ++station) {
    const Duration earliest{frames_.at(place_of(slot, station)).earliest_us};
    const bool is_owed =
        earliest + transit <= site_.settings.wait ||
        (earliest.count() == never_us && due_in_time(*world_, station, slot, site_.settings.wait - transit) &&
         struck_.leaves_no_excuse(world_->model().stations[station], world_->rate().time_of(slot)));
    flags[station] = is_owed ? 1 : 0;
  }
  return flags;
}

Departures::Origin Departures::origin_of(Slot slot, std::span<const grid::StationIndex> stations) const {
  if (stations.empty()) return {};
  std::map<std::string, int> records;
  std::map<std::string, int> machines;
  std::vector<std::int32_t> times_us;
  for (const grid::StationIndex station : stations) {
    const Frame& frame = frames_.at(place_of(slot, station));
    ++records[record_of_[station]];
    times_us.push_back(frame.earliest_us);
    for (const NodeId id : frame.concentrators) {
      if (const site::NodeSpec* node = site_.find_node(id)) ++machines[node->machine];
    }
  }
  std::ranges::sort(times_us);
  Origin origin{.median = Duration{times_us[times_us.size() / 2]}};
  std::tie(origin.record, origin.record_stations) = commonest(records);
  std::tie(origin.machine, origin.machine_stations) = commonest(machines);
  return origin;
}

}  // namespace meridian::bench
