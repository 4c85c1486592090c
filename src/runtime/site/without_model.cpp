#include "site/without_model.hpp"

#include "site/history/change_file.hpp"
#include "site/history/history.hpp"
#include "site/history/orders.hpp"

namespace meridian::site {

bool lacks_model(const Site& site) { return site.models.front().model == no_model(); }

SitePtr with_model(const SitePtr& site) {
  if (!lacks_model(*site)) return site;
  // The folder may be read-only, and so lack some of the changes.
  std::vector<ChangePtr> changes = site->history->changes;
  std::ranges::copy(site->history->lost_revocations, std::back_inserter(changes));
  return apply_changes(load_site_despite_damage(site->folder), changes, wall_clock());
}

std::string name_of_model_due(const Site& site, const grid::Model& model, Slot slot) {
  const Digest orders = lineage_of_orders(site, slot);
  return to_hex(model.hash) + (orders == Digest{} ? "" : to_hex(orders));
}

std::vector<int> count_buses_by_cell(const grid::Model& model) {
  std::vector<int> counts(model.cells.count());
  for (const grid::Bus& bus : model.network.buses) ++counts.at(bus.cell - 1);
  return counts;
}

}  // namespace meridian::site
