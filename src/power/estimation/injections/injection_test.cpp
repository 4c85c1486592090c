#include "estimation/injections/injection_test.hpp"

#include "estimation/gather.hpp"
#include "estimation/injections/balance.hpp"
#include "estimation/limits.hpp"
#include "grid/disjoint_sets.hpp"

namespace meridian::estimation {
namespace {

// Excesses within twice this many branches of each other are judged together.
constexpr int group_hops = 3;
// One alone is a fault, or a load that has outgrown its limit.
constexpr int bend_excesses_min = 2;
// A bend takes from some buses what it gives to others. Loads that have outgrown their limits don't cancel.
constexpr double net_share_max = 0.7;
constexpr int liars_hops = 2;
constexpr double excess_min_pu = 0.01;  // Less is never worth a closer look.
// A bend by a tenth of the stations puts about a twentieth of the loads beyond their limits.
constexpr double unfit_share = 0.34;
constexpr int witnesses_min = 3;
constexpr std::size_t buses_named_max = 100;
constexpr double fault_voltage_max_pu = 0.95;

// Such a channel touches this bus, or one up to so many branches away.
template <class Test>
bool is_near(const Layout& layout, BusIndex bus, int hops, const Test& is_such) {
  const auto is_nearer = [&](BusIndex neighbour) { return is_near(layout, neighbour, hops - 1, is_such); };
  return std::ranges::any_of(layout.channels_touching[bus], is_such) ||
         (hops > 0 && std::ranges::any_of(layout.neighbours_of[bus], is_nearer));
}

}  // namespace

InjectionTest::InjectionTest(const Layout& layout, const InjectionModel& model, double model_error,
                             Team& team)
    : layout_(layout),
      model_(model),
      model_error_(model_error),
      team_(team),
      bend_fit_(layout, model, model_error) {}

std::optional<InjectionTest::Excess> InjectionTest::examine(const Evidence& evidence,
                                                            const Selection& selection, BusIndex bus) const {
  const Complex voltage = evidence.solution.voltages_pu[bus];
  if (std::norm(voltage) < square(live_voltage_min_pu)) return std::nullopt;
  const Balance balance = balance_at(layout_, {evidence.problem, evidence.solution, evidence.solver},
                                     selection, model_error_, bus);
  if (!balance.is_whole) return std::nullopt;
  const InjectionModel::Bus& limits = model_.buses[bus];
  const auto beyond = [&](Complex value, Complex extra) {
    return value - grid::InjectionRange{limits.range.least_pu - balance.sum.allowance_pu - extra,
                                        limits.range.most_pu + balance.sum.allowance_pu + extra}
                       .nearest_to(value);
  };
  Excess excess{bus, beyond(balance.sum.injection_pu, {})};
  if (excess.beyond_pu == Complex{}) return std::nullopt;
  excess.like_a_fault = std::norm(voltage) < square(fault_voltage_max_pu) && excess.beyond_pu.imag() < 0;
  const auto fits = [&](const Balance::Part& rest) {
    return beyond(rest.injection_pu, {0, balance.sum.tap_pu}) == Complex{};
  };
  excess.excusable =
      !limits.is_firm || balance.unmetered.size() > Balance::unmetered_max || balance.fits_after_trips(fits);
  return excess;
}

// The case's loads may be nothing like today's. Where signed stations read whole injections, they tell, and
// no forgery can sway them. Failing those, it is taken to be so if the excesses are all over the grid.
bool InjectionTest::limits_are_unfit(const solver::Solution& solution) const {
  const auto is_signed = [&](ChannelIndex channel) {
    return layout_.meters[channel].is_signed && solution.used[channel] != 0;
  };
  const auto is_read = [&](const grid::BranchEnd& end) {
    return std::ranges::any_of(layout_.currents_on[end.branch], is_signed);
  };
  const auto is_witness = [&](BusIndex bus) {
    return std::ranges::all_of(layout_.topology.ends_at(bus), is_read);
  };
  // Once there are enough to outnumber the excesses, more change nothing.
  const double enough =
      std::max<double>(witnesses_min, static_cast<double>(excesses_.size()) / unfit_share + 1);
  std::ptrdiff_t witnesses = 0;
  for (auto bus = model_.signed_firm_buses.begin();
       bus != model_.signed_firm_buses.end() && witnesses < enough; ++bus)
    witnesses += is_witness(*bus) ? 1 : 0;
  const bool by_signed = witnesses >= witnesses_min;
  const auto beyond = std::ranges::count_if(excesses_, [&](const Excess& excess) {
    return model_.buses[excess.bus].is_firm && (!by_signed || is_witness(excess.bus));
  });
  return beyond > unfit_share * (by_signed ? witnesses : model_.firm_rows);
}

std::vector<std::int32_t> InjectionTest::group_excesses() const {
  grid::DisjointSets groups(excesses_.size());
  std::vector<std::int32_t> nearest(layout_.bus_count, -1);
  std::vector<BusIndex> reached;
  for (const Excess& excess : excesses_) {
    nearest[excess.bus] = static_cast<std::int32_t>(reached.size());
    reached.push_back(excess.bus);
  }
  std::size_t next = 0;
  for (int hop = 0; hop < group_hops; ++hop) {
    for (const std::size_t ring_end = reached.size(); next < ring_end; ++next) {
      for (const BusIndex neighbour : layout_.neighbours_of[reached[next]]) {
        if (nearest[neighbour] < 0) {
          nearest[neighbour] = nearest[reached[next]];
          reached.push_back(neighbour);
        }
        groups.join(nearest[neighbour], nearest[reached[next]]);
      }
    }
  }
  return groups.labels();
}

// Returns the buses that it marked.
std::vector<BusIndex> InjectionTest::mark_bends() {
  struct Tally {
    int inexcusable = 0;
    int beside_liars = 0;
    Complex net_pu;
    double gross_pu = 0;
  };
  const std::vector<std::int32_t> groups = group_excesses();
  std::vector<Tally> tallies(excesses_.size());
  for (std::size_t index = 0; index < excesses_.size(); ++index) {
    Tally& tally = tallies[groups[index]];
    // On any real day some loads are a little past their limits, and a few of those are neighbours.
    const double slight_pu = std::min(small_flow_pu, model_.radii_pu[excesses_[index].bus]);
    tally.inexcusable +=
        !excesses_[index].excusable && size_of(excesses_[index].beyond_pu) > slight_pu ? 1 : 0;
    tally.beside_liars += excesses_[index].beside_liars ? 1 : 0;
    tally.net_pu += excesses_[index].beyond_pu;
    tally.gross_pu += std::sqrt(std::norm(excesses_[index].beyond_pu));
  }
  std::vector<BusIndex> buses;
  for (std::size_t index = 0; index < excesses_.size(); ++index) {
    const Tally& tally = tallies[groups[index]];
    // Liars that are out already have taken their side of the balance with them.
    const bool balances = std::norm(tally.net_pu) <= square(net_share_max * tally.gross_pu);
    if ((balances ? tally.inexcusable : tally.beside_liars) < bend_excesses_min) continue;
    excesses_[index].in_bend = true;
    buses.push_back(excesses_[index].bus);
  }
  return buses;
}

void InjectionTest::blame(std::span<const Bent> verdicts, const solver::Solution& solution,
                          Selection& selection) const {
  const auto is_sorted = [&](ChannelIndex channel) {
    return selection.reason(channel) == Reason::contradicts_neighbours;
  };
  const auto demote_at = [&](BusIndex bus, Standing standing) {
    bool seen = false;
    for (const ChannelIndex channel : layout_.channels_touching[bus]) {
      if (solution.used[channel] == 0) continue;
      seen = true;
      const Meter& meter = layout_.meters[channel];
      if (meter.is_signed || selection.standing(channel) >= standing) continue;
      // The neighbour test has already sorted some stations' channels, and kept those that fit. What it has
      // left beside them is a forgery's rim, where stations tell the truth of the buses outside.
      if (!is_sorted(channel)) {
        const bool at_rim = is_near(layout_, bus, liars_hops, is_sorted);
        selection.demote_station(meter.station, at_rim ? Standing::flagged : standing,
                                 Reason::impossible_injection);
      }
      selection.demote(channel, standing, Reason::impossible_injection);
    }
    return seen;
  };
  for (BusIndex bus = 0; bus < layout_.bus_count; ++bus) {
    if (verdicts[bus] == Bent::no) continue;
    const bool bent = verdicts[bus] == Bent::surely;
    // Zero injections carry a bend to buses that no station sees, and may magnify it.
    if (demote_at(bus, bent ? Standing::excluded : Standing::flagged) || !bent) continue;
    for (const BusIndex neighbour : layout_.neighbours_of[bus]) demote_at(neighbour, Standing::flagged);
  }
}

// An excess by itself is a load that has outgrown its limit. Beside liars it is likelier the edge of their
// lie.
// Those of a bend that was `traced` are left to the fit, as half of them are at the honest buses outside.
void InjectionTest::flag_beside_liars(bool traced, Selection& selection) const {
  for (const Excess& excess : excesses_) {
    if (!excess.beside_liars || (traced && excess.in_bend)) continue;
    for (const ChannelIndex channel : layout_.channels_touching[excess.bus]) {
      const Meter& meter = layout_.meters[channel];
      if (!meter.is_signed)
        selection.demote_station(meter.station, Standing::flagged, Reason::impossible_injection);
    }
  }
}

void InjectionTest::find_excesses(const Evidence& evidence, const Selection& selection, int first_row,
                                  int last_row) {
  std::vector<Excess> excesses;
  gather(team_, last_row - first_row, 128, excesses, [&](int index, std::vector<Excess>& found) {
    const InjectionModel::Row& row = model_.rows[first_row + index];
    solver::fetch_ahead(&row, 1);
    solver::fetch_ahead(model_.terms.data() + row.first_term, row.last_term - row.first_term);
    const Complex injection = model_.injection_at(first_row + index, evidence.solution.voltages_pu);
    // Written so that NaN, from a bus with no value, passes.
    if (!(std::norm(injection - row.range.nearest_to(injection)) > square(excess_min_pu))) return;
    if (const auto excess = examine(evidence, selection, row.bus)) found.push_back(*excess);
  });
  excesses_.insert(excesses_.end(), excesses.begin(), excesses.end());
}

bool InjectionTest::exclude_liars(const Evidence& evidence, Selection& selection) {
  excesses_.clear();
  named_.clear();
  find_excesses(evidence, selection, 0, model_.firm_rows);
  limits_fit_ = true;
  if (std::ranges::all_of(excesses_, &Excess::excusable)) return false;
  limits_fit_ = !limits_are_unfit(evidence.solution);
  if (!limits_fit_) {
    // A case that is no solved power flow may have loads that were never meant.
    if (!layout_.usual_voltages_pu.empty() || !layout_.model->limits.empty()) name_buses();
    return false;
  }
  find_excesses(evidence, selection, model_.firm_rows, static_cast<int>(model_.rows.size()));
  // A moved tap or an unmetered trip also gets a reading or two accused, and leaves an excess beside them.
  const bool lies_are_widespread = selection.are_lies_widespread();
  const auto is_accused = [&](ChannelIndex channel) { return selection.is_accused(channel); };
  for (Excess& excess : excesses_) {
    excess.beside_liars = lies_are_widespread && !excess.excusable && !excess.like_a_fault &&
                          is_near(layout_, excess.bus, liars_hops, is_accused);
  }
  const std::vector<BusIndex> absurd = mark_bends();
  name_buses();
  const int changes = selection.changes();
  if (!absurd.empty()) {
    const BendFit::Evidence bent{evidence.problem, evidence.solution, evidence.signed_state, selection};
    blame(trace_bend(layout_, bend_fit_, bent, absurd), evidence.solution, selection);
  }
  const bool traced = selection.changes() != changes;
  flag_beside_liars(traced, selection);
  return traced;
}

void InjectionTest::name_buses() {
  for (const Excess& excess : excesses_) {
    if (!excess.excusable && !excess.like_a_fault && !excess.in_bend && named_.size() < buses_named_max)
      named_.push_back(excess.bus);
  }
}

void InjectionTest::append_findings(std::vector<Finding>& findings) const {
  for (const BusIndex bus : named_)
    findings.push_back({Subject::zero_injection, bus, Verdict::flagged, Reason::impossible_injection});
}

void InjectionTest::take_findings(std::span<const Finding> findings) {
  named_.clear();
  for (const auto& [subject, bus, verdict, reason] : findings) {
    if (subject == Subject::zero_injection && reason == Reason::impossible_injection && bus >= 0 &&
        bus < layout_.bus_count)
      named_.push_back(bus);
  }
}

}  // namespace meridian::estimation
