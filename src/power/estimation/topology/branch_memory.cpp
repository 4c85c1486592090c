#include "estimation/topology/branch_memory.hpp"

#include <algorithm>
#include <set>

#include "estimation/state_estimator.hpp"
#include "grid/cell_model.hpp"

namespace meridian::estimation {
namespace {

using grid::BranchIndex;
using Name = BranchMemory::Name;

// No correction is this much older than the newest estimate, unless a clock has stepped.
constexpr Duration branch_disorder_max = 15s;
// For this long after a memory has ended, solvers that haven't heard so may still repeat it.
constexpr Duration echo_max = 1s;
// In the name of a breaker whose word is lost, as when the model no longer has it.
constexpr StationId former_station = grid::station_id_max + 1;

bool is_in_service(const grid::Network& network, BranchMemory::Switched switched, BranchIndex branch) {
  return network.branches[branch].in_service != std::ranges::binary_search(switched, branch);
}

Name name_of_branch(const grid::Network& network, BranchMemory::Switched switched, BranchIndex index) {
  const grid::Branch& branch = network.branches[index];
  return {network.buses[branch.from].number, network.buses[branch.to].number, branch.circuit,
          is_in_service(network, switched, index)};
}

bool joins_buses_of(const Name& name, const grid::Network& network, BranchIndex index) {
  if (index >= std::ssize(network.branches)) return false;
  const grid::Branch& branch = network.branches[index];
  return std::minmax(network.buses[branch.from].number, network.buses[branch.to].number) ==
         std::minmax(name.from, name.to);
}

grid::End opposite_of(grid::End end) { return end == grid::End::from ? grid::End::to : grid::End::from; }

// -1 if there is none.
grid::BreakerIndex any_breaker_at(const grid::Model& model, BranchIndex branch, grid::End end) {
  const auto found = std::ranges::find_if(model.breakers, [&](const grid::Breaker& breaker) {
    return breaker.branch == branch && breaker.end == end;
  });
  return found == model.breakers.end() ? -1 : static_cast<grid::BreakerIndex>(found - model.breakers.begin());
}

// Where this model has the marks' bit or current. -1 if nowhere.
BranchIndex branch_of_signal(const grid::Model& model, const BranchMemory::Marks& marks) {
  const grid::StationIndex station = marks.signal.empty() ? -1 : model.find_station(marks.station);
  if (station < 0) return -1;
  for (const grid::BreakerIndex breaker : model.breakers_of(station)) {
    if (model.breakers[breaker].bit_name == marks.signal) return model.breakers[breaker].branch;
  }
  const grid::Station& its = model.stations[station];
  const auto channels = std::span(model.channels).subspan(its.first_channel, its.channel_count);
  const auto meter = std::ranges::find(channels, marks.signal, &grid::Channel::name);
  return meter == channels.end() ? -1 : meter->branch;
}

}  // namespace

// What one estimate says. Its findings may come from outside, so one that is out of range is passed over.
class BranchMemory::Report {
 public:
  Report(const grid::Model& model, std::span<const Finding> findings) : model_(model) {
    std::vector<BranchIndex> with_bits;
    for (const Finding& finding : findings) {
      const auto within = [&](const auto& table) {
        return static_cast<std::size_t>(finding.index) < table.size();
      };
      const bool unheard = is_about_delivery(finding) || finding.reason == Reason::copies_differ;
      if (finding.subject == Subject::station && unheard) unheard_stations_.push_back(finding.index);
      if (finding.subject == Subject::channel && unheard) unheard_channels_.push_back(finding.index);
      if (finding.subject == Subject::breaker && within(model.breakers) &&
          finding.reason != Reason::channel_not_in_frame) {
        with_bits.push_back(model.breakers[finding.index].branch);
        if (finding.reason != Reason::no_frame) breakers.insert(finding.index);
      }
      if (finding.subject == Subject::branch && within(model.network.branches) &&
          finding.reason != Reason::model_mismatch) {
        branches.insert(finding.index);
        if (finding.reason == Reason::branch_open) opened.insert(finding.index);
        if (finding.verdict == Verdict::excluded) unwatched.insert(finding.index);
      }
    }
    // The bit that accounts for a branch's state will also say when that is over.
    for (const BranchIndex branch : with_bits) branches.erase(branch);
    std::ranges::sort(unheard_stations_);
    std::ranges::sort(unheard_channels_);
  }

  [[nodiscard]] bool heard_station(grid::StationIndex station) const {
    return !std::ranges::binary_search(unheard_stations_, station);
  }
  [[nodiscard]] bool heard_channel(grid::ChannelIndex channel) const {
    return heard_station(model_.channels[channel].station) &&
           !std::ranges::binary_search(unheard_channels_, channel);
  }
  [[nodiscard]] bool heard_as_modelled(grid::BreakerIndex breaker) const {
    return breaker >= 0 && heard_station(model_.breakers[breaker].station) && !breakers.contains(breaker);
  }

  // Those that it takes otherwise than the model has them.
  std::set<grid::BreakerIndex> breakers;
  std::set<BranchIndex> branches, opened;
  std::set<BranchIndex> unwatched;  // Remembered, and what showed them is no longer in the model.

 private:
  const grid::Model& model_;
  std::vector<std::int32_t> unheard_stations_, unheard_channels_;
};

// Itself too.
std::vector<BranchIndex> BranchMemory::parallel_to(const grid::Network& network, BranchIndex branch) const {
  const auto buses_of = [&](BranchIndex index) {
    return std::minmax(network.branches[index].from, network.branches[index].to);
  };
  std::vector<BranchIndex> circuits;
  for (BranchIndex other = first_branch_[buses_of(branch).first]; other >= 0; other = next_branch_[other]) {
    if (buses_of(other) == buses_of(branch)) circuits.push_back(other);
  }
  return circuits;
}

void BranchMemory::place_at(const grid::Model& model, const Name& name, BranchIndex branch,
                            Entry& entry) const {
  const auto impedance_of = [&](BranchIndex index) { return model.network.branches[index].impedance_pu; };
  entry.branch = branch;
  Marks& marks = entry.marks.emplace(Marks{});
  for (const BranchIndex other : parallel_to(model.network, branch)) {
    if (other != branch) marks.others_pu.push_back(impedance_of(other));
  }
  if (std::ranges::count(marks.others_pu, impedance_of(branch)) == 0)
    marks.impedance_pu = impedance_of(branch);
  if (const grid::ChannelIndex meter = first_meter_[branch]; meter >= 0) {
    marks.station = model.stations[model.channels[meter].station].id;
    marks.signal = model.channels[meter].name;
  }
  for (const grid::BreakerIndex breaker : model.breakers_of(model.find_station(name.station))) {
    if (model.breakers[breaker].branch != branch) continue;
    marks.station = name.station;
    marks.signal = model.breakers[breaker].bit_name;
  }
}

// False if this model has none such.
bool BranchMemory::find_branch(const grid::Model& model, const Name& name, Entry& entry) const {
  const grid::Network& network = model.network;
  BranchIndex any = entry.branch;
  if (!joins_buses_of(name, network, any)) {
    any = 0;
    while (any < std::ssize(network.branches) && !joins_buses_of(name, network, any)) ++any;
    if (any == std::ssize(network.branches)) return false;
  }
  const std::vector<BranchIndex> circuits = parallel_to(network, any);
  const auto is_alike = [&](BranchIndex index) {
    return entry.marks && network.branches[index].impedance_pu == entry.marks->impedance_pu;
  };
  const auto is_another = [&](BranchIndex index) {
    return std::ranges::count(entry.marks->others_pu, network.branches[index].impedance_pu) > 0;
  };
  const auto is_named = [&](BranchIndex index) { return network.branches[index].circuit == name.circuit; };
  auto found = std::ranges::find_if(circuits, is_alike);
  if (std::ranges::count_if(circuits, is_alike) != 1)
    found = std::ranges::find(circuits, entry.marks ? branch_of_signal(model, *entry.marks) : -1);
  if (found == circuits.end()) {
    // Of equal circuits, only a bit or current that is now elsewhere tells which has left.
    const bool is_dropped =
        entry.marks && (entry.marks->impedance_pu || branch_of_signal(model, *entry.marks) >= 0) &&
        circuits.size() <= entry.marks->others_pu.size() && std::ranges::all_of(circuits, is_another);
    if (!is_dropped) found = std::ranges::find_if(circuits, is_named);
  }
  if (found != circuits.end()) place_at(model, name, *found, entry);
  return found != circuits.end();
}

BranchMemory::Place BranchMemory::find(const grid::Model& model, const Name& name, Entry& entry) const {
  const grid::Network& network = model.network;
  // A line that has a new bus in it, or a bus of another number, still has its bit or current.
  const bool has_moved = !find_branch(model, name, entry);
  const BranchIndex branch = !has_moved    ? entry.branch
                             : entry.marks ? branch_of_signal(model, *entry.marks)
                                           : -1;
  if (branch < 0) return {};
  const bool is_turned = network.buses[network.branches[branch].from].number != name.from;
  Place place{branch, is_turned ? opposite_of(name.end) : name.end};
  for (const grid::BreakerIndex breaker : model.breakers_of(model.find_station(name.station))) {
    const grid::Breaker& one = model.breakers[breaker];
    if (one.branch == branch && (has_moved || one.end == place.end)) return {branch, one.end, breaker};
  }
  return first_meter_[place.branch] < 0 && watched_elsewhere_[place.branch] ? Place{} : place;
}

void BranchMemory::list_meters(const grid::Model& model) {
  if (std::exchange(listed_, model.hash) == model.hash && !first_meter_.empty()) return;
  first_meter_.assign(model.network.branches.size(), -1);
  next_meter_.resize(model.channels.size());
  for (grid::ChannelIndex channel = 0; channel < std::ssize(model.channels); ++channel) {
    if (const BranchIndex branch = model.channels[channel].branch; branch >= 0)
      next_meter_[channel] = std::exchange(first_meter_[branch], channel);
  }
  first_branch_.assign(model.network.buses.size(), -1);
  next_branch_.clear();
  for (BranchIndex index = 0; const grid::Branch& branch : model.network.branches)
    next_branch_.push_back(std::exchange(first_branch_[std::min(branch.from, branch.to)], index++));
  watched_elsewhere_.assign(model.network.branches.size(), false);
  if (!model.part) return;
  const auto count_watchers = [](const grid::Model& of) {
    std::vector<int> counts(of.network.branches.size());
    for (const grid::Channel& channel : of.channels) {
      if (channel.branch >= 0) ++counts[channel.branch];
    }
    for (const grid::Breaker& breaker : of.breakers) ++counts[breaker.branch];
    return counts;
  };
  const std::vector<int> own = count_watchers(model), all = count_watchers(*model.part->whole);
  for (std::size_t branch = 0; branch < own.size(); ++branch)
    watched_elsewhere_[branch] = own[branch] < all[model.part->branches[branch]];
}

// What wasn't heard is only another solver's memory.
BranchMemory::Entry& BranchMemory::note(const grid::Model& model, const Name& name, BranchIndex branch,
                                        Instant time, bool heard) {
  Entry& entry = entries_.try_emplace(name, Entry{time, time, Instant::max()}).first->second;
  place_at(model, name, branch, entry);
  entry.since = std::min(entry.since, time);
  entry.was_heard |= heard;
  if (!heard && time - echo_max < entry.until) return entry;
  entry.last_seen = std::max(entry.last_seen, time);
  if (time < entry.until) return entry;
  entry.until = Instant::max();
  entry.has_left = entry.was_open = false;
  return entry;
}

// An estimate doesn't say which end it was, but one that has a breaker would have been named by that.
void BranchMemory::note_unwatched(const grid::Model& model, BranchIndex branch, Instant time,
                                  Switched switched) {
  Name name = name_of_branch(model.network, switched, branch);
  const bool has_from = any_breaker_at(model, branch, grid::End::from) >= 0;
  if (has_from != (any_breaker_at(model, branch, grid::End::to) >= 0)) {
    name.station = former_station;
    name.end = has_from ? grid::End::to : grid::End::from;
  }
  note(model, name, branch, time, false);
}

bool BranchMemory::is_metered_in(const Report& report, BranchIndex branch) const {
  grid::ChannelIndex meter = first_meter_[branch];
  while (meter >= 0 && !report.heard_channel(meter)) meter = next_meter_[meter];
  return meter >= 0;
}

void BranchMemory::learn(const grid::Model& model, Instant time, std::span<const Finding> findings,
                         Switched switched) {
  const auto may_tell = [](const Finding& finding) {
    return finding.subject == Subject::breaker || finding.subject == Subject::branch;
  };
  if (entries_.empty() && std::ranges::none_of(findings, may_tell)) return;
  list_meters(model);
  const Report report(model, findings);

  std::erase_if(entries_, [&](const auto& entry) { return entry.second.until < time - branch_disorder_max; });
  std::vector<std::pair<Name, Entry>> renamed;
  for (auto& [name, entry] : entries_) {
    if (entry.last_seen > time + branch_disorder_max) entry.since = entry.last_seen = Instant::min();
    if (time <= entry.last_seen || time >= entry.until) continue;
    const Place place = find(model, name, entry);
    const auto is_over = [&] {
      // It may have been handed over for a cut that is about to come.
      if (place.branch < 0) return time - branch_disorder_max > entry.last_seen;
      if (is_in_service(model.network, switched, place.branch) != name.in_service) return true;
      if (place.breaker >= 0) return report.heard_as_modelled(place.breaker);
      if (is_metered_in(report, place.branch) && !report.branches.contains(place.branch)) return true;
      const auto is_heard_at = [&](grid::End end) {
        return report.heard_as_modelled(any_breaker_at(model, place.branch, end));
      };
      if (name.station != 0) return is_heard_at(place.end);
      return first_meter_[place.branch] < 0 && (is_heard_at(grid::End::from) || is_heard_at(grid::End::to));
    };
    if (is_over()) {
      entry.until = time;
      entry.has_left = place.branch < 0;
    } else if (place.branch >= 0 && joins_buses_of(name, model.network, place.branch) &&
               model.network.branches[place.branch].circuit != name.circuit) {
      renamed.emplace_back(name, entry).first.circuit = model.network.branches[place.branch].circuit;
      entry.until = time;
    }
  }
  for (auto& [name, entry] : renamed) entries_.insert_or_assign(std::move(name), entry);
  for (const grid::BreakerIndex index : report.breakers) {
    const grid::Breaker& breaker = model.breakers[index];
    Name name = name_of_branch(model.network, switched, breaker.branch);
    name.station = model.stations[breaker.station].id;
    name.end = breaker.end;
    note(model, name, breaker.branch, time, report.heard_station(breaker.station));
  }
  for (const BranchIndex branch : report.branches) {
    if (first_meter_[branch] >= 0)
      note(model, name_of_branch(model.network, switched, branch), branch, time,
           is_metered_in(report, branch))
          .was_open |= report.opened.contains(branch);
  }
  for (const BranchIndex branch : report.unwatched) note_unwatched(model, branch, time, switched);
}

void BranchMemory::doubt_unheard(const grid::Model& model, Instant time, std::span<const Finding> findings,
                                 Switched switched) {
  list_meters(model);
  const Report report(model, findings);
  for (const grid::Breaker& breaker : model.breakers) {
    if (report.heard_station(breaker.station)) continue;
    Name name = name_of_branch(model.network, switched, breaker.branch);
    name.station = former_station;
    name.end = breaker.end;
    note(model, name, breaker.branch, time, false);
  }
  for (BranchIndex branch = 0; branch < std::ssize(first_meter_); ++branch) {
    if (first_meter_[branch] >= 0 && !is_metered_in(report, branch))
      note(model, name_of_branch(model.network, switched, branch), branch, time, false);
  }
}

Remembered BranchMemory::recall(const grid::Model& model, Instant time, Switched switched) {
  Remembered remembered;
  if (!entries_.empty()) list_meters(model);
  for (auto& [name, entry] : entries_) {
    const bool still_to_come = time < entry.since && entry.since < time + branch_disorder_max;
    if (still_to_come || time > entry.until) continue;
    const Place place = find(model, name, entry);
    if (place.branch < 0 || is_in_service(model.network, switched, place.branch) != name.in_service) continue;
    place.breaker >= 0 ? remembered.breakers.push_back(place.breaker)
                       : remembered.branches.push_back(place.branch);
    if (entry.was_open) remembered.opened.push_back(place.branch);
  }
  for (auto* indices : {&remembered.breakers, &remembered.branches, &remembered.opened}) {
    std::ranges::sort(*indices);
    indices->erase(std::ranges::unique(*indices).begin(), indices->end());
  }
  return remembered;
}

std::vector<Name> BranchMemory::standing() const {
  std::vector<Name> names;
  for (const auto& [name, entry] : entries_) {
    if (entry.until == Instant::max()) names.emplace_back(name).marks = entry.marks;
  }
  return names;
}

void BranchMemory::restore(std::span<const Name> names, Instant time) {
  for (const Name& name : names) {
    const auto [place, is_new] = entries_.try_emplace(name, Entry{.last_seen = time});
    Entry& entry = place->second;
    if (std::exchange(entry.has_left, false)) {
      entry.until = Instant::max();
      entry.last_seen = std::max(entry.last_seen, time);
    }
    // One that came without marks, and hasn't been heard since, was placed by its number alone.
    if (name.marks && (is_new || !entry.was_heard)) entry.marks = name.marks;
  }
}

}  // namespace meridian::estimation
