#include "simulation/world/unshown_buses.hpp"

#include "estimation/limits.hpp"
#include "estimation/state_estimator.hpp"
#include "grid/controls.hpp"
#include "grid/generator.hpp"
#include "grid/power_flow.hpp"
#include "grid/topology.hpp"

namespace meridian::simulation {
namespace {

// A test at five sigmas misses a current of seven once in 400 frames.
constexpr double telling_score = 7 * 7;
constexpr double empty_bus_variance = 0.001 * 0.001;  // Even such a bus feeds its substation's own services.
constexpr double unknown_variance = std::numeric_limits<double>::infinity();

class KnownCurrents {
 public:
  KnownCurrents(const grid::Model& model, const Moment& moment)
      : model_(model),
        network_(moment.flow->network),
        topology_(network_),
        voltages_pu_(moment.voltages_pu()),
        variances_(network_.branches.size(), unknown_variance),
        unshown_(network_.buses.size(), true) {
    for (std::size_t branch = 0; branch < variances_.size(); ++branch) {
      if (!network_.branches[branch].in_service && !model.network.branches[branch].in_service)
        variances_[branch] = 0;
    }
  }

  void read(const grid::Channel& channel, Complex value_pu) {
    if (channel.kind == grid::ChannelKind::voltage) {
      unshown_[channel.bus] = false;
      return;
    }
    const grid::BranchEnd end{channel.branch, channel.end,
                              bus_at(network_.branches[channel.branch], opposite(channel.end))};
    const double variance = std::pow(channel.sigma_pu, 2) + std::norm(channel.sigma_rel * value_pu);
    if (std::norm(value_pu) > telling_score * variance) unshown_[channel.bus] = false;
    learn({&end, 1}, variance);
  }

  // Where all the unknown currents of a zero injection go to one neighbour, their sum is known too.
  void balance() {
    std::vector<grid::BusIndex> queue;
    for (grid::BusIndex bus = 0; bus < std::ssize(unshown_); ++bus) {
      if (network_.buses[bus].zero_injection) queue.push_back(bus);
    }
    std::vector<grid::BranchEnd> rest;
    for (std::size_t next = 0; next < queue.size(); ++next) {
      const grid::Range shunt_pu = grid::susceptance_range_pu(model_.network.buses[queue[next]]);
      double variance = empty_bus_variance + std::pow(shunt_pu.most - shunt_pu.least, 2) / telling_score;
      rest.clear();
      for (const grid::BranchEnd& end : topology_.ends_at(queue[next])) {
        if (variances_[end.branch] == unknown_variance) {
          rest.push_back(end);
        } else {
          variance += variances_[end.branch];
        }
      }
      if (rest.empty()) continue;
      const grid::BusIndex far = rest.front().far_bus;
      if (std::ranges::count(rest, far, &grid::BranchEnd::far_bus) < std::ssize(rest)) continue;
      learn(rest, variance);
      if (network_.buses[far].zero_injection) queue.push_back(far);
    }
  }

  // A test of this bus's balance has this variance, and so would miss any one of its currents.
  void check(grid::BusIndex bus, double variance) {
    for (const grid::BranchEnd& end : topology_.ends_at(bus)) {
      if (unshown_[end.far_bus]) learn({&end, 1}, variance);
    }
  }

  [[nodiscard]] const std::vector<bool>& unshown() const { return unshown_; }

 private:
  // The sum of the currents into these ends, which all join the same two buses, is known to this variance.
  void learn(std::span<const grid::BranchEnd> ends, double variance) {
    const grid::BusIndex near = bus_at(network_.branches[ends.front().branch], ends.front().end);
    Complex current_pu;
    Complex charging_pu;  // What they would draw with their far ends open.
    for (const grid::BranchEnd& end : ends) {
      const grid::Branch& branch = network_.branches[end.branch];
      const grid::BranchAdmittance y = admittance_of(branch);
      const auto [own, far] = end.end == grid::End::from ? std::pair(y.ff, y.tt) : std::pair(y.tt, y.ff);
      current_pu += current_into(branch, end.end, voltages_pu_);
      charging_pu += (own - y.ft * y.tf / far) * voltages_pu_[near];
      variances_[end.branch] = std::min(variances_[end.branch], variance / static_cast<double>(ends.size()));
    }
    if (std::norm(current_pu) <= telling_score * variance) return;
    if (std::norm(current_pu - charging_pu) >
        telling_score * (variance + std::norm(charging_error * charging_pu)))
      unshown_[ends.front().far_bus] = false;
  }

  static constexpr double charging_error = 0.03;  // Of a model's figure, as a sigma.

  const grid::Model& model_;
  const grid::Network& network_;  // The true one.
  grid::Topology topology_;
  std::vector<Complex> voltages_pu_;
  std::vector<double> variances_;  // By branch: of what is known of its current.
  std::vector<bool> unshown_;
};

}  // namespace

UnshownBuses::UnshownBuses(const grid::Model& model)
    : layout_(std::make_shared<grid::Model>(model)),
      weights_(layout_, {.flow = estimation::EstimatorOptions{}.model_error}),
      problem_(*layout_.rows),
      solver_(layout_.rows, {}, alone_) {}

std::vector<bool> UnshownBuses::find(const Moment& moment, const std::vector<bool>& honest) {
  const grid::Model& model = *layout_.model;
  KnownCurrents currents(model, moment);
  estimation::Selection selection(layout_);
  std::vector<Complex> values_pu(honest.size());
  for (grid::ChannelIndex channel = 0; channel < std::ssize(honest); ++channel) {
    values_pu[channel] = moment.value_of(moment.flow->channels[channel]);
    if (honest[channel]) {
      currents.read(model.channels[channel], values_pu[channel]);
    } else {
      selection.demote(channel, estimation::Standing::missing, {});
    }
  }
  currents.balance();
  // The rest takes a solve, which a benchmark's machine can't spare for so few.
  if (1000 * std::ranges::count(currents.unshown(), true) <= layout_.bus_count) return currents.unshown();

  const std::vector<grid::Branch>& branches = moment.flow->network.branches;
  for (grid::BranchIndex branch = 0; branch < std::ssize(branches); ++branch) {
    selection.set_branch(branch, branches[branch].in_service ? estimation::BranchState::closed
                                                             : estimation::BranchState::open);
  }
  weights_.measure_flows(selection, values_pu);
  weights_.fill(selection, values_pu, problem_);
  const solver::Solution& solution = solver_.solve(problem_);
  for (grid::BusIndex bus = 0; bus < layout_.bus_count; ++bus) {
    const solver::RowIndex row = layout_.rows->zero_injection_row(bus);
    if (row >= 0 && solution.used[row] != 0 && solution.redundancies[row] > 0)
      currents.check(bus, problem_.variances[row] / solution.redundancies[row]);
  }
  std::vector<bool> unshown = currents.unshown();
  for (grid::BusIndex bus = 0; bus < layout_.bus_count; ++bus)
    unshown[bus] =
        unshown[bus] && solution.variances[bus] <= std::pow(estimation::observable_sigma_max_pu, 2);
  return unshown;
}

double unshown_share_max(const grid::Network& network) { return grid::is_generated(network) ? 0.04 : 0.08; }

}  // namespace meridian::simulation
