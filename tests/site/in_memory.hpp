#pragma once

#include "base/error.hpp"
#include "site/roster.hpp"
#include "site/secrets.hpp"

namespace meridian::site {

// A whole site with no folder. Its keys follow from settings.seed, and
// station_secret() and estimators_secret() find them. A station that names no concentrators gets all of
// them, "concentrator-1" and on, starting from a different one each. The model need not be sealed.
inline Site make_in_memory(grid::Model model, const Settings& settings = {}, const NodeCounts& counts = {}) {
  const auto seeded = [&](int which) { return sha256(as_bytes(fmt::format("{} {}", settings.seed, which))); };
  Site site{.trial = true, .settings = settings, .nodes = make_nodes(counts)};
  site.shards = make_shards(site.nodes);
  const auto secrets = std::make_shared<Secrets>();
  secrets->estimators = {{seeded(-1)}};
  int turn = 0;
  for (grid::Station& station : model.stations) {
    if (station.concentrators.empty()) {
      for (int i = 0; i < counts.concentrators; ++i) {
        station.concentrators.push_back(node_name(Role::concentrator, (turn + i) % counts.concentrators + 1));
      }
      ++turn;
    }
    if (!station.is_signed()) continue;
    const auto secret =
        make_station_secret(station.id, station.signing, 1, secrets->estimators, seeded(station.id));
    secrets->stations[station.id] = secret;
    site.station_keys.push_back(public_part(station.id, secret));
  }
  site.secrets = secrets;
  site.models = {{0, grid::seal(std::move(model))}};
  return site;
}

}  // namespace meridian::site
