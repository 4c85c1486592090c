#include "estimation/screening/intake.hpp"

#include <algorithm>
#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>
#include <map>
#include <set>

#include "base/error.hpp"
#include "estimation/gather.hpp"
#include "estimation/limits.hpp"
#include "estimation/lone_copies.hpp"
#include "estimation/screening/views.hpp"

namespace meridian::estimation {
namespace {

// Beyond any real grid, faults included, and small enough that no sum of squares overflows.
constexpr double reading_voltage_max_pu = 3;
constexpr double current_max_pu = 1e4;

}  // namespace

struct Intake::Dispute {
  struct Copy {
    std::span<const Complex> values_pu;
    NodeId via = 0;
    NodeId also_via = 0;
    std::span<const std::pair<grid::BreakerIndex, BreakerReading>> other_bits;  // Than the first copy's.
    bool believed = false;
  };
  StationIndex station = 0;
  boost::container::small_vector<Copy, 2> copies;

  [[nodiscard]] bool settled() const { return std::ranges::count(copies, true, &Copy::believed) == 1; }
  [[nodiscard]] bool has_party(NodeId concentrator) const {
    return concentrator != 0 && std::ranges::count(copies, concentrator, &Copy::via) > 0;
  }
};

Intake::Intake(const Layout& layout, Team& team, std::optional<double> model_error)
    : layout_(layout),
      team_(team),
      model_error_(model_error),
      values_pu_(layout.channel_count),
      squares_(layout.channel_count),
      sizes_(layout.channel_count),
      sole_paths_(layout.model->stations.size()) {
  std::vector<std::vector<std::int32_t>> breakers(sole_paths_.size());
  for (grid::BreakerIndex breaker = 0; breaker < std::ssize(layout.model->breakers); ++breaker) {
    breakers[layout.model->breakers[breaker].station].push_back(breaker);
  }
  breakers_of_ = Lists(breakers);
  for (const Meter& meter : layout.meters)
    limits_squared_.push_back(
        static_cast<float>(square(meter.is_current() ? current_max_pu : reading_voltage_max_pu)));
}

void Intake::measure(ChannelIndex begin, ChannelIndex end) {
  const Complex* const values_pu = values_pu_.data();
  const float* const limits_squared = limits_squared_.data();
  const float* const idle_limits = layout_.idle_limits.data();
  float* const squares = squares_.data();
  Size* const sizes = sizes_.data();
  for (ChannelIndex channel = begin; channel < end; ++channel) {
    const double squared = std::norm(values_pu[channel]);
    const bool is_fit = squared <= limits_squared[channel];
    squares[channel] = is_fit ? static_cast<float>(squared) : 0;
    sizes[channel] = is_fit ? static_cast<Size>(squares[channel] <= 4 * idle_limits[channel]) : unfit;
  }
}

void Intake::screen(const Readings& readings, Selection& selection) {
  small_currents_.clear();
  solver::for_each_set(std::as_bytes(std::span(sizes_)), [&](ChannelIndex channel) {
    if (sizes_[channel] == small) return small_currents_.push_back(channel);
    if (selection.standing(channel) == Standing::missing ||
        readings.stations[layout_.owners[channel]].unusable)
      return;
    const Complex value = values_pu_[channel];
    if (std::isnan(value.real()) || std::isnan(value.imag())) {
      selection.demote(channel, Standing::missing, Reason::no_value);
    } else {
      selection.demote(channel, Standing::excluded, Reason::implausible_value);
    }
  });
}

void Intake::note_paths(const Readings& readings) {
  for (StationIndex station = 0; station < std::ssize(sole_paths_); ++station) {
    const StationReading& reading = readings.stations[station];
    const bool lone = reading.also_via == 0 || reading.also_via == reading.via;
    sole_paths_[station] = lone && !reading.unusable && !layout_.is_signed(station) ? reading.via : 0;
  }
}

bool Intake::take_paths_only(const Readings& readings) {
  constexpr auto why_unusable = &StationReading::unusable;
  const bool same = readings.time == taken_.time && readings.rivals.empty() && !taken_.had_rivals &&
                    readings.remarks == taken_.remarks && readings.breakers == taken_.breakers &&
                    std::ranges::equal(readings.stations, taken_.stations, {}, why_unusable, why_unusable) &&
                    same_bits(readings.values_pu, values_pu_);
  if (same) note_paths(readings);
  return same;
}

void Intake::expect_second_copies(const std::vector<NodeId>& usual) {
  for (std::size_t station = 0; station < usual.size(); ++station) {
    if (usual[station] == 0) sole_paths_[station] = 0;
  }
}

std::vector<LoneCopies> Intake::lone_copies() const {
  return list_lone_copies(*layout_.model, sole_paths_, taken_.stations);
}

// The selection names a station by its channels, and one that has only breaker bits has none.
void Intake::apply_or_note(const Finding& finding, Selection& selection) {
  if (finding.subject == Subject::station &&
      layout_.first_channels.at(finding.index) == layout_.first_channels.at(finding.index + 1))
    return notes_.push_back(finding);
  selection.apply(finding);
}

void Intake::note_delivery(const Readings& readings, Selection& selection) {
  bits_ = readings.breakers;
  notes_.clear();
  taken_ = {readings.time, !readings.rivals.empty(), readings.stations, readings.breakers, readings.remarks};
  note_paths(readings);
  for (StationIndex station = 0; station < std::ssize(sole_paths_); ++station) {
    const StationReading& reading = readings.stations[station];
    if (!reading.unusable) continue;
    for (const grid::BreakerIndex breaker : breakers_of_[station]) bits_[breaker] = BreakerReading::unknown;
    const bool absent = *reading.unusable == Reason::no_frame || *reading.unusable == Reason::not_due;
    apply_or_note(
        {Subject::station, station, absent ? Verdict::missing : Verdict::excluded, *reading.unusable},
        selection);
  }
  for (const Finding& remark : readings.remarks) {
    const bool on_values = remark.subject == Subject::station || remark.subject == Subject::channel;
    if (on_values && !concerns_refused_copy(remark)) {
      apply_or_note(remark, selection);
    } else {
      notes_.push_back(remark);
    }
  }
}

void Intake::take(const Readings& readings, Selection& selection) {
  MERIDIAN_CHECK(readings.values_pu.size() == layout_.meters.size() &&
                 readings.stations.size() == sole_paths_.size() &&
                 readings.breakers.size() == layout_.model->breakers.size());
  const auto take_values = [&](ChannelIndex begin, ChannelIndex end) {
    std::copy(readings.values_pu.begin() + begin, readings.values_pu.begin() + end,
              values_pu_.begin() + begin);
    measure(begin, end);
  };
  std::vector<Dispute> disputes;
  std::set<NodeId> suspects;
  const auto compare_copies = [&] {
    if (model_error_) disputes = list_disputes(readings);
    suspects = find_suspects(disputes);
  };
  side_by_side(
      team_, [&] { note_delivery(readings, selection); },
      [&] { team_.run_ranges(layout_.channel_count, 2048, take_values); }, compare_copies);
  if (!disputes.empty()) settle(disputes, suspects, readings, selection);
  screen(readings, selection);
}

void Intake::withdraw(const Finding& finding, Selection& selection) {
  selection.apply(finding);
  if (finding.subject != Subject::station || static_cast<std::size_t>(finding.index) >= sole_paths_.size())
    return;
  if (finding.reason == Reason::no_value || finding.reason == Reason::channel_not_in_frame) return;
  for (const grid::BreakerIndex breaker : breakers_of_[finding.index])
    bits_[breaker] = BreakerReading::unknown;
}

// A copy is believed if undisputed stations' views support it and none contradicts it, while each of the
// others is contradicted. A station that has come only through a party to the dispute is no witness: that
// concentrator may have bent both alike.
void Intake::ask_neighbours(std::vector<Dispute>& disputes, const Readings& readings,
                            const Selection& selection) {
  const double model_error = model_error_.value_or(0);
  if (!weights_) weights_.emplace(layout_, ModelErrors{.flow = model_error}, &team_);
  solver::Problem& problem = problem_ ? *problem_ : problem_.emplace(*layout_.rows);
  Selection undisputed = selection;
  for (const Dispute& dispute : disputes) undisputed.demote_station(dispute.station, Standing::excluded, {});
  screen(readings, undisputed);
  weights_->measure_flows(undisputed, values_pu_);
  weights_->fill(undisputed, values_pu_, problem);

  for (Dispute& dispute : disputes) {
    if (dispute.settled()) continue;
    const auto [first, last] = layout_.channels_of(dispute.station);
    const auto is_witness = [&](StationIndex station) {
      return station != dispute.station && !dispute.has_party(sole_paths_[station]);
    };
    std::size_t contradicted = 0;
    for (Dispute::Copy& copy : dispute.copies) {
      int agreeing = 0;
      int conflicting = 0;
      for (ChannelIndex channel = first; channel < last; ++channel) {
        const Meter& meter = layout_.meters[channel];
        const Complex value = copy.values_pu[channel - first];
        const bool usable = std::norm(value) <= limits_squared_[channel] &&
                            (!meter.is_current() || selection.closed(meter.branch));
        const double model_variance = meter.is_current() ? square(model_error) * std::norm(value) : 0;
        problem.values_pu[channel] = usable ? value : Complex{};
        problem.variances[channel] = usable ? meter.variance_of(value) + model_variance : solver::absent;
      }
      for (ChannelIndex channel = first; channel < last; ++channel) {
        const View own = view_from(layout_, problem, channel);
        for (const ChannelIndex viewer : layout_.viewers_of[layout_.meters[channel].seen_bus]) {
          const View other = view_from(layout_, problem, viewer);
          if (!own.exists() || !other.exists() || !is_witness(layout_.meters[viewer].station)) continue;
          ++(score_between(own, other) > alarm_score ? conflicting : agreeing);
        }
      }
      copy.believed = agreeing > 0 && conflicting == 0;
      contradicted += conflicting > 0 ? 1 : 0;
    }
    std::fill(problem.variances.begin() + first, problem.variances.begin() + last, solver::absent);
    if (contradicted + 1 == dispute.copies.size()) continue;
    for (Dispute::Copy& copy : dispute.copies) copy.believed = false;
  }
}

// A concentrator is accused only if it is at odds with several others, or the neighbours refute its copy.
// Where nothing tells which of two is wrong, both are named for that, and neither is accused.
void Intake::name_concentrators(const std::vector<Dispute>& disputes, const std::set<NodeId>& suspects) {
  std::set<NodeId> accused = suspects;
  for (const Dispute& dispute : disputes) {
    for (const Dispute::Copy& copy : dispute.copies) {
      if (dispute.settled() && !copy.believed && copy.via != 0) accused.insert(copy.via);
    }
  }
  std::map<NodeId, Reason> named;
  for (const NodeId concentrator : accused) named[concentrator] = Reason::concentrator_disagrees;
  for (const Dispute& dispute : disputes) {
    if (std::ranges::any_of(accused, std::bind_front(&Dispute::has_party, &dispute))) continue;
    for (const Dispute::Copy& copy : dispute.copies) {
      if (copy.via != 0) named[copy.via] = Reason::copies_differ;
    }
  }
  for (const auto& [concentrator, reason] : named)
    notes_.push_back({Subject::concentrator, concentrator, Verdict::flagged, reason});
}

std::vector<Intake::Dispute> Intake::list_disputes(const Readings& readings) const {
  std::vector<Dispute> disputes;
  disputes.reserve(readings.rivals.size());
  boost::container::flat_map<StationIndex, std::size_t> position;
  for (const RivalCopy& rival : readings.rivals) {
    const auto [first, last] = layout_.channels_of(rival.station);
    const StationReading& reading = readings.stations[rival.station];
    MERIDIAN_CHECK(std::ssize(rival.values_pu) == last - first);
    if (layout_.is_signed(rival.station) || reading.unusable) continue;
    const auto [entry, added] = position.emplace(rival.station, disputes.size());
    if (added) {
      const auto values = std::span(readings.values_pu).subspan(first, last - first);
      disputes.push_back({rival.station, {{values, reading.via, reading.also_via}}});
    }
    disputes[entry->second].copies.push_back({rival.values_pu, rival.via, 0, rival.breakers});
  }
  return disputes;
}

// An honest concentrator disagrees with one other at most, as long as only one lies.
std::set<NodeId> Intake::find_suspects(const std::vector<Dispute>& disputes) {
  boost::container::flat_map<NodeId, NodeId> first_opponents;
  std::set<NodeId> suspects;
  for (const Dispute& dispute : disputes) {
    for (const Dispute::Copy& copy : dispute.copies) {
      for (const Dispute::Copy& other : dispute.copies) {
        if (copy.via != other.via && copy.via != 0 && other.via != 0 &&
            first_opponents.try_emplace(copy.via, other.via).first->second != other.via)
          suspects.insert(copy.via);
      }
    }
  }
  return suspects;
}

void Intake::settle(std::vector<Dispute>& disputes, const std::set<NodeId>& suspects,
                    const Readings& readings, Selection& selection) {
  for (Dispute& dispute : disputes) {
    for (Dispute::Copy& copy : dispute.copies) copy.believed = !suspects.contains(copy.via);
  }
  if (!std::ranges::all_of(disputes, &Dispute::settled)) ask_neighbours(disputes, readings, selection);

  for (const Dispute& dispute : disputes) {
    const bool settled = dispute.settled();
    // The flag is on the copy that was refused. The other counts for as much as a station with one path.
    if (settled) {
      notes_.push_back({Subject::station, dispute.station, Verdict::flagged, Reason::copies_differ});
    } else {
      apply_or_note({Subject::station, dispute.station, Verdict::excluded, Reason::copies_differ}, selection);
    }
    for (const Dispute::Copy& copy : dispute.copies) {
      for (const auto& [breaker, bit] : copy.other_bits) {
        if (copy.believed || !settled) bits_[breaker] = settled ? bit : BreakerReading::unknown;
      }
      if (settled && copy.believed) {
        const auto [first, last] = layout_.channels_of(dispute.station);
        std::ranges::copy(copy.values_pu, values_pu_.begin() + first);
        measure(first, last);
        sole_paths_[dispute.station] = copy.via;
      }
    }
  }
  name_concentrators(disputes, suspects);
  for (StationIndex station = 0; station < std::ssize(sole_paths_); ++station) {
    if (sole_paths_[station] == 0 || !suspects.contains(sole_paths_[station])) continue;
    selection.demote_station(station, Standing::flagged, Reason::concentrator_disagrees);
  }
}

}  // namespace meridian::estimation
