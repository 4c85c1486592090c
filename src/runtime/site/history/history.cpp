#include "site/history/history.hpp"

#include <algorithm>

#include "site/cell_view.hpp"
#include "site/history/epoch.hpp"
#include "site/history/rivals.hpp"
#include "site/retention.hpp"
#include "site/roster.hpp"

namespace meridian::site {
namespace {

constexpr Duration all_models_kept_for = 1s;  // Longer than a first version can take.

// A token has no serial number, so its digest stands in for one.
constexpr std::string_view token_prefix = "token-";
std::string serial_of(const GrantToken& grant) { return std::string(token_prefix) + to_hex(grant.digest); }

auto key_order(const StationKey& key) { return std::pair{key.station, key.key_id}; }

// Every node folds the same changes in the same order, so an action that doesn't fit is void everywhere.
class Fold {
 public:
  Fold(Site& site, History& history) : site_(site), history_(history) {}

  void add(const ChangePtr& change) {
    const bool is_stranded = !history_.overruled.empty() && history_.overruled.contains(to_hex(change->id)) &&
                             must_be_judged_in_turn(*change);
    if (const Fault fault = is_stranded ? "it was left with a lost node, and others went on without it"
                                        : change_roster(*change)) {
      history_.void_changes[change->id] = *fault;
      entries.push_back({change.get(), false, site_.allows(Release::v0_3)});
      return;
    }
    entries.push_back({change.get(), true, site_.allows(Release::v0_3), site_.allows(Release::v0_4)});
    changes_models |= std::ranges::any_of(
        change->actions, [](const Action& action) { return effective_slot(action).has_value(); });
    change_ = change.get();
    removals_seen_.clear();
    for (const NoteRemovals& seen : change->all<NoteRemovals>()) removals_seen_[seen.holder] = seen.count;
    for (const Action& action : change->actions) {
      if (!site_.allows(release_needed(action))) continue;
      std::visit([&](const auto& chosen) { apply(chosen); }, action);
      if (std::holds_alternative<SetLimits>(action)) history_.limits = change;
      if (std::holds_alternative<EditSignals>(action)) history_.signal_edits.push_back(change);
      if (const auto* acknowledgement = std::get_if<AcknowledgeIncident>(&action)) {
        history_.acknowledged_incidents.emplace(acknowledgement->incident, change);
      }
    }
  }

  // After all the others. It ends only what was granted before it, however often that has been renewed since.
  void add_lost_revocation(const Change& lost) {
    for (const std::string& serial : still_revoked_by(lost, *history_.epoch))
      site_.revoked_serials.named.insert(serial);
    for (const auto& [name] : lost.all<RevokeToken>()) {
      const auto token = history_.tokens.find(name);
      if (token != history_.tokens.end() && first_grants_.at(token->second.digest) < lost.by.sequence)
        history_.tokens.erase(token);
    }
  }

  std::vector<ModelHistory::Entry> entries;
  bool changes_models = false;

 private:
  // Only the roster can clash, so it is tried first, and put back if it does.
  Fault change_roster(const Change& change) {
    if (!changes_roster(change)) return {};
    last_id_before_ = history_.last_node_id;
    const auto before = std::tuple{site_.nodes, site_.shards, history_.last_node_id, site_.grouping};
    had_groups_ = !site_.grouping.groups.empty();
    Fault fault;
    for (const Action& action : change.actions) {
      if (!fault)
        fault = std::visit([&](const auto& chosen) { return attempt(chosen, std::get<1>(before)); }, action);
    }
    // Only now, since the nodes of one machine move together.
    for (const Action& action : change.actions) {
      const auto* put = std::get_if<PutNode>(&action);
      if (fault || put == nullptr) continue;
      Site others{.trial = site_.trial, .nodes = site_.nodes};
      std::erase_if(others.nodes, [&](const NodeSpec& other) { return other.id == put->node.id; });
      fault = fault_in(put->node, others);
    }
    if (!fault && !had_groups_ && !site_.grouping.groups.empty() && site_.grouping.is_apart)
      fault = "new groups need a time from which they keep their estimates";
    if (!fault) fault = fault_in_layout(site_);
    if (fault) std::tie(site_.nodes, site_.shards, history_.last_node_id, site_.grouping) = before;
    for (const NodeSpec& node : std::get<0>(before)) {
      if (site_.find_node(node.id) != nullptr) continue;
      history_.removed_nodes[node.id] = node.name;
      if (node.banned) history_.removed_while_banned.push_back(node.id);
    }
    for (Shard& shard : site_.shards) {
      if (shard.handover && site_.find_node(shard.handover->from) == nullptr) shard.handover.reset();
    }
    return fault;
  }

  Fault attempt(const PutNode& action, const std::vector<Shard>& /*before*/) {
    NodeSpec node = action.node;
    if (const NodeSpec* old = site_.find_node(node.id)) {
      if (old->name != node.name || old->role != node.role)
        return fmt::format("{} has the id of {}", node.name, old->name);
      node.cell = old->cell;
      node.relay = old->relay;
      node.group = old->group;
      std::erase_if(site_.nodes, [&](const NodeSpec& other) { return other.id == node.id; });
    } else if (node.id <= history_.last_node_id) {
      return fmt::format("the id {} has been used before", node.id);
    }
    site_.nodes.insert(
        std::ranges::find_if(site_.nodes, [&](const NodeSpec& other) { return other.id > node.id; }), node);
    history_.last_node_id = std::max(history_.last_node_id, node.id);
    return {};
  }
  Fault attempt(const RemoveNode& action, const std::vector<Shard>& /*before*/) {
    const NodeSpec* node = site_.find_node(action.name);
    if (node == nullptr) return fmt::format("no node is named {}", action.name);
    if (node->role == Role::estimator) return "an estimator can be replaced, but not removed";
    std::erase_if(site_.nodes, [&](const NodeSpec& other) { return other.name == action.name; });
    return {};
  }
  Fault attempt(const SetShard& action, const std::vector<Shard>& before) {
    if (action.shard >= before.size()) return fmt::format("there is no shard {}", action.shard);
    const auto is_new = [&](NodeId store) {
      return std::ranges::count(before[action.shard].stores, store) == 0;
    };
    if (std::ranges::count_if(action.stores, is_new) > 1) return "a shard takes one new store at a time";
    site_.shards[action.shard] = with_stores(before[action.shard], action.stores);
    return {};
  }
  Fault attempt(const JoinCell& action, const std::vector<Shard>& /*before*/) {
    const auto node = std::ranges::find(site_.nodes, action.estimator, &NodeSpec::id);
    if (node == site_.nodes.end() || node->role != Role::estimator || node->id <= last_id_before_ ||
        action.cell < 2 || action.cell > grid::cells_max)
      return fmt::format("only a new estimator can join a cell, from 2 to {}", grid::cells_max);
    node->cell = action.cell;
    return {};
  }
  Fault attempt(const FoundGroup& action, const std::vector<Shard>& /*before*/) {
    std::vector<Group>& groups = site_.grouping.groups;
    if (!site_.allows(Release::v0_4)) return "a site can't have groups until its upgrade is finished";
    if (had_groups_) return "the site has groups already";
    if (action.id == groups.size() + 1) groups.emplace_back();
    if (groups.empty() || action.id != groups.size()) return "groups are founded in order, from 1";
    std::ranges::copy(action.group.cells, std::back_inserter(groups.back().cells));
    std::ranges::copy(action.group.shards, std::back_inserter(groups.back().shards));
    return {};
  }
  Fault attempt(const KeepByGroup& action, const std::vector<Shard>& /*before*/) {
    if (had_groups_ || site_.grouping.groups.empty())
      return "only new groups can begin to keep their estimates";
    site_.grouping.from_slot = action.from_slot;
    site_.grouping.is_apart = false;
    return {};
  }
  Fault attempt(const PartGroups& /*action*/, const std::vector<Shard>& /*before*/) {
    if (!had_groups_) return "the site has no groups to part";
    site_.grouping.is_apart = true;
    return {};
  }
  Fault attempt(const JoinGroup& action, const std::vector<Shard>& /*before*/) {
    const auto node = std::ranges::find(site_.nodes, action.gateway, &NodeSpec::id);
    if (node == site_.nodes.end() || node->id <= last_id_before_)
      return "only a new gateway can join a group";
    node->group = action.group;
    return {};
  }
  static Fault attempt(const auto& /*other*/, const std::vector<Shard>& /*before*/) { return {}; }

  void set_flag(const std::string& concentrator, bool NodeSpec::* flag, bool value) {
    for (NodeSpec& node : site_.nodes) {
      if (node.name == concentrator && node.role == Role::concentrator) node.*flag = value;
    }
  }
  void apply(const SetDraining& action) {
    set_flag(action.concentrator, &NodeSpec::draining, action.draining);
  }
  void apply(const SetBanned& action) { set_flag(action.concentrator, &NodeSpec::banned, action.banned); }
  void apply(const AddStationKey& action) {
    auto& keys = site_.station_keys;
    const auto place = std::ranges::lower_bound(keys, key_order(action.key), {}, key_order);
    if (place == keys.end() || key_order(*place) != key_order(action.key)) keys.insert(place, action.key);
  }
  void apply(const EndStationKey& action) {
    for (StationKey& key : std::ranges::equal_range(
             site_.station_keys, std::pair{action.station, action.key_id}, {}, key_order)) {
      key.until_slot = std::min(key.until_slot, action.until_slot);
    }
  }
  // A change sorts after all that its author knew of. So a removal voids every credential before it, and
  // those after it must show that they knew.
  void apply(const RemoveHolder& action) {
    ++history_.removals[action.holder];
    site_.revoked_serials.named.merge(serials_by_holder_[action.holder]);
    history_.tokens.erase(action.holder);
  }
  [[nodiscard]] bool overlooks_a_removal(const std::string& holder) {
    const auto removals = history_.removals.find(holder);
    return removals != history_.removals.end() && removals_seen_[holder] < removals->second;
  }
  void apply(const NoteCertificate& action) {
    history_.certificates.push_back(action);
    const std::string holder = holder_name(action.holder);
    (overlooks_a_removal(holder) ? site_.revoked_serials.named : serials_by_holder_[holder])
        .insert(action.holder.serial);
  }
  void apply(const RevokeCertificate& action) {
    site_.revoked_serials.named.insert(action.holder.serial);
    if (action.holder.role == Role::gateway) history_.revoked_gateway_serials.push_back(action.holder.serial);
  }
  void apply(const NoteAuthority& action) {
    history_.certificates_before_new_authority =
        action.is_new ? std::optional{history_.certificates.size()} : std::nullopt;
  }
  [[nodiscard]] Instant expiry_of_a_new_token() const {
    return site_.allows(Release::v0_4) ? change_->by.issued + token_life : Instant::max();
  }
  void apply(const FinishUpgrade& action) {
    site_.release = std::max(site_.release, release_of(action.version));
    for (auto& [name, token] : history_.tokens)
      token.expires = std::min(token.expires, expiry_of_a_new_token());
  }
  void apply(const GrantToken& action) {
    first_grants_.emplace(action.digest, change_->by.sequence);
    if (!overlooks_a_removal(action.name)) history_.tokens[action.name] = {action, expiry_of_a_new_token()};
  }
  void apply(const SuspendCertificates& action) {
    history_.suspended_certificates.insert(action.prints.begin(), action.prints.end());
    set_suspended(true);
  }
  void apply(const Readmit& /*action*/) {
    history_.suspended_certificates.clear();
    set_suspended(false);
  }
  void set_suspended(bool is_suspended) {
    history_.is_suspended = is_suspended;
    for (auto& [name, token] : history_.tokens) token.is_suspended = is_suspended;
  }
  void apply(const AllowReports& action) { history_.reporting_tokens.insert(action.token); }
  void apply(const RevokeToken& action) { history_.tokens.erase(action.name); }
  void apply(const SetRetention& action) {
    site_.settings.retention = retention_after(action, history_.origin->settings.retention);
  }
  void apply(const SetKindRetention& action) {
    Settings& settings = site_.settings;
    (action.is_of_summaries ? settings.summary_retention : settings.estimate_retention) = action.retention;
  }
  void apply(const SetHold& action) { site_.holds.emplace_back(action.hold).change = change_->id; }
  void apply(const ReleaseSpan& action) {
    std::erase_if(site_.holds,
                  [&](const Hold& hold) { return hold.name == action.name && hold.change == action.change; });
  }
  void apply(const ReleaseHold& action) {
    std::erase_if(site_.holds, [&](const Hold& hold) { return hold.name == action.name; });
  }
  static void apply(const auto& /*other*/) {}

  Site& site_;
  History& history_;
  std::map<std::string, std::set<std::string>> serials_by_holder_;
  std::map<Digest, std::uint64_t> first_grants_;  // Each token's change's sequence number.
  // Of the change at hand.
  const Change* change_ = nullptr;
  NodeId last_id_before_ = 0;
  bool had_groups_ = false;
  std::map<std::string, std::uint32_t> removals_seen_;
};

// Nothing unless the change activates a model at a time that its command chose, which is further off if it
// may have had to stage the model too, as any rollback may. Its other activations are of waiting ones.
std::optional<Slot> slot_by_own_notice(const Site& site, const Change& change) {
  bool stages = false;
  for (const Action& action : change.actions) {
    stages = stages || std::holds_alternative<StageModel>(action) ||
             std::holds_alternative<EndModelChange>(action);
    const auto* activation = std::get_if<ActivateModel>(&action);
    if (activation == nullptr) continue;
    const Slot latest = stages ? site.settings.rate.at_or_after(change.by.issued + own_notice_max)
                               : default_effective_slot(site, change.by.issued);
    if (activation->from_slot <= latest) return activation->from_slot;
    break;
  }
  return std::nullopt;
}

}  // namespace

SitePtr apply_changes(const SitePtr& site, const std::vector<ChangePtr>& more, Instant now) {
  const History* before = site->history.get();
  const auto history = std::make_shared<History>();
  history->origin = before != nullptr ? before->origin : site;
  std::vector<ChangePtr>& changes = history->changes;
  if (before != nullptr) {
    changes = before->changes;
    std::ranges::copy(before->lost_revocations, std::back_inserter(changes));
  }
  changes.insert(changes.end(), more.begin(), more.end());
  std::ranges::sort(changes, {}, [](const ChangePtr& change) {
    return std::tie(change->by.sequence, change->by.issued, change->id);
  });
  changes.erase(std::ranges::unique(changes, {}, &Change::id).begin(), changes.end());
  for (const ChangePtr& change : changes) {
    if (epoch_of(*change) > 0 && change->has_any<BeginEpoch>()) history->epoch = change;
  }
  if (history->epoch) history->lost_revocations = remove_foreign(*history->epoch, changes);
  if (before != nullptr && history->epoch && (!before->epoch || before->epoch->id != history->epoch->id))
    before = nullptr;  // Nothing of it need hold.

  const auto next = std::make_shared<Site>(*history->origin);
  for (const NodeSpec& node : next->nodes) history->last_node_id = std::max(history->last_node_id, node.id);
  if (next->longest_retention) next->settings.retention = *next->longest_retention;
  history->overruled = find_overruled(*next, changes);
  Fold fold(*next, *history);
  for (const ChangePtr& change : changes) fold.add(change);
  for (const ChangePtr& change : history->lost_revocations) fold.add_lost_revocation(*change);
  if (history->epoch) {
    next->revoked_serials.on_record = certificates_on_record(*history);
    next->revoked_serials.epoch = epoch_of(*history->epoch);
  }
  // A store may have lengthened it: see keep_lengthened_retention().
  if (const auto change = retention_change(*history);
      change && before != nullptr && change == retention_change(*before))
    next->settings.retention = site->settings.retention;

  history->models.emplace(next->models.front().model, fold.entries,
                          before != nullptr ? &*before->models : nullptr);
  // A site put together in code may come with later versions of its own, and no steps that lead to them.
  if (fold.changes_models) {
    const SlotRate rate = next->settings.rate;
    next->models = Timetable(history->models->versions_from(rate.nearest(now - models_kept_for),
                                                            rate.nearest(now - all_models_kept_for)));
  }
  next->outlets = find_outlets(*next);
  next->history = history;
  return next;
}

Slot slot_for_commands(const Site& site, Instant now) {
  Slot slot = default_effective_slot(site, now);
  if (!site.history) return slot;
  const Slot limit = site.settings.rate.at_or_after(now + own_notice_max);
  for (const ChangePtr& change : site.history->changes) {
    const auto own = slot_by_own_notice(site, *change);
    if (own && *own <= limit && !site.history->void_changes.contains(change->id)) slot = std::max(slot, *own);
  }
  return slot;
}

std::optional<Slot> scheduled_before_commands(const Site& site, Instant now) {
  std::set<Slot> own;
  for (const ChangePtr& change : site.history->changes)
    own.insert(slot_by_own_notice(site, *change).value_or(0));
  const Slot present = site.slot_at(now), last = slot_for_commands(site, now);
  for (const ActivateModel& activation : site.history->models->activations_from(present)) {
    if (activation.from_slot > present && activation.from_slot <= last && !own.contains(activation.from_slot))
      return activation.from_slot;
  }
  return std::nullopt;
}

Slot first_slot_under(const Site& site, Release release) {
  if (!site.allows(release)) return std::numeric_limits<Slot>::max();
  if (!site.history || site.history->origin->allows(release)) return 0;
  const auto is_upgrade = [&](const Action& action) {
    const auto* upgrade = std::get_if<FinishUpgrade>(&action);
    return upgrade != nullptr && release_of(upgrade->version) >= release;
  };
  for (const ChangePtr& change : site.history->changes) {
    if (std::ranges::any_of(change->actions, is_upgrade)) return site.slot_at(change->by.issued);
  }
  return 0;
}

std::vector<NodeId> banned_nodes(const Site& site) {
  std::vector<NodeId> ids = site.history ? site.history->removed_while_banned : std::vector<NodeId>{};
  for (const NodeSpec& node : site.nodes) {
    if (node.banned) ids.push_back(node.id);
  }
  return ids;
}

std::string name_of_node(const Site& site, NodeId id) {
  if (const NodeSpec* node = site.find_node(id)) return node->name;
  if (site.history && site.history->removed_nodes.contains(id)) return site.history->removed_nodes.at(id);
  return fmt::format("node {}", id);
}

std::optional<Identity> authenticate_token(const Site& site, std::string_view token) {
  if (!site.history) return std::nullopt;
  // Timing can tell at most the digest, which every user may read anyway.
  const Digest digest = sha256(as_bytes(token));
  for (const auto& [name, grant] : site.history->tokens) {
    if (grant.digest == digest && !grant.is_suspended) return Identity{grant.role, name, serial_of(grant)};
  }
  return std::nullopt;
}

std::optional<Instant> token_expiry(const Site& site, const Identity& user) {
  if (!user.serial.starts_with(token_prefix)) return std::nullopt;
  const auto token = site.history->tokens.find(user.name);
  if (token == site.history->tokens.end() || serial_of(token->second) != user.serial ||
      token->second.is_suspended)
    return std::nullopt;
  return token->second.expires;
}

bool may_report(const Site& site, const Identity& user) {
  return user.role >= Role::operator_ ||
         (token_expiry(site, user) &&
          site.history->reporting_tokens.contains(site.history->tokens.at(user.name).digest));
}

bool is_in_force(const Site& site, const Identity& user, Instant now) {
  if (!user.serial.starts_with(token_prefix)) return !site.revoked_serials.contains(user.serial);
  return now < token_expiry(site, user).value_or(now);
}

bool is_revoked(const Site& site, const std::string& serial) {
  const bool is_suspended =
      site.history && site.history->suspended_certificates.contains(print_of_serial(serial));
  return is_suspended ? site.revoked_serials.named.contains(serial) : site.revoked_serials.contains(serial);
}

std::vector<Action> with_removals_noted(const Site& site, std::vector<Action> actions) {
  std::set<std::string> holders;
  for (const Action& action : actions) {
    if (const auto* noted = std::get_if<NoteCertificate>(&action)) holders.insert(holder_name(noted->holder));
    if (const auto* grant = std::get_if<GrantToken>(&action)) holders.insert(grant->name);
  }
  for (const auto& [holder, count] : site.history->removals) {
    if (holders.contains(holder)) actions.emplace_back(NoteRemovals{holder, count});
  }
  return actions;
}

}  // namespace meridian::site
