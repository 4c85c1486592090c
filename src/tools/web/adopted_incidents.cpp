// How another gateway's incidents are merged into this one's.

#include "web/incidents.hpp"

namespace meridian::web {

void Incidents::adopt(ByteView bytes, Instant missed_until) {
  Incidents theirs;
  theirs.restore(bytes);
  adopt_all(theirs.incidents_, missed_until);
}

void Incidents::adopt_parts(std::span<const ByteView> parts) {
  Incidents theirs;
  for (const ByteView part : parts) theirs.restore(part);
  std::map<std::tuple<Kind, Instant, Instant, Instant>, Incident*> wholes;
  theirs.incidents_.remove_if([&](Incident& part) {
    const auto [whole, is_first] =
        wholes.try_emplace({part.kind, part.start, part.last_grown, part.last_seen}, &part);
    if (!is_first) whole->second->troubles.merge(part.troubles);
    return !is_first;
  });
  adopt_all(theirs.incidents_, {});
}

void Incidents::adopt_all(const std::list<Incident>& theirs, Instant missed_until) {
  const Bytes before = stored();
  for (const Incident& incident : theirs) adopt(incident, missed_until);
  incidents_.sort([](const Incident& one, const Incident& other) { return one.start > other.start; });
  if (stored() != before) ++revision_;
}

Incidents::Incident* Incidents::home_of(const Trouble& trouble, const Member& theirs) {
  for (Incident& incident : incidents_) {
    const auto own = incident.troubles.find(trouble);
    // One that goes on undated, and is older than the watch, is for `date` to join to theirs.
    if (own == incident.troubles.end() ||
        (!own->second.began && tracks_.contains(trouble) && *theirs.began + debounce < watched_since_))
      continue;
    if (own->second.began.value_or(incident.start) <= theirs.last_seen + debounce &&
        *theirs.began <= own->second.last_seen + debounce)
      return &incident;
  }
  return nullptr;
}

void Incidents::adopt(const Incident& theirs, Instant missed_until) {
  // What is stored doesn't say which are going on, and their last sight can be as old as its last save.
  const bool has_ended = theirs.last_seen + quiet_span + save_interval_max < last_sample_;
  Incident* home = nullptr;
  std::map<Trouble, Member> missed;
  for (auto [trouble, member] : theirs.troubles) {
    // One that ends in a watch's first seconds is never dated. One that goes on here will be.
    if (!member.began && tracks_.contains(trouble)) continue;
    member.began = member.began.value_or(theirs.start);
    if (Incident* known = home_of(trouble, member)) {
      home = known;
      Member& own = known->troubles.at(trouble);
      own.last_seen = std::max(own.last_seen, member.last_seen);
      if (own.began && *member.began + debounce < *own.began) {
        own.began = member.began;
        const auto track = tracks_.find(trouble);
        if (track != tracks_.end() && track->second.incident == known) track->second.began = *member.began;
      }
    } else if (has_ended || samples_ == 0 ||
               *member.began + debounce <
                   std::max(watched_since_, missed_until)) {  // Or else it may yet see it itself.
      missed.emplace(trouble, member);
    }
  }
  if (home == nullptr) {
    if (missed.empty()) return;
    home = &incidents_.emplace_back(theirs);
    home->troubles.clear();
  }
  if (!missed.empty()) home->last_grown = std::max(home->last_grown, theirs.last_grown);
  home->troubles.merge(missed);
  home->areas.insert(theirs.areas.begin(), theirs.areas.end());
  home->reasons.insert(theirs.reasons.begin(), theirs.reasons.end());
  home->attack |= theirs.attack;
  // Gateways sample at different moments, and an id shouldn't change for that.
  if (theirs.start + debounce < home->start) home->start = theirs.start;
  if (!home->open) home->last_seen = std::max(home->last_seen, theirs.last_seen);
}

}  // namespace meridian::web
