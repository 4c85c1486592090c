#include "estimation/switching/signed_joins.hpp"

namespace meridian::estimation {

SignedJoins find_signed_joins(const Yards& yards, const Selection& delivered,
                              std::span<const Complex> values_pu) {
  const Layout& layout = yards.layout();
  SignedJoins joins;
  const auto radius_of = [&](ChannelIndex channel) {
    return alarm_sigmas * std::sqrt(layout.meters[channel].variance_of(values_pu[channel]));
  };
  std::vector<ChannelIndex> joined;
  for (const BusIndex bus : yards.buses()) {
    const Yards::Shown shown = yards.show(bus, delivered, values_pu);
    joined.clear();
    for (const ChannelIndex voltage : yards.voltages_at(bus)) {
      if (delivered.in_use(voltage))
        (yards.joins(shown, voltage, values_pu) ? joined : joins.unjoined).push_back(voltage);
    }
    double spread_pu = 0;
    for (const ChannelIndex one : joined) {
      for (const ChannelIndex other : joined)
        spread_pu = std::max(spread_pu,
                             size_of(values_pu[one] - values_pu[other]) + radius_of(other) - radius_of(one));
    }
    if (spread_pu > 0) joins.spreads_pu.emplace_back(bus, spread_pu);
    for (const auto& [branch, end, far_bus] : layout.topology.ends_at(bus)) {
      if (yards.joins(shown, branch, end)) continue;
      for (const ChannelIndex current : layout.currents_on[branch]) {
        if (layout.meters[current].is_signed) joins.unjoined.push_back(current);
      }
      for (const BusIndex at : {bus, far_bus}) {
        if (const RowIndex row = layout.rows->zero_injection_row(at); row >= 0) joins.unjoined.push_back(row);
      }
    }
  }
  return joins;
}

}  // namespace meridian::estimation
