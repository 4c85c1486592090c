#include <gtest/gtest.h>

#include "frames/sample_site.hpp"
#include "output/joined_stream.hpp"

namespace meridian::output {
namespace {

using namespace meridian::testing;
using grid::Signing;
namespace status = c37118::status;

constexpr SlotRate rate;
constexpr Slot first = rate.nearest(noon);

// Station 1 is signed, and station 2 is not.
struct Forwarding : ::testing::Test {
  explicit Forwarding(Duration wait = 90ms) : aligner(site, ids, 1, wait) { aligner.take(noon); }

  void offer(StationId id, Slot slot, NodeId via, double twist = 0, std::uint8_t time_quality = 0) {
    const c37118::Configuration& stream = streams.at(id - 1);
    const frames::ConfigurationPtr configuration = configuration_of(stream);
    c37118::PmuData data = sample_data();
    c37118::Stamp stamp = c37118::stamp_of(rate.time_of(slot), stream.time_base);
    stamp.quality = time_quality;
    const Bytes proof = id == 1 ? frames::Prover(site::station_secret(*site, 1))
                                      .prove(*configuration, sample_frame(stream, stamp, data))
                                : Bytes{};
    data.phasors[0] += twist;
    aligner.add(rate.time_of(slot) + 5ms, via, configuration,
                {id, slot, configuration->tag, 5, sample_frame(stream, stamp, data), proof});
  }
  // As a client that knows only CFG-2 reads it.
  std::vector<c37118::PmuData> sent_at(Slot slot, Duration delay) {
    const auto row = aligner.take(rate.time_of(slot) + delay);
    if (!row) return {};
    EXPECT_EQ(row->slot, slot);
    if (joined.adopt(*row))
      known = c37118::decode_configuration(encode_configuration(joined.configuration()));
    return decode_data(known, joined.frame_for(*row)).pmus;
  }

  site::SitePtr site =
      std::make_shared<site::Site>(site::make_in_memory(sample_model({Signing::ed25519, Signing::none})));
  std::vector<StationId> ids{1, 2};
  std::array<c37118::Configuration, 2> streams{sample_stream(1),
                                               sample_stream(2, {true, false, false, false})};
  Aligner aligner;
  JoinedStream joined{*site, ids, 9, rate, 60};
  c37118::Configuration known = joined.configuration();
};

TEST_F(Forwarding, CopiesThatReadTheSameAreTheSame) {
  for (const Slot slot : {first, first + 1}) {
    offer(1, slot, 1);
    offer(2, slot, 1);
    ++streams[1].pmus[0].change_count;
    if (slot != first) streams[1].pmus[0].phasors[0].name = "other";
    offer(2, slot, 2);
    EXPECT_EQ((sent_at(slot, 10ms).at(1).status & status::invalid) != 0, slot != first);
  }
}

TEST_F(Forwarding, AFrameWaitsForAKeyThatIsNewerThanTheSite) {
  auto earlier = std::make_shared<site::Site>(*site);
  --earlier->station_keys.at(0).key_id;
  aligner.set_site(earlier);
  for (const Slot slot : {first, first + 1}) {
    offer(1, slot, 1);
    EXPECT_TRUE(aligner.awaits_a_key());
    if (slot != first) aligner.set_site(site);
    EXPECT_EQ((sent_at(slot, 100ms).at(0).status & status::invalid) != 0, slot == first);
    EXPECT_FALSE(aligner.awaits_a_key());
  }
  EXPECT_EQ(aligner.take_dropped().forged, 1U);
}

TEST_F(Forwarding, SignalsThatWereLearntBeforeItListenedAreNotAnnounced) {
  for (const Slot slot : {first, first + 1}) {
    offer(1, slot, 1);
    EXPECT_EQ((sent_at(slot, 100ms).at(0).status & status::configuration_changing) != 0, slot == first);
    joined.end_announcements();
  }
}

struct PatientForwarding : Forwarding {
  PatientForwarding() : Forwarding(6s) {}
};

TEST_F(PatientForwarding, ALongWaitOutlastsAStationsStall) {
  offer(1, first, 1);
  offer(2, first, 1);
  EXPECT_TRUE(sent_at(first, 3s).empty());
  offer(2, first, 2);
  EXPECT_EQ(sent_at(first, 3s).at(1).status & status::invalid, 0);
}

TEST_F(Forwarding, ASlotGoesOnceBothPathsAreInOrItsWaitIsOver) {
  offer(1, first, 1);
  offer(2, first, 1);
  EXPECT_TRUE(sent_at(first, 10ms).empty());
  offer(2, first, 2);
  const auto blocks = sent_at(first, 10ms);
  ASSERT_EQ(blocks.size(), 2U);
  for (const c37118::PmuData& block : blocks) {
    EXPECT_LT(std::abs(block.phasors.at(0) - sample_data().phasors[0]), 10);
    EXPECT_NEAR(block.frequency_hz, 59.98, 1e-4);
    EXPECT_EQ(std::pair(block.analogs, block.digitals),
              std::pair(sample_data().analogs, sample_data().digitals));
  }

  offer(2, first + 1, 1);
  EXPECT_TRUE(sent_at(first + 1, 89ms).empty());
  const auto later = sent_at(first + 1, 90ms);
  EXPECT_NE(later.at(0).status & status::invalid, 0);
  EXPECT_TRUE(std::isnan(later[0].phasors.at(0).real()));
  EXPECT_EQ(later[1].status & status::invalid, 0);
  EXPECT_EQ(sent_at(first + 2, 90ms).size(), 2U);
}

TEST_F(Forwarding, NeitherAForgeryNorADisputedFrameIsPassedOn) {
  offer(1, first, 1, 5000);
  offer(1, first, 2);
  offer(2, first, 1, 5000);
  offer(2, first, 2);
  const auto blocks = sent_at(first, 10ms);
  EXPECT_LT(std::abs(blocks.at(0).phasors.at(0) - sample_data().phasors[0]), 1);
  EXPECT_NE(blocks[1].status & status::invalid, 0);
  const Aligner::Dropped dropped = aligner.take_dropped();
  EXPECT_EQ(std::pair(dropped.forged, dropped.disputed), std::pair(1UL, 1UL));
}

TEST_F(Forwarding, ALoneCopyWhoseMacCannotBeCheckedIsNotGood) {
  site = std::make_shared<site::Site>(site::make_in_memory(sample_model({Signing::mac, Signing::none})));
  const auto viewers = std::make_shared<site::Site>(*site);
  viewers->secrets = {};
  aligner.set_site(viewers);
  offer(1, first, 1, 5000);
  EXPECT_NE(sent_at(first, 90ms).at(0).status & status::invalid, 0);
  for (const NodeId via : {1, 2}) offer(1, first + 1, via);
  EXPECT_EQ(sent_at(first + 1, 90ms).at(0).status & status::invalid, 0);
}

TEST_F(Forwarding, AForgeryDoesNotEndTheWaitForTheGenuineFrame) {
  offer(1, first, 1, 5000);
  EXPECT_TRUE(sent_at(first, 10ms).empty());
  offer(1, first, 2);
  EXPECT_LT(std::abs(sent_at(first, 10ms).at(0).phasors.at(0) - sample_data().phasors[0]), 1);
}

TEST_F(Forwarding, WhatOnlyACfg3OrAStationsOwnHeaderSaysStillReachesTheClient) {
  streams[1].type = c37118::FrameType::cfg3;
  streams[1].pmus[0].phasors[0] = {"North bus voltage, phase A", false, 10, 0.3};
  streams[1].pmus[0].analogs[0] = {"MW", 0, 0.5, 10};
  offer(2, first, 1, 0, 15);
  const c37118::PmuData block = sent_at(first, 90ms).at(1);
  EXPECT_LT(std::abs(block.phasors.at(0) - sample_data().phasors[0]), 10);
  EXPECT_EQ(block.analogs.at(0), 71.5);
  EXPECT_EQ(block.status, status::not_synchronised | status::configuration_changing);
  EXPECT_EQ(known.pmus[1].phasors[0].name, "North bu~phase A");
}

}  // namespace
}  // namespace meridian::output
