#include "estimation/commissioning/misfit.hpp"

#include <algorithm>
#include <ranges>

#include "estimation/full/error_sizes.hpp"
#include "estimation/limits.hpp"
#include "estimation/screening/polarity.hpp"

namespace meridian::estimation {

Misfit::Misfit(const Layout& layout, double model_error)
    : in_use(layout.channel_count),
      doubted_branches(layout.branches.size()),
      doubted_buses(layout.bus_count),
      layout_(layout),
      model_error_(model_error),
      weights_(layout, {.flow = model_error}),
      problem_(*layout.rows),
      solver_(layout.rows, {}, team_) {}

void Misfit::set_doubted(const WiringFault& suspects, bool doubted) {
  for (const ChannelIndex channel : suspects.channels) in_use[channel] = doubted ? 0 : 1;
  for (const BranchIndex branch : suspects.branches) doubted_branches[branch] = doubted ? 1 : 0;
  for (const BusIndex bus : suspects.buses) doubted_buses[bus] = doubted ? 1 : 0;
}

void Misfit::solve() {
  Selection selection(layout_);
  for (ChannelIndex channel = 0; channel < layout_.channel_count; ++channel) {
    if (in_use[channel] == 0) selection.demote(channel, Standing::excluded, Reason::residual);
  }
  for (BusIndex bus = 0; bus < layout_.bus_count; ++bus) {
    if (doubted_buses[bus] != 0)
      selection.demote(layout_.rows->zero_injection_row(bus), Standing::excluded, Reason::residual);
  }
  weights_.measure_flows(selection, values_pu);
  constexpr double any_drop_pu = 1;
  for (BranchIndex branch = 0; branch < std::ssize(doubted_branches); ++branch) {
    if (doubted_branches[branch] != 0) weights_.loosen(branch, square(any_drop_pu));
  }
  weights_.fill(selection, values_pu, problem_);
  // As the solver takes them.
  for (RowIndex row = layout_.channel_count; row < layout_.rows->size(); ++row)
    problem_.variances[row] = std::max(problem_.variances[row], solver::zero_injection_variance_min);
  solution_ = &solver_.solve(problem_);
}

std::vector<ChannelIndex> Misfit::find_mirrored() {
  solve();
  return find_unchecked_reversals(layout_, problem_, *solution_, team_);
}

std::vector<ChannelIndex> Misfit::find_unlike_the_case() {
  // A load may be twice the case's, or light.
  constexpr double ratio_max = 2.5;
  constexpr double ratio_min = 0.25;
  constexpr double change_min_pu = small_flow_pu;
  if (layout_.usual_voltages_pu.empty()) return {};
  solve();
  std::vector<ChannelIndex> found;
  for (ChannelIndex channel = 0; channel < layout_.channel_count; ++channel) {
    const Meter& meter = layout_.meters[channel];
    if (!meter.is_current() || solution_->used[channel] == 0 || meter.voltage < 0) continue;
    const Complex usual_pu = layout_.usual_powers_pu[channel];
    const Complex power_pu = values_pu[meter.voltage] * std::conj(values_pu[channel]);
    const Complex ratio = power_pu / usual_pu;
    const double error_squared = std::norm(power_pu - usual_pu);
    if (!(error_squared > square(change_min_pu)) ||
        (std::abs(ratio) < ratio_max && std::abs(ratio) > ratio_min))
      continue;
    if (error_squared * solution_->redundancies[channel] < 4 * alarm_score * problem_.variances[channel] &&
        !is_borne_out_beside(layout_, problem_, channel))
      found.push_back(channel);
  }
  return found;
}

Flags Misfit::find_checked() {
  constexpr double sure_score = 2 * alarm_score;  // Noise leaves that an alarm.
  const double turn_squared = std::norm(std::polar(1.0, to_radians(30)) - 1.0);
  solve();
  Flags checked(layout_.channel_count);
  for (ChannelIndex channel = 0; channel < layout_.channel_count; ++channel) {
    const double shown_squared =
        turn_squared * std::norm(values_pu[channel]) * solution_->redundancies[channel];
    checked[channel] =
        solution_->used[channel] != 0 && shown_squared > sure_score * problem_.variances[channel] ? 1 : 0;
  }
  return checked;
}

double Misfit::score_of(RowIndex row) const { return residual_score(problem_, *solution_, row); }

Misfit::Response Misfit::respond_to(std::span<const RowChange> changes) const {
  Response response;
  std::vector<Complex>& pull = response.pull;
  pull.resize(layout_.rows->node_count());
  for (const auto& [row, by_pu] : changes) {
    if (solution_->used[row] == 0) continue;
    const Complex weighted = by_pu / problem_.variances[row];
    response.changes.push_back({row, by_pu});
    response.slope += std::conj(weighted) * solution_->residuals_pu[row];
    response.weight += (std::conj(weighted) * by_pu).real();
    for (const solver::Term& term : layout_.rows->terms(row)) {
      if (term.applies(problem_.branch_open)) pull[term.node] += std::conj(term.coefficient) * weighted;
    }
  }
  response.shift_pu = pull;
  solver_.multiply_by_covariance(response.shift_pu);
  response.curvature = response.weight;
  for (NodeIndex node = 0; node < std::ssize(pull); ++node) {
    if (pull[node] != 0.0) response.curvature -= (std::conj(pull[node]) * response.shift_pu[node]).real();
  }
  return response;
}

Complex Misfit::overlap(const Response& one, const Response& other) const {
  Complex sum;
  for (const auto& [row, by_pu] : one.changes) {
    const auto shared = std::ranges::find(other.changes, row, &RowChange::row);
    const Complex left_pu = (shared != other.changes.end() ? shared->by_pu : 0.0) -
                            layout_.rows->evaluate_at_nodes(row, other.shift_pu, problem_.branch_open);
    sum += std::conj(by_pu) * left_pu / problem_.variances[row];
  }
  return sum;
}

double Misfit::Response::gain_beside(const Response& other) const {
  // The rows of an idle branch, or of one with next to no impedance, are so firm that only a tiny share of
  // their change shows. This is still thousands of times the rounding.
  const auto is_seen = [](const Response& one) { return one.curvature > 1e-12 * one.weight; };
  const auto gain_of = [&](const Response& one) {
    return is_seen(one) ? std::norm(one.slope) / one.curvature : 0;
  };
  if (!is_seen(*this)) return gain_of(other);
  Complex cross;  // dᴴMe, where dᴴWe is 0 as they share no row.
  for (std::size_t node = 0; node < pull.size(); ++node) {
    if (pull[node] != 0.0) cross -= std::conj(pull[node]) * other.shift_pu[node];
  }
  const Response rest{.slope = other.slope + std::conj(cross) * multiple(),
                      .curvature = other.curvature - std::norm(cross) / curvature,
                      .weight = other.weight};
  return gain_of(*this) + gain_of(rest);
}

Misfit::Worst Misfit::find_worst() const {
  const RowIndex row = std::ranges::max(std::views::iota(0, layout_.rows->size()), {},
                                        [&](RowIndex one) { return score_of(one); });
  return {row, score_of(row), respond_to(std::array{RowChange{row, 1}})};
}

bool Misfit::goes_with(const Worst& worst, std::span<const RowChange> changes) const {
  // Of a change that could rival the worst row, at least so much shows in the residuals.
  constexpr double shown_share_min = 1e-4, moved_share_min = 0.2;
  Complex slope, moved;
  double weight = 0;
  for (const auto& [row, by_pu] : changes) {
    if (solution_->used[row] == 0) continue;
    const Complex weighted = std::conj(by_pu) / problem_.variances[row];
    slope += weighted * solution_->residuals_pu[row];
    moved += weighted * ((row == worst.row ? 1.0 : 0.0) -
                         layout_.rows->evaluate_at_nodes(row, worst.response.shift_pu, problem_.branch_open));
    weight += (weighted * by_pu).real();
  }
  return std::norm(slope) > shown_share_min * worst.score * weight &&
         std::abs(moved * worst.response.multiple()) > moved_share_min * std::abs(slope);
}

Misfit::OtherPlaces Misfit::find_other_places(ChannelIndex channel, Complex reading) {
  const Meter& meter = layout_.meters[channel];
  const std::vector<grid::Bus>& buses = layout_.model->network.buses;
  in_use[channel] = 0;
  solve();
  in_use[channel] = 1;
  OtherPlaces places;
  const auto fits = [&](Complex value, Complex estimate, double estimate_variance) {
    const double variance = meter.variance_of(value) + estimate_variance;
    if (std::norm(estimate - value) >= alarm_score / 2 * variance) return false;
    const bool is_sharp = variance < square(factor_sigma_max) * std::norm(value);
    places.has_vague |= !is_sharp;
    return is_sharp;
  };
  for (const grid::BranchEnd& end : layout_.topology.ends_at(meter.bus)) {
    if (end.branch == meter.branch || !is_closed(end.branch)) continue;
    const EndModel& model = layout_.end_model(end.branch, end.end);
    const Complex estimate =
        meter.is_current() ? model.current_at(solution_->voltages_pu) : voltage_pu(end.far_bus);
    std::array<Complex, 4> block;
    if (!std::isfinite(std::norm(estimate))) {
      places.has_vague = true;
    } else if (meter.is_current()) {
      solver_.covariance_block(std::array{model.node, model.far_node}, block);
      if (fits(reading, estimate,
               square(model_error_) * std::norm(reading) + variance_of_current(model, *solution_, block[1])))
        places.fitting.push_back(end.branch);
    } else {
      solver_.covariance_block(std::array{end.far_bus}, std::span(block).first(1));
      // Volts were divided by the base of the bus that the table gives.
      const double far_kv = buses[end.far_bus].base_kv, own_kv = buses[meter.bus].base_kv;
      const Complex rebased = far_kv > 0 && own_kv > 0 ? reading * own_kv / far_kv : reading;
      if (fits(reading, estimate, block[0].real()) || fits(rebased, estimate, block[0].real()))
        places.fitting.push_back(end.branch);
    }
  }
  return places;
}

}  // namespace meridian::estimation
