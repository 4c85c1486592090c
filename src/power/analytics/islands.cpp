#include "analytics/islands.hpp"

#include <fmt/format.h>

#include <map>
#include <ranges>

#include "analytics/wiring.hpp"

namespace meridian::analytics {
namespace {

constexpr Slot drift_ticks = History::whole_ticks_max - 1;
constexpr double slipping_rad = to_radians(70);   // No branch in service has its ends so far apart.
constexpr double drift_gap_rad = to_radians(90);  // Nor do buses swing so far with none in between.
constexpr std::size_t border_named_max = 12;
constexpr float live_pu = 0.5F;
constexpr Duration island_lasts_least = 120ms;
constexpr std::size_t steady_ticks = 9;
constexpr Duration rejoined_after = 10s;  // An island's frequency may pass through the grid's.
constexpr Duration parted_within = 1s;
constexpr Duration onset_within = 500ms;  // A wider range is told.

struct Part {
  std::vector<BusIndex> buses, live;
  bool has_generator = false;
};

struct Island {
  Event event;
  std::vector<std::string> border;  // The branches around it that are seen open.
  bool is_slipping = false;         // Against the rest of its grid.
};

// The grid's parts at the newest tick.
class Partition {
 public:
  explicit Partition(const History& history)
      : history_(history),
        equipment_(history.equipment()),
        now_(history.newest()),
        wiring_(history),
        drift_rad_(equipment_.bus_count()) {
    const Ticks ticks = history.aged(drift_ticks);
    for (std::size_t at = 1; at < ticks.size(); ++at) {
      // Over a longer gap, some buses of one grid could have turned just under half a turn, and others just
      // over.
      if (!history.can_follow(ticks[at - 1], ticks[at])) continue;
      const Column &vm_pu = ticks[at].vm_pu, &angles_rad = ticks[at].angle_rad,
                   &last_rad = ticks[at - 1].angle_rad;
      for (std::size_t bus = 0; bus < drift_rad_.size(); ++bus) {
        const float step = wrapped(angles_rad[bus] - last_rad[bus]);
        drift_rad_[bus] += vm_pu[bus] > live_pu ? step : NAN;
      }
    }
  }

  [[nodiscard]] std::vector<Island> islands() const {
    const std::vector<std::int32_t> flocks = flocks_by_drift();
    bool is_any_cut = !now_.moved_ends.empty();
    const std::vector<std::int32_t> labels = wiring_.parts(
        [&](BranchIndex index) {
          const bool is_cut = (now_.state_of(index) & ~branch_flag::closed) != 0 || has_parted(index, flocks);
          is_any_cut |= is_cut && equipment_.network.branches[index].in_service;
          return !is_cut;
        },
        [](Wiring::Tie tie) { return tie == Wiring::Tie::together; });
    if (!is_any_cut) return {};
    std::vector<Part> parts(std::ranges::max(labels) + 1);
    for (Wiring::Node node = 0; node < wiring_.node_count(); ++node) {
      Part& part = parts[labels[node]];
      part.has_generator |= equipment_.has_generator[wiring_.bus_of(node)];
      if (node >= equipment_.bus_count()) continue;
      part.buses.push_back(node);
      if (is_live(node)) part.live.push_back(node);
    }
    std::erase_if(parts, [](const Part& part) { return part.buses.empty(); });
    std::ranges::stable_sort(parts, std::greater(), [](const Part& part) { return part.buses.size(); });
    std::map<std::int32_t, const Part*> mainlands;
    std::vector<Island> islands;
    for (const Part& part : parts) {
      const auto [mainland, is_first] = mainlands.try_emplace(equipment_.grids[part.buses.front()], &part);
      if (is_first || part.live.size() < 2 || !part.has_generator) continue;
      if (std::optional<Island> island = judge(part, *mainland->second, labels, flocks))
        islands.push_back(std::move(*island));
    }
    return islands;
  }

 private:
  [[nodiscard]] bool is_live(BusIndex bus) const { return history_.latest_at(bus).vm_pu[bus] > live_pu; }

  [[nodiscard]] bool is_slipping(BranchIndex index) const {
    const grid::Branch& branch = equipment_.network.branches[index];
    if (!now_.has(index, branch_flag::unread)) return false;
    const auto [from, to] = wiring_.ends_of(index);
    const auto [from_pu, to_pu] = wiring_.voltages_pu(from, to);
    if (!(std::norm(from_pu) > live_pu * live_pu && std::norm(to_pu) > live_pu * live_pu)) return false;
    const float apart = std::arg(from_pu * std::conj(to_pu)) - static_cast<float>(branch.shift_rad);
    return std::abs(wrapped(apart)) > slipping_rad;
  }

  // Sections have no flocks.
  [[nodiscard]] bool has_parted(BranchIndex index, const std::vector<std::int32_t>& flocks) const {
    const auto [from, to] = wiring_.ends_of(index);
    return is_slipping(index) || (std::max(from, to) < equipment_.bus_count() && flocks[from] != flocks[to]);
  }

  // By bus: a number that those share whose angles have turned together. It finds an island whose border no
  // station sees. A bus whose drift isn't known goes with the nearest one's.
  [[nodiscard]] std::vector<std::int32_t> flocks_by_drift() const {
    std::vector<std::int32_t> flocks(drift_rad_.size(), -1);
    std::vector<BusIndex> known;
    float least = INFINITY, most = -INFINITY;
    for (BusIndex bus = 0; bus < std::ssize(drift_rad_); ++bus) {
      if (std::isnan(drift_rad_[bus])) continue;
      known.push_back(bus);
      least = std::min(least, drift_rad_[bus]);
      most = std::max(most, drift_rad_[bus]);
    }
    if (most - least < drift_gap_rad) return flocks;
    std::ranges::stable_sort(known, {}, [&](BusIndex bus) { return drift_rad_[bus]; });
    flocks[known.front()] = 0;
    for (std::size_t at = 1; at < known.size(); ++at)
      flocks[known[at]] =
          flocks[known[at - 1]] + (drift_rad_[known[at]] - drift_rad_[known[at - 1]] > drift_gap_rad ? 1 : 0);
    for (std::size_t next = 0; next < known.size(); ++next) {
      for (const grid::BranchEnd& end : equipment_.topology.ends_at(known[next])) {
        if (flocks[end.far_bus] >= 0 || now_.state_of(end.branch) == branch_flag::open ||
            is_slipping(end.branch))
          continue;
        flocks[end.far_bus] = flocks[known[next]];
        known.push_back(end.far_bus);
      }
    }
    return flocks;
  }

  [[nodiscard]] double frequency_of(const Part& part) const {
    const double nominal_hz = equipment_.network.nominal_hz;
    Series offsets_hz;
    for (std::size_t at = 0; at < part.live.size(); at += 1 + part.live.size() / 100)
      offsets_hz.push_back(static_cast<float>(
          frequency_hz(history_, history_.aged(history_.widened(3)), part.live[at]) - nominal_hz));
    return nominal_hz + median(offsets_hz);
  }

  [[nodiscard]] float anchored_drift_of(const Part& part) const {
    Series drifts;
    for (const BusIndex bus : part.live) {
      if (std::ranges::all_of(history_.aged(drift_ticks),
                              [&](const Tick& tick) { return std::isfinite(tick.bound_pu[bus]); }))
        drifts.push_back(drift_rad_[bus]);
    }
    return median(drifts);
  }

  // Since when all these branches have been seen open, or now if that wasn't seen to begin. It looks no
  // further back than an earlier island must have been gone, so that the two never get one id.
  [[nodiscard]] Instant open_since(const std::vector<BranchIndex>& branches) const {
    const Ticks ticks = history_.aged(rejoined_after * tick_rate.per_second / 1s);
    const auto last_joined = std::find_if(ticks.rbegin(), ticks.rend(), [&](const Tick& tick) {
      return !std::ranges::all_of(branches,
                                  [&](BranchIndex one) { return tick.has(one, branch_flag::open); });
    });
    return last_joined == ticks.rend() || last_joined == ticks.rbegin() ? now_.first
                                                                        : last_joined.base()->first;
  }

  // The last time at which the part is known to have been joined: a current was read on a closed branch of
  // its border. With no meter there, it had kept its angle against the mainland for two seconds. With no sign
  // of either, it is 1970.
  [[nodiscard]] Instant last_joined(const Part& part, const Part& mainland,
                                    const std::vector<BranchIndex>& border, double slip_hz) const {
    const Ticks ticks = history_.aged(History::ticks_max);
    for (const Tick& tick : ticks | std::views::reverse) {
      if (std::ranges::any_of(border, [&](BranchIndex one) {
            return tick.state_of(one) == branch_flag::closed && !tick.has(one, branch_flag::unread);
          }))
        return tick.first;
    }
    const std::ptrdiff_t span = std::lround(2 * history_.ticks_per_second());
    for (std::ptrdiff_t at = std::ssize(ticks) - 1; !mainland.live.empty() && at >= span; --at) {
      const auto apart_in = [&](const Tick& tick) {
        return tick.angle_rad[part.live.front()] - tick.angle_rad[mainland.live.front()];
      };
      if (std::ranges::all_of(ticks.subspan(at - span, span), [&](const Tick& tick) {
            return std::abs(wrapped(apart_in(tick) - apart_in(ticks[at]))) < std::min(slip_hz, 0.1);
          }))
        return ticks[at - span].first;
    }
    return Instant{};
  }

  // Doubted branches alone don't make an island: they must all be open, or it must have its own frequency.
  [[nodiscard]] std::optional<Island> judge(const Part& part, const Part& mainland,
                                            const std::vector<std::int32_t>& labels,
                                            const std::vector<std::int32_t>& flocks) const {
    bool are_all_open = true, are_all_signed = true, is_any_parted = false, has_coupler = false;
    Instant began = now_.first;
    std::vector<std::string> border;
    std::vector<BranchIndex> crossing, opened;
    const auto crosses = [&, own = labels[part.buses.front()]](Wiring::Node one, Wiring::Node other) {
      return (labels[one] == own) != (labels[other] == own);
    };
    for (BranchIndex index = 0; index < equipment_.branch_count(); ++index) {
      const auto [from, to] = wiring_.ends_of(index);
      if (!crosses(from, to) || !equipment_.network.branches[index].in_service) continue;
      crossing.push_back(index);
      const bool is_open = now_.state_of(index) == branch_flag::open;
      are_all_open &= is_open;
      if (is_open) border.push_back(equipment_.name_of(index));
      if (is_open) opened.push_back(index);
      are_all_signed &= now_.has(index, branch_flag::signed_open);
      is_any_parted |= is_open || has_parted(index, flocks);
      const Ticks ticks = history_.aged(drift_ticks);
      const auto closed = std::find_if(ticks.rbegin(), ticks.rend(), [&](const Tick& tick) {
        return tick.state_of(index) == branch_flag::closed;
      });
      if (closed != ticks.rend() && closed != ticks.rbegin()) began = std::min(began, closed.base()->first);
    }
    // A coupler counts as open once the voltages at its two sides differ.
    std::vector<std::pair<Wiring::Node, Wiring::Node>> couplers = equipment_.couplers;
    for (Wiring::Node section = equipment_.bus_count(); section < wiring_.node_count(); ++section)
      couplers.emplace_back(wiring_.bus_of(section), section);
    for (const auto& [one, other] : couplers) {
      if (!crosses(one, other)) continue;
      const bool is_open = wiring_.tie_between(one, other) == Wiring::Tie::apart,
                 has_split = other >= equipment_.bus_count();
      are_all_open &= is_open;
      are_all_signed &= !has_split;
      has_coupler = true;
      is_any_parted |= has_split && (is_open || flocks[part.live.front()] != flocks[mainland.buses.front()]);
    }
    const double hz = frequency_of(part);
    const double slip_hz = std::abs(hz - frequency_of(mainland));
    if (std::isnan(hz) || !(are_all_open || (is_any_parted && slip_hz > 0.05))) return std::nullopt;
    // Its buses may have had no values for a while after it was cut off.
    if (are_all_open && !has_coupler) began = std::min(began, open_since(opened));
    const bool is_confirmed = (are_all_open && are_all_signed && slip_hz > 0.02) ||
                              std::abs(anchored_drift_of(part) - anchored_drift_of(mainland)) > drift_gap_rad;
    const Instant earliest = last_joined(part, mainland, crossing, slip_hz);
    return Island{{.kind = Kind::island,
                   .began = began,
                   .severity = Severity::alarm,
                   .evidence = weigh_evidence(is_confirmed, equipment_, history_.aged(2), part.live),
                   .bus = equipment_.number_of(equipment_.host_of(std::ranges::max(
                       part.buses, {}, [&](BusIndex bus) { return equipment_.capacity_pu[bus]; }))),
                   .hz = hz,
                   .buses = equipment_.numbers_of(part.buses),
                   .caveats = {.began_earliest =
                                   began - earliest > onset_within ? std::optional(earliest) : std::nullopt}},
                  std::move(border),
                  slip_hz > 0.02};
  }

  const History& history_;
  const Equipment& equipment_;
  const Tick& now_;
  Wiring wiring_;
  Column drift_rad_;  // How far each bus's angle has turned of late.
};

// An island shows only against the rest of its grid.
bool is_in_the_dark(const History& history, const std::vector<BusNumber>& numbers) {
  const Equipment& equipment = history.equipment();
  const BusIndex first = equipment.topology.find_bus(numbers.front());
  if (first < 0) return false;
  int inside = 0, outside = 0;
  for (BusIndex bus = 0; bus < equipment.bus_count() && (inside < 2 || outside == 0); ++bus) {
    if (equipment.grids[bus] == equipment.grids[first] && !history.latest_at(bus).is_dark(bus))
      ++(std::ranges::binary_search(numbers, equipment.number_of(bus)) ? inside : outside);
  }
  return inside < 2 || outside == 0;
}

}  // namespace

void IslandDetector::on_tick(const History& history, Bulletin& bulletin) {
  const Instant now = history.newest().first;
  const Instant last_look = std::exchange(looked_at_, now);
  const bool follows_a_gap = now - last_look > 1s;
  for (Island& island : Partition(history).islands()) {
    Event& found = island.event;
    auto known = std::ranges::find_if(watched_, [&](const Watched& one) {
      return std::ranges::any_of(
          found.buses, [&](BusNumber bus) { return std::ranges::binary_search(one.event.buses, bus); });
    });
    if (known == watched_.end()) known = watched_.insert(known, {found, now});
    if (known->last_seen == now) continue;  // A smaller piece of it.
    Event& event = known->event;
    Series& recent_hz = known->recent_hz;
    if (known->last_seen != last_look || known->border != island.border || known->size != found.buses.size())
      recent_hz.clear();
    if (recent_hz.size() == steady_ticks) recent_hz.erase(recent_hz.begin());
    recent_hz.push_back(static_cast<float>(found.hz));
    known->last_seen = now;
    if (island.is_slipping) known->last_slipping = now;
    known->size = found.buses.size();
    known->border = std::move(island.border);
    if (event.id.empty()) {
      if (now - known->first_seen < island_lasts_least) continue;
    } else {
      // As it rejoins, its angles leap, its branches are seen to close one by one, and it takes the grid's
      // frequency. None of that tells of the island.
      if (recent_hz.size() < steady_ticks || !island.is_slipping || now - event.updated < 1s) continue;
      found.hz = median(recent_hz);
      const bool is_news = event.buses != found.buses || std::abs(event.hz - found.hz) > 0.02 ||
                           (event.evidence != Evidence::confirmed && event.evidence != found.evidence);
      if (!is_news) continue;
    }
    event.buses = std::move(found.buses);
    event.hz = found.hz;
    if (event.evidence != Evidence::confirmed) event.evidence = found.evidence;
    const grid::Captions& captions = history.equipment().captions;
    event.text = fmt::format("{} buses around bus {} are an island, at {:.2f} Hz.", event.buses.size(),
                             captions.bus(*event.bus), event.hz);
    if (const std::span border(known->border); !border.empty()) {
      std::vector<std::string> named;
      for (const std::string& branch : border.first(std::min(border.size(), border_named_max)))
        named.push_back(captions.branch(branch));
      event.text += fmt::format(" Open around it: {}{}.", fmt::join(named, ", "),
                                border.size() > border_named_max
                                    ? fmt::format(" and {} more", border.size() - border_named_max)
                                    : "");
    }
    bulletin.tell(event);
  }
  std::erase_if(watched_, [&](const Watched& one) { return one.event.id.empty() && one.last_seen != now; });
  for (auto& [event, first_seen, last_seen, border, recent_hz, size, last_slipping] : watched_) {
    const Input input = is_in_the_dark(history, event.buses) ? Input::dark : Input::good;
    if (input == Input::dark || follows_a_gap) last_seen = now;
    const std::optional rejoined = now - last_seen > parted_within ? std::optional(last_seen) : std::nullopt;
    bool is_news = std::exchange(event.input, input) != input;
    is_news |= std::exchange(event.caveats.rejoined, rejoined) != rejoined;
    if (event.id.empty()) continue;
    if (now - last_seen > rejoined_after) {
      bulletin.end(event, last_seen);
    } else if (is_news) {
      bulletin.tell(event);
    }
  }
  std::erase_if(watched_, [](const Watched& one) { return one.event.ended.has_value(); });
}

std::vector<HeldTrip> IslandDetector::hold(std::vector<HeldTrip> trips, Bulletin& bulletin) {
  for (Watched& one : watched_) {
    const auto held = std::ranges::stable_partition(trips, [&](const HeldTrip& trip) {
      return (one.border.size() < 2 || std::ranges::count(one.border, trip.branch) == 0) &&
             std::ranges::count(one.event.held_trips, trip.branch, &HeldTrip::branch) == 0;
    });
    const bool is_news =
        !std::ranges::equal(held, one.event.held_trips, {}, &HeldTrip::branch, &HeldTrip::branch);
    one.event.held_trips.assign(held.begin(), held.end());
    trips.erase(held.begin(), held.end());
    if (is_news && !one.event.id.empty()) bulletin.tell(one.event);
  }
  return trips;
}

bool IslandDetector::may_rejoin() const {
  return std::ranges::any_of(watched_,
                             [&](const Watched& island) { return island.last_slipping < looked_at_; });
}

bool IslandDetector::are_apart(BusNumber one, BusNumber other) const {
  return std::ranges::any_of(watched_, [&](const Watched& island) {
    return looked_at_ - island.last_seen <= parted_within &&
           std::ranges::binary_search(island.event.buses, one) !=
               std::ranges::binary_search(island.event.buses, other);
  });
}

}  // namespace meridian::analytics
