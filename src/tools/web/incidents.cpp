#include "web/incidents.hpp"

#include <numeric>
#include <ranges>
#include <regex>

#include "grid/disjoint_sets.hpp"
#include "site/history/history.hpp"
#include "web/unheard_doubts.hpp"

namespace meridian::web {
namespace {

using estimation::Reason;
using estimation::Subject;

// Sensors fail a channel at a time and far apart, though one may take its station and a neighbour out with
// it.
constexpr std::size_t neighbours_in_an_attack = 4;
constexpr std::size_t scattered_in_an_attack_min = 3;
constexpr double scattered_share_in_an_attack = 0.03;
constexpr std::uint64_t missed_samples_max = 2;  // While trouble has yet to count.
constexpr std::array kind_names{"sensor", "clock", "link", "model", "concentrator"};  // As stored in ids.
constexpr std::size_t marked_max = 12;  // A change has room for an id of 256 bytes.

std::string mark_of(std::string_view keys) { return "#" + to_hex(sha256(as_bytes(keys))).substr(0, 6); }

bool is_contradiction(Reason reason) {
  return reason == Reason::contradicts_neighbours || reason == Reason::contradicts_signed ||
         reason == Reason::sudden_change || reason == Reason::unexplained_drift ||
         reason == Reason::impossible_injection;
}

bool is_false_proof(Reason reason) {
  return reason == Reason::bad_signature || reason == Reason::missing_signature;
}

// Stations are neighbours if they see the same bus, by its voltage or through a current.
std::size_t largest_neighbourhood(const grid::Model& model, const std::vector<grid::StationIndex>& stations) {
  grid::DisjointSets groups(stations.size());
  std::map<grid::BusIndex, std::int32_t> first_to_see;
  for (std::int32_t i = 0; i < std::ssize(stations); ++i) {
    const grid::Station& station = model.stations[stations[i]];
    for (const grid::Channel& channel :
         std::span(model.channels).subspan(station.first_channel, station.channel_count)) {
      grid::BusIndex seen = channel.bus;
      if (channel.branch >= 0) {
        const grid::Branch& branch = model.network.branches[channel.branch];
        seen = channel.end == grid::End::from ? branch.to : branch.from;
      }
      groups.join(i, first_to_see.try_emplace(seen, i).first->second);
    }
  }
  std::vector<std::size_t> sizes(stations.size());
  std::size_t largest = 0;
  for (const std::int32_t group : groups.labels()) largest = std::max(largest, ++sizes[group]);
  return largest;
}

}  // namespace

std::string Incidents::Trouble::key() const {
  return fmt::format("{}:{}:", kind_names.at(static_cast<std::size_t>(kind)),
                     station != 0 ? std::to_string(station) : other);
}

std::optional<Incidents::Kind> Incidents::kind_of(const wire::NamedFinding& finding) {
  if (finding.subject == Subject::concentrator) return Kind::concentrator;
  // An open branch's currents and breakers are named whatever the model says, and the branch only against it.
  if (finding.reason == Reason::branch_open &&
      (finding.subject == Subject::channel || finding.subject == Subject::breaker))
    return std::nullopt;
  if (finding.subject != Subject::station && finding.subject != Subject::channel) return Kind::model;
  switch (finding.reason) {
    case Reason::not_due:
    case Reason::disconnected:
    case Reason::not_seen_to_move:
    case Reason::back_from_a_gap:
    case Reason::untested:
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
    case Reason::current_flows:
    case Reason::channel_not_in_frame:
    case Reason::one_phase:
    case Reason::configuration_unconfirmed:
      return Kind::model;
    case Reason::copies_differ:
    case Reason::concentrator_disagrees:
      return Kind::concentrator;
    default:
      return Kind::suspect;
  }
}

std::optional<Incidents::Trouble> Incidents::trouble_of(const wire::NamedFinding& finding) {
  if (finding.reason == Reason::model_unconfirmed) return Trouble{Kind::model, 0, "the whole model"};
  if (finding.subject == Subject::concentrator && finding.reason == Reason::copies_differ)
    return Trouble{Kind::concentrator, 0, "perhaps " + finding.name};
  const auto kind = kind_of(finding);
  if (!kind) return std::nullopt;
  return Trouble{*kind, finding.station, finding.station == 0 ? finding.name : ""};
}

bool Incidents::looks_like_attack(const Incident& incident) const {
  if (std::ranges::any_of(incident.reasons, [](const auto& entry) { return is_false_proof(entry.first); }))
    return true;
  const std::size_t count = incident.contradicted.size();
  const double share = static_cast<double>(count) / static_cast<double>(model_->stations.size());
  return (count >= scattered_in_an_attack_min && share >= scattered_share_in_an_attack) ||
         largest_neighbourhood(*model_, incident.contradicted) >= neighbours_in_an_attack;
}

void Incidents::learn_areas(const grid::ModelPtr& model) {
  if (std::exchange(model_, model) == model) return;
  readers_ = UnheardDoubts::count_readers(*model);
  area_of_bus_.clear();
  for (const grid::Bus& bus : model->network.buses) area_of_bus_[bus.number] = bus.area;
}

std::optional<std::int32_t> Incidents::area_of(const Trouble& trouble) const {
  if (const grid::StationIndex index = model_->find_station(trouble.station); index >= 0) {
    const grid::Station& station = model_->stations[index];
    if (station.channel_count == 0) return std::nullopt;
    return model_->network.buses[model_->channels[station.first_channel].bus].area;
  }
  if (trouble.kind != Kind::model) return std::nullopt;
  // In "ZI7", "bus 7" and "7-9/1" the first number is the bus.
  const std::size_t digit = std::min(trouble.other.find_first_of("0123456789"), trouble.other.size());
  const auto area = area_of_bus_.find(std::atoi(trouble.other.c_str() + digit));
  return area != area_of_bus_.end() ? std::optional(area->second) : std::nullopt;
}

void Incidents::observe(const client::Estimate& estimate, const grid::ModelPtr& model,
                        std::vector<wire::NamedFinding> findings) {
  learn_areas(model);
  // Before the new evidence, which must not revive what ended while no estimates came.
  std::erase_if(tracks_, [&](const auto& entry) {
    const Track& track = entry.second;
    return estimate.time - track.last_seen > quiet_span ||
           (track.incident == nullptr && samples_ - track.last_sample > missed_samples_max);
  });
  for (Incident& incident : incidents_) {
    if (!incident.open || estimate.time - incident.last_seen <= quiet_span) continue;
    incident.open = false;
    ++revision_;
  }
  if (abs(estimate.time - std::exchange(last_sample_, estimate.time)) > quiet_span)
    watched_since_ = estimate.time;
  ++samples_;
  expected_.follow(estimate.switched, *model);
  std::ranges::remove_copy_if(estimate.findings, std::back_inserter(findings),
                              [&](const auto& finding) { return expected_.has(finding); });
  const UnheardDoubts unheard(estimate.findings, *model, readers_);
  for (const wire::NamedFinding& finding : findings) {
    const auto trouble = trouble_of(finding);
    // Silence keeps a branch's trouble going, but only a reading begins it.
    if (!trouble || (unheard.has(finding) && !tracks_.contains(*trouble))) continue;
    const bool undated = estimate.time - watched_since_ <= spreading_span;
    Track& track = tracks_.try_emplace(*trouble, Track{.unbroken_since = estimate.time, .undated = undated})
                       .first->second;
    if (samples_ - std::exchange(track.last_sample, samples_) > missed_samples_max + 1)
      track.unbroken_since = estimate.time;
    // Sound links lose a frame now and then, which must not keep an outage's incident open.
    if (trouble->kind == Kind::link && track.incident != nullptr &&
        estimate.time - track.unbroken_since < debounce)
      continue;
    track.last_seen = estimate.time;
    track.reasons.insert(finding.reason);
    track.last_reason = finding.reason;
    track.cell = finding.cell;
    if (finding.subject == Subject::station && is_contradiction(finding.reason))
      track.contradicted_at_sample = samples_;
  }
  // A cell with no estimate is no sign that its troubles are over.
  for (const client::CellOutcome& outcome : estimate.cells) {
    if (outcome.version != 0) continue;
    for (auto& [trouble, track] : tracks_) {
      if (track.incident != nullptr && track.cell == outcome.cell) track.last_seen = estimate.time;
    }
  }
  settle(estimate.time);
}

void Incidents::note_seen(const Trouble& trouble, const Track& track) {
  track.incident->last_seen = std::max(track.incident->last_seen, track.last_seen);
  Member& member = track.incident->troubles[trouble];
  member.last_seen = track.last_seen;
  if (!track.undated) member.began = track.began;
}

void Incidents::look_for_attacks() {
  for (Incident& incident : incidents_) {
    if (incident.attack || !incident.open || !looks_like_attack(incident)) continue;
    incident.attack = true;
    ++revision_;
  }
}

void Incidents::settle(Instant now) {
  for (Incident& incident : incidents_) incident.contradicted.clear();
  for (auto& [trouble, track] : tracks_) {
    if (track.last_seen != now || (track.incident == nullptr && now - track.unbroken_since < debounce))
      continue;
    if (track.incident == nullptr) {
      track.began = track.unbroken_since;
      track.incident = &incident_for(trouble, track.began, now);
    }
    note_seen(trouble, track);
    const grid::StationIndex station = model_->find_station(trouble.station);
    if (track.contradicted_at_sample == samples_ && station >= 0)
      track.incident->contradicted.push_back(station);
    for (const Reason reason : std::exchange(track.reasons, {})) {
      Mentions& mentions = track.incident->reasons[reason];
      mentions = {mentions.count + 1, now};
    }
  }
  look_for_attacks();
  // No track points to an incident that has ended.
  for (auto one = incidents_.end(); incidents_.size() > kept_max && one != incidents_.begin();) {
    if (!(--one)->open) one = incidents_.erase(one);
  }
}

Incidents::Undated Incidents::undated() const {
  Undated undated{watched_since_, {}};
  for (const auto& [trouble, track] : tracks_) {
    if (track.undated && track.incident != nullptr) undated.troubles.insert(trouble);
  }
  return undated;
}

void Incidents::date(const Undated& asked, const Onsets& onsets) {
  if (asked.watched_since != watched_since_) return;
  ++revision_;
  std::set<const Incident*> regrouped;
  std::map<Trouble, Incident*> resumed;
  for (auto& [trouble, track] : tracks_) {
    if (!track.undated || !asked.troubles.contains(trouble)) continue;
    track.undated = false;
    const auto onset = onsets.find(trouble);
    if (onset == onsets.end() || track.incident == nullptr) continue;
    track.began = onset->second;
    regrouped.insert(track.incident);
    // An incident may only have seemed to end, while this gateway was down or got no estimates. What it saw
    // itself is more exact than the search, and may be older than the archive.
    Instant seen_until = onset->second;
    Incident* home = nullptr;
    for (Incident& incident : incidents_) {
      const auto member = incident.troubles.find(trouble);
      if (member == incident.troubles.end() || !member->second.began || member->second.last_seen < seen_until)
        continue;
      seen_until = member->second.last_seen;
      track.began = *member->second.began;
      home = &incident;
    }
    if (home != nullptr) resumed[trouble] = home;
    for (Incident& incident : incidents_) {
      const auto member = incident.troubles.find(trouble);
      // One that truly ended before the trouble came back stays as it was.
      if (&incident != home && member != incident.troubles.end() &&
          member->second.last_seen >= std::max(onset->second, track.began))
        incident.troubles.erase(member);
    }
  }
  std::erase_if(resumed, [&](const auto& entry) { return regrouped.contains(entry.second); });
  std::set<std::pair<Instant, Trouble>> oldest_first;
  for (const auto& [trouble, track] : tracks_) {
    if (regrouped.contains(track.incident)) oldest_first.emplace(track.began, trouble);
  }
  incidents_.remove_if([&](const Incident& one) { return one.troubles.empty() || regrouped.contains(&one); });
  for (const auto& [trouble, home] : resumed) home->open = true;
  for (const auto& [onset, trouble] : oldest_first) {
    Track& track = tracks_.at(trouble);
    const auto home = resumed.find(trouble);
    track.incident = home != resumed.end() ? home->second : &incident_for(trouble, onset, onset + debounce);
    note_seen(trouble, track);
    Mentions& mentions = track.incident->reasons[track.last_reason];
    mentions = {mentions.count + 1, track.last_seen};
    const grid::StationIndex station = model_->find_station(trouble.station);
    if (track.contradicted_at_sample == samples_ && station >= 0)
      track.incident->contradicted.push_back(station);
  }
  look_for_attacks();
  incidents_.sort([](const Incident& one, const Incident& other) { return one.start > other.start; });
}

bool Incidents::explains(const Incident& incident, const Trouble& trouble) const {
  const grid::StationIndex index = model_->find_station(trouble.station);
  if (!incident.open || index < 0 || (trouble.kind != Kind::suspect && trouble.kind != Kind::concentrator))
    return false;
  const grid::Station& station = model_->stations[index];
  return std::ranges::any_of(station.concentrators | std::views::take(station.paths), [&](const auto& name) {
    return incident.troubles.contains({Kind::concentrator, 0, name});
  });
}

Incidents::Incident& Incidents::incident_for(const Trouble& trouble, Instant start, Instant now) {
  const std::optional<std::int32_t> area = area_of(trouble);
  const bool crowded = std::ranges::count_if(incidents_, &Incident::open) >= std::ptrdiff_t{kept_max};
  const auto is_alike = [&](const Incident& incident) {
    const bool spreading =
        abs(now - incident.last_grown) <= spreading_span && area && incident.areas.contains(*area);
    return incident.open && incident.kind == trouble.kind &&
           (abs(incident.start - start) <= joining_span || spreading || crowded);
  };
  auto found = std::ranges::find_if(incidents_, [&](const Incident& one) { return explains(one, trouble); });
  if (found == incidents_.end()) found = std::ranges::find_if(incidents_, is_alike);
  if (found == incidents_.end()) {
    found = incidents_.insert(incidents_.begin(), {trouble.kind, start});
  }
  ++revision_;
  found->troubles[trouble].area = area;
  found->start = std::min(found->start, start);
  found->last_grown = std::max(found->last_grown, now);
  if (area) found->areas.insert(*area);
  return *found;
}

// Short hashes of all its subjects together, and of each of the newest. Gateways date a trouble a little
// differently, so near the last growth only these tell whether an id covers it.
std::string Incidents::marks_of(const Incident& incident) {
  std::string all;
  std::set<std::pair<Instant, std::string>, std::greater<>> newest_first;
  for (const auto& [trouble, member] : incident.troubles) {
    all += trouble.key();
    newest_first.emplace(member.began.value_or(incident.start), trouble.key());
    if (newest_first.size() > marked_max) newest_first.erase(std::prev(newest_first.end()));
  }
  std::set<std::string> marks;
  for (const auto& [began, key] : newest_first) marks.insert(mark_of(key));
  marks.erase(mark_of(all));
  return std::accumulate(marks.begin(), marks.end(), mark_of(all));
}

void Incidents::read_acknowledgements(const site::Site& site) const {
  if (std::exchange(history_, site.history) == site.history) return;
  acknowledgements_.clear();
  static const std::regex form(
      R"((.*?:)(?:(#[#0-9a-f]+):)?(\d{4}-\d\d-\d\dT\S+)(?: since (\S+))?( attack)?)");
  for (const auto& [id, change] : history_->acknowledged_incidents) {
    std::smatch parts;
    if (!std::regex_match(id, parts, form)) continue;
    if (const auto grown = parse_time(parts.str(3)))
      acknowledgements_.emplace(*grown, Acknowledgement{parts[1], parts[2], parse_time(parts.str(4)),
                                                        parts[5].matched, &change->by});
  }
}

const Incidents::Acknowledgement* Incidents::acknowledgement_of(const Incident& incident,
                                                                std::string_view marks) const {
  const std::string kind = fmt::format("{}:", kind_names.at(static_cast<std::size_t>(incident.kind)));
  for (auto entry = acknowledgements_.lower_bound(incident.start - joining_span);
       entry != acknowledgements_.end() && entry->first <= incident.last_seen; ++entry) {
    const Acknowledgement& one = entry->second;
    if (one.by->issued < incident.last_grown || (incident.attack && !one.attack)) continue;
    // It covers what its id showed, however late it was sent.
    const bool names_all = one.marks.empty() || one.marks.starts_with(marks.substr(0, marks.find('#', 1)));
    const auto is_newer = [&, grown = entry->first](const auto& item) {
      const Instant began = item.second.began.value_or(incident.last_grown);
      return began > grown + joining_span || (began > grown - debounce && !names_all &&
                                              one.marks.find(mark_of(item.first.key())) == std::string::npos);
    };
    if (std::ranges::any_of(incident.troubles, is_newer)) continue;
    // Troubles of a kind that begin so close together are one incident.
    const bool same_start =
        one.key.starts_with(kind) && one.start && abs(*one.start - incident.start) <= debounce;
    // A subject is in one incident at a time, and the one that is named was in its own when that last grew.
    const auto is_named = [&, grown = entry->first](const auto& item) {
      const auto& [trouble, member] = item;
      return trouble.key() == one.key && member.began.value_or(grown) <= grown + joining_span &&
             member.last_seen >= grown - joining_span;
    };
    if (same_start || std::ranges::any_of(incident.troubles, is_named)) return &one;
  }
  return nullptr;
}

Json Incidents::describe(const Incident& incident, std::string_view marks) const {
  std::set<std::int32_t> areas;
  std::set<StationId> stations;
  std::vector<std::string> others;
  std::set<std::pair<StationId, std::string_view>> ever;
  for (const auto& [trouble, member] : incident.troubles) {
    ever.emplace(trouble.station, trouble.other);
    const auto track = tracks_.find(trouble);
    if (incident.open && (track == tracks_.end() || track->second.incident != &incident)) continue;
    if (member.area) areas.insert(*member.area);
    if (trouble.station != 0) stations.insert(trouble.station);
    if (trouble.station == 0) others.push_back(trouble.other);
  }
  std::multimap<std::uint64_t, std::string_view, std::greater<>> commonest_first;
  for (const auto& [reason, mentions] : incident.reasons) {
    if (!incident.open || is_false_proof(reason) || incident.last_seen - mentions.last <= quiet_span)
      commonest_first.emplace(mentions.count, to_string(reason));
  }
  Json reasons = Json::array();
  for (const auto& [count, reason] : commonest_first) reasons.push_back(reason);
  // The id changes as the incident grows, so that it can be acknowledged again.
  const auto fitness = [&](const auto& item) {
    const auto track = tracks_.find(item.first);
    return std::pair(item.second.last_seen >= incident.last_grown,
                     track != tracks_.end() && track->second.incident == &incident);
  };
  const Trouble& named = std::ranges::max_element(incident.troubles, {}, fitness)->first;
  return {{"id", fmt::format("{}{}:{} since {}{}", named.key(), marks, format_time(incident.last_grown),
                             format_time(incident.start), incident.attack ? " attack" : "")},
          {"kind", incident.attack                  ? "likely attack"
                   : incident.kind == Kind::suspect ? "sensor or forgery"
                                                    : kind_names.at(static_cast<std::size_t>(incident.kind))},
          {"open", incident.open},
          {"start", format_time(incident.start)},
          {"last_seen", format_time(incident.last_seen)},
          {"areas", areas},
          {"stations", stations},
          {"others", others},
          {"recovered", ever.size() - stations.size() - others.size()},
          {"reasons", reasons}};
}

Json Incidents::describe(const site::Site& site) const {
  read_acknowledgements(site);
  Json list = Json::array();
  for (const Incident& incident : incidents_) {
    const std::string marks = marks_of(incident);
    Json& entry = list.emplace_back(describe(incident, marks));
    const Acknowledgement* one = acknowledgement_of(incident, marks);
    if (one == nullptr) continue;
    entry["acknowledged"] = {
        {"by", one->by->user}, {"time", format_time(one->by->issued)}, {"note", one->by->note}};
    // Its first subjects may have recovered before this gateway began to watch.
    if (one->start) entry["start"] = format_time(std::min(*one->start, incident.start));
  }
  return list;
}

}  // namespace meridian::web
