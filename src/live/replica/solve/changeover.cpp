#include "replica/solve/changeover.hpp"

namespace meridian::estimator {
namespace {

// The one that holds at `slot`, and all that follow.
Changeover::Settings settings_from(Changeover::Settings settings, Slot slot) {
  const auto later = std::ranges::upper_bound(settings.subspan(1), slot, {}, &switching::Setting::from_slot);
  return {std::prev(later), settings.end()};
}

}  // namespace

void Changeover::advance(Settings planned, Slot oldest, Slot present, const HasSolver& has_solver) {
  const switching::SettingPtr before = serving_.empty() ? nullptr : serving_.front();
  if (building_ && has_solver(*building_)) {
    if (building_is_due_) serving_ = {building_};
    building_ = nullptr;
  }
  const Settings coming = settings_from(planned, present);
  const auto unready = std::ranges::find_if_not(coming, [&](const auto& one) { return has_solver(*one); });
  if (unready != coming.begin()) {
    serving_.assign(coming.begin(), unready);
    building_is_due_ = false;
  }
  if (before && before != serving_.front()) {
    // An order holds from its own slot, and a report from when it came.
    const Slot until = serving_.front()->orders != before->orders ? serving_.front()->from_slot : present;
    past_.try_emplace(until, before);
  }
  past_.erase(past_.begin(), past_.lower_bound(oldest));
  past_.erase(past_.upper_bound(present), past_.end());
  if (unready == coming.end() || building_) return;
  building_ = *unready;
  building_is_due_ = unready == coming.begin();
  if (serving_.empty()) serving_ = {building_};
}

const switching::SettingPtr& Changeover::at(Slot slot) const {
  const auto past = past_.upper_bound(slot);
  return past != past_.end() ? past->second : settings_from(serving_, slot).front();
}

void Changeover::add_wanted(std::vector<switching::SettingPtr>& settings) const {
  settings.insert(settings.end(), serving_.begin(), serving_.end());
  if (building_) settings.push_back(building_);
}

}  // namespace meridian::estimator
