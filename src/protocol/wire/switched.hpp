#pragma once

// An estimate's rows are always the model's buses. This is what it adds about the switching state that it was
// solved with. It carries that state whole, so reading it never takes another record.

#include <functional>

#include "estimation/state.hpp"
#include "grid/arrangement.hpp"
#include "wire/bus_columns.hpp"

namespace meridian::wire {

// A part that has split from one of the model's buses. Both go by number.
struct BusSection {
  std::int32_t number = 0;
  std::int32_t bus = 0;
  estimation::BusStatus status{};
  float magnitude_pu = 0, angle_deg = 0, sigma_pu = 0, bound_pu = 0;  // NaN for none.
  MERIDIAN_FIELDS(number, bus, status, magnitude_pu, angle_deg, sigma_pu, bound_pu)
  // Floats would spoil the flow on a branch of under 0.0001 pu, and released readers allow no more fields. So
  // the two low bytes of the sigma hold what rounding took off the voltage. Not so before revision 6.
  bool sigma_holds_rests = true;

  static BusSection of(std::int32_t number, std::int32_t bus, const estimation::BusState& state);
  [[nodiscard]] double whole_magnitude_pu() const;
  [[nodiscard]] double whole_angle_deg() const;
  [[nodiscard]] estimation::BusState state() const;
};

// A branch's end that is at another bus or section than in the model.
struct MovedEnd {
  grid::BranchIndex branch = 0;
  grid::End end{};
  std::int32_t number = 0;
  MERIDIAN_FIELDS(branch, end, number)
};

struct Switched {
  Bytes code;  // Of a grid::SwitchingState: the positions that the cell sees.
  std::vector<BusSection> sections;
  std::vector<MovedEnd> moved_ends;
  std::uint64_t unused = 0;  // Releases 0.4 and 0.5 ordered their switching states by it.
  MERIDIAN_FIELDS(code, sections, moved_ends, unused)
  // A bus is rounded to suit the branches that the model gives it. If a shorter one has moved to it, it is
  // also sent among the sections, under its own number. Decoding puts such entries here.
  std::vector<BusSection> finer_buses;

  // Gives those buses their finer voltages. `number_at` gives a row's bus number.
  void refine(BusColumns& buses, const std::function<std::int32_t(std::size_t)>& number_at) const;
  [[nodiscard]] grid::SwitchingState state() const { return grid::SwitchingState::from_code(code); }
  // What that makes of a model or a cell's. Null if it has no positions.
  [[nodiscard]] grid::ArrangementPtr arrangement_of(const grid::Model& model, bool is_exact = false) const;
  void add(const Switched& of_other_cell);
  // The number of the bus or section that a branch's end is at, if that isn't the model's.
  [[nodiscard]] std::optional<std::int32_t> moved_to(grid::BranchIndex branch, grid::End end) const;
};

// For a state that was solved on `model`, which may be a cell's.
Switched describe_switched(const grid::Model& model, const grid::SwitchingState& switching,
                           const grid::Arrangement& arrangement, const estimation::State& state);

// Readers that know only the model and the findings, as released ones do, must get no wrong flow. So this
// names each branch that the operator has switched, and as in doubt each whose flow doesn't follow from the
// model's buses: see estimation::restates_switching. It also refers inner voltages to the model's buses.
void restate_for_model(const grid::Model& model, const grid::Arrangement& arrangement,
                       estimation::State& state);
inline bool needs_restating(const grid::Arrangement& arrangement) {
  return !arrangement.switched.empty() || arrangement.key != Digest{};
}

// A split that nobody has reported leaves its bus's neighbours a little off, which across a stiff branch is a
// wrong flow. Only a meter rules that out, but earlier releases' readers trust a flow that has none. So in a
// model with switches, this adds `no frame` for each such branch, by the whole model's rows. Later readers
// drop those.
void name_unmetered_flows(const grid::Model& model, const estimation::State& state,
                          std::vector<estimation::Finding>& findings);

// Whether a finding says no more than the switching state does, and so is no disagreement with it.
bool follows_from(const grid::Arrangement& arrangement, const estimation::Finding& finding);
std::optional<grid::Report> report_on(const grid::Arrangement& arrangement, grid::BranchIndex branch);
std::int32_t number_of(const grid::Model& model, const grid::Arrangement& arrangement,
                       grid::BusIndex bus_or_section);

}  // namespace meridian::wire
