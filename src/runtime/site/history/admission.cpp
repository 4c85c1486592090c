// A change is judged once, by the node that first takes it. From then on it stands, even if its signer is
// later revoked: that keeps a site a function of the set of its changes.

#include <algorithm>
#include <ranges>

#include "grid/captions.hpp"
#include "grid/topology.hpp"
#include "site/history/history.hpp"
#include "site/history/signals.hpp"
#include "site/retention.hpp"

namespace meridian::site {
namespace {

constexpr Duration clock_difference_max = 5min;
constexpr std::uint64_t sequence_gap_max = 1'000;
constexpr std::ptrdiff_t pending_models_max = 16;
constexpr Duration imminent = 10s;
constexpr double tap_least = 0.5;
constexpr double tap_most = 1.5;

template <class... Args>
void require(bool condition, fmt::format_string<Args...> reason, Args&&... args) {
  if (!condition) throw Error(reason, std::forward<Args>(args)...);
}

void require_none(const Fault& fault) {
  if (fault) throw Error("{}", *fault);
}

class Judge {
 public:
  Judge(const Site& site, const Change& change) : site_(site), change_(change) {}

  void operator()(const SetSwitch& action) const { find_branch(action.branch, action.from_slot); }
  void operator()(const SetTap& action) const {
    if (const BranchName& name = action.branch; !find_branch(name, action.from_slot).transformer) {
      const grid::ModelPtr model = site_.model_at(action.from_slot);
      const std::string key =
          fmt::format("{}-{}{}{}", name.bus, name.to_bus, name.circuit.empty() ? "" : "/", name.circuit);
      require(false, "the branch {} is not a transformer", grid::Captions(model->network).branch(key));
    }
    require(action.tap.value_or(1) >= tap_least && action.tap.value_or(1) <= tap_most,
            "a tap is from {} to {}", tap_least, tap_most);
    require(std::abs(action.shift_rad.value_or(0)) <= std::numbers::pi,
            "a shift is from -180 to 180 degrees");
  }
  void operator()(const OrderSwitch& action) const { (*this)(static_cast<const SetSwitch&>(action)); }
  void operator()(const OrderTap& action) const { (*this)(static_cast<const SetTap&>(action)); }
  void operator()(const StageModel& action) const {
    require_none(fault_in_name("model name", action.name));
    require(std::ranges::count(site_.history->models->staged(), action.name, &StageModel::name) == 0,
            "a model is already named {}", action.name);
    require(unpack_model(action.packed)->hash == action.hash, "the model doesn't match its hash");
  }
  void operator()(const ActivateModel& action) const {
    const auto stages_it = [&](const Action& other) {
      const auto* stage = std::get_if<StageModel>(&other);
      return stage != nullptr && stage->hash == action.hash;
    };
    require(std::ranges::any_of(change_.actions, stages_it) ||
                std::ranges::count(site_.history->models->staged(), action.hash, &StageModel::hash) > 0,
            "the model {} has not been staged", abbreviate(action.hash));
  }
  void operator()(const SetDraining& action) const { require_concentrator(action.concentrator); }
  void operator()(const SetBanned& action) const { require_concentrator(action.concentrator); }
  void operator()(const AddStationKey& action) const {
    require(!has_key(action.key.station, action.key.key_id), "station {} already has a key {}",
            action.key.station, action.key.key_id);
  }
  void operator()(const EndStationKey& action) const {
    require(has_key(action.station, action.key_id), "station {} has no key {}", action.station,
            action.key_id);
  }
  void operator()(const RevokeCertificate& action) const {
    require(action.holder.serial != change_.by.signer.serial,
            "a credential can't revoke itself, lest no administrator be left: use another administrator's");
  }
  void operator()(const RemoveHolder& action) const {
    require(action.holder != change_.by.signer.name,
            "a credential can't revoke itself, lest no administrator be left: use another administrator's");
  }
  void operator()(const NoteCertificate& action) const { require_removals_seen(holder_name(action.holder)); }
  void operator()(const GrantToken& action) const {
    require_removals_seen(action.name);
    require_none(fault_in_name("token name", action.name));
    require(action.role == Role::viewer || action.role == Role::operator_,
            "a token is a viewer's or an operator's");
  }
  void operator()(const RevokeToken& action) const {
    require(site_.history->tokens.contains(action.name), "no token is named {}", action.name);
  }
  void operator()(const SetHold& action) const {
    require_none(fault_in_name("hold's name", action.hold.name));
    require(action.hold.from_slot < action.hold.until_slot, "a hold must end after it starts");
  }
  void operator()(const ReleaseHold& action) const {
    require(std::ranges::count(site_.holds, action.name, &Hold::name) > 0, "no hold is named {}",
            action.name);
  }
  void operator()(const ReleaseSpan& action) const {
    require(std::ranges::count(site_.holds, action.change, &Hold::change) > 0, "no hold has the id {}",
            abbreviate(action.change));
  }
  void operator()(const SetRetention& action) const {
    require(action.retention >= 0s && action.retention <= retention_max, "a retention time is from 0 to {} s",
            to_seconds(retention_max));
  }
  void operator()(const SetKindRetention& action) const {
    (*this)(SetRetention{action.retention.value_or(0s)});
  }
  void operator()(const BeginEpoch& /*action*/) const { throw Error("a running site can't be restored"); }
  void operator()(const SuspendCertificates& /*action*/) const {
    throw Error("only a restore suspends a site");
  }
  void operator()(const Readmit& /*action*/) const {
    require(site_.history->is_suspended, "nobody is suspended");
  }
  void operator()(const SetLimits& action) const {
    require(action.table.size() <= SetLimits::bytes_max, "a table of limits may have {} KB",
            SetLimits::bytes_max >> 10);
  }
  void operator()(const EditSignals& action) const {
    require(action.table.size() <= EditSignals::bytes_max, "an edit of the signals may have {} KB",
            EditSignals::bytes_max >> 10);
    std::vector<grid::Signal> signals = signals_of(site_);
    const std::size_t before = signals.size();
    SignalEdit::of(action).apply_to(signals);
    require(signals.size() <= std::max(before, grid::signals_max), "a site may have {} signals",
            grid::signals_max);
  }
  void operator()(const auto& /*other*/) const {}

 private:
  void require_removals_seen(const std::string& holder) const {
    const auto removals = site_.history->removals.find(holder);
    const auto has_seen_them = [&](const Action& action) {
      const auto* seen = std::get_if<NoteRemovals>(&action);
      return seen != nullptr && seen->holder == holder && seen->count >= removals->second;
    };
    require(removals == site_.history->removals.end() || std::ranges::any_of(change_.actions, has_seen_them),
            "{} has been removed, and this command didn't know: run it again, with release 0.4 or later",
            holder);
  }
  grid::Branch find_branch(const BranchName& name, Slot slot) const {
    const grid::ModelPtr model = site_.model_at(slot);
    const grid::Topology topology(model->network);
    for (const auto bus : {name.bus, name.to_bus})
      require(topology.find_bus(bus) >= 0, "the model has no bus {}", bus);
    const auto end =
        topology.find_end(topology.find_bus(name.bus), topology.find_bus(name.to_bus), name.circuit);
    if (!end) {
      const grid::Captions captions(model->network);
      require(false, "{} joins the buses {} and {}",
              name.circuit.empty() ? "no branch, or more than one," : "no circuit " + name.circuit,
              captions.bus(name.bus), captions.bus(name.to_bus));
    }
    return model->network.branches[end.value().branch];
  }
  void require_concentrator(const std::string& name) const {
    const NodeSpec* node = site_.find_node(name);
    require(node != nullptr && node->role == Role::concentrator, "no concentrator is named {}", name);
  }
  [[nodiscard]] bool has_key(StationId station, std::uint16_t key_id) const {
    return std::ranges::any_of(
        std::ranges::equal_range(site_.station_keys, station, {}, &StationKey::station),
        [&](const StationKey& key) { return key.key_id == key_id; });
  }

  const Site& site_;
  const Change& change_;
};

void require_workable(const Site& site, Slot now) {
  const auto waiting_past = [&](Duration span) {
    const Slot limit = now + site.settings.rate.slots_in(span);
    return std::ranges::count_if(site.models,
                                 [&](const ModelVersion& version) { return version.from_slot > limit; });
  };
  // Each has its own allowance, so that a full schedule never keeps out a switching that is due now.
  require(waiting_past(imminent) <= pending_models_max && waiting_past(0s) <= 2 * pending_models_max,
          "at most {} model changes can wait for their time", pending_models_max);
  for (const ModelVersion& version : site.models.from(now)) require_none(fault_in(*version.model, site));
  CellId before = 0;
  for (const ModelVersion& version :
       site.models.from(now - site.settings.rate.slots_in(2 * lateness_max) - 1)) {
    const CellId cells = version.model->cells.count();
    require(cells >= before,
            "a site can gain cells but not lose them, and this model has {} after {}; export it, copy in the "
            "active model's cells.csv, and stage that",
            cells, before);
    before = cells;
  }
  require(std::ranges::any_of(site.nodes,
                              [](const NodeSpec& node) {
                                return node.role == Role::concentrator && !node.banned && !node.draining;
                              }),
          "no concentrator would be left at work");
}

// A switch or tap first meets a model at that model's time, or at its own if it was set on an earlier one.
void require_no_new_doubt(const Site& before, const Site& next, const Change& change) {
  const ModelHistory& models = *next.history->models;
  std::set<Slot> slots;
  for (const Action& action : change.actions) {
    const std::optional<Slot> from = effective_slot(action);
    if (!from) continue;
    for (const ActivateModel& activation : models.activations_from(*from) | std::views::drop(1))
      slots.insert(activation.from_slot);
    if (!std::holds_alternative<ActivateModel>(action)) continue;
    for (const ModelVersion& version : next.models.from(*from))
      slots.insert(std::max(*from, version.from_slot));
    for (const Slot slot : models.order_slots(*from, std::numeric_limits<Slot>::max())) slots.insert(slot);
  }
  for (const Slot slot : slots) {
    const Fault doubt = models.doubt_in_settings(slot);
    // One that was there already must not keep out a change of the stations.
    require(!doubt || doubt == before.history->models->doubt_in_settings(slot),
            "there would be a model at {}, and {}", format_time(next.settings.rate.time_of(slot)),
            doubt.value_or(""));
  }
}

}  // namespace

SitePtr admit_change(const SitePtr& site, const ChangePtr& change, Instant now) {
  const Authorship& by = change->by;
  require_none(fault_in_permission(*change));
  require_none(fault_in_release(*change, *site));
  require(!site->revoked_serials.contains(by.signer.serial), "the credential of {} is revoked",
          by.signer.name);
  require(std::chrono::abs(by.issued - now) <= clock_difference_max,
          "the change is dated {}, and the cluster's time is {}", format_time(by.issued), format_time(now));
  require(by.sequence <= site->history->next_sequence() + sequence_gap_max,
          "the change is numbered far past the last one");
  require(!site->history->epoch || by.sequence > site->history->epoch->by.sequence,
          "the site has been restored from a backup, and this command didn't know: run it again");
  const bool revokes = std::ranges::all_of(change->actions, [](const Action& action) {
    return std::holds_alternative<RevokeCertificate>(action) || std::holds_alternative<RemoveHolder>(action);
  });
  require(revokes || site->history->changes.size() < changes_max, "a site holds at most {} changes",
          changes_max);
  const SlotRate rate = site->settings.rate;
  for (const Action& action : change->actions) {
    const auto slot = effective_slot(action);
    require(!slot || rate.time_of(*slot) >= now - lateness_max,
            "{} has passed, and published estimates are never rebuilt on another model",
            format_time(rate.time_of(slot.value_or(0))));
    std::visit(Judge(*site, *change), action);
  }
  SitePtr next = apply_changes(site, {change}, now);
  for (const auto& [id, reason] : next->history->void_changes)
    require(site->history->void_changes.contains(id), "{}", reason);
  require_no_new_doubt(*site, *next, *change);
  if (!revokes) require_workable(*next, rate.nearest(now));
  return next;
}

}  // namespace meridian::site
