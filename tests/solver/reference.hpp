#pragma once

#include <memory>
#include <span>
#include <vector>

#include "grid/model.hpp"

namespace meridian::solver::testing {

// The same answers by other means, with none of the solver's code: ranks among Gaussian integers modulo
// 2^61 - 1, and estimates from the unsquared system [R H; Hᴴ 0] by Eigen's pivoting LU.
class Reference {
 public:
  Reference(const grid::Model& model, std::span<const Complex> values, std::span<const double> variances,
            const std::vector<std::uint8_t>& branch_open);
  ~Reference();

  [[nodiscard]] const std::vector<std::uint8_t>& observable() const;
  [[nodiscard]] Complex voltage(int bus) const;
  [[nodiscard]] std::vector<Complex> covariances_with(int bus) const;  // A column, by bus.
  [[nodiscard]] Complex residual(int row) const;
  [[nodiscard]] double redundancy(int row) const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace meridian::solver::testing
