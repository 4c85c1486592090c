#include "alarms/reporter.hpp"

namespace meridian::alarms {

void Reporter::on_logged(const Event& event) {
  logged_[event.id] = event;
  detectors_.adopt(event);
}

std::vector<Event> Reporter::add(const grid::ModelPtr& model, Instant time, CellId cell,
                                 const estimation::State& state) {
  for (Event& event : detectors_.add(model, time, cell, state)) held_[event.id] = std::move(event);
  std::vector<Event> due;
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
        return !own_.contains(entry.first) && is_same(entry.second, event);
      });
    if (known != logged_.end() && (known->first != event.id || known->second.ended)) {
      detectors_.adopt(known->second);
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
