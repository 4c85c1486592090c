#include "planning/exposure.hpp"

#include <algorithm>
#include <atomic>
#include <map>
#include <thread>

namespace meridian::planning {
namespace {

constexpr unsigned threads_max = 8;
constexpr std::size_t buses_per_task = 128;

using Attacks = std::map<BusIndex, std::vector<StationIndex>>;

template <class Task>
void for_each_in_parallel(const grid::Model& model, std::size_t count, const Task& task) {
  std::atomic<std::size_t> next = 0;
  std::vector<std::jthread> threads(std::clamp(std::thread::hardware_concurrency(), 1U, threads_max));
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      if (next >= count) return;
      Observer observer(model);
      for (std::size_t index = next++; index < count; index = next++) task(observer, index);
    });
  }
}

const Flags& determined_without(Observer& observer, std::span<const StationIndex> lost) {
  Flags stations = observer.every_station();
  for (const StationIndex station : lost) stations[station] = 0;
  return observer.determined_by(stations);
}

std::vector<BusIndex> hidden_without(Observer& observer, std::span<const StationIndex> lost,
                                     const Flags& observable) {
  const Flags& determined = determined_without(observer, lost);
  std::vector<BusIndex> hidden;
  for (BusIndex bus = 0; bus < std::ssize(observable); ++bus) {
    if (observable[bus] > determined[bus]) hidden.push_back(bus);
  }
  return hidden;
}

// Takes ever more of the nearest unsigned stations until the bus is hidden, then gives back each that it can.
// The bus's seers come first, and no attack can do without them.
std::vector<StationIndex> search_attack(Observer& observer, BusIndex bus, std::size_t least,
                                        const Flags& is_signed) {
  const std::size_t seers = observer.seers_of(bus).size();
  std::vector<StationIndex> attack =
      observer.stations_near(bus, std::max(seers, attack_search_stations_max), is_signed);
  std::size_t size = std::min(least, attack.size());
  while (determined_without(observer, std::span(attack).first(size))[bus] != 0) {
    if (size == attack.size()) return {};
    size = std::min(attack.size(), size + (size + 1) / 2);
  }
  attack.resize(size);
  for (std::size_t index = size; index-- > seers && attack.size() > least;) {
    std::vector<StationIndex> fewer = attack;
    fewer.erase(fewer.begin() + static_cast<std::ptrdiff_t>(index));
    if (determined_without(observer, fewer)[bus] == 0) attack = std::move(fewer);
  }
  std::ranges::sort(attack);
  return attack;
}

void keep_smaller(std::vector<StationIndex>& best, const std::vector<StationIndex>& attack) {
  if (best.empty() || attack.size() < best.size()) best = attack;
}

// One attack usually hides a run of neighbours, which then need no search. Tasks share nothing, so that the
// result doesn't depend on the threads.
void search_larger_attacks(const grid::Model& model, const Flags& observable, const Flags& is_signed,
                           Duration time_limit, Exposure& exposure) {
  const auto deadline = std::chrono::steady_clock::now() + time_limit;
  std::atomic<bool> out_of_time = false;
  std::vector<Attacks> found((observable.size() + buses_per_task - 1) / buses_per_task);
  for_each_in_parallel(model, found.size(), [&](Observer& observer, std::size_t task) {
    const auto end = static_cast<BusIndex>(std::min(observable.size(), (task + 1) * buses_per_task));
    for (auto bus = static_cast<BusIndex>(task * buses_per_task); bus < end; ++bus) {
      const std::size_t least = exposure.buses[bus].attack_least;
      if (least < 2 || (found[task].contains(bus) && found[task][bus].size() == least)) continue;
      if (std::chrono::steady_clock::now() > deadline) {
        out_of_time = true;
        return;
      }
      const std::vector<StationIndex> attack = search_attack(observer, bus, least, is_signed);
      for (const BusIndex hidden : hidden_without(observer, attack, observable))
        keep_smaller(found[task][hidden], attack);
    }
  });
  for (const Attacks& attacks : found) {
    for (const auto& [bus, attack] : attacks) keep_smaller(exposure.buses[bus].attack, attack);
  }
  exposure.out_of_time = out_of_time;
}

}  // namespace

Exposure assess_exposure(const grid::Model& model, Duration time_limit) {
  Observer observer(model);
  const Flags observable = observer.determined_by(observer.every_station());
  const Flags is_signed = observer.only(signed_stations(model));
  const Flags by_signed = observer.determined_by(is_signed);

  Exposure exposure;
  exposure.hidden_without.resize(model.stations.size());
  for_each_in_parallel(model, model.stations.size(), [&](Observer& own, std::size_t station) {
    exposure.hidden_without[station] =
        hidden_without(own, std::array{static_cast<StationIndex>(station)}, observable);
  });
  for (BusIndex bus = 0; bus < std::ssize(observable); ++bus) {
    const std::size_t least =
        observable[bus] > by_signed[bus] ? std::max<std::size_t>(2, observer.seers_of(bus).size()) : 0;
    exposure.buses.push_back({observable[bus] != 0, by_signed[bus] != 0, least});
  }
  for (StationIndex station = 0; station < std::ssize(is_signed); ++station) {
    if (is_signed[station] != 0) continue;
    for (const BusIndex bus : exposure.hidden_without[station]) {
      exposure.buses[bus].attack_least = 1;
      exposure.buses[bus].attack = {station};
    }
  }
  search_larger_attacks(model, observable, is_signed, time_limit, exposure);
  return exposure;
}

}  // namespace meridian::planning
