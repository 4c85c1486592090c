#pragma once

// Most changes mean the same whatever came before them. A new model or roster is worked out from the one that
// its author saw, so it would undo, or clash with, another that the author didn't see: its rival. So would a
// new certificate undo a revocation of its holder's.

#include "site/history/history.hpp"

namespace meridian::site {

bool changes_roster(const Change& change);

// Whether two such changes can each be right alone and wrong together, so that they must be judged in turn.
bool must_be_judged_in_turn(const Change& change);

// The site's changes that would be this one's rivals if its author hadn't seen them.
std::vector<Digest> basis_of(const Site& site, const Change& change);

// Null if there is none. With no `basis`, it can tell only those that are numbered as high as this one.
ChangePtr find_rival(const Site& site, const Change& change, const std::optional<std::vector<Digest>>& basis);

// The same for a change that the site has. It leaves out those that may have been made on top of it.
ChangePtr find_earlier_rival(const Site& site, const Change& change,
                             const std::optional<std::vector<Digest>>& basis);

// The action that voids a change which no node in touch has, in case a lost one returns with it. `id` is in
// hexadecimal. It is stored as the acknowledgement of an incident that can't exist, so that programs of older
// releases still read the site's changes.
Action overruling(std::string_view id);
std::optional<std::string_view> overruled_by(const Action& action);
std::optional<std::string_view> overruled_by(const Change& change);  // Only if it does nothing else.

// The ids that these changes overrule, in hexadecimal. One that is overruled itself overrules nothing.
std::set<std::string, std::less<>> find_overruled(const Site& origin, const std::vector<ChangePtr>& in_order);
bool is_overruled(const Site& site, const Digest& id);

}  // namespace meridian::site
