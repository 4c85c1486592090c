#include "estimation/memory/usual_steps.hpp"

#include <algorithm>

#include "estimation/limits.hpp"

namespace meridian::estimation {
namespace {

// A flow's sigma, as a share of itself and a floor: about the case's, and about its own recent mean.
constexpr double case_share = 0.5;
constexpr double case_floor_pu = 0.1;
constexpr float recent_share = 0.12F;
constexpr double recent_floor_pu = 0.03;
constexpr double tap_sigma = 0.005;
constexpr float scatter_allowance = 2;  // On the variance: the next second may be wilder than the last.

constexpr float step_score_max = 4;
constexpr float noise_variance = 1e-5F;
constexpr float believing_s = 60;
constexpr float memory_s = 60;
constexpr float forgetting_s = 600;  // A step that was not seen for so long is as uncertain as the case's.
constexpr double gap_counted_max_s = 0.25;
constexpr float widening_s = 0.25;  // A swing that sets in is taken into the scatter this quickly.

constexpr int switching_hops = 7;  // A planned switching changes the steps with no sign of an event.

// It may come from a damaged file.
bool is_plausible(const LearntSteps::Branch& branch) {
  const auto is_size = [](float value) { return value >= 0 && std::isfinite(value); };
  return std::hypot(branch.ratio_real, branch.ratio_imaginary) < 10 && branch.variance > 0 &&
         std::ranges::all_of(std::array{branch.variance, branch.scatter, branch.watched_s, branch.unseen_s},
                             is_size);
}

// Today's flows as a share of the case's. It is from signed currents alone, so that no forger has a say.
double level_of(const Layout& layout, std::span<const Complex> values_pu, const Selection& delivered) {
  constexpr std::size_t samples_min = 20;
  std::vector<double> levels;
  for (const ChannelIndex channel : layout.signed_channels) {
    const ChannelIndex voltage = layout.meters[channel].voltage;
    const double usual_pu = layout.usual_powers_pu[channel].real();
    if (std::abs(usual_pu) > small_flow_pu && voltage >= 0 && delivered.in_use(channel) &&
        delivered.in_use(voltage))
      levels.push_back((values_pu[voltage] * std::conj(values_pu[channel])).real() / usual_pu);
  }
  if (levels.size() < samples_min) return 1;
  const auto middle = levels.begin() + std::ssize(levels) / 2;
  std::ranges::nth_element(levels, middle);
  return *middle;
}

}  // namespace

UsualSteps::UsualSteps(const Layout& layout, const grid::Network& unsplit)
    : layout_(layout), unsplit_(unsplit), open_(layout.words.open) {
  const std::vector<Complex>& usual_pu = layout.usual_voltages_pu;
  for (BranchIndex branch = 0; branch < std::ssize(layout.branches); ++branch) {
    const BranchModel& model = layout.branches[branch];
    const bool solved = !usual_pu.empty() && layout.rows->out_of_service()[branch] == 0 &&
                        std::norm(usual_pu[model.from]) > square(live_voltage_min_pu);
    const std::complex<float> idle(layout.end_model(branch, grid::End::from).per_voltage);
    const auto variance_for = [&](double flow_variance) {
      return static_cast<float>(flow_variance / model.series_squared +
                                (model.has_fixed_tap() ? square(tap_sigma) : 0));
    };
    const float unseen =
        variance_for(square(solved ? case_share : 1) * model.usual_flow_squared + square(case_floor_pu));
    steps_.push_back({solved ? std::complex<float>(usual_pu[model.to] / usual_pu[model.from]) : idle, unseen,
                      model.tap_sigma * model.tap_sigma, model.tap_turn_variance()});
    case_ratios_.push_back(steps_.back().ratio);
    memories_.push_back({model.from, model.to, idle,
                         static_cast<float>(square(recent_floor_pu) / model.series_squared),
                         variance_for(square(recent_floor_pu)), unseen});
  }
}

void UsualSteps::scale_case_to(std::span<const Complex> values_pu, const Selection& delivered) {
  if (last_ != Instant::min()) return;
  const auto level = static_cast<float>(level_of(layout_, values_pu, delivered));
  for (std::size_t branch = 0; branch < steps_.size(); ++branch) {
    const std::complex<float> idle = memories_[branch].idle_ratio;
    steps_[branch].ratio = idle + level * (case_ratios_[branch] - idle);
  }
}

std::complex<float> UsualSteps::mark_of(BranchIndex branch) const {
  const grid::Branch& modelled = unsplit_.branches[branch];
  const bool has_moved = modelled.from != memories_[branch].from || modelled.to != memories_[branch].to;
  const std::complex<float> mutual(layout_.end_model(branch, grid::End::from).mutual);
  return open_[branch] != 0 ? 0 : has_moved ? -mutual : mutual;
}

void UsualSteps::follow_switching(const Flags& open) {
  std::vector<BusIndex> changed;
  solver::for_each_difference(open, open_, [&](BranchIndex branch) {
    changed.insert(changed.end(), {memories_[branch].from, memories_[branch].to});
  });
  if (changed.empty()) return;
  open_ = open;
  Flags near_changes;
  mark_around(layout_, changed, switching_hops, near_changes);
  for (Memory& memory : memories_) {
    if (near_changes[memory.from] != 0) memory.watched_s = 0;
  }
}

LearntSteps UsualSteps::learnt() const {
  LearntSteps learnt{.time = last_};
  learnt.branches.reserve(steps_.size());
  for (BranchIndex branch = 0; branch < std::ssize(unsplit_.branches); ++branch) {
    const std::complex<float> admittance = mark_of(branch);
    const Step& step = steps_[branch];
    const Memory& memory = memories_[branch];
    learnt.branches.push_back({admittance.real(), admittance.imag(), step.ratio.real(), step.ratio.imag(),
                               step.variance, memory.scatter, memory.watched_s, memory.unseen_s});
  }
  return learnt;
}

bool UsualSteps::adopt(const LearntSteps& learnt, Instant now) {
  if (!learnt.are_worth_adopting(last_, now) || learnt.branches.size() != unsplit_.branches.size())
    return false;
  std::vector<BusIndex> changed;
  for (BranchIndex branch = 0; branch < std::ssize(learnt.branches); ++branch) {
    const LearntSteps::Branch& other = learnt.branches[branch];
    if (mark_of(branch) != std::complex(other.conductance_pu, other.susceptance_pu))
      changed.insert(changed.end(), {memories_[branch].from, memories_[branch].to});
  }
  Flags near_changes;
  mark_around(layout_, changed, switching_hops, near_changes);
  for (BranchIndex branch = 0; branch < std::ssize(learnt.branches); ++branch) {
    const LearntSteps::Branch& other = learnt.branches[branch];
    Memory& memory = memories_[branch];
    if (near_changes[memory.from] != 0 || !is_plausible(other)) continue;
    steps_[branch].ratio = {other.ratio_real, other.ratio_imaginary};
    steps_[branch].variance = other.variance;
    memory.scatter = other.scatter;
    memory.watched_s = other.watched_s;
    memory.unseen_s = other.unseen_s;
  }
  last_ = learnt.time;
  return true;
}

bool UsualSteps::lately_carried_flow(BranchIndex branch) const {
  constexpr float lately_s = 10;
  const Memory& memory = memories_[branch];
  return memory.unseen_s < lately_s &&
         std::norm(steps_[branch].ratio - memory.idle_ratio) > 4 * memory.flow_floor_variance;
}

void UsualSteps::remember(Instant time, const State& state, std::span<const float> sigmas_pu,
                          const Flags& disturbed, const Selection& selection) {
  if (time <= last_) return;
  const auto gap_s = static_cast<float>(last_ == Instant::min() ? 1e-3 : to_seconds(time - last_));
  const float counted_s = std::min<float>(gap_s, gap_counted_max_s);
  last_ = time;
  follow_switching(selection.words().open);
  const std::vector<BusState>& buses = state.buses;
  const auto is_sound = [&](BusIndex bus) {
    return (buses[bus].status == BusStatus::contested || sigmas_pu[bus] <= anchored_sigma_max_pu) &&
           std::norm(buses[bus].voltage_pu) > square(live_voltage_min_pu);
  };
  for (BranchIndex branch = 0; branch < std::ssize(steps_); ++branch) {
    Memory& memory = memories_[branch];
    Step& step = steps_[branch];
    memory.unseen_s += gap_s;
    if (is_sound(memory.from) && is_sound(memory.to) && selection.closed(branch)) {
      const std::complex<float> to(buses[memory.to].voltage_pu);
      std::complex<float> from(buses[memory.from].voltage_pu);
      if (const NodeIndex inner = layout_.rows->from_node(branch) - layout_.bus_count; inner >= 0) {
        // Where the tap's setting is unknown, the step's angle can still be learnt.
        const std::complex<float> known(state.inner_voltages_pu[inner]);
        from =
            std::isnan(known.real()) ? from * std::sqrt(std::norm(to) / std::norm(from * step.ratio)) : known;
      }
      const std::complex<float> miss = to * std::conj(from) / std::norm(from) - step.ratio;
      memory.watched_s =
          std::min(memory.watched_s + counted_s, std::max(counted_s, memory_s - memory.unseen_s + gap_s));
      memory.unseen_s = 0;
      const float share = counted_s / memory.watched_s;
      const float miss_squared = std::norm(miss);
      const float limit = step_score_max * (step.variance + noise_variance);
      if (share == 1) {
        step.ratio += miss;
      } else if (miss_squared <= limit || disturbed[memory.from] != 0 || disturbed[memory.to] != 0) {
        step.ratio += share * miss;
        const float quick = miss_squared > limit ? 1 : std::max(share, counted_s / widening_s);
        memory.scatter += (miss_squared > memory.scatter + noise_variance ? quick : share) *
                          (miss_squared - memory.scatter);
      } else {
        // A jump with no cause may be a lie that got past. If it lasts, it is believed in the end.
        memory.scatter += counted_s / believing_s * limit;
      }
    }
    if (memory.watched_s == 0) continue;
    step.variance = memory.variance_min +
                    recent_share * recent_share * std::norm(step.ratio - memory.idle_ratio) +
                    scatter_allowance * memory.scatter +
                    std::min(memory.unseen_s / forgetting_s, 1.0F) * memory.variance_unseen;
  }
}

void UsualSteps::take_over_from(const UsualSteps& other) {
  if (other.last_ == Instant::min()) return;
  last_ = Instant::min();
  adopt(other.learnt(), other.last_);
}

}  // namespace meridian::estimation
