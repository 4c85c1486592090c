#include "estimation/screening/sides.hpp"

#include <algorithm>
#include <atomic>

#include "estimation/gather.hpp"
#include "estimation/limits.hpp"
#include "estimation/screening/fits.hpp"

namespace meridian::estimation {
namespace {

// Honest views agree 2,999 times in 3,000. Between this and alarm_score a pair is neither tied nor parted.
constexpr float agreement_score = 8;
// Views across long, heavily loaded branches agree with anything. This is of their own voltage's variance.
constexpr float sharp_variance_ratio_max = 7;
// Each view is compared with this many others at most, which bounds the work at a hub.
constexpr std::size_t comparisons_per_view = 12;

// A station seldom lies about one bus and not about the next.
constexpr float measured_bonus = 2;
constexpr float suspect_penalty = 4;
// A link that fits worse joins nothing by itself. What lies behind it is judged as a whole.
constexpr float join_min = 1;
// Between undisputed buses, one that fits this well is never the place to cut, and needn't wait its turn.
constexpr float sure_fit = 5;
constexpr float jump_fit = -7;

// For one task.
constexpr int buses_per_batch = 512;
constexpr int branches_per_batch = 512;
constexpr int split_buses_per_batch = 32;

bool is_across_a_ratio(const Layout& layout, ChannelIndex channel) {
  return layout.sights[channel].tap_variance > 0 &&
         !layout.branches[layout.meters[channel].branch].shifts_phase;
}

}  // namespace

int Sides::rank_of(float fit) {
  return std::max(ranks * static_cast<int>(!(fit > join_min)),
                  std::min(std::max(ranks - 1 - static_cast<int>(8 * fit), 0), ranks));
}

Sides::Sides(const Layout& layout, Team& team)
    : layout_(layout),
      team_(team),
      views_(layout.channel_count),
      signed_channels_(layout.channel_count),
      sharp_(layout.channel_count),
      weighing_order_(layout.bus_count),
      claim_of_(layout.channel_count),
      is_split_(layout.bus_count),
      claims_at_(layout.bus_count),
      bus_of_claim_(layout.bus_count) {
  for (const ChannelIndex channel : layout.signed_channels) signed_channels_[channel] = 1;
  std::iota(bus_of_claim_.begin(), bus_of_claim_.end(), 0);
  std::vector<std::vector<ChannelIndex>> across_ratios(layout.bus_count / buses_per_batch + 1);
  for (ChannelIndex channel = 0; channel < layout.channel_count; ++channel) {
    claim_of_[channel] = layout.meters[channel].seen_bus;
    if (is_across_a_ratio(layout, channel))
      across_ratios[claim_of_[channel] / buses_per_batch].push_back(channel);
  }
  across_ratios_ = Lists(across_ratios);
  for (BusIndex bus = 0; bus < layout.bus_count; ++bus) claims_at_[bus] = {bus, bus + 1};
  // In a batch, buses with equally many views come together, so that the loops over those are predicted.
  std::iota(weighing_order_.begin(), weighing_order_.end(), 0);
  std::ranges::stable_sort(weighing_order_, {}, [&](BusIndex bus) {
    return std::pair(bus / buses_per_batch, layout.viewers_of[bus].size());
  });
  for (BranchIndex branch = 0; branch < layout.rows->branch_count(); ++branch) {
    if (branch > 0 && branch % branches_per_batch == 0)
      first_current_.push_back(static_cast<std::int32_t>(currents_.size()));
    for (const ChannelIndex current : layout.currents_on[branch]) {
      currents_.push_back({current, layout.sights[current].voltage, branch});
      if (!layout.branches[branch].is_tap_changer()) continue;
      // That view is too blurred to vouch for anything, but the station may read the far bus itself.
      for (const ChannelIndex far : layout.viewers_of[layout.meters[current].seen_bus]) {
        if (!layout.meters[far].is_current() && layout.meters[far].station == layout.meters[current].station)
          currents_.push_back({far, layout.sights[current].voltage, branch});
      }
    }
  }
  first_current_.push_back(static_cast<std::int32_t>(currents_.size()));
}

template <class Visit>
void Sides::for_each_pair_at(BusIndex bus, const Visit& visit) const {
  const auto viewers = layout_.viewers_of[bus];
  for (std::size_t i = 0; i < viewers.size(); ++i) {
    if (!views_[viewers[i]].exists()) continue;
    for (std::size_t j = i + 1; j < std::min(viewers.size(), i + 1 + comparisons_per_view); ++j) {
      if (views_[viewers[j]].exists() && layout_.own_voltages[viewers[i]] != layout_.own_voltages[viewers[j]])
        visit(viewers[i], viewers[j]);
    }
  }
}

// For a view whose claim exists. A blurred one that agrees with sharper ones doesn't vouch for them.
inline bool Sides::vouches(ChannelIndex channel) const {
  return (sharp_[channel] |
          static_cast<int>(views_[channel].variance <= 2 * claims_[claim_of_[channel]].variance)) != 0;
}

void Sides::weigh_bus(BusIndex bus) {
  const auto viewers = layout_.viewers_of[bus];
  if (viewers.size() == 1) {
    claims_[bus] = views_[viewers.front()];
    signed_claims_[bus] = static_cast<int>(claims_[bus].exists()) & signed_channels_[viewers.front()];
    return;
  }
  std::complex<float> sum;
  float weight = 0;
  float turn_weight = 0;
  for (const ChannelIndex viewer : viewers) {
    const float own = 1 / views_[viewer].variance;
    turn_weight += own * own * std::min(views_[viewer].turn_variance, 1e30F);
    sum += own * views_[viewer].voltage_pu;
    weight += own;
  }
  claims_[bus] = {};
  const View mean =
      weight > 0 ? View{sum / weight, 1 / weight, turn_weight / (weight * weight)} : View{{}, 0};
  std::uint8_t is_signed = 0;
  constexpr float rounding = 1e-12F;
  bool agree = true;
  for (const ChannelIndex viewer : viewers) {
    const View& view = views_[viewer];
    agree &= std::norm(view.voltage_pu - mean.voltage_pu) <=
             agreement_score * (view.variance - mean.variance) + rounding + 1e-5F * mean.variance;
    is_signed |=
        (sharp_[viewer] | static_cast<int>(view.variance <= 2 * mean.variance)) & signed_channels_[viewer];
  }
  signed_claims_[bus] = agree ? is_signed : 0;
  is_split_[bus] = agree ? 0 : 1;
  if (agree && weight > 0) claims_[bus] = mean;
}

// The part of their difference that no move of that tap could make.
float Sides::turn_score(ChannelIndex across_tap, const View& other) const {
  const Sight& sight = layout_.sights[across_tap];
  const View& view = views_[across_tap];
  const std::complex<float> along = layout_.meters[across_tap].end == grid::End::from
                                        ? sight.per_voltage * views_[sight.voltage].voltage_pu
                                        : view.voltage_pu;
  const float aside = ((view.voltage_pu - other.voltage_pu) * std::conj(along)).imag();
  return aside * aside /
         ((std::norm(along) + 1e-30F) * (view.variance - sight.tap_variance + other.turn_variance +
                                         layout_.branches[layout_.places[across_tap]].drop_variance));
}

void Sides::split_turned_buses(std::span<const ChannelIndex> across_ratios) {
  for (const ChannelIndex channel : across_ratios) {
    const BusIndex bus = claim_of_[channel];
    if (!(turn_score(channel, claims_[bus]) > alarm_score)) continue;
    claims_[bus] = {};
    signed_claims_[bus] = 0;
    is_split_[bus] = 1;
  }
}

bool Sides::contradict(ChannelIndex first, ChannelIndex second) const {
  // Two taps may well stand at opposite ends of their ranges, so their sigmas add up.
  View widened = views_[first];
  widened.variance += 2 * std::sqrt(layout_.sights[first].tap_variance * layout_.sights[second].tap_variance);
  return score_between(widened, views_[second]) > alarm_score ||
         (is_across_a_ratio(layout_, first) && turn_score(first, views_[second]) > alarm_score) ||
         (is_across_a_ratio(layout_, second) && turn_score(second, views_[first]) > alarm_score);
}

void Sides::split_claims() {
  for (const BusIndex bus : split_) {
    claims_at_[bus].first = static_cast<Claim>(claims_.size());
    for (const ChannelIndex viewer : layout_.viewers_of[bus]) {
      if (!views_[viewer].exists()) continue;
      claim_of_[viewer] = static_cast<Claim>(claims_.size());
      claims_.push_back(views_[viewer]);
      bus_of_claim_.push_back(bus);
      signed_claims_.push_back(signed_channels_[viewer]);
    }
    claims_at_[bus].last = static_cast<Claim>(claims_.size());
  }
}

const std::vector<ViewPair>& Sides::compare(const solver::Problem& problem) {
  claims_.resize(layout_.bus_count);
  bus_of_claim_.resize(layout_.bus_count);
  signed_claims_.resize(layout_.bus_count);
  const auto forget_splits = [&] {
    for (const BusIndex bus : split_) {
      claims_at_[bus] = {bus, bus + 1};
      for (const ChannelIndex viewer : layout_.viewers_of[bus]) claim_of_[viewer] = bus;
    }
  };
  const auto take_views = [&](ChannelIndex begin, ChannelIndex end) {
    View* const views = views_.data();
    std::uint8_t* const sharp = sharp_.data();
    for (ChannelIndex channel = begin; channel < end; ++channel) {
      solver::fetch_ahead(&layout_.sights[channel], 1);
      solver::fetch_ahead(views + channel, 1);
      const View view = view_from(layout_, problem, channel);
      views[channel] = view;
      sharp[channel] = static_cast<int>(
          view.variance < sharp_variance_ratio_max * problem.variances[layout_.sights[channel].voltage]);
    }
  };
  team_.run(2, [&](int task) {
    task == 0 ? team_.run_ranges(layout_.channel_count, 1024, take_views) : forget_splits();
  });
  team_.run_ranges(layout_.bus_count, buses_per_batch, [&](int begin, int end) {
    prefetch_entries(layout_.viewers_of.between(begin, end), views_);
    const auto across_ratios = across_ratios_[begin / buses_per_batch];
    prefetch_entries(across_ratios, layout_.sights, layout_.meters);
    for (int at = begin; at < end; ++at) weigh_bus(weighing_order_[at]);
    split_turned_buses(across_ratios);
  });
  split_.clear();
  solver::for_each_flag(is_split_, 1, [&](BusIndex bus) { split_.push_back(bus); });
  const auto find_conflicts = [&](int at, std::vector<ViewPair>& found) {
    for_each_pair_at(split_[at], [&](ChannelIndex first, ChannelIndex second) {
      if (contradict(first, second)) found.push_back({first, second});
    });
  };
  team_.run(split_.empty() ? 1 : 2, [&](int task) {
    task == 0
        ? gather(team_, static_cast<int>(split_.size()), split_buses_per_batch, conflicts_, find_conflicts)
        : split_claims();
  });
  return conflicts_;
}

bool Sides::agree_closely(ChannelIndex first, ChannelIndex second) const {
  return is_sharp(first) && is_sharp(second) &&
         score_between(views_[first], views_[second]) < agreement_score;
}

bool Sides::is_confirmed(ChannelIndex channel, bool by_another_station) const {
  const Meter& meter = layout_.meters[channel];
  return std::ranges::any_of(layout_.viewers_of[meter.seen_bus], [&](ChannelIndex viewer) {
    const Meter& other = layout_.meters[viewer];
    return (by_another_station ? other.station != meter.station : other.voltage != meter.voltage) &&
           agree_closely(channel, viewer);
  });
}

void Sides::start_feuds(std::span<const ViewPair> conflicts) {
  feuds_.assign(claims_.size() + 1, {});
  feud_lists_.clear();
  const auto add = [&](Claim claim, Claim rival) {
    Feuds& feuds = feuds_[claim];
    feud_lists_.push_back({rival, feuds.first});
    feuds.first = static_cast<std::int32_t>(feud_lists_.size()) - 1;
    if (feuds.count++ == 0) feuds.last = feuds.first;
  };
  for (const auto [first, second] : conflicts) {
    add(claim_of_[first], claim_of_[second]);
    add(claim_of_[second], claim_of_[first]);
  }
}

void Sides::join_unless_feuding(Claim first, Claim second) {
  first = sets_.find(first);
  second = sets_.find(second);
  if (first == second) return;
  if (feuds_[first].count > feuds_[second].count) std::swap(first, second);
  const Feuds fewer = feuds_[first];
  Feuds both = feuds_[second];
  for (std::int32_t at = fewer.first; at >= 0; at = feud_lists_[at].next) {
    if (sets_.find(feud_lists_[at].rival) == second) return;
  }
  if (fewer.count > 0) {
    feud_lists_[both.last].next = fewer.first;
    both = {both.first, fewer.last, both.count + fewer.count};
  }
  sets_.join(first, second);
  feuds_[sets_.find(first)] = both;
}

void Sides::number_sides() {
  sets_.flatten();
  side_of_claim_.resize(claims_.size() + 1);
  const Claim root = sets_.known_set_of(root_);
  Index count = 1;
  // A set goes by the first of its claims.
  for (Claim claim = 0; claim <= root_; ++claim) {
    const Claim set = sets_.known_set_of(claim);
    side_of_claim_[claim] = claim == root ? trusted : count;
    side_of_claim_[claim] = side_of_claim_[set];
    count += static_cast<int>(set == claim) & static_cast<int>(claim != root);
  }
  count_ = count;
}

void Sides::divide_by_agreement() {
  root_ = static_cast<Claim>(claims_.size());
  sets_ = grid::DisjointSets(claims_.size() + 1);
  for (ChannelIndex channel = 0; channel < layout_.channel_count; ++channel) {
    const Claim claim = claim_of_[channel];
    if (views_[channel].exists() && claims_[claim].exists() &&
        (claim >= layout_.bus_count || is_sharp(channel)))
      sets_.join(claim, claim_of_[layout_.sights[channel].voltage]);
  }
  for (const BusIndex bus : split_) {
    for_each_pair_at(bus, [&](ChannelIndex first, ChannelIndex second) {
      if (agree_closely(first, second)) sets_.join(claim_of_[first], claim_of_[second]);
    });
  }
  number_sides();
}

// Claims that only suspects make are tied to the others after all that fit as well.
void Sides::handicap(std::span<const RowIndex> suspects, const Flags& suspected) {
  doubted_claims_.assign(bus_of_claim_.size(), 0);
  for (const RowIndex row : suspects) {
    if (!layout_.is_channel(row)) continue;
    const Claim claim = claim_of_[row];
    doubted_claims_[claim] =
        static_cast<int>(claim >= layout_.bus_count ||
                         std::ranges::all_of(layout_.viewers_of[claim], [&](ChannelIndex viewer) {
                           return suspected[viewer] != 0 || !views_[viewer].exists();
                         }));
  }
}

// Each claim at one end of a closed branch with each at the other. Few buses have more than one.
void Sides::pair_across(BranchIndex begin, BranchIndex end, const Selection& selection, Batch& batch) const {
  const int number = begin / branches_per_batch;
  const auto currents = std::span(currents_).subspan(first_current_[number],
                                                     first_current_[number + 1] - first_current_[number]);
  solver::fetch_whole(currents);
  solver::prefetch(&usual_->across(begin), 0, end - begin);
  for (const Current& current : currents) solver::prefetch(&views_[current.channel]);
  // These first loops have few branches, so that their cache misses overlap.
  std::array<std::uint8_t, branches_per_batch> measured{}, disputed{};
  std::size_t count = 0;
  for (BranchIndex branch = begin; branch < end; ++branch) {
    const auto [from, to] = layout_.rows->ends_of(branch);
    disputed[branch - begin] = (is_split_[from] | is_split_[to]) & static_cast<int>(selection.closed(branch));
    count += claims_at_[from].size() * claims_at_[to].size();
    solver::prefetch(&claims_[from]);
    solver::prefetch(&claims_[to]);
  }
  Sieve<Current> vouching;  // On the disputed branches.
  Current* vouched = vouching.room_for(currents.size() + 1);
  for (const Current& current : currents) {
    const int does = vouches(current.channel) ? 1 : 0;
    measured[current.branch - begin] |= does;
    *vouched = current;
    vouched += does & disputed[current.branch - begin];
  }
  vouching.keep_up_to(vouched);

  Candidate* next = batch.candidates.room_for(count + 1);
  std::array<Candidate*, branches_per_batch> firsts;
  for (BranchIndex branch = begin; branch < end; ++branch) {
    const auto [from_bus, to_bus] = layout_.rows->ends_of(branch);
    if (disputed[branch - begin] == 0) {
      *next = {from_bus, to_bus, branch, static_cast<float>(measured[branch - begin]) * measured_bonus};
      next += selection.closed(branch) ? 1 : 0;
      continue;
    }
    firsts[branch - begin] = next;
    const Range froms = claims_at_[from_bus];
    const Range tos = claims_at_[to_bus];
    Claim from = froms.first;
    Claim to = tos.first;
    for (const Candidate* const last = next + froms.size() * tos.size(); next != last; ++next) {
      *next = {from, to, branch, 0};
      const bool wraps = ++to == tos.last;
      to = wraps ? tos.first : to;
      from += wraps ? 1 : 0;
    }
  }
  batch.candidates.keep_up_to(next);
  for (const auto& [channel, voltage, branch] : vouching.kept()) {
    const auto [from_bus, to_bus] = layout_.rows->ends_of(branch);
    const Range froms = claims_at_[from_bus];
    const Range tos = claims_at_[to_bus];
    const bool looks_back = froms.has(claim_of_[channel]);
    const Claim from = claim_of_[looks_back ? channel : voltage];
    const Claim to = claim_of_[looks_back ? voltage : channel];
    if (froms.has(from) && tos.has(to))
      firsts[branch - begin][(from - froms.first) * tos.size() + (to - tos.first)].bonus = measured_bonus;
  }
}

void Sides::pair_within(BusIndex bus, Batch& batch) const {
  for_each_pair_at(bus, [&](ChannelIndex first, ChannelIndex second) {
    batch.candidates.offer(
        {claim_of_[second], claim_of_[first], -1, agree_closely(first, second) ? measured_bonus : 0}, true);
  });
}

// Makes links of the candidates whose claims exist.
void Sides::weigh_links(Batch& batch) const {
  constexpr UsualSteps::Step within_a_bus{.ratio = 1};
  const std::span<const Candidate> all = batch.candidates.kept();
  Pair* sure = batch.sure.room_for(all.size() + 1);
  Link* weak = batch.weak.room_for(all.size() + 1);
  Jump* jump = batch.jumps.room_for(all.size() + 1);
  const View* const claims = claims_.data();
  const std::uint8_t* const doubted = doubted_claims_.data();
  const BusIndex bus_count = layout_.bus_count;
  FitBatch fits;
  for (std::size_t begin = 0; begin < all.size(); begin += FitBatch::size) {
    const auto some = all.subspan(begin, std::min(FitBatch::size, all.size() - begin));
    for (std::size_t at = 0; at < some.size(); ++at) {
      const UsualSteps::Step& step = some[at].branch < 0 ? within_a_bus : usual_->across(some[at].branch);
      fits.set(at, claims[some[at].second], carried(claims[some[at].first], step.ratio, step));
    }
    fits.evaluate(some.size());
    for (std::size_t at = 0; at < some.size(); ++at) {
      const auto [first, second, branch, bonus] = some[at];
      const float fit =
          fits.fit(at) + bonus - suspect_penalty * static_cast<float>(doubted[first] ^ doubted[second]);
      const int exists = fits.both_exist(at) ? 1 : 0;
      const int is_sure =
          static_cast<int>(fit >= sure_fit) & static_cast<int>(std::max(first, second) < bus_count);
      *sure = {first, second};
      sure += exists & is_sure;
      *weak = {first, second, fit};
      weak += exists & (1 - is_sure);
      *jump = {branch, first, second, false};
      jump += exists & static_cast<int>(fits.fit(at) < jump_fit) & static_cast<int>(branch >= 0);
    }
  }
  batch.sure.keep_up_to(sure);
  batch.weak.keep_up_to(weak);
  batch.jumps.keep_up_to(jump);
  batch.counts = {};
  Ranked* joining = batch.joining.room_for(batch.weak.kept().size() + 1);
  for (const auto& [first, second, fit] : batch.weak.kept()) {
    const int rank = rank_of(fit);
    *joining = {{first, second}, rank};
    joining += rank < ranks ? 1 : 0;
  }
  batch.joining.keep_up_to(joining);
  for (const Ranked& link : batch.joining.kept()) ++batch.counts[link.rank];
  jump = batch.jumps.kept().data();
  for (const auto [branch, from, to, is_signed] : batch.jumps.kept()) {
    *jump = {branch, from, to, (signed_claims_[from] & signed_claims_[to]) != 0};
    jump += usual_->is_remembered(branch) ? 1 : 0;
  }
  batch.jumps.keep_up_to(jump);
}

// No fit is worse than minus the miss's score.
bool Sides::may_have_jumped(const UsualSteps& usual, const Selection& selection) const {
  std::atomic<bool> found = false;
  team_.run_ranges(
      layout_.rows->branch_count(), 4 * branches_per_batch, [&](BranchIndex begin, BranchIndex end) {
        for (BranchIndex branch = begin; branch < end; ++branch) {
          const UsualSteps::Step& step = usual.across(branch);
          solver::fetch_ahead(&step, 1);
          const auto examine = [&](Claim from, Claim to) {
            const View expected = carried(claims_[from], step.ratio, step);
            if (std::norm(claims_[to].voltage_pu - expected.voltage_pu) >
                    -jump_fit * (claims_[to].turn_variance + expected.turn_variance) &&
                fit_between(claims_[to], expected) < jump_fit && selection.closed(branch) &&
                usual.is_remembered(branch))
              found = true;
          };
          const auto [from_bus, to_bus] = layout_.rows->ends_of(branch);
          examine(from_bus, to_bus);
          if ((is_split_[from_bus] | is_split_[to_bus]) == 0) continue;
          for (Claim from = claims_at_[from_bus].first; from < claims_at_[from_bus].last; ++from) {
            for (Claim to = claims_at_[to_bus].first; to < claims_at_[to_bus].last; ++to) examine(from, to);
          }
        }
      });
  return found;
}

const std::vector<Sides::Jump>& Sides::link(const UsualSteps& usual, const Selection& selection,
                                            bool must_divide) {
  usual_ = &usual;
  jumps_.clear();
  if (!must_divide && !may_have_jumped(usual, selection)) return jumps_;
  const int across = static_cast<int>(first_current_.size()) - 1;
  // Batches across branches come first, and then as many within buses.
  batches_.resize(2 * static_cast<std::size_t>(across));
  team_.run_along(across, [&](int number) {
    for (Batch* batch : {&batches_[number], &batches_[across + number]}) {
      batch->candidates.clear();
      batch->sure.clear();
      batch->weak.clear();
      batch->joining.clear();
      batch->jumps.clear();
    }
    const BranchIndex begin = number * branches_per_batch;
    pair_across(begin, std::min(begin + branches_per_batch, layout_.rows->branch_count()), selection,
                batches_[number]);
    for (std::size_t at = split_.size() * number / across; at < split_.size() * (number + 1) / across; ++at)
      pair_within(split_[at], batches_[across + number]);
    weigh_links(batches_[number]);
    weigh_links(batches_[across + number]);
  });
  for (const Batch& batch : batches_)
    jumps_.insert(jumps_.end(), batch.jumps.kept().begin(), batch.jumps.kept().end());
  return jumps_;
}

// Only the claims at split buses have feuds, so these joins need no care.
void Sides::join_sure_links() {
  sure_links_.clear();
  for (const Batch& batch : batches_) solver::fetch_whole(batch.sure.kept());
  for (const Batch& batch : batches_)
    sure_links_.insert(sure_links_.end(), batch.sure.kept().begin(), batch.sure.kept().end());
  sets_ = grid::DisjointSets(claims_.size() + 1, sure_links_);
}

// A counting sort: the order within a step of an eighth doesn't matter, as long as it is always the same.
void Sides::sort_weak_links() {
  std::array<std::int32_t, ranks + 1> starts{};
  for (const Batch& batch : batches_) {
    for (int rank = 0; rank < ranks; ++rank) starts[rank + 1] += batch.counts[rank];
    solver::fetch_whole(batch.joining.kept());
  }
  std::partial_sum(starts.begin(), starts.end(), starts.begin());
  sorted_links_.resize(starts.back());
  for (const Batch& batch : batches_) {
    for (const auto& [pair, rank] : batch.joining.kept()) sorted_links_[starts[rank]++] = pair;
  }
}

// Most links are within one set by the time of their turn. They are sifted out some at a time, as asking
// about each would be a branch that can't be predicted.
void Sides::join_in_order_of_fit() {
  Claim root = root_;
  for (Claim claim = 0; claim < root_; ++claim) {
    const int is_apart = static_cast<int>(sets_.known_set_of(sets_.known_set_of(claim)) != root);
    if ((signed_claims_[claim] & is_apart) == 0 || !claims_[claim].exists()) continue;
    join_unless_feuding(claim, root_);
    root = sets_.find(root_);
  }
  sets_.flatten();
  constexpr std::size_t some = 64;
  std::array<Pair, some> apart;
  for (std::size_t begin = 0; begin < sorted_links_.size(); begin += some) {
    std::size_t count = 0;
    for (std::size_t at = begin; at < std::min(begin + some, sorted_links_.size()); ++at) {
      apart[count] = {sets_.known_set_of(sets_.known_set_of(sorted_links_[at].first)),
                      sets_.known_set_of(sets_.known_set_of(sorted_links_[at].second))};
      count += apart[count].first != apart[count].second ? 1 : 0;
    }
    for (const auto& [first, second] : std::span(apart).first(count)) join_unless_feuding(first, second);
  }
  sets_.flatten();
}

// From the trusted values to every other bus, by the path that adds the least doubt.
void Sides::carry_expectations(const Selection& selection) {
  const Claim root = sets_.known_set_of(root_);
  expected_.resize(layout_.bus_count);
  known_.resize(layout_.bus_count);
  team_.run_ranges(layout_.bus_count, 2 * buses_per_batch, [&](BusIndex begin, BusIndex end) {
    for (BusIndex bus = begin; bus < end; ++bus) {
      View best;
      for (Claim claim = claims_at_[bus].first; claim < claims_at_[bus].last; ++claim) {
        if (claims_[claim].variance < best.variance && sets_.known_set_of(claim) == root)
          best = claims_[claim];
      }
      expected_[bus] = best;
      known_[bus] = best.exists() ? 1 : 0;
    }
  });
  const auto carry = [&](BranchIndex branch, BusIndex near, BusIndex far, bool forward) {
    return selection.closed(branch) &&
           carry_if_surer(expected_[near], usual_->across(branch), forward, expected_[far]);
  };
  std::vector<BusIndex> queue;
  gather(team_, layout_.bus_count, buses_per_batch, queue, [&](BusIndex bus, std::vector<BusIndex>& found) {
    if (known_[bus] != 0) return;
    bool leads_on = false;
    for (const grid::BranchEnd& end : layout_.topology.ends_at(bus)) {
      leads_on = leads_on || known_[end.far_bus] == 0;
      if (known_[end.far_bus] != 0) carry(end.branch, end.far_bus, bus, end.end == grid::End::to);
    }
    if (leads_on && expected_[bus].exists()) found.push_back(bus);
  });
  Flags is_queued(layout_.bus_count);
  for (const BusIndex bus : queue) {
    is_queued[bus] = 1;
    solver::prefetch(&expected_[bus]);
    solver::prefetch(layout_.topology.ends_at(bus).data());
  }
  // A trusted value is seldom far, so few buses are improved twice, and a plain queue is quicker than a heap.
  for (std::size_t next = 0; next < queue.size(); ++next) {
    const BusIndex bus = queue[next];
    is_queued[bus] = 0;
    for (const grid::BranchEnd& end : layout_.topology.ends_at(bus)) {
      if (known_[end.far_bus] == 0 && carry(end.branch, bus, end.far_bus, end.end == grid::End::from) &&
          std::exchange(is_queued[end.far_bus], 1) == 0)
        queue.push_back(end.far_bus);
    }
  }
}

// What is left may be cut off from the trusted side by no more than absent stations, or liars. Its values'
// errors are much the same, so their mean miss is no surer than the surest of them.
void Sides::join_those_that_fit() {
  struct Mean {
    float sum = 0;
    float weight = 0;
    float variance = std::numeric_limits<float>::infinity();

    void add(float miss, float its_variance) {
      sum += miss / its_variance;
      weight += 1 / its_variance;
      variance = std::min(variance, its_variance);
    }
  };
  std::vector<std::array<Mean, 2>> sums;  // In size, and in angle.
  std::vector<Claim> sets;
  std::vector<std::int32_t> place(claims_.size(), -1);
  const Claim root = sets_.known_set_of(root_);
  strays_.clear();
  for (Claim claim = 0; claim < root_; ++claim) {
    strays_.offer(claim, (static_cast<int>(sets_.known_set_of(claim) != root) &
                          static_cast<int>(claims_[claim].exists())) != 0);
  }
  for (const Claim claim : strays_.kept()) {
    const View& expected = expected_[bus_of_claim_[claim]];
    const Claim set = sets_.known_set_of(claim);
    if (!expected.exists()) continue;
    if (place[set] < 0) {
      place[set] = static_cast<std::int32_t>(sets.size());
      sets.push_back(set);
      sums.emplace_back();
    }
    auto& [size, turn] = sums[place[set]];
    const View& own = claims_[claim];
    const std::complex<float> miss = (own.voltage_pu - expected.voltage_pu) * std::conj(expected.voltage_pu);
    size.add(miss.real(), own.variance + expected.variance);
    turn.add(miss.imag(), own.turn_variance + expected.turn_variance);
  }
  set_misses_.clear();
  for (std::size_t at = 0; at < sets.size(); ++at) {
    const auto& [size, turn] = sums[at];
    const std::complex<float> share(size.sum / size.weight, turn.sum / turn.weight);
    const std::complex<float> without_taps(share.real() * turn.variance / size.variance, share.imag());
    set_misses_.push_back({{share, without_taps, fit_of(share, size.variance, turn.variance)}, sets[at]});
  }
  std::vector<std::pair<float, Claim>> fitting;
  for (const auto& [miss, set] : set_misses_) {
    if (miss.fit > 0) fitting.emplace_back(miss.fit, set);
  }
  std::ranges::stable_sort(fitting, std::greater<>(), [](const auto& entry) { return entry.first; });
  for (const auto& [fit, set] : fitting) join_unless_feuding(set, root_);
}

void Sides::divide_by_fit(std::span<const ViewPair> conflicts, const Selection& selection) {
  root_ = static_cast<Claim>(claims_.size());
  team_.run(3, [&](int task) {
    if (task == 0) join_sure_links();
    if (task == 1) sort_weak_links();
    if (task == 2) start_feuds(conflicts);
  });
  join_in_order_of_fit();
  carry_expectations(selection);
  join_those_that_fit();
  number_sides();
  misses_.assign(count_, {});
  for (const auto& [miss, set] : set_misses_) misses_[side_of_claim_[set]] = miss;
  misses_[trusted] = {};
}

// Other threads wrote most of this, or it has left the cache. Asked for all at once, the misses overlap.
void Sides::prefetch(ChannelIndex channel) const {
  solver::prefetch(&layout_.meters[channel]);
  solver::prefetch(&views_[channel]);
  solver::prefetch(&claim_of_[channel]);
  asm volatile("");
}

void Sides::list_outsiders(std::vector<ChannelIndex>& views) const {
  gather(team_, layout_.channel_count, 2048, views,
         [&](ChannelIndex channel, std::vector<ChannelIndex>& found) {
           if (!is_trusted(channel) && views_[channel].exists()) found.push_back(channel);
         });
  for (const ChannelIndex view : views) prefetch(view);
}

float Sides::fit_of_view(ChannelIndex channel) const {
  const View& expected = expected_[layout_.meters[channel].seen_bus];
  return expected.exists() ? fit_between(views_[channel], expected) : 0;
}

float Sides::fit_of_step(ChannelIndex current) const {
  const Meter& meter = layout_.meters[current];
  const UsualSteps::Step& step = usual_->across(meter.branch);
  const View& from = views_[meter.end == grid::End::from ? meter.voltage : current];
  const View& to = views_[meter.end == grid::End::from ? current : meter.voltage];
  // The voltage's own noise is in both, and cancels. A tap's move is in neither.
  const float noise = views_[current].variance -
                      layout_.sights[current].voltage_gain * views_[meter.voltage].variance -
                      layout_.sights[current].tap_variance;
  return fit_of(std::norm(to.voltage_pu - step.ratio * from.voltage_pu),
                step.variance + std::max(noise, 0.0F));
}

std::vector<float> Sides::border_fits(std::span<const StationIndex> without) const {
  constexpr std::uint8_t inner = 1;
  constexpr std::uint8_t outer = 2;
  Flags kinds_of_sides(count_), kinds(claims_.size());
  std::ranges::transform(without, kinds_of_sides.begin(),
                         [](StationIndex one) { return one < 0 ? 0 : outer; });
  kinds_of_sides[trusted] = inner;
  std::ranges::transform(std::span(side_of_claim_).first(kinds.size()), kinds.begin(),
                         [&](Index side) { return kinds_of_sides[side]; });
  using Border = std::vector<std::pair<Index, float>>;
  const auto examine = [&](const Link& link, Border& found) {
    if ((kinds[link.first] | kinds[link.second]) != (inner | outer)) return;
    const Index side = std::max(side_of_claim_[link.first], side_of_claim_[link.second]);
    const Claim inside = kinds[link.first] == inner ? link.first : link.second;
    const auto is_its_own = [&](ChannelIndex viewer) {
      return claim_of_[viewer] == inside && layout_.owners[viewer] == without[side];
    };
    if (std::ranges::none_of(layout_.viewers_of[bus_of_claim_[inside]], is_its_own))
      found.emplace_back(side, link.fit);
  };
  // A sure link is never on a border.
  Border border;
  gather(team_, static_cast<int>(batches_.size()), 2, border, [&](int number, Border& found) {
    for (const Link& link : batches_[number].weak.kept()) examine(link, found);
  });
  std::vector<float> sums(count_);
  for (const auto& [side, fit] : border) sums[side] += fit;
  return sums;
}

}  // namespace meridian::estimation
