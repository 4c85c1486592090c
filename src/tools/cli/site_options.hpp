#pragma once

#include "cli/command.hpp"
#include "operations/setup/init.hpp"

namespace meridian::cli {

// The options that `init` and `demo` share.
void add_site_options(CLI::App& app, operations::InitOptions& options);

}  // namespace meridian::cli
