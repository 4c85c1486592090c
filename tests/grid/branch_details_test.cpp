#include <gtest/gtest.h>

#include "base/error.hpp"
#include "grid/formats/matpower.hpp"

namespace meridian::grid {
namespace {

// Two circuits, the second with line reactors, whose rows are then replaced by ones with these reactances.
// Returns the reactance of the one that has the reactors.
double with_reactors(double first_pu, const std::vector<double>& reactances_pu) {
  const Network network{.buses = {{.number = 1, .type = BusType::reference}, {.number = 2}},
                        .branches = {{0, 1, "A", {0, first_pu}}, {0, 1, "B", {0, 0.2}, 0, {0, -0.3}}}};
  std::string text = format_case(network);
  text += "mpc.branch = [\n";
  for (const double reactance_pu : reactances_pu)
    text += fmt::format("1 2 0 {} 0 0 0 0 0 0 1;\n", reactance_pu);
  text += "];\n";
  const std::size_t own = text.find("\t1\t2\t1\t'A'");
  text.erase(own, text.find('\n', own) - own);
  for (const Branch& branch : parse_matpower(text, "grid.m").network.branches) {
    if (branch.circuit == "B" && branch.from_shunt_pu.imag() == -0.3) return branch.impedance_pu.imag();
  }
  return 0;
}

TEST(BranchDetails, StayWithTheirCircuitWhenParallelRowsComeAndGo) {
  for (const auto& rows :
       std::vector<std::vector<double>>{{0.2}, {0.3, 0.1, 0.2}, {0.1, 0.2, 0.2}, {0.2, 0.1}})
    EXPECT_EQ(with_reactors(0.1, rows), 0.2);
  EXPECT_EQ(with_reactors(0.1, {0.1, 0.25}), 0.25);
  EXPECT_EQ(with_reactors(0.2, {0.2, 0.2}), 0.2);
  EXPECT_THROW(with_reactors(0.1, {0.1}), Error);
  EXPECT_THROW(with_reactors(0.2, {0.3, 0.2, 0.2}), Error);
}

}  // namespace
}  // namespace meridian::grid
