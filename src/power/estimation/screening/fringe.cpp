#include "estimation/screening/fringe.hpp"

namespace meridian::estimation {
namespace {

// Finds small sets of buses with values, from which no anchor can be reached.
class PocketSearch {
 public:
  PocketSearch(const Layout& layout, const Fringe::Evidence& evidence)
      : layout_(layout), evidence_(evidence), searched_from_(layout.bus_count, -1) {}

  // Empty if `start` is in none, or an earlier search has come to it.
  std::span<const BusIndex> around(BusIndex start, const auto& may_enter) {
    constexpr std::size_t pocket_size_max = 40;
    if (searched_from_[start] >= 0 || !evidence_.has_value(start)) return {};
    pocket_.assign(1, start);
    searched_from_[start] = start;
    for (std::size_t next = 0; next < pocket_.size(); ++next) {
      if (evidence_.is_anchor(pocket_[next]) || pocket_.size() > pocket_size_max) return {};
      for (const BusIndex neighbour : layout_.neighbours_of[pocket_[next]]) {
        if (searched_from_[neighbour] == start || !may_enter(neighbour) || !evidence_.has_value(neighbour))
          continue;
        // An earlier search that came here was given up.
        if (std::exchange(searched_from_[neighbour], start) >= 0) return {};
        pocket_.push_back(neighbour);
      }
    }
    return pocket_;
  }

 private:
  const Layout& layout_;
  const Fringe::Evidence& evidence_;
  std::vector<BusIndex> searched_from_;
  std::vector<BusIndex> pocket_;
};

}  // namespace

Fringe::Fringe(const Layout& layout, Spurs spurs)
    : layout_(layout), spurs_(spurs), lines_away_(layout.bus_count, outside), expected_(layout.bus_count) {
  const std::vector<grid::Bus>& buses = layout.model->network.buses;
  for (BusIndex bus = 0; bus < layout.bus_count; ++bus) {
    for (const grid::BranchEnd& end : layout.topology.ends_at(bus)) {
      legs_.push_back({end.far_bus, end.branch, end.end == grid::End::from,
                       !layout.branches[end.branch].transformer &&
                           buses[bus].substation != buses[end.far_bus].substation});
    }
    first_legs_.push_back(static_cast<std::int32_t>(legs_.size()));
  }
}

void Fringe::outline(std::span<const BusIndex> plotted, int lines_max, std::span<const BusIndex> lesser) {
  lines_max_ = lines_max;
  for (const BusIndex bus : region_) lines_away_[bus] = outside;
  region_.clear();
  std::vector<BusIndex> entries(plotted.begin(), plotted.end());
  if (!plotted.empty()) solver::fetch_whole(first_legs_);
  // One more, as the nearest signed value may be further out.
  for (int lines = 0; lines <= lines_max + 1; ++lines) {
    std::size_t next = region_.size();
    const auto reach = [&](BusIndex bus) {
      if (lines_away_[bus] != outside) return;
      lines_away_[bus] = static_cast<std::int8_t>(lines);
      region_.push_back(bus);
      solver::prefetch(legs_at(bus).data());
    };
    std::ranges::for_each(std::exchange(entries, {}), reach);
    for (; next < region_.size(); ++next) {
      for (const Leg leg : legs_at(region_[next]))
        leg.is_line ? entries.push_back(leg.far_bus) : reach(leg.far_bus);
    }
    if (lines == 0) entries.insert(entries.end(), lesser.begin(), lesser.end());
  }
}

Flags Fringe::add_pockets(int lines_max, const Evidence& evidence) {
  PocketSearch search(layout_, evidence);
  const auto is_beside_a_gap = [&](BusIndex bus) {
    return std::ranges::any_of(layout_.neighbours_of[bus], [&](BusIndex neighbour) {
      return std::ranges::any_of(layout_.viewers_of[neighbour], [&](ChannelIndex viewer) {
        return !evidence.selection.was_delivered(viewer);
      });
    });
  };
  Flags ringed(layout_.bus_count);
  for (std::size_t at = 0; at < region_.size(); ++at) {
    const BusIndex start = region_[at];
    if (lines_away_[start] > lines_max) continue;
    const auto pocket = search.around(start, [](BusIndex) { return true; });
    const bool is_ringed = std::ranges::none_of(pocket, is_beside_a_gap);
    for (const BusIndex bus : pocket) {
      ringed[bus] = is_ringed ? 1 : 0;
      if (lines_away_[bus] == outside) region_.push_back(bus);
      lines_away_[bus] = std::min(lines_away_[bus], lines_away_[start]);
    }
  }
  return ringed;
}

// Only the fringe's own stations could contradict a spur's, so it is no better tested than they are.
void Fringe::add_spurs(int lines_max, const Evidence& evidence) {
  PocketSearch search(layout_, evidence);
  const auto is_beyond = [&](BusIndex bus) { return lines_away_[bus] > lines_max; };
  for (std::size_t at = 0; at < region_.size(); ++at) {
    if (!is_beyond(region_[at])) continue;
    for (const BusIndex bus : search.around(region_[at], is_beyond)) {
      if (lines_away_[bus] == outside) region_.push_back(bus);
      lines_away_[bus] = static_cast<std::int8_t>(lines_max);
    }
  }
}

// By the path that adds the least doubt to the angle.
void Fringe::carry_signed_values(const Evidence& evidence) {
  const SignedState& anchors = evidence.signed_state;
  const auto anchor_at = [&](BusIndex bus) {
    return View{std::complex<float>(anchors.voltages_pu[bus]), static_cast<float>(anchors.variances[bus])};
  };
  const auto carry = [&](const View& near, Leg leg, bool forward, BusIndex far) {
    return evidence.selection.closed(leg.branch) &&
           carry_if_surer(near, evidence.usual.across(leg.branch), forward, expected_[far]);
  };
  Flags is_open(layout_.bus_count);  // To a new expectation.
  for (const BusIndex bus : region_) {
    is_open[bus] = evidence.is_anchor(bus) ? 0 : 1;
    solver::prefetch(&expected_[bus]);
    solver::prefetch(&anchors.voltages_pu[bus]);
    solver::prefetch(&evidence.solution.voltages_pu[bus]);
    for (const Leg leg : legs_at(bus)) solver::prefetch(&evidence.usual.across(leg.branch));
  }
  // Anchors are seldom far, so few buses are improved twice, and a plain queue is quicker than a heap.
  std::vector<BusIndex> queue;
  solver::for_each_set(std::as_bytes(std::span(is_open)), [&](BusIndex bus) {
    expected_[bus] = {};
    for (const Leg leg : legs_at(bus)) {
      if (is_open[leg.far_bus] == 0 && evidence.is_anchor(leg.far_bus))
        carry(anchor_at(leg.far_bus), leg, !leg.is_forward, bus);
    }
    if (expected_[bus].exists()) queue.push_back(bus);
  });
  Flags is_queued(layout_.bus_count);
  for (const BusIndex bus : queue) is_queued[bus] = 1;
  for (std::size_t next = 0; next < queue.size(); ++next) {
    const BusIndex bus = queue[next];
    is_queued[bus] = 0;
    for (const Leg leg : legs_at(bus)) {
      if (is_open[leg.far_bus] != 0 && carry(expected_[bus], leg, leg.is_forward, leg.far_bus) &&
          std::exchange(is_queued[leg.far_bus], 1) == 0)
        queue.push_back(leg.far_bus);
    }
  }
}

std::vector<Fringe::Bus> Fringe::find(const Evidence& evidence) {
  constexpr std::size_t worth_fetching_one_in = 16;
  if (region_.empty()) return {};
  if (worth_fetching_one_in * region_.size() > lines_away_.size()) {
    layout_.neighbours_of.fetch();
    solver::fetch_whole(evidence.solution.variances);
    solver::fetch_whole(evidence.signed_state.variances);
  }
  const Flags ringed = add_pockets(lines_max_, evidence);
  if (spurs_ == Spurs::included) add_spurs(lines_max_, evidence);
  carry_signed_values(evidence);
  const solver::Solution& solution = evidence.solution;
  std::vector<Bus> found;
  for (const BusIndex bus : region_) {
    if (lines_away_[bus] > lines_max_ || !evidence.has_value(bus) || evidence.is_anchor(bus)) continue;
    const View value{std::complex<float>(solution.voltages_pu[bus]),
                     static_cast<float>(solution.variances[bus])};
    found.push_back({bus, lines_away_[bus], ringed[bus] != 0, value, expected_[bus]});
  }
  return found;
}

}  // namespace meridian::estimation
