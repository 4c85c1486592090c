#pragma once

#include "changes/change_client.hpp"

namespace meridian::operations {

// Returns once no store can delete the span any more. Throws Error otherwise.
void set_hold(changes::ChangeClient& change_client, const site::Hold& hold, const std::string& note);

// Those spans of that name whose id starts with `id`. Whoever asks may know of only one, so several take
// `all`.
void release_hold(changes::ChangeClient& change_client, const std::string& name, const std::string& id,
                  bool all, const std::string& note);

// Returns once no store can delete by the former time any more. Throws Error otherwise.
void set_retention(changes::ChangeClient& change_client, const std::vector<site::Action>& times,
                   const std::string& note);

}  // namespace meridian::operations
