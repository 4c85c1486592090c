#include "estimation/lone_copies.hpp"

namespace meridian::estimation {
namespace {

// What an unsigned station's sole path is taken to be if it isn't listed.
class UnlistedPaths {
 public:
  NodeId& of(const grid::Station& station) {
    if (station.paths > 1) return none_ = 0;
    return last_[station.concentrators.empty() ? std::string_view() : station.concentrators.front()];
  }

 private:
  NodeId none_ = 0;
  std::map<std::string_view, NodeId> last_;
};

}  // namespace

std::vector<LoneCopies> list_lone_copies(const grid::Model& model, std::span<const NodeId> sole_paths,
                                         std::span<const StationReading> stations) {
  UnlistedPaths unlisted;
  std::map<NodeId, std::vector<StationId>> by_path;
  for (std::size_t index = 0; index < sole_paths.size(); ++index) {
    const grid::Station& station = model.stations[index];
    if (station.is_signed() || stations[index].unusable) continue;
    if (std::exchange(unlisted.of(station), sole_paths[index]) != sole_paths[index])
      by_path[sole_paths[index]].push_back(station.id);
  }
  std::vector<LoneCopies> copies;
  copies.reserve(by_path.size());
  for (auto& [via, ids] : by_path) copies.push_back({via, std::move(ids)});
  return copies;
}

std::vector<NodeId> sole_paths_from(const grid::Model& model, const std::map<StationId, NodeId>& listed) {
  UnlistedPaths unlisted;
  std::vector<NodeId> sole_paths(model.stations.size());
  for (std::size_t index = 0; index < sole_paths.size(); ++index) {
    const grid::Station& station = model.stations[index];
    if (station.is_signed()) continue;
    NodeId& path = unlisted.of(station);
    if (const auto found = listed.find(station.id); found != listed.end()) path = found->second;
    sole_paths[index] = path;
  }
  return sole_paths;
}

}  // namespace meridian::estimation
