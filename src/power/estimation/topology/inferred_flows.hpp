#pragma once

#include <optional>

#include "base/time.hpp"
#include "estimation/injections/balance.hpp"
#include "estimation/injections/injection_model.hpp"
#include "estimation/selection.hpp"
#include "solver/solver.hpp"

namespace meridian::estimation {

// Finds the trips of branches with no meter, at zero injections that no other row checks.
//
// Such a zero injection gives a bus its value whatever has happened, and leaves no residual. Only the flows
// that it implies can tell: one has come to nothing, or one is more than the bus beyond could take.
class InferredFlows {
 public:
  InferredFlows(const Layout& layout, const InjectionModel& injections);

  // Puts those branches in doubt. Solve again if that changes the selection.
  void doubt(Instant time, const Solved& solved, Selection& selection);
  // Keeps what the last `doubt` saw. Only for a timestamp later than all before it.
  void remember(Instant time);
  void take_over_from(const InferredFlows& other);

 private:
  struct Sum {
    double size_pu, sigma_pu;
  };
  struct Memory {
    void follow(const Sum& sum, double share);
    void average(Complex power_pu, double usual_squared);
    [[nodiscard]] bool was_clear_of_noise(double usual_squared, double variance) const;

    bool lost = false;
    bool lost_by_sum = false;
    double lately_pu = 0;  // The mean of what the meters beside it left for it.
    // Of the power that the solves gave it, where there was no such sum.
    Complex mean_pu, last_pu;
    double scatter_squared = 0;
    double samples = 0;
    bool carried = false;
  };
  // An unmetered branch's end at a zero injection.
  struct Leg {
    RowIndex row;
    BusIndex bus;
    grid::BranchEnd end;
    double vanished_squared;  // The case's flow has gone if |I|² is below this. 0 if the case is no guide.
    double usual_squared;     // The case's.
    Memory memory;
  };

  [[nodiscard]] Complex current_into(const grid::BranchEnd& end, const Solved& solved) const;
  [[nodiscard]] double variance_into(const grid::BranchEnd& end, const Solved& solved) const;
  [[nodiscard]] std::optional<Sum> left_by_meters(const Leg& leg, const Solved& solved) const;
  [[nodiscard]] bool has_vanished(const Leg& leg, const Solved& solved, const Selection& selection) const;
  bool has_fallen(std::size_t index, Instant time, const Solved& solved);
  [[nodiscard]] bool hangs_loose(BusIndex bus, const Solved& solved, const Selection& selection) const;
  void doubt_at_partings(const Solved& solved, Selection& selection) const;
  void doubt_if_overfed(const Leg& leg, const Solved& solved, Selection& selection) const;

  const Layout& layout_;
  const InjectionModel& injections_;
  std::vector<Leg> legs_;
  std::vector<std::pair<std::size_t, Memory>> seen_;  // By the last `doubt`, with their places in legs_.
  Instant last_ = Instant::min();
};

}  // namespace meridian::estimation
