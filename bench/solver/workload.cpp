#include "workload.hpp"

#include <filesystem>

#include "base/error.hpp"
#include "grid/case_file.hpp"
#include "grid/generator.hpp"
#include "grid/placement.hpp"
#include "grid/topology.hpp"

namespace meridian::solver::bench {
namespace {

grid::ModelPtr make_model(const std::string& source, std::uint64_t seed) {
  const bool is_number = source.find_first_not_of("0123456789") == std::string::npos;
  grid::Network network =
      is_number ? grid::generate_network(std::stoi(source), seed) : grid::read_case(source);
  const grid::PowerFlowResult flow = grid::PowerFlow().solve(network);
  if (!flow.converged) throw Error("{}: the power flow doesn't converge", source);
  for (std::size_t bus = 0; bus < network.buses.size(); ++bus)
    network.buses[bus].voltage_pu = flow.voltages_pu[bus];
  return grid::seal(grid::place_stations(std::move(network), {.seed = seed}));
}

}  // namespace

Workload::Workload(const std::string& source, std::uint64_t seed)
    : dice_(seed), model_(make_model(source, seed)), rows_(std::make_shared<Rows>(*model_)) {
  std::vector<grid::StationIndex> unsigned_at(rows_->bus_count(), -1);
  for (grid::StationIndex station = 0; station < std::ssize(model_->stations); ++station) {
    if (!model_->stations[station].is_signed()) {
      unsigned_at[model_->channels[model_->stations[station].first_channel].bus] = station;
    }
  }
  const grid::Topology topology(model_->network);
  std::vector<BusIndex> queue{dice_.below(rows_->bus_count())};
  Flags seen(rows_->bus_count());
  seen[queue.front()] = 1;
  for (std::size_t next = 0; next < queue.size(); ++next) {
    if (unsigned_at[queue[next]] >= 0) outward_.push_back(unsigned_at[queue[next]]);
    for (const grid::BranchEnd& end : topology.ends_at(queue[next])) {
      if (std::exchange(seen[end.far_bus], 1) == 0) queue.push_back(end.far_bus);
    }
  }
}

Problem Workload::next_problem(double stations_absent) {
  Problem problem = testing::random_problem(*model_, *rows_, {.stations_absent = stations_absent}, dice_);
  // Model error widens the variances, but here the model is right: only the sensors add noise.
  std::vector<Complex> truth;
  truth.reserve(rows_->bus_count());
  for (const grid::Bus& bus : model_->network.buses) truth.push_back(bus.voltage_pu);
  for (RowIndex row = 0; row < rows_->channel_count(); ++row) {
    const Complex exact = rows_->evaluate(row, truth, problem.branch_open);
    problem.values_pu[row] = exact + dice_.noise(testing::sensor_variance(model_->channels[row], exact));
  }
  std::fill(problem.values_pu.begin() + rows_->channel_count(), problem.values_pu.end(), 0);
  return problem;
}

estimation::Readings Workload::readings_of(const Problem& problem, Instant time, int forged) const {
  estimation::Readings readings(*model_, time);
  Flags turned(model_->stations.size());
  for (int index = 0; index < std::min<int>(forged, std::ssize(outward_)); ++index)
    turned[outward_[index]] = 1;
  const Complex turn = std::polar(1.0, to_radians(3));
  for (RowIndex row = 0; row < rows_->channel_count(); ++row) {
    if (problem.variances[row] == absent) continue;
    const grid::StationIndex station = model_->channels[row].station;
    readings.stations[station].unusable.reset();
    readings.values_pu[row] = problem.values_pu[row] * (turned[station] != 0 ? turn : 1);
  }
  for (std::size_t index = 0; index < model_->breakers.size(); ++index) {
    const grid::Breaker& breaker = model_->breakers[index];
    if (readings.stations[breaker.station].unusable) continue;
    readings.breakers[index] = problem.branch_open[breaker.branch] != 0 ? estimation::BreakerReading::open
                                                                        : estimation::BreakerReading::closed;
  }
  return readings;
}

}  // namespace meridian::solver::bench
