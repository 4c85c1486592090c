#include "site/history/orders.hpp"

#include "grid/equipment/directory.hpp"
#include "site/history/history.hpp"

namespace meridian::site {
namespace {

bool is_within_ranges(const SetTap& setting, const grid::Model& model) {
  const grid::Topology topology(model.network);
  const grid::BusIndex bus = topology.find_bus(setting.branch.bus),
                       far_bus = topology.find_bus(setting.branch.to_bus);
  const auto end =
      bus < 0 || far_bus < 0 ? std::nullopt : topology.find_end(bus, far_bus, setting.branch.circuit);
  const auto changer =
      std::ranges::find(model.tap_changers, end ? end->branch : -1, &grid::TapChanger::branch);
  const auto holds = [](grid::Range range, std::optional<double> value) {
    return !value || (range.least <= *value && *value <= range.most);
  };
  return changer != model.tap_changers.end() && holds(changer->tap, setting.tap) &&
         holds(changer->shift_rad, setting.shift_rad);
}

}  // namespace

Action as_order(const Site& site, const Action& setting) {
  if (!site.allows(Release::v0_4) || site.history->models->may_have_set(setting)) return setting;
  if (const auto* position = std::get_if<SetSwitch>(&setting)) return OrderSwitch{*position};
  const auto& tap = std::get<SetTap>(setting);
  // With no model error, no tap is an unknown.
  const bool is_free = is_release(setting) || (site.settings.model_error > 0 &&
                                               is_within_ranges(tap, *site.model_at(tap.from_slot)));
  return is_free ? OrderTap{tap} : setting;
}

OrderDevice order_for(const Site& site, Slot from_slot, const std::string& name, std::optional<bool> closed) {
  const grid::ModelPtr model = site.model_at(from_slot);
  if (!model->network.equipment)
    throw Error("the model has no switches of its own, so give a branch's two bus numbers");
  const grid::EquipmentRef found =
      grid::Directory(model->network)
          .find(name, {grid::EquipmentKind::switching_device, grid::EquipmentKind::branch});
  const grid::Equipment& equipment = *model->network.equipment;
  const grid::Label& label = found.kind == grid::EquipmentKind::branch
                                 ? equipment.branches[found.index].label
                                 : equipment.switches[found.index].label;
  if (label.id.size() > OrderDevice::text_bytes_max)
    throw Error("that switch's mRID has over {} bytes", OrderDevice::text_bytes_max);
  const bool name_fits = label.id.size() + label.name.size() <= OrderDevice::text_bytes_max;
  return {from_slot, label.id, name_fits ? label.name : "", closed};
}

Digest lineage_of_orders(const Site& site, Slot slot) {
  return site.history ? site.history->models->lineage_of_orders(slot) : Digest{};
}

grid::ModelPtr model_as_ordered(const Site& site, Slot slot) {
  return lineage_of_orders(site, slot) != Digest{} ? site.history->models->as_ordered(slot)
                                                   : site.model_at(slot);
}

}  // namespace meridian::site
