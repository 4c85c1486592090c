#pragma once

#include <set>

#include "estimation/injections/balance.hpp"
#include "estimation/limits.hpp"
#include "estimation/readings.hpp"
#include "estimation/selection.hpp"
#include "solver/solver.hpp"

namespace meridian::estimation {

constexpr double light_load = 0.3;           // Of the case's. A flow may be so small with nothing wrong.
constexpr double checked_redundancy = 0.05;  // Other rows say next to nothing of one that has less.

enum class Flow : std::uint8_t {
  unmeasured,
  like_open,  // Nothing, or only the charging current of a line that is open at its far end.
  unclear,    // Of about that size, with no voltage beside it to tell by the angle.
  flowing
};

// What the currents in use say of a branch.
Flow flow_on(const Layout& layout, const Selection& selection, std::span<const Complex> values_pu,
             BranchIndex branch);

// Compares a current only with its branch's charging, by its station's voltages.
Flow flow_by_angle(const Layout& layout, const Selection& selection, std::span<const Complex> values_pu,
                   ChannelIndex channel);

// What one current says, which is in use.
inline Flow flow_at(const Layout& layout, const Selection& selection, std::span<const Complex> values_pu,
                    ChannelIndex channel) {
  const Complex current = values_pu[channel];
  if (std::norm(current) > layout.idle_limits[channel]) return Flow::flowing;
  const IdleModel& idle = layout.idle_models[channel];
  if (idle.score_from_nothing(current) <= alarm_score) return Flow::like_open;
  return flow_by_angle(layout, selection, values_pu, channel);
}

// A current on the branch that no test has named reads this way.
bool is_witnessed(const Layout& layout, const Selection& selection, std::span<const Complex> values_pu,
                  BranchIndex branch, Flow flow);

// Against the model, and unannounced.
inline bool has_opened(const Selection& selection, BranchIndex branch) {
  return selection.branch(branch) == BranchState::open && !selection.is_said_open(branch);
}

// Another than `branch`, at a bus that is no more than so many branches from this one.
bool has_another_opened_near(const Layout& layout, const Selection& selection, BusIndex bus,
                             BranchIndex branch, int hops = 3);

// It is measured, and yet nothing shows it closed.
constexpr bool may_be_open(Flow flow) { return flow == Flow::like_open || flow == Flow::unclear; }

// The current is twice as far from an open line's as noise can take it.
inline bool clearly_flows(const Layout& layout, ChannelIndex channel, Complex current, Complex voltage) {
  const IdleModel& idle = layout.idle_models[channel];
  return std::min(idle.score_from_nothing(current), idle.score_from_charging(current, voltage)) >
         4 * alarm_score;
}

// For a branch that reads like an open one: a measured end doesn't even feed its charging.
bool lacks_charging(const Layout& layout, const Selection& selection, std::span<const Complex> values_pu,
                    BranchIndex branch);

// By bus: it leads to no load or generator, and has no voltage channel. No reading would change if it were
// cut off.
Flags empty_stubs(const Layout& layout);

// Branches open together, as when an island parts. Where a bus has lost one, and is seen only across others
// that read as if open, its value would be a guess that those are closed and idle. This puts them in doubt.
// Where several have opened within a few branches, it does the same for the buses next to those.
void doubt_idle_branches_beside_open(const Layout& layout, std::span<const Complex> values_pu,
                                     Selection& selection);

// The branches with no meter without which a zero injection that was left out would balance, as far as the
// voltages round it are known. No solve depends on this, as such a branch is in no other equation.
std::set<BranchIndex> unmetered_suspects(const Layout& layout, const Selection& selection,
                                         std::span<const Complex> voltages_pu);

// How far a current is from what the channel at the branch's other end implies, as a score. This doesn't
// depend on the series impedance or the tap, so it tells a bad sensor from a bad model. `power` is the score
// that an error of 100% would get. Both are 0 if there is nothing to compare with.
struct EndsComparison {
  double score = 0;
  double power = 0;
};
EndsComparison compare_ends(const Layout& layout, const Selection& selection,
                            std::span<const Complex> values_pu, ChannelIndex current);

// Those of these breakers whose bits are unknown.
std::vector<grid::BreakerIndex> silent_among(std::span<const grid::BreakerIndex> breakers,
                                             std::span<const BreakerReading> bits);

class LostFlows;

// Reads branch states from breaker bits and currents. A bit is unknown while its station's frame is unusable.
//
// A remembered state would be a guess, and a forgotten one would bring the model's back. So what is
// remembered is doubt: a breaker that last differed from the model leaves its branch in doubt while its
// station is silent, unless a current settles it.
class BranchReader {
 public:
  using Bits = std::span<const BreakerReading>;  // By breaker.

  explicit BranchReader(const Layout& layout);

  // `silent` are the breakers that are silent now, and last differed from the model. This leaves alone the
  // branches that `selection` already has other than as modelled.
  void read(Bits bits, std::span<const grid::BreakerIndex> silent, std::span<const Complex> values_pu,
            Selection& selection) const;
  // Likewise for the rest of what is remembered, or may have been forgotten. Unsigned data has a say in that,
  // so it is not for the signed solve.
  void doubt_unheard(Bits bits, const Remembered& remembered, std::span<const Complex> values_pu,
                     Selection& selection) const;

  // Before the first solve. decide() won't leave a branch open on the word of accused currents alone,
  // whatever that solve shows, and would then need another.
  void doubt_if_opened_by_liars(Bits bits, Selection& selection) const;
  // After the tests. Gives each branch that isn't as modelled the state of verdict_on(). True if that changes
  // any. `silent` is as for read(). The voltage of a bus that `may_have_split` need not be that of a branch's
  // end there.
  bool decide(Bits bits, std::span<const grid::BreakerIndex> silent, std::span<const Complex> values_pu,
              const LostFlows& lost_flows, const Solved& solved,
              const std::function<bool(BusIndex)>& may_have_split, Selection& selection) const;

  // Names the bits that differ from the model, or may, and turns the finding of a remembered branch that has
  // no meter from flagged to excluded. BranchMemory goes by these.
  void append_findings(Bits bits, const Remembered& remembered, const Selection& selection,
                       std::vector<Finding>& findings) const;

 private:
  struct Ends {
    bool open = false;
    std::array<bool, 2> closed{};
  };
  [[nodiscard]] Ends ends_of(Bits bits, BranchIndex branch) const;

  const Layout& layout_;
  Lists breakers_on_;  // By branch.
};

}  // namespace meridian::estimation
