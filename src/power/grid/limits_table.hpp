#pragma once

// limits.csv, for model_tables.hpp.

#include "grid/model.hpp"
#include "tables/csv_reader.hpp"

namespace meridian::grid {

// By increasing bus. Rows at zero injections confirm or end those.
std::vector<InjectionLimit> limits_in(tables::CsvReader table, Network& network,
                                      BranchIndex first_new_feeder);
std::string format_limits(const Model& model);

}  // namespace meridian::grid
