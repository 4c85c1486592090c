#pragma once

#include "base/log.hpp"
#include "cli/command.hpp"
#include "rig/trial.hpp"

namespace meridian::bench {

// Parses the command line, hands what `app` doesn't know to `meridian init`, and runs the benchmark.
// The exit code is the benchmark's, or 2 if it could not run.
inline int run_main(CLI::App& app, TrialOptions& trial, int argc, char** argv,
                    const std::function<int()>& benchmark) {
  app.add_option("--keep", trial.folder, "Make the site in this folder, and leave it there with its logs");
  app.footer(
      "Any other option goes to `meridian init`: --buses (11000), --grid, --seed, --paths, --mac, --set, "
      "...");
  app.allow_extras();
  CLI11_PARSE(app, argc, argv);
  trial.init_arguments = app.remaining();
  setvbuf(stdout, nullptr, _IOLBF, 0);
  log::configure("bench");
  try {
    return benchmark();
  } catch (const Error& error) {
    fmt::print(stderr, "{}: {}\n", argv[0], error.what());
    return 2;
  }
}

}  // namespace meridian::bench
