#include <gtest/gtest.h>

#include "gateway/subscriber.hpp"
#include "node/links_only_host.hpp"

namespace meridian::gateway {
namespace {

constexpr Slot start = 6000;

std::shared_ptr<site::Site> three_bus_site() {
  grid::Model model;
  model.network.buses = {{.number = 7}, {.number = 8, .area = 2}, {.number = 9}};
  model.cells = grid::CellMap(model.network);
  return std::make_shared<site::Site>(site::Site{.models = {{0, std::make_shared<grid::Model>(model)}}});
}

class Sequence : public ::testing::Test {
 protected:
  [[nodiscard]] Instant at(Slot slot, Duration age) const { return site->settings.rate.time_of(slot) + age; }

  void decide(Slot slot, Duration age, std::uint32_t version = 1, Digest model = {}) {
    estimation::State state;
    for (const double value : {1.0, 2.0, 3.0})
      state.buses.push_back({estimation::BusStatus::checked, false, value, 0.1});
    state.findings = {{estimation::Subject::zero_injection, 2}};
    wire::EstimateRecord record = wire::pack_state(state);
    record.slot = slot;
    record.version = version;
    record.model = model;
    sequence.add(at(slot, age), {slot, version, {}, std::make_shared<Bytes>(encode(record))});
    sequence.advance(at(slot, age), true);
  }

  Subscriber& ask(const Bytes& request) {
    subscribers.emplace_back(Outlet(link, {}), holdings).on_message(request);
    return subscribers.back();
  }

  Subscriber& subscribe(wire::Filter filter, Slot from_slot = 0) {
    return ask(encode(wire::Subscribe{std::move(filter), from_slot}));
  }

  [[nodiscard]] std::uint64_t told_of() const {
    std::uint64_t count = 0;
    for (const Bytes& message : link.sent) {
      if (kind_of(message) == wire::MissedCorrections::kind)
        count += decode<wire::MissedCorrections>(message).count;
    }
    return count;
  }

  std::shared_ptr<site::Site> site = three_bus_site();
  node::LinksOnlyHost link;
  Holdings holdings{site, "gateway-1"};
  CataloguePtr catalogue = holdings.catalogues.of(site->models.front().model);
  Sequencer& sequence =
      holdings.sequences
          .try_emplace(
              1, site, 1, [this](const auto& record) { return holdings.catalogues.find(record.model); },
              start)
          .first->second;
  std::list<Subscriber> subscribers;
};

TEST_F(Sequence, SkipsBeforeTheDeadlineAndSaysWhy) {
  const Instant due = sequence.advance(at(start, 0ms), false);
  EXPECT_LT(due, at(start, 250ms));
  sequence.advance(due, false);
  ASSERT_EQ(sequence.next_slot(), start + 1);
  EXPECT_STREQ(sequence.first_record(start).skip_reason, "no majority of estimators reachable");
  EXPECT_EQ(sequence.advance(due, false), sequence.advance(due, true));
  sequence.advance(due + 1s, true);
  EXPECT_EQ(sequence.next_slot(), start + 61);
  sequence.advance(due + 1s, false);
  EXPECT_GT(sequence.next_slot(), start + 61);
}

TEST_F(Sequence, AStuckSlotDoesNotHoldItsSuccessorsToTheirDeadlinesAndComesLate) {
  decide(start + 1, 30ms);
  decide(start + 1, 90ms, 2);
  EXPECT_EQ(sequence.next_slot(), start);
  EXPECT_EQ(sequence.next_correction(), 0);
  sequence.advance(at(start + 1, 180ms), true);
  ASSERT_EQ(sequence.next_slot(), start + 2);
  EXPECT_FALSE(sequence.first_record(start).estimate);
  EXPECT_TRUE(sequence.first_record(start + 1).estimate);
  decide(start, 300ms);
  const auto mark = [&](int number) { return sequence.correction(number).mark(); };
  ASSERT_EQ(sequence.next_correction(), 2);
  EXPECT_EQ(mark(0), wire::Mark::correction);
  EXPECT_EQ(mark(1), wire::Mark::late);
}

TEST_F(Sequence, ASlotThatWaitsOutALongWaitIsNotSkippedForItsSuccessor) {
  site->settings = {.wait = 180ms, .hop = 30ms, .deadline = 500ms};
  decide(start + 1, 20ms);
  sequence.advance(at(start, 240ms), true);
  decide(start, 240ms);
  EXPECT_TRUE(sequence.first_record(start).estimate);
}

TEST_F(Sequence, APromptSubscriberIsNeverCalledSlowUnderALongDeadline) {
  site->settings.deadline = 5s;
  Subscriber& subscriber = subscribe({});
  link.sent.clear();
  for (Slot slot = start; slot < start + 600; ++slot) {
    // Five seconds of slots fall due at once when a later one is decided.
    slot < start + 400 ? void(sequence.advance(at(slot, 30ms), false)) : decide(slot, 30ms);
    subscriber.send_first_records();
  }
  ASSERT_EQ(link.sent.size(), 600);
  for (int index = 0; index < 400; ++index) EXPECT_NE(decode<wire::Skip>(link.sent[index]).reason, too_slow);
}

TEST_F(Sequence, ADecisionOfTheFutureSkipsNothing) {
  for (const Slot ahead : {60, 60 * 3600})
    sequence.add(at(start, 0ms), {start + ahead, 1, {}, std::make_shared<Bytes>(Bytes{99})});
  sequence.advance(at(start, 160ms), true);
  EXPECT_EQ(sequence.next_slot(), start);
}

TEST_F(Sequence, SendsALateEstimateOnlyToWhomItWasSkippedFor) {
  Subscriber& skipped = subscribe({.corrections = true});
  sequence.advance(at(start, 235ms), true);
  skipped.send_first_records();
  Subscriber& resumed = subscribe({.corrections = true}, start + 1);
  decide(start, 240ms);
  link.sent.clear();
  resumed.send_corrections();
  EXPECT_TRUE(link.sent.empty());
  skipped.send_corrections();
  EXPECT_EQ(decode<wire::Delivery>(link.sent.at(0)).mark, wire::Mark::late);
}

TEST_F(Sequence, ResumesWithExactlyTheCorrectionsThatTheSubscriberLacks) {
  for (Slot slot = start; slot < start + 3; ++slot) decide(slot, 30ms);
  sequence.advance(at(start + 3, 235ms), true);
  for (Slot slot = start; slot < start + 3; ++slot) decide(slot, 290ms, 2);
  decide(start + 3, 250ms);
  for (Slot slot = start + 4; slot < start + 60; ++slot) decide(slot, 30ms);

  // It began at start + 1, has that slot's correction, and was told elsewhere that start + 3 is skipped.
  std::vector<std::uint32_t> versions(59, 1);
  versions[0] = 2;
  versions[2] = 0;
  Subscriber& subscriber = ask(encode(wire::Resume{{{.corrections = true}, start + 60}, versions}));
  link.sent.clear();
  subscriber.send_corrections();
  decide(start + 60, 30ms);
  subscriber.send_corrections();
  ASSERT_EQ(link.sent.size(), 2);
  EXPECT_EQ(decode<wire::Delivery>(link.sent[0]).slot, start + 2);
  EXPECT_EQ(decode<wire::Delivery>(link.sent[1]).mark, wire::Mark::late);
}

TEST_F(Sequence, OneThatResumesAheadGetsWhatWasSkippedForIt) {
  decide(start, 30ms);
  Subscriber& subscriber = ask(encode(wire::Resume{{{.corrections = true}, start + 3}, {1, 0, 0}}));
  link.sent.clear();
  for (Slot slot = start + 1; slot < start + 3; ++slot) {
    decide(slot, 30ms);
    subscriber.send_first_records();
    subscriber.send_corrections();
  }
  ASSERT_EQ(link.sent.size(), 2);
  for (const Bytes& one : link.sent) EXPECT_EQ(decode<wire::Delivery>(one).mark, wire::Mark::late);
}

TEST_F(Sequence, AResumedFeedIsToldOfTheCorrectionsThatAreGone) {
  for (Slot slot = start; slot < start + 3; ++slot) decide(slot, 30ms);
  for (Slot slot = start; slot < start + 2; ++slot) decide(slot, 100ms, 2);
  for (Slot slot = start + 3; slot < start + 300; ++slot) decide(slot, 30ms);

  // It has the first correction but not the second, and start + 2 was skipped for it.
  std::vector<std::uint32_t> versions(300, 1);
  versions[0] = 2;
  versions[2] = 0;
  ask(encode(wire::Resume{{{.corrections = true}, start + 300}, versions}));
  EXPECT_EQ(decode<wire::MissedCorrections>(link.sent.back()).count, 2);
}

TEST_F(Sequence, AResumedFeedThatLacksNothingIsToldOfNothing) {
  for (Slot slot = start; slot < start + 200; ++slot) {
    decide(slot, 30ms);
    decide(slot, 40ms, 2);
  }
  Subscriber& subscriber =
      ask(encode(wire::Resume{{{.corrections = true}, start + 200}, std::vector<std::uint32_t>(200, 2)}));
  link.queued = 1;
  for (Slot slot = start + 200; slot < start + 300; ++slot) decide(slot, 30ms);
  link.queued = 0;
  subscriber.send_first_records();
  subscriber.send_corrections();
  EXPECT_EQ(told_of(), 0);
}

TEST_F(Sequence, TellsOfWhatTheGatewayItselfMissedOnlyThoseWhoLackIt) {
  Subscriber& subscriber = subscribe({.every = 2, .corrections = true});
  for (Slot slot = start; slot < start + 6; ++slot) decide(slot, 30ms);
  sequence.advance(at(start + 6, 235ms), true);
  subscriber.send_first_records();
  sequence.add_loss(start - 2, 2);  // Before it began.
  sequence.add_loss(start, 2);
  sequence.add_loss(start, 3);      // The same timestamp.
  sequence.add_loss(start + 1, 2);  // Not one of its own.
  sequence.add_loss(start + 2, 1);  // It came after all.
  sequence.add_loss(start + 4, 2);  // A newer one comes.
  sequence.add_loss(start + 6, 1);  // Skipped, and decided.
  sequence.advance(at(start + 6, 236ms), true);
  decide(start + 4, 270ms, 3);
  subscriber.send_corrections();
  EXPECT_EQ(told_of(), 2);
  EXPECT_EQ(decode<wire::Delivery>(link.sent.back()).version, 3);
}

TEST_F(Sequence, NoCorrectionGoesWhileTheKernelStillHoldsAFirstRecord) {
  Subscriber& subscriber = subscribe({.corrections = true});
  decide(start, 30ms);
  subscriber.send_first_records();
  decide(start, 100ms, 2);
  link.sent.clear();
  link.in_kernel = 5000;
  EXPECT_FALSE(subscriber.send_corrections());
  EXPECT_TRUE(link.sent.empty());
  link.in_kernel = 0;
  EXPECT_TRUE(subscriber.send_corrections());
  EXPECT_EQ(link.sent.size(), 1);
}

TEST_F(Sequence, AResumedFeedGetsAsLateWhatOnlyTheOtherGatewaySkipped) {
  for (Slot slot = start; slot < start + 3; ++slot) decide(slot, 30ms);
  decide(start + 1, 70ms, 2);
  Subscriber& subscriber = ask(encode(wire::Resume{{{.corrections = true}, start + 3}, {1, 0, 1}}));
  link.sent.clear();
  subscriber.send_corrections();
  ASSERT_EQ(link.sent.size(), 2);
  const auto late = decode<wire::Delivery>(link.sent[0]);
  EXPECT_EQ(std::tuple(late.slot, late.version, late.mark), std::tuple(start + 1, 1, wire::Mark::late));
  EXPECT_EQ(late.buses.size(), 3);
  EXPECT_EQ(decode<wire::Delivery>(link.sent[1]).version, 2);
}

TEST_F(Sequence, NeverReleasesAnOlderVersionAfterANewerOne) {
  sequence.advance(at(start, 235ms), true);
  for (const std::uint32_t version : {3, 1, 2, 4}) decide(start, 240ms, version);
  ASSERT_EQ(sequence.next_correction(), 2);
  EXPECT_EQ(sequence.correction(1).version(), 4);
}

TEST_F(Sequence, SpreadsABurstOfOldCorrectionsBetweenFirstRecordsAndLetsFreshOnesOvertake) {
  for (Slot slot = start; slot < start + 30; ++slot) decide(slot, 30ms);
  Subscriber& subscriber = subscribe({.corrections = true});
  decide(start + 30, 30ms);
  for (std::uint32_t version = 3; version <= 9; ++version) decide(start, 540ms, version);
  decide(start + 25, 130ms, 2);
  link.sent.clear();
  for (Slot slot = start + 31; slot <= start + 33; ++slot) {
    subscriber.send_first_records();
    subscriber.send_corrections();
    subscriber.send_corrections();
    decide(slot, 30ms);
  }
  std::vector<std::uint32_t> versions(link.sent.size());
  std::ranges::transform(link.sent, versions.begin(),
                         [](const Bytes& m) { return decode<wire::Delivery>(m).version; });
  EXPECT_EQ(versions, (std::vector<std::uint32_t>{1, 2, 3, 4, 5, 1, 6, 7, 8, 1, 9}));
}

TEST_F(Sequence, NeverReadsAnEstimateWithAnotherModel) {
  decide(start, 30ms, 1, Digest{1});
  EXPECT_EQ(sequence.next_slot(), start);
}

TEST_F(Sequence, SkipsAnEstimateOfAnUnknownFormatAndGoesOn) {
  for (const std::uint32_t version : {1, 2})
    sequence.add(at(start, 30ms), {start, version, {}, std::make_shared<Bytes>(Bytes{99, 1, 2})});
  decide(start + 1, 30ms);
  ASSERT_EQ(sequence.next_slot(), start + 2);
  EXPECT_STREQ(sequence.first_record(start).skip_reason, "this gateway can't read the estimate");
  EXPECT_TRUE(sequence.first_record(start + 1).estimate);
  EXPECT_EQ(sequence.corrections_released(), 0);
}

TEST_F(Sequence, FiltersByBusAreaAndRateButCountsEverything) {
  Subscriber& subscriber = subscribe({.all_buses = false, .buses = {9}, .areas = {2}, .every = 2});
  for (Slot slot = start; slot < start + 4; ++slot) decide(slot, 30ms);
  EXPECT_TRUE(subscriber.send_first_records());
  ASSERT_EQ(link.sent.size(), 3);
  EXPECT_EQ(decode<wire::BusList>(link.sent[0]).numbers, (std::vector{8, 9}));
  const auto last = decode<wire::Delivery>(link.sent[2]);
  EXPECT_EQ(last.slot, start + 2);
  EXPECT_EQ(last.buses.magnitude_pu, (std::vector{2.0F, 3.0F}));
  EXPECT_EQ(last.counts[1], 3);
  EXPECT_EQ(last.findings.at(0).name, "ZI9");
  EXPECT_FALSE(subscribe({.all_buses = false, .buses = {10}}).is_running());
  EXPECT_EQ(decode<wire::Refusal>(link.sent.back()).reason, "the model has no bus 10");
}

TEST_F(Sequence, TellsASlowSubscriberExactlyWhatItMissed) {
  Subscriber& subscriber = subscribe({});
  decide(start, 30ms);
  subscriber.send_first_records();
  link.sent.clear();
  link.queued = 1 << 20;
  for (Slot slot = start + 1; slot < start + 200; ++slot) decide(slot, 30ms);
  EXPECT_FALSE(subscriber.send_first_records());
  link.queued = 0;
  EXPECT_TRUE(subscriber.send_first_records());
  const auto skip = decode<wire::Skip>(link.sent.at(0));
  EXPECT_EQ(skip.slot, start + 1);
  EXPECT_EQ(skip.reason, "the subscriber read too slowly");
  EXPECT_EQ(decode<wire::Delivery>(link.sent.at(1)).slot, skip.until_slot);
  EXPECT_EQ(skip.until_slot + std::ssize(link.sent) - 1, start + 200);
}

}  // namespace
}  // namespace meridian::gateway
