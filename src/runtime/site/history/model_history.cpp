#include "site/history/model_history.hpp"

#include <zstd.h>

#include <algorithm>

#include "grid/arrangement.hpp"
#include "grid/model_codec.hpp"
#include "grid/topology.hpp"

namespace meridian::site {
namespace {

constexpr std::size_t model_bytes_max = 256 << 20;
constexpr int packing_level = 6;
constexpr std::size_t lately_built_max = 3;
constexpr std::ptrdiff_t past_versions_max = 3;
// Each try builds a model, which takes about a microsecond a bus.
constexpr std::size_t quick_tries = 24;
constexpr std::size_t thorough_tries = 5'000;

Bytes unpack_part(ByteView packed) {
  const auto size = ZSTD_getFrameContentSize(packed.data(), packed.size());
  if (size > model_bytes_max)
    throw Malformed("a packed model is damaged, or over {} MB", model_bytes_max >> 20);
  Bytes plain(size);
  if (ZSTD_decompress(plain.data(), plain.size(), packed.data(), packed.size()) != size)
    throw Malformed("a packed model is damaged");
  return plain;
}

}  // namespace

Bytes pack_model(const grid::Model& model) {
  const Bytes plain = grid::encode_model(model);
  Bytes packed(ZSTD_compressBound(plain.size()));
  packed.resize(ZSTD_compress(packed.data(), packed.size(), plain.data(), plain.size(), packing_level));
  return packed;
}

// Releases 0.4 and 0.5 stored format 3's sections apart, in a skippable frame after the rest.
grid::ModelPtr unpack_model(ByteView packed) {
  const Bytes plain = unpack_part(packed);
  Reader skipped(packed.subspan(ZSTD_findFrameCompressedSize(packed.data(), packed.size())));
  const bool has_more = !skipped.done() && skipped.read<std::uint32_t>() == ZSTD_MAGIC_SKIPPABLE_START;
  return grid::decode_model(plain, has_more ? unpack_part(skipped.read<ByteView>()) : Bytes{});
}

const grid::ModelPtr& no_model() {
  static const grid::ModelPtr empty = only_stations({});
  return empty;
}

grid::ModelPtr only_stations(std::vector<grid::Station> stations, double nominal_hz) {
  grid::Model model{.stations = std::move(stations)};
  model.by_id.assign(model.stations.empty() ? 0 : model.stations.back().id + 1, -1);
  for (grid::StationIndex index = 0; index < std::ssize(model.stations); ++index) {
    model.stations[index].first_channel = model.stations[index].channel_count = 0;
    model.by_id[model.stations[index].id] = index;
  }
  Bytes content = grid::encode_model(model);
  for (const grid::Station& station : model.stations) Writer{content}(station.cells);
  model.hash = sha256(content);
  model.network.nominal_hz = nominal_hz;
  return std::make_shared<const grid::Model>(std::move(model));
}

ModelHistory::ModelHistory(grid::ModelPtr first, const std::vector<Entry>& entries,
                           const ModelHistory* before)
    : first_(std::move(first)),
      staged_{{std::string(first_model_name), first_->hash, {}}},
      cache_(before != nullptr ? before->cache_ : std::make_shared<Cache>()) {
  std::map<std::uint64_t, int> with_sequence;
  for (const Entry& entry : entries) ++with_sequence[entry.change->by.sequence];
  for (const auto& [change, in_force, follows_branches, may_order] : entries) {
    for (std::uint32_t index = 0; index < change->actions.size(); ++index) {
      const Action& action = change->actions[index];
      if (const auto* stage = std::get_if<StageModel>(&action))
        (in_force ? staged_ : staged_in_void_changes_).push_back(*stage);
      const auto slot = effective_slot(action);
      if (!slot) continue;
      const auto* activation = std::get_if<ActivateModel>(&action);
      const auto is_among = [&](const std::vector<StageModel>& models) {
        return activation == nullptr || std::ranges::count(models, activation->hash, &StageModel::hash) > 0;
      };
      // With only its stations, the first model's hash is unknown, and any that isn't staged stands for it.
      const bool only_stations = has_only_stations(*first_);
      const bool is_staged = only_stations || is_among(staged_);
      if (only_stations ? activation == nullptr : !is_staged && !is_among(staged_in_void_changes_)) continue;
      Bytes name;
      Writer{name}(change->id, index);
      const Action* plain = &action;
      if (const SetSwitch* order = std::get_if<OrderSwitch>(&action))
        plain = &ordered_settings_.emplace_back(*order);
      if (const SetTap* order = std::get_if<OrderTap>(&action))
        plain = &ordered_settings_.emplace_back(*order);
      std::vector<Step>& list =
          plain != &action || std::holds_alternative<OrderDevice>(action) ? orders_ : steps_;
      if (&list == &orders_ && !may_order) continue;
      list.push_back({{.id = sha256(name),
                       .slot = *slot,
                       .order = steps_.size() + orders_.size(),
                       .in_force = in_force && is_staged,
                       .raced = with_sequence[change->by.sequence] > 1},
                      plain,
                      follows_branches});
    }
  }
  std::ranges::stable_sort(steps_, {}, &Step::slot);
  std::ranges::stable_sort(orders_, {}, &Step::slot);
  for (const Step& order : orders_)
    toggle(order_lineages_.emplace_back(Digest{order_lineages_.back()}), order.id);
}

std::span<const ModelHistory::Step> ModelHistory::orders_until(Slot slot) const {
  return {orders_.begin(), std::ranges::upper_bound(orders_, slot, {}, &Step::slot)};
}

Digest ModelHistory::lineage_of_orders(Slot slot) const { return order_lineages_[orders_until(slot).size()]; }

std::vector<Slot> ModelHistory::order_slots(Slot after, Slot last) const {
  std::vector<Slot> slots;
  for (const Step& order : orders_until(std::max(after, last)).subspan(orders_until(after).size())) {
    if (slots.empty() || slots.back() != order.slot) slots.push_back(order.slot);
  }
  return slots;
}

std::vector<Slot> ModelHistory::setting_slots(Slot after, Slot last) const {
  std::vector<Slot> slots = order_slots(after, last);
  for (const Step& step : steps_) {
    if (step.slot > after && step.slot <= last) slots.push_back(step.slot);
  }
  return slots;
}

ModelHistory::Steps ModelHistory::steps_and_orders(Slot slot) const {
  Steps steps = steps_of(slot);
  for (const Step& order : orders_until(slot)) {
    if (order.in_force && branch_named_by(*order.action) != nullptr) steps.push_back(&order);
  }
  std::ranges::sort(steps, {}, [](const Step* step) { return std::pair(step->slot, step->order); });
  return steps;
}

std::map<std::string_view, const OrderDevice*> ModelHistory::named_orders_at(Slot slot) const {
  std::map<std::string_view, const OrderDevice*> by_id;
  for (const Step& order : orders_until(slot)) {
    if (const auto* device = std::get_if<OrderDevice>(order.action); device != nullptr && order.in_force)
      by_id[device->id] = device;
  }
  return by_id;
}

std::vector<grid::Position> ModelHistory::numbered_orders_at(Slot slot, const grid::Model& model) const {
  const Steps steps = steps_and_orders(slot);
  if (std::ranges::none_of(steps, [](const Step* step) { return branch_named_by(*step->action) != nullptr; }))
    return {};
  grid::Network network{.branches = model.network.branches};
  return edit(network, model.network, steps, false).positions();
}

std::vector<grid::Position> ModelHistory::orders_at(Slot slot, const grid::Model& model) const {
  std::vector<grid::Position> positions = numbered_orders_at(slot, model);
  const auto by_id = named_orders_at(slot);
  if (by_id.empty() || !model.network.equipment) return positions;
  const auto add = [&](grid::Device device, const auto& rows) {
    for (std::int32_t index = 0; index < std::ssize(rows); ++index) {
      if (const auto found = by_id.find(rows[index].label.id); found != by_id.end() && found->second->closed)
        positions.push_back({device, index, *found->second->closed ? 1.0 : 0.0, grid::Quality::good, true});
    }
  };
  // An import makes a branch of some switches, by where they stand in that export.
  add(grid::Device::switch_, model.network.equipment->switches);
  add(grid::Device::branch, model.network.equipment->branches);
  return positions;
}

grid::ModelPtr ModelHistory::as_ordered(Slot slot) const {
  grid::ModelPtr numbered = build(steps_and_orders(slot));
  if (named_orders_at(slot).empty() || !numbered->network.equipment) return numbered;
  const grid::ModelPtr own = at(slot);
  const grid::ArrangementPtr arrangement = grid::arrange(*own, grid::SwitchingState(orders_at(slot, *own)));
  grid::Model model = *numbered;
  for (grid::BranchIndex index = 0; index < std::ssize(model.network.branches); ++index) {
    model.network.branches[index].in_service =
        own->network.branches[index].in_service != std::ranges::binary_search(arrangement->switched, index);
  }
  return grid::seal(std::move(model));
}

bool ModelHistory::is_released_by(const Action& setting, Slot slot) const {
  const BranchName& name = *branch_named_by(setting);
  return std::ranges::any_of(steps_and_orders(slot), [&](const Step* step) {
    if (step->action->index() != setting.index() || step->slot <= effective_slot(setting)) return false;
    const BranchName& other = *branch_named_by(*step->action);
    return is_release(*step->action) && other.circuit == name.circuit &&
           std::minmax(other.bus, other.to_bus) == std::minmax(name.bus, name.to_bus);
  });
}

bool ModelHistory::may_have_set(const Action& setting) const {
  const BranchName& name = *branch_named_by(setting);
  std::set<std::string> circuits;
  for (const Step& step : steps_) {
    if (step.action->index() != setting.index()) continue;
    const BranchName& other = *branch_named_by(*step.action);
    // A star may have had another number, which is the higher of the two.
    if (std::min(other.bus, other.to_bus) != std::min(name.bus, name.to_bus)) continue;
    const std::string circuit = fmt::format("{}/{}", std::max(other.bus, other.to_bus), other.circuit);
    is_release(*step.action) && step.slot <= effective_slot(setting) ? void(circuits.erase(circuit))
                                                                     : void(circuits.insert(circuit));
  }
  return !circuits.empty();
}

ModelHistory::Steps ModelHistory::steps_of(Slot slot, const Departures& departures) const {
  Steps steps;
  for (std::size_t index = 0; index < steps_.size(); ++index) {
    if (steps_[index].counts_at(slot) != departures.contains(index)) steps.push_back(&steps_[index]);
  }
  return steps;
}

Digest ModelHistory::lineage_of(const Steps& steps) {
  Digest lineage{};
  for (const Step* step : steps) toggle(lineage, step->id);
  return lineage;
}

grid::ModelPtr ModelHistory::staged_model(const Digest& hash) const {
  if (hash == first_->hash || first_ == no_model()) return first_;
  for (const auto* models : {&staged_, &staged_in_void_changes_}) {
    const auto stage = std::ranges::find(*models, hash, &StageModel::hash);
    if (stage == models->end()) continue;
    grid::ModelPtr model = unpack_model(stage->packed);
    return has_only_stations(*first_) ? only_stations(model->stations, model->network.nominal_hz) : model;
  }
  return has_only_stations(*first_) ? first_ : nullptr;
}

// Model by model, so that each is unpacked once at most.
std::vector<std::optional<MeantBranch>> ModelHistory::follow(const Steps& settings, const Steps& activations,
                                                             const BranchSettings& base,
                                                             bool is_candidate) const {
  const std::size_t last_place = activations.size() + (is_candidate ? 1 : 0);
  grid::ModelPtr unpacked;
  std::optional<grid::Topology> topology;
  const auto circuits_in = [&](std::size_t place, const BranchName& name, const std::string& star) {
    if (place == last_place) return base.circuits_for(name, star);
    const Digest hash =
        place == 0 ? first_->hash : std::get<ActivateModel>(*activations[place - 1]->action).hash;
    const std::tuple key{hash, std::min(name.bus, name.to_bus), std::max(name.bus, name.to_bus), star};
    {
      const std::scoped_lock lock(cache_->mutex);
      if (const auto found = cache_->circuits.find(key); found != cache_->circuits.end())
        return found->second;
    }
    if (!unpacked || unpacked->hash != hash) topology.emplace((unpacked = staged_model(hash))->network);
    const std::scoped_lock lock(cache_->mutex);
    return cache_->circuits[key] = circuits_of(name, star, unpacked->network, *topology);
  };
  const auto last_place_of = [&](const auto& test) {
    return static_cast<std::size_t>(activations.rend() -
                                    std::ranges::find_if(activations.rbegin(), activations.rend(), test));
  };
  // Of the model that its author saw, counting the first as 0.
  const auto place_when_set = [&](const Step* step) {
    return last_place_of(
        [&](const Step* other) { return other->slot <= step->slot && other->order < step->order; });
  };
  const std::size_t place_at_upgrade =
      last_place_of([](const Step* other) { return !other->follows_branches; });
  const auto place_of = [&](const Step* step) {
    return step->follows_branches ? place_when_set(step) : place_at_upgrade;
  };
  std::vector<std::size_t> places(settings.size());
  std::ranges::transform(settings, places.begin(), place_of);

  std::vector<std::optional<MeantBranch>> meant(settings.size());
  std::vector<std::size_t> moving;
  // A release ends the settings that are on its circuit in its own model. Followed apart, the two could come
  // to different circuits of a later one.
  const auto group_of = [&](std::size_t index) {
    const BranchName& name = *branch_named_by(*settings[index]->action);
    return std::pair(settings[index]->action->index(), std::min(name.bus, name.to_bus));
  };
  std::map<decltype(group_of(0)), std::size_t> last_release;  // Its place.
  std::map<decltype(group_of(0)), std::vector<std::size_t>> unreleased;
  for (std::size_t index = 0; index < settings.size(); ++index) {
    if (is_release(*settings[index]->action))
      last_release[group_of(index)] = std::max(last_release[group_of(index)], places[index]);
  }
  const auto end_settings_by = [&](std::size_t release) {
    std::erase_if(unreleased[group_of(release)], [&](std::size_t index) {
      const auto far_bus_of = [&](std::size_t one) {
        const BranchName& name = *branch_named_by(*settings[one]->action);
        return meant[one]->star().empty() ? std::max(name.bus, name.to_bus) : 0;
      };
      if (index > release || far_bus_of(index) != far_bus_of(release) ||
          meant[index]->star() != meant[release]->star() ||
          meant[index]->position() != meant[release]->position())
        return false;
      meant[index].emplace();
      return true;
    });
  };
  for (std::size_t place = 0; place <= last_place; ++place) {
    const bool is_overruled =
        place > 0 && place < activations.size() && activations[place]->slot == activations[place - 1]->slot;
    for (const std::size_t index : is_overruled ? std::span<std::size_t>() : moving)
      meant[index]->follow(
          circuits_in(place, *branch_named_by(*settings[index]->action), meant[index]->star()));
    for (std::size_t index = 0; index < settings.size(); ++index) {
      if (places[index] != place) continue;
      const BranchName& name = *branch_named_by(*settings[index]->action);
      const auto when_set = [&] { return circuits_in(place_when_set(settings[index]), name, ""); };
      std::optional<MeantBranch>& one = meant[index];
      one = settings[index]->follows_branches
                ? MeantBranch::find(name, when_set())
                : MeantBranch::find_older(name, circuits_in(place, name, ""), when_set);
      if (!one || one->has_lapsed()) continue;
      moving.push_back(index);
      if (!is_release(*settings[index]->action)) {
        unreleased[group_of(index)].push_back(index);
      } else if (one->position() && !is_overruled) {
        end_settings_by(index);
      }
    }
    // The models between don't matter to one that is among its own circuits in the last.
    std::erase_if(moving, [&](std::size_t index) {
      MeantBranch& one = *meant[index];
      if (one.has_lapsed()) return true;
      const std::size_t needed_until =
          is_release(*settings[index]->action) ? 0 : last_release[group_of(index)];
      if (place != std::max(places[index], needed_until) || !one.position()) return false;
      Circuits last = base.circuits_for(*branch_named_by(*settings[index]->action), one.star());
      if (!one.was_set_among(last)) return false;
      one.follow(std::move(last));
      return true;
    });
  }
  return meant;
}

BranchSettings ModelHistory::edit(grid::Network& network, const grid::Network& base, const Steps& steps,
                                  bool is_candidate) const {
  Steps activations;
  std::ranges::copy_if(steps, std::back_inserter(activations),
                       [](const Step* step) { return std::holds_alternative<ActivateModel>(*step->action); });
  const bool always_follow = is_candidate || (!activations.empty() && activations.back()->follows_branches);

  const auto follows = [&](const Step* step) { return always_follow || step->follows_branches; };
  Steps all, followed;
  std::ranges::copy_if(steps, std::back_inserter(all),
                       [](const Step* step) { return branch_named_by(*step->action) != nullptr; });
  std::ranges::copy_if(all, std::back_inserter(followed), follows);

  BranchSettings settings(network, base);
  const std::vector<std::optional<MeantBranch>> meant = follow(followed, activations, settings, is_candidate);
  auto next = meant.begin();
  for (const Step* step : all) {
    const std::optional<MeantBranch>* own = follows(step) ? &*next++ : nullptr;
    own != nullptr && *own ? settings.apply(*step->action, **own) : settings.apply(*step->action);
  }
  return settings;
}

grid::ModelPtr ModelHistory::base_of(const Steps& steps) const {
  Digest hash = first_->hash;
  for (const Step* step : steps) {
    if (const auto* activation = std::get_if<ActivateModel>(step->action)) hash = activation->hash;
  }
  return staged_model(hash);
}

grid::ModelPtr ModelHistory::build(const Steps& steps) const {
  grid::ModelPtr base = base_of(steps);
  if (has_only_stations(*base)) return base;
  grid::Model model = *base;
  edit(model.network, base->network, steps, false);
  model.lineage = lineage_of(steps);
  return grid::seal(std::move(model));
}

grid::ModelPtr ModelHistory::build_once(const Steps& steps) const {
  if (steps.empty()) return first_;
  const Digest lineage = lineage_of(steps);
  {
    const std::scoped_lock lock(cache_->mutex);
    if (grid::ModelPtr model = cache_->by_lineage[lineage].lock()) return model;
  }
  grid::ModelPtr model = build(steps);
  const std::scoped_lock lock(cache_->mutex);
  std::erase_if(cache_->by_lineage, [](const auto& entry) { return entry.second.expired(); });
  cache_->by_lineage[lineage] = model;
  lately_built_.push_back(model);
  if (lately_built_.size() > lately_built_max) lately_built_.pop_front();
  return model;
}

grid::ModelPtr ModelHistory::at(Slot slot) const { return build_once(steps_of(slot)); }

grid::ModelPtr ModelHistory::with_settings(const grid::ModelPtr& base, Slot slot) const {
  grid::Model model = *base;
  edit(model.network, base->network, steps_and_orders(slot), true);
  return grid::seal(std::move(model));
}

Fault ModelHistory::doubt_in_settings(Slot slot) const {
  const Steps steps = steps_and_orders(slot);
  const grid::ModelPtr base = base_of(steps);
  grid::Network network = base->network;
  if (Fault doubt = edit(network, base->network, steps, false).doubt()) return doubt;

  // The model before, with the settings that were made on it or earlier.
  const auto is_activation = [](const Step* step) {
    return std::holds_alternative<ActivateModel>(*step->action);
  };
  const auto last = std::ranges::find_if(steps.rbegin(), steps.rend(), is_activation);
  if (last == steps.rend()) return {};
  Steps earlier = steps;
  std::erase_if(earlier, [&](const Step* step) {
    return step->slot >= (*last)->slot && (is_activation(step) || step->order > (*last)->order);
  });
  if (std::ranges::all_of(earlier, is_activation)) return {};
  const grid::ModelPtr former = base_of(earlier);
  network = former->network;
  return edit(network, former->network, earlier, false).doubt_of_rerouting(base->network);
}

std::vector<std::string> ModelHistory::idle_settings(Slot slot) const {
  const Steps steps = steps_and_orders(slot);
  const grid::ModelPtr base = base_of(steps);
  grid::Network network = base->network;
  return edit(network, base->network, steps, false).idle();
}

grid::ModelPtr ModelHistory::find(const Digest& hash, Slot used_at, const Digest& lineage,
                                  Search search) const {
  Digest known = lineage;
  if (known == Digest{}) {
    const std::scoped_lock lock(cache_->mutex);
    if (const auto found = cache_->lineage_by_hash.find(hash); found != cache_->lineage_by_hash.end())
      known = found->second;
  }
  if (known != Digest{}) {
    if (const auto departures = solve_lineage({steps_.begin(), steps_.end()}, used_at, known)) {
      if (grid::ModelPtr model = build_once(steps_of(used_at, *departures)); model->hash == hash)
        return model;
    }
  }
  // Steps that change nothing give no new solver, so an estimate's lineage can lack any number of them.
  if (grid::ModelPtr model = at(used_at); model->hash == hash) return model;
  // Most likely one of its changes hasn't come yet.
  if (lineage != Digest{} && (search == Search::quick || steps_.size() <= unknowns_max)) return nullptr;
  return search_for(hash, used_at, search);
}

grid::ModelPtr ModelHistory::search_for(const Digest& hash, Slot used_at, Search search) const {
  const Digest usual = lineage_of(steps_of(used_at));
  {
    const std::scoped_lock lock(cache_->mutex);
    if (const auto tried = not_found_.find({hash, usual});
        tried != not_found_.end() && tried->second >= search)
      return nullptr;
  }
  const std::size_t tries = search == Search::quick ? quick_tries : thorough_tries;
  for (const Departures& departures : likely_departures({steps_.begin(), steps_.end()}, used_at, tries)) {
    grid::ModelPtr model = build_once(steps_of(used_at, departures));
    if (model->hash != hash) continue;
    const std::scoped_lock lock(cache_->mutex);
    cache_->lineage_by_hash[hash] = model->lineage;
    return model;
  }
  const std::scoped_lock lock(cache_->mutex);
  not_found_[{hash, usual}] = search;
  return nullptr;
}

std::vector<ModelVersion> ModelHistory::versions_from(Slot some_from, Slot all_from) const {
  std::vector<Slot> starts{0};
  for (const Step& step : steps_) {
    if (step.in_force && step.slot != starts.back()) starts.push_back(step.slot);
  }
  const auto begun = [&](Slot by) { return std::ranges::upper_bound(starts, by) - starts.begin(); };
  const auto first = std::max({begun(some_from) - 1, begun(all_from) - past_versions_max, std::ptrdiff_t{0}});
  std::vector<ModelVersion> versions;
  for (const Slot start : std::span(starts).subspan(first)) versions.push_back({start, at(start)});
  return versions;
}

std::vector<ActivateModel> ModelHistory::activations_from(Slot slot) const {
  std::vector<ActivateModel> activations{{0, first_->hash}};
  for (const Step& step : steps_) {
    const auto* activation = std::get_if<ActivateModel>(step.action);
    if (activation == nullptr || !step.in_force) continue;
    if (activation->from_slot <= std::max(slot, activations.back().from_slot)) activations.pop_back();
    activations.push_back(*activation);
  }
  return activations;
}

}  // namespace meridian::site
