#include "estimation/lone_copies.hpp"

#include <gtest/gtest.h>

#include <random>

namespace meridian::estimation {
namespace {

TEST(LoneCopies, GiveBackEverySolePathAndAreFewWhileStationsStayAtHome) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 200; ++trial) {
    const bool at_home = trial % 2 == 0;
    grid::Model model;
    std::vector<NodeId> sole_paths;
    std::vector<StationReading> stations;
    for (StationId id = 1; id <= 100; ++id) {
      const auto home = static_cast<NodeId>(1 + random() % 4);
      const grid::Station& station = model.stations.emplace_back(
          grid::Station{.id = id,
                        .signing = random() % 5 == 0 ? grid::Signing::ed25519 : grid::Signing::none,
                        .paths = static_cast<int>(1 + random() % 2),
                        .concentrators = {std::to_string(home)}});
      if (stations.emplace_back(); random() % 8 != 0) stations.back().unusable.reset();
      const auto path = static_cast<NodeId>(at_home ? (station.paths == 1 ? home : 0) : random() % 5);
      sole_paths.push_back(station.is_signed() || stations.back().unusable ? 0 : path);
    }
    std::map<StationId, NodeId> listed;
    for (const LoneCopies& copies : list_lone_copies(model, sole_paths, stations)) {
      for (const StationId id : copies.stations) listed[id] = copies.via;
    }
    const std::vector<NodeId> again = sole_paths_from(model, listed);
    for (std::size_t index = 0; index < again.size(); ++index)
      EXPECT_TRUE(stations[index].unusable || again[index] == sole_paths[index]) << trial << " " << index;
    EXPECT_TRUE(!at_home || listed.size() <= 4) << trial;
  }
}

}  // namespace
}  // namespace meridian::estimation
