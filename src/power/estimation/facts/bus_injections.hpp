#pragma once

#include "estimation/injections/balance.hpp"
#include "estimation/injections/injection_model.hpp"

namespace meridian::estimation {

// What a solution has each bus inject, from one sweep. The rules on short circuits, trips
// and quarrels all read this table.
class BusInjections {
 public:
  using Narrow = std::complex<float>;
  struct Entry {
    Narrow current_pu;    // Into its branches whose flows are known.
    Narrow injection_pu;  // As InjectionModel has them, from that and its shunt. NaN or 0 if it has no value.
    std::uint32_t gaps =
        0;  // Tells apart the sets of branches whose flows aren't known. 0 if there are none.
  };
  static constexpr double listed_excess_pu = 0.49;

  BusInjections(const Layout& layout, const InjectionModel& model, Team& team);

  // Does nothing if the branches stand as last time, unless forget() came in between.
  void update(const solver::Solution& solution, const Selection& selection);
  void forget() { switched_.reset(); }  // There is a new solution.

  [[nodiscard]] const Entry& operator[](BusIndex bus) const { return entries_[bus]; }
  // The buses with no gaps that are over `listed_excess_pu` past their limits.
  [[nodiscard]] std::span<const BusIndex> in_excess() const { return in_excess_; }

 private:
  // One end of a branch: I = mutual·(V_far - V) + shunt·V. Nothing cancels in that form, so single precision
  // will do.
  struct Leg {
    BranchIndex branch;
    NodeIndex node, far_node;
    BusIndex bus;
    Narrow mutual, shunt;
  };
  struct Bus {
    std::int32_t last_leg;  // One past it.
    Narrow shunt_pu, least_pu, most_pu;
  };

  void sum_currents(BusIndex begin, BusIndex end, std::span<const Complex> voltages_pu,
                    const Selection& selection);

  Team& team_;
  Stream<Leg> legs_;
  Stream<Bus> buses_;
  Stream<Entry> entries_;
  Flags is_in_excess_;
  std::vector<BusIndex> in_excess_;
  std::optional<std::vector<std::pair<BranchIndex, BranchState>>> switched_;
};

}  // namespace meridian::estimation
