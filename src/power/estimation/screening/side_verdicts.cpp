#include "estimation/screening/side_verdicts.hpp"

#include <algorithm>
#include <map>
#include <utility>

#include "estimation/limits.hpp"

namespace meridian::estimation {
namespace {

constexpr int pocket_hops = 8;  // A pocket of a forgery is at most so far from the next.
constexpr int rim_hops = 4;
constexpr float pocket_fit = -1;  // Enough for a side that is off in the same direction as a forgery.
constexpr float same_direction_cosine = 0.8F;

float cosine_between(std::complex<float> a, std::complex<float> b) {
  return (a * std::conj(b)).real() / std::sqrt(std::norm(a) * std::norm(b) + 1e-30F);
}

}  // namespace

SideVerdicts::SideVerdicts(const Layout& layout, const Sides& sides, const std::vector<ViewPair>& conflicts)
    : layout_(layout), sides_(sides), conflicts_(conflicts) {}

void SideVerdicts::examine_conflicts() {
  likenesses_.clear();
  for (const ViewPair& pair : conflicts_) {
    const ChannelIndex own = pair.first;
    const ChannelIndex other = pair.second;
    const View& view = sides_.view(own);
    const View& rival = sides_.view(other);
    const double variance = view.variance + rival.variance;
    const double gap = std::norm(view.voltage_pu - rival.voltage_pu);
    const double radial =
        square(std::sqrt(std::norm(view.voltage_pu)) - std::sqrt(std::norm(rival.voltage_pu)));
    const bool is_rotation = radial < alarm_score / 2 * variance;
    const double turn_variance =
        variance - layout_.sights[own].tap_variance - layout_.sights[other].tap_variance;
    const bool is_radial = gap - radial < alarm_score / 2 * turn_variance + square(tap_turn_share) * radial;
    const auto tap_explains = [&](ChannelIndex channel) {
      if (!layout_.meters[channel].is_current()) return false;
      const BranchModel& branch = layout_.branches[layout_.meters[channel].branch];
      return branch.transformer && (is_radial || branch.shifts_phase) &&
             radial < square(branch.tap_reach + tap_move_max);
    };
    likenesses_.push_back({is_rotation, tap_explains(own) || tap_explains(other)});
  }
}

void SideVerdicts::describe() {
  verdicts_.assign(sides_.count(), {});
  sides_.list_outsiders(outsiders_);
  for (const ChannelIndex view : outsiders_) {
    Side& side = side_of(view);
    const StationIndex station = station_of(view);
    side.tellers += std::exchange(side.last_teller, station) != station ? 1 : 0;
    if (layout_.meters[view].is_current()) continue;
    ++side.voltages;
    side.stations += std::exchange(side.last_station, station) != station ? 1 : 0;
  }

  between_sides_.clear();
  for (std::size_t at = 0; at < conflicts_.size(); ++at) {
    const auto [first, second] = conflicts_[at];
    if (sides_.side_of(first) == sides_.side_of(second)) continue;
    between_sides_.push_back(conflicts_[at]);
    for (Side* side : {&side_of(first), &side_of(second)}) {
      side->contradicted = true;
      side->only_rotated &= likenesses_[at].is_rotation;
      side->only_taps &= likenesses_[at].is_tap_move;
    }
  }
}

void SideVerdicts::vote() {
  describe();
  // Stations that agree are seldom wrong together. If all their quarrels involve one station, a sensor there
  // is the likelier fault, and is left to the residuals.
  std::map<Sides::Index, std::pair<Stations, Stations>> parties;
  for_each_conflict([&](ChannelIndex own, ChannelIndex other) {
    parties[sides_.side_of(own)].first.add(station_of(own));
    parties[sides_.side_of(own)].second.add(station_of(other));
  });
  const auto can_lose = [&](ChannelIndex view) {
    const auto& [own, others] = parties[sides_.side_of(view)];
    return of(view).stations <= 1 || (own.several && others.several);
  };
  const auto size = [](const Side& side) {
    return std::pair{side.stations, side.stations == 1 ? side.voltages : 0};
  };
  // First those that are outnumbered, then the sides of any draw that this leaves.
  for_each_conflict([&](ChannelIndex own, ChannelIndex other) {
    const bool outnumbered = station_of(own) == station_of(other) ? size(of(own)) < size(of(other))
                                                                  : of(own).stations < of(other).stations;
    side_of(own).lost |= outnumbered && can_lose(own);
  });
  std::vector<Side*> drawn;
  for_each_conflict([&](ChannelIndex own, ChannelIndex other) {
    if (can_lose(own) && !of(own).lost && !of(other).lost && of(own).stations == of(other).stations)
      drawn.push_back(&side_of(own));
  });
  for (Side* side : drawn) side->lost = true;
}

void SideVerdicts::list_charges() {
  accusations_.clear();
  quarrels_.clear();
  Charge* accusation = accusations_.room_for(between_sides_.size() + 1);
  Charge* quarrel = quarrels_.room_for(2 * between_sides_.size() + 1);
  for_each_conflict([&](ChannelIndex own, ChannelIndex other) {
    const Sides::Index side = sides_.side_of(own);
    const Sides::Index other_side = sides_.side_of(other);
    *accusation = *quarrel = {own, other, side, other_side};
    accusation += other_side == Sides::trusted ? 1 : 0;
    quarrel += std::min(side, other_side) != Sides::trusted ? 1 : 0;
  });
  accusations_.keep_up_to(accusation);
  quarrels_.keep_up_to(quarrel);
}

void SideVerdicts::hear_accusers() {
  accused_.assign(layout_.channel_count, 0);
  for (Side& side : verdicts_) side.accusers = {};
  for (const auto& [own, other, side, other_side] : accusations_.kept()) {
    const StationIndex accuser = station_of(other);
    if (guilty_[accuser] != 0 && accuser != station_of(own)) continue;
    verdicts_[side].accusers.add(accuser);
    accused_[own] = 1;
  }
}

// One station's word is not enough against a side that fits the rest of the trusted one: that station may be
// the one at fault, and the residuals can tell.
void SideVerdicts::judge_by_accusers(const Flags& suspected) {
  guilty_.assign(layout_.model->stations.size(), 0);
  solver::for_each_set(std::as_bytes(std::span(suspected).first(layout_.channel_count)),
                       [&](ChannelIndex channel) {
                         if (!layout_.meters[channel].is_current()) guilty_[station_of(channel)] = 1;
                       });
  hear_accusers();
  for (const ChannelIndex view : outsiders_) {
    const Meter& meter = layout_.meters[view];
    const Side& side = of(view);
    if (side.contradicted && !side.only_taps && !meter.is_current() && !meter.is_signed &&
        guilty_[meter.station] == 0 && (side.accusers.several || fit_of_side(view) < false_fit) &&
        sides_.fit_of_view(view) < doubtful_fit)
      guilty_[meter.station] = 1;
  }
  hear_accusers();
  std::vector<StationIndex> sole_accusers(verdicts_.size(), -1);
  for (std::size_t index = Sides::trusted + 1; index < verdicts_.size(); ++index) {
    if (!verdicts_[index].accusers.several) sole_accusers[index] = verdicts_[index].accusers.first;
  }
  const std::vector<float> border_fits = sides_.border_fits(sole_accusers);
  for (Sides::Index index = Sides::trusted + 1; index < sides_.count(); ++index) {
    Side& side = verdicts_[index];
    side.lost = side.accusers.any() && (side.accusers.several || border_fits[index] <= 0);
  }
  // A known liar contradicts whoever is next to it, which says nothing against them.
  std::vector<Side*> misfits;
  const auto weigh = [&](const Charge& charge) {
    Side& side = verdicts_[charge.side];
    const Side& rival = verdicts_[charge.other_side];
    if (side.lost || side.accusers.any() || side.disturbed || rival.lost || suspected[charge.other] != 0)
      return;
    // If a lone opponent fits no better, it is the likelier liar, and what both are held against may be
    // false.
    if (side.stations > 1 && rival.stations <= 1 && sides_.fit_of_side(charge.other_side) < doubtful_fit)
      return;
    if (sides_.fit_of_side(charge.side) < doubtful_fit) misfits.push_back(&side);
  };
  std::ranges::for_each(accusations_.kept(), weigh);
  std::ranges::for_each(quarrels_.kept(), weigh);
  for (Side* side : misfits) side->lost = true;
}

// Quarrels in which nothing trusted has a say.
void SideVerdicts::judge_the_rest() {
  constexpr int clear_majority = 3;
  std::map<std::int32_t, bool> unsigned_islands;
  const auto is_unsigned = [&](std::int32_t island) {
    const auto [entry, is_new] = unsigned_islands.try_emplace(island);
    if (is_new) {
      entry->second = std::ranges::none_of(layout_.signed_channels, [&](ChannelIndex channel) {
        return layout_.island[layout_.meters[channel].bus] == island && sides_.view(channel).exists();
      });
    }
    return entry->second;
  };
  std::vector<Side*> losers;
  for (const auto& [own, other, index, other_index] : quarrels_.kept()) {
    Side& side = verdicts_[index];
    const Side& rival = verdicts_[other_index];
    if (side.lost) continue;
    const bool clear = side.stations >= clear_majority * rival.stations;
    if (rival.lost || guilty_[station_of(other)] != 0) {
      // Its only check has turned out false, which doesn't make it true.
      side.flagged |= !clear && fit_of_side(own) <= 0;
    } else if (station_of(own) == station_of(other)) {
      if (std::pair{side.stations, side.voltages} <= std::pair{rival.stations, rival.voltages})
        losers.push_back(&side);
    } else {
      const bool island_unsigned = is_unsigned(layout_.island[layout_.meters[own].bus]);
      if (!clear && !(island_unsigned && side.stations > rival.stations)) losers.push_back(&side);
      side.flagged |= !clear || rival.stations > 1;
    }
  }
  for (Side* side : losers) side->lost = true;
}

// Breadth first from the sides of several stations that have this fate. It adds to what earlier calls found.
void SideVerdicts::find_groups_nearby(bool Side::* fate) {
  queue_.resize(layout_.bus_count + 1);
  // A bus comes into the queue once at most. Whether it does can't be predicted, so there is no branch.
  BusIndex* last = queue_.data();
  const auto reach = [&last, hops = hops_.data(), groups = groups_.data()](BusIndex bus, std::uint8_t far,
                                                                           Sides::Index group) {
    const int is_nearer = far < hops[bus] ? 1 : 0;
    hops[bus] = std::min(hops[bus], far);
    groups[bus] += is_nearer * (group - groups[bus]);
    *last = bus;
    last += is_nearer;
  };
  for (const ChannelIndex view : outsiders_) {
    if (of(view).stations > 1 && of(view).*fate && !of(view).is_behind_a_tap())
      reach(layout_.meters[view].seen_bus, 0, sides_.side_of(view));
  }
  if (last != queue_.data()) layout_.neighbours_of.fetch();
  for (const BusIndex* next = queue_.data(); next != last && hops_[*next] < pocket_hops; ++next) {
    const std::uint8_t far = hops_[*next] + 1;
    const Sides::Index group = groups_[*next];
    for (const BusIndex neighbour : layout_.neighbours_of[*next]) reach(neighbour, far, group);
  }
}

// A fault lowers voltages far and wide, and hardly turns them.
bool SideVerdicts::may_be_a_fault(ChannelIndex view) const {
  const std::complex<float> miss = sides_.miss_of_side(sides_.side_of(view));
  return is_disturbed_ && -miss.real() > 2 * std::abs(miss.imag());
}

// Gaps and anchored buses cut a forgery into pockets, and nobody may be left to contradict some of them. A
// misfit alone may be a real event. But one that is near a forgery, and off in the same direction, is part of
// it.
void SideVerdicts::share_with_pockets(bool Side::* fate) {
  constexpr int passes_max = 4;
  hops_.assign(layout_.bus_count, none_near);
  groups_.resize(layout_.bus_count);
  bool grew = true;
  for (int pass = 0; grew && pass < passes_max; ++pass) {
    find_groups_nearby(fate);
    grew = false;
    for (const ChannelIndex view : undecided_) {
      Side& side = side_of(view);
      if (side.*fate || side.lost || (side.disturbed && fate == &Side::jumped) || may_be_a_fault(view))
        continue;
      const BusIndex bus = layout_.meters[view].seen_bus;
      side.*fate = hops_[bus] != none_near && fit_of_side(view) < pocket_fit &&
                   cosine_between(sides_.bend_of_side(sides_.side_of(view)),
                                  sides_.bend_of_side(groups_[bus])) > same_direction_cosine;
      grew = grew || (side.*fate && side.stations > 1);
    }
  }
}

// While stations lie all over the grid, one that fits nothing round it is likelier another liar than an
// event. But not if it is off just opposite to a forgery nearby: then what it is held against may be forged.
void SideVerdicts::judge_lone_misfits() {
  const auto liars = std::ranges::count_if(
      verdicts_, [](const Side& side) { return side.lost && side.voltages > 0 && !side.is_behind_a_tap(); });
  if (liars < widespread_liars(layout_.model->stations.size())) return;
  for (const ChannelIndex view : undecided_) {
    Side& side = side_of(view);
    if (side.lost || side.disturbed || may_be_a_fault(view) || side.stations > 1 || side.accusers.any() ||
        fit_of_side(view) >= false_fit)
      continue;
    const BusIndex bus = layout_.meters[view].seen_bus;
    side.lost = hops_[bus] == none_near ||
                cosine_between(sides_.bend_of_side(sides_.side_of(view)), sides_.bend_of_side(groups_[bus])) >
                    -same_direction_cosine;
  }
}

// A forgery that contradicts nobody still has to begin. A jump that few stations see may be one plant's trip.
void SideVerdicts::find_jumps(std::span<const Sides::Jump> jumps) {
  constexpr int tellers_min = 4;
  const auto may_have_jumped = [](const Side& side) {
    return side.tellers >= tellers_min && !side.lost && !side.disturbed && !side.contradicted;
  };
  if (std::ranges::none_of(verdicts_, may_have_jumped)) return;
  bool any = false;
  for (const Sides::Jump& jump : jumps) {
    for (const Sides::Index index : sides_.sides_of(jump)) {
      Side& side = verdicts_[index];
      side.jumped = may_have_jumped(side) && sides_.fit_of_side(index) < false_fit;
      any = any || side.jumped;
    }
  }
  if (any) share_with_pockets(&Side::jumped);
}

void SideVerdicts::judge(std::span<const Sides::Jump> jumps, const Flags& suspected, Flags& disturbed) {
  describe();
  is_disturbed_ = std::ranges::count(disturbed, 1) > 0;
  if (is_disturbed_) {
    for (const ChannelIndex view : outsiders_)
      side_of(view).disturbed |= disturbed[layout_.meters[view].seen_bus] != 0;
    for (const ChannelIndex view : outsiders_)
      disturbed[layout_.meters[view].seen_bus] |= of(view).disturbed ? 1 : 0;
  }
  list_charges();
  judge_by_accusers(suspected);
  judge_the_rest();
  undecided_.clear();
  std::ranges::copy_if(outsiders_, std::back_inserter(undecided_),
                       [&](ChannelIndex view) { return !of(view).lost; });
  share_with_pockets(&Side::lost);
  near_plots_.resize(layout_.bus_count);
  std::ranges::transform(hops_, disturbed, near_plots_.begin(), [](std::uint8_t hops, std::uint8_t by_event) {
    return static_cast<int>(hops <= rim_hops) & static_cast<int>(by_event == 0);
  });
  judge_lone_misfits();
  find_jumps(jumps);
}

bool SideVerdicts::is_bystander(ChannelIndex view) const {
  return accused_[view] == 0 && sides_.fit_of_view(view) > 0;
}

}  // namespace meridian::estimation
