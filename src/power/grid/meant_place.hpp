#pragma once

// What users' tables have named, in terms that outlast one model.

#include "base/codec.hpp"
#include "grid/topology.hpp"

namespace meridian::grid {

// A bus, a pair of them, or the end at `bus` of a branch. Buses go by number.
struct NumberedPlace {
  std::int32_t bus = 0, to_bus = 0;
  std::string circuit;
  MERIDIAN_FIELDS(bus, to_bus, circuit)
  static constexpr std::int32_t unknown = -1;  // For a name that the network lacks.

  bool operator==(const NumberedPlace&) const = default;
};

NumberedPlace term_of(const Network& network, BranchIndex branch, End end);

struct MeantPlace {
  NumberedPlace term;
  std::string id;  // The mRID of its node or branch, if the network has those.
  End end{};
  MERIDIAN_FIELDS(term, id, end)

  bool operator==(const MeantPlace&) const = default;
};

MeantPlace meant_node(const Network& network, std::int32_t node);  // Bus i's anchor is node i.
MeantPlace meant_end(const Network& network, const BranchEnd& end);

// Both give its numbers in this network, or nothing if that lacks its mRID.
std::optional<NumberedPlace> node_by_mrid(const Network& network, const MeantPlace& meant);
std::optional<NumberedPlace> end_by_mrid(const Network& network, const MeantPlace& meant);

}  // namespace meridian::grid
