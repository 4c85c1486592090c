#include "alarms/reporter.hpp"

namespace meridian::alarms {

void Reporter::on_logged(const Event& event) {
  const auto [entry, is_new] = logged_.try_emplace(event.id, event);
  if (entry->second.is_duplicate) return;
  entry->second = event;
  for (const auto& [id, other] : logged_) {
    if (other.is_duplicate) point_to(other);
  }
  if (event.is_duplicate) return;
  const auto twin = std::ranges::find_if(logged_, [&](const auto& other) {
    return own_.contains(other.first) != own_.contains(event.id) && !other.second.ended &&
           is_same(other.second, event);
  });
  if (!is_new || twin == logged_.end()) return detectors_.adopt(event);

  // Both were told while the logbook was out of reach. Each gateway picks the same one to go on.
  const bool ours_goes_on = std::tie(twin->second.raised, twin->first) < std::tie(event.raised, event.id);
  const Event& kept = (ours_goes_on ? twin : entry)->second;
  Event& dropped = (ours_goes_on ? entry : twin)->second;
  dropped.is_duplicate = true;
  dropped.other_ids = {kept.id};
  if (!dropped.ended) dropped.ended = (dropped.updated = std::max(dropped.updated, kept.updated) + 2us) - 1us;
  dropped.text += fmt::format(" It is the same event as {}.", kept.id);
  amend(dropped);
  point_to(dropped);
  if (!ours_goes_on) detectors_.adopt(event);
}

// In the logbook the latest version stands, but of those that have ended, the earliest.
void Reporter::amend(Event& event) {
  event.updated += event.ended ? -1us : 1us;
  amended_.push_back(event);
}

void Reporter::point_to(const Event& duplicate) {
  for (const std::string& id : duplicate.other_ids) {
    const auto kept = logged_.find(id);
    if (kept == logged_.end() || std::ranges::count(kept->second.other_ids, duplicate.id) > 0) continue;
    kept->second.other_ids.push_back(duplicate.id);
    amend(kept->second);
  }
}

std::vector<Event> Reporter::add(const grid::ModelPtr& model, Instant time, CellId cell,
                                 const estimation::State& state, const wire::Switched& switched) {
  for (Event& event : detectors_.add(model, time, cell, state, switched)) held_[event.id] = std::move(event);
  std::vector<Event> due = std::exchange(amended_, {});
  for (auto next = held_.begin(); next != held_.end();) {
    Event& event = next->second;
    auto known = logged_.find(event.id);
    if (known == logged_.end() && time - event.raised < delay_) {
      ++next;
      continue;
    }
    // Its own detectors have told apart whatever they have in hand.
    if (known == logged_.end())
      known = std::ranges::find_if(logged_, [&](const auto& entry) {
        return !own_.contains(entry.first) && !entry.second.is_duplicate && is_same(entry.second, event);
      });
    if (known != logged_.end() && (known->first != event.id || known->second.ended)) {
      if (!known->second.is_duplicate) detectors_.adopt(known->second);
    } else {
      own_.insert(event.id);
      event.other_ids = logged_[event.id].other_ids;
      due.push_back(logged_[event.id] = event);
    }
    next = held_.erase(next);
  }
  std::erase_if(logged_,
                [&](const auto& entry) { return entry.second.ended && time - entry.second.updated > 1min; });
  std::erase_if(own_, [&](const std::string& id) { return !logged_.contains(id); });
  return due;
}

}  // namespace meridian::alarms
