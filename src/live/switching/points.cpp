#include "switching/points.hpp"

#include <set>

#include "tables/text.hpp"

namespace meridian::switching {
namespace {

std::pair<std::string, double> name_and_setting(const grid::Network& network, Kind kind, std::int32_t index) {
  const grid::Equipment* equipment = network.equipment.get();
  if (kind == Kind::switch_) return {equipment->switches[index].label.id, equipment->switches[index].closed};
  if (kind == Kind::tap) return {equipment->taps[index].label.id, equipment->taps[index].steps.position};
  if (kind == Kind::shunt)
    return {equipment->shunts[index].label.id, equipment->shunts[index].sections.position};
  if (equipment != nullptr)
    return {equipment->branches[index].label.id, equipment->branches[index].available};
  const grid::Branch& branch = network.branches[index];
  const auto [bus, to_bus] = std::minmax(network.buses[branch.from].number, network.buses[branch.to].number);
  return {fmt::format("{}-{}/{}", bus, to_bus, branch.circuit),
          kind == Kind::ratio ? branch.tap : static_cast<double>(branch.in_service)};
}

}  // namespace

PointId point_id(Kind kind, const std::string& name) {
  // A bypass is a switch in an export that has it open, and a branch in one that has it closed.
  const Digest hash = sha256(as_bytes(static_cast<char>(std::max(kind, Kind::branch)) + name));
  return Reader(hash).read<PointId>();
}

Point point_at(const grid::Network& network, Kind kind, std::int32_t index) {
  const auto [name, setting] = name_and_setting(network, kind, index);
  return {point_id(kind, name), kind, index, static_cast<float>(setting)};
}

std::vector<Point> points_of(const grid::Network& network) {
  std::vector<Point> points;
  const auto add = [&](Kind kind, const auto& rows) {
    for (std::int32_t index = 0; index < std::ssize(rows); ++index) {
      if (kind != Kind::ratio || network.branches[index].transformer)
        points.push_back(point_at(network, kind, index));
    }
  };
  add(Kind::branch, network.branches);
  if (network.equipment) {
    add(Kind::switch_, network.equipment->switches);
    add(Kind::tap, network.equipment->taps);
    add(Kind::shunt, network.equipment->shunts);
  } else {
    add(Kind::ratio, network.branches);
  }
  std::ranges::sort(points, {}, &Point::id);
  return points;
}

std::optional<grid::Position> departure_of(const Point& point, const Report& report) {
  if (point.kind > Kind::branch ||
      (report.value == point.modelled && report.quality != grid::Quality::invalid))
    return std::nullopt;
  return grid::Position{.device = point.kind == Kind::branch ? grid::Device::branch : grid::Device::switch_,
                        .index = point.index,
                        .value = report.value,
                        .quality = report.quality,
                        .time = report.time};
}

bool needs_scan(std::span<const Point> points, std::span<const Report> held, std::span<const Report> arriving,
                Instant restored) {
  std::set<PointId> renewed;
  for (const Report& report : arriving) renewed.insert(report.point);
  return std::ranges::any_of(held, [&](const Report& report) {
    return report.quality != grid::Quality::good && report.time < restored &&
           !renewed.contains(report.point) &&
           std::ranges::binary_search(points, report.point, {}, &Point::id);
  });
}

Points::Points(grid::ModelPtr whole)
    : model_(std::move(whole)), topology_(model_->network), all_(points_of(model_->network)) {
  if (model_->network.equipment) directory_.emplace(model_->network);
}

Point Points::find(std::string_view text, Kind kind) const {
  using enum grid::EquipmentKind;
  if (!directory_)
    throw Error("the model names no equipment, so a point is a branch: give its bus and to_bus");
  const bool has_steps = kind == Kind::tap || kind == Kind::shunt;
  const auto [found, index] =
      has_steps ? directory_->find(text, {tap, shunt}) : directory_->find(text, {switching_device, branch});
  if (has_steps) return point_at(model_->network, found == tap ? Kind::tap : Kind::shunt, index);
  return point_at(model_->network, found == branch ? Kind::branch : Kind::switch_, index);
}

Point Points::find(std::int32_t bus, std::int32_t to_bus, const std::string& circuit, Kind kind) const {
  for (const std::int32_t number : {bus, to_bus}) {
    if (topology_.find_bus(number) < 0) throw Error("the model has no bus {}", number);
  }
  const auto end = topology_.find_end(topology_.find_bus(bus), topology_.find_bus(to_bus), circuit);
  if (!end) {
    throw Error("{} joins the buses {} and {}",
                circuit.empty() ? "no branch, or more than one," : "no circuit " + tables::excerpt(circuit),
                bus, to_bus);
  }
  if (kind == Kind::ratio && (directory_ || !model_->network.branches[end->branch].transformer))
    throw Error("only a transformer of a bus-branch model takes a ratio");
  return point_at(model_->network, kind, end->branch);
}

}  // namespace meridian::switching
