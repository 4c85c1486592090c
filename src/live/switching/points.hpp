#pragma once

#include "grid/equipment/directory.hpp"
#include "grid/model.hpp"
#include "grid/topology.hpp"
#include "logbook/reports.hpp"

namespace meridian::switching {

using logbook::PointId;
using logbook::Report;

// What a point's index counts, and what its reports' values are. These numbers are part of its id.
enum class Kind : std::uint8_t {
  switch_,  // Equipment::switches: 1 closed, 0 open.
  branch,   // Network::branches: the same.
  tap,      // Equipment::taps: its step.
  shunt,    // Equipment::shunts: the sections that are on.
  ratio,    // Network::branches: per unit. Only where the model has no equipment.
};

struct Point {
  PointId id = 0;
  Kind kind{};
  std::int32_t index = 0;
  float modelled = 0;
};

// All that SCADA can report on in a whole model, by id. It takes a hash of each name.
std::vector<Point> points_of(const grid::Network& network);

// Nothing unless the report is of a switch or branch, and puts it otherwise than the model does. Taps and
// shunts are unknowns of every solve, so it has no use for their reports.
std::optional<grid::Position> departure_of(const Point& point, const Report& report);

// A restore from a backup leaves every report doubtful, heartbeats too, and only a scan can bring a feeder up
// to date. This tells whether any point is still known only from the backup. `held` is by point.
bool needs_scan(std::span<const Point> points, std::span<const Report> held, std::span<const Report> arriving,
                Instant restored);

// Finds points by what users call them. Both calls throw Error, naming the cause.
class Points {
 public:
  explicit Points(grid::ModelPtr whole);

  // By mRID, name or SUBSTATION/NAME. Where a switch is asked for, a branch will do, and for a tap a shunt.
  [[nodiscard]] Point find(std::string_view text, Kind kind) const;
  // A branch or its ratio. The circuit may be empty if one branch joins the buses.
  [[nodiscard]] Point find(std::int32_t bus, std::int32_t to_bus, const std::string& circuit,
                           Kind kind) const;
  [[nodiscard]] const grid::Model& model() const { return *model_; }
  [[nodiscard]] std::span<const Point> all() const { return all_; }

 private:
  grid::ModelPtr model_;
  grid::Topology topology_;
  std::optional<grid::Directory> directory_;
  std::vector<Point> all_;
};

PointId point_id(Kind kind, const std::string& name);
Point point_at(const grid::Network& network, Kind kind, std::int32_t index);

}  // namespace meridian::switching
