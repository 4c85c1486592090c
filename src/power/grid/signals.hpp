#pragma once

// The signals that users name in signals.csv, which docs/use/signals.md describes.

#include "grid/meant_place.hpp"

namespace meridian::grid {

enum class SignalKind : std::uint8_t { angle, interface, injection, interchange };

std::string_view to_string(SignalKind kind);
inline std::string_view unit_of(SignalKind kind) { return kind == SignalKind::angle ? "degrees" : "MW"; }

constexpr std::size_t signals_max = 500;

struct Signal {
  std::string name;
  SignalKind kind{};
  // An angle's bus and its reference, an interface's branch ends, or an injection's bus.
  std::vector<MeantPlace> places;
  std::int32_t area = 0;  // An interchange's.
  MERIDIAN_FIELDS(name, kind, places, area)

  bool operator==(const Signal&) const = default;
};

// Its name in capitals, digits and underscores. Two names with one tag are the same name.
std::string tag_of(std::string_view name);
const Signal* find_signal(std::span<const Signal> signals, std::string_view name);  // Null if there is none.

void check_signal(const Signal& signal);  // Throws Error for a name or a shape that no signal may have.

// What a signal comes to in one network.
struct SignalInputs {
  // An angle's two, or all those that an injection or interchange sums the outflow of, increasing. An
  // injection has its own, and then those of its metered feeders.
  std::vector<BusIndex> buses;
  std::vector<BranchEnd> ends;  // The power into these is summed.
};

// Nothing if the network lacks any of its equipment, or has no tie line for its area. An mRID decides
// wherever both have them, as a line may take over the circuit of one that is gone.
std::optional<SignalInputs> inputs_of(const Signal& signal, const Network& network, const Topology& topology);

// The other area that has most of this one's buses in the next network, if there is one. A CGMES export's
// areas are numbered in the order of their mRIDs, so one more region can renumber the rest.
std::optional<std::int32_t> renumbered_area(std::int32_t area, const Network& network, const Network& next);

// Throws Error, naming the line and cause. `name` stands for the file.
std::vector<Signal> read_signals(std::string_view text, const std::string& name, const Network& network);
// As signals.csv, by this network's numbers.
std::string write_signals(std::span<const Signal> signals, const Network& network);

}  // namespace meridian::grid
