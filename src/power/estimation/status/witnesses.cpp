#include "estimation/status/witnesses.hpp"

#include <algorithm>

#include "estimation/full/weights.hpp"
#include "estimation/limits.hpp"
#include "estimation/status/ties.hpp"
#include "solver/memory.hpp"

namespace meridian::estimation {

// One bus at a time, for one thread.
class Witnesses::Hearing {
 public:
  // A `sharp` one takes the fleet to be good.
  Hearing(const Witnesses& owner, const solver::Problem& problem, const solver::Solution& solution,
          bool sharp)
      : owner_(owner),
        problem_(sharp ? owner.sharp_problem_ : problem),
        views_(sharp ? owner.sharp_views_ : owner.views_),
        solution_(solution),
        sharp_(sharp),
        search_(owner.layout_, owner.speakers_, problem.branch_open, owner.usual_.views,
                owner.usual_.variances) {}

  // One witness serves against everyone that it doesn't rely on, and each of the others needs its own.
  Outcome examine(BusIndex bus) {
    bus_ = bus;
    leaves_room_ = false;
    gather_views();
    Speakers relied_on;
    Outcome outcome = judge(average_without(nobody));
    if (outcome == Outcome::checked) {
      for (const Heard& view : heard_) relied_on.push_back(view.speaker);
    } else if (outcome == Outcome::unchecked) {
      outcome = judge_sums(nobody);
      if (outcome == Outcome::checked && !list_speakers(last_sum_, owner_.speakers_, relied_on))
        return Outcome::unchecked;
    }
    for (const Speaker suspect : relied_on) {
      if (outcome != Outcome::checked) break;
      outcome = judge(average_without(suspect));
      if (outcome == Outcome::unchecked) outcome = judge_sums(suspect);
    }
    return outcome == Outcome::checked && leaves_room_ ? Outcome::unchecked : outcome;
  }

 private:
  struct Heard {
    StationIndex station;
    Speaker speaker;
    float weight;
    std::complex<float> voltage_pu;
  };

  // Each station's best view. Those of different stations are independent, so they can be averaged.
  void gather_views() {
    heard_.clear();
    for (std::int32_t at = owner_.usual_.first_viewer[bus_]; at < owner_.usual_.first_viewer[bus_ + 1];
         ++at) {
      const auto [channel, station] = owner_.usual_.viewers[at];
      const View& view = views_[channel];
      if (!view.exists()) continue;
      const Heard heard{station, owner_.station_speakers_[station], 1 / view.variance, view.voltage_pu};
      const auto same = std::ranges::find(heard_, heard.station, &Heard::station);
      if (same != heard_.end()) {
        if (heard.weight > same->weight) *same = heard;
      } else if (heard_.size() < speakers_max) {
        heard_.push_back(heard);
      }
    }
  }

  [[nodiscard]] View average_without(Speaker suspect) const {
    std::complex<float> sum;
    float total = 0;
    for (const Heard& view : heard_) {
      const float weight = view.weight * static_cast<float>(view.speaker != suspect);
      sum += view.voltage_pu * weight;
      total += weight;
    }
    return total > 0 ? View{sum / total, 1 / total} : View{};
  }

  // The witness is unbiased and the estimate is the best there is, so their difference has the difference of
  // their variances.
  [[nodiscard]] Outcome judge(const View& witness) {
    if (!witness.exists()) return Outcome::unchecked;
    if (sharp_) return judge_sharply(witness);
    constexpr double own_share_min = 0.05;  // Keeps rounding from being tested.
    const double allowed_squared = alarm_score * std::max(witness.variance - solution_.variances[bus_],
                                                          own_share_min * witness.variance);
    const double gap_squared = std::norm(solution_.voltages_pu[bus_] - Complex(witness.voltage_pu));
    if (gap_squared > allowed_squared) return Outcome::contradicted;
    // Among many liars, one that has only just passed is likelier than so much noise.
    constexpr double close_share = 0.25;
    if (owner_.lies_are_widespread_ && gap_squared > close_share * allowed_squared) return Outcome::unchecked;
    return std::sqrt(gap_squared) + std::sqrt(allowed_squared) < checked_shift_max_pu ? Outcome::checked
                                                                                      : Outcome::unchecked;
  }

  // No other test is as sharp as this one. So a wide gap, which a liar may have made, costs the status but
  // doesn't end the hearing before the witness against that liar has spoken.
  [[nodiscard]] Outcome judge_sharply(const View& witness) {
    constexpr double lone_error_pu = 0.015;  // One channel's 1%, and the noise of the rest.
    constexpr double allowed_max_pu = 0.018;
    const double variance = witness.variance - Fleet::variance_share() * solution_.variances[bus_];
    const double allowed_pu = std::sqrt(std::max(alarm_score * variance, square(lone_error_pu)));
    if (allowed_pu > allowed_max_pu) return Outcome::unchecked;
    const double gap_pu = std::sqrt(std::norm(solution_.voltages_pu[bus_] - Complex(witness.voltage_pu)));
    if (gap_pu > allowed_pu) return Outcome::contradicted;
    leaves_room_ = leaves_room_ || gap_pu + allowed_pu >= checked_shift_max_pu;
    return Outcome::checked;
  }

  // Nothing if the sum has a row that is unusable or the suspect's.
  [[nodiscard]] View evaluate(std::span<const Summand> sum, Speaker suspect) const {
    if (sum.empty()) return {};
    Complex voltage;
    double variance = 0;
    for (const auto& [row, factor] : sum) {
      if (owner_.speakers_[row] == unusable || owner_.speakers_[row] == suspect) return {};
      voltage += Complex(factor) * problem_.values_pu[row];
      variance += std::norm(factor) * problem_.variances[row];
    }
    return {std::complex<float>(voltage), static_cast<float>(variance)};
  }

  Outcome judge_sums(Speaker suspect) {
    bool any_whole = false;
    for (std::int32_t index = owner_.usual_.first_sum[bus_]; index < owner_.usual_.first_sum[bus_ + 1];
         ++index) {
      last_sum_ = {owner_.usual_.summands.data() + owner_.usual_.first_summand[index],
                   owner_.usual_.summands.data() + owner_.usual_.first_summand[index + 1]};
      const View witness = evaluate(last_sum_, suspect);
      any_whole = any_whole || witness.exists();
      if (const Outcome outcome = judge(witness); outcome != Outcome::unchecked) return outcome;
    }
    // Searching round so many gaps would take longer than the solve, and failing only withholds the status.
    if (any_whole || owner_.lies_are_widespread_) return Outcome::unchecked;
    last_sum_ = owner_.searches_[bus_].derive(search_, bus_, suspect);
    return judge(evaluate(last_sum_, suspect));
  }

  const Witnesses& owner_;
  const solver::Problem& problem_;
  const Stream<View>& views_;
  const solver::Solution& solution_;
  bool sharp_;
  WitnessSearch search_;
  BusIndex bus_ = 0;
  bool leaves_room_ = false;  // For a move of 0.02 pu, in some sharp test of this bus.
  Few<Heard, speakers_max> heard_;
  std::span<const Summand> last_sum_;
};

Witnesses::Witnesses(const Layout& layout, const UsualWitnesses& usual, const ShownTies& ties,
                     std::span<const std::int32_t> spurs)
    : layout_(layout),
      usual_(usual),
      ties_(ties),
      spurs_(spurs),
      station_speakers_(layout.model->stations.size()),
      speakers_(layout.rows->size_with_weak_rows(), the_model),
      views_(layout.channel_count),
      outcomes_(layout.bus_count),
      searches_(layout.bus_count),
      fleet_(layout),
      sharp_problem_(*layout.rows) {}

void Witnesses::summon(const solver::Problem& problem, const Selection& selection,
                       const std::vector<NodeId>& sole_paths, Team& team) {
  // Flags with these reasons come from this very test or after its head start, and a recomputation must find
  // the same witnesses.
  const auto trusted = [&](RowIndex row) {
    return problem.variances[row] != solver::absent &&
           (selection.standing(row) == Standing::used || selection.reason(row) == Reason::residual ||
            selection.reason(row) == Reason::no_frame);
  };
  const auto station_count = static_cast<StationIndex>(sole_paths.size());
  team.run_ranges(station_count, 400, [&](StationIndex begin, StationIndex end) {
    for (StationIndex station = begin; station < end; ++station) {
      const Speaker speaker = sole_paths[station] != 0 ? station_count + sole_paths[station] : station;
      station_speakers_[station] = speaker;
      const auto [first, last] = layout_.channels_of(station);
      for (ChannelIndex channel = first; channel < last; ++channel) {
        solver::fetch_ahead(&layout_.sights[channel], 1);
        solver::fetch_ahead(&problem.values_pu[channel], 1);
        solver::fetch_ahead(&views_[channel], 1);
        speakers_[channel] = trusted(channel) ? speaker : unusable;
        views_[channel] = trusted(channel) && trusted(layout_.sights[channel].voltage)
                              ? view_from(layout_, problem, channel)
                              : View{};
      }
    }
  });
  for (RowIndex row = layout_.channel_count; row < layout_.rows->size(); ++row)
    speakers_[row] = trusted(row) ? the_model : unusable;
  // A zero injection beside a branch that the readings switched is only as good as those readings. Beside
  // one that the operator did, it is not the row that the usual witnesses were found with.
  const auto silence_ends = [&](BranchIndex branch) {
    for (const BusIndex bus : {layout_.branches[branch].from, layout_.branches[branch].to}) {
      if (const RowIndex row = layout_.rows->zero_injection_row(bus); row >= 0) speakers_[row] = unusable;
    }
  };
  selection.for_each_switched(silence_ends);
  solver::for_each_difference(selection.words().open, layout_.words.open, silence_ends);
  lies_are_widespread_ = selection.are_lies_widespread();
  std::ranges::fill(outcomes_, Outcome::unheard);
}

void Witnesses::grade_fleet(const solver::Problem& problem, const solver::Solution& solution) {
  grade_ = fleet_.grade(problem, solution);
  if (grade_ != Fleet::Grade::ordinary) fleet_.sharpen(problem, sharp_problem_);
}

void Witnesses::list_due(const Flags& wanted) {
  due_.resize(layout_.bus_count);
  int count = 0;
  for (BusIndex bus = 0; bus < layout_.bus_count; ++bus) {
    due_[count] = bus;
    count += wanted[bus] > usual_.hopeless[bus] ? 1 : 0;
  }
  due_.resize(count);
}

void Witnesses::sharpen_views(Team& team) {
  sharp_views_.resize(views_.size());
  team.run_ranges(layout_.channel_count, 4096, [&](ChannelIndex begin, ChannelIndex end) {
    for (ChannelIndex channel = begin; channel < end; ++channel)
      sharp_views_[channel] = views_[channel].exists() ? view_from(layout_, sharp_problem_, channel) : View{};
  });
}

[[gnu::always_inline]] inline void Witnesses::prefetch_for(BusIndex bus,
                                                           const solver::Solution& solution) const {
  solver::prefetch(&solution.voltages_pu[bus]);
  solver::prefetch(&solution.variances[bus]);
  solver::prefetch(usual_.summands.data(), usual_.first_summand[usual_.first_sum[bus]], 8);
  for (std::int32_t at = usual_.first_viewer[bus]; at < usual_.first_viewer[bus + 1]; ++at) {
    solver::prefetch(&views_[usual_.viewers[at].channel]);
  }
}

void Witnesses::examine(const solver::Problem& problem, const solver::Solution& solution,
                        const Selection& selection, Team& team) {
  if (grade_ != Fleet::Grade::ordinary) sharpen_views(team);
  const int due_count = static_cast<int>(due_.size());
  team.run_ranges(due_count, std::clamp(due_count / 64, 8, 256), [&](int begin, int end) {
    const auto buses = std::span(due_).subspan(begin, end - begin);
    // Other cores wrote these, so they are all fetched at once.
    for (const BusIndex bus : buses) prefetch_for(bus, solution);
    Hearing hearing(*this, problem, solution, false);
    Hearing sharp_hearing(*this, problem, solution, true);
    for (const BusIndex bus : buses) {
      Outcome outcome = hearing.examine(bus);
      if (outcome == Outcome::unchecked && grade_ != Fleet::Grade::ordinary) {
        // The test outlasts the status, so that a liar can't escape it by spoiling the grade a little.
        const Outcome sharp = sharp_hearing.examine(bus);
        if (sharp == Outcome::contradicted || grade_ == Fleet::Grade::good) outcome = sharp;
      }
      const bool guessed = outcome == Outcome::checked && !ties_.is_sound(bus) &&
                           tie_of(layout_, spurs_, selection, problem, solution, bus) != Tie::sound;
      outcomes_[bus] = guessed ? Outcome::unchecked : outcome;
    }
  });
}

bool Witnesses::flag_contradicted(Selection& selection) const {
  if (std::ranges::count(outcomes_, Outcome::contradicted) == 0) return false;
  for (BusIndex bus = 0; bus < layout_.bus_count; ++bus) {
    if (outcomes_[bus] != Outcome::contradicted) continue;
    for (const StationIndex station : unsigned_stations_near(layout_, selection, bus)) {
      selection.demote_station(station, Standing::flagged, Reason::residual);
    }
  }
  return true;
}

}  // namespace meridian::estimation
