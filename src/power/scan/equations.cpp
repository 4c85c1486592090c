#include "scan/equations.hpp"

#include "estimation/inner_nodes.hpp"
#include "estimation/limits.hpp"
#include "grid/topology.hpp"

namespace meridian::scan {
namespace {

using estimation::size_of;
using estimation::square;
using Kind = Reading::Kind;

constexpr double held_variance = 1e-10;
constexpr double suspect_widening = 1e4;  // Of a variance.
constexpr double testable_variances = 25;
// So that a wild reading can't stop the steps before it is found.
constexpr double size_min_pu = 0.3, size_max_pu = 2;

grid::Model with_every_place(grid::Model model) {
  grid::Network& network = model.network;
  for (grid::BusIndex bus = 0; bus < std::ssize(network.buses); ++bus) {
    model.channels.push_back({.bus = bus});
    network.buses[bus].zero_injection = true;
  }
  for (grid::BranchIndex branch = 0; branch < std::ssize(network.branches); ++branch) {
    for (const grid::End end : {grid::End::from, grid::End::to})
      model.channels.push_back({.kind = grid::ChannelKind::current, .branch = branch, .end = end});
  }
  return model;
}

grid::Model bare(grid::Model model) {
  for (grid::Bus& bus : model.network.buses) bus.shunt_pu = 0;
  for (grid::Branch& branch : model.network.branches)
    branch = {.from = branch.from,
              .to = branch.to,
              .impedance_pu = branch.impedance_pu,
              .in_service = branch.in_service};
  return model;
}

}  // namespace

Equations::Equations(const cases::Snapshot& snapshot, double model_error)
    : model_error_(model_error),
      first_voltage_(static_cast<RowIndex>(snapshot.model.channels.size())),
      changers_(snapshot.model.tap_changers),
      rows_(std::make_shared<solver::Rows>(with_every_place(snapshot.model),
                                           estimation::inner_nodes_of(snapshot.model))),
      angles_(rows_, team_),
      magnitudes_(rows_, team_),
      observability_(std::make_shared<solver::Rows>(bare(with_every_place(snapshot.model)))) {
  for (std::size_t at = 0; at < changers_.size(); ++at) {
    // All of a setting's doubt lies in one of the two real parts.
    const double free_variance = 2 * rows_->inner_nodes()[at].variance;
    const RowIndex row = rows_->weak_row(changers_[at].branch);
    angles_.problem.variances[row] = changers_[at].shift_rad.is_fixed() ? held_variance : free_variance;
    magnitudes_.problem.variances[row] = changers_[at].tap.is_fixed() ? held_variance : free_variance;
  }
  for (const grid::Bus& bus : snapshot.model.network.buses) {
    const double reach_pu = grid::susceptance_range_pu(bus).reach_from(bus.shunt_pu.imag());
    shunt_variances_.push_back(2 * square(reach_pu / estimation::shunt_reach_sigmas));
  }
}

// A bus without a value starts at the angle of the nearest that has one. No result depends on that.
void Equations::start_from(const cases::Snapshot& snapshot) {
  const grid::Network& network = snapshot.model.network;
  for (std::size_t index = 0; index < network.branches.size(); ++index)
    angles_.problem.branch_open[index] = network.branches[index].in_service ? 0 : 1;
  magnitudes_.problem.branch_open = angles_.problem.branch_open;
  sizes_pu_.assign(rows_->node_count(), 1);
  turns_.assign(rows_->node_count(), 1);
  moves_pu_.assign(rows_->bus_count(), 0);
  has_flows_ = false;
  std::vector<grid::BusIndex> reached;
  std::vector<bool> is_reached(network.buses.size());
  for (grid::BusIndex bus = 0; bus < rows_->bus_count(); ++bus) {
    const double size_pu = size_of(snapshot.buses[bus].voltage_pu);
    if (!(size_pu > size_min_pu)) continue;
    sizes_pu_[bus] = size_pu;
    turns_[bus] = snapshot.buses[bus].voltage_pu / size_pu;
    is_reached[reached.emplace_back(bus)] = true;
  }
  const grid::Topology topology(network);
  for (std::size_t next = 0; next < reached.size(); ++next) {
    for (const grid::BranchEnd& end : topology.ends_at(reached[next])) {
      const grid::Branch& branch = network.branches[end.branch];
      if (!branch.in_service || is_reached[end.far_bus]) continue;
      const double shift_rad = end.end == grid::End::from ? -branch.shift_rad : branch.shift_rad;
      turns_[end.far_bus] = turns_[reached[next]] * std::polar(1.0, shift_rad);
      is_reached[reached.emplace_back(end.far_bus)] = true;
    }
  }
  for (solver::NodeIndex node = rows_->bus_count(); node < rows_->node_count(); ++node) {
    sizes_pu_[node] = sizes_pu_[rows_->bus_at(node)];
    turns_[node] = turns_[rows_->bus_at(node)];
  }
}

// A power is of no use at a bus without an angle, and leaving it out may hide further buses.
void Equations::observe(std::span<const Reading> readings) {
  solver::Flags present(size());
  for (RowIndex row = 0; row < size(); ++row)
    present[row] = readings[row].kind == Kind::phasor || readings[row].kind == Kind::power ? 1 : 0;
  for (bool has_lost_rows = true; std::exchange(has_lost_rows, false);) {
    observable_ = observability_.analyse(present, angles_.problem.branch_open);
    for (RowIndex row = 0; row < size(); ++row) {
      if (readings[row].kind == Kind::power && observable_[bus_of(row)] == 0)
        has_lost_rows |= std::exchange(present[row], 0) != 0;
    }
  }
}

void Equations::weigh(std::span<const Reading> readings) {
  std::vector<double> flow_squares(rows_->bus_count());
  for (grid::BranchIndex branch = 0; has_flows_ && branch < rows_->branch_count(); ++branch) {
    const double flow_square = std::norm(rows_->evaluate_at_nodes(flow_row(branch, grid::End::from),
                                                                  angles_.solver.solution().voltages_pu,
                                                                  angles_.problem.branch_open));
    if (std::isnan(flow_square)) continue;
    flow_squares[rows_->ends_of(branch).first] += flow_square;
    flow_squares[rows_->ends_of(branch).second] += flow_square;
  }
  for (RowIndex row = 0; row < size(); ++row) {
    const Reading& reading = readings[row];
    double variance = solver::absent;
    if (reading.kind == Kind::phasor || (reading.kind != Kind::none && observable_[bus_of(row)] != 0)) {
      variance = reading.variance;
      if (row >= rows_->channel_count()) {
        const double squares = has_flows_ ? flow_squares[bus_of(row)] : 1 + std::norm(reading.value_pu);
        variance += square(model_error_) * squares + shunt_variances_[bus_of(row)];
      } else if (rows_->terms(row).size() > 1) {
        variance += square(model_error_) * std::norm(reading.value_pu);
      }
      if (reading.is_suspect) variance *= suspect_widening;
    }
    magnitudes_.problem.variances[row] = variance;
    angles_.problem.variances[row] = reading.kind == Kind::magnitude ? solver::absent : variance;
  }
}

const solver::Solution& Equations::solve(Half& half, std::span<const Reading> readings, solver::Want want) {
  auto& values_pu = half.problem.values_pu;
  for (RowIndex row = 0; row < size(); ++row) {
    const Reading& reading = readings[row];
    if (reading.kind == Kind::none) continue;
    const grid::BusIndex bus = bus_of(row);
    values_pu[row] = reading.kind == Kind::phasor ? reading.value_pu
                     : reading.kind == Kind::power
                         ? std::conj(reading.value_pu) * turns_[bus] / sizes_pu_[bus]
                         : reading.value_pu * turns_[bus];
  }
  // Each half takes the other's part of a setting as it stands, and starts its own from the reported one.
  for (const grid::TapChanger& changer : changers_) {
    const solver::NodeIndex inner = rows_->from_node(changer.branch), bus = rows_->bus_at(inner);
    const Complex inner_pu =
        &half == &angles_ ? sizes_pu_[inner] * turns_[bus] : sizes_pu_[bus] * turns_[inner];
    values_pu[rows_->weak_row(changer.branch)] = inner_pu - voltage_pu(bus);
  }
  return half.solver.solve(half.problem, want);
}

double Equations::step(std::span<const Reading> readings, solver::Want want) {
  weigh(readings);
  has_value_ = observable_;
  std::vector<Complex> before_pu(rows_->bus_count());
  for (grid::BusIndex bus = 0; bus < rows_->bus_count(); ++bus) before_pu[bus] = voltage_pu(bus);
  for (Half* half : {&angles_, &magnitudes_}) {
    const solver::Solution& solution = solve(*half, readings, want);
    for (solver::NodeIndex node = 0; node < rows_->node_count(); ++node) {
      const double size_pu = size_of(solution.voltages_pu[node]);
      if (!(size_pu > 0) || observable_[rows_->bus_at(node)] == 0) {
        has_value_[rows_->bus_at(node)] = 0;
      } else if (half == &angles_) {
        turns_[node] = solution.voltages_pu[node] / size_pu;
      } else {
        sizes_pu_[node] = std::clamp(size_pu, size_min_pu, size_max_pu);
        if (sizes_pu_[node] != size_pu) has_value_[rows_->bus_at(node)] = 0;
      }
    }
  }
  has_flows_ = true;
  for (grid::BusIndex bus = 0; bus < rows_->bus_count(); ++bus)
    moves_pu_[bus] = has_value(bus) ? size_of(voltage_pu(bus) - before_pu[bus]) : 0;
  return std::ranges::max(moves_pu_);
}

Complex Equations::tap_move(grid::BranchIndex branch) const {
  const auto changer = std::ranges::lower_bound(changers_, branch, {}, &grid::TapChanger::branch);
  const solver::NodeIndex inner = rows_->from_node(branch), bus = rows_->bus_at(inner);
  if (inner == bus) return 1;
  const Complex turn = changer->shift_rad.is_fixed() ? 1 : turns_[bus] * std::conj(turns_[inner]);
  return turn * (changer->tap.is_fixed() ? 1 : sizes_pu_[bus] / sizes_pu_[inner]);
}

double Equations::variance(grid::BusIndex bus) const {
  return (angles_.solver.solution().variances[bus] + magnitudes_.solver.solution().variances[bus]) / 2 +
         square(moves_pu_[bus]);
}

Misfit Equations::misfit(RowIndex row, const Reading& reading) const {
  const bool is_voltage = row < rows_->channel_count() && rows_->terms(row).size() == 1;
  Misfit misfit{.is_testable = true};
  for (const Half* half : {&angles_, &magnitudes_}) {
    if (half == &angles_ && reading.kind == Kind::magnitude) continue;
    const double redundancy = half->solver.solution().redundancies[row];
    if (!(redundancy >= solver::redundancy_min)) {
      misfit.is_testable = false;
      continue;
    }
    // In its bus's frame, the real part of a voltage is its magnitude, and that of a current is its MW.
    const Complex residual_pu = half->solver.solution().residuals_pu[row] * std::conj(turns_[bus_of(row)]);
    const double part_pu = (half == &angles_) == is_voltage ? residual_pu.imag() : residual_pu.real();
    const double given = half->problem.variances[row],
                 own = given / (reading.is_suspect ? suspect_widening : 1);
    const double of_others = given * (1 - redundancy) / redundancy;
    misfit.scores[half == &angles_ ? 0 : 1] = 2 * square(part_pu / redundancy) / (own + of_others);
    misfit.is_testable &= of_others < testable_variances * own;
  }
  return misfit;
}

}  // namespace meridian::scan
