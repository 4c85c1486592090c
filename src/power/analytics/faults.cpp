#include "analytics/faults.hpp"

#include "analytics/fault_place.hpp"

namespace meridian::analytics {
namespace {

constexpr Slot clearing_ticks = 8;  // Backup protection takes up to half a second.
// As shares of the voltage before.
constexpr float dip_share = 0.85F, felt_share = 0.97F, deep_share = 0.5F;
constexpr double out_of_step_hz = 0.5;
constexpr Duration one_fault_within = 300ms;

struct Dip {
  BusIndex bus = 0;
  float before_pu = 0, least_pu = INFINITY;
  const Tick* recovery = nullptr;
  bool is_confirmed = false;

  [[nodiscard]] float share() const { return least_pu / before_pu; }
};

Dip measure_dip(Ticks before, Ticks since, BusIndex bus) {
  Dip dip{bus, median(series_of(before, [&](const Tick& tick) { return tick.vm_pu[bus]; }))};
  const float floor_pu =
      median(series_of(before, [&](const Tick& tick) { return tick.vm_pu[bus] - tick.bound_pu[bus]; }));
  for (const Tick& tick : since) {
    dip.least_pu = std::min(dip.least_pu, tick.vm_least_pu[bus]);
    dip.is_confirmed |= tick.vm_ceiling_pu[bus] < felt_share * floor_pu;
  }
  // A breaker brings most of it back at once, where a regulator or a swing takes many ticks.
  std::array<float, 2> lows_pu{INFINITY, INFINITY};  // Of the last two ticks.
  for (const Tick& tick : since) {
    if (tick.awaits_bus(bus)) continue;
    if (tick.vm_pu[bus] - std::ranges::min(lows_pu) > 0.6F * (dip.before_pu - dip.least_pu)) {
      dip.recovery = &tick;
      break;
    }
    lows_pu = {lows_pu[1], tick.vm_least_pu[bus]};
  }
  return dip;
}

// The last of these that doesn't await a slow station's frame there, or else the first.
const Tick& last_at(Ticks ticks, BusIndex bus) {
  return *std::find_if(ticks.rbegin(), ticks.rend() - 1,
                       [&](const Tick& tick) { return !tick.awaits_bus(bus); });
}

}  // namespace

void FaultDetector::on_tick(const History& history, Bulletin& bulletin) {
  const Equipment& equipment = history.equipment();
  const Ticks since = history.aged(clearing_ticks),
              before = history.aged(clearing_ticks + 5, clearing_ticks + 1);
  const Tick& onset = since.front();
  if (std::exchange(judged_until_, onset.index) == onset.index || before.size() < 2 || since.size() < 3)
    return;

  std::vector<Dip> dips;
  for (BusIndex bus = 0; bus < equipment.bus_count(); ++bus) {
    const float last_pu = last_at(before, bus).vm_pu[bus];
    if (!(onset.vm_least_pu[bus] < felt_share * last_pu)) continue;
    const Dip dip = measure_dip(before, since, bus);
    const bool was_steady = std::ranges::none_of(before, [&](const Tick& tick) {
      return std::abs(tick.vm_pu[bus] / dip.before_pu - 1) > 1 - felt_share;
    });
    const bool is_sudden =
        std::min(onset.vm_least_pu[bus], since[1].vm_least_pu[bus]) < dip_share * dip.before_pu;
    if (was_steady && is_sudden && dip.before_pu > 0.7F &&
        (dip.recovery != nullptr || dip.share() < deep_share))
      dips.push_back(dip);
  }
  std::ranges::stable_sort(dips, {}, &Dip::share);

  std::erase_if(recent_, [&](const Event& event) { return onset.first - event.began > one_fault_within; });
  for (const Dip& dip : dips) {
    const BusNumber number = equipment.number_of(dip.bus);
    if (std::ranges::any_of(
            recent_, [&](const Event& event) { return std::ranges::binary_search(event.buses, number); }))
      continue;
    if (frequency_spread_hz(history, before, dip.bus) > out_of_step_hz) continue;
    // It is felt as far as buses sag. One with no value, as a fault often leaves, may lie on the way.
    const FaultImprint imprint(last_at(before, dip.bus), since, dip.bus);
    std::vector<BusIndex> reached{dip.bus}, felt;
    std::vector<bool> seen(equipment.bus_count());
    seen[dip.bus] = true;
    bool is_confirmed = false, is_fed = false, is_switched = false;
    for (std::size_t next = 0; next < reached.size(); ++next) {
      const Dip other = measure_dip(before, since, reached[next]);
      if (std::isfinite(other.share()) && other.share() > felt_share && !imprint.reaches(other.bus)) continue;
      if (other.share() <= felt_share) felt.push_back(other.bus);
      is_confirmed |= other.is_confirmed;
      is_fed |= other.share() > 0.1F && other.share() < dip_share;
      for (const grid::BranchEnd& end : equipment.topology.ends_at(other.bus)) {
        is_switched |=
            onset.has(end.branch, branch_flag::open) && !before.back().has(end.branch, branch_flag::open);
        if (!seen[end.far_bus]) reached.push_back(end.far_bus);
        seen[end.far_bus] = true;
      }
    }
    // One bus alone is a bad reading. Buses that go to nothing and stay there have been switched off, and
    // those that stay low from the moment that a branch opens may only lack generation.
    if (felt.size() < 2 || (dip.recovery == nullptr && (!is_fed || is_switched))) continue;
    const BusIndex faulted = equipment.host_of(imprint.faulted_bus(equipment));
    if (std::ranges::count(felt, faulted) == 0) felt.push_back(faulted);
    Event& event = recent_.emplace_back(Event{
        .kind = Kind::fault,
        .began = onset.first,
        .ended = (dip.recovery != nullptr ? *dip.recovery : since.back()).first,
        .severity = Severity::alarm,
        .evidence = weigh_evidence(is_confirmed, equipment, since.first(1), {dip.bus}),
        .bus = equipment.number_of(faulted),
        .value = dip.least_pu,
        .buses = equipment.numbers_of(felt),
        .text = fmt::format(
            "A short circuit at or near bus {} pulled {} down to {:.2f} pu{}.",
            equipment.captions.bus(equipment.number_of(faulted)),
            faulted == equipment.host_of(dip.bus) ? "it" : "bus " + equipment.captions.bus(number),
            dip.least_pu, dip.recovery != nullptr ? "" : ", and wasn't seen to clear in half a second")});
    bulletin.tell(event);
  }
}

}  // namespace meridian::analytics
