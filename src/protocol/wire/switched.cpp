#include "wire/switched.hpp"

#include <map>
#include <ranges>
#include <set>

#include "grid/cell_model.hpp"
#include "wire/layout.hpp"

namespace meridian::wire {
namespace {

using grid::Structure;

// A signed byte of these spans a float's rounding, up to 4 pu and 256 degrees.
constexpr double magnitude_rest_unit_pu = 0x1p-30;
constexpr double angle_rest_unit_deg = 0x1p-23;

std::uint32_t rest_byte(double value, double unit) {
  const double units = (value - static_cast<float>(value)) / unit;
  return static_cast<std::uint8_t>(std::lround(std::clamp(units, -127.0, 127.0)));
}

int rest_in(const BusSection& section, int byte) {
  const auto bits = std::bit_cast<std::uint32_t>(section.sigma_pu);
  return section.sigma_holds_rests ? static_cast<std::int8_t>(bits >> 8 * byte) : 0;
}

bool is_own(const grid::Model& model, grid::BusIndex bus) {
  return !model.part || whole_of(model).cells.cell_of_bus(model.part->buses[bus]) == model.part->cell;
}

// Buses that the operator has joined both have the value, so an end that moves between them is as it was.
bool moves_an_end(const Structure& structure, const Structure::Move& move) {
  return move.item <= Structure::Item::to_end &&
         std::ranges::count(structure.merged, Structure::Pair{move.to, move.from}) == 0;
}

// The cell's buses that now have a branch whose flow needs a finer step than any of their own.
std::vector<grid::BusIndex> too_coarse_buses(const grid::Model& model, const Structure& structure) {
  const grid::Network& network = model.network;
  std::map<grid::BusIndex, double> needed_steps_pu;
  for (const Structure::Move& move : structure.moves) {
    if (!moves_an_end(structure, move) || move.to >= std::ssize(network.buses) || !is_own(model, move.to))
      continue;
    const double step_pu = step_for_pu(network, network.branches[move.index]);
    double& needed_pu = needed_steps_pu.try_emplace(move.to, step_pu).first->second;
    needed_pu = std::min(needed_pu, step_pu);
  }
  for (std::size_t index = 0; index < network.branches.size() && !needed_steps_pu.empty(); ++index) {
    const grid::Branch& branch = network.branches[index];
    for (const grid::BusIndex bus : {branch.from, branch.to}) {
      const auto needed = needed_steps_pu.find(bus);
      if (needed != needed_steps_pu.end() && step_for_pu(network, branch) <= needed->second)
        needed_steps_pu.erase(needed);
    }
  }
  const auto buses = std::views::keys(needed_steps_pu);
  return {buses.begin(), buses.end()};
}

}  // namespace

BusSection BusSection::of(std::int32_t number, std::int32_t bus, const estimation::BusState& state) {
  const auto narrow = [](double value) { return static_cast<float>(value); };
  const double magnitude_pu = std::abs(state.voltage_pu);
  const double angle_deg = to_degrees(std::arg(state.voltage_pu));
  BusSection section{number,
                     bus,
                     state.status,
                     narrow(magnitude_pu),
                     narrow(angle_deg),
                     narrow(state.sigma_pu),
                     narrow(state.bound_pu + float_error_pu)};
  if (std::isnan(magnitude_pu)) return section;
  const std::uint32_t sigma_rounded_up = (std::bit_cast<std::uint32_t>(section.sigma_pu) | 0xFFFF) + 1;
  section.sigma_pu = std::bit_cast<float>(sigma_rounded_up | rest_byte(magnitude_pu, magnitude_rest_unit_pu) |
                                          rest_byte(angle_deg, angle_rest_unit_deg) << 8);
  return section;
}

double BusSection::whole_magnitude_pu() const {
  return magnitude_pu + rest_in(*this, 0) * magnitude_rest_unit_pu;
}

double BusSection::whole_angle_deg() const { return angle_deg + rest_in(*this, 1) * angle_rest_unit_deg; }

estimation::BusState BusSection::state() const {
  if (status >= estimation::BusStatus::unobservable) return {};
  return {status, false, std::polar(whole_magnitude_pu(), to_radians(whole_angle_deg())), sigma_pu, bound_pu};
}

grid::ArrangementPtr Switched::arrangement_of(const grid::Model& model, bool is_exact) const {
  return code.empty() ? nullptr : grid::arrange(model, state(), is_exact);
}

void Switched::add(const Switched& of_other_cell) {
  std::ranges::copy(of_other_cell.code, std::back_inserter(code));
  std::ranges::copy(of_other_cell.moved_ends, std::back_inserter(moved_ends));
  std::ranges::copy(of_other_cell.sections, std::back_inserter(sections));
}

void Switched::refine(BusColumns& buses, const std::function<std::int32_t(std::size_t)>& number_at) const {
  for (std::size_t row = 0; !finer_buses.empty() && row < buses.size(); ++row) {
    const auto finer = std::ranges::find(finer_buses, number_at(row), &BusSection::number);
    if (finer == finer_buses.end()) continue;
    buses.magnitude_pu[row] = finer->magnitude_pu;
    buses.angle_deg[row] = finer->angle_deg;
    buses.magnitude_rest_pu[row] = static_cast<float>(finer->whole_magnitude_pu() - finer->magnitude_pu);
    buses.angle_rest_deg[row] = static_cast<float>(finer->whole_angle_deg() - finer->angle_deg);
    buses.needs_rests[row] = 1;
  }
}

std::optional<std::int32_t> Switched::moved_to(grid::BranchIndex branch, grid::End end) const {
  const auto found = std::ranges::find_if(
      moved_ends, [&](const MovedEnd& one) { return one.branch == branch && one.end == end; });
  return found == moved_ends.end() ? std::nullopt : std::optional(found->number);
}

Switched describe_switched(const grid::Model& model, const grid::SwitchingState& switching,
                           const grid::Arrangement& arrangement, const estimation::State& state) {
  const grid::CellMap& cells = whole_of(model).cells;
  const std::vector<grid::Bus>& buses = model.network.buses;
  Switched switched{switching.code()};
  for (const auto& [number, bus, own] : state.sections) {
    if (is_own(model, bus)) switched.sections.push_back(BusSection::of(number, buses[bus].number, own));
  }
  const Structure& structure = arrangement.structure;
  for (const grid::BusIndex bus : too_coarse_buses(model, structure))
    switched.sections.push_back(BusSection::of(buses[bus].number, buses[bus].number, state.buses[bus]));
  for (const Structure::Move& move : structure.moves) {
    if (!moves_an_end(structure, move)) continue;
    const grid::BranchIndex branch = model.part ? model.part->branches[move.index] : move.index;
    if (cells.cell_of_branch(branch) != cell_of(model)) continue;
    switched.moved_ends.push_back({branch,
                                   move.item == Structure::Item::from_end ? grid::End::from : grid::End::to,
                                   number_of(model, arrangement, move.to)});
  }
  return switched;
}

std::int32_t number_of(const grid::Model& model, const grid::Arrangement& arrangement,
                       grid::BusIndex bus_or_section) {
  const std::vector<grid::Bus>& buses = model.network.buses;
  return bus_or_section < std::ssize(buses)
             ? buses[bus_or_section].number
             : arrangement.structure.sections[bus_or_section - buses.size()].number;
}

std::optional<grid::Report> report_on(const grid::Arrangement& arrangement, grid::BranchIndex branch) {
  const auto found =
      std::ranges::equal_range(arrangement.reported, branch, {}, [](const auto& one) { return one.first; });
  return found.empty() ? std::nullopt : std::optional(found.front().second);
}

bool follows_from(const grid::Arrangement& arrangement, const estimation::Finding& finding) {
  using enum estimation::Reason;
  constexpr std::array reasons{branch_open, branch_closed, branch_in_doubt};  // By grid::Report.
  if (finding.subject != estimation::Subject::branch) return false;
  const std::optional<grid::Report> report = report_on(arrangement, finding.index);
  return restates_switching(finding) ||
         (report && finding.reason == reasons.at(static_cast<std::size_t>(*report)));
}

void restate_for_model(const grid::Model& model, const grid::Arrangement& arrangement,
                       estimation::State& state) {
  const auto voltage_at = [&](std::size_t bus) {
    return (bus < state.buses.size() ? state.buses[bus] : state.sections.at(bus - state.buses.size()).state)
        .voltage_pu;
  };
  for (const Structure::Move& move : arrangement.structure.moves) {
    const auto changer =
        std::ranges::equal_range(model.tap_changers, move.index, {}, &grid::TapChanger::branch);
    if (move.item == Structure::Item::from_end && !changer.empty() && !state.inner_voltages_pu.empty())
      state.inner_voltages_pu[changer.begin() - model.tap_changers.begin()] *=
          voltage_at(move.from) / voltage_at(move.to);
  }

  std::vector<estimation::Finding>& findings = state.findings;
  using enum estimation::Reason;
  constexpr auto of_branch = estimation::Subject::branch;
  std::set<grid::BranchIndex> settled, elsewhere;
  for (const estimation::Finding& finding : findings) {
    if (finding.subject == of_branch && (finding.reason == branch_open || finding.reason == branch_closed))
      settled.insert(finding.index);
  }
  for (const grid::BranchIndex branch : arrangement.switched) {
    if (settled.contains(branch)) continue;
    findings.push_back({of_branch, branch, estimation::Verdict::missing,
                        model.network.branches[branch].in_service ? branch_open : branch_closed});
  }
  for (const Structure::Move& move : arrangement.structure.moves) {
    if (moves_an_end(arrangement.structure, move)) elsewhere.insert(move.index);
  }
  for (const Structure::Setting& setting : arrangement.structure.settings) {
    if (setting.device != grid::Device::shunt) elsewhere.insert(setting.index);
  }
  for (const grid::BranchIndex branch : elsewhere)
    findings.push_back({of_branch, branch, estimation::Verdict::missing, branch_in_doubt});
}

void name_unmetered_flows(const grid::Model& model, const estimation::State& state,
                          std::vector<estimation::Finding>& findings) {
  using enum estimation::Subject;
  const grid::Model& whole = whole_of(model);
  if (!whole.network.equipment) return;
  std::vector<std::uint8_t> is_named(model.channels.size()), is_settled(model.network.branches.size());
  for (const estimation::Finding& finding : state.findings) {
    if (concerns_refused_copy(finding) || only_doubts_age(finding)) continue;
    if (finding.subject == branch) is_settled[finding.index] = 1;
    if (finding.subject == channel) is_named[finding.index] = 1;
    if (finding.subject != station) continue;
    const grid::Station& named = model.stations[finding.index];
    std::fill_n(is_named.begin() + named.first_channel, named.channel_count, 1);
  }
  for (std::size_t index = 0; index < is_named.size(); ++index) {
    if (is_named[index] == 0 && model.channels[index].branch >= 0)
      is_settled[model.channels[index].branch] = 1;
  }
  for (grid::BranchIndex own = 0; own < std::ssize(is_settled); ++own) {
    const grid::BranchIndex index = model.part ? model.part->branches[own] : own;
    if (is_settled[own] == 0 && model.network.branches[own].in_service &&
        whole.cells.cell_of_branch(index) == cell_of(model))
      findings.push_back({branch, index, estimation::Verdict::missing, estimation::Reason::no_frame});
  }
}

}  // namespace meridian::wire
