#include "client/derived.hpp"

#include <algorithm>

#include "estimation/finding_names.hpp"
#include "grid/cell_model.hpp"
#include "grid/disjoint_sets.hpp"

namespace meridian::client {

using estimation::BusStatus;

namespace {

// Tells whether one concentrator could have forged the frames of two unsigned stations.
class Paths {
 public:
  explicit Paths(std::span<const wire::LoneCopiesRecord> lone_copies) {
    for (const wire::LoneCopiesRecord& copies : lone_copies) {
      for (const StationId station : copies.stations) vias_[{copies.cell, station}] = copies.via;
    }
  }

  // A station with one path that isn't listed is taken to have come through any of its concentrators.
  [[nodiscard]] bool may_share(CellId cell, const grid::Station& one, const grid::Station& other) const {
    const auto first = vias_.find({cell, one.id}), second = vias_.find({cell, other.id});
    if (first != vias_.end() && second != vias_.end()) return first->second == second->second;
    return (first != vias_.end() || one.paths == 1) && (second != vias_.end() || other.paths == 1) &&
           std::ranges::find_first_of(one.concentrators, other.concentrators) != one.concentrators.end();
  }

 private:
  std::map<std::pair<CellId, StationId>, NodeId> vias_;
};

// By branch: how well the currents that no finding names show that it is as the model has it. Two voltages
// give a flow whether or not the branch between them has tripped.
std::vector<BusStatus> shown_by_currents(const grid::Model& model,
                                         const std::vector<wire::NamedFinding>& findings,
                                         const Paths& paths) {
  std::vector<bool> named(model.channels.size());
  for (const wire::NamedFinding& finding : findings) {
    const grid::StationIndex index = model.find_station(finding.station);
    if (finding.subject > estimation::Subject::channel || index < 0 ||
        estimation::concerns_refused_copy({.verdict = finding.verdict, .reason = finding.reason}))
      continue;
    const grid::Station& station = model.stations[index];
    for (auto channel = station.first_channel; channel < station.first_channel + station.channel_count;
         ++channel) {
      if (finding.subject == estimation::Subject::station || model.channels[channel].name == finding.name)
        named[channel] = true;
    }
  }
  std::vector<BusStatus> shown(model.network.branches.size(), BusStatus::contested);
  std::vector<grid::StationIndex> readers(shown.size(), -1);
  for (std::size_t index = 0; index < named.size(); ++index) {
    const grid::Channel& channel = model.channels[index];
    if (channel.branch < 0 || named[index]) continue;
    const grid::StationIndex other = std::exchange(readers[channel.branch], channel.station);
    if (model.stations[channel.station].is_signed()) shown[channel.branch] = BusStatus::anchored;
    const bool is_second = other >= 0 && other != channel.station &&
                           !paths.may_share(model.cells.cell_of_branch(channel.branch), model.stations[other],
                                            model.stations[channel.station]);
    shown[channel.branch] =
        std::min(shown[channel.branch], is_second ? BusStatus::checked : BusStatus::unchecked);
  }
  return shown;
}

// Closed, the branch would carry a current wherever its ends are within their bounds.
bool cannot_be_idle(const grid::BranchAdmittance& y, const estimation::BusState& from,
                    const estimation::BusState& to) {
  const auto must_flow = [&](Complex per_from, Complex per_to) {
    return std::abs(per_from * from.voltage_pu + per_to * to.voltage_pu) >
           std::abs(per_from) * from.bound_pu + std::abs(per_to) * to.bound_pu;
  };
  return must_flow(y.ff, y.ft) && must_flow(y.tf, y.tt);
}

std::vector<bool> metered_branches(const grid::Model& model) {
  std::vector<bool> is_metered(model.network.branches.size());
  for (const grid::Channel& channel : model.channels) {
    if (channel.branch >= 0) is_metered[channel.branch] = true;
  }
  return is_metered;
}

// Keeps only what says anything of frequencies.
auto frequency_reader(grid::ModelPtr model, const wire::Summary& summary, const Estimate& joined = {}) {
  Estimate kept{wire::Delivery{summary}};
  kept.frequencies_by_part = joined.frequencies_by_part;
  kept.row_order = joined.row_order;
  return [model = std::move(model), kept = std::move(kept)](grid::BusIndex position) {
    const grid::Bus& bus = model->network.buses.at(position);
    const wire::AreaFrequency* frequency = kept.frequency_at(bus.number, bus.area);
    return frequency != nullptr ? std::optional(frequency->hz) : std::nullopt;
  };
}

}  // namespace

// Working out the switching state is dear, and few models have a switch between two of their buses.
grid::Structure closed_couplers(const grid::Model& model, const Bytes& code) {
  const auto& equipment = model.network.equipment;
  const auto couples = [&](const grid::Switch& one) {
    const grid::BusIndex from = equipment->nodes[one.from].bus, to = equipment->nodes[one.to].bus;
    return from != to && std::min(from, to) >= 0;
  };
  if (code.empty() || !equipment || std::ranges::none_of(equipment->switches, couples)) return {};
  const grid::ArrangementPtr arrangement = wire::Switched{.code = code}.arrangement_of(model);
  return arrangement ? arrangement->structure : grid::Structure{};
}

FlowCalculator::FlowCalculator(grid::ModelPtr model)
    : model_(std::move(model)), topology_(model_->network), is_metered_(metered_branches(*model_)) {
  const auto& branches = model_->network.branches;
  for (grid::BranchIndex branch = 0; branch < std::ssize(branches); ++branch) {
    admittances_.push_back(grid::admittance_of(branches[branch]));
    by_name_.emplace(estimation::name_of(*model_, {estimation::Subject::branch, branch}).channel, branch);
  }
  const auto add_witness = [&](estimation::Subject subject, const auto& witness, const std::string& name) {
    const grid::Station& station = model_->stations[witness.station];
    if (station.is_signed() && witness.branch >= 0)
      signed_witnesses_.emplace(std::tuple{subject, station.id, name}, witness.branch);
  };
  for (const grid::Channel& channel : model_->channels)
    add_witness(estimation::Subject::channel, channel, channel.name);
  for (const grid::Breaker& breaker : model_->breakers)
    add_witness(estimation::Subject::breaker, breaker, breaker.bit_name);
}

std::set<CellId> with_cells_between(const grid::Model& model, std::span<const grid::BusIndex> buses,
                                    const std::set<CellId>& needed) {
  const auto& branches = model.network.branches;
  const std::vector<bool> is_metered = metered_branches(model);
  const auto count_by = [&](const std::set<CellId>& cells, bool metered_only) {
    grid::DisjointSets sets(model.network.buses.size());
    for (grid::BranchIndex index = 0; index < std::ssize(branches); ++index) {
      if (branches[index].in_service && (is_metered[index] || !metered_only) &&
          cells.contains(model.cells.cell_of_branch(index)))
        sets.join(branches[index].from, branches[index].to);
    }
    std::set<std::int32_t> islands;
    for (const grid::BusIndex bus : buses) islands.insert(bus < 0 ? bus : sets.find(bus));
    return islands.size();
  };
  const auto count_islands = [&](const auto& cells) {
    return count_by(cells, false) + count_by(cells, true);
  };
  std::set<CellId> cells;
  for (CellId cell = 1; cell <= model.cells.count(); ++cell) cells.insert(cell);
  const std::size_t fewest = count_islands(cells);
  for (CellId cell = 1; cell <= model.cells.count(); ++cell) {
    if (needed.contains(cell)) continue;
    cells.erase(cell);
    if (count_islands(cells) > fewest) cells.insert(cell);
  }
  return cells;
}

wire::BusColumns in_model_order(const Estimate& estimate, const grid::Model& model) {
  if (!estimate.bus_positions) return estimate.buses;
  // Cells can be on different models for a moment after changes have raced.
  std::vector<std::int32_t> rows = *estimate.bus_positions;
  for (std::size_t row = 0; row < rows.size(); ++row) {
    const auto position = static_cast<std::size_t>(rows[row]);
    if (position >= model.network.buses.size() ||
        model.network.buses[position].number != (*estimate.bus_numbers)[row])
      rows[row] = -1;
  }
  wire::BusColumns columns;
  columns.resize(model.network.buses.size());
  columns.put(estimate.buses, rows);
  return columns;
}

FlowColumns FlowCalculator::flows(const wire::Delivery& estimate) const {
  MERIDIAN_CHECK(estimate.model == model_->hash);
  FlowColumns flows = derive(estimate.buses, estimate, [&](grid::BranchIndex branch) {
    return estimate.buses.at(model_->network.branches[branch].to);
  });
  flows.hz_at = frequency_reader(model_, estimate);
  return flows;
}

FlowColumns FlowCalculator::flows(const Estimate& estimate) const {
  if (estimate.cells.empty()) return flows(static_cast<const wire::Delivery&>(estimate));
  MERIDIAN_CHECK(estimate.model == model_->hash);
  FlowColumns flows = derive(in_model_order(estimate, *model_), estimate, [&](grid::BranchIndex branch) {
    const auto cell =
        std::ranges::find(estimate.cells, model_->cells.cell_of_branch(branch), &CellOutcome::cell);
    if (cell == estimate.cells.end() || !cell->far_end_positions) return estimation::BusState{};
    const std::int32_t row = grid::position_in(*cell->far_end_positions, model_->network.branches[branch].to);
    return row < 0 ? estimation::BusState{} : cell->far_ends.at(row);
  });
  flows.hz_at = frequency_reader(model_, estimate, estimate);
  return flows;
}

// A tie line's flow comes from one cell's voltages, so one whose far end has moved stays in doubt.
std::map<grid::BranchIndex, FlowCalculator::MovedEnds> FlowCalculator::moved_ends(
    const wire::Switched& switched, const wire::BusColumns& buses) const {
  std::map<grid::BranchIndex, MovedEnds> moved;
  for (const auto& [index, end, number] : switched.moved_ends) {
    if (static_cast<std::size_t>(index) >= admittances_.size()) continue;
    const auto section = std::ranges::find(switched.sections, number, &wire::BusSection::number);
    const grid::BusIndex bus = topology_.find_bus(number);
    estimation::BusState state = section != switched.sections.end() ? section->state()
                                 : bus >= 0                         ? buses.at(bus)
                                                                    : estimation::BusState{};
    if (model_->cells.cell_of_bus(bus_at(model_->network.branches[index], end)) !=
        model_->cells.cell_of_branch(index))
      state.status = std::max(state.status, BusStatus::contested);
    moved[index][end == grid::End::from ? 0 : 1] = state;
  }
  return moved;
}

FlowCalculator::BranchStates FlowCalculator::branch_states(
    const std::vector<wire::NamedFinding>& findings, const std::map<grid::BranchIndex, MovedEnds>& moved,
    std::span<const wire::LoneCopiesRecord> lone_copies) const {
  const grid::Network& network = model_->network;
  const grid::CellMap& cells = model_->cells;
  const std::size_t count = network.branches.size();
  std::vector<bool> closed(count);
  std::vector<bool> doubted(count);
  for (std::size_t branch = 0; branch < count; ++branch) closed[branch] = network.branches[branch].in_service;
  for (const wire::NamedFinding& finding : findings) {
    if (finding.subject != estimation::Subject::branch) continue;
    for (auto [entry, end] = by_name_.equal_range(finding.name); entry != end; ++entry) {
      if (finding.cell != 0 && finding.cell != cells.cell_of_branch(entry->second)) continue;
      const bool says_closed = finding.reason == estimation::Reason::branch_closed;
      const bool switched = says_closed || finding.reason == estimation::Reason::branch_open;
      if (!switched && finding.verdict == estimation::Verdict::missing && moved.contains(entry->second))
        continue;
      switched ? closed[entry->second] = says_closed : doubted[entry->second] = true;
    }
  }
  std::vector<BusStatus> shown = shown_by_currents(*model_, findings, Paths(lone_copies));
  std::vector<bool> is_signed_idle(count);
  for (std::size_t branch = 0; branch < count; ++branch) {
    if (closed[branch] != network.branches[branch].in_service) shown[branch] = BusStatus::unchecked;
    if (!closed[branch]) shown[branch] = std::min(shown[branch], BusStatus::unchecked);
  }
  for (const wire::NamedFinding& finding : findings) {
    const bool says_closed = finding.reason == estimation::Reason::branch_closed;
    if (!says_closed && finding.reason != estimation::Reason::branch_open) continue;
    const auto witness = signed_witnesses_.find({finding.subject, finding.station, finding.name});
    if (witness == signed_witnesses_.end() || closed[witness->second] != says_closed) continue;
    if (says_closed || finding.subject == estimation::Subject::breaker) {
      shown[witness->second] = BusStatus::anchored;
    } else {
      is_signed_idle[witness->second] = true;
    }
  }
  return {std::move(closed), std::move(doubted), std::move(shown), std::move(is_signed_idle)};
}

Islands FlowCalculator::islands(const FlowColumns& flows, const std::vector<wire::NamedFinding>& findings,
                                std::span<const CellOutcome> cells) const {
  const grid::Network& network = model_->network;
  BranchStates states = branch_states(findings);
  for (grid::BranchIndex branch = 0; !cells.empty() && branch < std::ssize(network.branches); ++branch) {
    const auto cell = std::ranges::find(cells, model_->cells.cell_of_branch(branch), &CellOutcome::cell);
    if (cell == cells.end() || cell->version == 0) states.closed[branch] = false;
  }
  // Such a branch is in no equation, so the solve leaves it closed even while its ends slip.
  for (const wire::NamedFinding& finding : findings) {
    if (finding.subject != estimation::Subject::branch ||
        finding.reason != estimation::Reason::model_mismatch)
      continue;
    for (auto [entry, end] = by_name_.equal_range(finding.name); entry != end; ++entry) {
      if (!is_metered_[entry->second]) states.closed[entry->second] = false;
    }
  }
  const grid::Structure couplers = closed_couplers(*model_, flows.switching_code);
  const auto label = [&](const auto& joins, bool takes_scadas_word = false) {
    grid::DisjointSets sets(network.buses.size() + flows.section_count);
    for (const auto [first, second] : couplers.merged) sets.join(first, second);
    for (const auto [first, second] : couplers.said_joined) {
      if (takes_scadas_word) sets.join(first, second);
    }
    for (std::size_t index = 0; index < flows.ends.size(); ++index) {
      const auto [from, to] = flows.ends[index];
      if (from >= 0 && to >= 0 && joins(index)) sets.join(from, to);
    }
    return sets.labels();
  };
  const auto closed = [&](std::size_t i) -> bool { return states.closed[i]; };
  const auto shown = [&](std::size_t i) {
    return closed(i) && BusStatus{flows.status[i]} < BusStatus::contested;
  };
  const auto vouched = [&](std::size_t i) {
    return shown(i) && (network.branches[i].in_service || BusStatus{flows.status[i]} == BusStatus::anchored);
  };
  return {label(closed, true), label(shown), label(vouched), flows.hz_at};
}

BusStatus Islands::tie(grid::BusIndex one, grid::BusIndex other) const {
  const auto joined = [&](const std::vector<std::int32_t>& labels) { return labels[one] == labels[other]; };
  if (one < 0 || other < 0 || !joined(by_closed)) return BusStatus::unobservable;
  if (joined(by_shown)) return joined(by_vouched) ? BusStatus::anchored : BusStatus::unchecked;
  if (!hz_at) return BusStatus::contested;
  // A bus is listed with no frequency if its own station disagrees with the rest of its area.
  const std::optional<float> hz = hz_at(one), other_hz = hz_at(other);
  const bool are_apart =
      hz && other_hz && (std::isnan(*hz + *other_hz) || wire::disagree({.hz = *hz}, {.hz = *other_hz}));
  return are_apart ? BusStatus::unobservable : BusStatus::contested;
}

FlowColumns FlowCalculator::derive(
    const wire::BusColumns& buses, const wire::Delivery& estimate,
    const std::function<estimation::BusState(grid::BranchIndex)>& far_end) const {
  const grid::Network& network = model_->network;
  const grid::CellMap& cells = model_->cells;
  MERIDIAN_CHECK(buses.size() == network.buses.size());
  const std::size_t count = network.branches.size();
  const std::map<grid::BranchIndex, MovedEnds> moved = moved_ends(estimate.switched, buses);
  const BranchStates states = branch_states(estimate.findings, moved, estimate.lone_copies);
  const std::vector<const wire::TapSetting*> taps = estimate.taps.by_branch(count);
  std::vector<estimation::BusState> ends(network.buses.size());
  for (std::size_t bus = 0; bus < ends.size(); ++bus) ends[bus] = buses.at(bus);

  FlowColumns flows{.switching_code = estimate.switched.code};
  for (grid::BranchIndex index = 0; index < std::ssize(network.branches); ++index) {
    const grid::Branch& branch = network.branches[index];
    const bool is_tie_line = cells.cell_of_bus(branch.from) != cells.cell_of_bus(branch.to);
    const MovedEnds now = moved.contains(index) ? moved.at(index) : MovedEnds{};
    add_flow(index, states, now[0].value_or(ends[branch.from]),
             now[1].value_or(is_tie_line ? far_end(index) : ends[branch.to]), taps[index], flows);
    flows.ends.push_back({branch.from, branch.to});
  }
  const std::vector<wire::BusSection>& sections = estimate.switched.sections;
  flows.section_count = sections.size();
  for (const auto& [index, end, number] : estimate.switched.moved_ends) {
    if (!moved.contains(index)) continue;
    const auto section = std::ranges::find(sections, number, &wire::BusSection::number);
    flows.ends[index][end == grid::End::from ? 0 : 1] =
        section != sections.end()
            ? static_cast<grid::BusIndex>(std::ssize(ends) + (section - sections.begin()))
            : topology_.find_bus(number);
  }
  return flows;
}

void FlowCalculator::add_flow(grid::BranchIndex index, const BranchStates& states,
                              const estimation::BusState& from, const estimation::BusState& to,
                              const wire::TapSetting* tap, FlowColumns& flows) const {
  const grid::Network& network = model_->network;
  const bool closed = states.closed[index];
  const bool tap_unknown = closed && tap != nullptr && std::isnan(tap->ratio);
  const bool is_proven_open =
      states.is_signed_idle[index] && tap == nullptr && cannot_be_idle(admittances_[index], from, to);
  const BusStatus status = std::max({from.status, tap_unknown ? BusStatus::unobservable : to.status,
                                     states.doubted[index] ? BusStatus::contested : BusStatus::anchored,
                                     is_proven_open ? BusStatus::anchored : states.shown[index]});
  Complex power_mva{no_value, no_value};
  double to_mw = no_value;
  if (closed && status != BusStatus::unobservable) {
    const grid::BranchAdmittance y =
        tap != nullptr ? admittance_at(network.branches[index], *tap) : admittances_[index];
    const Complex current_pu = y.ff * from.voltage_pu + y.ft * to.voltage_pu;
    power_mva = from.voltage_pu * std::conj(current_pu) * network.base_mva;
    to_mw =
        (to.voltage_pu * std::conj(y.tf * from.voltage_pu + y.tt * to.voltage_pu)).real() * network.base_mva;
  }
  flows.status.push_back(static_cast<std::uint8_t>(status) | (closed ? 0 : FlowColumns::open_bit));
  flows.mw.push_back(static_cast<float>(power_mva.real()));
  flows.mvar.push_back(static_cast<float>(power_mva.imag()));
  flows.to_mw.push_back(static_cast<float>(to_mw));
}

AngleDifference angle_between(const estimation::BusState& bus, const estimation::BusState& reference,
                              BusStatus tie) {
  const BusStatus status = std::max({bus.status, reference.status, tie});
  if (status == BusStatus::unobservable) return {status};
  return {status, to_degrees(std::arg(bus.voltage_pu * std::conj(reference.voltage_pu)))};
}

}  // namespace meridian::client
