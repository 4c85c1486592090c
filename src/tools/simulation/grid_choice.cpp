#include "simulation/grid_choice.hpp"

#include "base/log.hpp"
#include "grid/case_file.hpp"
#include "simulation/world/second_case.hpp"

namespace meridian::simulation {

GridOptions GridChoice::options_for(const grid::Model& model) const {
  if (truth.empty()) return {.ordinary = !still};
  const grid::Network snapshot = grid::read_case(truth);
  try {
    SecondCase second = match_case(model.network, snapshot, with_switching);
    if (second.switched_branches + second.moved_branches + second.newly_loaded_buses > 0) {
      log::info("{} switches {} branches, moves {} to another bus, and loads {} empty buses: {}",
                truth.string(), second.switched_branches, second.moved_branches, second.newly_loaded_buses,
                with_switching ? "so does the simulated grid"
                               : "these stay as in the model, unless you give --with-switching");
    }
    return {.ordinary = !still, .second_case = std::move(second.network)};
  } catch (const Error& error) {
    throw Error("{}: {}", truth.string(), error.what());
  }
}

std::vector<std::string> GridChoice::arguments() const {
  std::vector<std::string> words;
  if (still) words.emplace_back("--still");
  if (!truth.empty()) words.insert(words.end(), {"--truth", truth});
  if (with_switching) words.emplace_back("--with-switching");
  return words;
}

}  // namespace meridian::simulation
