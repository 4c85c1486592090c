#pragma once

// A sum of phasors as channels.csv has it: "CT1 + CT2", or "(IA + IB + IC) - (JA + JB + JC)". A sign has a
// blank on each side, and what is in brackets is one term, named as a channel would be.

#include "grid/model.hpp"

namespace meridian::grid {

constexpr std::size_t terms_max = 16;

std::vector<Term> parse_sum(std::string_view text);  // Empty unless it is a sum of different terms.
std::string format_sum(const std::vector<Term>& terms);

// CTs' errors go with the current through each, which may be far more than their sum. This is the part of a
// sum's sigma that allows for 1,000 A passing through all of them.
double default_sigma_of_sum_pu(const Network& network, const Channel& channel);

}  // namespace meridian::grid
