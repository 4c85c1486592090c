#pragma once

#include "base/team.hpp"
#include "base/time.hpp"
#include "estimation/injections/balance.hpp"
#include "estimation/injections/injection_model.hpp"

namespace meridian::estimation {

// Finds the short circuits on lines that only one end or a zero injection shows.
//
// The solve carries a value across such a line as if it were sound, and no residual objects. But what the
// fault draws then seems to vanish at the bus beyond. So this remembers each bus's injection, beginning with
// its limits, and looks for a step of a fault's size.
class FaultDraws {
 public:
  // `spurs` are spur_widths().
  FaultDraws(const Layout& layout, const InjectionModel& injections, std::span<const std::int32_t> spurs,
             double model_error, Team& team);

  // The lines near such a step on which a bus's value hangs. Without `limits_fit`, the case's loads are
  // nothing like today's.
  std::vector<BranchIndex> find(Instant time, const Solved& solved, const Selection& selection,
                                bool limits_fit);
  // Takes those lines out of the solve.
  void doubt(std::span<const BranchIndex> lines, Selection& selection) const;
  // Keeps what the last `find` saw. Only for a timestamp later than all before it.
  void remember(Instant time);

 private:
  struct Injection {
    Complex known_pu;
    std::int64_t gaps = 0;  // Tells apart the sets of branches whose flows aren't known. 0 if there are none.
  };
  struct Memory {
    std::optional<Complex> usual_pu;  // Until the bus has been seen steady, its limits stand in.
    double error_pu = 0;              // Of that.
    double unrest_pu = 0;             // How far it has lately been from that on average, as in a swing.
    std::int64_t gaps = 0;
    Instant seen = Instant::min();
    double stepped_s = 0;  // For how long it has been seen away from the usual.
  };

  [[nodiscard]] Injection injection_at(BusIndex bus, const Solved& solved, const Selection& selection) const;
  [[nodiscard]] grid::InjectionRange limits_of(BusIndex bus, const Solved& solved,
                                               const Selection& selection) const;
  [[nodiscard]] Memory recall(BusIndex bus, std::int64_t gaps) const;
  [[nodiscard]] grid::InjectionRange usual_of(BusIndex bus, const Memory& memory, const Solved& solved,
                                              const Selection& selection) const;
  [[nodiscard]] bool is_put_down_to_trips(BusIndex bus, const Solved& solved,
                                          const Selection& selection) const;
  bool has_stepped(BusIndex bus, const Solved& solved, const Selection& selection);
  [[nodiscard]] std::vector<BusIndex> exposed_to(std::vector<BusIndex> buses,
                                                 const Selection& selection) const;

  const Layout& layout_;
  const InjectionModel& injections_;
  std::span<const std::int32_t> spurs_;
  double model_error_;
  Team& team_;
  std::vector<Memory> memories_;  // By bus.
  std::vector<Memory> seen_;      // What the last `find` would make of those.
  bool limits_fit_ = true;
  Instant time_ = Instant::min();
};

}  // namespace meridian::estimation
