#pragma once

#include "grid/case_file.hpp"

namespace meridian::testing {

// Two lines from 10 to 20, a phase shifter to 30, and a line on to 40 with an open one back to 10.
constexpr std::string_view four_bus_case = R"(function mpc = four
mpc.baseMVA = 100;
mpc.bus = [
  10 3  0  0 0 0 1 1.02  0 230 1 1.1 0.9;
  20 1  0  0 0 5 1 1.00 -2 230 1 1.1 0.9;
  30 1 40 10 0 0 1 1.00 -4 115 1 1.1 0.9;
  40 1 20  5 0 0 2 0.99 -5 115 1 1.1 0.9;
];
mpc.gen = [ 10 60 0 Inf -Inf 1.02 100 1 200 0 ];
mpc.branch = [
  10 20 0.01 0.10 0.02 250 0 0 0    0 1;
  20 10 0.02 0.12 0.02 250 0 0 0    0 1;
  20 30 0    0.05 0    100 0 0 0.98 3 1;
  30 40 0.03 0.09 0.01   0 0 0 0    0 1;
  40 10 0.03 0.09 0.01   0 0 0 0    0 0;
];
)";

inline grid::Network four_buses() { return grid::parse_case(four_bus_case, "four.m").network; }

}  // namespace meridian::testing
