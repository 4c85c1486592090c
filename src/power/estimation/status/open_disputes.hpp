#pragma once

#include "estimation/readings.hpp"
#include "estimation/selection.hpp"
#include "estimation/status/neighbourhood.hpp"

namespace meridian::estimation {

// A signed channel that was in dispute passes every test once its opponents fall silent or break. So its
// dispute ends only by a test that it could have failed: one that is about as sharp as if every station were
// heard and sound. The errors tested for are its own, and those that its station or its neighbours in dispute
// share with it, as from a clock.
//
// A test that needs the whole grid costs two solves, and no new timestamp waits for it. The channel stays
// flagged, and if it passes, it is believed at this solver's next timestamp.
class OpenDisputes {
 public:
  OpenDisputes(const Layout& layout, double model_error, Team& team);
  ~OpenDisputes();

  // Flags as `quarantined` the disputed channels that have had no such test. It flags as `untested` each
  // unvouched station with a channel that hasn't. It is given the full solve, and changes no solve.
  void flag(Instant time, const Remembered& remembered, const solver::Problem& problem,
            const solver::Solution& solution, Selection& selection);
  // Makes the tests that the last flag() has put off, with the same arguments.
  void remember(Instant time, const Remembered& remembered, const solver::Problem& problem,
                const solver::Solution& solution);

 private:
  struct Trial;
  struct Evidence;
  using Trials = std::vector<Trial*>;
  struct Acquittal {
    ChannelIndex channel;
    Instant contradicted_at;  // It answers no later contradiction.

    bool operator==(const Acquittal&) const = default;
  };

  [[nodiscard]] Evidence evidence_of(const solver::Problem& problem, const solver::Solution& solution,
                                     const Selection& selection) const;
  [[nodiscard]] std::vector<Trial> trials_for(std::span<const ChannelIndex> disputed) const;
  void set_sharpest_variances(std::vector<Trial>& trials, const solver::Problem& problem) const;
  void try_all_nearby(std::vector<Trial>& trials, const Evidence& evidence);
  static void drop_needless(std::vector<Trial>& trials);
  void try_batches(std::vector<Trials> batches, const Evidence& evidence);
  void try_nearby(Trials trials, const Evidence& evidence, Neighbourhood& nearby) const;
  [[nodiscard]] std::vector<Neighbourhood::Reading> heard_in(const Neighbourhood& nearby,
                                                             const Evidence& evidence) const;
  void confirm_yardsticks(Trials& trials, Neighbourhood& nearby) const;
  void try_on_whole_grid(std::vector<Trial>& all, const Evidence& evidence);
  [[nodiscard]] FaultSize size_on_whole_grid(const Fault& fault, const solver::Problem& problem,
                                             const solver::Solution& solution,
                                             const solver::Solver& solver) const;

  const Layout& layout_;
  solver::Problem usual_;  // Every row, with the case's values.
  Team& team_;
  solver::Solver usual_solver_;  // It solves `usual_` once, before any attack can make that cost time.
  solver::Solver whole_solver_;
  const solver::Solution* usual_solution_ = nullptr;
  std::vector<Neighbourhood> neighbourhoods_;  // One for each thread.

  // The last flag()'s trials and what they went by, if it has put any off.
  std::vector<Trial> adjourned_;
  Selection adjourned_selection_;
  Instant latest_ = Instant::min();    // The last timestamp remembered.
  std::vector<Acquittal> acquittals_;  // By that one's readings.
};

// Another finding would hide these disputes. With one more for each, any estimate tells of all that stand.
void name_hidden_disputes(std::span<const ChannelIndex> disputed, const Selection& selection,
                          std::vector<Finding>& findings);

inline bool is_in_open_dispute(const Selection& selection, ChannelIndex channel) {
  return selection.standing(channel) == Standing::flagged &&
         (selection.reason(channel) == Reason::quarantined || selection.reason(channel) == Reason::untested);
}

}  // namespace meridian::estimation
