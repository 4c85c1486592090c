#include "web/incidents.hpp"

#include <gtest/gtest.h>

#include "site/small_site.hpp"
#include "web/onsets.hpp"
#include "web/slow_stations.hpp"

namespace meridian::web {
namespace {

using namespace meridian::testing;
using estimation::Reason;
using Findings = std::vector<wire::NamedFinding>;

Findings stations_with(Reason reason, std::initializer_list<StationId> ids) {
  Findings findings;
  for (const StationId id : ids)
    findings.push_back({estimation::Subject::station, estimation::Verdict::excluded, reason, id});
  return findings;
}

Findings operator+(Findings some, const Findings& more) {
  some.insert(some.end(), more.begin(), more.end());
  return some;
}

class IncidentsTest : public ::testing::Test {
 protected:
  void play(Duration span, const Findings& findings = {}) {
    client::Estimate estimate;
    estimate.findings = findings;
    estimate.cells = cells;
    archive[now] = findings;
    for (const Instant end = now + span; now < end; now += 50ms) {
      estimate.time = now;
      incidents.observe(estimate, site->models.front().model);
    }
  }

  void acknowledge(const Json& incident) {
    changes.push_back(
        change_by(Role::operator_, changes.size() + 1, {site::AcknowledgeIncident{incident["id"]}}, now));
    site = site::apply_changes(origin, changes, now);
  }

  // The archive goes on while the gateway is down.
  enum class Disk : std::uint8_t { lost, kept };
  void restart(const Findings& findings, Disk disk = Disk::lost) {
    archive[now] = findings;
    now += 20s;
    const Bytes file = std::exchange(incidents, {}).stored();
    if (disk == Disk::kept) incidents.adopt(file);
    play(1s, findings);
    date();
  }

  void date() {
    const Incidents::Undated undated = incidents.undated();
    incidents.date(undated, find_onsets(undated, [&](Instant time) {
                     ++looks;
                     Incidents::Troubles named;
                     if (time < archive.begin()->first) return named;
                     for (const auto& finding : std::prev(archive.upper_bound(time))->second)
                       named.insert(Incidents::trouble_of(finding).value_or(Incidents::Trouble{}));
                     return named;
                   }));
  }

  void expect_start(const Json& incident, Instant start) {
    EXPECT_LE(abs(parse_time(incident["start"].get<std::string>()).value_or(Instant{}) - start), 50ms)
        << incident;
  }

  [[nodiscard]] Json list() const { return incidents.describe(*site); }

  Instant now = test_time;
  site::SitePtr origin = std::make_shared<site::Site>(small_site());
  std::vector<site::ChangePtr> changes;
  site::SitePtr site = site::apply_changes(origin, {}, now);
  Incidents incidents;
  std::map<Instant, Findings> archive;  // What was named from each time on.
  int looks = 0;
  std::vector<client::CellOutcome> cells;
};

TEST_F(IncidentsTest, BlipsAndSlowStationsAreNoIncident) {
  for (StationId id = 1; id < 20; ++id) play(150ms, stations_with(Reason::residual, {id}));
  play(2s, stations_with(Reason::not_due, {1, 2, 3}));
  EXPECT_EQ(list(), Json::array());
}

TEST_F(IncidentsTest, ASlowStationsTroubleCountsThoughNoSampleMeetsItsFrames) {
  const SlotRate rate{60};
  for (const int station_rate : {1, 10, 15, 20}) {
    incidents = {};
    SlowStations slow;
    const Slot first = rate.nearest(test_time) / 60 * 60;
    for (Slot slot = first; slot < first + 300; ++slot) {
      client::Estimate estimate;
      estimate.time = rate.time_of(slot);
      if (last_due_slot({.rate = station_rate}, rate, slot) != slot) {
        estimate.findings = stations_with(Reason::not_due, {1, 2});
      } else {
        estimate.findings = stations_with(Reason::no_frame, {1});
        if (slot == first + 60) estimate.findings = stations_with(Reason::no_frame, {1, 2});  // A stray.
      }
      slow.note(estimate);
      if (slot % 3 == 1) incidents.observe(estimate, site->models.front().model, slow.carried());
    }
    ASSERT_EQ(list().size(), 1U) << station_rate;
    EXPECT_EQ(list()[0]["stations"], Json({1}));
    EXPECT_EQ(list()[0]["recovered"], 0);
  }
}

TEST_F(IncidentsTest, EachKindIsOneIncidentWithItsStartAndEvidence) {
  play(1s, stations_with(Reason::contradicts_neighbours, {1, 2, 3, 4}) +
               stations_with(Reason::no_frame, {5, 6}) + stations_with(Reason::clock_unlocked, {7}) +
               stations_with(Reason::copies_differ, {8}) +
               Findings{{estimation::Subject::branch, {}, Reason::branch_open, 0, "1-2/1"}});
  std::map<std::string, Json> by_kind;
  for (const Json& incident : list()) by_kind[incident["kind"]] = incident;
  EXPECT_EQ(list().size(), 5U);
  EXPECT_EQ(by_kind["likely attack"]["stations"], Json({1, 2, 3, 4}));
  EXPECT_EQ(by_kind["likely attack"]["start"], format_time(test_time));
  EXPECT_EQ(by_kind["link"]["reasons"], Json({"no frame"}));
  EXPECT_EQ(by_kind["clock"]["stations"], Json({7}));
  EXPECT_EQ(by_kind["concentrator"]["stations"], Json({8}));
  EXPECT_EQ(by_kind["model"]["others"], Json({"1-2/1"}));
  EXPECT_EQ(by_kind["model"]["areas"], Json({1}));
}

TEST_F(IncidentsTest, StrayLostFramesKeepNoOutageOpen) {
  play(1s, stations_with(Reason::no_frame, {5, 6}));
  for (int second = 0; second < 6; ++second) {
    play(950ms);
    play(50ms, stations_with(Reason::no_frame, {5}));
  }
  ASSERT_EQ(list().size(), 1U);
  EXPECT_EQ(list()[0]["open"], false);
}

TEST_F(IncidentsTest, AnAccusedConcentratorsStationsJoinItsIncidentHoweverLate) {
  const grid::Model& model = *site->models.front().model;
  const Findings accusation{{estimation::Subject::concentrator,
                             {},
                             Reason::concentrator_disagrees,
                             0,
                             model.stations[model.find_station(5)].concentrators[1]}};
  play(15s, accusation);
  play(1s, accusation + stations_with(Reason::quarantined, {5}) + stations_with(Reason::copies_differ, {5}));
  ASSERT_EQ(list().size(), 1U);
  EXPECT_EQ(list()[0]["kind"], "concentrator");
  EXPECT_EQ(list()[0]["stations"], Json({5}));
}

TEST_F(IncidentsTest, AnOpenIncidentGivesOnlyItsPresentEvidence) {
  play(1s, stations_with(Reason::branch_in_doubt, {5}));
  play(6s, stations_with(Reason::branch_open, {5}));
  EXPECT_EQ(list()[0]["reasons"], Json({"branch open"}));
  play(6s);
  EXPECT_EQ(list()[0]["reasons"].size(), 2U);
}

TEST_F(IncidentsTest, AFewBadSensorsAreNoAttackButOneFalseSignatureIs) {
  play(1s, stations_with(Reason::residual, {1, 2, 3}) + stations_with(Reason::contradicts_neighbours, {4}));
  EXPECT_EQ(list()[0]["kind"], "sensor or forgery");
  play(1s, stations_with(Reason::frozen_value, {1, 2}));
  EXPECT_EQ(list()[0]["reasons"], Json({"residual", "frozen value", "contradicts neighbours"}));
  play(1s, stations_with(Reason::bad_signature, {1}));
  EXPECT_EQ(list()[0]["kind"], "likely attack");
}

TEST_F(IncidentsTest, AFlappingLinkIsOneIncidentThatEnds) {
  for (int flap = 0; flap < 30; ++flap) {
    play(500ms, stations_with(Reason::no_frame, {1}));
    play(1500ms);
  }
  ASSERT_EQ(list().size(), 1U);
  EXPECT_EQ(list()[0]["open"], true);
  play(Incidents::quiet_span);
  EXPECT_EQ(list()[0]["open"], false);
}

TEST_F(IncidentsTest, AnOpenIncidentListsOnlyWhatIsStillAffected) {
  play(1s, stations_with(Reason::no_frame, {1, 2, 3}));
  play(6s, stations_with(Reason::no_frame, {2}));
  EXPECT_EQ(list()[0]["stations"], Json({2}));
  EXPECT_EQ(list()[0]["recovered"], 2);
}

TEST_F(IncidentsTest, AnAcknowledgedIncidentHidesNoNewTroubleInItsArea) {
  const Findings old = stations_with(Reason::residual, {1});
  play(20s, old);
  acknowledge(list()[0]);
  play(1s, old + stations_with(Reason::contradicts_signed, {2, 3, 4}));
  ASSERT_EQ(list().size(), 2U);
  EXPECT_EQ(list()[0]["kind"], "likely attack");
  EXPECT_FALSE(list()[0].contains("acknowledged"));
  EXPECT_EQ(list()[1]["acknowledged"]["by"], "operator");
}

TEST_F(IncidentsTest, AnAcknowledgementLapsesWhenTroubleSpreadsOrReturns) {
  play(1s, stations_with(Reason::no_frame, {1}));
  acknowledge(list()[0]);
  EXPECT_TRUE(list()[0].contains("acknowledged"));
  play(1s, stations_with(Reason::no_frame, {1, 2}));
  EXPECT_FALSE(list()[0].contains("acknowledged"));
  acknowledge(list()[0]);
  EXPECT_TRUE(list()[0].contains("acknowledged"));
  play(10s);
  play(1s, stations_with(Reason::no_frame, {1}));
  EXPECT_FALSE(list()[0].contains("acknowledged"));
  EXPECT_TRUE(list()[1].contains("acknowledged"));
}

TEST_F(IncidentsTest, AnIdFromBeforeTroubleSpreadAcknowledgesNothing) {
  play(3s, stations_with(Reason::no_frame, {1}));
  const Json as_it_was = list()[0];
  play(3s, stations_with(Reason::no_frame, {1, 2}));
  ASSERT_EQ(list().size(), 1U);
  acknowledge(as_it_was);
  EXPECT_FALSE(list()[0].contains("acknowledged"));
  acknowledge(list()[0]);
  EXPECT_TRUE(list()[0].contains("acknowledged"));
}

TEST_F(IncidentsTest, AGatewayThatStoodStillAsTroubleBeganHonoursTheAcknowledgement) {
  const Findings link = stations_with(Reason::no_frame, {1});
  Incidents other;
  play(11s);
  play(5s, link);
  const Json seen_there = list()[0];
  std::swap(incidents, other);
  now -= 16s;
  play(11s);
  now += 4s;
  play(1s, link);
  incidents.adopt(other.stored());
  play(1s, link);
  acknowledge(seen_there);
  EXPECT_TRUE(list()[0].contains("acknowledged"));
}

TEST_F(IncidentsTest, AnAcknowledgementIsOfOneIncidentThoughAStationHasBeenInTwo) {
  for (const int chosen : {0, 1}) {
    play(20s);
    incidents = {};
    play(11s);
    play(1s, stations_with(Reason::no_frame, {1, 2}));
    play(11s, stations_with(Reason::no_frame, {2}));
    play(1s, stations_with(Reason::no_frame, {1, 2}));
    ASSERT_EQ(list().size(), 2U);
    acknowledge(list()[chosen]);
    EXPECT_TRUE(list()[chosen].contains("acknowledged"));
    EXPECT_FALSE(list()[1 - chosen].contains("acknowledged"));
  }
}

TEST_F(IncidentsTest, ABranchThatIsOpenAsModelledIsNoTrouble) {
  play(1s, {{estimation::Subject::channel, estimation::Verdict::excluded, Reason::branch_open, 1, "I1"},
            {estimation::Subject::breaker, estimation::Verdict::flagged, Reason::branch_open, 1, "CB1"}});
  EXPECT_TRUE(list().empty());
}

TEST_F(IncidentsTest, AnotherGatewayHonoursTheAcknowledgement) {
  Incidents other;
  play(100ms, stations_with(Reason::no_frame, {1, 2}));
  std::swap(incidents, other);
  play(1s, stations_with(Reason::no_frame, {1, 2}));
  const Json seen_here = list()[0];
  std::swap(incidents, other);
  now -= 1s;
  play(1s, stations_with(Reason::no_frame, {1, 2}));
  ASSERT_NE(list()[0]["id"], seen_here["id"]);
  acknowledge(seen_here);
  EXPECT_TRUE(list()[0].contains("acknowledged"));
}

TEST_F(IncidentsTest, ARestartKeepsIncidentsApartWithTheirStartsAndAcknowledgements) {
  const Findings old = stations_with(Reason::no_frame, {1, 2});
  play(1s, old);
  acknowledge(list()[0]);
  now += 24h * 30;
  const Instant second_start = now;
  const Findings both = old + stations_with(Reason::no_frame, {3});
  play(1min, both);
  restart(both);
  ASSERT_EQ(list().size(), 2U);
  expect_start(list()[0], second_start);
  EXPECT_EQ(list()[0]["stations"], Json({3}));
  EXPECT_FALSE(list()[0].contains("acknowledged"));
  expect_start(list()[1], test_time);
  EXPECT_EQ(list()[1]["reasons"], Json({"no frame"}));
  EXPECT_TRUE(list()[1].contains("acknowledged"));
  EXPECT_LT(looks, 300);
  EXPECT_TRUE(incidents.undated().troubles.empty());
}

TEST_F(IncidentsTest, AnAcknowledgementOutlastsARestartAndTheStationThatItNames) {
  play(1s, stations_with(Reason::no_frame, {1, 2}));
  acknowledge(list()[0]);
  restart(stations_with(Reason::no_frame, {2}));
  EXPECT_TRUE(list()[0].contains("acknowledged"));
}

TEST_F(IncidentsTest, ARestartRevivesNoAcknowledgementThatLapsed) {
  const Findings link = stations_with(Reason::no_frame, {5});
  play(1s, link + stations_with(Reason::residual, {1}));
  for (const Json& incident : list()) acknowledge(incident);
  const Findings attack = stations_with(Reason::bad_signature, {1});
  play(30s, attack);
  play(10s, link + attack);
  restart(link + attack);
  ASSERT_EQ(list().size(), 2U);
  EXPECT_EQ(list()[1]["kind"], "likely attack");
  for (const Json& incident : list()) EXPECT_FALSE(incident.contains("acknowledged")) << incident;
}

TEST_F(IncidentsTest, ARestartBridgesNoShortRecovery) {
  const Findings link = stations_with(Reason::no_frame, {5});
  for (Duration again = 1s; again < 10s; again += 700ms) {
    play(8s, link);
    play(Incidents::quiet_span + 500ms);
    const Instant returned = now;
    play(again, link);
    restart(link);
    expect_start(list()[0], returned);
  }
}

TEST_F(IncidentsTest, AFlappingLinkKeepsItsStartThroughARestart) {
  for (int flap = 0; flap < 30; ++flap) {
    play(700ms, stations_with(Reason::no_frame, {1}));
    play(1300ms);
  }
  restart(stations_with(Reason::no_frame, {1}));
  EXPECT_LT(list()[0]["start"], format_time(test_time + Incidents::quiet_span));
}

TEST_F(IncidentsTest, WithItsDiskAGatewayListsWhatItDidBefore) {
  play(11s);
  play(1s, stations_with(Reason::bad_signature, {1}) + stations_with(Reason::no_frame, {2, 3}));
  acknowledge(list()[0]);
  play(10s);
  const Findings going = stations_with(Reason::residual, {4});
  play(1s, stations_with(Reason::bad_signature, {4}));
  Json before = list();
  ASSERT_EQ(before.size(), 3U);
  for (int life = 0; life < 2; ++life) {
    restart(going, Disk::kept);
    Json after = list();
    ASSERT_EQ(after.size(), 3U);
    for (const char* same : {"id", "kind", "open", "start", "stations"})
      EXPECT_EQ(after[0][same], before[0][same]);
    EXPECT_EQ(after[1], before[1]);
    EXPECT_EQ(after[2], before[2]);
  }
}

TEST_F(IncidentsTest, WithItsDiskAnIncidentThatHasPartlyRecoveredStaysOne) {
  play(11s);
  play(1s, stations_with(Reason::bad_signature, {1, 2}));
  acknowledge(list()[0]);
  const Findings going = stations_with(Reason::residual, {2});
  play(8s, going);
  const Json before = list();
  restart(going, Disk::kept);
  ASSERT_EQ(list().size(), 1U);
  for (const char* same : {"id", "kind", "open", "start", "stations", "recovered", "acknowledged"})
    EXPECT_EQ(list()[0][same], before[0][same]) << same;
  play(6s);
  EXPECT_EQ(list()[0]["open"], false);
}

TEST_F(IncidentsTest, WithItsDiskAnAcknowledgementOutlastsTheArchive) {
  const Findings link = stations_with(Reason::no_frame, {5});
  play(1s, link);
  date();
  play(1s, link);
  acknowledge(list()[0]);
  play(1min, link);
  archive = {{now - 10s, link}};
  restart(link, Disk::kept);
  ASSERT_EQ(list().size(), 1U);
  expect_start(list()[0], test_time);
  EXPECT_TRUE(list()[0].contains("acknowledged"));
}

TEST_F(IncidentsTest, WithItsDiskNoRecoveryThatItSawIsOverlooked) {
  const Findings link = stations_with(Reason::no_frame, {5});
  play(11s);
  play(1s, link);
  acknowledge(list()[0]);
  play(6s);
  const Instant returned = now;
  play(10min, link);
  restart(link, Disk::kept);
  ASSERT_EQ(list().size(), 2U);
  expect_start(list()[0], returned);
  EXPECT_FALSE(list()[0].contains("acknowledged"));
}

TEST_F(IncidentsTest, WithANewDiskAGatewayListsWhatAnotherHas) {
  const Findings link = stations_with(Reason::no_frame, {5});
  play(11s);
  play(1s, link);
  acknowledge(list()[0]);
  play(6s);
  play(10min, link);
  const Json before = list();
  const Bytes others = std::exchange(incidents, {}).stored();
  now += 20s;
  play(1s, link);
  incidents.adopt(others);
  date();
  incidents.adopt(others);  // A third gateway's.
  ASSERT_EQ(list().size(), 2U);
  for (const char* same : {"id", "open", "start"}) EXPECT_EQ(list()[0][same], before[0][same]) << same;
  EXPECT_FALSE(list()[0].contains("acknowledged"));
  EXPECT_EQ(list()[1], before[1]);
}

TEST_F(IncidentsTest, ALargeOneIsWholeAgainFromItsPartsInTheLogbook) {
  Findings many(9000, stations_with(Reason::no_frame, {1}).front());
  for (StationId id = 0; auto& finding : many) finding.station = ++id;
  play(11s);
  play(500ms, many);
  play(6s);
  const Json before = list();
  const std::vector<Incidents::Part> parts = std::exchange(incidents, {}).stored_parts();
  ASSERT_EQ(parts.size(), 3U);
  play(1s);
  incidents.adopt_parts(std::vector<ByteView>{parts[2].bytes, parts[0].bytes, parts[1].bytes});
  EXPECT_EQ(list(), before);
}

TEST_F(IncidentsTest, AGatewayTakesFromAnotherOnlyWhatItWasNotWatching) {
  const auto trouble_at = [&](StationId station) {
    play(11s);
    play(1s, stations_with(Reason::no_frame, {station}));
    play(6s);
  };
  trouble_at(1);
  Incidents absent;
  absent.restore(incidents.stored());
  trouble_at(2);
  const Instant back = now;
  play(1s, stations_with(Reason::no_frame, {3}));
  const Json whole = list();
  const Bytes others = std::exchange(incidents, std::move(absent)).stored();
  now = back;
  play(1s, stations_with(Reason::no_frame, {3}));
  incidents.adopt(others);
  EXPECT_EQ(list(), whole);
}

TEST_F(IncidentsTest, AGatewayLearnsHowAnIncidentSpreadWhileItWasDown) {
  play(11s);
  play(1s, stations_with(Reason::residual, {1}));
  Incidents absent;
  absent.restore(incidents.stored());
  play(8s, stations_with(Reason::residual, {1, 2}) + stations_with(Reason::bad_signature, {3}));
  play(6s);
  const Json whole = list();
  const Bytes others = std::exchange(incidents, std::move(absent)).stored();
  play(1s);
  incidents.adopt(others);
  ASSERT_EQ(list().size(), whole.size());
  for (const char* same : {"id", "kind", "last_seen", "stations"}) EXPECT_EQ(list()[0][same], whole[0][same]);
}

TEST_F(IncidentsTest, AGatewayTakesWhatALostCellHidOnceThatHasEnded) {
  const Findings seen_by_both = stations_with(Reason::clock_unlocked, {1});
  play(11s);
  play(2s, seen_by_both + stations_with(Reason::no_frame, {2}));
  play(6s);
  const Json whole = list();
  const Bytes others = std::exchange(incidents, {}).stored();
  now = test_time;
  play(11s);
  play(2s, seen_by_both);
  incidents.adopt(others);
  EXPECT_EQ(list().size(), 1U) << "it may yet see it itself";
  play(11s);
  for (int times = 0; times < 2; ++times) incidents.adopt(others);
  EXPECT_TRUE(std::ranges::is_permutation(list(), whole)) << list();
}

TEST_F(IncidentsTest, AnIncidentThatEndedUndatedIsTakenOnce) {
  play(1s, stations_with(Reason::no_frame, {1}));
  play(6s);
  const Json before = list();
  const Bytes others = incidents.stored();
  incidents.adopt(others);
  EXPECT_EQ(list(), before);
  incidents = {};
  play(1s);
  for (int times = 0; times < 2; ++times) incidents.adopt(others);
  EXPECT_EQ(list(), before);
}

TEST_F(IncidentsTest, ADamagedFileIsRefusedWhole) {
  play(1s, stations_with(Reason::no_frame, {5}));
  const Bytes file = std::exchange(incidents, {}).stored();
  for (std::size_t at = 0; at < file.size(); ++at) {
    Bytes damaged = file;
    damaged[at] ^= 1;
    EXPECT_THROW(incidents.restore(damaged), Malformed);
    EXPECT_THROW(incidents.restore(ByteView(file).first(at)), Malformed);
  }
  EXPECT_EQ(list(), Json::array());
}

TEST_F(IncidentsTest, AGatewayThatWasCutOffListsAnIncidentOnce) {
  const Findings old = stations_with(Reason::no_frame, {1});
  play(1s, old);
  acknowledge(list()[0]);
  now += 1min;
  play(1s, old + stations_with(Reason::no_frame, {2}));
  date();
  play(1s, old + stations_with(Reason::no_frame, {2}));
  ASSERT_EQ(list().size(), 2U);
  EXPECT_FALSE(list()[0].contains("acknowledged"));
  EXPECT_TRUE(list()[1].contains("acknowledged"));
  EXPECT_EQ(list()[1]["open"], true);
}

TEST_F(IncidentsTest, ALostCellEndsNoneOfItsIncidents) {
  Findings attack = stations_with(Reason::bad_signature, {1});
  attack.front().cell = 2;
  play(1s, attack);
  cells = {{.cell = 1, .version = 1}, {.cell = 2, .version = 0}};
  play(1min);
  EXPECT_EQ(list()[0]["open"], true);
  cells.back().version = 1;
  play(6s);
  EXPECT_EQ(list()[0]["open"], false);
}

TEST_F(IncidentsTest, AnIdOfTheFirstReleaseIsHonoured) {
  play(1s, stations_with(Reason::no_frame, {1}));
  acknowledge({{"id", "link:1:" + format_time(test_time + Incidents::debounce)}});
  EXPECT_TRUE(list()[0].contains("acknowledged"));
}

TEST_F(IncidentsTest, TheListIsBounded) {
  for (std::size_t round = 0; round < Incidents::kept_max + 20; ++round) {
    play(500ms, stations_with(Reason::no_frame, {1}));
    now += 1min;
  }
  EXPECT_EQ(list().size(), Incidents::kept_max);
}

TEST(Outages, ALookIntoOneTakesTheEstimateBeforeIt) {
  int reads = 0;
  const auto is_estimated = [&](Slot slot) {
    ++reads;
    return (slot >= 9000 && slot <= 9500 && slot != 9100) || slot >= 10700;
  };
  Outages outages(5000);
  EXPECT_EQ(outages.last_estimated(10700, is_estimated), 10700);
  EXPECT_EQ(outages.last_estimated(10699, is_estimated), 9500);
  EXPECT_EQ(outages.last_estimated(9100, is_estimated), 9099);
  EXPECT_EQ(outages.last_estimated(8999, is_estimated), 8999);
  reads = 0;
  EXPECT_EQ(outages.last_estimated(9501, is_estimated), 9500);
  EXPECT_EQ(outages.last_estimated(8000, is_estimated), 8000);
  EXPECT_EQ(reads, 0);
}

TEST_F(IncidentsTest, AnAcknowledgementCoversNoSubjectThatJoinedJustAfterItsId) {
  play(300ms, stations_with(Reason::no_frame, {1, 2}));
  const Json seen = list()[0];
  play(300ms, stations_with(Reason::no_frame, {1, 2, 3}));
  acknowledge(seen);
  EXPECT_FALSE(list()[0].contains("acknowledged"));
  acknowledge(list()[0]);
  EXPECT_TRUE(list()[0].contains("acknowledged"));
}

TEST_F(IncidentsTest, TheIdOfALargeIncidentFitsInAChange) {
  Findings many;
  for (StationId id = 1; id <= 500; ++id) many = many + stations_with(Reason::bad_signature, {id});
  play(1s, many);
  acknowledge(list()[0]);
  EXPECT_TRUE(list()[0].contains("acknowledged"));
}

}  // namespace
}  // namespace meridian::web
