#include "output/sttp/estimated_signals.hpp"

#include "grid/base_values.hpp"
#include "grid/captions.hpp"
#include "tables/text.hpp"

namespace meridian::output {

using estimation::BusStatus;

EstimatedSignals::EstimatedSignals(const grid::ModelPtr& model, const Choice& choice, int frames_per_second,
                                   SignalList& list)
    : has_flows_(choice.flows),
      least_status_(choice.least_status),
      frames_per_second_(frames_per_second),
      list_(list),
      meter_(choice.signals) {
  const grid::Topology topology(model->network);
  const grid::Captions captions(model->network);
  for (const std::int32_t number : choice.buses) {
    if (topology.find_bus(number) < 0) throw Error("the model has no bus {}", number);
    buses_[number].first_value =
        add({.acronym = fmt::format("BUS_{}", number),
             .name = fmt::format("Estimate of bus {}", tables::printable(captions.bus(number))),
             .phasors = {{1, "V", false, "+"}},
             .signals = {{sttp::Kind::magnitude, 1, "-V:MAG", "Estimated voltage in volts, phase to neutral"},
                         {sttp::Kind::angle, 1, "-V:ANG", "Estimated voltage in degrees"},
                         {sttp::Kind::analog, 1, ":SIGMA", "Its standard error in per unit"},
                         {sttp::Kind::analog, 2, ":BOUND",
                          "The most that forged readings can move it, in per unit"}}});
  }
  for (const grid::Signal& signal : choice.signals) {
    named_values_.push_back(add(
        {.acronym = "SIGNAL_" + grid::tag_of(signal.name),
         .name = signal.name,
         .signals = {{sttp::Kind::calculated, 1, signal.kind == grid::SignalKind::angle ? ":DEG" : ":MW",
                      fmt::format("Estimated {} in {}", to_string(signal.kind), unit_of(signal.kind))}}}));
  }
  adopt(model);
}

std::size_t EstimatedSignals::add(sttp::Device device) {
  const auto [first, is_new] = first_values_.try_emplace(device.acronym, handles_.size());
  if (!is_new) return first->second;
  device.frames_per_second = frames_per_second_;
  const std::vector<std::uint32_t> handles = list_.set(std::move(device));
  if (handles.empty()) throw Error("a stream has room for {} signals: choose fewer buses", sttp::signals_max);
  handles_.insert(handles_.end(), handles.begin(), handles.end());
  return first->second;
}

void EstimatedSignals::adopt(const grid::ModelPtr& model) {
  model_ = model->hash;
  const grid::Network& network = model->network;
  for (grid::BusIndex bus = 0; bus < std::ssize(network.buses); ++bus) {
    if (const auto found = buses_.find(network.buses[bus].number); found != buses_.end())
      found->second.base_volts = grid::base_values_of(network, bus).volts;
  }
  if (!has_flows_) return;
  calculator_.emplace(model);
  branches_.clear();
  const grid::Captions captions(network);
  for (std::size_t index = 0; index < network.branches.size(); ++index) {
    const grid::Branch& branch = network.branches[index];
    const std::int32_t from = network.buses[branch.from].number, to = network.buses[branch.to].number;
    if (!buses_.contains(from) || !buses_.contains(to)) continue;
    const std::string circuit = tables::printable(branch.circuit);
    branches_.emplace_back(
        index, add({.acronym = fmt::format("BRANCH_{}_{}_{}", from, to, circuit),
                    .name = fmt::format("Estimated flow from bus {} towards bus {}, circuit {}",
                                        tables::printable(captions.bus(from)),
                                        tables::printable(captions.bus(to)), circuit),
                    .signals = {{sttp::Kind::calculated, 1, ":MW", "Active power in MW"},
                                {sttp::Kind::calculated, 2, ":MVAR", "Reactive power in Mvar"}}}));
  }
}

std::vector<sttp::Value> EstimatedSignals::unknown_values(Instant time) const {
  std::vector<sttp::Value> values;
  values.reserve(handles_.size());
  for (const std::uint32_t handle : handles_)
    values.push_back(
        {sttp::ticks_of(time), handle, sttp::quality::calculated | sttp::quality::bad_data, NAN});
  return values;
}

void EstimatedSignals::fill(std::span<sttp::Value> values, BusStatus status,
                            std::initializer_list<double> numbers) const {
  for (std::size_t i = 0; const double number : numbers) {
    sttp::Value& value = values[i++];
    value.quality |= sttp::quality::first_user_flag << static_cast<int>(status);
    if (status > least_status_ || !std::isfinite(number)) continue;
    value.number = static_cast<float>(number);
    value.quality &= ~sttp::quality::bad_data;
    if (status > BusStatus::checked) value.quality |= sttp::quality::suspect_data;
  }
}

std::vector<sttp::Value> EstimatedSignals::values_of(const client::Estimate& estimate,
                                                     const grid::ModelPtr& model) {
  if (model && model->hash != model_) adopt(model);
  std::vector<sttp::Value> values = unknown_values(estimate.time);
  if (!model) return values;
  for (std::size_t row = 0; row < estimate.buses.size(); ++row) {
    const auto found = buses_.find((*estimate.bus_numbers)[row]);
    if (found == buses_.end()) continue;
    const estimation::BusState state = estimate.buses.at(row);
    fill(std::span(values).subspan(found->second.first_value), state.status,
         {std::abs(state.voltage_pu) * found->second.base_volts, to_degrees(std::arg(state.voltage_pu)),
          state.sigma_pu, state.bound_pu});
  }
  for (std::size_t at = 0; const auto& [status, value] : meter_.read(estimate, model))
    fill(std::span(values).subspan(named_values_[at++]), status, {value});
  if (!calculator_) return values;
  const client::FlowColumns flows = calculator_->flows(estimate);
  for (const auto& [index, first_value] : branches_) {
    fill(std::span(values).subspan(first_value),
         static_cast<BusStatus>(flows.status[index] & ~client::FlowColumns::open_bit),
         {flows.mw[index], flows.mvar[index]});
  }
  return values;
}

}  // namespace meridian::output
