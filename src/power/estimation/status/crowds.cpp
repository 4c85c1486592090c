#include "estimation/status/crowds.hpp"

#include <algorithm>

#include "estimation/gather.hpp"
#include "estimation/limits.hpp"
#include "estimation/screening/side_verdicts.hpp"

namespace meridian::estimation {
namespace {

constexpr int beside_liars_hops = 3;
constexpr int near_crowd_hops = 6;
constexpr int crowd_fringe_lines = 3;  // See journal/fringes.md.
constexpr double tying_redundancy_min = 0.01;

// Whatever is missing, left out or in doubt may be just what would have given liars away.
bool has_set_aside(const Selection& selection) {
  bool is_any = false;
  selection.for_each_demoted([&](RowIndex) { is_any = true; });
  selection.for_each_switched([&](BranchIndex) { is_any = true; });
  return is_any;
}

}  // namespace

Crowds::Crowds(const Layout& layout, bool widens_sigmas)
    : layout_(layout),
      widens_sigmas_(widens_sigmas),
      case_steps_(layout),
      in_signed_island_(layout.bus_count),
      signed_channels_(layout.channel_count),
      fringe_(layout, Fringe::Spurs::included),
      least_sigmas_pu_(layout.bus_count) {
  Flags signed_islands(layout.bus_count);
  for (const ChannelIndex channel : layout.signed_channels)
    signed_channels_[channel] = signed_islands[layout.island[layout.meters[channel].bus]] = 1;
  for (BusIndex bus = 0; bus < layout.bus_count; ++bus)
    in_signed_island_[bus] = signed_islands[layout.island[bus]];
}

// A forgery by several stations has no sharp edge, and the stations next to it may be in it too. The same
// goes for liars that are still in the solve, or that only signed data gave away.
void Crowds::mark_beside_liars(const Evidence& evidence, const Selection& selection) {
  constexpr StationIndex nobody = -1;
  constexpr StationIndex several = -2;
  layout_.neighbours_of.fetch();
  std::vector<StationIndex> liars(layout_.bus_count, nobody);
  std::vector<std::pair<BusIndex, StationIndex>> ring;
  std::vector<std::pair<BusIndex, StationIndex>> next_ring;
  const auto reach = [&](BusIndex bus, StationIndex liar) {
    if (liars[bus] == liar || liars[bus] == several) return;
    liars[bus] = liars[bus] == nobody ? liar : several;
    next_ring.emplace_back(bus, liars[bus]);
  };
  for (const ChannelIndex channel : accused_) {
    const Meter& meter = layout_.meters[channel];
    const bool blurred = selection.in_use(channel) || selection.reason(channel) == Reason::contradicts_signed;
    reach(meter.bus, blurred ? several : meter.station);
  }
  for (BusIndex bus = 0; bus < layout_.bus_count; ++bus) {
    if (std::norm(evidence.full.voltages_pu[bus] - evidence.signed_only.voltages_pu[bus]) >
        alarm_score * evidence.signed_only.variances[bus])
      reach(bus, several);
  }
  for (int hop = 0; hop < beside_liars_hops; ++hop) {
    ring = std::exchange(next_ring, {});
    for (const auto& [bus, liar] : ring) {
      for (const BusIndex neighbour : layout_.neighbours_of[bus]) reach(neighbour, liar);
    }
  }
  std::ranges::transform(liars, beside_liars_.begin(), [](StationIndex liar) { return liar == several; });
}

// The solve's sigma takes every station in use to be honest, which beside a plot is a poor bet. There it must
// also cover whatever bend the nearest signed values and the case's flows leave room for. This goes by no
// history, so a solver that has just started claims no more than it knows.
void Crowds::allow_for_bends(const solver::Solution& full, const Selection& selection) {
  // Liars survive the tests just where the expectation errs their way, so its error there is larger than
  // usual.
  constexpr double expectation_sigmas = 2;
  for (const auto& [bus, lines_away, is_ringed, value, expected] :
       fringe_.find({full, *undisputed_, case_steps_, selection})) {
    const View miss = expected.exists() ? miss_without_taps(value, expected) : View{{}, lie_variance};
    const double room_pu =
        size_of(miss.voltage_pu) + expectation_sigmas * std::sqrt(std::min(miss.variance, 4 * lie_variance));
    has_room_[bus] = 1;
    least_sigmas_pu_[bus] = room_pu / alarm_sigmas;
  }
}

// Neighbours that lie together reach further than the tests can follow: at their rim they tell the truth of
// their own buses, and only small lies of the next. Three accused stations in a row give them away.
void Crowds::find_plots(const Selection& selection) {
  layout_.viewers_of.fetch();
  solver::fetch_whole(layout_.owners);
  plotted_.clear();
  unsettled_.clear();
  StationIndex station = -1;
  Stations partners;
  for (const ChannelIndex channel : accused_) {
    const Meter& meter = layout_.meters[channel];
    if (selection.in_use(channel)) unsettled_.push_back(meter.seen_bus);
    if (std::exchange(station, meter.station) != meter.station) partners = {};
    if (partners.several) continue;
    for (const ChannelIndex viewer : layout_.viewers_of[meter.seen_bus]) {
      if (is_accused_[viewer] != 0 && layout_.owners[viewer] != station) partners.add(layout_.owners[viewer]);
    }
    if (partners.any()) unsettled_.push_back(meter.bus);
    if (partners.several) plotted_.push_back(meter.bus);
  }
  // A branch that is not as modelled gives the same readings as a liar at one of its ends.
  selection.for_each_switched([&](BranchIndex branch) {
    if (selection.branch(branch) == BranchState::in_doubt)
      unsettled_.insert(unsettled_.end(), {layout_.branches[branch].from, layout_.branches[branch].to});
  });
}

void Crowds::outline_fringe() {
  // A plot that has a quarter of the channels may have any other.
  constexpr int everywhere_lines = 30;
  const int lines = 4 * std::ssize(accused_) > layout_.channel_count ? everywhere_lines : crowd_fringe_lines;
  if (widens_sigmas_) fringe_.outline(plotted_, lines, unsettled_);
}

// An impossible injection may give a crowd away too, and so may a signed station that all its neighbours
// contradict.
void Crowds::mark_near_crowds(const Evidence& evidence, const Selection& selection) {
  std::vector<BusIndex> crowded = plotted_;
  crowded.insert(crowded.end(), evidence.absurd.begin(), evidence.absurd.end());
  for (const ChannelIndex channel : layout_.signed_channels) {
    if (selection.standing(channel) == Standing::disputed) crowded.push_back(layout_.meters[channel].bus);
  }
  mark_around(layout_, crowded, near_crowd_hops, near_crowds_);
}

// What is left of such a bus's value is a liar's other readings, or zero injections that magnify any lie
// nearby.
void Crowds::find_seen_only_by_liars(const Selection& selection) {
  Flags accused(layout_.model->stations.size());
  std::vector<StationIndex> stations;
  const auto accuse = [&](ChannelIndex channel) {
    if (std::exchange(accused[layout_.owners[channel]], 1) == 0) stations.push_back(layout_.owners[channel]);
  };
  std::ranges::for_each(accused_, accuse);
  // Where no neighbour is heard, a liar can be caught only in contradicting itself.
  selection.for_each_demoted([&](RowIndex row) {
    if (widens_sigmas_ && layout_.is_channel(row) && signed_channels_[row] == 0 && !selection.in_use(row) &&
        selection.reason(row) == Reason::residual)
      accuse(row);
  });
  const auto is_sound = [&](ChannelIndex viewer) {
    return selection.in_use(viewer) && accused[layout_.owners[viewer]] == 0;
  };
  for (const StationIndex station : stations) {
    const auto [first, last] = layout_.channels_of(station);
    for (ChannelIndex channel = first; channel < last; ++channel) {
      const BusIndex bus = layout_.meters[channel].seen_bus;
      if (std::ranges::none_of(layout_.viewers_of[bus], is_sound)) seen_only_by_liars_[bus] = 1;
    }
  }
}

void Crowds::list_accused(const Selection& selection) {
  accused_.clear();
  is_accused_.assign(layout_.channel_count, 0);
  selection.for_each_demoted([&](RowIndex row) {
    if (!layout_.is_channel(row) || signed_channels_[row] != 0 || !selection.is_accused(row)) return;
    solver::prefetch(&layout_.meters[row]);
    accused_.push_back(row);
    is_accused_[row] = 1;
  });
}

void Crowds::find(const Evidence& evidence, const std::function<const SignedState&()>& solve_undisputed,
                  const Selection& selection, Team& team) {
  for (Flags* marks : {&adrift_, &beside_liars_, &near_crowds_, &seen_only_by_liars_, &has_room_})
    marks->assign(layout_.bus_count, 0);
  fringe_.outline({}, 0);
  const auto take_undisputed = [&] { undisputed_ = &solve_undisputed(); };
  if (selection.accused_stations(2) < 2) {
    has_pockets_ = !evidence.absurd.empty() || has_set_aside(selection);
    side_by_side(team, take_undisputed, [&] { find_pockets(evidence.full, selection); });
    return tie_pockets();
  }
  // With so many gaps, a bend can agree with its rim and meet no signed station that would object.
  const auto absent = [&](ChannelIndex channel) { return !selection.was_delivered(channel); };
  has_pockets_ =
      3 * std::ranges::count_if(layout_.signed_channels, absent) <= std::ssize(layout_.signed_channels);
  if (!has_pockets_) std::ranges::fill(adrift_, 1);
  const auto find_untied = [&] {
    mark_beside_liars(evidence, selection);
    find_pockets(evidence.full, selection);
  };
  const auto find_near = [&] {
    find_plots(selection);
    side_by_side(team, [&] { outline_fringe(); }, [&] { mark_near_crowds(evidence, selection); });
  };
  side_by_side(team, take_undisputed, [&] {
    list_accused(selection);
    side_by_side(team, find_untied, find_near, [&] { find_seen_only_by_liars(selection); });
  });
  tie_pockets();
}

// A pocket is joined by closed branches that are in rows which have passed a test, away from the liars.
void Crowds::find_pockets(const solver::Solution& full, const Selection& selection) {
  if (!has_pockets_) return;
  const RowIndex no_row = layout_.rows->size();
  Flags passed(no_row + 1);
  std::ranges::transform(std::span(full.redundancies).first(no_row), passed.begin(),
                         [](double redundancy) { return redundancy >= tying_redundancy_min; });
  selection.for_each_demoted([&](RowIndex row) { passed[row] = 0; });
  Flags metered;
  mark_places(layout_, passed, metered);
  constexpr std::uint8_t balanced = 1;
  constexpr std::uint8_t beside_liars = 2;
  Flags marks(layout_.bus_count);
  for (BusIndex bus = 0; bus < layout_.bus_count; ++bus) {
    const RowIndex row = layout_.rows->zero_injection_row(bus);
    marks[bus] = beside_liars * beside_liars_[bus] | passed[row < 0 ? no_row : row];
  }
  const BranchIndex branches = layout_.rows->branch_count();
  links_.resize(branches);
  std::size_t count = 0;
  for (BranchIndex branch = 0; branch < branches; ++branch) {
    const auto [from, to] = layout_.rows->ends_of(branch);
    links_[count] = {from, to};
    count += static_cast<int>((metered[branch] | marks[from] | marks[to]) == balanced) &
             static_cast<int>(selection.closed(branch));
  }
  pockets_ = grid::DisjointSets(layout_.bus_count, std::span(links_).first(count));
}

// While several stations may lie, a pocket that no test ties to a signed station may be all liars: gaps, or
// the exclusions themselves, have left nobody to contradict them. Its stations then vouch only for each
// other.
void Crowds::tie_pockets() {
  if (!has_pockets_) return;
  Flags anchored(layout_.bus_count), tied(layout_.bus_count);
  std::ranges::transform(std::span(undisputed_->variances).first(anchored.size()), anchored.begin(),
                         [](double variance) { return variance <= square(anchored_sigma_max_pu); });
  solver::for_each_set(std::as_bytes(std::span(anchored)),
                       [&](BusIndex bus) { tied[pockets_.known_set_of(bus)] = 1; });
  for (BusIndex bus = 0; bus < layout_.bus_count; ++bus)
    adrift_[bus] = in_signed_island_[bus] > tied[pockets_.known_set_of(bus)] ? 1 : 0;
}

void Crowds::mark_adrift(const solver::Solution& full, const Selection& selection) {
  find_pockets(full, selection);
  tie_pockets();
}

}  // namespace meridian::estimation
