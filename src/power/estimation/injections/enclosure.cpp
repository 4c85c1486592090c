#include "estimation/injections/enclosure.hpp"

#include "estimation/gather.hpp"
#include "estimation/limits.hpp"
#include "estimation/readings.hpp"
#include "grid/disjoint_sets.hpp"

namespace meridian::estimation {
namespace {

// Every round's radii are true, and the next round's start from them. A fourth gains under 1%.
constexpr int rounds = 3;
constexpr double pin_radius_max_pu =
    0.15;                        // A wider circle seldom confines a bus better than its neighbours do.
constexpr int share_count = 48;  // A pin that changes has only its own factored again.

// How far a point's direction can be from a voltage's, as a chord of the unit circle, if the point is within
// this share of the voltage's size from it. The chord is sqrt(2 - 2·sqrt(1 - share²)), and this is no less.
double turn_max(double share) { return share < 1 ? share * (1 + 0.42 * square(share)) : 2; }

}  // namespace

Enclosure::Enclosure(const Layout& layout, const InjectionModel& model, Team& team)
    : layout_(layout),
      model_(model),
      rows_(*layout.rows),
      team_(team),
      shares_(share_count),
      share_of_(layout.bus_count),
      pinned_(layout.bus_count),
      centres_pu_(layout.bus_count),
      radii_pu_(layout.bus_count),
      places_(layout.bus_count) {}

// Returns the buses that were pinned last time and aren't now, or the other way round.
std::vector<BusIndex> Enclosure::pin(const SignedState& signed_state) {
  const Flags before = pinned_;
  team_.run_ranges(static_cast<int>(pinned_.size()), 1024, [&](BusIndex begin, BusIndex end) {
    for (BusIndex bus = begin; bus < end; ++bus) {
      const double variance = signed_state.variances[bus];
      double radius_pu = alarm_sigmas * std::sqrt(variance);
      // The signed solve takes its branches as sound, and only a circle holds if one isn't.
      if (!signed_state.circles.empty()) {
        const Circle& circle = signed_state.circles[bus];
        radius_pu =
            std::max(radius_pu, size_of(signed_state.voltages_pu[bus] - circle.centre_pu) + circle.radius_pu);
      }
      const bool anchored = variance <= square(anchored_sigma_max_pu) && radius_pu < pin_radius_max_pu;
      pinned_[bus] = anchored || std::isinf(model_.radii_pu[bus]) ? 1 : 0;
      centres_pu_[bus] = anchored ? signed_state.voltages_pu[bus] : Complex{};
      radii_pu_[bus] = anchored ? radius_pu : voltage_max_pu;
    }
  });
  std::vector<BusIndex> changed;
  solver::for_each_difference(before, pinned_, [&](BusIndex bus) { changed.push_back(bus); });
  return changed;
}

std::span<const InjectionModel::Leg> Enclosure::legs_of(std::int32_t node) const {
  return std::span(model_.legs)
      .first(model_.nodes[node].last_leg)
      .subspan(node == 0 ? 0 : model_.nodes[node - 1].last_leg);
}

std::ptrdiff_t Enclosure::largest_share() const {
  std::array<std::ptrdiff_t, no_share + 1> sizes{};
  for (const std::uint8_t share : share_of_) ++sizes[share];
  return std::ranges::max(std::span(sizes).first(shares_.size()));
}

void Enclosure::share_out() {
  Sieve<grid::DisjointSets::Pair> links;
  for (BranchIndex branch = 0; branch < rows_.branch_count(); ++branch) {
    const auto [from, to] = rows_.ends_of(branch);
    links.offer({from, to}, (pinned_[from] | pinned_[to] | branch_open_[branch]) == 0);
  }
  const grid::DisjointSets pockets(pinned_.size(), links.kept());
  std::vector<std::int32_t> sizes(pinned_.size());
  for (BusIndex bus = 0; bus < std::ssize(pinned_); ++bus)
    sizes[pockets.known_set_of(bus)] += 1 - pinned_[bus];
  const std::size_t free_count = std::ranges::count(pinned_, 0);
  std::vector<std::int32_t> before(pinned_.size());
  std::exclusive_scan(sizes.begin(), sizes.end(), before.begin(), 0);
  const std::size_t share_size = free_count / shares_.size() + 1;
  for (BusIndex bus = 0; bus < std::ssize(pinned_); ++bus) {
    share_of_[model_.ranks[bus]] =
        pinned_[bus] != 0 ? no_share
                          : static_cast<std::uint8_t>(before[pockets.known_set_of(bus)] / share_size);
  }
  for (Share& share : shares_) share.is_stale = true;
  share_size_max_ = largest_share() * 5 / 4;
}

// `changed` has the buses whose pins or branches have. Each that is free joins a neighbour's share, and
// brings along the other pockets that it touches.
void Enclosure::mend_shares(std::span<const BusIndex> changed) {
  const auto move = [&](std::int32_t node, std::uint8_t share) {
    for (const std::uint8_t touched : {share, std::exchange(share_of_[node], share)}) {
      if (touched != no_share) shares_[touched].is_stale = true;
    }
  };
  for (const BusIndex bus : changed) move(model_.ranks[bus], no_share);
  std::vector<std::int32_t> moved;
  for (const BusIndex bus : changed) {
    if (pinned_[bus] != 0 || share_of_[model_.ranks[bus]] != no_share) continue;
    moved.assign(1, model_.ranks[bus]);
    std::uint8_t share = no_share;
    for (const InjectionModel::Leg& leg : legs_of(moved.front()))
      share = std::min(share, share_of_[model_.ranks[leg.far_bus]]);
    if (share == no_share) share = static_cast<std::uint8_t>(bus % shares_.size());
    move(moved.front(), share);
    for (std::size_t next = 0; next < moved.size(); ++next) {
      for (const InjectionModel::Leg& leg : legs_of(moved[next])) {
        const std::int32_t far = model_.ranks[leg.far_bus];
        if ((branch_open_[leg.branch] | pinned_[leg.far_bus]) != 0 || share_of_[far] == share) continue;
        move(far, share);
        moved.push_back(far);
      }
    }
  }
}

void Enclosure::factor(int index) {
  Share& share = shares_[index];
  share.free.clear();
  share.rim.clear();
  std::vector<std::int32_t> nodes;
  solver::for_each_flag(share_of_, index, [&](std::int32_t node) { nodes.push_back(node); });
  const auto count = static_cast<std::int32_t>(nodes.size());
  share.network.start(count);
  for (std::int32_t place = 0; place < count; ++place) {
    // They lie scattered through the model.
    solver::prefetch(legs_of(nodes[std::min(place + 12, count - 1)]).data(), 0, 3);
    const auto& [bus, last_leg, shunt_pu] = model_.nodes[nodes[place]];
    places_[bus] = place;
    share.free.push_back({bus, model_.centres_pu[bus], model_.radii_pu[bus], model_.centre_sizes_pu[bus]});
    Complex own = shunt_pu;
    for (const InjectionModel::Leg& leg : legs_of(nodes[place])) {
      if (branch_open_[leg.branch] != 0) continue;
      own += leg.own;
      if (pinned_[leg.far_bus] != 0) {
        share.network.add_known(place, count + static_cast<std::int32_t>(share.rim.size()), leg.mutual);
        share.rim.push_back(leg.far_bus);
      } else if (model_.ranks[leg.far_bus] < nodes[place]) {
        share.network.add_earlier(place, places_[leg.far_bus], leg.mutual, leg.far_mutual);
      }
    }
    share.network.finish_row(place, own);
  }
  share.network.take_moduli();
  if (layout_.controls_move) allow_for_controls(share);
}

// To the model's network, a switched shunt is one more current into its bus. A moved tap is two, nearly equal
// and opposite, at the transformer's ends. It also scales the flow at its own end, which is taken to be at
// most twice the case's, as a load is.
void Enclosure::allow_for_controls(Share& share) const {
  std::vector<SparseFactor::Couple> couples;
  share.by_controls_pu.assign(share.free.size() + share.rim.size(), 0);
  for (std::int32_t place = 0; place < std::ssize(share.free); ++place) {
    const BusIndex bus = share.free[place].bus;
    double& sum_pu = share.by_controls_pu[place];
    sum_pu = credible_voltage_max_pu * layout_.shunt_reaches_pu[bus];
    for (const InjectionModel::Leg& leg : legs_of(model_.ranks[bus])) {
      const bool is_from_end = leg.node != bus;
      if ((!is_from_end && leg.far_node == leg.far_bus) || branch_open_[leg.branch] != 0) continue;
      const BranchModel& changer = layout_.branches[leg.branch];
      const double move_pu = credible_voltage_max_pu * changer.tap_reach;
      const Complex here = move_pu * (is_from_end ? leg.own : leg.mutual);
      if (is_from_end)
        sum_pu += changer.tap_reach * (2 * std::sqrt(changer.usual_flow_squared) + small_flow_pu);
      if (pinned_[leg.far_bus] != 0) {
        sum_pu += size_of(here);
      } else if (const std::int32_t far = places_[leg.far_bus]; is_from_end) {
        const Complex there = move_pu * leg.far_mutual;
        couples.push_back(place < far ? SparseFactor::Couple{place, far, here, there}
                                      : SparseFactor::Couple{far, place, there, here});
      }
    }
  }
  share.network.spread(share.by_controls_pu, couples);
}

// A bus's current turns with its own voltage, which isn't known yet. The voltages at no load serve as a
// guess, and find_radii() allows for its being wrong.
void Enclosure::find_centres(Share& share) const {
  const std::size_t count = share.free.size();
  share.guesses_pu.assign(count, 0);
  share.centres_pu.resize(count);
  share.radii_pu.resize(count);
  for (const BusIndex bus : share.rim) {
    share.guesses_pu.push_back(centres_pu_[bus]);
    share.centres_pu.push_back(centres_pu_[bus]);
    share.radii_pu.push_back(radii_pu_[bus]);
  }
  share.network.solve(share.guesses_pu);
  for (std::size_t at = 0; at < count; ++at) {
    Free& free = share.free[at];
    free.per_guess = 1 / size_of(share.guesses_pu[at]);
    share.centres_pu[at] = share.guesses_pu[at] * free.per_guess * std::conj(free.centre_pu);
  }
  share.network.solve(share.centres_pu);
  for (std::size_t at = 0; at < count; ++at)
    share.free[at].miss_pu = size_of(share.centres_pu[at] - share.guesses_pu[at]);
}

// The true current is off the one that was assumed by at most the limits' radius, plus the assumed one times
// the error in its direction. The first round takes that error to be anything.
void Enclosure::find_radii(Share& share) const {
  for (int round = 0; round < rounds; ++round) {
    for (double* next = share.radii_pu.data(); const Free& free : share.free) {
      double& radius = *next++;
      const double turn = round == 0 ? 2 : turn_max((radius + free.miss_pu) * free.per_guess);
      radius = free.radius_pu + turn * free.centre_size_pu;
    }
    share.network.spread(share.radii_pu);
    for (std::size_t at = 0; at < share.by_controls_pu.size(); ++at)
      share.radii_pu[at] += share.by_controls_pu[at];
  }
}

void Enclosure::enclose(const SignedState& signed_state, const Flags& branch_open,
                        solver::FlagsView other_open, std::span<const BusIndex> rearranged) {
  const Flags open_before = branch_open_;
  branch_open_ = branch_open;
  std::vector<BusIndex> changed = pin(signed_state);
  if (!open_before.empty()) {
    solver::for_each_difference(open_before, branch_open, [&](BranchIndex branch) {
      changed.insert(changed.end(), {rows_.ends_of(branch).first, rows_.ends_of(branch).second});
    });
    mend_shares(changed);
  }
  if (open_before.empty() || largest_share() > share_size_max_) share_out();
  for (Share& share : shares_) share.is_wanted = other_open.empty();
  const auto want = [&](BusIndex bus) {
    if (pinned_[bus] == 0) shares_[share_of_[model_.ranks[bus]]].is_wanted = true;
  };
  solver::for_each_difference(other_open, solver::FlagsView(branch_open).first(other_open.size()),
                              [&](BranchIndex branch) {
                                want(rows_.ends_of(branch).first);
                                want(rows_.ends_of(branch).second);
                              });
  std::ranges::for_each(rearranged, want);
  team_.run(static_cast<int>(shares_.size()), [&](int index) {
    Share& share = shares_[index];
    if (!share.is_wanted) return;
    if (std::exchange(share.is_stale, false)) factor(index);
    solver::fetch_whole(share.free);
    share.network.fetch();
    find_centres(share);
    find_radii(share);
    for (std::size_t at = 0; at < share.free.size(); ++at) {
      const Free& free = share.free[at];
      // NaN, from an island with no anchor, fails. The bus then keeps the widest circle, from pin().
      if (!(share.radii_pu[at] + free.miss_pu < voltage_max_pu)) continue;
      centres_pu_[free.bus] = share.centres_pu[at];
      radii_pu_[free.bus] = share.radii_pu[at];
    }
  });
}

}  // namespace meridian::estimation
