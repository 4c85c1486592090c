#include "alarms/reporter.hpp"

namespace meridian::alarms {

void Reporter::on_logged(const Event& event) {
  const auto [entry, is_new] = logged_.try_emplace(event.id, event);
  if (!entry->second.is_duplicate) entry->second = event;
  if (entry->second.is_duplicate) return;
  const auto twin = std::ranges::find_if(logged_, [&](const auto& other) {
    return own_.contains(other.first) && !other.second.ended && is_same(other.second, event);
  });
  if (!is_new || twin == logged_.end()) return detectors_.adopt(event);

  // Both were told while the logbook was out of reach. Each gateway picks the same one to go on.
  const bool ours_goes_on = std::tie(twin->second.raised, twin->first) < std::tie(event.raised, event.id);
  const Event& kept = (ours_goes_on ? twin : entry)->second;
  Event& dropped = (ours_goes_on ? entry : twin)->second;
  dropped.is_duplicate = true;
  dropped.updated = std::max(dropped.updated, kept.updated) + 1us;
  dropped.ended = dropped.ended.value_or(dropped.updated);
  dropped.text += fmt::format(" It is the same event as {}.", kept.id);
  duplicates_.push_back(dropped);
  if (!ours_goes_on) detectors_.adopt(event);
}

std::vector<Event> Reporter::add(const grid::ModelPtr& model, Instant time, CellId cell,
                                 const estimation::State& state) {
  for (Event& event : detectors_.add(model, time, cell, state)) held_[event.id] = std::move(event);
  std::vector<Event> due = std::exchange(duplicates_, {});
  for (auto next = held_.begin(); next != held_.end();) {
    const Event& event = next->second;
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
