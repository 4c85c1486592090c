#pragma once

#include "changes/desk.hpp"

namespace meridian::operations {

// Returns once no store can delete the span any more. Throws Error otherwise.
void set_hold(changes::Desk& desk, const site::Hold& hold, const std::string& note);

// Whoever asks may know of only one span of that name, so several take `all`.
void release_hold(changes::Desk& desk, const std::string& name, bool all, const std::string& note);

}  // namespace meridian::operations
