#include "estimation/commissioning/inquiry.hpp"

#include <deque>
#include <set>

#include "estimation/commissioning/explanations.hpp"
#include "estimation/limits.hpp"

namespace meridian::estimation {
namespace {

WiringFault all_of(const std::vector<Explanation>& explanations) {
  WiringFault suspects{WiringCause::undecided};
  for (const Explanation& one : explanations) {
    WiringFault its{WiringCause::undecided, one.channels};
    if (one.kind == Explanation::Kind::branch) its.branches = {one.index};
    if (one.kind == Explanation::Kind::bus) its.buses = {one.index};
    suspects.add_suspects_of(its);
  }
  return suspects;
}

// First every misfit's suspects are set aside, until the rest fits. Then each set of them is judged alone
// against that rest, so that no verdict stands on a reading or a branch that is itself in doubt.
class Inquiry {
 public:
  explicit Inquiry(Misfit& misfit) : misfit_(misfit), layout_(misfit.layout()), read_pu_(misfit.values_pu) {
    set_misfits_aside(0);
  }

  std::vector<WiringFault> judge() {
    // What is mended or cleared in one round can decide more in the next.
    for (int round = 0; round < 2; ++round) {
      for (WiringFault& suspects : std::exchange(undecided_, {})) aside_.push_back({std::move(suspects), 0});
      for (; !aside_.empty(); aside_.pop_front()) judge(aside_.front());
    }
    std::ranges::move(undecided_, std::back_inserter(decided_));
    return std::move(decided_);
  }

 private:
  struct Aside {
    WiringFault suspects;
    int splits = 0;  // How often it turned out to be several misfits.
  };
  static constexpr int splits_max = 3;

  void set_misfits_aside(int splits) {
    for (auto found = explain_worst_misfit(misfit_); !found.empty(); found = explain_worst_misfit(misfit_))
      misfit_.set_doubted(aside_.emplace_back(Aside{all_of(found), splits}).suspects, true);
  }

  void judge(const Aside& aside) {
    misfit_.set_doubted(aside.suspects, false);
    const std::vector<Explanation> found = explain_worst_misfit(misfit_);
    if (found.empty()) return;
    const WiringFault suspects = all_of(found);
    misfit_.set_doubted(suspects, true);
    if (!explain_worst_misfit(misfit_).empty()) {
      if (aside.splits == splits_max) {
        misfit_.set_doubted(suspects, false);
        return leave_undecided(aside.suspects);
      }
      set_misfits_aside(aside.splits + 1);
      aside_.push_back({suspects, aside.splits + 1});
      return;
    }
    if (withdraw_verdicts_on(suspects) || found.size() > 1 || suspects.channels.empty())
      return leave_undecided(suspects);

    misfit_.set_doubted(suspects, false);
    const std::vector<Complex> before_pu = misfit_.values_pu;
    WiringFault fault = mend(found.front());
    if (fault.cause != WiringCause::undecided && explain_worst_misfit(misfit_).empty())
      return decided_.push_back(std::move(fault));
    misfit_.values_pu = before_pu;
    if (fault.cause == WiringCause::undecided || suspects.channels.size() == 1 || aside.splits == splits_max)
      return leave_undecided(suspects);
    // It was only the nearest that one cause came to several.
    misfit_.set_doubted(suspects, true);
    for (const ChannelIndex channel : suspects.channels)
      aside_.push_back({{WiringCause::undecided, {channel}}, aside.splits + 1});
  }

  // A channel that misfits again once it is mended was mended on bad evidence.
  bool withdraw_verdicts_on(const WiringFault& suspects) {
    return std::erase_if(decided_, [&](const WiringFault& earlier) {
             if (!earlier.shares_a_suspect_with(suspects)) return false;
             for (const ChannelIndex channel : earlier.channels)
               misfit_.values_pu[channel] = read_pu_[channel];
             leave_undecided({WiringCause::undecided, earlier.channels});
             return true;
           }) > 0;
  }

  void leave_undecided(const WiringFault& suspects) {
    misfit_.set_doubted(undecided_.emplace_back(suspects), true);
  }

  // The verdict, and any branch that it names, if one channel's reading may be sound and of another place.
  std::optional<std::pair<WiringCause, BranchIndex>> find_misplacement(const WiringFault& fault,
                                                                       Complex reading) {
    using enum WiringCause;
    const Meter& meter = layout_.meters[fault.channels.front()];
    auto [places, has_vague] = misfit_.find_other_places(fault.channels.front(), reading);
    if (!meter.is_current())
      return places.empty() ? std::nullopt : std::optional(std::pair(bus_or_factor, places.front()));
    const auto has_own_meter = [&](BranchIndex branch) {
      return std::ranges::any_of(layout_.currents_on[branch], [&](ChannelIndex other) {
        return layout_.meters[other].station == meter.station && layout_.meters[other].bus == meter.bus;
      });
    };
    // What flows in by one branch of two flows out by the other. So a reversal looks like the wrong branch,
    // and if both have a meter, its remedy is right either way. At any other bus that holds only for today.
    const bool is_passage =
        layout_.topology.ends_at(meter.bus).size() == 2 && layout_.rows->zero_injection_row(meter.bus) >= 0;
    if (is_passage && fault.cause == reversed_polarity && fault.is_plain_turn())
      std::erase_if(places, has_own_meter);
    if (places.empty())
      return has_vague && fault.has_remedy() ? std::optional(std::pair(branch_or_factor, -1)) : std::nullopt;
    // A wrong ratio looks like the wrong branch too, beside a parallel line.
    const bool is_sure =
        !fault.is_one_mistake() && !has_vague && places.size() == 1 && !has_own_meter(places.front());
    return std::pair(is_sure ? wrong_branch : branch_or_factor, places.front());
  }

  // Mends the readings as it says, or takes its channels out of use.
  WiringFault mend(Explanation explanation) {
    const std::vector<ChannelIndex> channels = explanation.channels;
    const bool is_telling = explanation.gain >= telling_gain_min;
    std::vector<Complex>& values_pu = misfit_.values_pu;
    const auto give_up = [&](WiringCause cause, BranchIndex branch = -1) {
      WiringFault fault{cause, channels, 1, branch};
      misfit_.set_doubted(fault, true);
      return fault;
    };
    if (explanation.kind == Explanation::Kind::exchange) {
      std::swap(values_pu[channels[0]], values_pu[channels[1]]);
      return {WiringCause::exchanged, channels};
    }
    const auto is_noise = [&](ChannelIndex channel) {
      return std::norm(values_pu[channel]) < alarm_score * layout_.meters[channel].variance_fixed;
    };
    if (std::ranges::all_of(channels, is_noise)) return give_up(WiringCause::reads_nothing);

    // A wrong magnitude brought a wrong weight with it, so the fit is repeated on the mended readings.
    const Complex reading = values_pu[channels.front()];
    const auto scale = [&](Complex by) {
      for (const ChannelIndex channel : channels) values_pu[channel] *= by;
    };
    Complex factor = 1;
    for (int pass = 0; pass < 3; ++pass) {
      factor *= explanation.factor;
      scale(explanation.factor);
      misfit_.solve();
      explanation = fit_factor(misfit_, channels);
      if (explanation.channels.empty()) return give_up(WiringCause::undecided);
    }
    WiringFault fault =
        classify_factor(channels, factor * explanation.factor, explanation.sigma * std::abs(factor));
    scale(fault.factor / factor);

    if (channels.size() == 1) {
      if (const auto place = find_misplacement(fault, reading)) return give_up(place->first, place->second);
    }
    if (explanation.sigma > factor_sigma_max) return give_up(WiringCause::undecided);
    if (fault.cause == WiringCause::other_error && std::abs(fault.factor) > leak_factor_min)
      return give_up(WiringCause::reads_nothing);
    // Any current that the model lacks looks like some factor on a CT.
    if (fault.cause == WiringCause::other_error && !(misfit_.has_a_voltage(channels) && is_telling))
      return give_up(WiringCause::undecided);
    return fault;
  }

  Misfit& misfit_;
  const Layout& layout_;
  std::vector<Complex> read_pu_;  // By channel.
  std::deque<Aside> aside_;
  std::vector<WiringFault> decided_, undecided_;
};

// The buses whose voltages have a part in its suspects, and their neighbours.
std::set<BusIndex> buses_near(const Layout& layout, const WiringFault& fault) {
  std::set<BusIndex> own(fault.buses.begin(), fault.buses.end());
  for (const ChannelIndex channel : fault.channels) own.insert(layout.meters[channel].bus);
  for (const BranchIndex branch : fault.branches)
    own.insert({layout.branches[branch].from, layout.branches[branch].to});
  std::set<BusIndex> near = own;
  for (const BusIndex bus : own)
    near.insert(layout.neighbours_of[bus].begin(), layout.neighbours_of[bus].end());
  return near;
}

// The places of the faults within two branches of that one or of those, with its own.
std::set<std::size_t> cluster_of(std::span<const std::set<BusIndex>> near, std::size_t centre) {
  std::set cluster{centre};
  for (int ring = 0; ring < 2; ++ring) {
    std::set<BusIndex> buses;
    for (const std::size_t one : cluster) buses.insert(near[one].begin(), near[one].end());
    for (std::size_t other = 0; other < near.size(); ++other) {
      if (std::ranges::any_of(near[other], [&](BusIndex bus) { return buses.contains(bus); }))
        cluster.insert(other);
    }
  }
  return cluster;
}

// An inquiry takes the worst misfit first. Where two mistakes agree with each other, it may blame the sound
// channels between them, and then needs further causes for all that spoke for those. So a remedy among such
// leftovers is withheld if fewer are left with its channels taken for sound. One for several channels can
// take up more of a misfit, so it must also need fewer causes than that rival does.
void withhold_contested_remedies(Misfit& misfit, std::span<const Complex> read_pu,
                                 std::vector<WiringFault>& faults) {
  constexpr int leftovers_min = 2;
  std::vector<std::set<BusIndex>> near;
  near.reserve(faults.size());
  for (const WiringFault& fault : faults) near.push_back(buses_near(misfit.layout(), fault));
  const std::vector<WiringFault> found = faults;
  for (std::size_t at = 0; at < found.size(); ++at) {
    if (!found[at].has_remedy()) continue;
    const std::set<std::size_t> cluster = cluster_of(near, at);
    const auto leftovers =
        std::ranges::count(cluster, false, [&](std::size_t one) { return found[one].has_remedy(); });
    if (leftovers < leftovers_min) continue;
    const std::tuple kept(misfit.values_pu, misfit.in_use, misfit.doubted_branches, misfit.doubted_buses);
    for (const std::size_t one : cluster) {
      misfit.set_doubted(found[one], false);
      for (const ChannelIndex channel : found[one].channels) misfit.values_pu[channel] = read_pu[channel];
    }
    misfit.presumed_sound = found[at].channels;
    const std::vector<WiringFault> rivals = Inquiry(misfit).judge();
    misfit.presumed_sound.clear();
    const bool is_as_good = std::ranges::count(rivals, false, &WiringFault::has_remedy) < leftovers ||
                            (found[at].channels.size() > 1 && rivals.size() <= cluster.size());
    const bool is_contested = is_as_good && explain_worst_misfit(misfit).empty();
    std::tie(misfit.values_pu, misfit.in_use, misfit.doubted_branches, misfit.doubted_buses) = kept;
    if (!is_contested) continue;
    faults[at] = {WiringCause::undecided, found[at].channels};
    for (const WiringFault& rival : rivals) faults[at].add_suspects_of(rival);
  }
}

// No mistake in the model turns a current by a usual angle, but two side by side can scale one. So a remedy
// that scales is withheld if two other mistakes fit as well, with only its turn applied.
void withhold_ratios_with_rival_pairs(Misfit& misfit, std::vector<WiringFault>& faults) {
  for (WiringFault& fault : faults) {
    if (!fault.has_remedy() || fault.is_plain_turn() || fault.is_of_a_delta()) continue;
    const std::vector<Complex> mended_pu = misfit.values_pu;
    for (const ChannelIndex channel : fault.channels) misfit.values_pu[channel] /= std::abs(fault.factor);
    misfit.solve();
    const std::vector<Explanation> rivals =
        find_rival_pairs(misfit, fit_factor(misfit, fault.channels), buses_near(misfit.layout(), fault));
    misfit.values_pu = mended_pu;
    if (rivals.empty()) continue;
    fault = {WiringCause::undecided, fault.channels};
    fault.add_suspects_of(all_of(rivals));
  }
}

}  // namespace

std::vector<WiringFault> inquire(Misfit& misfit) {
  std::ranges::fill(misfit.doubted_branches, 0);
  std::ranges::fill(misfit.doubted_buses, 0);
  const std::vector<Complex> read_pu = misfit.values_pu;
  std::vector<WiringFault> faults = Inquiry(misfit).judge();
  withhold_contested_remedies(misfit, read_pu, faults);
  withhold_ratios_with_rival_pairs(misfit, faults);
  // Power may really flow that way today, so there is no remedy.
  const std::vector<ChannelIndex> mirrored = misfit.find_mirrored();
  for (const ChannelIndex channel : mirrored) faults.push_back({WiringCause::undecided, {channel}, -1});
  for (const ChannelIndex channel : misfit.find_unlike_the_case()) {
    if (std::ranges::count(mirrored, channel) == 0) faults.push_back({WiringCause::undecided, {channel}, 0});
  }
  return faults;
}

}  // namespace meridian::estimation
