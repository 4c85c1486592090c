#include "grid/generator.hpp"

#include <algorithm>
#include <array>
#include <map>

#include "grid/formats/case_builder.hpp"
#include "grid/geography.hpp"
#include "grid/synthetic/blueprint.hpp"
#include "grid/synthetic/operating_point.hpp"
#include "grid/synthetic/regulation.hpp"

namespace meridian::grid {
namespace {

constexpr int one_grid_buses_max = 30'000;
constexpr int three_grids_buses_max = 82'000;
constexpr int grid_buses_max =
    50'000;  // Beyond that. Drafts three times as large had no power flow solution.
constexpr int drafts_max = 8;
constexpr double centre_latitude_deg = 40;

// "Ashford", and in large grids "Ashford C".
std::string substation_name(std::size_t index) {
  constexpr std::array starts{"Ash",   "Birch", "Cedar", "Clay",  "Cold",  "Crow", "Deer",  "Elm",
                              "Fair",  "Fern",  "Flint", "Fox",   "Glen",  "Gold", "Hart",  "Hazel",
                              "High",  "Iron",  "Lark",  "Long",  "Maple", "Mill", "Moss",  "Oak",
                              "Pine",  "Red",   "Rock",  "Rush",  "Salt",  "Sand", "Stone", "Swan",
                              "Thorn", "Water", "West",  "White", "Wolf"};
  constexpr std::array ends{"bank",  "bridge", "brook", "bury",  "by",   "cliff", "combe", "dale",
                            "field", "ford",   "gate",  "grove", "ham",  "haven", "hill",  "holm",
                            "hurst", "land",   "ley",   "mead",  "mere", "mont",  "moor",  "port",
                            "ridge", "stead",  "ton",   "vale",  "well", "wick",  "wood"};
  // The two counts share no factor, so every pair comes up once before any repeats.
  std::string name = std::string(starts.at(index % starts.size())) + ends.at(index % ends.size());
  const std::size_t round = index / (starts.size() * ends.size());
  if (round > 0) name += ' ' + std::string((round - 1) / 26 + 1, static_cast<char>('A' + (round - 1) % 26));
  return name;
}

Network generate_one_grid(int buses, double longitude_deg, Dice& dice) {
  for (int draft = 0; draft < drafts_max; ++draft) {
    Network network = draw_blueprint(buses, centre_latitude_deg, longitude_deg, dice);
    if (find_operating_point(network)) return network;
  }
  throw Error("no draft of a {}-bus grid had a power flow solution; try another seed", buses);
}

void append_grid(Network& whole, Network part) {
  const auto first_bus = static_cast<BusIndex>(whole.buses.size());
  const Bus last = whole.buses.empty() ? Bus{.area = 0, .substation = -1} : whole.buses.back();
  for (Bus& bus : part.buses) {
    bus.area += last.area;
    bus.substation += last.substation + 1;
    whole.buses.push_back(std::move(bus));
  }
  for (Branch& branch : part.branches) {
    branch.from += first_bus;
    branch.to += first_bus;
    whole.branches.push_back(std::move(branch));
  }
  for (Generator& generator : part.generators) {
    generator.bus += first_bus;
    whole.generators.push_back(generator);
  }
}

void name_everything(Network& network) {
  int within_substation = 0;
  for (BusIndex index = 0; index < std::ssize(network.buses); ++index) {
    Bus& bus = network.buses[index];
    within_substation =
        index > 0 && network.buses[index - 1].substation == bus.substation ? within_substation + 1 : 1;
    bus.number = index + 1;
    bus.name = fmt::format("{} {}", substation_name(bus.substation), within_substation);
  }
  const auto ends_of = [](const Branch& branch) {
    return std::pair<BusIndex, BusIndex>(std::minmax(branch.from, branch.to));
  };
  std::ranges::stable_sort(network.branches, {}, ends_of);
  std::map<std::pair<BusIndex, BusIndex>, int> circuits;
  for (Branch& branch : network.branches) branch.circuit = std::to_string(++circuits[ends_of(branch)]);
  std::ranges::stable_sort(network.generators, {}, &Generator::bus);
}

}  // namespace

bool is_generated(const Network& network) {
  const auto has_our_name = [](const Bus& bus) {
    return bus.name.starts_with(substation_name(bus.substation) + ' ');
  };
  return has_our_name(network.buses.front()) && has_our_name(network.buses.back());
}

Network generate_network(int buses, std::uint64_t seed) {
  if (buses < generated_buses_min || buses > generated_buses_max) {
    throw Error("a generated grid has from {} to {} buses, not {}", generated_buses_min, generated_buses_max,
                buses);
  }
  std::vector<int> sizes{buses};
  if (buses > one_grid_buses_max) sizes = {buses / 4, buses / 10, buses - buses / 4 - buses / 10};
  if (buses > three_grids_buses_max) {
    const int grids = std::max(3, (buses + grid_buses_max - 1) / grid_buses_max);
    sizes.assign(grids, buses / grids);
    sizes.back() += buses % grids;
  }

  Dice dice{std::mt19937_64(seed)};
  Network network;
  double west_deg = -125;
  for (const int size : sizes) {
    const double width_deg =
        blueprint_side_km(size) / km_per_degree / std::cos(to_radians(centre_latitude_deg));
    append_grid(network, generate_one_grid(size, west_deg + width_deg / 2, dice));
    west_deg += width_deg;
  }
  name_everything(network);
  add_regulation(network);
  round_to_file_precision(network);
  return network;
}

}  // namespace meridian::grid
