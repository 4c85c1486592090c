#include "client/merger.hpp"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "client/json.hpp"

namespace meridian::client {
namespace {

constexpr SlotRate rate{60};

Estimate estimate(Slot slot, std::uint32_t version = 1) {
  Estimate made;
  made.slot = slot;
  made.version = version;
  made.mark = version == 1 ? wire::Mark::first : wire::Mark::correction;
  return made;
}

struct Merging {
  explicit Merging(std::uint32_t every = 1)
      : merger(rate, 250ms, {.every = every, .corrections = true},
               {[this](const Estimate& one) { log += fmt::format("{} ", one.slot); },
                [this](const Skipped& one) { log += fmt::format("{}:{} ", one.slot, one.by); },
                [this](const Estimate& one) {
                  log += fmt::format("{}v{}{} ", one.slot, one.version,
                                     one.mark == wire::Mark::late ? "late" : "");
                },
                [this](std::uint64_t count) { log += fmt::format("missed:{} ", count); }}) {}

  std::string release(Slot slot, Duration age, bool may_give_up = true) {
    merger.release(rate.time_of(slot) + age, may_give_up);
    return std::exchange(log, "");
  }

  std::string log;
  Merger merger;
};

TEST(Merger, GivesOneFirstRecordATimestampAndEachCorrectionOnceAfterIt) {
  Merging m;
  for (const auto& one : {estimate(600), estimate(602), estimate(600), estimate(601, 2)}) m.merger.add(one);
  EXPECT_EQ(m.release(602, 30ms), "600 ");
  m.merger.add(estimate(601));
  EXPECT_EQ(m.release(602, 31ms), "601 601v2 602 ");
  for (const auto& one : {estimate(601, 2), estimate(602), estimate(601, 3)}) m.merger.add(one);
  EXPECT_EQ(m.release(602, 32ms), "601v3 ");
}

TEST(Merger, PrefersTheOtherGatewaysEstimateToASkip) {
  Merging m;
  m.merger.start_at(600);
  m.merger.add("a", {600, 603, "a", ""});
  EXPECT_EQ(m.release(600, 100ms), "");
  m.merger.add(estimate(600));
  m.merger.add("b", {601, 602, "b", ""});
  EXPECT_EQ(m.release(600, 100ms), "600 601:a ");
  EXPECT_EQ(m.release(602, 235ms), "602:a ");
}

TEST(Merger, WaitsForNoOtherGatewayAfterASkipForANarrowLink) {
  Merging m;
  m.merger.add("a", {600, 601, "a", narrow_link});
  m.merger.add(estimate(601));
  EXPECT_EQ(m.release(601, 40ms), "600:a 601 ");
}

TEST(Merger, SkipsInItsOwnNameBeforeTheDeadlineAndPassesOnTheLateEstimate) {
  Merging m(3);
  m.merger.start_at(601);
  EXPECT_EQ(m.release(606, 245ms, false), "");
  EXPECT_EQ(m.release(606, 245ms), "603:client 606:client ");
  m.merger.add(estimate(606));
  EXPECT_EQ(m.release(606, 260ms), "606v1late ");
}

TEST(Merger, CountsEachMissedTimestampOnceAndNoneThatAnotherGatewayBrought) {
  Merging m;
  for (const auto& one : {estimate(600), estimate(601), estimate(601, 2)}) m.merger.add(one);
  const wire::MissedVersions missed{1, {{599, 2}, {600, 2}, {601, 2}}};
  m.merger.add(missed);
  EXPECT_EQ(m.release(601, 30ms), "600 missed:1 601 601v2 ");
  m.merger.add(missed);
  EXPECT_EQ(m.release(601, 31ms), "");
}

TEST(Merger, DropsNoEstimateThatWaitsBehindALoneSkipByASlowClock) {
  Merging m;
  m.merger.add("a", {600, 601, "a", ""});
  std::string expected = "600:a ", log;
  for (Slot slot = 601; slot < 1600; ++slot) {
    m.merger.add(estimate(slot));
    log += m.release(slot, -20s);
    expected += fmt::format("{} ", slot);
  }
  EXPECT_EQ(log, expected);
}

TEST(Merger, HoldsALoneSkipOnlyUntilAnEstimateShowsThatItsDeadlineHasPassed) {
  Merging m;
  m.merger.add("a", {600, 614, "a", ""});
  m.merger.add(estimate(614));
  EXPECT_EQ(m.release(614, -20s), "");
  m.merger.add(estimate(616));
  EXPECT_TRUE(m.release(616, -20s).starts_with("600:a "));
}

TEST(Json, GivesAnUnobservableBusNoValueAndKeepsNamesAsText) {
  using enum estimation::BusStatus;
  Estimate one = estimate(600);
  one.buses =
      wire::pack_state({{{anchored, false, {0, 1}, 0.001, 0.004}, {unobservable, true, {1, 0}}}, {}}).buses;
  one.bus_numbers = std::make_shared<std::vector<std::int32_t>>(std::vector{7, 8});
  one.findings = {
      {estimation::Subject::channel, estimation::Verdict::flagged, estimation::Reason::residual, 40, "\"\n"}};
  const auto json = nlohmann::json::parse(to_json(one));
  EXPECT_EQ(json["buses"][0]["va"], 90);
  EXPECT_GE(json["buses"][0]["bound"], 0.004);
  EXPECT_LT(json["buses"][0]["bound"], 0.00404);
  EXPECT_EQ(json["buses"][1], R"({"bus":8,"status":"unobservable","dead":true})"_json);
  EXPECT_EQ(json["measurements"],
            R"([{"station":40,"channel":"\"\n","verdict":"flagged","reason":"residual"}])"_json);
}

TEST(Merger, ARelayAsksForWhatCameBeforeItAndPresumesNoLoss) {
  std::size_t missed = 0;
  Merger merger(rate, 250ms, {.corrections = true},
                {.on_correction = [](const Estimate&) {},
                 .on_missed_versions = [&](const std::vector<Missed>& some) { missed += some.size(); }});
  merger.start_at(6000);
  merger.reach_back(1);
  EXPECT_EQ(merger.start().places.at(0).versions, std::vector<std::uint32_t>(15 * 60));
  merger.add(wire::MissedVersions{1, {{5990, 1}}});
  merger.release(rate.time_of(6000), false);
  EXPECT_EQ(missed, 1U);
}

}  // namespace
}  // namespace meridian::client
