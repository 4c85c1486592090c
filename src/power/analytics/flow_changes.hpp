#pragma once

#include "analytics/places.hpp"
#include "analytics/step.hpp"

namespace meridian::analytics {

// How every flow differs between the two sides of a StepWindow, which must be filled.
class FlowChanges {
 public:
  using Flows = std::vector<std::pair<float, BranchIndex>>;  // In per unit, whichever way they go.

  FlowChanges(const Equipment& equipment, const StepWindow& window);

  [[nodiscard]] const Equipment& equipment() const { return equipment_; }
  [[nodiscard]] const StepWindow& window() const { return window_; }
  [[nodiscard]] const Places& places() const { return places_; }

  // NaN unless the flow is known for most of each side.
  [[nodiscard]] float at(const grid::BranchEnd& end) const {
    return (end.end == grid::End::from ? from_ : to_)[end.branch];
  }
  // Of what the bus's place injects.
  [[nodiscard]] float of_place(BusIndex bus) const { return by_place_[places_.of(bus)]; }
  [[nodiscard]] bool is_read(BranchIndex branch) const;
  [[nodiscard]] bool has_opened(BranchIndex branch) const;
  [[nodiscard]] bool is_in_a_mesh(BranchIndex branch) const;  // Others that aren't open join its ends too.
  // The branches that have come into doubt, or have closed, with their flow while closed. The largest first.
  [[nodiscard]] const Flows& upset() const { return upset_; }
  // Whether the flows have changed enough to carry so much power between these buses and the ends of those
  // switched branches. An unknown flow may have changed by any amount.
  [[nodiscard]] bool could_make_up_for(const Flows& switched, const std::vector<BusIndex>& buses,
                                       float power_pu) const;
  // By how much one bus's angle leapt ahead of another's at that tick. NaN if either is dark.
  [[nodiscard]] float leap_rad(BusIndex bus, BusIndex other, const Tick& onset) const;
  // By how much a bus's own angle leapt at that step, beyond the pace at which it had been turning.
  [[nodiscard]] float turn_rad(BusIndex bus, const Step& step) const;

  // The flow on a branch with no meter comes from the voltages at its ends, and steps whenever other readings
  // begin to give those. Only a real step also shows in a current nearby that is read all the while.
  struct Witnesses {
    bool any = false, any_signed = false;
  };
  [[nodiscard]] Witnesses witnesses(const std::vector<BusIndex>& buses, const Tick& onset,
                                    float least_pu) const;

 private:
  [[nodiscard]] Column changes_of(Column Tick::* column) const;

  const Equipment& equipment_;
  StepWindow window_;
  Column from_, to_;
  Places places_;
  Column by_place_;
  Flows upset_;
};

bool is_always(Ticks ticks, BranchIndex branch, std::uint8_t state);
// An estimate that lacks some stations can doubt any branch.
bool is_mostly(Ticks ticks, BranchIndex branch, std::uint8_t state);
Series flow_into(std::span<const grid::BranchEnd> ends, Ticks ticks);

}  // namespace meridian::analytics
