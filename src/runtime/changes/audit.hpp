#pragma once

#include <nlohmann/json.hpp>

#include "site/history/history.hpp"
#include "site/named.hpp"

namespace meridian::changes {

// One change of the site's history, as `meridian audit --json` prints it.
inline nlohmann::json audit_entry(const site::Site& site, const site::Change& change) {
  nlohmann::json entry{{"id", to_hex(change.id)},         {"time", format_time(change.by.issued)},
                       {"user", change.by.user},          {"role", to_string(change.by.user_role)},
                       {"signer", change.by.signer.name}, {"serial", change.by.signer.serial},
                       {"note", change.by.note},          {"actions", nlohmann::json::array()}};
  for (const site::Action& action : change.actions) {
    if (const std::string words = site::describe(action, site); !words.empty())
      entry["actions"].push_back(words);
  }
  if (const auto reason = site.history->void_changes.find(change.id);
      reason != site.history->void_changes.end()) {
    entry["void"] = reason->second;
  }
  return entry;
}

}  // namespace meridian::changes
