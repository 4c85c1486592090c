#pragma once

#include "site/site.hpp"

// Reading a model takes 30 µs a bus, which is seconds on a large grid. A command that needs only the nodes,
// the settings and the credentials does without.

namespace meridian::site {

// Like open_site_despite_damage, but its only model is empty, whatever changes are applied to it.
SitePtr open_site_without_model(const std::filesystem::path& folder);
bool lacks_model(const Site& site);
// Such a site with its models after all. Any other is returned as it is.
SitePtr with_model(const SitePtr& site);

// What a gateway tells such a command. The name is the model's hash, and then the lineage of any orders.
std::string name_of_model_due(const Site& site, const grid::Model& model, Slot slot);
std::vector<int> count_buses_by_cell(const grid::Model& model);  // From cell 1.

}  // namespace meridian::site
