#include "baselines.hpp"

#include <cholmod.h>
#include <klu.h>

#include <Eigen/SparseCholesky>
#include <map>

#include "base/error.hpp"

namespace meridian::solver::bench {
namespace {

using Matrix = Eigen::SparseMatrix<Complex>;

// The upper triangle of the gain matrix, and the right-hand side.
class Assembled : public Baseline {
 public:
  explicit Assembled(const Rows& rows) : place_of_(rows.bus_count()), right_(rows.bus_count()) {
    Graph graph(rows.bus_count());
    for (RowIndex row = 0; row < rows.size(); ++row) {
      std::vector<Node> buses;
      for (const Term& term : rows.terms(row)) buses.push_back(term.bus);
      graph.join_all(buses);
    }
    const std::vector<Node> order = order_by_least_fill(graph);
    std::vector<Eigen::Triplet<Complex>> entries;
    for (int place = 0; place < rows.bus_count(); ++place) place_of_[order[place]] = place;
    for (BusIndex bus = 0; bus < rows.bus_count(); ++bus) {
      entries.emplace_back(place_of_[bus], place_of_[bus], 1);
      for (const Node other : graph.neighbours(bus)) {
        if (place_of_[other] < place_of_[bus]) entries.emplace_back(place_of_[other], place_of_[bus], 0);
      }
    }
    upper_.resize(rows.bus_count(), rows.bus_count());
    upper_.setFromTriplets(entries.begin(), entries.end());
    for (RowIndex row = 0; row < rows.size(); ++row) list_row(rows, row);
  }

  void solve(const NormalEquations::Inputs& inputs, std::span<Complex> voltages_pu) final {
    upper_.coeffs().setZero();
    right_.setZero();
    Complex* const values = upper_.valuePtr();
    for (std::size_t row = 0; row < spans_.size(); ++row) {
      if (inputs.used[row] == 0) continue;
      const double weight = 1 / inputs.problem.variances[row];
      const auto [first, end, first_entry] = spans_[row];
      const int* entry = &entries_[first_entry];
      for (int i = first; i < end; ++i) {
        const Complex weighted = std::conj(coefficients_[i]) * weight;
        right_[places_[i]] += weighted * inputs.problem.values_pu[row];
        values[*entry++] += (weighted * coefficients_[i]).real();
        for (int j = i + 1; j < end; ++j) values[*entry++] += weighted * coefficients_[j];
      }
    }
    for (std::size_t bus = 0; bus < place_of_.size(); ++bus) {
      if (inputs.pinned[bus] == 0) continue;
      Complex& diagonal = values[upper_.outerIndexPtr()[place_of_[bus] + 1] - 1];
      diagonal += std::max(diagonal.real(), 1e6);
    }
    const Complex* const solution = factor_and_solve();
    for (std::size_t bus = 0; bus < place_of_.size(); ++bus) voltages_pu[bus] = solution[place_of_[bus]];
  }

 protected:
  virtual const Complex* factor_and_solve() = 0;

  Matrix& upper() { return upper_; }
  Eigen::VectorXcd& right() { return right_; }

 private:
  void list_row(const Rows& rows, RowIndex row) {
    std::map<int, Complex> merged;
    for (const Term& term : rows.terms(row)) {
      if (term.applies(rows.out_of_service())) merged[place_of_[term.bus]] += term.coefficient;
    }
    const auto first = static_cast<int>(places_.size());
    spans_.push_back({first, first + static_cast<int>(merged.size()), static_cast<int>(entries_.size())});
    for (auto a = merged.begin(); a != merged.end(); ++a) {
      places_.push_back(a->first);
      coefficients_.push_back(a->second);
      for (auto b = a; b != merged.end(); ++b) {
        entries_.push_back(static_cast<int>(&upper_.coeffRef(a->first, b->first) - upper_.valuePtr()));
      }
    }
  }

  std::vector<int> place_of_;
  std::vector<std::array<int, 3>> spans_;
  std::vector<int> places_;
  std::vector<Complex> coefficients_;
  std::vector<int> entries_;
  Matrix upper_;
  Eigen::VectorXcd right_;
};

class EigenLdlt : public Assembled {
 public:
  explicit EigenLdlt(const Rows& rows) : Assembled(rows) { ldlt_.analyzePattern(upper()); }
  [[nodiscard]] std::string name() const override { return "Eigen SimplicialLDLT"; }

 private:
  const Complex* factor_and_solve() override {
    ldlt_.factorize(upper());
    solution_ = ldlt_.solve(right());
    return solution_.data();
  }

  Eigen::SimplicialLDLT<Matrix, Eigen::Upper, Eigen::NaturalOrdering<int>> ldlt_;
  Eigen::VectorXcd solution_;
};

class Cholmod : public Assembled {
 public:
  explicit Cholmod(const Rows& rows) : Assembled(rows) {
    cholmod_start(&common_);
    common_.supernodal = CHOLMOD_SIMPLICIAL;
    common_.nmethods = 1;
    common_.method[0].ordering = CHOLMOD_NATURAL;
    common_.postorder = 0;
    common_.print = 0;
    const auto size = static_cast<std::size_t>(rows.bus_count());
    matrix_ = {.nrow = size,
               .ncol = size,
               .nzmax = static_cast<std::size_t>(upper().nonZeros()),
               .p = upper().outerIndexPtr(),
               .i = upper().innerIndexPtr(),
               .x = upper().valuePtr(),
               .stype = 1,
               .itype = CHOLMOD_INT,
               .xtype = CHOLMOD_COMPLEX,
               .dtype = CHOLMOD_DOUBLE,
               .sorted = 1,
               .packed = 1};
    vector_ = {.nrow = size,
               .ncol = 1,
               .nzmax = size,
               .d = size,
               .x = right().data(),
               .xtype = CHOLMOD_COMPLEX,
               .dtype = CHOLMOD_DOUBLE};
    factor_ = cholmod_analyze(&matrix_, &common_);
  }
  ~Cholmod() override {
    for (cholmod_dense*& dense : work_) cholmod_free_dense(&dense, &common_);
    cholmod_free_factor(&factor_, &common_);
    cholmod_finish(&common_);
  }
  [[nodiscard]] std::string name() const override { return "CHOLMOD simplicial"; }

 private:
  const Complex* factor_and_solve() override {
    cholmod_factorize(&matrix_, factor_, &common_);
    cholmod_solve2(CHOLMOD_A, factor_, &vector_, nullptr, &work_[0], nullptr, &work_[1], &work_[2], &common_);
    return static_cast<const Complex*>(work_[0]->x);
  }

  cholmod_common common_{};
  cholmod_sparse matrix_{};
  cholmod_dense vector_{};
  cholmod_factor* factor_ = nullptr;
  std::array<cholmod_dense*, 3> work_{};
};

// The first factorisation is of the identity, so every later one pivots on the diagonal, which is right for a
// positive definite matrix.
class Klu : public Assembled {
 public:
  explicit Klu(const Rows& rows) : Assembled(rows), full_(upper().selfadjointView<Eigen::Upper>()) {
    for (int column = 0; column < upper().cols(); ++column) {
      for (Matrix::InnerIterator entry(upper(), column); entry; ++entry) {
        mirrors_.emplace_back(&full_.coeffRef(entry.row(), column), &full_.coeffRef(column, entry.row()));
      }
    }
    klu_defaults(&common_);
    common_.btf = 0;
    common_.scale = -1;
    symbolic_ = klu_analyze_given(rows.bus_count(), full_.outerIndexPtr(), full_.innerIndexPtr(), nullptr,
                                  nullptr, &common_);
    numeric_ = klu_z_factor(full_.outerIndexPtr(), full_.innerIndexPtr(), values(), symbolic_, &common_);
    MERIDIAN_CHECK(numeric_ != nullptr);
  }
  ~Klu() override {
    klu_z_free_numeric(&numeric_, &common_);
    klu_free_symbolic(&symbolic_, &common_);
  }
  [[nodiscard]] std::string name() const override { return "KLU refactor"; }

 private:
  double* values() { return reinterpret_cast<double*>(full_.valuePtr()); }

  const Complex* factor_and_solve() override {
    const Complex* value = upper().valuePtr();
    for (const auto& [above, below] : mirrors_) {
      *below = std::conj(*value);
      *above = *value++;
    }
    klu_z_refactor(full_.outerIndexPtr(), full_.innerIndexPtr(), values(), symbolic_, numeric_, &common_);
    klu_z_solve(symbolic_, numeric_, static_cast<int>(full_.rows()), 1,
                reinterpret_cast<double*>(right().data()), &common_);
    return right().data();
  }

  Matrix full_;
  std::vector<std::pair<Complex*, Complex*>> mirrors_;
  klu_common common_{};
  klu_symbolic* symbolic_ = nullptr;
  klu_numeric* numeric_ = nullptr;
};

}  // namespace

std::vector<std::unique_ptr<Baseline>> make_baselines(const Rows& rows) {
  std::vector<std::unique_ptr<Baseline>> baselines;
  baselines.push_back(std::make_unique<Cholmod>(rows));
  baselines.push_back(std::make_unique<Klu>(rows));
  baselines.push_back(std::make_unique<EigenLdlt>(rows));
  return baselines;
}

}  // namespace meridian::solver::bench
