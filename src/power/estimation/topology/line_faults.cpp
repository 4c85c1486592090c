#include "estimation/topology/line_faults.hpp"

#include <algorithm>
#include <optional>

#include "estimation/injections/injection_model.hpp"
#include "estimation/limits.hpp"

namespace meridian::estimation {
namespace {

// The rim of a forgery can read the same way, so this goes no further than the bounds do, and its noise.
constexpr double resistance_max_pu = 1.1 * fault_resistance_max_pu;
constexpr double reactance_share_max = 0.5;  // Of the fault's resistance.
// A fault at the very end of a line reads like one wrong current, unless the voltage has sagged too.
constexpr double inside_sigmas = 3;
constexpr double sagged_voltage_pu = 0.85;

struct LineEnd {
  Complex voltage_pu;
  Complex current_pu;  // Less what the charging at this end draws.
  double voltage_variance, current_variance;
  std::optional<Complex> usual_current_pu;  // Likewise, if the case is solved.
  double feed;                              // See fault_feeds().
};

// Where a liar meets an honest station, the whole of the missing current is the liar's. A real fault draws on
// both ends, by how near they are and what stands behind them.
bool feeds_its_share(const LineEnd& own, const LineEnd& other, double along, Complex fault_pu) {
  constexpr double share_seen_min = 0.5;
  constexpr double flow_drift = 0.3;  // Of the case's flow, as today's is not known.
  if (!own.usual_current_pu) return true;
  const double share = (1 - along) * (1 - own.feed) + along * other.feed;
  const double fed_pu =
      ((own.current_pu - *own.usual_current_pu) * std::conj(fault_pu)).real() / std::abs(fault_pu);
  return fed_pu + flow_drift * std::abs(*own.usual_current_pu) + small_flow_pu >=
         share_seen_min * share * std::abs(fault_pu);
}

// Carried along the line from either end, the voltage must come out the same at some point. There it must be
// what the missing current makes in a resistance.
bool reads_as_faulted(const LineEnd& a, const LineEnd& b, Complex impedance_pu, double model_error) {
  const Complex fault_pu = a.current_pu + b.current_pu;
  if (std::norm(fault_pu) < 4 * alarm_score * (a.current_variance + b.current_variance)) return false;
  const Complex whole_drop_pu = impedance_pu * fault_pu;
  const Complex place = (a.voltage_pu - b.voltage_pu + impedance_pu * b.current_pu) / whole_drop_pu;
  const double along = std::clamp(place.real(), 0.0, 1.0);
  const Complex drop_a_pu = along * impedance_pu * a.current_pu;
  const Complex drop_b_pu = (1 - along) * impedance_pu * b.current_pu;
  const double variance = a.voltage_variance + b.voltage_variance +
                          std::norm(impedance_pu) * (a.current_variance + b.current_variance) +
                          square(model_error) * (std::norm(drop_a_pu) + std::norm(drop_b_pu));
  if (std::norm((place - along) * whole_drop_pu) > alarm_score * variance) return false;

  const Complex at_fault_pu = (a.voltage_pu - drop_a_pu + b.voltage_pu - drop_b_pu) / 2.0;
  const Complex in_phase_pu = at_fault_pu * std::conj(fault_pu) / std::abs(fault_pu);
  const double slack_pu = alarm_sigmas * std::sqrt(variance);
  if (in_phase_pu.real() > resistance_max_pu * std::abs(fault_pu) ||
      std::abs(in_phase_pu.imag()) > reactance_share_max * in_phase_pu.real() + slack_pu)
    return false;
  if (std::max(std::norm(a.voltage_pu), std::norm(b.voltage_pu)) < square(sagged_voltage_pu)) return true;
  const bool is_inside =
      std::norm(std::min(along, 1 - along) * whole_drop_pu) > square(inside_sigmas) * variance;
  return (is_inside || std::norm(at_fault_pu) < square(sagged_voltage_pu)) &&
         feeds_its_share(a, b, along, fault_pu) && feeds_its_share(b, a, 1 - along, fault_pu);
}

}  // namespace

std::vector<std::int32_t> find_leaking_lines(const Layout& layout, std::span<const Complex> values_pu) {
  std::vector<std::int32_t> leaking;
  for (std::int32_t at = 0; at < std::ssize(layout.line_end_pairs); ++at) {
    const auto [one, other] = layout.line_end_pairs[at];
    if (std::norm(values_pu[one] + values_pu[other]) > square(fault_current_min_pu)) leaking.push_back(at);
  }
  return leaking;
}

void doubt_faulted_lines(const Layout& layout, std::span<const double> feeds,
                         std::span<const std::int32_t> leaking, std::span<const Complex> values_pu,
                         double model_error, Selection& selection) {
  const auto end_of = [&](ChannelIndex current) {
    const Meter& meter = layout.meters[current];
    const EndModel& model = layout.end_model(meter);
    const Complex voltage_pu = values_pu[meter.voltage];
    LineEnd end{voltage_pu,
                values_pu[current] - (model.own + model.mutual) * voltage_pu,
                layout.meters[meter.voltage].variance_of(voltage_pu),
                meter.variance_of(values_pu[current]),
                std::nullopt,
                feeds[2 * meter.branch + static_cast<int>(meter.end)]};
    if (!layout.usual_voltages_pu.empty()) {
      const Complex usual_pu = layout.usual_voltages_pu[meter.bus];
      end.usual_current_pu = model.mutual * (layout.usual_voltages_pu[meter.seen_bus] - usual_pu) *
                             direction_of(voltage_pu * std::conj(usual_pu));
    }
    return end;
  };
  const auto is_read = [&](ChannelIndex current) {
    const ChannelIndex voltage = layout.meters[current].voltage;
    return selection.in_use(current) && voltage >= 0 && selection.in_use(voltage);
  };
  for (const std::int32_t at : leaking) {
    const auto [one, other] = layout.line_end_pairs[at];
    const Meter& meter = layout.meters[one];
    if (!selection.closed(meter.branch) || !is_read(one) || !is_read(other)) continue;
    const LineEnd a = end_of(one);
    const LineEnd b = end_of(other);
    if (std::norm(a.current_pu + b.current_pu) > square(fault_current_min_pu) &&
        reads_as_faulted(a, b, -layout.end_model(meter).per_current, model_error))
      selection.set_branch(meter.branch, BranchState::in_doubt);
  }
}

}  // namespace meridian::estimation
