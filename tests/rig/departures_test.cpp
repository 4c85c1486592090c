// On separate machines, what an estimate owes comes from the stations' records.

#include "rig/departures.hpp"

#include <gtest/gtest.h>

#include "base/disk.hpp"
#include "grid/generator.hpp"
#include "grid/placement.hpp"
#include "rig/claims.hpp"
#include "rig/grade.hpp"
#include "rig/sendings.hpp"
#include "simulation/stations/record_file.hpp"
#include "support/files.hpp"

namespace meridian::bench {
namespace {

class AsSent : public ::testing::Test {
 protected:
  static constexpr int affected = 10;  // The first stations, with far over 1% of the channels.

  static site::Site make_site() {
    site::Site made;
    made.settings.wait = 20ms;
    made.nodes = {{.id = 1, .name = "concentrator-1", .role = Role::concentrator, .machine = "north"},
                  {.id = 2, .name = "concentrator-2", .role = Role::concentrator, .machine = "south"}};
    return made;
  }

  // The affected stations send to the first concentrator at this time, and the rest promptly to the second.
  std::filesystem::path record(Duration after, int first_station = 0) const {
    std::filesystem::path path = folder.path() / "part-1";
    simulation::RecordFile file(path, site.settings.rate, true);
    const auto witness = file.make_witness();
    for (int i = first_station; i < std::ssize(model->stations); ++i) {
      const StationId id = model->stations[i].id;
      witness->see({simulation::Happening::made_honest, time, id, slot});
      witness->see({simulation::Happening::sent, time + (i < affected ? after : 1ms), id, slot,
                    static_cast<NodeId>(i < affected ? 1 : 2)});
    }
    return path;
  }

  // Of an estimate that lacks the affected stations, and has been through the file of claims.
  Grade grade(Duration transit = 0ms) {
    return grader.grade(*world, slot, lacking_answer(), departures.on_time(slot, transit));
  }

  [[nodiscard]] Answer lacking_answer() const {
    wire::Delivery estimate;
    estimate.buses.resize(model->network.buses.size());
    std::ranges::fill(estimate.buses.status, static_cast<std::uint8_t>(estimation::BusStatus::checked));
    for (const grid::Station& station : std::span(model->stations).first(affected)) {
      estimate.findings.push_back({.subject = estimation::Subject::station,
                                   .verdict = estimation::Verdict::missing,
                                   .station = station.id});
    }
    ClaimsWriter writer(folder.path() / "claims");
    writer.write(estimate);
    writer.flush();
    return {read_claims(folder.path() / "claims").at(0).without_values(), *model};
  }

  static grid::ModelPtr make_model() {
    grid::Model made = grid::place_stations(grid::generate_network(400, 2));
    for (grid::Station& station : made.stations) station.concentrators = {"concentrator-1", "concentrator-2"};
    return grid::seal(std::move(made));
  }

  testing::ScratchFolder folder;
  site::Site site = make_site();
  Slot slot = site.settings.rate.nearest(wall_clock());
  Instant time = site.settings.rate.time_of(slot);
  grid::ModelPtr model = make_model();
  simulation::WorldPtr world =
      std::make_shared<simulation::World>(model, simulation::Scenario{}, simulation::WorldOptions{});
  Departures departures{site, world, slot, slot + 1};
  Grader grader{*model, 20ms, nullptr};
};

TEST_F(AsSent, AFrameThatLeftInTimeIsOwedAndTraced) {
  departures.read(record(19500us));
  departures.require_every_station();
  const Grade strict = grade();
  EXPECT_EQ(strict.unusable_slots, 1);
  EXPECT_TRUE(strict.lacks_measurements());
  EXPECT_FALSE(strict.lacks_buses() || strict.contests_too_much());
  const Departures::Origin origin = departures.origin_of(slot, grader.stations_lacked());
  EXPECT_EQ(std::tie(origin.record, origin.record_stations), std::tuple("part-1", affected));
  EXPECT_EQ(std::tie(origin.machine, origin.machine_stations), std::tuple("north", affected));
  EXPECT_EQ(origin.median, 19500us);
  EXPECT_EQ(grade(1ms).unusable_slots, 0);
}

TEST_F(AsSent, ALateFrameIsNotOwedButTheRestAre) {
  departures.read(record(20001us));
  EXPECT_EQ(grade().unusable_slots, 0);
  EXPECT_EQ(grade().frames_tardy, affected);
  EXPECT_EQ(grade().honest, std::ssize(model->channels) - model->stations[affected].first_channel);
}

TEST_F(AsSent, AFrameForAStruckConcentratorIsNotOwed) {
  departures.strike(1, time + 10ms, time + 1s);
  departures.read(record(1ms));
  EXPECT_EQ(grade().unusable_slots, 0);
}

TEST_F(AsSent, AFrameIsOwedOnceItsStationHasHadTheTimeToTurnToASpare) {
  departures.strike(1, time - 250ms, time + 1s);
  departures.read(record(1ms));
  EXPECT_EQ(grade().unusable_slots, 1);
  departures.strike(2, time - 1s, time + 1s);
  EXPECT_EQ(departures.on_time(slot, 0ms).front(), 0) << "no concentrator is left";
}

TEST_F(AsSent, TheLedgerOwesItLikewise) {
  site.models = {{0, model}};
  for (const auto& [since, is_owed] : {std::pair{249ms, false}, {250ms, true}}) {
    Ledger ledger(site, time, 1s, false);
    ledger.set_working(1, false, time - since);
    const auto witness = ledger.make_witness();
    for (const grid::Station& station : model->stations) {
      witness->see({simulation::Happening::made_honest, time, station.id, slot});
      witness->see({simulation::Happening::sent, time, station.id, slot, 1});
    }
    const Grade graded = Grader(*model, 20ms, &ledger).grade(*world, slot, lacking_answer());
    EXPECT_EQ(graded.honest, is_owed ? std::ssize(model->channels) : 0);
  }
}

TEST_F(AsSent, AFaultElsewhereOrAtAnotherTimeExcusesNothing) {
  departures.strike(1, time - 1s, time);
  departures.strike(1, time + 40ms, time + 1s);
  departures.strike(3, time - 1s, time + 1s);
  departures.read(record(1ms));
  EXPECT_EQ(grade().unusable_slots, 1);
}

TEST_F(AsSent, AFrameArrivesNoSoonerThanTheProbeAheadOfItOrTheQuickest) {
  const auto probed = [&](std::initializer_list<Duration> left_and_arrived, Transits::Bound bound = {}) {
    Bytes probes;
    for (const Duration after : left_and_arrived) Writer{probes}((time + after).time_since_epoch().count());
    write_file(folder.path() / "probes", std::string(as_text(probes)));
    Transits transits(bound);
    transits.read(site, "north", folder.path() / "probes");
    return transits;
  };
  const Transits transits = probed({16ms, 16200us, 17ms, 25ms});
  EXPECT_EQ(transits.arrival(1, time + 1ms), time + 1200us);
  EXPECT_EQ(transits.arrival(1, time + 16900us), time + 17100us);
  EXPECT_EQ(transits.arrival(1, time + 18ms), time + 25ms);
  EXPECT_EQ(probed({16ms, 15900us}).arrival(1, time + 18ms), time + 18ms);
  const Transits latest = probed({16ms, 16200us, 17ms, 25ms}, Transits::Bound::latest);
  EXPECT_EQ(latest.arrival(1, time + 15ms), time + 16200us);
  EXPECT_EQ(latest.arrival(1, time + 16900us), time + 25ms);
  EXPECT_EQ(probed({}).arrival(1, time + 18ms), time + 18ms);
  EXPECT_EQ(transits.arrival(2, time + 18ms), time + 18ms);

  deal(site, record(18ms), transits, slot, slot + 1, {folder.path() / "share"});
  departures.read(folder.path() / "share");
  EXPECT_EQ(std::ranges::count(departures.on_time(slot, 0ms), 0), affected);
}

TEST_F(AsSent, RecordsThatLeaveOutAStationOrTheEndAreRefused) {
  departures.read(record(1ms, 1));
  EXPECT_THROW(departures.require_every_station(), Error);
  EXPECT_THROW(Departures(site, world, slot, slot + 2).read(record(1ms)), Error);
  EXPECT_THROW(departures.read(folder.path() / "none"), Error);
}

}  // namespace
}  // namespace meridian::bench
