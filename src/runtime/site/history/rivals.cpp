#include "site/history/rivals.hpp"

#include <algorithm>

namespace meridian::site {
namespace {

constexpr std::string_view overruling_prefix = "overrule ";

bool changes_model(const Change& change) { return change.has_any<ActivateModel>(); }

std::vector<ChangePtr> possible_rivals(const Site& site, const Change& change) {
  const bool model = changes_model(change), roster = changes_roster(change);
  std::vector<ChangePtr> found;
  std::set<std::string_view> issued_to;
  for (const Action& action : change.actions) {
    if (const auto* noted = std::get_if<NoteCertificate>(&action)) issued_to.insert(noted->holder.name);
  }
  const auto revokes_one = [&](const Action& action) {
    const auto* revocation = std::get_if<RevokeCertificate>(&action);
    return revocation != nullptr && issued_to.contains(revocation->holder.name);
  };
  if (!model && !roster && issued_to.empty()) return found;
  std::ranges::copy_if(site.history->changes, std::back_inserter(found), [&](const ChangePtr& other) {
    return other->id != change.id && !site.history->void_changes.contains(other->id) &&
           ((model && changes_model(*other)) || (roster && changes_roster(*other)) ||
            std::ranges::any_of(other->actions, revokes_one));
  });
  return found;
}

ChangePtr find_rival_up_to(std::uint64_t sequence, const Site& site, const Change& change,
                           const std::optional<std::vector<Digest>>& basis) {
  const std::set<Digest> seen = basis ? std::set(basis->begin(), basis->end()) : std::set<Digest>{};
  for (const ChangePtr& other : possible_rivals(site, change)) {
    const bool is_unseen = other->by.sequence >= change.by.sequence || (basis && !seen.contains(other->id));
    if (is_unseen && other->by.sequence <= sequence) return other;
  }
  return nullptr;
}

}  // namespace

bool changes_roster(const Change& change) {
  return change
      .has_any<PutNode, RemoveNode, SetShard, JoinCell, FoundGroup, KeepByGroup, PartGroups, JoinGroup>();
}

bool must_be_judged_in_turn(const Change& change) {
  return changes_roster(change) || change.has_any<ActivateModel, StageModel, AddStationKey>() ||
         overruled_by(change);
}

std::vector<Digest> basis_of(const Site& site, const Change& change) {
  std::vector<Digest> ids;
  for (const ChangePtr& other : possible_rivals(site, change)) ids.push_back(other->id);
  return ids;
}

ChangePtr find_rival(const Site& site, const Change& change,
                     const std::optional<std::vector<Digest>>& basis) {
  return find_rival_up_to(std::numeric_limits<std::uint64_t>::max(), site, change, basis);
}

ChangePtr find_earlier_rival(const Site& site, const Change& change,
                             const std::optional<std::vector<Digest>>& basis) {
  return find_rival_up_to(change.by.sequence, site, change, basis);
}

Action overruling(std::string_view id) {
  return AcknowledgeIncident{std::string(overruling_prefix).append(id)};
}

std::optional<std::string_view> overruled_by(const Action& action) {
  const auto* stored = std::get_if<AcknowledgeIncident>(&action);
  if (stored == nullptr || !stored->incident.starts_with(overruling_prefix)) return std::nullopt;
  return std::string_view(stored->incident).substr(overruling_prefix.size());
}

std::optional<std::string_view> overruled_by(const Change& change) {
  return change.actions.size() == 1 ? overruled_by(change.actions.front()) : std::nullopt;
}

std::set<std::string, std::less<>> find_overruled(const Site& origin,
                                                  const std::vector<ChangePtr>& in_order) {
  std::multimap<std::string_view, const Change*> by_target;
  Release release = origin.release;
  for (const ChangePtr& change : in_order) {
    // Before the upgrade, it may have been taken for what it seems, with no check.
    if (const auto target = overruled_by(*change); target && release >= Release::v0_3)
      by_target.emplace(*target, change.get());
    for (const Action& action : change->actions) {
      if (const auto* upgrade = std::get_if<FinishUpgrade>(&action))
        release = std::max(release, release_of(upgrade->version));
    }
  }
  // There are no cycles, as a change's id is a hash that covers its target.
  const std::function<bool(std::string_view)> is_void = [&](std::string_view id) {
    const auto [first, last] = by_target.equal_range(id);
    return std::any_of(first, last, [&](const auto& entry) { return !is_void(to_hex(entry.second->id)); });
  };
  std::set<std::string, std::less<>> ids;
  for (const auto& [target, change] : by_target) {
    if (is_void(target)) ids.emplace(target);
  }
  return ids;
}

bool is_overruled(const Site& site, const Digest& id) {
  return !site.history->overruled.empty() && site.history->overruled.contains(to_hex(id));
}

}  // namespace meridian::site
