#include "estimation/cell_estimators.hpp"

#include <map>

#include "estimation/cell_state.hpp"

namespace meridian::estimation {
namespace {

template <class T>
void take_rows(const std::vector<T>& whole, const std::vector<std::int32_t>& rows, std::vector<T>& part) {
  for (std::size_t row = 0; row < rows.size(); ++row) part[row] = whole[rows[row]];
}

}  // namespace

Readings readings_in(const grid::Model& model, const Readings& whole) {
  if (!model.part) return whole;
  const grid::CellPart& part = *model.part;
  Readings readings(model, whole.time);
  take_rows(whole.stations, part.stations, readings.stations);
  take_rows(whole.values_pu, part.channels, readings.values_pu);
  take_rows(whole.breakers, part.breakers, readings.breakers);
  readings.remarks = findings_in(model, whole.remarks);
  for (const RivalCopy& rival : whole.rivals) {
    const grid::StationIndex index = grid::position_in(part.stations, rival.station);
    if (index < 0) continue;
    const grid::Station& station = model.stations[index];
    RivalCopy& copy = readings.rivals.emplace_back(RivalCopy{index, rival.via});
    for (const grid::ChannelIndex channel :
         std::span(part.channels).subspan(station.first_channel, station.channel_count))
      copy.values_pu.push_back(rival.values_pu[channel - part.whole->stations[rival.station].first_channel]);
    for (const auto& [breaker, bit] : rival.breakers) {
      if (const grid::BreakerIndex own = grid::position_in(part.breakers, breaker); own >= 0)
        copy.breakers.emplace_back(own, bit);
    }
  }
  return readings;
}

CellEstimators::CellEstimators(grid::ModelPtr whole, const EstimatorOptions& options)
    : whole_(std::move(whole)),
      team_(whole_->cells.count() == 1 ? 1 : options.threads),
      is_exact_(options.model_error == 0) {
  EstimatorOptions each = options;
  if (whole_->cells.count() > 1) each.threads = 1;
  for (CellId cell = 1; cell <= whole_->cells.count(); ++cell) {
    models_.push_back(grid::make_cell_model(whole_, cell));
    estimators_.push_back(std::make_unique<StateEstimator>(models_.back(), each));
  }
}

void CellEstimators::follow(const grid::SwitchingState& switching) {
  if (std::exchange(followed_, switching.digest()) == switching.digest()) return;
  arrangements_.clear();
  for (std::size_t index = 0; index < models_.size(); ++index)
    estimators_[index]->rearrange(arrangements_.emplace_back(arrange(*models_[index], switching, is_exact_)));
}

std::vector<State> CellEstimators::estimate_each(const Readings& readings) {
  std::vector<State> states(models_.size());
  if (states.size() == 1 && arrangements_.empty()) {
    states[0] = estimators_[0]->estimate(readings);
    return states;
  }
  team_.run(static_cast<int>(states.size()), [&](int index) {
    const grid::Model& model = *models_[index];
    Readings own = readings_in(model, readings);
    if (!arrangements_.empty()) own.arrangement = arrangements_[index];
    states[index] = published_state(model, estimators_[index]->estimate(own));
  });
  return states;
}

std::vector<BranchMemory::Name> CellEstimators::switched_branches() const {
  std::vector<BranchMemory::Name> names;
  for (const auto& estimator : estimators_)
    std::ranges::move(estimator->switched_branches(), std::back_inserter(names));
  return names;
}

void CellEstimators::adopt_switched_branches(std::span<const BranchMemory::Name> names) {
  for (const auto& estimator : estimators_) estimator->adopt_switched_branches(names);
}

JoinedState CellEstimators::join(std::vector<State> states) const {
  if (states.size() == 1) return {std::move(states[0])};
  JoinedState joined;
  joined.state.buses.resize(whole_->network.buses.size());
  std::map<std::tuple<Subject, std::int32_t, Verdict, Reason>, std::vector<CellId>> made_by;
  for (CellId cell = 1; cell <= whole_->cells.count(); ++cell) {
    const State& state = states[cell - 1];
    const auto buses = whole_->cells.buses_of(cell);
    for (std::size_t row = 0; row < buses.size(); ++row) {
      if (whole_->cells.cell_of_bus(buses[row]) == cell) joined.state.buses[buses[row]] = state.buses[row];
    }
    for (const Finding& finding : state.findings)
      made_by[{finding.subject, finding.index, finding.verdict, finding.reason}].push_back(cell);
  }
  std::vector<std::size_t> taken(states.size());
  for (const grid::TapChanger& changer : whole_->tap_changers) {
    const std::size_t cell = whole_->cells.cell_of_branch(changer.branch) - 1;
    if (!states[cell].inner_voltages_pu.empty())
      joined.state.inner_voltages_pu.push_back(states[cell].inner_voltages_pu[taken[cell]++]);
  }
  for (const auto& [key, cells] : made_by) {
    const Finding finding = std::apply([](auto... fields) { return Finding{fields...}; }, key);
    const bool agreed = std::ssize(cells) >= std::ranges::count_if(models_, [&](const grid::ModelPtr& model) {
                          return has_subject(*model, finding);
                        });
    for (const CellId cell : agreed ? std::vector<CellId>{0} : cells) {
      joined.state.findings.push_back(finding);
      joined.cells.push_back(cell);
    }
  }
  return joined;
}

}  // namespace meridian::estimation
