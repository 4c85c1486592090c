#include "switching/planner.hpp"

#include "grid/cell_model.hpp"
#include "site/history/history.hpp"
#include "site/history/orders.hpp"
#include "switching/precedence.hpp"

namespace meridian::switching {

Planner::Planner(const grid::ModelPtr& model)
    : model_(model), lineage_(model->part ? model->part->whole : model) {}

bool Planner::sees(const grid::Position& position) const {
  if (!model_->part) return true;
  if (position.device != grid::Device::switch_)
    return std::ranges::binary_search(model_->part->branches, position.index);
  const grid::Equipment& equipment = *model_->part->whole->network.equipment;
  const auto has = [&](grid::NodeIndex node) {
    return std::ranges::binary_search(model_->part->buses, equipment.nodes[node].bus);
  };
  return has(equipment.switches[position.index].from) || has(equipment.switches[position.index].to);
}

std::vector<SettingPtr> Planner::plan(const site::Site& site, const SavedReports& reports, Slot first,
                                      Slot last) {
  const grid::Model& whole = whole_of(*model_);
  if (points_.empty() && !reports.empty()) points_ = points_of(whole.network);

  std::set<Slot> slots{first};
  for (const Instant time : reports.times_of_change())
    slots.insert(std::max(first, site.settings.rate.at_or_after(time)));
  if (site.history) {
    for (const Slot slot : site.history->models->order_slots(first, std::max(last, *slots.rbegin())))
      slots.insert(slot);
  }
  std::map<Digest, std::vector<grid::Position>> orders;
  std::vector<SettingPtr> planned;
  for (const Slot slot : slots) {
    Digest lineage = lineage_of_orders(site, slot);
    // Orders go by the circuits of their own slot's model. One that serves past its time keeps what it had.
    if (!orders_.contains(lineage) && site.ready_model_at(slot)->hash != model_->hash) {
      const std::vector<SettingPtr>& before = planned.empty() ? planned_ : planned;
      lineage = before.empty() ? Digest{} : before.back()->orders;
    } else if (!orders_.contains(lineage) && site.history) {
      orders_[lineage] = site.history->models->orders_at(slot, whole);
    }
    const std::vector<Report> reported =
        lineage_.follow(site, first, reports.in_force_at(site.settings.rate.time_of(slot)));
    std::vector<grid::Position> positions = orders[lineage] = orders_[lineage];
    // With no orders, these are settings that the model has itself. They matter only against reports.
    if (lineage == Digest{} && reported.empty()) positions.clear();
    positions = positions_from(whole.network, std::move(positions), points_, reported);
    std::erase_if(positions, [&](const grid::Position& position) { return !sees(position); });
    Setting setting{model_, grid::SwitchingState(std::move(positions)), nullptr, slot, lineage};
    if (!planned.empty() && planned.back()->state == setting.state && planned.back()->orders == lineage)
      continue;
    const auto same = std::ranges::find(planned_, setting.state, &Setting::state);
    if (!setting.state.empty())
      setting.arrangement = same != planned_.end()
                                ? (*same)->arrangement
                                : grid::arrange(*model_, setting.state, site.settings.model_error == 0);
    planned.push_back(std::make_shared<const Setting>(std::move(setting)));
  }
  orders_ = std::move(orders);
  return planned_ = std::move(planned);
}

}  // namespace meridian::switching
