#pragma once

// Holds one estimate against the simulated truth.

#include "client/record.hpp"
#include "estimation/layout.hpp"
#include "rig/ledger.hpp"
#include "simulation/world/unshown_buses.hpp"
#include "simulation/world/world.hpp"
#include "solver/observability.hpp"
#include "solver/solver.hpp"

namespace meridian::bench {

constexpr std::size_t status_count = 5;

// A bus is wrong if it is further from the truth than both of these.
constexpr double wrong_pu = 0.01;
constexpr double wrong_sigmas = 6;
constexpr double wrong_flow_pu = 0.05;  // In the place of the first, for a flow.

// From best to worst.
enum class Use : std::uint8_t { used, flagged, excluded, missing };

// An estimate, whether it came from a gateway or from an estimator in this process.
struct Answer {
  Digest model_hash{};
  std::vector<estimation::BusState> buses;
  grid::SwitchingState switching;
  std::map<std::int32_t, estimation::BusState> sections;  // By number.
  std::map<grid::BranchIndex, wire::TapSetting> taps;     // Empty if they are taken as modelled.
  std::vector<wire::NamedFinding> findings;
  std::vector<wire::LoneCopiesRecord> lone_copies;
  std::vector<Use> channels;
  std::set<std::string> accused;  // Concentrators.
  int other_findings = 0;         // Of breakers, branches and zero injections.

  Answer(const wire::Delivery& delivery, const grid::Model& model);
  Answer(const estimation::State& state, const grid::Model& model);
};

// Counts for one slot, or their sums over many.
struct Grade {
  std::int64_t slots = 0;
  std::int64_t unusable_slots = 0;

  std::array<std::int64_t, status_count> buses{};  // By status, like the next two.
  std::array<std::int64_t, status_count> wrong{};
  std::array<double, status_count> worst_error_pu{};
  std::int64_t outside_bound = 0;
  std::int64_t beyond_six_sigmas = 0;
  double squared_sigmas = 0;  // Summed over the buses with values.
  double worst_sigmas = 0;

  std::int64_t determined = 0;  // Buses that the honest, punctual channels determine,
  std::int64_t lost = 0;        // those of them that have no value,
  std::int64_t unshown = 0;     // those that no honest reading shows to be connected,
  // and the others that are contested far from what bad readings would move. Counted only in a slot with
  // enough contested buses to be unusable.
  std::int64_t needlessly_contested = 0;
  std::int64_t unshown_contested = 0;
  std::int64_t wrong_unannounced = 0;  // Unchecked, wrong, and with no channel named within two branches.

  std::int64_t frames_due = 0;    // By t + W, if the simulator had kept its schedule,
  std::int64_t frames_tardy = 0;  // and those of them that it sent later, or never.

  std::int64_t honest = 0;          // Channels that were honest, sound and on time,
  std::int64_t honest_missing = 0;  // and what became of those that weren't plainly used.
  std::int64_t honest_excluded = 0;
  std::int64_t honest_flagged = 0;
  std::int64_t distant = 0;        // Honest channels over two branches from any forged or faulty station,
  std::int64_t distant_named = 0;  // and those of them that were excluded or flagged.
  std::int64_t bad = 0;            // Channels that were on time, and forged or more than 3 sigmas off,
  std::int64_t bad_kept = 0;       // and those of them that were used without a flag.
  std::int64_t accusations = 0;    // Findings that name an owned concentrator.
  std::int64_t other_findings = 0;

  // Only of the estimates that a Recomputer has checked.
  std::int64_t recomputed = 0;            // Bus values,
  std::int64_t recomputed_differing = 0;  // and those of them that don't follow from the findings.
  double worst_gap_pu = 0;
  std::int64_t flows = 0;  // Of transformers whose taps move, under a trusted status.
  std::int64_t wrong_flows = 0;

  void add(const Grade& other);
  // The three ways in which one slot's estimate can be unusable.
  [[nodiscard]] bool lacks_measurements() const;
  [[nodiscard]] bool lacks_buses() const;
  [[nodiscard]] bool contests_too_much() const;
  [[nodiscard]] double tardy_share() const {
    return static_cast<double>(frames_tardy) / static_cast<double>(std::max<std::int64_t>(frames_due, 1));
  }
  // An estimate owes nothing to a frame that missed W, so a simulator that lags makes the job easier.
  [[nodiscard]] bool stations_lagged() const { return tardy_share() > 0.05; }
  [[nodiscard]] double unshown_share() const {
    return static_cast<double>(unshown) / static_cast<double>(std::max<std::int64_t>(determined, 1));
  }
  // A sentence on the buses left aside, which says if their share voids the run; and one on the samples.
  [[nodiscard]] std::string unshown_text(double share_max) const;
  [[nodiscard]] std::string recomputed_text() const;
  [[nodiscard]] std::int64_t valued() const { return buses[0] + buses[1] + buses[2] + buses[3]; }
};

// Only then is every bus promised to lie within six sigmas: a forger can move an unchecked one.
inline bool has_only_link_trouble(const simulation::World& world) {
  return std::ranges::all_of(world.plots(), [](const auto& plot) { return touches_links(plot->event.what); });
}

// One caller at a time.
class Grader {
 public:
  // Without a ledger, every frame counts as sent exactly when it was due.
  Grader(const grid::Model& model, Duration wait, const Ledger* ledger);

  // `on_time`, by station, takes the schedule's place where there is no ledger.
  Grade grade(const simulation::World& world, Slot slot, const Answer& answer,
              const solver::Flags& on_time = {});
  // Those with an honest, punctual channel that the estimate last graded names as missing.
  [[nodiscard]] const std::vector<grid::StationIndex>& stations_lacked() const { return lacked_; }

 private:
  Grade grade_as_wired(const simulation::World& world, const simulation::Moment& moment,
                       const Answer& answer);
  [[nodiscard]] std::uint8_t marks_of(const simulation::World& world, const simulation::Moment& moment,
                                      grid::StationIndex station);
  void grade_channels(const simulation::World& world, const simulation::Moment& moment, const Answer& answer,
                      Grade& grade);
  void count_distant(const simulation::World& world, const simulation::Moment& moment, const Answer& answer,
                     Grade& grade) const;
  [[nodiscard]] solver::Flags near_moved_buses(const simulation::World& world,
                                               const simulation::Moment& moment, const solver::Flags& open);
  const solver::Solution& solve_for_errors(const simulation::World& world, const simulation::Moment& moment,
                                           const solver::Flags& open, bool honest_only);
  [[nodiscard]] solver::Flags within_two_branches(solver::Flags buses) const;

  Duration wait_;
  const Ledger* ledger_;
  estimation::Layout layout_;
  solver::RowsPtr rows_;
  Team alone_{1};
  std::optional<solver::Solver> solver_;
  solver::Flags on_time_;
  std::vector<grid::StationIndex> lacked_;
  std::vector<std::uint8_t> marks_;  // By station.
  solver::Observability observability_;
  simulation::UnshownBuses unshown_;
  solver::Flags present_;
  simulation::Report sent_, sound_;
  // For the grid as it really is with these switches moved.
  simulation::Switches toggled_;
  std::unique_ptr<Grader> rewired_;
};

// Whether the station makes this frame, and has a link that would bring it within `wait`.
bool due_in_time(const simulation::World& world, grid::StationIndex station, Slot slot, Duration wait);

}  // namespace meridian::bench
