#include "alarms/reporter.hpp"

#include "alarms/entries.hpp"

namespace meridian::alarms {

Event& Reporter::log(const Event& event) {
  by_limit_.emplace(event.limit, event.id);
  return logged_[event.id] = event;
}

Reporter::Logged::iterator Reporter::find_beside(const Event& event,
                                                 const std::function<bool(const Event&)>& fits) {
  for (auto next = by_limit_.lower_bound({event.limit, ""});
       next != by_limit_.end() && next->first == event.limit; ++next) {
    if (const auto other = logged_.find(next->second); fits(other->second)) return other;
  }
  return logged_.end();
}

void Reporter::on_logged(const Event& event) {
  const auto [entry, is_new] = logged_.try_emplace(event.id);
  if (entry->second.is_duplicate) return;
  // Readers may have had the version that this end replaces, and would take it for the later one.
  const Instant replaced = entry->second.updated;
  const bool seems_older =
      event.ended && event.updated <= replaced && entry_of(event).supersedes(entry_of(entry->second));
  log(event);
  if (seems_older) amend(entry->second, replaced);
  find_beside(event, [this](const Event& other) {
    if (other.is_duplicate) point_to(other);
    return false;
  });
  if (event.is_duplicate) return;
  const auto twin = find_beside(event, [&](const Event& other) {
    return own_.contains(other.id) != own_.contains(event.id) && !other.ended && is_same(other, event);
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

// Readers keep the version with the latest `updated`. So does the logbook, but of entries that have ended it
// keeps the earliest. So an end's entry moves back as the event moves on.
void Reporter::amend(Event& event, Instant after) {
  const Duration step = std::max(event.updated, after) + 1us - event.updated;
  event.updated += step;
  if (event.ended) event.backdated += step + 1us;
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
      known = find_beside(event, [&](const Event& other) {
        return !own_.contains(other.id) && !other.is_duplicate && is_same(other, event);
      });
    if (known != logged_.end() && (known->first != event.id || known->second.ended)) {
      // Whoever told it later had missed its beginning.
      if (Event& told = known->second; event.raised < told.raised && event.began < told.began) {
        told.began = event.began;
        amend(told);
      }
      if (!known->second.is_duplicate) detectors_.adopt(known->second);
    } else {
      own_.insert(event.id);
      event.other_ids = logged_[event.id].other_ids;
      due.push_back(log(event));
    }
    next = held_.erase(next);
  }
  if (time - pruned_at_ < 1s) return due;
  pruned_at_ = time;
  std::erase_if(logged_,
                [&](const auto& entry) { return entry.second.ended && time - entry.second.updated > 1min; });
  std::erase_if(by_limit_, [&](const auto& key) { return !logged_.contains(key.second); });
  std::erase_if(own_, [&](const std::string& id) { return !logged_.contains(id); });
  return due;
}

}  // namespace meridian::alarms
