#include "client/signal_meter.hpp"

#include "grid/equipment/couplers.hpp"
#include "site/history/signals.hpp"

namespace meridian::client {

using estimation::BusStatus;

namespace {

bool leads_out_of(std::span<const grid::BusIndex> buses, const auto& pair) {
  const auto [one, other] = pair;
  return std::ranges::binary_search(buses, one) != std::ranges::binary_search(buses, other);
}

}  // namespace

std::vector<std::optional<SignalPlan>> plan_signals(std::span<const grid::Signal> signals,
                                                    const grid::Model& model) {
  const grid::Topology topology(model.network);
  const auto couplers = grid::couplers_of(model.network);
  std::vector<std::optional<SignalPlan>> plans;
  for (const grid::Signal& signal : signals) {
    std::optional<grid::SignalInputs> inputs = inputs_of(signal, model.network, topology);
    if (!inputs) {
      plans.emplace_back();
      continue;
    }
    SignalPlan plan{std::move(*inputs)};
    plan.home =
        plan.ends.empty() ? plan.buses.front() : model.network.branches[plan.ends.front().branch].from;
    for (const grid::BranchEnd& end : plan.ends) plan.cells.insert(model.cells.cell_of_branch(end.branch));
    if (signal.kind != grid::SignalKind::interchange) {
      for (const grid::BusIndex bus : plan.buses) plan.cells.insert(model.cells.cell_of_bus(bus));
    }
    if (signal.kind == grid::SignalKind::angle) {
      plan.cells = with_cells_between(model, plan.buses, plan.cells);
    } else {
      std::ranges::copy_if(couplers, std::back_inserter(plan.couplers),
                           [&](const auto& pair) { return leads_out_of(plan.buses, pair); });
    }
    for (const auto& [one, other] : plan.couplers)
      plan.cells.insert({model.cells.cell_of_bus(one), model.cells.cell_of_bus(other)});
    plans.emplace_back(std::move(plan));
  }
  return plans;
}

// Of one estimate. What only some signals need is worked out when the first does.
class SignalMeter::Reading {
 public:
  Reading(const grid::Model& model, const FlowCalculator& calculator, const grid::Structure& couplers,
          const Estimate& estimate)
      : model_(model), calculator_(calculator), couplers_(couplers), estimate_(estimate) {}

  SignalValue of(grid::SignalKind kind, const SignalPlan& plan) {
    if (kind == grid::SignalKind::angle) return angle(plan);
    if (has_other_outlets(plan.buses)) return {};
    SignalValue sum{BusStatus::anchored, 0};
    for (const auto& coupler : plan.couplers) {
      if (!is_shown_open(coupler)) sum.status = BusStatus::contested;
    }
    for (std::size_t at = 0; kind == grid::SignalKind::injection && at < plan.buses.size(); ++at) {
      const estimation::BusState bus = buses_.at(plan.buses[at]);
      const double conductance_pu = model_.network.buses[plan.buses[at]].shunt_pu.real();
      if (at > 0 && conductance_pu == 0) continue;  // An idle feeder's bus has no value.
      sum = {std::max(sum.status, bus.status),
             sum.value + conductance_pu * std::norm(bus.voltage_pu) * model_.network.base_mva};
    }
    for (const grid::BranchEnd& end : plan.ends) {
      const SignalValue flow = flow_into(end);
      sum = {std::max(sum.status, flow.status), sum.value + flow.value};
    }
    return sum.status == BusStatus::unobservable || !std::isfinite(sum.value) ? SignalValue{} : sum;
  }

 private:
  SignalValue angle(const SignalPlan& plan) {
    const auto [entry, is_new] = islands_.try_emplace(plan.cells);
    if (is_new) {
      std::vector<CellOutcome> cells;
      cells.reserve(estimate_.cells.size());
      for (const CellOutcome& one : estimate_.cells)
        cells.push_back({one.cell, plan.cells.contains(one.cell) ? one.version : 0});
      entry->second = calculator_.islands(flows_, estimate_.findings, cells);
    }
    const auto [status, degrees] = angle_between(buses_.at(plan.buses[0]), buses_.at(plan.buses[1]),
                                                 entry->second.tie(plan.buses[0], plan.buses[1]));
    return {status, degrees};
  }

  [[nodiscard]] bool is_shown_open(std::pair<grid::BusIndex, grid::BusIndex> coupler) const {
    const auto voltage_at = [&](grid::BusIndex bus) {
      const estimation::BusState state = buses_.at(bus);
      return state.dead ? 0 : state.voltage_pu;
    };
    return std::abs(voltage_at(coupler.first) - voltage_at(coupler.second)) >= grid::one_voltage_within_pu;
  }

  // An open branch carries nothing, however little is known of the voltages at its ends.
  SignalValue flow_into(const grid::BranchEnd& end) {
    const std::uint8_t code = flows_.status[end.branch];
    const auto status = static_cast<BusStatus>(code & ~FlowColumns::open_bit);
    if ((code & FlowColumns::open_bit) == 0)
      return {status, (end.end == grid::End::from ? flows_.mw : flows_.to_mw)[end.branch]};
    if (status != BusStatus::unobservable) return {status, 0};
    if (!states_) states_ = calculator_.branch_states(estimate_.findings, {}, estimate_.lone_copies);
    return {states_->doubted[end.branch] ? BusStatus::contested
                                         : std::max(states_->shown[end.branch], BusStatus::unchecked),
            0};
  }

  // Whether switching lets power leave these buses by other ways than the model's branches.
  [[nodiscard]] bool has_other_outlets(std::span<const grid::BusIndex> buses) const {
    const auto crosses = [&](const auto& pair) { return leads_out_of(buses, pair); };
    const auto& sections = estimate_.switched.sections;
    const auto has_crossed = [&](const wire::MovedEnd& moved) {
      if (static_cast<std::size_t>(moved.branch) >= model_.network.branches.size()) return false;
      const auto section = std::ranges::find(sections, moved.number, &wire::BusSection::number);
      const std::int32_t now_at = section != sections.end() ? section->bus : moved.number;
      const auto number_of = [&](grid::BusIndex bus) { return model_.network.buses[bus].number; };
      return std::ranges::binary_search(buses, bus_at(model_.network.branches[moved.branch], moved.end)) !=
             (std::ranges::find(buses, now_at, number_of) != buses.end());
    };
    return std::ranges::any_of(couplers_.merged, crosses) ||
           std::ranges::any_of(couplers_.said_joined, crosses) ||
           std::ranges::any_of(estimate_.switched.moved_ends, has_crossed);
  }

  const grid::Model& model_;
  const FlowCalculator& calculator_;
  const grid::Structure& couplers_;
  const Estimate& estimate_;
  wire::BusColumns buses_ = in_model_order(estimate_, model_);
  FlowColumns flows_ = calculator_.flows(estimate_);
  std::optional<FlowCalculator::BranchStates> states_;
  std::map<std::set<CellId>, Islands> islands_;
};

namespace {

bool has_all_cells(const Estimate& estimate, const SignalPlan& plan) {
  return estimate.cells.empty() || std::ranges::all_of(plan.cells, [&](CellId cell) {
           const auto found = std::ranges::find(estimate.cells, cell, &CellOutcome::cell);
           return found != estimate.cells.end() && found->version != 0;
         });
}

}  // namespace

void SignalMeter::follow(const site::Site& site) {
  const std::size_t edits = site.history ? site.history->signal_edits.size() : 0;
  if (std::exchange(edits_followed_, edits) == edits) return;
  const std::vector<grid::Signal> present = site::signals_of(site);
  removed_.clear();
  for (std::size_t at = 0; at < signals_.size(); ++at) {
    const grid::Signal* signal = find_signal(present, signals_[at].name);
    // Its readers have been told its unit.
    if (signal != nullptr && unit_of(signal->kind) == unit_of(signals_[at].kind)) {
      signals_[at] = *signal;
    } else {
      removed_.insert(at);
    }
  }
  model_.reset();
}

const std::vector<std::optional<SignalPlan>>& SignalMeter::plans_under(const grid::ModelPtr& model) {
  if (model_ && model_->hash == model->hash) return plans_;
  model_ = model;
  plans_ = plan_signals(signals_, *model);
  for (const std::size_t at : removed_) plans_[at].reset();
  calculator_.reset();
  switching_code_.reset();
  return plans_;
}

std::vector<SignalValue> SignalMeter::read(const Estimate& estimate, const grid::ModelPtr& model) {
  std::vector<SignalValue> values(signals_.size());
  if (!model || signals_.empty()) return values;
  const auto& plans = plans_under(model);
  std::optional<Reading> reading;
  for (std::size_t at = 0; at < values.size(); ++at) {
    const std::optional<SignalPlan>& plan = plans[at];
    if (!plan || !has_all_cells(estimate, *plan)) continue;
    if (!calculator_) calculator_.emplace(model_);
    if (switching_code_ != estimate.switched.code) {
      couplers_ = closed_couplers(*model_, estimate.switched.code);
      switching_code_ = estimate.switched.code;
    }
    if (!reading) reading.emplace(*model_, *calculator_, couplers_, estimate);
    values[at] = reading->of(signals_[at].kind, *plan);
  }
  return values;
}

bool SignalMeter::is_told_by(const Estimate& estimate, const grid::ModelPtr& model, std::size_t signal) {
  const std::optional<SignalPlan>& plan = plans_under(model)[signal];
  return estimate.mark == wire::Mark::first || !plan || has_all_cells(estimate, *plan);
}

// No name has a character that JSON escapes.
std::string SignalMeter::describe(const Estimate& estimate, const grid::ModelPtr& model) {
  const std::vector<SignalValue> values = read(estimate, model);
  std::string text;
  for (std::size_t at = 0; at < values.size(); ++at) {
    if (!is_told_by(estimate, model, at)) continue;
    const auto& [status, value] = values[at];
    text += fmt::format(R"({}{{"name":"{}","status":"{}","unit":"{}"{}}})", text.empty() ? "" : ",",
                        signals_[at].name, to_string(status), unit_of(signals_[at].kind),
                        std::isfinite(value) ? fmt::format(R"(,"value":{})", static_cast<float>(value)) : "");
  }
  return "[" + text + "]";
}

}  // namespace meridian::client
