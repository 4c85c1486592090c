#pragma once

// What operators derive from a state. Each value carries the worse status of its inputs.

#include <map>
#include <set>
#include <unordered_map>

#include "client/record.hpp"
#include "grid/model.hpp"
#include "grid/topology.hpp"

namespace meridian::client {

// By branch, in the model's order: the power into its from end. NaN where either bus has no value, or a
// tap changer no setting.
struct FlowColumns {
  std::vector<std::uint8_t> status;  // A BusStatus, plus open_bit.
  std::vector<float> mw;
  std::vector<float> mvar;
  MERIDIAN_FIELDS(status, mw, mvar)
  std::vector<float> to_mw;  // Into its to end.
  // Where the estimate has the from and to ends. Its sections count on from the model's buses, and -1 is a
  // section of a cell that it lacks.
  std::vector<std::array<grid::BusIndex, 2>> ends;
  std::size_t section_count = 0;
  Bytes switching_code;  // The estimate's, which says what couplers join.
  // By a bus's position: its frequency as the estimate has it, if its area has one.
  std::function<std::optional<float>(grid::BusIndex)> hz_at;

  // The model or the estimate has the branch open. It then has no values: one end may still be charging it.
  static constexpr std::uint8_t open_bit = 0x80;
};

// A row for every bus of the model, from an estimate that has all the buses of its cells. Those of other
// cells have no value.
wire::BusColumns in_model_order(const Estimate& estimate, const grid::Model& model);

// Its `merged` and `said_joined` are the model's buses that switches join, by an estimate's switching code.
grid::Structure closed_couplers(const grid::Model& model, const Bytes& code);

// Each bus's island, as an estimate has the branches and their ends.
struct Islands {
  std::vector<std::int32_t> by_closed;  // Less those with no meter that the estimate suspects of being open.
  std::vector<std::int32_t> by_shown;   // By those whose flow is trusted, which takes a current in use.
  std::vector<std::int32_t>
      by_vouched;  // By those of them that the model has closed too, or that are anchored.
  std::function<std::optional<float>(grid::BusIndex)> hz_at;  // As in FlowColumns.

  // The best status that an angle between the two buses can have: unobservable if no closed branches join
  // them. Contested unless readings show a whole way between them, since the grid may have split unseen, and
  // then unobservable if their frequencies say that it has.
  // Unchecked if that way needs a branch that nothing vouches for.
  // A negative index stands for a bus that the model lacks.
  [[nodiscard]] estimation::BusStatus tie(grid::BusIndex one, grid::BusIndex other) const;
};

// `needed`, and enough other cells for their branches to join these buses as the whole model's do, and as its
// metered ones do.
std::set<CellId> with_cells_between(const grid::Model& model, std::span<const grid::BusIndex> buses,
                                    const std::set<CellId>& needed);

class FlowCalculator {
 public:
  explicit FlowCalculator(grid::ModelPtr model);

  // The estimate must be unfiltered, and of this model. A branch that it doubts is at best contested. One
  // that it has switched against the model is at best unchecked, unless signed data shows that state.
  // Any other is anchored only if a signed station reads its current, and checked if two stations do that no
  // one concentrator speaks for. With no current in use it is contested, as it may have tripped.
  [[nodiscard]] FlowColumns flows(const wire::Delivery& estimate) const;
  // The same, of any of the model's cells. A tie line's flow is from one cell's voltages at both its ends:
  // two cells' voltages differ by little, but the flow between them could be off by hundreds of MVA.
  [[nodiscard]] FlowColumns flows(const Estimate& estimate) const;

  // `cells` are the estimate's. Any branch of a cell that it lacks may be open, and so joins nothing.
  [[nodiscard]] Islands islands(const FlowColumns& flows, const std::vector<wire::NamedFinding>& findings,
                                std::span<const CellOutcome> cells = {}) const;

  using MovedEnds = std::array<std::optional<estimation::BusState>, 2>;  // Where each end is now.

  // The two steps of `flows`, for a few branches. One whose end has moved is in doubt unless it is in
  // `moved`.
  struct BranchStates {
    std::vector<bool> closed, doubted;
    std::vector<estimation::BusStatus> shown;  // How well the readings show that it is open or closed.
    std::vector<bool> is_signed_idle;  // It is open, and a signed current shows that it is open or idle.
  };

  [[nodiscard]] BranchStates branch_states(const std::vector<wire::NamedFinding>& findings,
                                           const std::map<grid::BranchIndex, MovedEnds>& moved = {},
                                           std::span<const wire::LoneCopiesRecord> lone_copies = {}) const;
  // Appends a row. `tap` is null unless the estimate has a setting for the branch.
  void add_flow(grid::BranchIndex index, const BranchStates& states, const estimation::BusState& from,
                const estimation::BusState& to, const wire::TapSetting* tap, FlowColumns& flows) const;

  // `buses` has all the model's, and is read only for an end that is at no section.
  [[nodiscard]] std::map<grid::BranchIndex, MovedEnds> moved_ends(const wire::Switched& switched,
                                                                  const wire::BusColumns& buses) const;

 private:
  // `far_end(branch)` is the state of a tie line's to bus in the cell that gives its flow.
  [[nodiscard]] FlowColumns derive(
      const wire::BusColumns& buses, const wire::Delivery& estimate,
      const std::function<estimation::BusState(grid::BranchIndex)>& far_end) const;

  grid::ModelPtr model_;
  grid::Topology topology_;
  std::vector<grid::BranchAdmittance> admittances_;
  std::vector<bool> is_metered_;  // By branch.
  std::unordered_multimap<std::string, grid::BranchIndex> by_name_;
  // The branch of each signed current and breaker bit, as findings name them.
  std::map<std::tuple<estimation::Subject, StationId, std::string>, grid::BranchIndex> signed_witnesses_;
};

struct AngleDifference {
  estimation::BusStatus status{};
  double degrees = no_value;  // From -180 to 180.
};

// `tie` is from Islands: between unsynchronised grids an angle means nothing.
AngleDifference angle_between(const estimation::BusState& bus, const estimation::BusState& reference,
                              estimation::BusStatus tie = estimation::BusStatus::anchored);

}  // namespace meridian::client
