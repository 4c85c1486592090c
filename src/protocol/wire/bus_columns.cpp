#include "wire/bus_columns.hpp"

namespace meridian::wire {

double BusColumns::whole_magnitude_pu(std::size_t row) const {
  return double{magnitude_pu[row]} + (magnitude_rest_pu.empty() ? 0 : magnitude_rest_pu[row]);
}

double BusColumns::whole_angle_deg(std::size_t row) const {
  return double{angle_deg[row]} + (angle_rest_deg.empty() ? 0 : angle_rest_deg[row]);
}

float BusColumns::loose_bound_at(std::size_t row) const {
  return widen(loose_bound_pu.empty() ? no_claim : loose_bound_pu[row]);
}

estimation::BusState BusColumns::at(std::size_t row) const {
  const double angle_rad = to_radians(whole_angle_deg(row));
  const Complex voltage = whole_magnitude_pu(row) * Complex{std::cos(angle_rad), std::sin(angle_rad)};
  return {status_at(row),       (status[row] & dead_bit) != 0, voltage,
          widen(sigma_pu[row]), widen(bound_pu[row]),          loose_bound_at(row)};
}

BusColumns BusColumns::take(std::span<const std::int32_t> rows) const {
  const auto gather = [&]<class T>(const std::vector<T>& column) {
    std::vector<T> taken(column.empty() ? 0 : rows.size());
    for (std::size_t i = 0; i < taken.size(); ++i) taken[i] = column[rows[i]];
    return taken;
  };
  return {gather(status),     gather(magnitude_pu),   gather(angle_deg),         gather(sigma_pu),
          gather(bound_pu),   gather(loose_bound_pu), gather(magnitude_rest_pu), gather(angle_rest_deg),
          gather(needs_rests)};
}

void BusColumns::put(const BusColumns& source, std::span<const std::int32_t> rows) {
  const auto scatter = [&](auto column) {
    if ((source.*column).empty()) return;
    const auto* from = (source.*column).data();
    auto* to = (this->*column).data();
    for (std::size_t i = 0; i < rows.size(); ++i) {
      if (rows[i] >= 0) to[rows[i]] = from[i];
    }
  };
  scatter(&BusColumns::status);
  scatter(&BusColumns::magnitude_pu);
  scatter(&BusColumns::angle_deg);
  scatter(&BusColumns::sigma_pu);
  scatter(&BusColumns::bound_pu);
  scatter(&BusColumns::loose_bound_pu);
  scatter(&BusColumns::magnitude_rest_pu);
  scatter(&BusColumns::angle_rest_deg);
  scatter(&BusColumns::needs_rests);
}

void BusColumns::resize(std::size_t count) {
  status.resize(count, static_cast<std::uint8_t>(estimation::BusStatus::unobservable));
  for (auto* column : {&magnitude_pu, &angle_deg}) column->resize(count, no_value);
  for (auto* column : {&magnitude_rest_pu, &angle_rest_deg}) column->resize(count);
  needs_rests.resize(count);
  for (auto* column : {&sigma_pu, &bound_pu, &loose_bound_pu}) column->resize(count, no_claim);
}

void BusColumns::check() const {
  for (const std::size_t length : {magnitude_pu.size(), angle_deg.size(), sigma_pu.size(), bound_pu.size(),
                                   loose_bound_pu.empty() ? size() : loose_bound_pu.size()}) {
    if (length != size()) throw Malformed("an estimate's columns differ in length");
  }
  for (std::size_t row = 0; row < size(); ++row) {
    if (status_at(row) > estimation::BusStatus::unobservable) throw Malformed("unknown bus status");
  }
}

}  // namespace meridian::wire
