#include "alarms/cell_states.hpp"

#include "client/derived.hpp"
#include "estimation/finding_names.hpp"
#include "grid/cell_model.hpp"

namespace meridian::alarms {

using estimation::Subject;

CellStates::CellStates(grid::ModelPtr model) : model_(std::move(model)) {
  for (const auto& [subject, count] : {std::pair(Subject::station, std::ssize(model_->stations)),
                                       {Subject::channel, std::ssize(model_->channels)},
                                       {Subject::breaker, std::ssize(model_->breakers)},
                                       {Subject::branch, std::ssize(model_->network.branches)}}) {
    for (std::int32_t index = 0; index < count; ++index) {
      const estimation::FindingName name = estimation::name_of(*model_, {subject, index});
      indices_[{subject, name.station < 0 ? 0 : model_->stations[name.station].id, name.channel}] = index;
    }
  }
  for (std::int32_t bus = 0; model_->network.equipment && bus < std::ssize(model_->network.buses); ++bus) {
    const estimation::Finding split{Subject::zero_injection, bus, {}, estimation::Reason::switches_disagree};
    indices_[{split.subject, 0, estimation::name_of(*model_, split).channel}] = bus;
  }
}

void CellStates::for_each(const client::Estimate& estimate,
                          const std::function<void(CellId, const estimation::State&)>& visit,
                          Team* team) const {
  const std::vector<const wire::TapSetting*> settings =
      estimate.taps.by_branch(model_->network.branches.size());
  if (model_->cells.count() == 1) {
    if (estimate.buses.size() == model_->network.buses.size())
      visit(1, state_of(estimate, estimate.buses, {}, settings));
    return;
  }
  const wire::BusColumns buses = client::in_model_order(estimate, *model_);
  std::vector<std::optional<estimation::State>> states(estimate.cells.size());
  Team alone(1);
  (team != nullptr ? *team : alone).run(static_cast<int>(states.size()), [&](int i) {
    const client::CellOutcome& cell = estimate.cells[i];
    if (cell.version > 0 && cell.cell <= model_->cells.count())
      states[i] = state_of(estimate, buses, cell, settings);
  });
  for (std::size_t i = 0; i < states.size(); ++i) {
    if (states[i]) visit(estimate.cells[i].cell, *states[i]);
  }
}

estimation::State CellStates::state_of(const client::Estimate& estimate, const wire::BusColumns& buses,
                                       const client::CellOutcome& cell,
                                       std::span<const wire::TapSetting* const> settings) const {
  const grid::CellMap& map = model_->cells;
  const std::span<const grid::BusIndex> rows = map.buses_of(cell.cell);
  estimation::State state;
  state.buses.reserve(rows.size());
  for (const grid::BusIndex bus : rows) {
    if (map.cell_of_bus(bus) == cell.cell) {
      state.buses.push_back(buses.at(bus));
      continue;
    }
    const std::int32_t row = cell.far_end_positions ? grid::position_in(*cell.far_end_positions, bus) : -1;
    state.buses.push_back(row < 0 ? estimation::BusState{} : cell.far_ends.at(row));
  }
  for (const wire::NamedFinding& finding : estimate.findings) {
    if (finding.cell != 0 && finding.cell != cell.cell) continue;
    const auto index = indices_.find(std::tie(finding.subject, finding.station, finding.name));
    if (index != indices_.end())
      state.findings.push_back({finding.subject, index->second, finding.verdict, finding.reason});
  }
  if (estimate.taps.settings.empty()) return state;
  for (const grid::TapChanger& changer : model_->tap_changers) {
    if (map.cell_of_branch(changer.branch) != cell.cell) continue;
    const grid::Branch& branch = model_->network.branches[changer.branch];
    const wire::TapSetting setting =
        settings[changer.branch] != nullptr ? *settings[changer.branch] : wire::TapSetting{};
    const double turn_rad = branch.shift_rad - setting.shift_rad;
    const Complex from_pu =
        state.buses[std::ranges::lower_bound(rows, branch.from) - rows.begin()].voltage_pu;
    state.inner_voltages_pu.push_back(from_pu * (branch.tap / setting.ratio) *
                                      Complex{std::cos(turn_rad), std::sin(turn_rad)});
  }
  return state;
}

}  // namespace meridian::alarms
