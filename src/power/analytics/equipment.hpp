#pragma once

#include "analytics/event.hpp"
#include "grid/captions.hpp"
#include "grid/model.hpp"
#include "grid/topology.hpp"

namespace meridian::analytics {

using grid::BranchIndex;
using grid::BusIndex;

constexpr double usual_model_error = 0.02;

// A whole model, with the look-ups that detectors need.
struct Equipment {
  explicit Equipment(grid::ModelPtr whole, double model_error = usual_model_error);

  [[nodiscard]] BusIndex bus_count() const { return static_cast<BusIndex>(network.buses.size()); }
  [[nodiscard]] BranchIndex branch_count() const { return static_cast<BranchIndex>(network.branches.size()); }
  [[nodiscard]] BusNumber number_of(BusIndex bus) const { return network.buses[bus].number; }
  [[nodiscard]] std::vector<BusNumber> numbers_of(std::span<const BusIndex> buses) const;  // Ascending.
  [[nodiscard]] std::string name_of(BranchIndex branch) const;                             // 7-9/1
  [[nodiscard]] std::optional<grid::BranchEnd> find_end(BusNumber bus, const std::string& branch) const;
  // For a metered load or generator, the bus that its feeder comes from. Any other bus is its own host.
  [[nodiscard]] BusIndex host_of(BusIndex bus) const;
  // These buses first, and then those within so many branches of them.
  [[nodiscard]] std::vector<BusIndex> around(std::vector<BusIndex> buses, int branches) const;

  // Whether the readings and branches that both models have give the same estimate in each.
  [[nodiscard]] bool reads_as(const Equipment& other) const;

  grid::ModelPtr model;
  const grid::Network& network;
  grid::Topology topology;
  grid::Captions captions{network};
  std::vector<double> capacity_pu;  // By bus: of its generators, in service or not.
  std::vector<bool> has_generator;
  std::vector<bool> has_meter;  // By branch.
  double load_mw = 0;
  // A signed current that is used has passed the residual test. So unsigned readings can have pulled its
  // branch's flow by five sigmas at most: this much, and this share of the flow.
  float forgeable_pu = 0.02F, forgeable_share = 0;
  std::vector<std::pair<BusIndex, BusIndex>> couplers;  // Open switches between two buses. None is metered.
  std::vector<std::int32_t> grids;                      // By bus: as grid::find_islands numbers them.

  // What one cell's estimates speak for. Every estimate is taken through these, so they are packed.
  struct Line {
    BranchIndex branch = 0;
    BusIndex from = 0, to = 0;
    bool in_service = false;
    grid::BranchAdmittance y;
  };
  struct Current {
    grid::ChannelIndex channel = 0;
    BranchIndex branch = 0;
    bool is_signed = false;
  };
  struct Cell {
    std::vector<Line> lines;
    std::vector<BranchIndex> tap_changers;
    std::vector<Current> currents;
  };
  std::vector<Cell> cells;  // From cell 1 on.
};

using EquipmentPtr = std::shared_ptr<const Equipment>;

}  // namespace meridian::analytics
