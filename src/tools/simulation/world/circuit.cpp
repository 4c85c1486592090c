#include "simulation/world/circuit.hpp"

#include <klu.h>

#include <algorithm>
#include <map>

#include "base/error.hpp"

namespace meridian::simulation {
namespace {

using Row = std::map<int, Complex>;

// A square complex system, given by rows and factored once.
class LinearSystem {
 public:
  explicit LinearSystem(const std::vector<Row>& rows) : size_(static_cast<int>(rows.size())) {
    std::vector<int> starts{0};
    std::vector<int> columns;
    std::vector<Complex> values;
    for (const Row& row : rows) {
      for (const auto& [column, value] : row) {
        columns.push_back(column);
        values.push_back(value);
      }
      starts.push_back(static_cast<int>(columns.size()));
    }
    klu_defaults(&common_);
    symbolic_ = klu_analyze(size_, starts.data(), columns.data(), &common_);
    numeric_ = klu_z_factor(starts.data(), columns.data(), reinterpret_cast<double*>(values.data()),
                            symbolic_, &common_);
  }
  LinearSystem(const LinearSystem&) = delete;
  LinearSystem& operator=(const LinearSystem&) = delete;
  ~LinearSystem() {
    klu_z_free_numeric(&numeric_, &common_);
    klu_free_symbolic(&symbolic_, &common_);
  }

  // KLU takes columns, so what it has factored is the transpose.
  void solve(std::vector<Complex>& sides) {
    if (numeric_ == nullptr) throw Error("the network's equations have no single solution");
    klu_z_tsolve(symbolic_, numeric_, size_, 1, reinterpret_cast<double*>(sides.data()), 0, &common_);
  }

 private:
  int size_;
  klu_common common_{};
  klu_symbolic* symbolic_ = nullptr;
  klu_numeric* numeric_ = nullptr;
};

Row current_row(const grid::Branch& branch, grid::End end) {
  if (!branch.in_service) return {};
  const grid::BranchAdmittance y = admittance_of(branch);
  if (end == grid::End::from) return {{branch.from, y.ff}, {branch.to, y.ft}};
  return {{branch.from, y.tf}, {branch.to, y.tt}};
}

std::vector<Row> admittance_rows(const grid::Network& network) {
  std::vector<Row> rows(network.buses.size());
  for (int bus = 0; bus < std::ssize(rows); ++bus) rows[bus][bus] = network.buses[bus].shunt_pu;
  for (const grid::Branch& branch : network.branches) {
    for (const auto& [bus, y] : current_row(branch, grid::End::from)) rows[branch.from][bus] += y;
    for (const auto& [bus, y] : current_row(branch, grid::End::to)) rows[branch.to][bus] += y;
  }
  return rows;
}

Complex product(const Row& row, std::span<const Complex> values) {
  Complex sum;
  for (const auto& [bus, value] : row) sum += value * values[bus];
  return sum;
}

double length_squared(const Row& row) {
  double sum = 0;
  for (const auto& [bus, value] : row) sum += std::norm(value);
  return sum;
}

void add_outer_product(std::vector<Row>& normal, const Row& row, double weight) {
  for (const auto& [i, left] : row) {
    for (const auto& [j, right] : row) normal[i][j] += weight * std::conj(left) * right;
  }
}

// I + w·AᴴA, with A the rows that must not move. Its inverse keeps what lies in A's null space and shrinks a
// direction of singular value s by 1 + w·s². Rows are scaled to length 1 and w is moderate, so that double
// precision holds.
std::vector<Row> holding_still(const grid::Network& network, std::span<const grid::Channel> channels,
                               const std::vector<bool>& watching) {
  constexpr double weight = 1e11;
  std::vector<Row> normal(network.buses.size());
  for (int bus = 0; bus < std::ssize(normal); ++bus) normal[bus][bus] = 1;
  const auto hold_still = [&](const Row& row) {
    if (length_squared(row) > 0) add_outer_product(normal, row, weight / length_squared(row));
  };
  for (std::size_t i = 0; i < channels.size(); ++i) {
    if (!watching[i]) continue;
    const grid::Channel& channel = channels[i];
    hold_still(channel.kind == grid::ChannelKind::voltage
                   ? Row{{channel.bus, 1}}
                   : current_row(network.branches[channel.branch], channel.end));
  }
  const std::vector<Row> injections = admittance_rows(network);
  for (std::size_t bus = 0; bus < injections.size(); ++bus) {
    if (network.buses[bus].zero_injection) hold_still(injections[bus]);
  }
  return normal;
}

// A bus whose injection an attacker keeps in range.
struct Limited {
  grid::BusIndex bus;
  Row row;
  grid::InjectionRange range;
  Complex voltage_pu, current_pu;  // The true ones.
  double weight = 0;
  Complex overshoot_pu;  // Summed over the steps so far.

  // The change of current nearest to this one that is in range, once the voltages have changed.
  [[nodiscard]] Complex allowed(Complex current_change_pu, std::span<const Complex> change_pu) const {
    const Complex direction = std::polar(1.0, std::arg(voltage_pu + change_pu[bus]));
    const Complex injection = direction * std::conj(current_pu + current_change_pu);
    return direction * std::conj(range.nearest_to(injection)) - current_pu;
  }
};

// Adds to a network's admittances how its loads and machines answer a sudden change. Dead buses stay so.
std::vector<Row> with_loads_and_machines(std::vector<Row> rows, const grid::Network& network,
                                         std::span<const Complex> voltages_pu) {
  constexpr double subtransient_reactance = 0.25;  // On the machine's own rating.
  for (int i = 0; i < std::ssize(rows); ++i) {
    rows[i][i] += std::conj(network.buses[i].load_pu);
    if (voltages_pu[i] == Complex{}) rows[i] = {{i, 1}};
  }
  for (const grid::Generator& generator : network.generators) {
    const double rating_pu = std::max({generator.power_max_pu, std::abs(generator.power_pu), 0.1});
    if (generator.in_service)
      rows[generator.bus][generator.bus] += Complex{0, -rating_pu / subtransient_reactance};
  }
  return rows;
}

}  // namespace

void follow_controls(const grid::Network& before, const grid::Network& after,
                     std::span<std::vector<Complex>> voltage_sets_pu) {
  const std::vector<Row> old_rows = admittance_rows(before);
  const std::vector<Row> new_rows = admittance_rows(after);
  LinearSystem system(with_loads_and_machines(new_rows, after, voltage_sets_pu.front()));
  std::vector<Complex> change(new_rows.size());
  for (std::vector<Complex>& voltages_pu : voltage_sets_pu) {
    for (std::size_t bus = 0; bus < change.size(); ++bus)
      change[bus] = product(old_rows[bus], voltages_pu) - product(new_rows[bus], voltages_pu);
    system.solve(change);
    std::ranges::transform(voltages_pu, change, voltages_pu.begin(), std::plus<>());
  }
}

std::vector<Complex> fault_response(const grid::Network& network, std::span<const Complex> voltages_pu,
                                    grid::BusIndex bus, double depth) {
  std::vector<Row> rows = with_loads_and_machines(admittance_rows(network), network, voltages_pu);
  rows[bus] = {{bus, 1}};
  std::vector<Complex> change(rows.size());
  change[bus] = -depth * voltages_pu[bus];
  LinearSystem(rows).solve(change);
  return change;
}

// Repeating the step removes what is only weakly seen.
std::vector<Complex> unseen_change(const grid::Network& network, std::span<const grid::Channel> channels,
                                   const std::vector<bool>& watching, std::vector<Complex> wish_pu) {
  constexpr int repeats = 30;
  LinearSystem system(holding_still(network, channels, watching));
  for (int i = 0; i < repeats; ++i) system.solve(wish_pu);
  return wish_pu;
}

// The alternating direction method of multipliers. Each step draws the change towards the wish, and its
// currents towards the nearest that are allowed, less what they have overshot so far.
std::vector<Complex> plausible_change(const grid::Network& network, std::span<const grid::Channel> channels,
                                      const std::vector<bool>& watching,
                                      std::vector<grid::InjectionRange> ranges,
                                      std::span<const Complex> voltages_pu,
                                      std::span<const Complex> wish_pu) {
  constexpr int steps = 400;
  constexpr double stiffness_pu =
      0.1;  // To overshoot by a whole range costs as much as this miss of the wish.
  constexpr double width_min_pu = 0.02;
  std::vector<Row> normal = holding_still(network, channels, watching);
  const std::vector<Row> injections = admittance_rows(network);
  std::vector<Limited> limited;
  for (grid::BusIndex bus = 0; bus < std::ssize(injections); ++bus) {
    if (network.buses[bus].zero_injection) continue;
    const Complex current = product(injections[bus], voltages_pu);
    const Complex real = std::polar(1.0, std::arg(voltages_pu[bus])) * std::conj(current);
    auto& [least, most] = ranges[bus];
    least = {std::min(least.real(), real.real()), std::min(least.imag(), real.imag())};
    most = {std::max(most.real(), real.real()), std::max(most.imag(), real.imag())};
    const double weight = std::pow(stiffness_pu / std::max(std::abs(most - least), width_min_pu), 2);
    limited.push_back({bus, injections[bus], ranges[bus], voltages_pu[bus], current, weight});
    add_outer_product(normal, injections[bus], weight);
  }
  LinearSystem system(normal);
  std::vector<Complex> change(wish_pu.size());
  for (int step = 0; step < steps; ++step) {
    std::vector<Complex> sides(wish_pu.begin(), wish_pu.end());
    for (Limited& one : limited) {
      const Complex wanted = product(one.row, change) + one.overshoot_pu;
      const Complex allowed = one.allowed(wanted, change);
      one.overshoot_pu = wanted - allowed;
      for (const auto& [bus, y] : one.row)
        sides[bus] += one.weight * std::conj(y) * (allowed - one.overshoot_pu);
    }
    system.solve(sides);
    change = std::move(sides);
  }
  return unseen_change(network, channels, watching, std::move(change));
}

}  // namespace meridian::simulation
