#include "web/incidents.hpp"

#include "site/history.hpp"

namespace meridian::web {
namespace {

using estimation::Reason;
using estimation::Subject;

constexpr std::size_t others_max = 1000;
constexpr std::size_t stations_in_an_attack = 3;  // Fewer are more likely bad sensors.

}  // namespace

std::string Incidents::Place::key() const {
  constexpr std::array names{"suspect", "clock", "link", "model", "concentrator"};
  return fmt::format("{}:{}:", names.at(static_cast<std::size_t>(kind)),
                     concentrator.empty() ? std::to_string(area) : concentrator);
}

void Incidents::Evidence::add(const wire::NamedFinding& finding) {
  reasons.insert(finding.reason);
  if (finding.station != 0) stations.insert(finding.station);
  if (finding.station == 0 && others.size() < others_max) others.insert(finding.name);
}

void Incidents::Evidence::merge(Evidence& more) {
  stations.merge(more.stations);
  reasons.merge(more.reasons);
  if (others.size() < others_max) others.merge(more.others);
  more = {};
}

std::optional<Incidents::Kind> Incidents::kind_of(const wire::NamedFinding& finding) {
  if (finding.subject == Subject::concentrator) return Kind::concentrator;
  if (finding.subject != Subject::station && finding.subject != Subject::channel) return Kind::model;
  switch (finding.reason) {
    case Reason::not_due:
      return std::nullopt;
    case Reason::no_frame:
      return Kind::link;
    case Reason::clock_unlocked:
    case Reason::clock_error:
    case Reason::placed_by_arrival:
    case Reason::stamp_off_grid:
    case Reason::stamp_far_from_now:
      return Kind::clock;
    case Reason::branch_open:
    case Reason::branch_in_doubt:
    case Reason::model_mismatch:
    case Reason::channel_not_in_frame:
      return Kind::model;
    case Reason::copies_differ:
    case Reason::concentrator_disagrees:
      return Kind::concentrator;
    default:
      return Kind::suspect;
  }
}

std::string Incidents::label_of(const Incident& incident) {
  constexpr std::array labels{"sensor", "clock", "link", "model", "concentrator"};
  const auto has = [&](Reason reason) { return incident.evidence.reasons.contains(reason); };
  const bool coordinated = incident.evidence.stations.size() >= stations_in_an_attack &&
                           (has(Reason::contradicts_neighbours) || has(Reason::contradicts_signed) ||
                            has(Reason::sudden_change) || has(Reason::checks_unfinished));
  const bool attack = coordinated || has(Reason::bad_signature) || has(Reason::missing_signature);
  return incident.kind == Kind::suspect && attack ? "likely attack" : labels.at(static_cast<std::size_t>(incident.kind));
}

void Incidents::learn_areas(const grid::ModelPtr& model) {
  if (std::exchange(model_, model) == model) return;
  area_of_bus_.clear();
  for (const grid::Bus& bus : model->network.buses) area_of_bus_[bus.number] = bus.area;
}

Incidents::Place Incidents::place_of(const wire::NamedFinding& finding, Kind kind) const {
  if (finding.subject == Subject::concentrator) return {kind, 0, finding.name};
  if (const grid::StationIndex index = model_->find_station(finding.station); index >= 0) {
    const grid::Station& station = model_->stations[index];
    if (station.channel_count == 0) return {kind};
    return {kind, model_->network.buses[model_->channels[station.first_channel].bus].area};
  }
  // "ZI7" and "7-9/1" both start with their bus.
  const auto area = area_of_bus_.find(std::atoi(finding.name.c_str() + (finding.name.starts_with("ZI") ? 2 : 0)));
  return {kind, area != area_of_bus_.end() ? area->second : 0};
}

void Incidents::observe(const client::Estimate& estimate, const grid::ModelPtr& model) {
  learn_areas(model);
  for (const wire::NamedFinding& finding : estimate.findings) {
    const auto kind = kind_of(finding);
    if (!kind) continue;
    Track& track = tracks_.try_emplace(place_of(finding, *kind), Track{estimate.time}).first->second;
    track.last_seen = estimate.time;
    track.evidence.add(finding);
  }
  settle(estimate.time);
}

void Incidents::settle(Instant time) {
  std::erase_if(tracks_, [&](const auto& entry) {
    const Track& track = entry.second;
    return time - track.last_seen > (track.incident != nullptr ? quiet_span : debounce / 2);
  });
  for (Incident& incident : incidents_) incident.open = time - incident.last_seen <= quiet_span;
  for (auto& [place, track] : tracks_) {
    if (track.last_seen - track.first_seen < debounce) continue;
    if (track.incident == nullptr) track.incident = &incident_for(place, track.first_seen);
    track.incident->last_seen = std::max(track.incident->last_seen, track.last_seen);
    track.incident->evidence.merge(track.evidence);
  }
  // An open incident always has a track, and so they are at most one for each kind and area.
  for (auto one = incidents_.end(); incidents_.size() > kept_max && one != incidents_.begin();) {
    if (!(--one)->open) one = incidents_.erase(one);
  }
}

Incidents::Incident& Incidents::incident_for(const Place& place, Instant start) {
  auto found = std::ranges::find_if(incidents_, [&](const Incident& incident) {
    return incident.open && incident.kind == place.kind && abs(incident.start - start) <= joining_span;
  });
  if (found == incidents_.end()) {
    found = incidents_.insert(incidents_.begin(), {place.key() + format_time(start), place.kind, start, start});
  }
  found->places.insert(place);
  return *found;
}

Json Incidents::describe(const site::Site& site) const {
  const auto& acknowledged = site.history->acknowledged_incidents;
  Json list = Json::array();
  for (const Incident& incident : incidents_) {
    Json entry{{"id", incident.id},
               {"kind", label_of(incident)},
               {"open", incident.open},
               {"start", format_time(incident.start)},
               {"last_seen", format_time(incident.last_seen)},
               {"stations", incident.evidence.stations},
               {"others", incident.evidence.others},
               {"areas", Json::array()},
               {"reasons", Json::array()}};
    for (const Reason reason : incident.evidence.reasons) entry["reasons"].push_back(to_string(reason));
    for (const Place& place : incident.places) {
      if (place.concentrator.empty()) entry["areas"].push_back(place.area);
      const std::string key = place.key();
      for (auto one = acknowledged.lower_bound(key); one != acknowledged.end() && one->first.starts_with(key); ++one) {
        const site::Authorship& by = one->second->by;
        const auto meant_start = parse_time(std::string_view(one->first).substr(key.size()));
        if (meant_start && by.issued >= incident.start && *meant_start <= incident.last_seen) {
          entry["acknowledged"] = {{"by", by.user}, {"time", format_time(by.issued)}, {"note", by.note}};
        }
      }
    }
    list.push_back(std::move(entry));
  }
  return list;
}

}  // namespace meridian::web
