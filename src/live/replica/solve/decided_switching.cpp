#include "replica/solve/decided_switching.hpp"

#include <ranges>

#include "grid/cell_model.hpp"

namespace meridian::estimator {

using switching::Setting;

bool DecidedSwitching::note(const wire::EstimateRecord& record, Duration now) {
  if (record.switched.progress == 0) return false;
  const auto [entry, is_new] = seen_.try_emplace({record.switched.progress, record.model});
  Seen& seen = entry->second;
  if (is_new) seen.code = record.switched.code;
  seen.last_at = now;
  seen.is_confirmed =
      seen.is_confirmed || std::ranges::none_of(record.findings, [](const estimation::Finding& one) {
        return one == estimation::unconfirmed_model;
      });
  if (!is_new && seen.from_slot <= record.slot) return false;
  seen.from_slot = record.slot;
  return true;
}

switching::SettingPtr DecidedSwitching::caught_up(switching::SettingPtr own, Slot slot,
                                                  std::span<const switching::SettingPtr> planned) {
  for (auto& [key, seen] : seen_ | std::views::reverse) {
    if (key.first <= own->progress) break;
    if (seen.from_slot > slot || key.second != whole_of(*own->model).hash) continue;
    if (seen.code == own->state.code()) break;
    if (seen.own == own) return seen.caught_up;

    std::vector<grid::Position> positions;
    const auto decided = grid::SwitchingState::from_code(seen.code);
    std::ranges::remove_copy_if(decided.positions(), std::back_inserter(positions),
                                &grid::Position::is_signed);
    std::ranges::copy_if(own->state.positions(), std::back_inserter(positions), &grid::Position::is_signed);
    // It keeps its own progress: only what a replica has from the stores vouches for an estimate.
    Setting setting = *own;
    setting.state = grid::SwitchingState(std::move(positions));
    setting.has_all_reports &= seen.is_confirmed;
    const auto same = std::ranges::find(planned, setting.state, &Setting::state);
    const switching::SettingPtr& like = same != planned.end() ? *same : seen.caught_up;
    setting.arrangement = like && like->state == setting.state ? like->arrangement
                          : setting.state.empty()              ? nullptr
                                                  : grid::arrange(*own->model, setting.state, is_exact_);
    seen.own = std::move(own);
    return seen.caught_up = std::make_shared<const Setting>(std::move(setting));
  }
  return own;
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
