#include "replica/solve/changeover.hpp"

#include <ranges>

namespace meridian::estimator {

void Changeover::advance(Settings planned, Slot oldest, Slot present, const SolverFrom& solver_from) {
  present_ = present;
  if (serving_.empty()) serving_[present] = planned.front();
  if (building_ && solver_from(*building_)) {
    // The plans may have moved on, and then it is still better than an older one.
    if (building_->from_slot > serving_.rbegin()->second->from_slot) try_to_serve(building_, solver_from);
    building_ = nullptr;
  }
  const auto later =
      std::ranges::upper_bound(planned.subspan(1), present, {}, &switching::Setting::from_slot);
  for (const switching::SettingPtr& setting : std::ranges::subrange(std::prev(later), planned.end())) {
    if (!try_to_serve(setting, solver_from) && !building_) building_ = setting;
  }
  while (serving_.size() > 1 && std::next(serving_.begin())->first <= oldest)
    serving_.erase(serving_.begin());
}

// It takes the place of all that would serve from then on.
bool Changeover::try_to_serve(const switching::SettingPtr& setting, const SolverFrom& solver_from) {
  Slot from = std::max(setting->from_slot, present_);
  if (at(from - 1)->key() != setting->key() && at(from)->key() != setting->key()) {
    const std::optional<Slot> ready = solver_from(*setting);
    if (!ready) return false;
    from = std::max(from, *ready);
  }
  serving_.erase(serving_.lower_bound(from), serving_.end());
  if (serving_.empty() || serving_.rbegin()->second != setting) serving_[from] = setting;
  return true;
}

const switching::SettingPtr& Changeover::at(Slot slot) const {
  const auto later = serving_.upper_bound(slot);
  return (later == serving_.begin() ? later : std::prev(later))->second;
}

void Changeover::add_wanted(std::vector<switching::SettingPtr>& settings) const {
  settings.push_back(at(present_));
  for (auto later = serving_.upper_bound(present_); later != serving_.end(); ++later)
    settings.push_back(later->second);
  if (building_) settings.push_back(building_);
}

}  // namespace meridian::estimator
