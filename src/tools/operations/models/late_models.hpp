#pragma once

#include <nlohmann/json.hpp>

#include "site/site.hpp"

namespace meridian::operations {

// Each model that a cell's estimates went on using, within the last hour, after a change had replaced it:
// {cell, model, until, replaced_by}. `nodes` are those of gather_status. It may build several models.
nlohmann::json late_models(const site::Site& site, const nlohmann::json& nodes, Instant now);

// Whether a gateway's word on the model that is `due` shows that there are none. This needs no model.
bool all_use_the_model_due(const site::Site& site, const nlohmann::json& nodes, const nlohmann::json& due,
                           Instant now);

// A line for each.
std::string describe_late_models(const nlohmann::json& late);

}  // namespace meridian::operations
