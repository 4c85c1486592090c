#pragma once

#include "operations/upgrade.hpp"

namespace meridian::operations {

// From release 0.4 a station is found in its stream by its PMU id alone. Before that begins, this writes
// `pmu=` into the address of each station that the concentrators read from a lone PMU with another id, and
// waits until that model holds. Throws Error.
void name_lone_pmus(changes::ChangeClient& change_client, const std::string& note, const Progress& progress);

}  // namespace meridian::operations
