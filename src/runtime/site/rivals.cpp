#include "site/rivals.hpp"

#include <algorithm>

namespace meridian::site {
namespace {

template <class... Kinds>
bool has_any(const Change& change) {
  return std::ranges::any_of(
      change.actions, [](const Action& action) { return (std::holds_alternative<Kinds>(action) || ...); });
}

bool changes_model(const Change& change) { return has_any<ActivateModel>(change); }

std::vector<ChangePtr> possible_rivals(const Site& site, const Change& change) {
  const bool model = changes_model(change), roster = changes_roster(change);
  std::vector<ChangePtr> found;
  if (!model && !roster) return found;
  std::ranges::copy_if(site.history->changes, std::back_inserter(found), [&](const ChangePtr& other) {
    return other->id != change.id && !site.history->void_changes.contains(other->id) &&
           ((model && changes_model(*other)) || (roster && changes_roster(*other)));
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

bool changes_roster(const Change& change) { return has_any<PutNode, RemoveNode, SetShard, JoinCell>(change); }

bool must_be_judged_in_turn(const Change& change) {
  return changes_roster(change) || has_any<ActivateModel, StageModel, AddStationKey>(change);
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

}  // namespace meridian::site
