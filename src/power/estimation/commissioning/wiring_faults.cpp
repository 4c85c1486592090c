#include "estimation/commissioning/wiring_faults.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "grid/topology.hpp"

namespace meridian::estimation {
namespace {

constexpr std::array<std::string_view, 9> cause_texts{
    "reversed polarity",
    "wrong ratio",
    "phases rotated by 120 degrees",
    "off by a multiple of 30 degrees, as from a delta or line-to-line connection",
    "a steady error of no usual kind; check the clock and the model before you correct it",
    "each is on the other's branch",
    "on the wrong branch",
    "reads almost nothing where the model has a value: two phases swapped, or not connected",
    "doesn't fit the model, and the readings can't tell whether it, a neighbour or the model is wrong"};

// Line against phase, peak against RMS, 1 A against 5 A secondaries, slipped units.
constexpr std::array<double, 9> usual_ratios{1,   std::numbers::sqrt3, std::numbers::sqrt2, 2, 3, 5, 10, 100,
                                             1000};

}  // namespace

WiringFault classify_factor(std::vector<grid::ChannelIndex> channels, Complex factor, double sigma) {
  const double tolerance = 3 * sigma / std::abs(factor) + 0.002;
  const double steps = std::round(to_degrees(std::arg(factor)) / 30);
  if (std::abs(std::arg(factor) - to_radians(30 * steps)) > tolerance)
    return {WiringCause::other_error, std::move(channels), factor};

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
  grid::Channel& first = model.channels[fault.channels.front()];
  if (fault.cause == WiringCause::exchanged) {
    grid::Channel& second = model.channels[fault.channels.back()];
    std::swap(first.branch, second.branch);
    std::swap(first.end, second.end);
  } else if (fault.cause == WiringCause::wrong_branch) {
    first.branch = fault.branch;
    first.end = model.network.branches[fault.branch].from == first.bus ? grid::End::from : grid::End::to;
  } else if (fault.has_remedy()) {
    for (const grid::ChannelIndex channel : fault.channels)
      model.channels[channel].correction *= fault.factor;
  }
}

std::string describe(const WiringFault& fault, const grid::Model& model) {
  const grid::Channel& first = model.channels[fault.channels.front()];
  const grid::Station& station = model.stations[first.station];
  std::vector<std::string_view> names;
  names.reserve(fault.channels.size());
  for (const grid::ChannelIndex channel : fault.channels) names.emplace_back(model.channels[channel].name);
  if (names.size() > 2 && std::ssize(names) == station.channel_count) names = {"all channels"};

  std::string text = fmt::format("station {}, {}: {}", station.id, fmt::join(names, ", "),
                                 cause_texts.at(static_cast<int>(fault.cause)));
  if (fault.cause == WiringCause::wrong_branch) {
    const grid::Branch& branch = model.network.branches[fault.branch];
    text += fmt::format("; it fits to_bus {}, circuit {}",
                        model.network.buses[branch.from == first.bus ? branch.to : branch.from].number,
                        branch.circuit);
  } else if (fault.cause == WiringCause::undecided && fault.factor == -1.0) {
    text += "; it flows just opposite to the case's, so check its polarity";
  } else if (fault.cause == WiringCause::undecided && fault.factor == 0.0) {
    text += "; it is far from the case's flow, so check its ratio";
  } else if (fault.cause < WiringCause::exchanged) {
    text += fmt::format("; multiply by {:.5g} and turn by {:.4g} degrees", std::abs(fault.factor),
                        to_degrees(std::arg(fault.factor)) + 0.0);
  }
  return text;
}

}  // namespace meridian::estimation
