#include "solver/reference.hpp"

#include <Eigen/SparseLU>
#include <map>
#include <set>

#include "base/error.hpp"

namespace meridian::solver::testing {
namespace {

// -1 has no root modulo this prime, so the pairs form a field.
struct Exact {
  static constexpr std::int64_t prime = (std::int64_t{1} << 61) - 1;
  std::int64_t real = 0;
  std::int64_t imag = 0;

  static Exact reduced(__int128 re, __int128 im) {
    return {static_cast<std::int64_t>(re % prime), static_cast<std::int64_t>(im % prime)};
  }
  static __int128 of(double value) {
    int exponent = 0;
    const auto mantissa = static_cast<__int128>(std::frexp(value, &exponent) * 0x1p53);
    return mantissa * (std::int64_t{1} << (exponent - 53 + 61 * 20) % 61);  // 2^61 is 1.
  }
  static Exact of(Complex value) { return reduced(of(value.real()), of(value.imag())); }

  [[nodiscard]] bool is_zero() const { return real == 0 && imag == 0; }
  Exact operator+(Exact b) const { return reduced(real + b.real, imag + b.imag); }
  Exact operator-() const { return {-real, -imag}; }
  Exact operator*(Exact b) const {
    return reduced(__int128{real} * b.real - __int128{imag} * b.imag,
                   __int128{real} * b.imag + __int128{imag} * b.real);
  }
  Exact operator/(Exact b) const {
    const Exact conjugate{b.real, -b.imag};
    Exact result = *this * conjugate;
    Exact square = b * conjugate;
    for (std::int64_t bits = prime - 2; bits != 0; bits /= 2, square = square * square) {
      if (bits % 2 != 0) result = result * square;
    }
    return result;
  }
};

using ExactRow = std::map<int, Exact>;

struct Equation {
  std::map<int, Complex> rounded;
  ExactRow exact;

  void add(int bus, Complex value, Exact exact_value) {
    rounded[bus] += value;
    exact[bus] = exact[bus] + exact_value;
    if (exact[bus].is_zero()) exact.erase(bus);
  }

  void add_current(const grid::Branch& branch, bool at_from) {
    const Complex ratio = std::polar(branch.tap, branch.shift_rad);
    const Exact t = Exact::of(ratio);
    const Exact t_conjugate = Exact::of(std::conj(ratio));
    const Exact series = Exact{1} / Exact::of(branch.impedance_pu);
    const Exact own = series + Exact::of(Complex{0, branch.charging_pu / 2});
    const grid::BranchAdmittance y = grid::admittance_of(branch);
    if (at_from) {
      add(branch.from, y.ff, own / (t * t_conjugate) + Exact::of(branch.from_shunt_pu));
      add(branch.to, y.ft, -series / t_conjugate);
    } else {
      add(branch.to, y.tt, own + Exact::of(branch.to_shunt_pu));
      add(branch.from, y.tf, -series / t);
    }
  }
};

std::vector<Equation> equations_of(const grid::Model& model, const std::vector<std::uint8_t>& branch_open) {
  const grid::Network& network = model.network;
  std::vector<Equation> equations;
  for (const grid::Channel& channel : model.channels) {
    Equation& equation = equations.emplace_back();
    if (channel.kind == grid::ChannelKind::voltage) {
      equation.add(channel.bus, 1, Exact{1});
    } else if (branch_open[channel.branch] == 0) {
      equation.add_current(network.branches[channel.branch], channel.end == grid::End::from);
    }
  }
  std::vector<Equation> injections(network.buses.size());
  for (std::size_t index = 0; index < network.branches.size(); ++index) {
    if (branch_open[index] != 0) continue;
    injections[network.branches[index].from].add_current(network.branches[index], true);
    injections[network.branches[index].to].add_current(network.branches[index], false);
  }
  for (int bus = 0; bus < std::ssize(network.buses); ++bus) {
    injections[bus].add(bus, network.buses[bus].shunt_pu, Exact::of(network.buses[bus].shunt_pu));
    if (network.buses[bus].zero_injection) equations.push_back(injections[bus]);
  }
  return equations;
}

// Reduced row echelon form, a row at a time. A bus is observable exactly when its row there has no other.
class Echelon {
 public:
  void add(ExactRow row) {
    for (const auto& [bus, value] : ExactRow(row)) {
      if (rows_.contains(bus)) subtract(row, bus);
    }
    if (row.empty()) return;
    const int pivot = row.begin()->first;
    const Exact scale = Exact{1} / row.begin()->second;
    for (auto& [bus, value] : row) value = value * scale;
    rows_[pivot] = row;
    std::set<int> changed = std::move(holders_[pivot]);
    for (const int other : changed) {
      if (rows_[other].contains(pivot)) subtract(rows_[other], pivot);
    }
    changed.insert(pivot);
    for (const auto& [bus, value] : row) holders_[bus].insert(changed.begin(), changed.end());
  }

  [[nodiscard]] bool is_pivot(int bus) const { return rows_.contains(bus); }
  [[nodiscard]] bool is_alone(int bus) const { return is_pivot(bus) && rows_.at(bus).size() == 1; }

 private:
  void subtract(ExactRow& row, int pivot) const {
    const Exact factor = -row.at(pivot);
    for (const auto& [bus, value] : rows_.at(pivot)) {
      row[bus] = row[bus] + factor * value;
      if (row[bus].is_zero()) row.erase(bus);
    }
  }

  std::map<int, ExactRow> rows_;  // By pivot.
  std::map<int, std::set<int>> holders_;
};

}  // namespace

struct Reference::Parts {
  std::vector<std::uint8_t> observable;
  std::vector<double> variances;
  int rows = 0;
  Eigen::SparseMatrix<Complex> matrix;  // Rows first, then buses.
  Eigen::SparseLU<Eigen::SparseMatrix<Complex>> lu;
  Eigen::VectorXcd solution;

  [[nodiscard]] Eigen::VectorXcd solve(const Eigen::VectorXcd& right) const {
    Eigen::VectorXcd result = lu.solve(right);
    for (int step = 0; step < 2; ++step) result += lu.solve(right - matrix * result).eval();
    return result;
  }
  [[nodiscard]] Eigen::VectorXcd inverse_column(int index) const {
    return solve(Eigen::VectorXcd::Unit(matrix.rows(), index));
  }
};

Reference::Reference(const grid::Model& model, std::span<const Complex> values,
                     std::span<const double> variances, const std::vector<std::uint8_t>& branch_open)
    : parts_(std::make_unique<Parts>()) {
  const std::vector<Equation> equations = equations_of(model, branch_open);
  const int rows = parts_->rows = static_cast<int>(equations.size());
  const auto buses = static_cast<int>(model.network.buses.size());
  const auto counts = [&](int row) { return std::isfinite(variances[row]) && !equations[row].exact.empty(); };
  Echelon echelon;
  for (int row = 0; row < rows; ++row) {
    if (counts(row)) echelon.add(equations[row].exact);
  }

  // Buses that are not pivots are set to 0, and rows that don't count stand alone.
  std::vector<Eigen::Triplet<Complex>> entries;
  Eigen::VectorXcd right = Eigen::VectorXcd::Zero(rows + buses);
  parts_->variances.resize(rows);
  for (int row = 0; row < rows; ++row) {
    if (!counts(row)) {
      entries.emplace_back(row, row, 1);
      continue;
    }
    parts_->variances[row] = std::max(variances[row], 1e-16);  // Exact rows may repeat each other.
    entries.emplace_back(row, row, parts_->variances[row]);
    right[row] = values[row];
    for (const auto& [bus, value] : equations[row].rounded) {
      if (!echelon.is_pivot(bus)) continue;
      entries.emplace_back(row, rows + bus, value);
      entries.emplace_back(rows + bus, row, std::conj(value));
    }
  }
  for (int bus = 0; bus < buses; ++bus) {
    parts_->observable.push_back(echelon.is_alone(bus) ? 1 : 0);
    if (!echelon.is_pivot(bus)) entries.emplace_back(rows + bus, rows + bus, 1);
  }
  parts_->matrix.resize(rows + buses, rows + buses);
  parts_->matrix.setFromTriplets(entries.begin(), entries.end());
  parts_->lu.compute(parts_->matrix);
  MERIDIAN_CHECK(parts_->lu.info() == Eigen::Success);
  parts_->solution = parts_->solve(right);
}

Reference::~Reference() = default;

const std::vector<std::uint8_t>& Reference::observable() const { return parts_->observable; }

Complex Reference::voltage(int bus) const { return parts_->solution[parts_->rows + bus]; }

std::vector<Complex> Reference::covariances_with(int bus) const {
  const Eigen::VectorXcd column = -parts_->inverse_column(parts_->rows + bus);
  return {column.begin() + parts_->rows, column.end()};
}

Complex Reference::residual(int row) const { return parts_->variances[row] * parts_->solution[row]; }

double Reference::redundancy(int row) const {
  return parts_->variances[row] * parts_->inverse_column(row)[row].real();
}

}  // namespace meridian::solver::testing
