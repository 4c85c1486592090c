#pragma once

#include "cli/command.hpp"
#include "site/named.hpp"
#include "wire/subscription.hpp"

namespace meridian::cli {

// Reads the words of --buses: all, none, or buses' numbers, names and mRIDs.
inline void choose_buses(const site::Named& named, const std::vector<std::string>& words,
                         wire::Filter& filter) {
  const auto is = [&](const char* word) { return words == std::vector<std::string>{word}; };
  filter.all_buses = is("all");
  if (!is("all") && !is("none")) filter.buses = named.buses(words);
}

inline CLI::Option* add_signals_option(CLI::App& app, std::vector<std::string>& names) {
  return app.add_option("--signals", names, "Signals of signals.csv, by name, or all")
      ->delimiter(',')
      ->allow_extra_args(false);
}

}  // namespace meridian::cli
