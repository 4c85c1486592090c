#pragma once

#include "grid/case_file.hpp"
#include "grid/formats/matlab_script.hpp"

namespace meridian::grid {

// Once all else is read. Each field that is left, and isn't known to carry no current, gets a note, and any
// current may flow at the buses that it may name.
void account_for_unread_tables(const MatlabFields& fields, ImportedCase& imported);

}  // namespace meridian::grid
