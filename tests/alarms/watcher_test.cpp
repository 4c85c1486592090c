#include "alarms/watch_rig.hpp"

namespace meridian::alarms {
namespace {

using analytics::branch_is;
using analytics::Kind;

constexpr const char* low_limits = "name,kind,bus,low,delay_s\nSlow,voltage,20,0.95,9\nAny,voltage,,0.93,1\n";

// Sags, losses, trips, islands, short circuits, swings and dark buses, which overlap and are over after 85 s.
Ring::Script drawn_grid(std::uint64_t seed) {
  struct Happening {
    int what = 0, place = 0;
    double from_s = 0, until_s = 0;
  };
  std::mt19937_64 random(seed);
  std::vector<Happening> happenings;
  for (int count = 0; count < 12; ++count) {
    const double from_s = std::uniform_real_distribution(4.0, 65.0)(random);
    happenings.push_back({count % 7, static_cast<int>(random() % Ring::size), from_s,
                          from_s + std::uniform_real_distribution(2.0, 20.0)(random)});
  }
  return [happenings](Ring::Moment& moment) {
    for (const auto& [what, place, from_s, until_s] : happenings) {
      const double since_s = moment.time_s - from_s;
      if (since_s < 0 || moment.time_s >= until_s) continue;
      if (what == 0) moment.vm_pu[1] *= 0.94;
      if (what == 1) moment.vm_pu.at(place) *= 0.9;
      if (what == 2) moment.findings.push_back(branch_is(place));
      if (what == 3) moment.injections_pu = {6, -4, 6, -4, 0, -4};
      if (what == 4) moment.statuses.at(place) = estimation::BusStatus::unobservable;
      if (what == 5) moment.turns_rad[2] += 0.01 * std::sin(analytics::turn_rad * 1.2 * since_s);
      if (what == 6 && since_s < 0.15) moment.vm_pu = {0.8, 0.5, 0.3, 0.5, 0.8, 0.9};
      if (what == 6 && since_s > 1)
        moment.findings.insert(moment.findings.end(), {branch_is(1), branch_is(3)});
    }
  };
}

// One fault of a few seconds. They overlap, but no more than two stores are without their disks at a time.
void draw_fault(WatchRig& watch, int& lost_disks) {
  world::World& world = watch.rig.world;
  auto& random = world.random();
  const auto pick = [&](const std::vector<SimulatedHost*>& hosts) {
    return hosts[random.below(hosts.size())];
  };
  const Duration length = random.between(200ms, 12s);
  const auto later = [&](std::function<void()> undo) { world.after(length, std::move(undo)); };
  const auto restart = [](SimulatedHost* host) {
    return [host] {
      if (!host->running()) host->start();
    };
  };
  const auto leader = std::ranges::find_if(watch.gateways, [](SimulatedHost* one) {
    return one->running() && WatchRig::node_of(one).watcher.leads();
  });
  SimulatedHost* gateway =
      leader != watch.gateways.end() && random.chance(0.6) ? *leader : pick(watch.gateways);
  SimulatedHost* store = pick(watch.rig.stores);
  switch (random.below(7)) {
    case 0:
      if (gateway->running()) gateway->kill();
      return later(restart(gateway));
    case 1:
      gateway->freeze();
      return later([gateway] { gateway->thaw(); });
    case 2:
      if (gateway->running()) WatchRig::node_of(gateway).unfed_until = world.now() + length / 2;
      return;
    case 3:
      for (SimulatedHost* one : watch.rig.stores) {
        if (random.chance(0.3)) continue;
        const auto ends = random.chance(0.7) ? std::pair(gateway, one) : std::pair(one, gateway);
        world.cut(*ends.first, *ends.second);
        later([&world, ends] { world.mend(*ends.first, *ends.second); });
      }
      return;
    case 4:
      for (SimulatedHost* one : watch.rig.stores) {
        if (random.chance(0.4)) continue;
        one->freeze();
        later([one] { one->thaw(); });
      }
      return;
    case 5:
      for (SimulatedHost* one : watch.rig.stores) {
        if (random.chance(0.5) || !one->running()) continue;
        one->cut_power();
        later(restart(one));
      }
      return;
    default:
      if (!store->running() || ++lost_disks > 2) return;
      testing::Rig::destroy(store);
      return later(restart(store));
  }
}

class WatchersUnderFaults : public ::testing::TestWithParam<std::uint64_t> {};

TEST_P(WatchersUnderFaults, WriteTheLogbookOfOneUnbrokenRun) {
  WatchRig watch(GetParam(), 135s, drawn_grid(GetParam()), low_limits);
  int lost_disks = 0;
  for (double at_s = 3; at_s < 85; at_s += to_seconds(watch.rig.world.random().between(500ms, 9s))) {
    watch.run_to(at_s);
    draw_fault(watch, lost_disks);
  }
  watch.run_to(137);
  watch.expect_one_unbroken_run();
  EXPECT_TRUE(
      gaps_between(watched_spans(watch.saved_book()), {watch.start + 2s, watch.start + 132s}).empty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, WatchersUnderFaults,
                         ::testing::Range<std::uint64_t>(0, testing::seed_count(12)));

Ring::Script sag_between(double from_s, double until_s) {
  return [=](Ring::Moment& moment) {
    if (moment.time_s >= from_s && moment.time_s < until_s) moment.vm_pu[3] = 0.9;
  };
}

TEST(Watchers, LostStoresSilenceNoAlarm) {
  for (const bool restarts_gateways : {false, true}) {
    WatchRig watch(1, 60s, sag_between(20, 25), low_limits);
    watch.run_to(5);
    for (SimulatedHost* store : watch.rig.stores) store->kill();
    for (SimulatedHost* gateway : restarts_gateways ? watch.gateways : std::vector<SimulatedHost*>{}) {
      gateway->kill();
      gateway->start();
    }
    watch.run_to(30);
    ASSERT_EQ(watch.first_known.size(), 1U);
    EXPECT_LT(watch.first_known.begin()->second, watch.start + 22s);
    for (SimulatedHost* store : watch.rig.stores) store->start();
    watch.run_to(62);
    watch.expect_one_unbroken_run();
  }
}

TEST(Watchers, AProvisionalAlarmStandsIfNoRunCanGoBackToIt) {
  WatchRig watch(1, 230s, sag_between(20, 25), low_limits);
  watch.run_to(5);
  for (SimulatedHost* store : watch.rig.stores) store->kill();
  watch.gateways[0]->kill();
  watch.run_to(200);
  for (SimulatedHost* store : watch.rig.stores) store->start();
  watch.run_to(232);
  const std::map<std::string, Event> events = watch.saved_events();
  ASSERT_EQ(events.size(), 1U);
  EXPECT_TRUE(events.begin()->second.caveats.is_provisional);
  EXPECT_EQ(gaps_between(watched_spans(watch.saved_book()), {watch.start + 2s, watch.start + 220s}).size(),
            1U);
}

// While the stores are away for longer than a run goes back, gateways restart at drawn times.
class WatchersWithoutStores : public ::testing::TestWithParam<std::uint64_t> {};

TEST_P(WatchersWithoutStores, LoseNoAlarmThatWasToldAndJoinNoTwo) {
  const std::array<std::pair<double, double>, 4> sags{{{3, 22}, {30, 40}, {48, 75}, {100, 110}}};
  WatchRig watch(
      GetParam(), 240s,
      [&](Ring::Moment& moment) {
        for (const auto& [from_s, until_s] : sags) sag_between(from_s, until_s)(moment);
      },
      low_limits);
  auto& random = watch.rig.world.random();
  watch.run_to(8);
  for (SimulatedHost* store : watch.rig.stores) store->kill();
  for (const Duration at : {random.between(9s, 12s), random.between(50s, 60s), random.between(115s, 200s)}) {
    watch.run_to(to_seconds(at));
    for (SimulatedHost* gateway : watch.gateways) {
      if (at < 100s && random.chance(0.3)) continue;
      gateway->kill();
      gateway->start();
    }
  }
  watch.run_to(210);
  for (SimulatedHost* store : watch.rig.stores) store->start();
  watch.run_to(242);

  std::vector<Event> events;
  for (const auto& [id, event] : watch.saved_events()) {
    if (event.kind == Kind::limit) events.push_back(event);
  }
  const auto at = [&](double seconds) { return watch.start + from_seconds(seconds); };
  std::size_t matched = 0;
  for (const auto& sag : sags) {
    const auto count = std::ranges::count_if(events, [&](const Event& event) {
      const auto holds = [&](std::optional<Instant> earliest, Instant latest, double true_s) {
        return earliest.value_or(latest) - 1500ms < at(true_s) && at(true_s) < latest + 1500ms;
      };
      return holds(event.caveats.began_earliest, event.began, sag.first) && event.began < at(sag.second) &&
             holds(event.caveats.ended_earliest, event.ended.value(), sag.second);
    });
    EXPECT_GE(count, 1) << "the sag from " << sag.first << " s";
    matched += count;
  }
  EXPECT_EQ(matched, events.size());
  for (const auto& [gateway, entries] : watch.kept) EXPECT_TRUE(entries.empty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, WatchersWithoutStores,
                         ::testing::Range<std::uint64_t>(0, testing::seed_count(4)));

TEST(Watchers, ABreachThatAStandInFoundGoingOnIsNotToldTwice) {
  const auto script = [](Ring::Moment& moment) {
    sag_between(8, 50)(moment);
    moment.is_skipped = moment.time_s > 12.5 && moment.time_s < 13;
  };
  WatchRig watch(1, 60s, script, low_limits);
  watch.run_to(5);
  for (SimulatedHost* store : watch.rig.stores) store->kill();
  watch.run_to(12);
  for (SimulatedHost* gateway : watch.gateways) gateway->kill();
  watch.kept.clear();
  watch.gateways[0]->start();
  watch.run_to(30);
  ASSERT_EQ(watch.first_known.size(), 2U);
  for (SimulatedHost* store : watch.rig.stores) store->start();
  watch.run_to(62);
  watch.expect_one_unbroken_run();
}

TEST(Watchers, AnOpenAlarmOutlastsAllTheStoresDisks) {
  WatchRig watch(1, 50s, sag_between(5, 60), low_limits);
  watch.run_to(10);
  for (SimulatedHost* store : watch.rig.stores) testing::Rig::destroy(store);
  for (SimulatedHost* store : watch.rig.stores) store->start();
  watch.run_to(50);
  EXPECT_EQ(
      std::ranges::count_if(watch.saved_events(),
                            [](const auto& one) { return one.second.limit == "Any" && !one.second.ended; }),
      1);
}

TEST(Watchers, AnAlarmStaysEndedThoughAllStoresGoBackToOldDisks) {
  WatchRig watch(1, 40s, sag_between(5, 15), low_limits);
  watch.run_to(10);
  std::vector<decltype(watch.rig.stores[0]->disk().image())> images;
  images.reserve(watch.rig.stores.size());
  for (SimulatedHost* store : watch.rig.stores) images.push_back(store->disk().image());
  watch.run_to(20);
  for (std::size_t at = 0; at < images.size(); ++at) {
    watch.rig.stores[at]->cut_power();
    watch.rig.stores[at]->disk().restore(images[at]);
  }
  for (SimulatedHost* store : watch.rig.stores) store->start();
  watch.run_to(42);
  watch.expect_one_unbroken_run();
}

TEST(Watchers, DarkBusesAreDeclared) {
  WatchRig watch(1, 100s, [](Ring::Moment& moment) {
    if (moment.time_s > 5 && moment.time_s < 5.6) moment.statuses[2] = estimation::BusStatus::unobservable;
    if (moment.time_s > 80) moment.statuses[4] = estimation::BusStatus::unobservable;
  });
  watch.run_to(90);
  watch.gateways[0]->kill();
  watch.run_to(100);
  const auto found = [&](Duration from, Duration until) {
    return find_events(WatchRig::node_of(watch.gateways[1]).watcher.logbook(),
                       {{watch.start + from, watch.start + until}}, watch.start + 100s);
  };
  EXPECT_EQ(found(5s, 6s).blind_spots.at(0).second, analytics::dark_spot({30}));
  EXPECT_TRUE(found(10s, 75s).blind_spots.empty());
  const auto [span, spot] = found(3s, 95s).blind_spots.at(0);
  EXPECT_EQ(spot.buses, (std::vector{30, 50}));
  EXPECT_EQ(span.until, Instant::max());
  EXPECT_TRUE(found(3s, 95s).unwatched.empty());
}

TEST(Watchers, AProvisionalAlarmWithAnotherIdIsWithdrawn) {
  WatchRig watch(1, 50s, sag_between(15, 40), low_limits);
  watch.run_to(5);
  for (SimulatedHost* store : watch.rig.stores) watch.rig.world.cut(*watch.gateways[1], *store);
  watch.run_to(14);
  WatchRig::node_of(watch.gateways[1]).unfed_until = watch.start + 16s;
  watch.run_to(20);
  ASSERT_EQ(watch.first_known.size(), 2U);
  watch.rig.world.mend_all();
  watch.run_to(52);
  watch.expect_one_unbroken_run();
  const auto withdrawn = event_named(watch.saved_book(), watch.first_known.rbegin()->first);
  EXPECT_TRUE(withdrawn.value().caveats.is_withdrawn && withdrawn.value().ended);
}

TEST(Watchers, AFloodOfAlarmsOutlastsItsWatcher) {
  std::mt19937_64 random(1);
  std::string table = "name,kind,bus,low\n";
  for (std::size_t row = 0; row < analytics::AlarmTable::rows_max; ++row)
    table += fmt::format("{:x}{:x}{:x}{:x}{:x},voltage,40,0.95\n", random(), random(), random(), random(),
                         random());
  WatchRig watch(1, 10s, sag_between(1, 4), table);
  watch.run_to(3);
  EXPECT_GT(logbook::stored_head(watch.saved_book()).size(), logbook::Proposal::piece_bytes);
  watch.gateways[0]->kill();
  watch.run_to(12);
  watch.expect_one_unbroken_run();
}

TEST(Watchers, ALeaderKeepsItsTermWhileSlowStoresTakeAFlood) {
  std::string table = "name,kind,bus,low\n";
  for (std::size_t row = 0; row < analytics::AlarmTable::rows_max; ++row)
    table += fmt::format("{},voltage,40,0.95\n", row);
  WatchRig watch(1, 16s, sag_between(1, 20), table);
  for (SimulatedHost* store : watch.rig.stores) store->job_times["logbook"] = 600ms;
  watch.run_to(16);
  EXPECT_EQ(logbook::term_in(watch.saved_book()).round, 1U);
  watch.expect_one_unbroken_run();
}

// As release 0.5 left them: with no head, and without the last section of an event.
TEST(Watchers, EventsThatWereOpenAtTheUpgradeGoOn) {
  const auto script = [](Ring::Moment& moment) {
    sag_between(1, 30)(moment);
    if (moment.time_s > 2 && moment.time_s < 25) moment.findings = {branch_is(0)};
  };
  WatchRig watch(1, 45s, script, low_limits);
  for (SimulatedHost* gateway : watch.gateways) gateway->kill();
  alarms::Run earlier({.rate = played_rate}, {}, Instant{});
  earlier.set_limits({"", low_limits, 1});
  for (const Sighting& one : watch.between({watch.start, watch.start + 10s})) earlier.look_at(one);
  watch.run_to(14);
  watch.gateways[0]->start();
  for (auto [place, entry] : earlier.news().by_place()) {
    entry.body.resize(entry.body.size() - encode(Event::Caveats{}).size() - encode(Event::Names{}).size());
    WatchRig::node_of(watch.gateways[0]).watcher.logbook().put(entry);
  }
  watch.run_to(47);
  watch.published.clear();
  watch.expect_one_unbroken_run();
}

TEST(Watchers, AnOpenEventThatNoRunKnowsGetsAnUncertainEnd) {
  WatchRig watch(1, 20s, [](Ring::Moment&) {});
  watch.run_to(5);
  const Event stray{
      .kind = Kind::line_trip, .began = watch.start, .updated = watch.start + 1s, .id = "stray"};
  WatchRig::node_of(watch.gateways[1]).watcher.logbook().put(entry_of(stray));
  watch.run_to(20);
  const Event ended = watch.saved_events().at("stray");
  EXPECT_TRUE(ended.ended);
  EXPECT_EQ(ended.caveats.ended_earliest, stray.updated);
}

TEST(Entries, AnEventWithAnUnknownSeverityIsPassedOver) {
  logbook::Entry entry = entry_of(Event{.severity = analytics::Severity::alarm});
  EXPECT_TRUE(event_in(entry));
  const std::string other = entry_of(Event{.severity = analytics::Severity::info}).body;
  ++*std::ranges::mismatch(entry.body, other).in1;
  EXPECT_FALSE(event_in(entry));
}

}  // namespace
}  // namespace meridian::alarms
