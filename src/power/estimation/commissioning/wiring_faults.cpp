#include "estimation/commissioning/wiring_faults.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>
#include <span>

#include "grid/captions.hpp"
#include "grid/topology.hpp"

namespace meridian::estimation {
namespace {

constexpr std::array<std::string_view, 12> cause_texts{
    "reversed polarity",
    "wrong ratio",
    "phases rotated by 120 degrees",
    "off by a multiple of 30 degrees, as from a delta or line-to-line connection",
    "an error of no usual kind; check the clock, the table and the model before you correct it",
    "each is on the other's branch",
    "on the wrong branch",
    "reads almost nothing where the model has a value: two phases swapped, or not connected",
    "either a phase is reversed or not connected, or the ratio is wrong",
    "either its ratio, polarity or phases are wrong, or it is on the wrong branch",
    "either its ratio or angle is wrong, or it is at the wrong bus",
    "doesn't fit the model, and the readings can't tell why"};

// Line against phase, peak against RMS, 1 A against 5 A secondaries, slipped units.
constexpr std::array<double, 9> usual_ratios{1,   std::numbers::sqrt3, std::numbers::sqrt2, 2, 3, 5, 10, 100,
                                             1000};

// What is left of the positive sequence with one phase lost, one reversed or two lost, and two reversed.
constexpr std::array<double, 3> shares_of_phases{2.0 / 3, 1.0 / 3, -1.0 / 3};

// "station 3, V, I1" for each station.
std::vector<std::string> name_channels(std::span<const grid::ChannelIndex> channels,
                                       const grid::Model& model) {
  std::map<grid::StationIndex, std::vector<std::string_view>> by_station;
  for (const grid::ChannelIndex channel : channels)
    by_station[model.channels[channel].station].emplace_back(model.channels[channel].name);
  std::vector<std::string> texts;
  for (auto& [station, names] : by_station) {
    if (names.size() > 2 && std::ssize(names) == model.stations[station].channel_count)
      names = {"all channels"};
    texts.push_back(fmt::format("station {}, {}", model.stations[station].id, fmt::join(names, ", ")));
  }
  return texts;
}

}  // namespace

void WiringFault::add_suspects_of(const WiringFault& other) {
  for (const auto list : {&WiringFault::channels, &WiringFault::branches, &WiringFault::buses})
    std::ranges::set_union(std::exchange(this->*list, {}), other.*list, std::back_inserter(this->*list));
}

bool WiringFault::shares_a_suspect_with(const WiringFault& other) const {
  return std::ranges::any_of(
      std::array{&WiringFault::channels, &WiringFault::branches, &WiringFault::buses},
      [&](auto list) { return std::ranges::find_first_of(this->*list, other.*list) != (this->*list).end(); });
}

WiringFault classify_factor(std::vector<grid::ChannelIndex> channels, Complex factor, double sigma) {
  const double tolerance = 3 * sigma / std::abs(factor) + 0.002;
  const double steps = std::round(to_degrees(std::arg(factor)) / 30);
  if (std::abs(std::arg(factor) - to_radians(30 * steps)) > tolerance)
    return {WiringCause::other_error, std::move(channels), factor};

  for (const double share : shares_of_phases) {
    if (channels.size() == 1 && std::abs(factor * share - 1.0) < tolerance)
      return {WiringCause::phase_or_ratio, std::move(channels), 1 / share};
  }

  const int turn = std::abs(static_cast<int>(steps)) * 30;
  double ratio = std::abs(factor);
  double miss = tolerance;
  for (const double usual : usual_ratios) {
    for (const double candidate : {usual, 1 / usual}) {
      const double distance = std::abs(std::log(std::abs(factor) / candidate));
      // A fit that is neither turned nor scaled would be no fault.
      if (distance >= miss || (candidate == 1 && turn == 0)) continue;
      miss = distance;
      ratio = candidate;
    }
  }
  const WiringCause cause = turn == 0     ? WiringCause::wrong_ratio
                            : turn == 180 ? WiringCause::reversed_polarity
                            : turn == 120 ? WiringCause::rotated_phases
                                          : WiringCause::thirty_degrees;
  return {cause, std::move(channels), std::polar(ratio, to_radians(turn == 180 ? 180 : 30 * steps))};
}

void apply_remedy(const WiringFault& fault, grid::Model& model) {
  if (!fault.has_remedy()) return;
  grid::Channel& first = model.channels[fault.channels.front()];
  if (fault.cause == WiringCause::exchanged) {
    grid::Channel& second = model.channels[fault.channels.back()];
    std::swap(first.branch, second.branch);
    std::swap(first.end, second.end);
  } else if (fault.cause == WiringCause::wrong_branch) {
    first.branch = fault.branch;
    first.end = model.network.branches[fault.branch].from == first.bus ? grid::End::from : grid::End::to;
  } else {
    for (const grid::ChannelIndex channel : fault.channels)
      model.channels[channel].correction *= fault.factor;
  }
}

std::string describe(const WiringFault& fault, const grid::Model& model) {
  const grid::Network& network = model.network;
  std::vector<std::string> suspects = name_channels(fault.channels, model);
  const grid::Captions captions(network);
  for (const grid::BranchIndex index : fault.branches)
    suspects.push_back("the model's branch " + captions.branch(index));
  for (const grid::BusIndex bus : fault.buses)
    suspects.push_back(
        fmt::format("the model's zero injection at bus {}", captions.bus(network.buses[bus].number)));
  if (fault.cause == WiringCause::undecided && suspects.size() > 1)
    return fmt::format("{}: one of these is wrong, and the readings can't tell which",
                       fmt::join(suspects, "; or "));
  if (!fault.branches.empty())
    return suspects.front() + ": its impedance, tap, shunts or status don't fit the readings";
  if (!fault.buses.empty()) return suspects.front() + ": the readings show a current there";

  const grid::Channel& first = model.channels[fault.channels.front()];
  std::string text =
      fmt::format("{}: {}", fmt::join(suspects, " and "), cause_texts.at(static_cast<int>(fault.cause)));
  if (fault.branch >= 0) {
    const grid::Branch& branch = model.network.branches[fault.branch];
    const std::int32_t far_bus = network.buses[branch.from == first.bus ? branch.to : branch.from].number;
    text += fault.cause == WiringCause::bus_or_factor
                ? fmt::format("; it fits bus {}", captions.bus(far_bus))
                : fmt::format("; it fits to_bus {}, circuit {}", captions.bus(far_bus), branch.circuit);
  } else if (fault.cause == WiringCause::undecided && fault.factor == -1.0) {
    text += "; it flows just opposite to the case's, so check its polarity";
  } else if (fault.cause == WiringCause::undecided && fault.factor == 0.0) {
    text += "; it is far from the case's flow, so check its ratio";
  } else if (fault.cause == WiringCause::phase_or_ratio) {
    text += fmt::format("; it reads {:.2f} of what it should", 1 / fault.factor.real());
  } else if (fault.cause < WiringCause::exchanged) {
    text += fmt::format("; multiply by {:.5g} and turn by {:.4g} degrees", std::abs(fault.factor),
                        to_degrees(std::arg(fault.factor)) + 0.0);
  }
  return text;
}

}  // namespace meridian::estimation
