#include "replica/solve/decided_switching.hpp"

#include <ranges>

#include "grid/cell_model.hpp"

namespace meridian::estimator {

using switching::Setting;

bool DecidedSwitching::note(const wire::EstimateRecord& record, Duration now) {
  const auto [entry, is_new] = seen_.try_emplace({record.switched.progress, record.model});
  Seen& seen = entry->second;
  if (is_new) seen.code = record.switched.code;
  seen.last_at = now;
  seen.is_confirmed =
      seen.is_confirmed || std::ranges::none_of(record.findings, [](const estimation::Finding& one) {
        return one == estimation::unconfirmed_model;
      });
  // One that has taken later reports from another still names its own progress.
  const bool is_later = record.slot > seen.last_slot && seen.code == record.switched.code;
  if (is_later) seen.last_slot = record.slot;
  if (!is_new && seen.from_slot <= record.slot) return is_later;
  seen.from_slot = record.slot;
  return true;
}

switching::SettingPtr DecidedSwitching::caught_up(switching::SettingPtr own, Slot slot,
                                                  std::span<const switching::SettingPtr> planned) {
  for (auto& [key, seen] : seen_ | std::views::reverse) {
    if (key.first <= own->progress) break;
    if (seen.from_slot > slot || key.second != whole_of(*own->model).hash) continue;
    return with_reports_of(seen, key.first, std::move(own), planned);
  }
  return own;
}

switching::SettingPtr DecidedSwitching::held_back(switching::SettingPtr own, Slot slot,
                                                  std::span<const switching::SettingPtr> planned) {
  for (auto& [key, seen] : seen_) {
    if (key.first >= own->progress) break;
    if (seen.last_slot <= slot || key.second != whole_of(*own->model).hash) continue;
    return with_reports_of(seen, key.first, std::move(own), planned);
  }
  return own;
}

switching::SettingPtr DecidedSwitching::with_reports_of(
    Seen& seen, switching::Progress progress, switching::SettingPtr own,
    std::span<const switching::SettingPtr> planned) const {
  if (seen.own == own) return seen.taken;
  if (seen.code == own->state.code()) return own;

  std::vector<grid::Position> positions;
  const auto decided = grid::SwitchingState::from_code(seen.code);
  std::ranges::remove_copy_if(decided.positions(), std::back_inserter(positions), &grid::Position::is_signed);
  std::ranges::copy_if(own->state.positions(), std::back_inserter(positions), &grid::Position::is_signed);
  Setting setting = *own;
  // Only what a replica has from the stores vouches for an estimate, so its progress never rises here.
  setting.progress = std::min(own->progress, progress);
  setting.state = grid::SwitchingState(std::move(positions));
  setting.has_all_reports &= seen.is_confirmed;
  const auto same = std::ranges::find(planned, setting.state, &Setting::state);
  const switching::SettingPtr& like = same != planned.end() ? *same : seen.taken;
  setting.arrangement = like && like->state == setting.state ? like->arrangement
                        : setting.state.empty()              ? nullptr
                                                : grid::arrange(*own->model, setting.state, is_exact_);
  seen.own = std::move(own);
  return seen.taken = std::make_shared<const Setting>(std::move(setting));
}

void DecidedSwitching::forget_before(Slot oldest) {
  while (seen_.size() > 1) {
    const auto first = seen_.begin(), second = std::next(first);
    if (std::max(first->second.from_slot, second->second.from_slot) > oldest) return;
    const bool is_of_later_model =
        first->first.first == second->first.first && first->second.from_slot > second->second.from_slot;
    seen_.erase(is_of_later_model ? second : first);
  }
}

void DecidedSwitching::forget_lost(switching::Progress progress, Duration time) {
  constexpr Duration turns_apart_max = 5s;  // A replica that still remembers them is followed.
  while (!seen_.empty() && seen_.rbegin()->first.first > progress &&
         seen_.rbegin()->second.last_at + turns_apart_max < time)
    seen_.erase(std::prev(seen_.end()));
}

}  // namespace meridian::estimator
