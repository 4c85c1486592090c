#include "analytics/history.hpp"

namespace meridian::analytics {
namespace {

template <class T>
void reorder(std::vector<T>& values, const std::vector<std::int32_t>& old_rows, T if_new) {
  if (values.empty()) return;
  std::vector<T> next;
  next.reserve(old_rows.size());
  for (const std::int32_t row : old_rows) next.push_back(row < 0 ? if_new : values[row]);
  values = std::move(next);
}

}  // namespace

void History::adopt(EquipmentPtr next) {
  const EquipmentPtr old = std::exchange(equipment_, std::move(next));
  if (ticks_.empty()) return;
  if (old->network.base_mva != equipment_->network.base_mva || old->branch_count() == 0 ||
      !equipment_->reads_as(*old))
    return ticks_.clear();
  std::unordered_map<std::string, BranchIndex> by_name;
  for (BranchIndex branch = 0; branch < old->branch_count(); ++branch) by_name[old->name_of(branch)] = branch;
  std::vector<std::int32_t> buses, branches;
  bool is_same =
      old->bus_count() == equipment_->bus_count() && old->branch_count() == equipment_->branch_count();
  for (BusIndex bus = 0; bus < equipment_->bus_count(); ++bus)
    is_same &= buses.emplace_back(old->topology.find_bus(equipment_->number_of(bus))) == bus;
  for (BranchIndex branch = 0; branch < equipment_->branch_count(); ++branch) {
    const auto found = by_name.find(equipment_->name_of(branch));
    is_same &= branches.emplace_back(found != by_name.end() ? found->second : -1) == branch;
  }
  if (is_same) return;
  for (Tick& tick : ticks_) {
    for (Column* column : {&tick.vm_pu, &tick.angle_rad, &tick.measured_hz}) reorder(*column, buses, NAN);
    for (Column* column : {&tick.vm_least_pu, &tick.vm_ceiling_pu, &tick.bound_pu})
      reorder(*column, buses, INFINITY);
    for (Column* column : {&tick.p_from_pu, &tick.q_from_pu, &tick.p_to_pu}) reorder(*column, branches, NAN);
    reorder(tick.voltage_pu, buses, {NAN, NAN});
    for (Tick::Flows& flows : tick.instants) reorder(flows.from_pu, branches, {NAN, NAN});
    reorder(tick.bus_lags_s, buses, 0.0F);
    reorder(tick.branch_lags_s, branches, 0.0F);
    reorder(tick.bus_flags, buses, {});
    reorder(tick.branch_flags, branches, {});
  }
}

void History::add(Tick tick) {
  const Slot now = tick.index;
  if (ticks_.empty()) began_ = tick.first;
  std::erase_if(ticks_, [&](const Tick& old) { return now - old.index >= ticks_max; });
  for (Tick& old : ticks_) {
    // A rate of change takes five ticks, however slow the site.
    if (now - old.index < whole_ticks_max || &ticks_.back() - &old < 5) break;
    for (Column* column : {&old.vm_least_pu, &old.vm_ceiling_pu, &old.bound_pu, &old.p_to_pu})
      *column = Column();
    old.voltage_pu = std::vector<std::complex<float>>();
    old.bus_flags = std::vector<std::uint8_t>();
    old.instants.clear();
    old.bus_lags_s = Column();
    old.measured_hz = Column();
    old.sections = std::vector<wire::BusSection>();
  }
  ticks_.push_back(std::move(tick));
  Duration interval = 1s;
  for (std::size_t at = 1; at < ticks_.size(); ++at)
    interval = std::min(interval, ticks_[at].first - ticks_[at - 1].first);
  const auto stride = static_cast<Slot>(std::ceil(to_seconds(interval - 2ms) * tick_rate.per_second));
  ticks_per_second_ = std::min<double>(tick_rate.per_second, 1 / to_seconds(interval));
  stride_ = std::clamp<Slot>(stride, 1, tick_rate.per_second);
}

Ticks History::aged(Slot oldest, Slot youngest) const {
  const auto first = std::ranges::lower_bound(ticks_, newest().index - oldest, {}, &Tick::index);
  return {first, std::ranges::upper_bound(first, ticks_.end(), newest().index - youngest, {}, &Tick::index)};
}

float median(Series values) {
  std::erase_if(values, [](float value) { return std::isnan(value); });
  if (values.empty()) return NAN;
  const auto middle = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, middle);
  return values.size() % 2 == 1 ? *middle : (*middle + *std::max_element(values.begin(), middle)) / 2;
}

Column mean_of(Ticks ticks, Column Tick::* column) {
  Column sums((ticks.front().*column).size()), counts = sums;
  for (const Tick& tick : ticks) {
    for (std::size_t row = 0; row < sums.size(); ++row) {
      const float value = (tick.*column)[row];
      sums[row] += std::isnan(value) ? 0 : value;
      counts[row] += std::isnan(value) ? 0.0F : 1.0F;
    }
  }
  for (std::size_t row = 0; row < sums.size(); ++row)
    sums[row] = 2 * counts[row] >= static_cast<float>(ticks.size()) ? sums[row] / counts[row] : NAN;
  return sums;
}

// The median leaves out the jump of the angle at a switching.
double frequency_hz(const History& history, Ticks ticks, BusIndex bus) {
  constexpr double full_turn = 2 * std::numbers::pi;
  const double nominal_hz = history.equipment().network.nominal_hz;
  Series rates;
  rates.reserve(ticks.size());
  const Tick* last = nullptr;
  std::size_t count = 0;
  for (const Tick& tick : ticks) {
    if (tick.awaits_bus(bus)) continue;
    ++count;
    const Tick* before = std::exchange(last, &tick);
    if (before == nullptr) continue;
    const double span_s =
        to_seconds(tick.middle - before->middle) + tick.bus_lag_s(bus) - before->bus_lag_s(bus);
    double turn = wrapped(tick.live_angle_rad(bus) - before->live_angle_rad(bus));
    const auto offset_hz_in = [&](const Tick& one) {
      return one.measured_hz.empty() ? no_value : one.measured_hz[bus] - nominal_hz;
    };
    const double one_hz = offset_hz_in(*before), other_hz = offset_hz_in(tick);
    const double rough_hz = (std::fmin(one_hz, other_hz) + std::fmax(one_hz, other_hz)) / 2;
    const bool is_too_slow_a_site = tick.estimates == 1 && !std::isnan(one_hz + other_hz) && span_s < 1.1;
    if (!history.can_follow(*before, tick) && !is_too_slow_a_site) continue;
    if (!std::isnan(rough_hz)) turn += full_turn * std::round(rough_hz * span_s - turn / full_turn);
    if (!std::isnan(turn)) rates.push_back(static_cast<float>(turn / span_s));
  }
  if (2 * rates.size() < count) return no_value;
  return nominal_hz + median(std::move(rates)) / full_turn;
}

double frequency_spread_hz(const History& history, Ticks ticks, BusIndex bus) {
  constexpr std::size_t buses_max = 60;
  std::vector<BusIndex> reached{bus};
  double least_hz = no_value, most_hz = no_value;
  for (std::size_t next = 0; next < std::min(reached.size(), buses_max); ++next) {
    const double hz = frequency_hz(history, ticks, reached[next]);
    least_hz = std::fmin(least_hz, hz);
    most_hz = std::fmax(most_hz, hz);
    for (const grid::BranchEnd& end : history.equipment().topology.ends_at(reached[next])) {
      if (ticks.back().state_of(end.branch) == branch_flag::closed &&
          std::ranges::count(reached, end.far_bus) == 0)
        reached.push_back(end.far_bus);
    }
  }
  return most_hz - least_hz;
}

float most_forgeable_pu(Ticks ticks, BranchIndex branch) {
  float most = NAN;
  for (const Tick& tick : ticks) {
    if (!tick.has(branch, branch_flag::not_signed)) most = std::fmax(most, tick.forgeable_pu(branch));
  }
  return most;
}

Evidence weigh_evidence(bool is_confirmed, const Equipment& equipment, Ticks ticks,
                        std::vector<BusIndex> buses) {
  if (is_confirmed) return Evidence::confirmed;
  const auto is_disputed = [&](BusIndex bus) {
    return std::ranges::all_of(
        ticks, [&](const Tick& tick) { return (tick.bus_flags[bus] & bus_flag::disputed) != 0; });
  };
  return !ticks.empty() && std::ranges::any_of(equipment.around(std::move(buses), 1), is_disputed)
             ? Evidence::contradicted
             : Evidence::unconfirmed;
}

}  // namespace meridian::analytics
