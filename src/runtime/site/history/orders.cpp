#include "site/history/orders.hpp"

#include <fmt/format.h>

#include <set>

#include "grid/equipment/directory.hpp"
#include "site/history/history.hpp"
#include "site/history/succession.hpp"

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
    const grid::ModelPtr model = models.staged_model(hash);
    if (!has_device(*model, order.id) ||
        reidentified(site.model_at(order.from_slot)->network, model->network).contains(order.id)) {
      throw Error(
          "nothing was changed: the model that waits for {} lacks {} or has renumbered it, and would drop "
          "this order. First "
          "release the switch with an --at just before that time",
          format_time(site.settings.rate.time_of(slot)), order.id);
    }
  }
}

void require_same_numbers(const Site& site, const grid::Network& before, std::span<const grid::Position> set,
                          const grid::Model& model, Slot from_slot) {
  if (set.empty()) return;
  const Succession succession(before, model.network);
  const auto ids = reidentified(before, model.network);
  const auto passes_to_a_sibling = [&](grid::BranchIndex index) {
    const auto id = ids.empty() ? ids.end() : ids.find(before.equipment->branches[index].label.id);
    if (id == ids.end()) return false;
    const grid::BranchIndex heir = succession.heir_of(index).branch;
    return heir >= 0 && model.network.equipment->branches[heir].label.id != id->second;
  };
  for (const grid::Position& position : set) {
    if (!succession.is_renumbered(position.index) && !passes_to_a_sibling(position.index)) continue;
    const grid::Branch& branch = before.branches[position.index];
    throw Error(
        "nothing was changed: the model for {} gives the branch {}-{} other bus numbers or another circuit, "
        "and its {} would stay with the old ones. Release it first, with an --at just before that time, or "
        "at "
        "its own if that is later. Then set it anew",
        format_time(site.settings.rate.time_of(from_slot)), before.buses[branch.from].number,
        before.buses[branch.to].number, position.device == grid::Device::branch ? "switch" : "tap");
  }
}

void require_same_numbers_in_waiting_models(const Site& site, const Action& setting, Slot from_slot) {
  const ModelHistory& models = *site.history->models;
  const std::vector<ActivateModel> planned = models.activations_from(from_slot);
  if (planned.size() < 2) return;
  const grid::ModelPtr own = models.staged_model(planned[0].hash);
  grid::Network network = own->network;
  BranchSettings settings(network, own->network);
  settings.apply(setting);
  for (const auto& [slot, hash] : std::span(planned).subspan(1)) {
    if (models.is_released_by(setting, slot)) return;
    require_same_numbers(site, own->network, settings.positions(), *models.staged_model(hash), slot);
  }
}

}  // namespace

Action as_order(const Site& site, const Action& setting) {
  require_same_numbers_in_waiting_models(site, setting, effective_slot(setting).value_or(0));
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
  const grid::ModelPtr replaced = models.staged_model(planned.front().hash);
  std::vector<Slot> slots = models.setting_slots(
      from_slot, planned.size() > 1 ? planned[1].from_slot - 1 : std::numeric_limits<Slot>::max());
  slots.push_back(from_slot);
  std::set<std::string_view> lacked;
  const auto renumbered = reidentified(replaced->network, model.network);
  for (const Slot slot : slots) {
    require_same_numbers(site, replaced->network, models.numbered_orders_at(slot, *replaced), model,
                         from_slot);
    for (const auto& [id, order] : models.named_orders_at(slot)) {
      if (order->closed.has_value() && (!has_device(model, id) || renumbered.contains(order->id)))
        lacked.insert(id);
    }
  }
  if (lacked.empty()) return;
  // One that an earlier release has dropped already can't be released, and must not hold up every model.
  std::erase_if(lacked, [&](std::string_view id) { return !has_device(*replaced, id); });
  if (lacked.empty()) return;
  throw Error(
      "nothing was changed: the model for {} lacks {} or has renumbered them, and would drop an operator's "
      "order. Release each such "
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
