#include "estimation/switching/signed_joins.hpp"

namespace meridian::estimation {

SignedJoins find_signed_joins(const Yards& yards, const Selection& delivered,
                              std::span<const Complex> values_pu) {
  const Layout& layout = yards.layout();
  SignedJoins joins;
  const auto sigma_of = [&](ChannelIndex channel) {
    return std::sqrt(layout.meters[channel].variance_of(values_pu[channel]));
  };
  for (const BusIndex bus : yards.buses()) {
    const Yards::Shown shown = yards.show(bus, delivered, values_pu);
    double spread_pu = 0;
    double gap_variance = 0;
    for (const ChannelIndex voltage : yards.voltages_at(bus)) {
      if (!delivered.in_use(voltage) || yards.is_at_reference(shown, voltage)) continue;
      joins.unjoined.push_back(voltage);
      if (!shown.is_whole || !yards.can_split(bus) || !yards.joins(shown, voltage, values_pu)) continue;
      const double gap_pu = size_of(values_pu[voltage] - values_pu[shown.reference]);
      spread_pu =
          std::max(spread_pu, gap_pu + alarm_sigmas * (sigma_of(voltage) - sigma_of(shown.reference)));
      gap_variance = std::max({gap_variance, square(gap_pu) / 2, square(sigma_of(voltage))});
    }
    if (spread_pu > 0) joins.spreads_pu.emplace_back(bus, spread_pu);
    for (const auto& [branch, end, far_bus] : layout.topology.ends_at(bus)) {
      if (yards.joins(Yards::Shown{}, branch, end)) continue;
      if (yards.joins(shown, branch, end)) {
        joins.gap_variances.emplace_back(branch, gap_variance);
        continue;
      }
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
