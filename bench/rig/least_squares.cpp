#include "rig/least_squares.hpp"

#include <Eigen/SparseCholesky>
#include <map>

#include "grid/controls.hpp"
#include "grid/power_flow.hpp"
#include "grid/topology.hpp"

namespace meridian::bench {
namespace {

// The case's stored voltages, or none if they are no solution of it.
std::vector<Complex> case_voltages_pu(const grid::Network& network) {
  const auto is_off = [](Complex mismatch_pu) { return std::abs(mismatch_pu.real()) > 0.05; };
  if (10 * std::ranges::count_if(mismatches_at_stored_voltages(network), is_off) >= std::ssize(network.buses))
    return {};
  std::vector<Complex> voltages_pu(network.buses.size());
  std::ranges::transform(network.buses, voltages_pu.begin(), &grid::Bus::voltage_pu);
  return voltages_pu;
}

}  // namespace

// The normal equations square the spread of a grid's admittances, so they are solved in extended precision.
class LeastSquares::Equations {
 public:
  using Terms = std::vector<std::pair<int, Complex>>;  // Unknowns and their coefficients.

  Equations(const grid::Model& model, const Basis& basis, std::span<const Complex> values_pu)
      : model_(model), network_(model.network), topology_(network_) {
    for (const grid::Branch& branch : network_.branches) behind_tap_.push_back(branch.from);
    int unknowns = static_cast<int>(network_.buses.size());
    if (basis.controls_move) changers_ = model.tap_changers;
    for (const grid::TapChanger& changer : changers_) behind_tap_[changer.branch] = unknowns++;
    add_taps(model.channels);
    const std::vector<double> flows_pu = flows_for(basis, values_pu);
    add_channels(basis, values_pu, flows_pu);
    add_zero_injections(basis, flows_pu);
    solve(unknowns);
  }

  [[nodiscard]] Complex value_of(int unknown) const { return Complex(solution_[unknown]); }

  [[nodiscard]] double sigma_of(const Terms& terms) const {
    Vector sum = Vector::Zero(solution_.size());
    for (const auto& [unknown, coefficient] : terms) sum[unknown] += std::conj(Precise(coefficient));
    return static_cast<double>(std::sqrt(std::abs(sum.dot(factor_.solve(sum)))));
  }

  [[nodiscard]] Terms current(grid::BranchIndex index, grid::End end) const {
    const grid::BranchAdmittance y = admittance_of(network_.branches[index]);
    const bool at_from = end == grid::End::from;
    return {{behind_tap_[index], at_from ? y.ff : y.tf},
            {network_.branches[index].to, at_from ? y.ft : y.tt}};
  }

 private:
  using Precise = std::complex<long double>;
  using Vector = Eigen::Matrix<Precise, Eigen::Dynamic, 1>;
  using Matrix = Eigen::SparseMatrix<Precise>;

  static constexpr double model_error = 0.02;
  static constexpr double balance_sigma_min_pu = 0.001;

  // By branch: the largest current in use. With none, the case's flow or what meters bring to either end.
  // It is never under half the charging current.
  [[nodiscard]] std::vector<double> flows_for(const Basis& basis, std::span<const Complex> values_pu) const {
    std::vector<double> flows_pu(network_.branches.size(), no_value);
    std::vector<Complex> brought_pu(network_.buses.size());
    for (std::size_t index = 0; index < values_pu.size(); ++index) {
      const grid::Channel& channel = model_.channels[index];
      if (!basis.channels[index] || channel.branch < 0 || !basis.closed[channel.branch]) continue;
      if (std::isnan(flows_pu[channel.branch])) {
        brought_pu[channel.bus] += values_pu[index];
        brought_pu[bus_at(network_.branches[channel.branch], opposite(channel.end))] -= values_pu[index];
      }
      flows_pu[channel.branch] = std::fmax(flows_pu[channel.branch], std::abs(values_pu[index]));
    }
    const std::vector<Complex> usual_pu = case_voltages_pu(network_);
    for (std::size_t index = 0; index < flows_pu.size(); ++index) {
      const grid::Branch& branch = network_.branches[index];
      if (!std::isnan(flows_pu[index])) continue;
      flows_pu[index] = usual_pu.empty() || !branch.in_service
                            ? 1
                            : std::abs(current_into(branch, grid::End::from, usual_pu));
      for (const grid::BusIndex bus : {branch.from, branch.to}) {
        if (network_.buses[bus].zero_injection)
          flows_pu[index] = std::max(flows_pu[index], std::abs(brought_pu[bus]));
      }
    }
    for (std::size_t index = 0; index < flows_pu.size(); ++index)
      flows_pu[index] = std::max(flows_pu[index], 1.15 * std::abs(network_.branches[index].charging_pu) / 2);
    return flows_pu;
  }

  [[nodiscard]] double error_share(grid::BranchIndex branch, grid::End end) const {
    return std::hypot(model_error, end == grid::End::from ? tap_sigmas_[branch] : 0);
  }

  void add_row(const Terms& terms, Complex value_pu, double sigma_pu) {
    for (const auto& [unknown, coefficient] : terms)
      entries_.emplace_back(sides_.size(), unknown, Precise(coefficient / sigma_pu));
    sides_.emplace_back(value_pu / sigma_pu);
  }

  void add_channels(const Basis& basis, std::span<const Complex> values_pu,
                    std::span<const double> flows_pu) {
    for (std::size_t index = 0; index < values_pu.size(); ++index) {
      const grid::Channel& channel = model_.channels[index];
      if (!basis.channels[index]) continue;
      const double sigma_pu = std::hypot(channel.sigma_pu, channel.sigma_rel * std::abs(values_pu[index]));
      if (channel.kind == grid::ChannelKind::voltage) {
        add_row({{channel.bus, 1}}, values_pu[index], sigma_pu);
      } else if (basis.closed[channel.branch]) {
        add_row(current(channel.branch, channel.end), values_pu[index],
                std::hypot(sigma_pu, error_share(channel.branch, channel.end) * flows_pu[channel.branch]));
      }
    }
  }

  void add_zero_injections(const Basis& basis, std::span<const double> flows_pu) {
    for (grid::BusIndex bus = 0; bus < std::ssize(network_.buses); ++bus) {
      if (!basis.zero_injections[bus]) continue;
      Terms terms{{bus, network_.buses[bus].shunt_pu}};
      const grid::Range shunt_pu = grid::susceptance_range_pu(network_.buses[bus]);
      double sigma_pu =
          basis.controls_move ? shunt_pu.reach_from(network_.buses[bus].shunt_pu.imag()) / 3 : 0;
      for (const grid::BranchEnd& end : topology_.ends_at(bus)) {
        const grid::Branch& branch = network_.branches[end.branch];
        if (basis.closed[end.branch]) {
          std::ranges::copy(current(end.branch, end.end), std::back_inserter(terms));
          sigma_pu = std::hypot(sigma_pu, error_share(end.branch, end.end) * flows_pu[end.branch]);
        } else if (branch.in_service) {
          sigma_pu = std::hypot(sigma_pu, 1.15 * branch.charging_pu);  // It may still be live from this end.
        }
      }
      if (terms.size() > 1) add_row(terms, 0, std::max(sigma_pu, balance_sigma_min_pu));
    }
  }

  // The stars of one substation count as one end, so that three-winding units in parallel are a bank too.
  void add_taps(const std::vector<grid::Channel>& channels) {
    const auto bank_of = [&](const grid::TapChanger& changer) {
      const auto end_at = [&](grid::BusIndex bus) {
        return network_.buses[bus].is_star() ? ~network_.buses[bus].substation : bus;
      };
      return std::minmax(
          {end_at(network_.branches[changer.branch].from), end_at(network_.branches[changer.branch].to)});
    };
    std::map<std::pair<int, int>, int> in_parallel;
    for (const grid::TapChanger& changer : changers_) ++in_parallel[bank_of(changer)];
    std::vector<int> has_sensor(network_.buses.size()), leading_to_sensors(has_sensor.size());
    for (const grid::Channel& channel : channels) has_sensor[channel.bus] |= channel.branch < 0 ? 1 : 0;
    for (const grid::TapChanger& changer : changers_) {
      const grid::Branch& branch = network_.branches[changer.branch];
      leading_to_sensors[branch.from] += has_sensor[branch.to];
      leading_to_sensors[branch.to] += has_sensor[branch.from];
    }
    for (const grid::TapChanger& changer : changers_) {
      const grid::Branch& branch = network_.branches[changer.branch];
      const Complex furthest =
          std::polar(std::max(branch.tap / changer.tap.least, changer.tap.most / branch.tap),
                     changer.shift_rad.reach_from(branch.shift_rad));
      const int in_step =
          std::max({in_parallel[bank_of(changer)], has_sensor[branch.to] * leading_to_sensors[branch.from],
                    has_sensor[branch.from] * leading_to_sensors[branch.to]});
      tap_sigmas_[changer.branch] = 1.1 * std::abs(furthest - 1.0) / 5 * std::sqrt(in_step);
      add_row({{behind_tap_[changer.branch], 1}, {branch.from, -1}}, 0, tap_sigmas_[changer.branch]);
    }
  }

  // A faint pull towards the last round's values keeps the matrix regular where nothing determines a bus.
  // It must be very faint, or rows in which such a bus has a tiny coefficient come to bear on other buses.
  void solve(int unknowns) {
    constexpr int rounds = 4;
    Matrix rows(std::ssize(sides_), unknowns);
    rows.setFromTriplets(entries_.begin(), entries_.end());
    Matrix normal(unknowns, unknowns);
    normal.setIdentity();
    normal = Precise(1e-9L) * normal + Matrix(rows.adjoint() * rows);
    normal.diagonal() *= Precise(1 + 1e-17L);
    factor_.compute(normal);
    MERIDIAN_CHECK(factor_.info() == Eigen::Success);
    const Eigen::Map<const Vector> sides(sides_.data(), rows.rows());
    solution_ = Vector::Zero(unknowns);
    for (int round = 0; round < rounds; ++round)
      solution_ += factor_.solve(Vector(rows.adjoint() * (sides - rows * solution_)));
  }

  const grid::Model& model_;
  const grid::Network& network_;
  grid::Topology topology_;
  std::span<const grid::TapChanger> changers_;
  std::vector<double> tap_sigmas_ = std::vector<double>(network_.branches.size());
  std::vector<int> behind_tap_;  // By branch: the unknown that stands for its `from` bus.
  std::vector<Eigen::Triplet<Precise>> entries_;
  std::vector<Precise> sides_;
  Eigen::SimplicialLDLT<Matrix> factor_;
  Vector solution_;
};

LeastSquares::LeastSquares(const grid::Model& model, const Basis& basis, std::span<const Complex> values_pu)
    : equations_(std::make_unique<Equations>(model, basis, values_pu)) {}

LeastSquares::~LeastSquares() = default;

Complex LeastSquares::voltage_pu(grid::BusIndex bus) const { return equations_->value_of(bus); }

double LeastSquares::voltage_sigma_pu(grid::BusIndex bus) const { return equations_->sigma_of({{bus, 1}}); }

double LeastSquares::current_sigma_pu(grid::BranchIndex branch) const {
  return equations_->sigma_of(equations_->current(branch, grid::End::to));
}

}  // namespace meridian::bench
