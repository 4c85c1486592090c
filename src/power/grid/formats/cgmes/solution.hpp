#pragma once

// What an SV file's voltages show about the rest of it.

#include <set>

#include "grid/case_file.hpp"
#include "grid/formats/cgmes/objects.hpp"

namespace meridian::grid::cgmes {

using Ids = std::set<std::string, std::less<>>;

// Some writers put a zero for a flow, step or count that they don't know.
struct SolvedZeros {
  // A zero that the SSH file doesn't share is doubted, and counts only if it is believed.
  template <class Value>
  Value choose(const Object& subject, Value solved, Value scheduled) {
    if (solved != 0 || scheduled == 0) return solved;
    doubted.emplace(subject.id());
    return believed.contains(subject.id()) ? solved : scheduled;
  }

  Ids believed, doubted;
};

// By mRID of each load, generator, shunt and tap changer: how far its buses are out of balance, in MVA.
std::map<std::string, double> imbalances_beside_equipment(const Network& network);

// Finds the voltages that the SV file lacks.
void complete_voltages(ImportedCase& imported);

// SV files often give a converter no flow, so it gets what the voltages imply. So does equipment that is
// `idle` by every file, at a bus that the voltages show to be far out of balance.
void size_from_voltages(ImportedCase& imported, const Ids& converters, const Ids& idle);

}  // namespace meridian::grid::cgmes
