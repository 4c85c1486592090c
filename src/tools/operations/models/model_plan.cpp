#include "operations/models/model_plan.hpp"

#include <algorithm>
#include <ranges>

#include "operations/models/model_edits.hpp"
#include "operations/models/system_edits.hpp"

namespace meridian::operations {
namespace {

// An edit stages its first model in the same change. An activation stages only models that follow.
bool is_an_edit(const site::Change& change) {
  for (const site::Action& action : change.actions) {
    if (std::holds_alternative<site::ActivateModel>(action)) break;
    if (std::holds_alternative<site::StageModel>(action)) return true;
  }
  return false;
}

std::vector<std::size_t> edits_only_in(const std::vector<std::size_t>& edits,
                                       const std::vector<std::size_t>& others) {
  std::vector<std::size_t> only;
  std::ranges::set_difference(edits, others, std::back_inserter(only));
  return only;
}

[[noreturn]] void refuse_for_undoing(const std::string& what, std::string_view since = "staged") {
  throw Error(
      "nothing was changed: {} since that model was {}, and it would undo that. Export the active model, "
      "make the edits there, and stage that",
      what, since);
}

// Such a device may have been pointed at them, and can neither be told nor resend. Others are dialled, or
// go on to the next on their list.
void require_no_listeners_undone(const grid::Model& then, const grid::Model& now, const grid::Model& model) {
  const auto lists = [](const grid::Model& one, StationId id, const std::string& name) {
    const grid::StationIndex index = one.find_station(id);
    return index >= 0 && std::ranges::count(one.stations[index].concentrators, name) > 0;
  };
  for (const grid::Station& station : model.stations) {
    const grid::StationIndex index = now.find_station(station.id);
    if (index < 0 || !station.address.starts_with("push://")) continue;
    for (const std::string& name : now.stations[index].concentrators) {
      if (!lists(then, station.id, name) && !lists(model, station.id, name))
        refuse_for_undoing(fmt::format("{} was put on the list of station {}", name, station.id));
    }
  }
}

}  // namespace

ModelPlan::ModelPlan(const site::Site& site) : site_(site), models_(*site.history->models) {
  const Digest& first = models_.staged().front().hash;
  deeds_.push_back({.model = first});
  staged_[version_at(0)] = told_[0] = first;
  site::Release release = site.history->origin->release;
  for (const site::ChangePtr& change : site.history->changes) {
    ++order_;
    if (site.history->void_changes.contains(change->id)) continue;
    for (const auto& upgrade : change->all<site::FinishUpgrade>())
      release = std::max(release, site::release_of(upgrade.version));
    if (change->has_any<site::ActivateModel>()) read(*change, release < site::Release::v0_4);
  }
  ++order_;
}

void ModelPlan::read(const site::Change& change, bool may_hide_a_rollback) {
  const auto steps = change.all<site::ActivateModel>();
  const site::ActivateModel& first = steps.front();
  if (change.has_any<site::EndModelChange>()) {
    for (const auto& ending : change.all<site::EndModelChange>()) {
      const auto deed = std::ranges::find(deeds_.begin() + 1, deeds_.end(), ending.change, &Deed::id);
      if (deed != deeds_.end()) end(deed - deeds_.begin(), ending.from_slot);
    }
  } else if (is_an_edit(change)) {
    const Kind kind = change.has_any<site::PutNode, site::SetDraining>()            ? Kind::roster_edit
                      : is_system_edit(change.all<site::StageModel>().front().name) ? Kind::system_edit
                                                                                    : Kind::edit;
    Deed edit{kind, change.id, first.hash, first.from_slot, false, order_};
    std::map<Slot, Digest> results;  // A model that was due within the edit's notice overrules today's.
    for (const auto& [slot, hash] : steps) results[slot] = hash;
    for (const auto& [slot, hash] : results)
      edit.effects.push_back({version_at(slot).first, told_for(slot), hash});
    deeds_.push_back(std::move(edit));
  } else if (!may_hide_a_rollback || !read_as_rollback(first)) {
    add_activation(change.id, first, first.from_slot > site::default_effective_slot(site_, change.by.issued));
  }
  for (const auto& [slot, hash] : steps) told_[slot] = hash;
  // The steps are the truth. One that an older program left, and that the plan doesn't explain, counts as an
  // activation of its own.
  for (const auto& [slot, hash] : std::ranges::subrange(told_.find(first.from_slot), told_.end())) {
    if (staged_.try_emplace(version_at(slot), hash).first->second == hash) continue;
    Bytes name;
    Writer{name}(change.id, slot);
    add_activation(sha256(name), {slot, hash}, true);
  }
}

// Before release 0.4, a rollback was recorded as an activation of the model before.
bool ModelPlan::read_as_rollback(const site::ActivateModel& step) {
  const auto deed = latest_to_undo(step.from_slot);
  if (!deed || told_for(step.from_slot) == step.hash) return false;
  const Deed before = deeds_[*deed];
  end(*deed, step.from_slot);
  if (staged_for(step.from_slot) == step.hash) return true;
  deeds_[*deed] = before;
  return false;
}

// It replaces one that was scheduled for the same time, and ends when that would have. But commands that
// follow an edit within its notice share its slot, and each of those is a step of its own.
void ModelPlan::add_activation(const Digest& id, const site::ActivateModel& step, bool is_scheduled) {
  Slot until_slot = Deed{}.until_slot;
  for (std::size_t deed = 1; deed < deeds_.size(); ++deed) {
    if (deeds_[deed].from_slot != step.from_slot) continue;
    if (deeds_[deed].is_scheduled && step.from_slot < deeds_[deed].until_slot) {
      until_slot = deeds_[deed].until_slot;
      end(deed, step.from_slot);
    }
    is_scheduled &= deeds_[deed].is_scheduled;
  }
  deeds_.push_back({Kind::activation, id, step.hash, step.from_slot, is_scheduled, order_, until_slot});
  staged_[version_at(step.from_slot)] = step.hash;
}

ModelPlan::Undoing ModelPlan::end(std::size_t deed, Slot slot) {
  Deed& ended = deeds_[deed];
  if (slot < ended.until_slot) std::tie(ended.until_slot, ended.end_order) = std::pair(slot, order_);
  return {{ended.id, slot}, ended.model};
}

std::optional<std::size_t> ModelPlan::latest(Slot slot,
                                             const std::function<bool(const Deed&)>& counts) const {
  std::optional<std::size_t> found;
  for (std::size_t index = 1; index < deeds_.size(); ++index) {
    const Deed& deed = deeds_[index];
    if (std::max(slot, deed.from_slot) < deed.until_slot && counts(deed) &&
        (!found || deed.from_slot >= deeds_[*found].from_slot))
      found = index;
  }
  return found;
}

std::optional<std::size_t> ModelPlan::latest_to_undo(Slot slot) const {
  return latest(slot, [&](const Deed& deed) {
    return deed.can_be_undone() && (deed.from_slot <= slot || !deed.is_scheduled);
  });
}

std::vector<ModelPlan::Undoing> ModelPlan::undo_latest(Slot slot, Slot begun_by) {
  const std::optional<Digest> before = staged_for(begun_by);
  ModelPlan trial = *this;
  std::vector<Undoing> undoings;
  while (const auto deed = trial.latest_to_undo(begun_by)) {
    trial.end(*deed, begun_by);
    undoings.push_back(end(*deed, slot));
    const Deed& undone = deeds_[*deed];
    const bool is_called_off =
        undone.from_slot > begun_by || (undone.from_slot == begun_by && undone.is_scheduled);
    // An edit may have changed only a model that waits.
    const bool had_effect =
        std::ranges::any_of(undone.effects, [](const Effect& one) { return one.before != one.after; });
    if (is_called_off || had_effect || !before || trial.staged_for(begun_by) != before) return undoings;
  }
  throw Error("there is nothing to roll back: the site has had only one model, or every other is undone");
}

ModelPlan::Undoing ModelPlan::undo(const Digest& model, Slot slot) {
  std::set<Digest> originals{model};
  // `model list` shows an activation under the name of the last edit that it had.
  if (std::ranges::none_of(
          deeds_, [&](const Deed& deed) { return deed.kind == Kind::edit && deed.model == model; })) {
    for (const auto& [version, hash] : staged_) {
      if (hash == model) originals.insert(deeds_[version.first].model);
    }
  }
  const auto is_meant = [&](const Deed& deed) {
    return deed.can_be_undone() && originals.contains(deed.model);
  };
  if (const auto begun =
          latest(slot, [&](const Deed& deed) { return is_meant(deed) && deed.from_slot <= slot; }))
    return end(*begun, slot);
  if (const auto waiting = latest(slot, is_meant)) return end(*waiting, deeds_[*waiting].from_slot);
  throw Error("there is nothing to roll back: no change that stands brought that model");
}

bool ModelPlan::has_undoing_at(Slot slot) const {
  const auto deed = latest_to_undo(slot);
  return std::ranges::count(deeds_, slot, &Deed::until_slot) > 0 && (!deed || deeds_[*deed].from_slot < slot);
}

ModelPlan::Version ModelPlan::version_at(Slot slot) const {
  Version version{
      latest(slot, [&](const Deed& deed) { return deed.kind == Kind::activation && deed.from_slot <= slot; })
          .value_or(0),
      {}};
  for (std::size_t index = 0; index < deeds_.size(); ++index) {
    if (deeds_[index].kind != Kind::activation && slot < deeds_[index].until_slot)
      version.second.push_back(index);
  }
  return version;
}

std::optional<Digest> ModelPlan::staged_for(Slot slot) const {
  const auto found = staged_.find(version_at(slot));
  return found != staged_.end() ? std::optional(found->second) : std::nullopt;
}

// From the nearest version of the same activation, which has at least its own.
grid::Model ModelPlan::derive(const Version& version) const {
  const auto& [activation, edits] = version;
  const auto nearest =
      std::ranges::min_element(staged_.lower_bound({activation, {}}),
                               staged_.lower_bound({activation + 1, {}}), {}, [&](const auto& one) {
                                 return edits_only_in(one.first.second, version.second).size() +
                                        edits_only_in(version.second, one.first.second).size();
                               });
  MERIDIAN_CHECK(nearest != staged_.end() && nearest->first.first == activation);
  const auto models_of = [&](std::size_t edit) {
    const std::vector<Effect>& effects = deeds_[edit].effects;
    const auto own = std::ranges::find(effects, version.first, &Effect::activation);
    const Effect& effect = own != effects.end() ? *own : effects.front();
    return std::pair(models_.staged_model(effect.before), models_.staged_model(effect.after));
  };
  grid::Model model = *models_.staged_model(nearest->second);
  for (const std::size_t edit : edits_only_in(nearest->first.second, edits) | std::views::reverse) {
    const auto [before, after] = models_of(edit);
    repeat_edit(model, *after, *before);  // NOLINT(readability-suspicious-call-argument): it is undone.
  }
  for (const std::size_t edit : edits_only_in(edits, nearest->first.second)) {
    const auto [before, after] = models_of(edit);
    drop_stations(model, stations_only_in(*after, *before));  // Their numbers have gone to the added ones.
    repeat_edit(model, *before, *after);
  }
  return model;
}

// A step can't be taken back, so each that the plan no longer agrees with is overruled at its own slot.
std::vector<ModelPlan::Step> ModelPlan::steps_from(Slot slot) const {
  std::vector<Step> steps;
  const auto add = [&](Slot from) {
    try {
      const auto hash = staged_for(from);
      steps.push_back(hash ? Step{from, *hash} : Step{from, derive(version_at(from))});
    } catch (const Error& error) {
      throw Error("nothing was changed, as the site's stations don't fit the model for {}: {}",
                  format_time(site_.settings.rate.time_of(from)), error.what());
    }
  };
  add(slot);
  for (const auto& [from, hash] : std::ranges::subrange(told_.upper_bound(slot), told_.end())) {
    if (staged_for(from) != hash) add(from);
  }
  return steps;
}

void ModelPlan::require_no_edit_undone(const grid::Model& model, Slot slot, Slot present) const {
  std::size_t since = 0;
  for (std::size_t order = 1; const site::ChangePtr& change : site_.history->changes) {
    const auto is_its_turn = [&](const auto& step) {
      return step.hash == model.hash && step.from_slot <= present;
    };
    if (!site_.history->void_changes.contains(change->id) &&
        (std::ranges::count(change->all<site::StageModel>(), model.hash, &site::StageModel::hash) > 0 ||
         std::ranges::any_of(change->all<site::ActivateModel>(), is_its_turn)))
      since = order;
    ++order;
  }
  // A whole model may have overruled an edit since.
  const grid::ModelPtr now = models_.staged_model(told_for(slot));
  for (const Deed& deed : deeds_) {
    if (deed.kind != Kind::system_edit || slot >= deed.until_slot) continue;
    for (const Effect& effect : deed.effects) {
      if (const auto undone =
              system_edit_undone_by(model, deed.order > since, *now, *models_.staged_model(effect.before),
                                    *models_.staged_model(effect.after)))
        refuse_for_undoing(*undone, "exported");
    }
  }
  std::vector<Effect> effects;
  for (const Deed& deed : deeds_ | std::views::reverse) {
    if (deed.order > since || deed.end_order <= since || slot < deed.until_slot) continue;
    for (const Effect& undone : deed.effects)
      effects.push_back({.before = undone.after, .after = undone.before});
  }
  for (const Deed& deed : deeds_) {
    if (deed.order > since && slot < deed.until_slot)
      std::ranges::copy(deed.effects, std::back_inserter(effects));
  }
  if (effects.empty()) return;
  std::set<StationId> added, removed;  // One that is in both is another station under the same number.
  for (const Effect& effect : effects) {
    const grid::ModelPtr before = models_.staged_model(effect.before),
                         after = models_.staged_model(effect.after);
    for (const StationId id : stations_only_in(*before, *after)) {
      removed.insert(id);
      added.erase(id);
    }
    added.merge(stations_only_in(*after, *before));
  }
  for (const StationId id : added) {
    if (now->find_station(id) >= 0 && (model.find_station(id) < 0 || removed.contains(id)))
      refuse_for_undoing(fmt::format("station {} was added", id));
  }
  for (const StationId id : removed) {
    if (now->find_station(id) < 0 && model.find_station(id) >= 0)
      refuse_for_undoing(fmt::format("station {} was removed", id));
  }
  require_no_listeners_undone(*models_.staged_model(effects.front().before), *now, model);
}

}  // namespace meridian::operations
