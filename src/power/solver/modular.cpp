#include "solver/modular.hpp"

#include <array>
#include <cmath>

namespace meridian::solver::modular {
namespace {

constexpr Residue find_imaginary_unit() {
  for (Residue base = 2;; ++base) {
    const Residue root = power(base, (prime - 1) / 4);
    if (multiply(root, root) == prime - 1) return root;
  }
}

constexpr Residue imaginary_unit = find_imaginary_unit();
constexpr Residue half = (prime + 1) / 2;

constexpr int digits = std::numeric_limits<double>::digits;
constexpr int exponent_min = std::numeric_limits<double>::min_exponent - digits;

// What a whole mantissa is multiplied by, for each exponent of frexp() from the least.
constexpr auto scales = [] {
  std::array<Residue, std::numeric_limits<double>::max_exponent - exponent_min + 1> table{
      power(half, digits - exponent_min)};
  for (std::size_t at = 1; at < table.size(); ++at) table.at(at) = add(table.at(at - 1), table.at(at - 1));
  return table;
}();

}  // namespace

Residue image_of(double value) {
  int exponent = 0;
  const auto mantissa = static_cast<Residue>(std::ldexp(std::frexp(std::abs(value), &exponent), digits));
  const Residue magnitude = multiply(mantissa, scales.at(exponent - exponent_min));
  return value < 0 ? negate(magnitude) : magnitude;
}

Residue image_of(Complex value) {
  return add(image_of(value.real()), multiply(imaginary_unit, image_of(value.imag())));
}

}  // namespace meridian::solver::modular
