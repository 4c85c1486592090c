#include "switching/unmet_orders.hpp"

#include "grid/arrangement.hpp"
#include "site/folder.hpp"
#include "switching/feed.hpp"
#include "switching/precedence.hpp"
#include "switching/report_lineage.hpp"

namespace meridian::switching {

std::vector<std::string> switches_against_orders(const site::SitePtr& site, Slot slot) {
  const grid::ModelPtr model = site->model_at(slot);
  const grid::Network& network = model->network;
  std::vector<grid::Position> orders = site->history->models->orders_at(slot, *model);
  const std::vector<grid::BranchIndex> ordered = branches_ordered_closed(orders);
  if (!network.equipment || ordered.empty()) return {};
  Feed feed(site, std::make_shared<net::Tls>(site::user_credential(*site)));
  const grid::SwitchingState state(positions_from(network, std::move(orders), points_of(network),
                                                  ReportLineage(model).follow(*site, slot, feed.read(2s))));
  std::vector<std::string> names;
  for (const grid::SwitchIndex index : switches_around_stubs(network, state, ordered)) {
    const grid::Position* position = state.find(grid::Device::switch_, index);
    if (position != nullptr && !position->is_signed)
      names.push_back(network.equipment->switches[index].label.name);
  }
  return names;
}

}  // namespace meridian::switching
