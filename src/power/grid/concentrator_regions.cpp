#include <algorithm>
#include <numeric>
#include <set>

#include "grid/geography.hpp"
#include "grid/placement.hpp"

namespace meridian::grid {
namespace {

constexpr std::size_t spares = 2;
// A region's second paths go to this many others, so that a concentrator which lies disagrees with several.
constexpr std::size_t partners = 6;

std::vector<MapPoint> station_positions(const Model& model) {
  const std::vector<MapPoint> buses = map_positions(model.network);
  std::vector<MapPoint> stations(model.stations.size(), buses.front());
  for (const Channel& channel : model.channels) stations[channel.station] = buses[channel.bus];
  return stations;
}

void assign_within(Model& model, const Pool& pool, std::span<const MapPoint> positions,
                   std::mt19937_64& random) {
  const std::vector<std::string>& concentrators = pool.concentrators;
  if (concentrators.empty()) throw Error("there is no concentrator to assign stations to");
  std::vector<MapPoint> points(pool.stations.size());
  std::ranges::transform(pool.stations, points.begin(), [&](StationIndex i) { return positions[i]; });
  const std::size_t count = concentrators.size();
  const std::vector<int> regions = split_into_regions(points, uneven_shares(count, random));

  // Regions with near numbers lie near each other. Taking partners at +1, -1, +2, -2 and so on gives every
  // concentrator as many as it is partner to, which keeps the load even.
  const std::size_t partner_count = std::min(partners, count - 1);
  const auto partner_of = [count](std::size_t home, std::size_t turn) {
    const std::size_t distance = turn / 2 + 1;
    return (home + (turn % 2 == 0 ? distance : count - distance)) % count;
  };
  std::vector<std::size_t> turns(count);
  for (std::size_t index = 0; index < pool.stations.size(); ++index) {
    Station& station = model.stations[pool.stations[index]];
    std::vector<std::string>& list = station.concentrators;
    if (list.empty()) list.push_back(concentrators[regions[index]]);
    const std::size_t home = std::ranges::find(concentrators, list.front()) - concentrators.begin();
    const std::size_t first_turn = turns[home]++;
    for (std::size_t i = 0; i < partner_count && list.size() < station.paths + spares; ++i) {
      const std::string& name = concentrators[partner_of(home, (first_turn + i) % partner_count)];
      if (std::ranges::count(list, name) == 0) list.push_back(name);
    }
  }
}

}  // namespace

void assign_within_pools(Model& model, std::span<const Pool> pools, std::uint64_t seed) {
  std::set<std::string_view> known;
  for (const Pool& pool : pools) known.insert(pool.concentrators.begin(), pool.concentrators.end());
  for (const Station& station : model.stations) {
    for (const std::string& name : station.concentrators) {
      if (known.contains(name)) continue;
      throw Error("station {} lists the concentrator \"{}\", which this site doesn't have", station.id, name);
    }
  }
  const std::vector<MapPoint> positions = station_positions(model);
  std::mt19937_64 random(seed);
  for (const Pool& pool : pools) assign_within(model, pool, positions, random);
}

void assign_concentrators(Model& model, const std::vector<std::string>& concentrators, std::uint64_t seed) {
  Pool all{concentrators, std::vector<StationIndex>(model.stations.size())};
  std::iota(all.stations.begin(), all.stations.end(), 0);
  assign_within_pools(model, {&all, 1}, seed);
}

}  // namespace meridian::grid
