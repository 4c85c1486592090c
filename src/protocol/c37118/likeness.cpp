// Whether two configurations give a data frame the same meaning.

#include <algorithm>

#include "c37118/data.hpp"

namespace meridian::c37118 {
namespace {

bool begin_alike(std::string_view left, std::string_view right) {
  const auto as_in_cfg2 = [](std::string_view name) {
    name = name.substr(0, 16);
    return name.substr(0, name.find_last_not_of(' ') + 1);
  };
  return as_in_cfg2(left) == as_in_cfg2(right);
}

bool agree_across_kinds(const Pmu& left, const Pmu& right) {
  const auto are_named_alike = [](const auto& one, const auto& other) {
    return begin_alike(one.name, other.name);
  };
  const auto have_like_bits = [](const DigitalWord& one, const DigitalWord& other) {
    return one.valid_bits == other.valid_bits && std::ranges::equal(one.names, other.names, begin_alike);
  };
  if (std::tie(left.id, left.format, left.nominal_hz) != std::tie(right.id, right.format, right.nominal_hz) ||
      !std::ranges::equal(left.phasors, right.phasors, are_named_alike) ||
      !std::ranges::equal(left.analogs, right.analogs, are_named_alike) ||
      !std::ranges::equal(left.digitals, right.digitals, have_like_bits))
    return false;
  for (std::size_t index = 0; index < left.phasors.size(); ++index) {
    const Complex factor = phasor_factor(left, index);
    const bool is_near =
        std::abs(phasor_factor(right, index) - factor) <= scale_rounding(left, index) * std::abs(factor);
    if (!is_near || left.phasors[index].is_current != right.phasors[index].is_current) return false;
  }
  return true;
}

}  // namespace

// A CFG-2 gives an integer's scale in whole steps, and a CFG-3 as a float. Rounding that costs more than a
// tenth of the standard's 1% is a difference all the same.
double scale_rounding(const Pmu& pmu, std::size_t index) {
  constexpr double step_of_cfg2 = 1e-5, float_error = 1.2e-7, share_max = 1e-3;
  return pmu.format.float_phasors
             ? 0
             : std::min(share_max, step_of_cfg2 / std::abs(pmu.phasors[index].scale) + float_error);
}

bool read_alike(const Configuration& left, const Configuration& right) {
  return left.time_base == right.time_base && std::ranges::equal(left.pmus, right.pmus, reads_like);
}

bool mean_the_same(const Configuration& left, const Configuration& right) {
  if (left.type == right.type) return read_alike(left, right);
  return left.time_base == right.time_base && std::ranges::equal(left.pmus, right.pmus, agree_across_kinds);
}

}  // namespace meridian::c37118
