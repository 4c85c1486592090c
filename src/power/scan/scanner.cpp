#include "scan/scanner.hpp"

#include <map>
#include <set>

#include "estimation/limits.hpp"
#include "grid/topology.hpp"
#include "scan/disturbances.hpp"

namespace meridian::scan {
namespace {

using estimation::BusStatus;
using estimation::square;
using grid::BusIndex;
using solver::Want;

// One real error in 16,000 is beyond four sigmas. A false alarm costs only one pair of analogs for one scan.
constexpr double bad_score = 16;
// Readings whose scores are this close can't be told apart, so they all go.
constexpr double rival_share = 0.9;
// A phasor is of the scan's own time, and the analogs may all be behind it. So they need more to outvote one.
constexpr double bad_phasor_score = 100;
// The analogs' lag adds up along the branches between a bus and the nearest phasors.
constexpr double lagging_branches = 3;
constexpr int test_rounds_max = 12, settling_steps_max = 8;
constexpr double roughly_settled_pu = 0.01, settled_pu = 2e-4;
constexpr double kv_min_pu = 0.5, kv_max_pu = 1.5, power_max_pu = 1e4;
constexpr double sigma_min_pu = 1e-4;
constexpr double unmoved_variance = 1e-12;
// One meter that is stuck at nought explains one misfit, so it takes two to call a branch open.
constexpr std::ptrdiff_t opening_misfits_min = 2;
constexpr double parted_sigmas = 2;

bool stays(const estimation::BusState& bus) {
  return bus.status <= BusStatus::checked || !std::isnan(bus.bound_pu);
}

class Scan {
 public:
  Scan(Equations& equations, cases::Snapshot estimate, std::vector<grid::BranchIndex> opened)
      : equations_(equations),
        state_(without_analogs(std::move(estimate))),
        readings_(equations.size()),
        sources_(equations.size()) {
    is_withheld_.resize(estimate_.buses.size());
    state_.opened_branches = std::move(opened);
    for (const grid::BranchIndex branch : state_.opened_branches)
      state_.snapshot.model.network.branches[branch].in_service = false;
  }

  void run(std::span<const Analog> analogs, Duration age_max, const Calm& calm) {
    take_analogs(analogs, age_max, calm.since);
    if (std::ranges::count(readings_, Reading::Kind::none, &Reading::kind) == std::ssize(readings_)) return;
    equations_.start_from(estimate_);
    take_estimate();
    find_idle_branches();
    drop_rows_at_withheld_buses();
    equations_.observe(readings_);
    settle(Want::voltages_only, roughly_settled_pu);
    exclude_bad_data();
    equations_.observe(readings_);
    settle(Want::everything, settled_pu);
    account_for_analogs();
    conclude(calm.drift_pu_per_s);
  }

  ScanState take_state() { return std::move(state_); }

  // Closed in the model, and read as carrying nothing.
  [[nodiscard]] std::span<const grid::BranchIndex> idle_branches() const { return idle_branches_; }

  // How many readings that bear on either end of a branch didn't fit.
  [[nodiscard]] std::ptrdiff_t misfits_at(grid::BranchIndex branch) const {
    std::set<RowIndex> rows;
    for (const BusIndex bus : {network_.branches[branch].from, network_.branches[branch].to}) {
      if (const auto found = misfits_.find(bus); found != misfits_.end())
        rows.insert(found->second.begin(), found->second.end());
    }
    return std::ssize(rows);
  }

  // Its ends have voltages that would drive power through it. A tap could account for unlike magnitudes.
  [[nodiscard]] bool has_parted_ends(grid::BranchIndex index) const {
    const grid::Branch& branch = network_.branches[index];
    const estimation::BusState &from = estimate_.buses[branch.from], &to = estimate_.buses[branch.to];
    const Complex ratio = from.voltage_pu / to.voltage_pu * std::polar(1.0, -branch.shift_rad);
    return (branch.transformer ? std::abs(std::arg(ratio)) : std::abs(ratio - 1.0)) >
           parted_sigmas * std::hypot(from.sigma_pu, to.sigma_pu);
  }

 private:
  // A row's analogs: its MW, then its Mvar or kV.
  using Source = std::array<const Analog*, 2>;

  void note(const Analog* analog, Cause cause) {
    if (analog != nullptr) state_.findings.push_back({*analog, cause});
  }

  void drop(RowIndex row, Cause cause) {
    for (const Analog* analog : std::exchange(sources_[row], {})) note(analog, cause);
    readings_[row] = {};
  }

  [[nodiscard]] std::optional<Cause> fault_of(const Analog& analog, Duration age_max,
                                              Instant calm_since) const {
    const double base_kv = network_.buses[analog.bus].base_kv;
    if (std::chrono::abs(analog.time - estimate_.time) > age_max) return Cause::stale;
    if (std::isnan(analog.value)) return Cause::not_good;
    if (analog.time < calm_since) return Cause::before_disturbance;
    if (analog.branch < 0 && estimate_.is_rearranged[analog.bus]) return Cause::bus_rearranged;
    if (analog.quantity == Quantity::kv && base_kv == 0) return Cause::no_base_voltage;
    const bool is_plausible = analog.quantity == Quantity::kv
                                  ? analog.value > kv_min_pu * base_kv && analog.value < kv_max_pu * base_kv
                                  : std::abs(analog.value) < power_max_pu * network_.base_mva;
    return is_plausible ? std::nullopt : std::optional(Cause::implausible);
  }

  void take_analogs(std::span<const Analog> analogs, Duration age_max, std::span<const Instant> calm_since) {
    // One from before a disturbance never displaces one from after it.
    const auto distance_of = [&](const Analog& analog) {
      const Duration apart = std::chrono::abs(analog.time - estimate_.time);
      return std::pair(apart > age_max || analog.time < calm_since[analog.bus], apart);
    };
    for (const Analog& analog : analogs) {
      const RowIndex row = analog.quantity == Quantity::kv ? equations_.voltage_row(analog.bus)
                           : analog.branch < 0             ? equations_.injection_row(analog.bus)
                                                           : equations_.flow_row(analog.branch, analog.end);
      const Analog*& held = sources_[row][analog.quantity == Quantity::mw ? 0 : 1];
      if (held == nullptr || distance_of(analog) <= distance_of(*held)) held = &analog;
    }
    std::vector<bool> has_power(network_.buses.size());
    for (RowIndex row = 0; row < equations_.size(); ++row) {
      bool has_lost_one = false;
      for (const Analog*& analog : sources_[row]) {
        if (analog == nullptr) continue;
        const auto fault = fault_of(*analog, age_max, calm_since[analog->bus]);
        if (fault == Cause::implausible && analog->quantity == Quantity::kv) is_withheld_[analog->bus] = true;
        if (!fault && analog->quantity != Quantity::kv && !is_nought(analog)) has_power[analog->bus] = true;
        if (fault) note(std::exchange(analog, nullptr), *fault);
        has_lost_one |= fault.has_value();
      }
      if (sources_[row] != Source{})
        take_row(row, has_lost_one ? Cause::partner_excluded : Cause::no_partner);
    }
    // With no voltage and no power a bus may well be dead, and an idle line would give it its neighbour's
    // value.
    for (BusIndex bus = 0; bus < std::ssize(has_power); ++bus)
      is_withheld_[bus] =
          estimate_.buses[bus].dead || (is_withheld_[bus] && !has_power[bus] && !estimate_.has_value(bus));
  }

  static bool is_nought(const Analog* analog) {
    return square(analog->value) < bad_score * square(analog->sigma);
  }

  void take_row(RowIndex row, Cause if_alone) {
    const auto [mw, second] = sources_[row];
    const auto variance_of = [](double sigma_pu) { return 2 * square(std::max(sigma_pu, sigma_min_pu)); };
    if (second != nullptr && second->quantity == Quantity::kv) {
      const double base_kv = network_.buses[second->bus].base_kv;
      readings_[row] = {Reading::Kind::magnitude, second->value / base_kv,
                        variance_of(second->sigma / base_kv)};
      return;
    }
    if (mw == nullptr || second == nullptr) return drop(row, if_alone);
    if (mw->branch < 0 ? network_.buses[mw->bus].zero_injection : !network_.branches[mw->branch].in_service) {
      // The model already says that nothing flows here.
      const bool is_opened = std::ranges::binary_search(state_.opened_branches, mw->branch);
      for (const Analog* analog : std::exchange(sources_[row], {})) {
        if (is_opened || !is_nought(analog))
          note(analog, mw->branch < 0 ? Cause::residual : Cause::branch_open);
      }
      return;
    }
    readings_[row] = {Reading::Kind::power, Complex{mw->value, second->value} / network_.base_mva,
                      variance_of(std::max(mw->sigma, second->sigma) / network_.base_mva)};
  }

  // The estimate's voltages are far from independent. So it enters as what it makes of the channels that it
  // used, which says to a least squares fit what their readings would.
  void take_estimate() {
    for (grid::ChannelIndex index = 0; index < std::ssize(estimate_.model.channels); ++index) {
      const grid::Channel& channel = estimate_.model.channels[index];
      const Complex value_pu = fitted_phasor(estimate_, index);
      if (std::isnan(value_pu.real()) || estimate_.buses[channel.bus].status == BusStatus::contested)
        continue;
      // Where the estimate has widened a sigma for doubt, the channels behind it count for that much less.
      double least = square(estimate_.buses[channel.bus].sigma_pu);
      if (channel.branch >= 0) {
        const grid::Branch& branch = network_.branches[channel.branch];
        const estimation::BusState& far = estimate_.buses[bus_at(branch, opposite(channel.end))];
        if (far.status == BusStatus::contested) continue;
        least = branch.transformer ? 0 : (square(far.sigma_pu) - least) / std::norm(branch.impedance_pu);
      }
      readings_[index] = {
          Reading::Kind::phasor, value_pu,
          std::max(least, square(channel.sigma_pu) + square(channel.sigma_rel) * std::norm(value_pu))};
    }
    for (BusIndex bus = 0; bus < std::ssize(network_.buses); ++bus) {
      if (network_.buses[bus].zero_injection)
        readings_[equations_.injection_row(bus)] = {Reading::Kind::phasor, 0,
                                                    solver::zero_injection_variance_min};
    }
  }

  // A line that is open at one end only still draws Mvar at the other.
  void find_idle_branches() {
    std::vector<bool> has_phasor_power(network_.branches.size());
    for (grid::ChannelIndex index = 0; const grid::Channel& channel : estimate_.model.channels) {
      const Reading& reading = readings_[index++];
      if (channel.branch < 0 || reading.kind == Reading::Kind::none) continue;
      const Complex power_pu = estimate_.buses[channel.bus].voltage_pu * std::conj(reading.value_pu);
      if (square(power_pu.real()) > bad_score * reading.variance) has_phasor_power[channel.branch] = true;
    }
    for (grid::BranchIndex branch = 0; branch < std::ssize(network_.branches); ++branch) {
      bool has_idle_end = false, has_power = has_phasor_power[branch];
      for (const grid::End end : {grid::End::from, grid::End::to}) {
        const auto [mw, mvar] = sources_[equations_.flow_row(branch, end)];
        if (mw == nullptr) continue;
        has_power |= !is_nought(mw);
        has_idle_end |= is_nought(mvar);
      }
      if (has_idle_end && !has_power) idle_branches_.push_back(branch);
    }
  }

  void count_misfit(RowIndex row) {
    equations_.for_each_bus(row, [&](BusIndex bus) { misfits_[bus].push_back(row); });
  }

  void drop_rows_at_withheld_buses() {
    if (std::ranges::count(is_withheld_, true) == 0) return;
    for (RowIndex row = 0; row < equations_.size(); ++row) {
      equations_.for_each_bus(row, [&](BusIndex bus) {
        if (is_withheld_[bus]) drop(row, Cause::no_angle);
      });
    }
  }

  double step(Want want) {
    ++state_.steps;
    return equations_.step(readings_, want);
  }

  void settle(Want want, double move_max_pu) {
    for (int count = 1; step(want) > move_max_pu && count < settling_steps_max; ++count) {
    }
  }

  // Unsigned data never evicts signed data.
  [[nodiscard]] double limit_of(RowIndex row) const {
    const grid::Model& model = estimate_.model;
    if (row >= std::ssize(model.channels)) return bad_score;
    return model.stations[model.channels[row].station].is_signed() ? solver::absent : bad_phasor_score;
  }

  // Each round suspects the worst readings of each neighbourhood. A gross error smears, so a suspect that
  // turns out to fit the rest comes back, once. Returns the readings that still don't fit, and whether any
  // came back.
  std::pair<std::vector<RowIndex>, bool> test(std::vector<bool>& came_back, std::vector<Misfit>& misfits) {
    std::vector<RowIndex> failing;
    bool any_came_back = false;
    for (RowIndex row = 0; row < equations_.size(); ++row) {
      Reading& reading = readings_[row];
      if (reading.kind == Reading::Kind::none) continue;
      const Misfit misfit = equations_.misfit(row, reading);
      const bool fails = misfit.score() > limit_of(row);
      if (!reading.is_suspect || fails) misfits[row] = misfit;
      if (!reading.is_suspect && fails) failing.push_back(row);
      if (!reading.is_suspect || !misfit.is_testable || fails || came_back[row]) continue;
      reading.is_suspect = false;
      any_came_back = came_back[row] = true;
    }
    return {std::move(failing), any_came_back};
  }

  void suspect_the_worst(std::span<const RowIndex> failing, std::span<const Misfit> misfits) {
    std::vector<double> worst(network_.buses.size());
    for (const RowIndex row : failing)
      equations_.for_each_bus(row,
                              [&](BusIndex bus) { worst[bus] = std::max(worst[bus], misfits[row].score()); });
    for (const RowIndex row : failing) {
      double around = 0;
      equations_.for_each_bus(row, [&](BusIndex bus) { around = std::max(around, worst[bus]); });
      readings_[row].is_suspect = misfits[row].score() >= rival_share * around;
    }
  }

  void exclude_bad_data() {
    std::vector<bool> came_back(equations_.size());
    std::vector<Misfit> misfits(equations_.size());
    for (int round = 1; round <= test_rounds_max; ++round) {
      step(Want::everything);
      const auto [failing, any_came_back] = test(came_back, misfits);
      if (failing.empty() && !any_came_back) break;
      suspect_the_worst(failing, misfits);
    }
    for (RowIndex row = 0; row < equations_.size(); ++row) {
      if (readings_[row].is_suspect) exclude(row, misfits[row]);
    }
  }

  void exclude(RowIndex row, const Misfit& misfit) {
    count_misfit(row);
    if (row < std::ssize(estimate_.model.channels)) {
      state_.excluded_channels.push_back(row);
    } else if (sources_[row] == Source{}) {
      state_.excluded_zero_injections.push_back(equations_.bus_of(row));
    }
    for (std::size_t part = 0; const Analog* analog : std::exchange(sources_[row], {}))
      note(analog, misfit.scores[part++] > bad_score ? Cause::residual : Cause::partner_excluded);
    readings_[row] = {};
  }

  // A reading that still doesn't fit, as when the rounds have run out, costs its buses their values.
  void account_for_analogs() {
    for (RowIndex row = 0; row < equations_.size(); ++row) {
      if (readings_[row].kind == Reading::Kind::none) continue;
      const Misfit misfit = equations_.misfit(row, readings_[row]);
      if (misfit.score() > std::max(estimation::alarm_score, limit_of(row))) {
        count_misfit(row);
        equations_.for_each_bus(row, [&](BusIndex bus) { is_withheld_[bus] = true; });
      }
      for (const Analog* analog : sources_[row]) {
        if (analog == nullptr) continue;
        const bool is_used = equations_.has_value(equations_.bus_of(row));
        if (!is_used || !misfit.is_testable) note(analog, is_used ? Cause::untested : Cause::no_angle);
        if (!is_used) continue;
        ++state_.analogs_used;
        age_squares_ += square(to_seconds(analog->time - estimate_.time));
        state_.from = std::min(state_.from, analog->time);
        state_.to = std::max(state_.to, analog->time);
      }
    }
  }

  // The buses that stay must hold their neighbours too, or the branches between would show false flows. That
  // moves the others off the best fit, by an amount that is independent of its error.
  void conclude(double drift_pu_per_s) {
    const double lag_variance =
        square(lagging_branches * drift_pu_per_s) * age_squares_ / std::max<double>(state_.analogs_used, 1);
    std::vector<Complex> best_pu;
    std::vector<double> variances;
    for (BusIndex bus = 0; bus < std::ssize(estimate_.buses); ++bus) {
      best_pu.push_back(equations_.voltage_pu(bus));
      variances.push_back(equations_.has_value(bus) && !is_withheld_[bus] ? equations_.variance(bus)
                                                                          : solver::absent);
      if (stays(estimate_.buses[bus]))
        readings_[equations_.voltage_row(bus)] = {Reading::Kind::phasor, estimate_.buses[bus].voltage_pu,
                                                  unmoved_variance};
    }
    settle(Want::voltages_only, settled_pu);

    std::vector<bool> is_solved(variances.size());
    for (BusIndex bus = 0; bus < std::ssize(variances); ++bus) {
      const double sigma_pu =
          std::sqrt(variances[bus] + lag_variance + std::norm(equations_.voltage_pu(bus) - best_pu[bus]));
      is_solved[bus] = equations_.has_value(bus) && sigma_pu <= estimation::observable_sigma_max_pu;
      if (is_solved[bus]) publish(bus, sigma_pu);
    }
    for (const grid::TapChanger& changer : estimate_.model.tap_changers) {
      const grid::Branch& branch = network_.branches[changer.branch];
      if (is_solved[branch.from] && is_solved[branch.to])
        state_.snapshot.tap_moves[changer.branch] = equations_.tap_move(changer.branch);
    }
    for (BusIndex bus = 0; bus < std::ssize(variances); ++bus) {
      const BusIndex head = estimate_.joined_to[bus];
      if (head != bus && is_solved[head] && !estimate_.has_value(bus)) {
        state_.snapshot.buses[bus] = {BusStatus::unchecked, false, estimate_.buses[head].voltage_pu,
                                      estimate_.buses[head].sigma_pu};
        state_.is_telemetered[bus] = true;
      }
    }
  }

  // A bus needs the analogs if it had no value, or if they halve its sigma, as behind a tap changer.
  void publish(BusIndex index, double sigma_pu) {
    estimation::BusState& bus = state_.snapshot.buses[index];
    if (stays(bus)) return;
    const bool is_telemetered = !(bus.sigma_pu <= 2 * sigma_pu);
    state_.is_telemetered[index] = is_telemetered;
    bus = {.status = is_telemetered ? BusStatus::unchecked : bus.status,
           .voltage_pu = equations_.voltage_pu(index),
           .sigma_pu = is_telemetered ? sigma_pu : std::max(sigma_pu, bus.sigma_pu)};
  }

  Equations& equations_;
  ScanState state_;
  const cases::Snapshot& estimate_ = state_.snapshot;  // Until conclude() changes it.
  const grid::Network& network_ = estimate_.model.network;
  std::vector<Reading> readings_;  // By row.
  std::vector<Source> sources_;    // By row.
  double age_squares_ = 0;         // Of the analogs that are used, in seconds.
  std::vector<bool> is_withheld_;  // By bus.
  std::vector<grid::BranchIndex> idle_branches_;
  std::map<BusIndex, std::vector<RowIndex>> misfits_;
};

}  // namespace

// No flow in a closed branch ties its ends' voltages together, and can outvote true readings. So an idle
// branch with misfits at its ends is tried open, and stays so if that explains them.
ScanState Scanner::scan(const cases::Snapshot& estimate, std::span<const Analog> analogs, const Calm& calm) {
  Scan as_reported(equations_, estimate, {});
  as_reported.run(analogs, options_.age_max, calm);
  std::vector<grid::BranchIndex> opened;
  std::ranges::copy_if(
      as_reported.idle_branches(), std::back_inserter(opened),
      [&](grid::BranchIndex branch) { return as_reported.misfits_at(branch) >= opening_misfits_min; });
  while (!opened.empty()) {
    Scan trial(equations_, estimate, opened);
    trial.run(analogs, options_.age_max, calm);
    const auto refuted = std::erase_if(opened, [&](grid::BranchIndex branch) {
      return !trial.has_parted_ends(branch) ||
             as_reported.misfits_at(branch) - trial.misfits_at(branch) < opening_misfits_min;
    });
    if (refuted == 0) return trial.take_state();
  }
  return as_reported.take_state();
}

}  // namespace meridian::scan
