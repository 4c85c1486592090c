#pragma once

#include <array>
#include <span>
#include <vector>

#include "estimation/limits.hpp"
#include "estimation/readings.hpp"
#include "grid/model.hpp"
#include "grid/topology.hpp"
#include "solver/lists.hpp"
#include "solver/memory.hpp"
#include "solver/rows.hpp"

namespace meridian::estimation {

using grid::BranchIndex;
using grid::BusIndex;
using grid::ChannelIndex;
using grid::StationIndex;
using solver::Flags;
using solver::Lists;
using solver::NodeIndex;
using solver::RowIndex;
using solver::Stream;

// A channel as the checks need it, without the strings of grid::Channel.
struct Meter {
  StationIndex station = 0;
  BusIndex bus = 0;
  BusIndex seen_bus = 0;       // The far bus for a current, its own for a voltage.
  BranchIndex branch = -1;     // -1 for a voltage.
  ChannelIndex voltage = -1;   // Its station's voltage channel at `bus`, if any; a voltage's is itself.
  ChannelIndex opposite = -1;  // A current channel at the branch's other end, if any.
  bool is_signed = false;
  grid::End end = grid::End::from;
  double variance_fixed = 0;
  double variance_relative = 0;

  [[nodiscard]] bool is_current() const { return branch >= 0; }
  [[nodiscard]] double variance_of(Complex reading) const {
    return variance_fixed + variance_relative * std::norm(reading);
  }
};

// One end of a closed branch: I = own·V + mutual·V_far, and so V_far = per_current·I + per_voltage·V. At a
// tap changer, the `from` end's voltage in these is that of its inner node.
struct EndModel {
  Complex own, mutual;
  Complex per_current, per_voltage;
  Complex when_far_open;  // I = when_far_open·V if no current passes the far end.
  NodeIndex node = 0;
  NodeIndex far_node = 0;

  [[nodiscard]] Complex current_at(std::span<const Complex> voltages_by_node) const {
    return own * voltages_by_node[node] + mutual * voltages_by_node[far_node];
  }
};

// How a channel gives a voltage for its seen_bus: per_reading·z + per_voltage·z[voltage]. The gains multiply
// the two variances. One is infinite for a current whose station has no voltage at that bus.
struct Sight {
  std::complex<float> per_reading, per_voltage;
  float reading_gain = 0;
  float voltage_gain = 0;
  float tap_variance = 0;       // What a tap changer on the way adds,
  float tap_turn_variance = 0;  // and how much of that is in the angle too.
  ChannelIndex voltage = 0;
};

// All that it takes to tell a current from an open line's, in one place.
struct IdleModel {
  Complex when_far_open;
  double variance_fixed = 0;
  double variance_relative = 0;
  double charging_variance = 0;
  ChannelIndex voltage = -1;
  bool has_more_voltages = false;  // Its station reads others at that bus too.

  // How far a current is from nothing, and from the charging of a line that is open at its far end, as
  // scores.
  [[nodiscard]] double score_from_nothing(Complex current) const {
    return std::norm(current) / (variance_fixed + variance_relative * std::norm(current));
  }
  [[nodiscard]] double score_from_charging(Complex current, Complex voltage_pu) const {
    return std::norm(current - when_far_open * voltage_pu) /
           (variance_fixed + variance_relative * std::norm(current) + charging_variance);
  }
};

struct BranchModel {
  BusIndex from = 0;
  BusIndex to = 0;
  bool transformer = false;
  bool shifts_phase = false;      // Its tap changer turns the voltage.
  double usual_flow_squared = 0;  // Stands in where nothing measures the flow.
  double series_squared = 0;      // |series admittance|².
  double charging_squared = 0;    // The most |I|² that it draws with one end open.
  // These are 0 but for a tap changer. The most that its inner node is from its `from` bus, as a share of
  // that voltage, and its weak row's sigma. The current at that end is off from the rows' by the same share.
  float tap_reach = 0;
  float tap_sigma = 0;
  float impedance_reach = 0;  // As grid::TapChanger has it.
  float drop_variance = 0;    // Of the voltage across it at its usual flow, from that.

  [[nodiscard]] bool is_tap_changer() const { return tap_reach > 0; }
  // Of the angle across it, from a tap that may be anywhere. Under load a ratio turns the voltage a little.
  [[nodiscard]] float tap_turn_variance() const {
    return tap_sigma * tap_sigma * (shifts_phase ? 1 : 0.01F) + drop_variance;
  }
  [[nodiscard]] bool has_fixed_tap() const { return transformer && !is_tap_changer(); }
};

// What is said of the branches before any reading.
struct BranchWords {
  Flags open;                            // By branch: the word of the model and the operator.
  std::vector<BreakerReading> breakers;  // The same by breaker.
  Flags said_open;                       // By branch: only SCADA says so.
  std::vector<BusIndex> shed{};          // Those that have a load behind an open switch, in increasing order.

  // With these branches the other way.
  [[nodiscard]] BranchWords with(const grid::Model& model, std::span<const BranchIndex> switched) const;
};

// Look-ups on a model, shared by all the checks. Immutable.
struct Layout {
  // In a model that `is_exact`, no tap or shunt moves.
  explicit Layout(const grid::ModelPtr& sealed, bool is_exact = false);
  Layout(grid::ModelPtr part, std::vector<Complex> usual_voltages, bool is_exact);

  grid::ModelPtr model;
  bool controls_move;  // Tap changers and switched shunts may be anywhere in their ranges.
  solver::RowsPtr rows;
  grid::Topology topology;
  BusIndex bus_count;
  ChannelIndex channel_count;
  BranchWords words;  // The model's.

  std::vector<Complex> usual_voltages_pu;  // By bus: the case's. Empty unless they solve its power flow.
  Stream<Meter> meters;                    // By channel.
  // By channel: a current's branch, or for a voltage the count of branches plus its bus.
  Stream<std::int32_t> places;
  Stream<StationIndex> owners;        // By channel.
  Stream<ChannelIndex> own_voltages;  // By channel: Meter::voltage, which every viewer has.
  std::vector<ChannelIndex> signed_channels;
  Stream<std::pair<ChannelIndex, ChannelIndex>> line_end_pairs;  // The currents at the two ends of a line.
  Stream<Sight> sights;                                          // By channel.
  Stream<float> idle_limits;      // By channel: no |z|² above this is an open line's. Negative for a voltage.
  Stream<IdleModel> idle_models;  // By channel.
  Stream<Complex> usual_powers_pu;      // By channel: V·conj(I) of a current in the case, if that is solved.
  Stream<BranchModel> branches;         // By branch.
  Stream<EndModel> end_models;          // Two for each branch.
  Lists currents_on;                    // By branch: channels at either end.
  Lists viewers_of;                     // By bus: channels whose seen_bus it is, voltages first.
  Lists channels_touching;              // By bus: channels whose equation has it.
  Lists neighbours_of;                  // By bus.
  std::vector<std::int32_t> island;     // By bus, with the branches as the model has them.
  Stream<Complex> shunts_pu;            // By bus.
  std::vector<float> shunt_reaches_pu;  // By bus: how far its susceptance may be from the model's.
  Flags has_source;                     // By bus: a generator in service.
  Flags may_have_source;  // By bus: that, one that may have been started since, or a load that gives power.
  // By station: of the relative error that all its channels may share, as from its clock.
  std::vector<double> common_variances;
  std::vector<ChannelIndex> first_channels;  // By station, and one more.

  [[nodiscard]] const EndModel& end_model(BranchIndex branch, grid::End end) const {
    return end_models[2 * branch + static_cast<int>(end)];
  }
  [[nodiscard]] const EndModel& end_model(const Meter& meter) const {
    return end_model(meter.branch, meter.end);
  }
  [[nodiscard]] Complex usual_current(const Meter& meter) const {
    return end_model(meter).own * usual_voltages_pu[meter.bus] +
           end_model(meter).mutual * usual_voltages_pu[meter.seen_bus];
  }
  // In a solved case it carries more than any chance or nearby event is likely to bring to nothing.
  [[nodiscard]] bool is_usually_loaded(BranchIndex branch) const {
    return !usual_voltages_pu.empty() && rows->out_of_service()[branch] == 0 &&
           branches[branch].usual_flow_squared > square(small_flow_pu) + branches[branch].charging_squared;
  }
  // Meter::branch, from a table that is small enough to stay in the cache.
  [[nodiscard]] BranchIndex branch_of(ChannelIndex channel) const {
    return places[channel] < rows->branch_count() ? places[channel] : -1;
  }
  [[nodiscard]] bool is_channel(RowIndex row) const { return row < channel_count; }
  [[nodiscard]] bool is_signed(StationIndex station) const { return model->stations[station].is_signed(); }

  // A station's channels are [first, second).
  [[nodiscard]] std::pair<ChannelIndex, ChannelIndex> channels_of(StationIndex station) const {
    return {first_channels[station], first_channels[station + 1]};
  }
};

// Starts to fetch these entries of each table. A rule's short list lies scattered through tables that are in
// no cache, and would otherwise wait for one entry after another.
[[gnu::always_inline]] inline void prefetch_entries(std::span<const std::int32_t> indices,
                                                    const auto&... tables) {
  for (const std::int32_t index : indices) (solver::prefetch(tables.data(), index), ...);
}

// Marks each branch and bus, as in Layout::places, that has one of these channels.
void mark_places(const Layout& layout, solver::FlagsView channels, Flags& marks);

// For two structures of one model: the bus has the same branches in both.
bool is_alike_in(const Layout& one, const Layout& other, BusIndex bus);

// Marks these buses, and those up to so many branches away.
void mark_around(const Layout& layout, const std::vector<BusIndex>& centres, int hops, Flags& marks);

}  // namespace meridian::estimation
