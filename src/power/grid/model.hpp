#pragma once

#include <algorithm>
#include <limits>
#include <memory>

#include "base/bytes.hpp"
#include "base/identity.hpp"
#include "grid/cell_map.hpp"
#include "grid/controls.hpp"
#include "grid/network.hpp"

namespace meridian::grid {

using StationIndex = std::int32_t;  // Position in Model::stations.
using ChannelIndex = std::int32_t;  // Position in Model::channels.
using BreakerIndex = std::int32_t;  // Position in Model::breakers.

constexpr int station_id_max = 65'534;
constexpr int station_rate_max = 240;
constexpr int station_paths_max = 2;
constexpr std::size_t name_bytes_max = 255;  // The most that a configuration frame can carry.

enum class Signing : std::uint8_t { none, ed25519, mac };

struct Station {
  StationId id = 0;
  std::string name;
  Signing signing = Signing::none;
  std::string address;                     // A plain device to dial; empty on the acknowledged link.
  int rate = 0;                            // Frames a second; 0 for the site's.
  int paths = 2;                           // It streams to the first `paths` of its concentrators that work.
  std::vector<std::string> concentrators;  // Node names, best first. No other is heard for this station.
  ChannelIndex first_channel = 0;          // Its channels are consecutive.
  std::int32_t channel_count = 0;
  std::vector<CellId> cells;  // Those that use its frames, ascending. Empty if the model is one cell.

  [[nodiscard]] bool is_signed() const { return signing != Signing::none; }

  MERIDIAN_FIELDS(id, name, signing, address, rate, paths, concentrators)
};

enum class ChannelKind : std::uint8_t { voltage, current };

// One of the phasors whose sum is a channel, as the CTs on both sides of a line at a breaker and a half.
struct Term {
  std::string name;  // In the station's configuration frame.
  bool subtracted = false;

  bool operator==(const Term&) const = default;

  MERIDIAN_FIELDS(name, subtracted)
};

struct Channel {
  StationIndex station = 0;
  std::string name;
  ChannelKind kind = ChannelKind::voltage;
  BusIndex bus = 0;
  BranchIndex branch = -1;  // Currents only: the branch that it flows into from `bus`.
  End end = End::from;
  double sigma_pu = 0.001;  // A reading z has variance sigma_pu² + (sigma_rel·|z|)².
  // The least at which instruments whose fixed errors fill C37.118.1's 1% of total vector error pass every
  // test: see journal/default-sigmas.md.
  double sigma_rel = 0.005;
  Complex correction{1, 0};  // Multiplies what the device sends; applied when a frame is decoded.
  // Model format 3. Where a voltage is read, in a network with equipment; -1 stands for the anchor of
  // `bus`. A current is at its branch end's node.
  NodeIndex node = -1;
  std::vector<Term> terms;  // Model format 3. If there are none, the channel is the phasor called `name`.

  MERIDIAN_FIELDS(station, name, kind, bus, branch, end, sigma_pu, sigma_rel, correction)
};

// A digital bit that tells whether one end of a branch is closed.
struct Breaker {
  StationIndex station = 0;
  std::string bit_name;  // In the station's configuration frame.
  BranchIndex branch = 0;
  End end = End::from;
  bool closed_when = true;

  MERIDIAN_FIELDS(station, bit_name, branch, end, closed_when)
};

// The operator's word on what a bus can inject: generation less load. In the table's units, so that a model
// reads back with the same hash. NaN keeps the default of injection_ranges(), and an infinity is no limit.
struct InjectionLimit {
  BusIndex bus = 0;
  double p_min_mw = no_value;
  double p_max_mw = no_value;
  double q_min_mvar = no_value;
  double q_max_mvar = no_value;

  // For a bus whose injection is unknown, as at the rim of a model that was cut out of a larger one.
  static InjectionLimit none(BusIndex bus) {
    constexpr double any = std::numeric_limits<double>::infinity();
    return {bus, -any, any, -any, any};
  }

  MERIDIAN_FIELDS(bus, p_min_mw, p_max_mw, q_min_mvar, q_max_mvar)
};

struct CellPart;

// The network and what measures it. Immutable once sealed.
struct Model {
  Network network;
  std::vector<Station> stations;  // By increasing id.
  std::vector<Channel> channels;
  std::vector<Breaker> breakers;
  std::vector<InjectionLimit> limits;  // By increasing bus, and never at a zero injection.
  Digest hash{};                       // Of everything above, and in a cell's model of its whole too.
  Digest older_hash{};  // The same without format 3's sections. Subscriber protocol 2 names it so.
  Digest lineage{};     // Which of a site's changes it was built from: see site::ModelHistory.
  Digest wiring{};      // Of all that decoding a frame depends on, which no switch or tap changes.
  CellMap cells;
  std::vector<TapChanger> tap_changers;  // find_tap_changers(), of the whole network in a cell's model too.
  std::shared_ptr<const CellPart> part;  // Only in a cell's model: where its rows are in the whole.

  // -1 if there is none.
  [[nodiscard]] StationIndex find_station(StationId id) const { return id < by_id.size() ? by_id[id] : -1; }
  std::vector<StationIndex> by_id;

  // In the model's order.
  [[nodiscard]] std::span<const BreakerIndex> breakers_of(StationIndex station) const {
    const auto station_of = [this](BreakerIndex breaker) { return breakers[breaker].station; };
    return std::ranges::equal_range(breakers_by_station, station, {}, station_of);
  }
  std::vector<BreakerIndex> breakers_by_station;

  // Format 1. encode_model() adds the rest.
  MERIDIAN_FIELDS(network, stations, channels, breakers)
};

using ModelPtr = std::shared_ptr<const Model>;

// Checks the model, and fills in its channel ranges, look-up tables and hash. Channels must already be
// grouped in the order of their stations. Throws Error.
ModelPtr seal(Model model);

}  // namespace meridian::grid
