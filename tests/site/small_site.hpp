#pragma once

#include "grid/generator.hpp"
#include "grid/placement.hpp"
#include "site/history/history.hpp"
#include "site/in_memory.hpp"

namespace meridian::testing {

constexpr Instant test_time{1'800'000'000s};

// 100 buses, with ports that nothing listens on.
inline site::Site small_site(const site::NodeCounts& counts = {}) {
  static const grid::Model model = grid::place_stations(grid::generate_network(100, 1));
  site::Site site = site::make_in_memory(model, {}, counts);
  for (site::NodeSpec& node : site.nodes) {
    node.link_port = static_cast<std::uint16_t>(1000 + node.id);
    node.http_port = static_cast<std::uint16_t>(2000 + node.id);
  }
  return site;
}

inline site::SitePtr with_history(site::Site site) {
  return site::apply_changes(std::make_shared<site::Site>(std::move(site)), {}, test_time);
}

inline site::ChangePtr change_by(Role role, std::uint64_t sequence, const std::vector<site::Action>& actions,
                                 Instant time = test_time) {
  const std::string name(to_string(role));
  return site::make_change({sequence, time, {role, name, "SERIAL-" + name}, name, role, ""}, actions,
                           nullptr);
}

inline site::BranchName name_of_branch(const site::Site& site, grid::BranchIndex index) {
  const grid::Network& network = site.models.front().model->network;
  const grid::Branch& branch = network.branches[index];
  return {network.buses[branch.from].number, network.buses[branch.to].number, branch.circuit};
}

template <class Attempt>
std::string error_of(const Attempt& attempt) {
  try {
    attempt();
  } catch (const Error& error) {
    return error.what();
  }
  return "no error";
}

}  // namespace meridian::testing
