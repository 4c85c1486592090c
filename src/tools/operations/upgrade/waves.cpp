#include "operations/upgrade/waves.hpp"

#include <algorithm>

namespace meridian::operations {

std::set<StationId> read_once(const PlainReaders& readers) {
  std::map<StationId, int> counts;
  for (const auto& [name, stations] : readers) {
    for (const StationId station : stations) ++counts[station];
  }
  std::set<StationId> once;
  for (const auto& [station, count] : counts) {
    if (count == 1) once.insert(station);
  }
  return once;
}

std::vector<std::vector<std::string>> restart_waves(const PlainReaders& readers) {
  const auto reads_any_of = [&](const std::string& name, const std::set<StationId>& stations) {
    return std::ranges::any_of(readers.at(name), [&](StationId one) { return stations.contains(one); });
  };
  std::vector<std::string> names;
  for (const auto& [name, stations] : readers) names.push_back(name);
  const std::set<StationId> once = read_once(readers);
  std::ranges::stable_partition(names, [&](const std::string& name) { return reads_any_of(name, once); });
  std::vector<std::vector<std::string>> waves;
  std::vector<std::set<StationId>> stations_of_waves;
  for (const std::string& name : names) {
    std::size_t wave = 0;
    while (wave < waves.size() && reads_any_of(name, stations_of_waves[wave])) ++wave;
    waves.resize(std::max(waves.size(), wave + 1));
    stations_of_waves.resize(waves.size());
    waves[wave].push_back(name);
    stations_of_waves[wave].insert(readers.at(name).begin(), readers.at(name).end());
  }
  return waves;
}

}  // namespace meridian::operations
