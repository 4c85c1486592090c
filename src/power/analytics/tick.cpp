#include "analytics/tick.hpp"

namespace meridian::analytics {

TickBuilder::TickBuilder(EquipmentPtr equipment, Instant first, const Tick* previous)
    : equipment_(std::move(equipment)),
      previous_(previous != nullptr && first - previous->first <= 1s ? previous : nullptr),
      tick_{.index = tick_of(first),
            .first = first,
            .forgeable_least_pu = equipment_->forgeable_pu,
            .forgeable_share = equipment_->forgeable_share} {
  const std::size_t buses = equipment_->bus_count(), branches = equipment_->branch_count();
  tick_.vm_pu = tick_.angle_rad = Column(buses);
  tick_.bound_pu = Column(buses);
  tick_.vm_least_pu = tick_.vm_ceiling_pu = Column(buses, INFINITY);
  tick_.bus_flags.resize(buses);
  tick_.p_from_pu = tick_.q_from_pu = tick_.p_to_pu = Column(branches);
  tick_.branch_flags.resize(branches);
  voltage_sums_.resize(buses);
  voltage_counts_.resize(buses);
  flow_counts_.resize(branches);
  voltages_pu_.resize(buses);
  statuses_.resize(buses);
  branch_flags_.resize(branches);
}

void TickBuilder::add(Instant time, CellId cell, const estimation::State& state,
                      const wire::Switched& switched) {
  if (std::exchange(last_, time) != time || tick_.estimates == 0) {
    earlier_sections_ = tick_.estimates == 0 && previous_ != nullptr ? previous_->sections : tick_.sections;
    ++tick_.estimates;
    offsets_ += time - tick_.first;
    tick_.sections.clear();
    tick_.moved_ends.clear();
    tick_.instants.push_back({time, std::vector(tick_.p_from_pu.size(), std::complex(NAN, NAN))});
  }
  lacks_slow_station_ =
      previous_ != nullptr &&
      std::ranges::count(state.findings, estimation::Reason::not_due, &estimation::Finding::reason) > 0;
  add_buses(cell, state);
  read_findings(cell, state);
  read_switching(cell, switched);
  add_flows(cell, state);
}

void TickBuilder::note_absent(std::vector<Absences>& rows, std::size_t size, std::size_t row) const {
  rows.resize(size);
  ++rows[row].count;
  rows[row].offsets_s += static_cast<float>(to_seconds(last_ - tick_.first));
}

Column TickBuilder::lags_of(const std::vector<Absences>& rows) const {
  const auto middle_s = static_cast<float>(to_seconds(tick_.middle - tick_.first));
  Column lags_s;
  lags_s.reserve(rows.size());
  for (const auto [count, offsets_s] : rows)
    lags_s.push_back(count == tick_.estimates ? NAN
                                              : (static_cast<float>(count) * middle_s - offsets_s) /
                                                    static_cast<float>(tick_.estimates - count));
  return lags_s;
}

void TickBuilder::add_buses(CellId cell, const estimation::State& state) {
  using enum estimation::BusStatus;
  const grid::CellMap& cells = equipment_->model->cells;
  const std::span<const BusIndex> rows = cells.buses_of(cell);
  MERIDIAN_CHECK(rows.size() == state.buses.size());
  for (std::size_t row = 0; row < rows.size(); ++row) {
    const BusIndex bus = rows[row];
    const estimation::BusState& one = state.buses[row];
    voltages_pu_[bus] = one.dead ? 0 : one.voltage_pu;
    statuses_[bus] = one.status;
    if (cells.cell_of_bus(bus) != cell) continue;
    if (one.dead) tick_.bus_flags[bus] |= bus_flag::dead;
    // Every station is due at the top of a second, so no bus is awaited for longer.
    if (lacks_slow_station_ && one.status >= contested && !one.dead &&
        (voltage_counts_[bus] > 0 || previous_->awaits_bus(bus) ||
         (!previous_->is_dark(bus) && (previous_->bus_flags[bus] & bus_flag::contested) == 0))) {
      note_absent(bus_absences_, voltage_counts_.size(), bus);
      continue;
    }
    if (one.status == unobservable) continue;
    if (one.status == contested) tick_.bus_flags[bus] |= bus_flag::contested;
    const std::complex<float> voltage(one.voltage_pu);
    const float vm = std::sqrt(std::norm(voltage));
    const float bound = one.status == anchored ? static_cast<float>(one.bound_pu) : INFINITY;
    if (++voltage_counts_[bus] == 2 && tick_.estimates == 2) {
      tick_.measured_hz.resize(voltage_counts_.size(), NAN);
      tick_.measured_hz[bus] = static_cast<float>(
          equipment_->network.nominal_hz + std::arg(voltage * std::conj(voltage_sums_[bus])) /
                                               (2 * std::numbers::pi * to_seconds(last_ - tick_.first)));
    }
    voltage_sums_[bus] += voltage;
    tick_.vm_pu[bus] += vm;
    tick_.vm_least_pu[bus] = std::min(tick_.vm_least_pu[bus], vm);
    tick_.vm_ceiling_pu[bus] = std::min(tick_.vm_ceiling_pu[bus], vm + bound);
    tick_.bound_pu[bus] = std::max(tick_.bound_pu[bus], bound);
  }
}

void TickBuilder::read_findings(CellId cell, const estimation::State& state) {
  using namespace estimation;
  using namespace branch_flag;
  const grid::Model& model = *equipment_->model;
  const Equipment::Cell& own = equipment_->cells[cell - 1];
  for (const Equipment::Line& line : own.lines)
    branch_flags_[line.branch] = unread | not_signed | (line.in_service ? closed : branch_flag::open);

  lacks_witness_.assign(branch_flags_.size(), false);
  std::vector<bool> is_not_due(model.stations.size());
  std::vector<std::uint8_t> lacks(model.channels.size());  // The flags that each channel can't lift.
  const auto note_channel = [&](grid::ChannelIndex index, const Finding& finding) {
    lacks[index] |= finding.verdict == Verdict::flagged ? not_signed : not_signed | unread;
    if (const BranchIndex branch = model.channels[index].branch;
        finding.reason == Reason::not_due && branch >= 0) {
      lacks_witness_[branch] = true;
      // Awaiting a still slower meter would leave most ticks without a flow that other stations give.
      if (2 * model.stations[model.channels[index].station].rate > tick_rate.per_second)
        branch_flags_[branch] |= slowly_read;
    }
    if (finding.reason == Reason::contradicts_signed)
      tick_.bus_flags[model.channels[index].bus] |= bus_flag::disputed;
  };
  const auto note_witness = [&](const auto& witness, const Finding& finding) {
    if (finding.reason == Reason::branch_open && witness.branch >= 0 &&
        model.stations[witness.station].is_signed())
      branch_flags_[witness.branch] |= signed_open;
  };
  for (const Finding& finding : state.findings) {
    if (concerns_refused_copy(finding)) continue;
    if (finding.subject == Subject::station) {
      const grid::Station& station = model.stations.at(finding.index);
      if (finding.reason == Reason::not_due) is_not_due[finding.index] = true;
      for (int offset = 0; offset < station.channel_count; ++offset)
        note_channel(station.first_channel + offset, finding);
    } else if (finding.subject == Subject::channel) {
      note_witness(model.channels.at(finding.index), finding);
      note_channel(finding.index, finding);
      if (finding.reason == Reason::branch_in_doubt) tick_.doubted_though_heard.push_back(finding.index);
    } else if (names_a_bus(finding)) {
      if (finding.reason == Reason::switches_disagree) tick_.bus_flags.at(finding.index) |= bus_flag::split;
    } else if (finding.subject == Subject::breaker) {
      note_witness(model.breakers.at(finding.index), finding);
    } else if (finding.subject == Subject::branch && finding.reason != Reason::tap_moved) {
      std::uint8_t& flags = branch_flags_.at(finding.index);
      const bool is_open = finding.reason == Reason::branch_open;
      if (is_open || finding.reason == Reason::branch_closed) {
        flags = (flags & ~branch_flag::state) | (is_open ? branch_flag::open : closed);
      } else if (restates_switching(finding)) {
        flags |= moved;
      } else {
        flags = (flags & ~closed) | doubted;
      }
    }
  }
  for (const auto& breaker : model.breakers) {
    if (breaker.branch >= 0 && is_not_due[breaker.station]) lacks_witness_[breaker.branch] = true;
  }
  for (const Equipment::Current& current : own.currents) {
    const int lifts = current.is_signed ? unread | not_signed : unread;
    branch_flags_[current.branch] &= ~lifts | lacks[current.channel];
  }
}

wire::BusSection TickBuilder::or_as_last_shown(const wire::BusSection& section) const {
  using enum estimation::BusStatus;
  if (!lacks_slow_station_ || section.status < contested) return section;
  const auto earlier = std::ranges::find(earlier_sections_, section.number, &wire::BusSection::number);
  if (earlier == earlier_sections_.end() || earlier->bus != section.bus || earlier->status >= contested)
    return section;
  wire::BusSection held = *earlier;
  held.angle_deg = NAN;  // The grid has turned since.
  return held;
}

void TickBuilder::read_switching(CellId cell, const wire::Switched& switched) {
  const grid::CellMap& cells = equipment_->model->cells;
  for (const wire::BusSection& section : switched.sections) {
    const BusIndex bus = equipment_->topology.find_bus(section.bus);
    if (bus < 0 || cells.cell_of_bus(bus) != cell) continue;
    tick_.sections.push_back(or_as_last_shown(section));
    tick_.split_voltages_pu[bus] = std::complex<float>(voltages_pu_[bus]);
  }
  moved_ends_pu_.clear();
  for (const auto& [index, end, number] : switched.moved_ends) {
    if (index < 0 || index >= equipment_->branch_count() || cells.cell_of_branch(index) != cell) continue;
    const grid::Branch& branch = equipment_->network.branches[index];
    tick_.moved_ends.push_back({index, end, number});
    tick_.bus_flags[grid::bus_at(branch, end)] |= bus_flag::split;
    auto& [from, to] =
        moved_ends_pu_.try_emplace(index, voltages_pu_[branch.from], voltages_pu_[branch.to]).first->second;
    const auto section = std::ranges::find(switched.sections, number, &wire::BusSection::number);
    const bool is_section = section != switched.sections.end();
    const BusIndex bus = is_section ? grid::bus_at(branch, end) : equipment_->topology.find_bus(number);
    // Two cells' voltages differ by more than a short line's ends do.
    (end == grid::End::from ? from : to) = bus < 0 || cells.cell_of_bus(bus) != cell ? no_value
                                           : is_section ? section->state().voltage_pu
                                                        : voltages_pu_[bus];
  }
}

// When a plant's output drops, its line is doubted if only the other end is read, as a fault would look the
// same. The plant's bus then has the value that this current gives it, so the flow is still the measured one.
bool TickBuilder::alone_shows_a_plant(const Equipment::Line& line) const {
  const auto [near, far] =
      std::ranges::minmax({line.from, line.to}, {}, [&](BusIndex bus) { return statuses_[bus]; });
  if (statuses_[near] == statuses_[far] || statuses_[far] != estimation::BusStatus::contested ||
      !equipment_->has_generator[far])
    return false;
  // Another doubt nearby speaks for a trip, and that line may be what gives the bus its value.
  return std::ranges::none_of(equipment_->around({far}, 2), [&](BusIndex bus) {
    return std::ranges::any_of(equipment_->topology.ends_at(bus), [&](const grid::BranchEnd& end) {
      return end.branch != line.branch && (branch_flags_[end.branch] & branch_flag::doubted) != 0;
    });
  });
}

void TickBuilder::add_flows(CellId cell, const estimation::State& state) {
  const Equipment::Cell& own = equipment_->cells[cell - 1];
  MERIDIAN_CHECK(state.inner_voltages_pu.empty() ||
                 state.inner_voltages_pu.size() == own.tap_changers.size());
  std::size_t changer = 0;
  std::vector<std::complex<float>>& instant_pu = tick_.instants.back().from_pu;
  for (const Equipment::Line& line : own.lines) {
    const BranchIndex index = line.branch;
    const bool has_tap = changer < state.inner_voltages_pu.size() && own.tap_changers[changer] == index;
    std::uint8_t flags = branch_flags_[index];
    if ((flags & (branch_flag::state | branch_flag::unread)) == branch_flag::doubted &&
        alone_shows_a_plant(line))
      flags ^= branch_flag::doubted | branch_flag::closed;
    Complex outer = voltages_pu_[line.from], to = voltages_pu_[line.to];
    Complex from = has_tap ? state.inner_voltages_pu[changer++] : outer;
    if ((flags & branch_flag::moved) != 0) {
      std::tie(outer, to) = moved_ends_pu_.try_emplace(index, no_value, no_value).first->second;
      from = has_tap ? from * outer / voltages_pu_[line.from] : outer;
    }
    const bool is_dark = std::isnan(outer.real() + to.real()) && (flags & branch_flag::open) == 0;
    const auto may_still_be_open = [&] {
      return lacks_witness_[index] && (flags & branch_flag::open) == 0 &&
             (tick_.state_of(index) != 0 ? tick_ : *previous_).has(index, branch_flag::open);
    };
    if (lacks_slow_station_ && (flags & branch_flag::unread) != 0 &&
        (is_dark || (flags & branch_flag::slowly_read) != 0 || may_still_be_open())) {
      note_absent(branch_absences_, flow_counts_.size(), index);
      continue;
    }
    tick_.branch_flags[index] |= flags;
    if ((flags & branch_flag::open) != 0 || outer == 0.0 || to == 0.0) {
      ++flow_counts_[index];
      instant_pu[index] = 0;
      continue;
    }
    const grid::BranchAdmittance& y = line.y;
    const Complex power = from * std::conj(y.ff * from + y.ft * to);
    if ((flags & branch_flag::doubted) != 0 || std::isnan(power.real())) continue;
    ++flow_counts_[index];
    instant_pu[index] = std::complex<float>(power);
    tick_.p_from_pu[index] += static_cast<float>(power.real());
    tick_.q_from_pu[index] += static_cast<float>(power.imag());
    tick_.p_to_pu[index] += static_cast<float>((to * std::conj(y.tf * from + y.tt * to)).real());
  }
}

// Dividing nothing by a count of zero gives NaN.
Tick TickBuilder::finish() && {
  tick_.middle = tick_.first + offsets_ / tick_.estimates;
  tick_.bus_lags_s = lags_of(bus_absences_);
  tick_.branch_lags_s = lags_of(branch_absences_);
  for (BranchIndex branch = 0; branch < std::ssize(branch_absences_); ++branch) {
    if (tick_.awaits_branch(branch)) tick_.branch_flags[branch] = previous_->branch_flags[branch];
  }
  const float share = 1 / static_cast<float>(tick_.estimates);
  for (std::size_t bus = 0; bus < voltage_counts_.size(); ++bus) {
    const bool is_seen = voltage_counts_[bus] > 0;
    tick_.vm_pu[bus] /= static_cast<float>(voltage_counts_[bus]);
    tick_.angle_rad[bus] = is_seen ? std::arg(voltage_sums_[bus]) : NAN;
    if (!is_seen) tick_.bound_pu[bus] = INFINITY;
    voltage_sums_[bus] *= voltage_counts_[bus] == tick_.estimates ? share : NAN;
  }
  std::ranges::stable_sort(tick_.sections, {}, &wire::BusSection::bus);
  tick_.voltage_pu = std::move(voltage_sums_);
  for (Column* column : {&tick_.p_from_pu, &tick_.q_from_pu, &tick_.p_to_pu}) {
    for (std::size_t branch = 0; branch < column->size(); ++branch)
      (*column)[branch] /= static_cast<float>(flow_counts_[branch]);
  }
  return std::move(tick_);
}

}  // namespace meridian::analytics
