#pragma once

// A network's equipment, as extra tables of a MATPOWER case.

#include "grid/formats/matpower_tables.hpp"

namespace meridian::grid {

void write_equipment_tables(const Network& network, TableWriter& out);

// Does nothing for a case without them. A bus, branch or generator that they lack, as after an edit of the
// main tables, is connected without switches.
void read_equipment_tables(const MatlabFields& fields, CaseBuilder& builder, Network& network);

}  // namespace meridian::grid
