#pragma once

#include "changes/desk.hpp"

namespace meridian::operations {

// Returns once no store can delete the span any more. Throws Error otherwise.
void set_hold(changes::Desk& desk, const site::Hold& hold, const std::string& note);

}  // namespace meridian::operations
