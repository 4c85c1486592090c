#include "estimation/switching/shown_splits.hpp"

namespace meridian::estimation {
namespace {

// What one channel says of the voltage at one node of a bus.
struct Glimpse {
  ChannelIndex channel;
  Complex value_pu;
  double variance, tap_variance, tap_turn_variance;

  [[nodiscard]] bool contradicts(const Glimpse& other) const {
    const Complex gap = (value_pu - other.value_pu) * std::conj(value_pu);
    const double noise = variance + other.variance;
    return square(gap.real()) / (noise + tap_variance + other.tap_variance) +
               square(gap.imag()) / (noise + tap_turn_variance + other.tap_turn_variance) >
           alarm_score * std::norm(value_pu);
  }
};

class Glimpses {
 public:
  Glimpses(const Layout& layout, std::span<const Complex> values_pu, double model_error,
           const Selection& selection)
      : layout_(layout), values_pu_(values_pu), model_error_(model_error), selection_(selection) {}

  // A dead node or an idle branch may well be apart from its bus, and gives none.
  [[nodiscard]] std::optional<Glimpse> by(ChannelIndex channel) const {
    const Meter& meter = layout_.meters[channel];
    if (meter.voltage < 0 || !selection_.was_delivered(channel) || !selection_.was_delivered(meter.voltage))
      return std::nullopt;
    const Complex value_pu = values_pu_[channel], voltage_pu = values_pu_[meter.voltage];
    if (std::norm(value_pu) <= layout_.idle_limits[channel] ||
        std::norm(voltage_pu) <= square(live_voltage_min_pu))
      return std::nullopt;
    const Sight& sight = layout_.sights[channel];
    const double own_variance =
        meter.variance_of(value_pu) + (meter.is_current() ? std::norm(model_error_ * value_pu) : 0);
    return Glimpse{channel, Complex(sight.per_reading) * value_pu + Complex(sight.per_voltage) * voltage_pu,
                   sight.reading_gain * own_variance +
                       sight.voltage_gain * layout_.meters[meter.voltage].variance_of(voltage_pu),
                   sight.tap_variance, sight.tap_turn_variance};
  }

  [[nodiscard]] std::ptrdiff_t count_against(ChannelIndex channel,
                                             std::span<const ChannelIndex> others) const {
    const auto own = by(channel);
    return !own ? 0 : std::ranges::count_if(others, [&](ChannelIndex other) {
      const auto theirs = by(other);
      return theirs && own->contradicts(*theirs);
    });
  }

  [[nodiscard]] bool disagree(std::span<const ChannelIndex> viewers) const {
    for (std::size_t at = 1; at < viewers.size(); ++at) {
      if (count_against(viewers[at], viewers.first(at)) > 0) return true;
    }
    return false;
  }

  // Splits of these buses account for no quarrel that their branches have no part in.
  [[nodiscard]] bool quarrels_elsewhere(StationIndex station, std::span<const BusIndex> buses) const {
    const auto is_elsewhere = [&](ChannelIndex channel) {
      return !std::ranges::binary_search(buses, layout_.meters[channel].bus) &&
             !std::ranges::binary_search(buses, layout_.meters[channel].seen_bus);
    };
    const auto [first, last] = layout_.channels_of(station);
    for (ChannelIndex channel = first; channel < last; ++channel) {
      for (const ChannelIndex other : layout_.viewers_of[layout_.meters[channel].seen_bus]) {
        if (is_elsewhere(channel) && is_elsewhere(other) && count_against(channel, {&other, 1}) > 0)
          return true;
      }
    }
    return false;
  }

  // One sensor that is at odds with the rest is left to the tests, unless it is the only one on its bar.
  [[nodiscard]] bool show_a_split(BusIndex bus, bool is_parted, std::span<const BusIndex> suspects) const {
    const auto viewers = layout_.viewers_of[bus];
    std::ptrdiff_t all = 0, most = 0, currents = 0;
    for (const ChannelIndex viewer : viewers) {
      if (quarrels_elsewhere(layout_.owners[viewer], suspects)) return false;
      all += count_against(viewer, viewers);
      most = std::max(most, count_against(viewer, viewers));
      currents += layout_.meters[viewer].is_current() && by(viewer) ? 1 : 0;
    }
    const bool has_lone_dissenter = most > 1 && all == 2 * most;
    return !has_lone_dissenter || (is_parted && currents < std::ssize(layout_.topology.ends_at(bus)));
  }

 private:
  const Layout& layout_;
  std::span<const Complex> values_pu_;
  double model_error_;
  const Selection& selection_;
};

}  // namespace

void loosen_split_buses(const Positions& positions, std::span<const Complex> values_pu, double model_error,
                        Selection& selection) {
  if (!positions.yards) return;
  const Yards& yards = *positions.yards;
  const Layout& layout = yards.layout();
  const Glimpses glimpses(layout, values_pu, model_error, selection);
  std::vector<BusIndex> suspects, split;
  std::ranges::copy_if(yards.buses(), std::back_inserter(suspects), [&](BusIndex bus) {
    return looks_split(yards, bus, values_pu, model_error, selection);
  });
  std::ranges::copy_if(suspects, std::back_inserter(split), [&](BusIndex bus) {
    return glimpses.show_a_split(bus, yards.show(bus, selection, values_pu).is_parted, suspects);
  });
  // The rim of a forgery can look the same from outside, and the tests then need every branch that shows it.
  constexpr int unexplained_max = 3;
  if (std::ssize(suspects) - std::ssize(split) > unexplained_max)
    std::erase_if(split, [&](BusIndex bus) { return !yards.show(bus, selection, values_pu).is_parted; });
  std::vector<ChannelIndex> apart;
  for (const BusIndex bus : split) {
    const Yards::Shown shown = yards.show(bus, selection, values_pu);
    for (const auto& [branch, end, far_bus] : layout.topology.ends_at(bus)) {
      if (selection.closed(branch) && !yards.joins(shown, branch, end))
        selection.set_branch(branch, BranchState::in_doubt);
    }
    const auto bears_out = [&](ChannelIndex viewer) {
      return layout.meters[viewer].is_current() && glimpses.by(viewer) &&
             glimpses.count_against(viewer, {&shown.reference, 1}) == 0;
    };
    if (shown.reference >= 0 && !layout.meters[shown.reference].is_signed &&
        std::ranges::none_of(layout.viewers_of[bus], bears_out))
      selection.demote(shown.reference, Standing::flagged, Reason::switches_disagree);
    for (const ChannelIndex voltage : yards.voltages_at(bus)) {
      if (!positions.shows_joined(voltage, selection, values_pu)) apart.push_back(voltage);
    }
  }
  for (const ChannelIndex voltage : apart)
    selection.demote(voltage, Standing::excluded, Reason::switches_disagree);
}

bool views_disagree(const Layout& layout, BusIndex bus, std::span<const Complex> values_pu,
                    double model_error, const Selection& selection) {
  return Glimpses(layout, values_pu, model_error, selection).disagree(layout.viewers_of[bus]);
}

bool looks_split(const Yards& yards, BusIndex bus, std::span<const Complex> values_pu, double model_error,
                 const Selection& selection) {
  return yards.can_split(bus) && !yards.show(bus, selection, values_pu).is_whole &&
         views_disagree(yards.layout(), bus, values_pu, model_error, selection);
}

}  // namespace meridian::estimation
