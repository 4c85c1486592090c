#pragma once

#include "base/team.hpp"
#include "base/time.hpp"
#include "estimation/facts/bus_injections.hpp"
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
  // `spurs` are spur_widths(). The caller keeps `solved_injections` up to date.
  FaultDraws(const Layout& layout, const InjectionModel& injections, const BusInjections& solved_injections,
             std::span<const std::int32_t> spurs, double model_error, Team& team);

  // The lines near such a step on which a bus's value hangs. Without `limits_fit`, the case's loads are
  // nothing like today's.
  std::vector<BranchIndex> find(Instant time, const Solved& solved, const Selection& selection,
                                bool limits_fit);
  // Takes those lines out of the solve.
  void doubt(std::span<const BranchIndex> lines, Selection& selection) const;
  // Keeps what the last `find` saw. Only for a timestamp later than all before it.
  void remember(Instant time);
  void take_over_from(const FaultDraws& other);

 private:
  struct Memory {
    std::complex<float> usual_pu{NAN, NAN};  // Until the bus has been seen steady, its limits stand in.
    float error_pu = 0;                      // Of that.
    float unrest_pu = 0;  // How far it has lately been from that on average, as in a swing.
    std::uint32_t gaps = 0;
    float stepped_s = 0;  // For how long it has been seen away from the usual.
    Instant seen = Instant::min();
    std::complex<float> last_pu{NAN, NAN};  // When it was last near the usual.
    float awaited_s = 0;  // Since it was last seen away, if only slow stations' frames have been lacking.

    [[nodiscard]] bool has_usual() const { return !std::isnan(usual_pu.real()); }
  };

  [[nodiscard]] grid::InjectionRange limits_of(BusIndex bus, const Solved& solved,
                                               const Selection& selection) const;
  void recall(BusIndex bus, std::uint32_t gaps, Memory& memory) const;
  [[nodiscard]] grid::InjectionRange usual_of(BusIndex bus, const Memory& memory, const Solved& solved,
                                              const Selection& selection) const;
  [[nodiscard]] bool is_put_down_to_trips(BusIndex bus, const Solved& solved,
                                          const Selection& selection) const;
  [[nodiscard]] bool awaits_slow_station(BusIndex bus, const Selection& selection) const;
  bool has_stepped(BusIndex bus, const Solved& solved, const Selection& selection);
  [[nodiscard]] std::vector<BusIndex> exposed_to(std::vector<BusIndex> buses,
                                                 const Selection& selection) const;

  const Layout& layout_;
  const InjectionModel& injections_;
  const BusInjections& solved_injections_;
  std::span<const std::int32_t> spurs_;
  double model_error_;
  Team& team_;
  Stream<Memory> memories_;  // By bus.
  Stream<Memory> seen_;      // What the last `find` would make of those.
  bool limits_fit_ = true;
  Instant time_ = Instant::min();
};

}  // namespace meridian::estimation
