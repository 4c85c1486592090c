// The concentrators' real readers of plain devices, under random faults.

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
#include <ranges>

#include "base/log.hpp"
#include "c37118/data.hpp"
#include "concentrator/save/spool_record.hpp"
#include "grid/model_codec.hpp"
#include "site/history/history.hpp"
#include "wire/salvaged_frames.hpp"
#include "world/cluster/cluster.hpp"
#include "world/cluster/plain_device.hpp"

namespace meridian::world {
namespace {

// Stations 3 and 4 share a PDC's stream with a PMU that the site doesn't have, 5 pushes, and 6 is alone.
const std::map<std::string, std::vector<StationId>> pmus_of{
    {"pdc", {3, 40, 4}}, {"pusher", {5}}, {"lone", {6}}};
constexpr int concentrator_count = 5;

// Three of them, in turn.
std::vector<std::string> concentrators_from(std::size_t first) {
  std::vector<std::string> names;
  for (std::size_t index = first; index < first + 3; ++index)
    names.push_back(fmt::format("concentrator-{}", index % concentrator_count + 1));
  return names;
}

class PlainSite {
 public:
  PlainSite(std::uint64_t seed, int paths) : cluster(seed, layout_for(paths)) {
    if (std::getenv("MERIDIAN_VERBOSE") == nullptr) log::configure("test", log::Level::silent);
    for (const auto& [name, ids] : pmus_of) {
      c37118::Configuration stream{.stream_id = ids.front(), .time_base = 1'000'000, .data_rate = 10};
      for (const StationId id : ids) stream.pmus.push_back({.id = id, .phasors = {{"V"}}});
      devices.try_emplace(name, world, cluster.site->settings.rate, stream);
    }
    devices.at("pusher").pushes = true;
    describe_now_and_then();
  }
  PlainSite(const PlainSite&) = delete;
  PlainSite& operator=(const PlainSite&) = delete;

  SimulatedHost& any_concentrator() { return *random.pick(cluster.with(Role::concentrator)); }
  SimulatedDevice& any_device() { return std::next(devices.begin(), random.below(devices.size()))->second; }

  void cut(const std::vector<SimulatedHost*>& hosts, const std::vector<SimulatedHost*>& others) {
    for (const SimulatedHost* host : hosts) {
      for (const SimulatedHost* other : others) {
        world.cut(*host, *other);
        world.cut(*other, *host);
      }
    }
  }

  // It changes the frames' size, or a scale, or the PMUs' order. The device may be slow to say how.
  void edit(SimulatedDevice& device) {
    std::vector<c37118::Pmu>& pmus = device.configuration.pmus;
    c37118::Pmu& pmu = pmus[random.below(pmus.size())];
    ++pmu.change_count;
    switch (random.below(3)) {
      case 0:
        pmu.phasors.resize(pmu.phasors.size() % 3 + 1, {"I", true});
        break;
      case 1:
        pmu.phasors[0].name += "x";
        pmu.phasors[0].name.resize(pmu.phasors[0].name.size() % 8 + 1, 'V');
        break;
      default:
        std::ranges::rotate(pmus, std::prev(pmus.end()));
    }
    device.announces_until = world.now() + 300ms;
    device.describes = random.chance(0.3);
    world.after(random.between(1s, 50s), [&device] { device.describes = true; });
  }

  // Gives the device's stations other concentrators.
  void move(const std::string& device) {
    const site::SitePtr site = cluster.changed_site();
    const Slot from_slot = site->slot_at(world.now() + 3s);
    grid::Model model = *site->model_at(from_slot);
    const std::vector<std::string> names = concentrators_from(random.below(concentrator_count));
    for (grid::Station& station : model.stations) {
      if (std::ranges::count(pmus_of.at(device), station.id) > 0) station.concentrators = names;
    }
    const grid::ModelPtr sealed = grid::seal(std::move(model));
    const Bytes packed = site::pack_model(*sealed);
    std::vector<site::Action> actions{site::ActivateModel{from_slot, sealed->hash}};
    if (!site->history->models->staged_model(sealed->hash))
      actions.insert(actions.begin(),
                     site::StageModel{to_hex(sealed->hash).substr(0, 8), sealed->hash, packed});
    cluster.commit_all(*cluster.with(Role::store).front(), actions);
  }

  // Frames that it has had for under a second are excused, unless it stops in good order.
  void end_process(SimulatedHost& host) {
    if (!host.running()) return;
    const std::size_t how = random.below(3);
    if (how == 0) return host.shut_down();
    deaths_.emplace(&host, world.now());
    boots_[&host] += how == 1 ? 1 : 0;
    how == 1 ? host.cut_power() : host.kill();
  }

  // As `roster salvage` does, with a concentrator that will never run again.
  void salvage(SimulatedHost& gone) {
    const site::SitePtr site = cluster.changed_site();
    for (const auto& [name, bytes] : gone.disk().image()) {
      const std::optional<int> format = concentrator::spool_format_of(name);
      if (!format) continue;
      const concentrator::SpoolFile file = concentrator::read_spool_file(bytes, *format);
      for (ByteView rest = file.content; !rest.empty();) {
        const auto record = concentrator::take_spool_record(rest, *format, file.configurations);
        const auto& names =
            site->models.station_from(record.configuration->station, cluster.present())->concentrators;
        const auto is_carrier = [&](const SimulatedHost* host) {
          return host != &gone && std::ranges::count(names, cluster.name_of(*host)) > 0;
        };
        wire::SalvagedFrames salvaged{concentrator::spool_format};
        concentrator::SpoolConfigurations written;
        concentrator::write_spool_record(salvaged.records, record, written);
        Cluster::tell_node(**std::ranges::find_if(cluster.with(Role::concentrator), is_carrier),
                           encode(salvaged));
      }
    }
  }

  // Of those that a concentrator has had for a second, up to that slot. Each PMU's block must be in the
  // archive under one of the stream's stations, on its own or within the whole frame.
  std::vector<std::string> lost_frames(Slot until) {
    const SlotRate rate = cluster.site->settings.rate;
    std::map<std::pair<StationId, Slot>, std::string> archived;  // By second.
    cluster.reader().read_frames({rate.nearest(World::beginning), until + rate.per_second}, {},
                                 [&](std::span<const archive::Block> blocks) {
                                   for (const archive::Block& block : blocks) {
                                     for (std::size_t index = 0; index < block.size(); ++index) {
                                       const wire::FrameRecord record = block.frame(index);
                                       archived[{record.station, record.slot / rate.per_second}] +=
                                           as_text(record.frame);
                                     }
                                   }
                                 });
    std::vector<std::string> lost;
    for (const auto& [name, device] : devices) {
      for (const SimulatedDevice::Frame& frame : device.frames) {
        const auto is_kept = [&, &stations = pmus_of.at(name)](const auto& block) {
          return block.first == 40 || std::ranges::any_of(stations, [&](StationId station) {
                   return archived[{station, frame.slot / rate.per_second}].find(as_text(block.second)) !=
                          std::string::npos;
                 });
        };
        if (frame.slot >= until || !is_owed(frame)) continue;
        ++frames_owed;
        if (!std::ranges::all_of(frame.blocks, is_kept))
          lost.push_back(fmt::format("{} at {} s, by {}", name,
                                     to_seconds(rate.time_of(frame.slot) - World::beginning),
                                     cluster.name_of(*frame.readings.front().first)));
      }
    }
    return lost;
  }

  SimulatedDevices devices;  // First, as it outlasts its clients.
  int frames_owed = 0;

 private:
  std::map<const SimulatedHost*, std::uint32_t> boots_;
  std::multimap<const SimulatedHost*, Instant> deaths_;

 public:
  Cluster cluster;
  World& world = cluster.world;
  Random& random = world.random();

 private:
  Layout layout_for(int paths) {
    const auto give_addresses = [paths](grid::Model& model) {
      for (std::size_t first = 0; const auto& [name, ids] : pmus_of) {
        for (grid::Station& station : model.stations) {
          if (std::ranges::count(ids, station.id) == 0) continue;
          station.address =
              fmt::format("{}://{}?id={}", name == "pusher" ? "push" : "tcp", name, ids.front());
          station.concentrators = concentrators_from(first);
          station.paths = paths;
        }
        ++first;
      }
    };
    return {.stations = 6,
            .concentrators = concentrator_count,
            .edit_model = give_addresses,
            .surround = [this](SimulatedHost& host) {
              return surroundings_of(world, host, devices, boots_[&host]);
            }};
  }

  void describe_now_and_then() {
    devices.at("pusher").describe();
    world.after(5s, [this] { describe_now_and_then(); });
  }

  [[nodiscard]] bool is_owed(const SimulatedDevice::Frame& frame) const {
    return std::ranges::any_of(frame.readings, [&](const auto& reading) {
      const auto [first, end] = deaths_.equal_range(reading.first);
      return std::none_of(first, end, [&](const auto& death) {
        return death.second >= reading.second && death.second < reading.second + 1s;
      });
    });
  }
};

// MERIDIAN_SEEDS may give another range, as in 1-100.
auto seeds_to_try() {
  const char* asked = std::getenv("MERIDIAN_SEEDS");
  const std::string range = asked != nullptr ? asked : "1-6";
  return std::views::iota(std::stoull(range), std::stoull(range.substr(range.find('-') + 1)) + 1);
}

void inflict_any_fault(PlainSite& site) {
  World& world = site.world;
  SimulatedHost& host = site.any_concentrator();
  const Duration span = site.random.between(100ms, 45s);
  const std::size_t kind = site.random.below(8);
  log::info("{} s: fault {}, perhaps of {} for {} s", to_seconds(world.now() - World::beginning), kind,
            site.cluster.name_of(host), to_seconds(span));
  switch (kind) {
    case 0:
    case 1:
      return site.edit(site.any_device());
    case 2:
      return site.move(std::next(pmus_of.begin(), site.random.below(pmus_of.size()))->first);
    case 3:
    case 4:
      site.end_process(host);
      return world.after(span, [&host] { host.start(); });
    case 5:
      return site.cut({&host},
                      site.random.chance(0.5) ? site.cluster.nodes() : site.cluster.with(Role::store));
    case 6:
      return site.any_device().hang_up();
    default:
      if (site.random.chance(0.5)) world.mend_all();
  }
}

TEST(PlainDevices, EveryFrameThatAConcentratorHasHadForASecondIsArchived) {
  for (const std::uint64_t seed : seeds_to_try()) {
    PlainSite site(seed, 1 + seed % 2);
    for (auto& [name, device] : site.devices) {
      device.clients_max = seed % 4 == 0 ? 1 : 8;
      device.streams_unasked = site.random.chance(0.5);
    }
    site.devices.at("pusher").describes = seed % 3 != 0;
    ASSERT_TRUE(site.cluster.await_ready(20s));
    for (int fault = 0; fault < 30; ++fault) {
      inflict_any_fault(site);
      site.world.run_for(site.random.between(0s, 5s));
    }
    const Slot until = site.cluster.present();
    SimulatedHost& removed = site.any_concentrator();
    site.end_process(removed);
    const SimulatedDisk::Image its_disk = removed.disk().image();
    site.cut({&removed}, site.cluster.nodes());
    site.world.run_for(50s);  // Until every other process has been started again.
    removed.kill();
    removed.disk().restore(its_disk);
    site.world.mend_all();
    site.world.run_for(5s);  // A node that is cut off takes no request.
    site.salvage(removed);
    site.world.run_for(5s);
    const auto is_spooling = [](const SimulatedHost* host) {
      return host->running() && host->node().status(host->now()).value("spooling", false);
    };
    for (int wait = 0; wait < 40 && std::ranges::any_of(site.cluster.with(Role::concentrator), is_spooling);
         ++wait)
      site.world.run_for(2s);
    const std::vector<std::string> lost = site.lost_frames(until);
    EXPECT_TRUE(lost.empty()) << "seed " << seed << " lost " << lost.size() << ", from " << lost.front()
                              << " to " << lost.back();
    EXPECT_TRUE(std::ranges::none_of(site.cluster.with(Role::concentrator), is_spooling)) << "seed " << seed;
    EXPECT_GT(site.frames_owed, 500) << "seed " << seed;
  }
}

// None of these faults is an order or a refusal, and in none can a store say that a stand-in waits.
TEST(PlainDevices, NoneIsUnreadWhileItsReaderRuns) {
  for (const std::uint64_t seed : seeds_to_try()) {
    PlainSite site(seed, 1);
    Cluster& cluster = site.cluster;
    SimulatedDevice& device = site.devices.at("lone");
    device.clients_max = seed % 3 == 0 ? 8 : 1;
    ASSERT_TRUE(cluster.await_ready(20s));
    if (seed % 2 == 0) cluster.with(Role::concentrator).front()->kill();  // Its reader is then a stand-in.
    site.world.run_for(5s);
    const Slot from = cluster.present();
    std::set<Slot> excused;  // It takes a moment to dial again.
    for (int fault = 0; fault < 8; ++fault) {
      const std::size_t kind = site.random.below(4);
      if (kind == 0) site.cut(cluster.with(Role::concentrator), cluster.nodes());
      if (kind == 1) site.cut(cluster.with(Role::concentrator), cluster.with(Role::estimator));
      if (kind == 2) site.cut({&site.any_concentrator()}, cluster.nodes());
      site.world.run_for(site.random.between(0s, 6s));
      for (std::size_t hang_ups = site.random.below(2) * site.random.below(8); hang_ups > 0; --hang_ups) {
        device.hang_up();
        excused.insert({cluster.present(), cluster.present() + 1, cluster.present() + 2});
        site.world.run_for(site.random.between(300ms, 900ms));
      }
      site.world.run_for(site.random.between(0s, 6s));
      site.world.mend_all();
      site.world.run_for(5s);
    }
    EXPECT_EQ(std::ranges::count_if(device.frames,
                                    [&](const SimulatedDevice::Frame& frame) {
                                      return frame.slot > from && frame.readers == 0 &&
                                             !excused.contains(frame.slot);
                                    }),
              0)
        << "seed " << seed << ", of " << cluster.present() - from;
  }
}

// Stand-ins would take a device that serves only its newest client from each other, and so lose frames.
TEST(PlainDevices, ACutOfAllConcentratorsAtOnceMovesNoDevice) {
  for (const std::uint64_t seed : seeds_to_try()) {
    PlainSite site(seed, 1);
    Cluster& cluster = site.cluster;
    SimulatedDevice& device = site.devices.at("lone");
    device.clients_max = 1;
    device.serves_newest = true;
    ASSERT_TRUE(cluster.await_ready(20s));
    if (seed % 2 == 0) cluster.with(Role::concentrator).front()->kill();  // Its reader is then a stand-in.
    site.world.run_for(10s);
    for (int cut = 0; cut < 5; ++cut) {
      const std::size_t connections = device.connections;
      const bool is_one_way = site.random.chance(0.7);
      for (const SimulatedHost* concentrator : cluster.with(Role::concentrator)) {
        for (const SimulatedHost* node : cluster.nodes()) {
          site.world.cut(*concentrator, *node);
          if (!is_one_way) site.world.cut(*node, *concentrator);
        }
      }
      site.world.run_for(site.random.between(1s, 6s));
      EXPECT_EQ(device.connections, connections) << "seed " << seed << ", cut " << cut;
      site.world.mend_all();
      site.world.run_for(site.random.between(5s, 6s));
      EXPECT_EQ(device.connections, connections) << "seed " << seed << ", the end of cut " << cut;
    }
  }
}

// A held frame goes again under its configuration, and again after a restart. The stores open only so many
// blocks of the past a second, and those copies must not use that up.
TEST(PlainDevices, NoFrameThatTheArchiveLacksWaitsForCopiesOfOthers) {
  constexpr int frame_count = 65;  // The stores allow 51 at once, and then 2.6 a second.
  for (const std::uint64_t seed : seeds_to_try()) {
    PlainSite site(seed, 1);
    Cluster& cluster = site.cluster;
    SimulatedDevice& device = site.devices.at("pusher");
    SimulatedHost& reader = *cluster.with(Role::concentrator)[3];
    ASSERT_TRUE(cluster.await_ready(20s));
    for (const int other : {2, 4}) cluster.with(Role::concentrator)[other]->kill();
    // Stand-ins would bring allowances of their own, unless the stores are so slow that all get every frame.
    for (const int other : {1, 2}) cluster.with(Role::store)[other]->kill();
    site.world.run_for(10s);
    device.describes = false;
    device.announces_until = site.world.now() + 300ms;
    site.world.run_for(1s);
    const Slot until = cluster.present() - archive::window_slots;
    for (int back = 1; back <= frame_count; ++back) device.send_frame(until - back * archive::window_slots);
    const Instant sent_at = site.world.now();
    site.world.after(site.random.between(1500ms, 4s), [&device] {
      device.describes = true;
      device.describe();
    });
    site.world.run_for(site.random.between(1500ms, 5s));
    site.end_process(reader);
    site.world.run_for(site.random.between(0s, 2s));
    reader.start();
    site.world.run_for(sent_at + 12s - site.world.now());
    int archived = 0;
    cluster.reader().read_frames({until - frame_count * archive::window_slots, until}, {},
                                 [&](std::span<const archive::Block> blocks) {
                                   for (const archive::Block& block : blocks)
                                     archived += block.key().stream == 5 && block.slot_at(0) < until ? 1 : 0;
                                 });
    EXPECT_EQ(archived, frame_count) << "seed " << seed;
  }
}

}  // namespace
}  // namespace meridian::world
