#include "site/history/orders.hpp"

#include <fmt/format.h>

#include <set>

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

bool has_device(const grid::Model& model, std::string_view id) {
  const auto is_it = [&](const auto& row) { return row.label.id == id; };
  const auto& equipment = model.network.equipment;
  return equipment &&
         (std::ranges::any_of(equipment->switches, is_it) || std::ranges::any_of(equipment->branches, is_it));
}

void require_device_in_waiting_models(const Site& site, const OrderDevice& order) {
  const ModelHistory& models = *site.history->models;
  for (const auto& [slot, hash] : models.activations_from(order.from_slot)) {
    if (slot <= order.from_slot) continue;
    const auto others = models.named_orders_at(slot);
    if (others.contains(order.id) && others.at(order.id)->from_slot > order.from_slot) return;
    if (!has_device(*models.staged_model(hash), order.id)) {
      throw Error(
          "nothing was changed: the model that waits for {} lacks {}, and would drop this order. First "
          "release the switch with an --at just before that time",
          format_time(site.settings.rate.time_of(slot)), order.id);
    }
  }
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
  OrderDevice order{from_slot, label.id, name_fits ? label.name : "", closed};
  if (closed.has_value()) require_device_in_waiting_models(site, order);
  return order;
}

void require_no_order_dropped(const Site& site, const grid::Model& model, Slot from_slot) {
  const ModelHistory& models = *site.history->models;
  const std::vector<ActivateModel> planned = models.activations_from(from_slot);
  std::vector<Slot> slots = models.order_slots(
      from_slot, planned.size() > 1 ? planned[1].from_slot - 1 : std::numeric_limits<Slot>::max());
  slots.push_back(from_slot);
  std::set<std::string_view> lacked;
  for (const Slot slot : slots) {
    for (const auto& [id, order] : models.named_orders_at(slot)) {
      if (order->closed.has_value() && !has_device(model, id)) lacked.insert(id);
    }
  }
  if (lacked.empty()) return;
  // One that an earlier release has dropped already can't be released, and must not hold up every model.
  const grid::ModelPtr replaced = models.staged_model(planned.front().hash);
  std::erase_if(lacked, [&](std::string_view id) { return !has_device(*replaced, id); });
  if (lacked.empty()) return;
  throw Error(
      "nothing was changed: the model for {} lacks {}, and would drop an operator's order. Release each such "
      "switch with an --at just before that time, and set it again afterwards if you need to",
      format_time(site.settings.rate.time_of(from_slot)), fmt::join(lacked, ", "));
}

Digest lineage_of_orders(const Site& site, Slot slot) {
  return site.history ? site.history->models->lineage_of_orders(slot) : Digest{};
}

grid::ModelPtr model_as_ordered(const Site& site, Slot slot) {
  return lineage_of_orders(site, slot) != Digest{} ? site.history->models->as_ordered(slot)
                                                   : site.model_at(slot);
}

}  // namespace meridian::site
