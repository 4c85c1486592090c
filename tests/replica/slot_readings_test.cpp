#include "replica/gather/slot_readings.hpp"

#include <gtest/gtest.h>

#include "frames/trimming.hpp"
#include "grid/cell_model.hpp"
#include "replica/gather/feed.hpp"
#include "replica/solve/area_frequencies.hpp"
#include "site/in_memory.hpp"
#include "world/cluster/tiny_grid.hpp"

namespace meridian::estimator {
namespace {

using estimation::Reason;

constexpr Slot slot = 108'000'000'001;
constexpr grid::StationIndex signed_station = 0;
constexpr grid::StationIndex plain_station = 2;

grid::ModelPtr make_model() {
  grid::Model model = world::make_ring(5);
  model.stations[4].rate = 30;
  model.stations[3].concentrators = {"concentrator-1", "concentrator-2"};
  return site::make_in_memory(model).model_at(0);
}

class SlotReadingsTest : public ::testing::Test {
 protected:
  // `bend` picks other values than the true ones.
  void add(grid::StationIndex station, NodeId via, int bend = 0, std::uint16_t status = 0,
           Slot stamp = slot) {
    const world::RingStation device(*model_, station, {});
    const Bytes frame = device.frame(stamp, slot + bend, status);
    const wire::FrameRecord record{model_->stations[station].id, slot, device.configuration->tag, 0, frame};
    readings_.add(station, frames::Decoder(device.configuration, *model_, {}), record,
                  Fingerprinter(1, 2).of(record), via);
  }
  const estimation::Readings& seen() { return (input_ = readings_.snapshot())->readings; }
  double error_of(grid::StationIndex station) {
    return std::abs(seen().values_pu[model_->stations[station].first_channel] -
                    world::true_voltage(station, slot));
  }

  grid::ModelPtr model_ = make_model();
  SlotReadings readings_{model_, slot, {}};
  std::shared_ptr<const SlotInput> input_;
};

TEST_F(SlotReadingsTest, EqualCopiesAreOneFrameByTwoPaths) {
  for (const NodeId via : {7, 7, 8, 9}) add(plain_station, via);
  EXPECT_EQ(seen().stations[plain_station].via, 7);
  EXPECT_EQ(seen().stations[plain_station].also_via, 8);
  EXPECT_TRUE(seen().rivals.empty());
  EXPECT_EQ(readings_.revision(), 1);
  EXPECT_LT(error_of(plain_station), 1e-6);
}

TEST_F(SlotReadingsTest, CopiesAreRivalsAsWholeFramesWouldBeHoweverTheyAreTrimmed) {
  grid::Model wide = *model_;
  wide.stations[plain_station].name += world::wide_suffix;
  const world::RingStation device(wide, plain_station, {});
  const frames::Decoder decoder(device.configuration, *model_, {});
  const auto offer = [&](const Bytes& frame, NodeId via, std::uint8_t first_kept) {
    frames::Trimmer trimmer(*device.configuration);
    trimmer.keep(Bytes{first_kept, 0, 0, 0, 0});
    Bytes buffer;
    const wire::FrameRecord record =
        trimmer.trim({device.configuration->station, slot, device.configuration->tag, 0, frame}, buffer);
    readings_.add(plain_station, decoder, record, Fingerprinter(1, 2).of(record), via);
  };
  const auto offer_each_way = [&](const Bytes& frame, NodeId via) {
    for (const std::uint8_t first_kept : {0x07, 0x17, 0}) offer(frame, via++, first_kept);
  };
  const Bytes frame = device.frame(slot, slot);
  offer_each_way(frame, 7);
  EXPECT_EQ(seen().stations[plain_station].also_via, 8);
  EXPECT_TRUE(seen().rivals.empty());
  EXPECT_LT(error_of(plain_station), 1e-6);

  offer_each_way(device.frame(slot, slot + 9), 10);
  EXPECT_EQ(seen().rivals.size(), 1U);

  const ByteView body = c37118::body_of(frame);
  Bytes spare_bent(body.begin(), body.end());
  ++spare_bent[100];
  offer_each_way(c37118::encode_frame(c37118::read_header(frame).value(), spare_bent), 13);
  EXPECT_EQ(seen().rivals.size(), 2U);
}

TEST_F(SlotReadingsTest, ACopyUnderAnotherConfigurationIsARivalOnlyIfItReadsOtherwise) {
  add(plain_station, 7);
  const world::RingStation device(*model_, plain_station, {});
  const Bytes frame = device.frame(slot, slot);
  c37118::Configuration stream = device.configuration->parsed;
  const auto offer = [&](NodeId via) {
    const auto other =
        frames::parse_configuration(device.configuration->station, encode_configuration(stream));
    const wire::FrameRecord record{other->station, slot, other->tag, 0, frame};
    readings_.add(plain_station, frames::Decoder(other, *model_, {}), record, Fingerprinter(1, 2).of(record),
                  via);
  };
  ++stream.pmus[0].change_count;
  offer(8);
  EXPECT_TRUE(seen().rivals.empty());
  EXPECT_EQ(seen().stations[plain_station].also_via, 8);
  std::swap(stream.pmus[0].phasors[1], stream.pmus[0].phasors[2]);
  offer(9);
  EXPECT_EQ(seen().rivals.size(), 1U);
}

TEST_F(SlotReadingsTest, IntegerCopiesAreOneFrameThoughTwoKindsRoundTheirScaleApart) {
  world::RingStation device(*model_, plain_station, {});
  c37118::Configuration stream = device.configuration->parsed;
  stream.pmus[0].format.float_phasors = false;
  for (c37118::PhasorChannel& phasor : stream.pmus[0].phasors) phasor.scale = 300'000.0 / 32'767;
  const StationId id = device.configuration->station;
  device.configuration = frames::parse_configuration(id, encode_configuration(stream));
  const Bytes frame = device.frame(slot, slot);
  const auto add_as = [&](c37118::FrameType kind, NodeId via) {
    stream.type = kind;
    const auto configuration = frames::parse_configuration(id, encode_configuration(stream));
    const wire::FrameRecord record{id, slot, configuration->tag, 0, frame};
    readings_.add(plain_station, frames::Decoder(configuration, *model_, {}), record,
                  Fingerprinter(1, 2).of(record), via);
    return error_of(plain_station);
  };
  const double rough = add_as(c37118::FrameType::cfg2, 7), fine = add_as(c37118::FrameType::cfg3, 8);
  EXPECT_NE(fine, rough);
  for (c37118::PhasorChannel& phasor : stream.pmus[0].phasors) phasor.scale += 5e-6;
  EXPECT_EQ(add_as(c37118::FrameType::cfg3, 8), fine) << "a further copy has moved the values";
  ASSERT_LT(error_of(plain_station), 1e-3);
  EXPECT_TRUE(seen().rivals.empty());
  EXPECT_EQ(seen().stations[plain_station].also_via, 8);
}

TEST_F(SlotReadingsTest, AFloodOfRivalsLeavesRoomForTheOtherPath) {
  for (int bend = 1; bend < 50; ++bend) add(plain_station, 7, bend);
  add(plain_station, 8);
  ASSERT_EQ(seen().rivals.size(), 2U);
  EXPECT_EQ(seen().rivals.back().via, 8);
  EXPECT_LT(std::abs(seen().rivals.back().values_pu[0] - world::true_voltage(plain_station, slot)), 1e-6);
}

TEST_F(SlotReadingsTest, ASpoiledCopyDoesNotHideASoundOne) {
  add(plain_station, 7, 0, 0x4000);
  EXPECT_EQ(seen().stations[plain_station].unusable, Reason::device_error);
  add(plain_station, 8);
  EXPECT_EQ(seen().stations[plain_station].via, 8);
  EXPECT_LT(error_of(plain_station), 1e-6);
  ASSERT_EQ(seen().rivals.size(), 1U);
  EXPECT_EQ(seen().rivals[0].via, 7);
}

TEST_F(SlotReadingsTest, AFrameOfAnotherTimeIsNotUsed) {
  add(plain_station, 7, 0, 0, slot - 1);
  EXPECT_FALSE(readings_.has_usable_frame(plain_station));
  EXPECT_TRUE(std::isnan(error_of(plain_station)));
}

TEST_F(SlotReadingsTest, ARefusedForgeryIsNamedWithOrWithoutTheGenuineFrame) {
  readings_.refuse(signed_station, Reason::bad_signature);
  readings_.explain_absence(signed_station, Reason::stamp_off_grid);
  EXPECT_EQ(seen().stations[signed_station].unusable, Reason::bad_signature);
  EXPECT_EQ(readings_.stations_refused(), 1);
  add(signed_station, 7);
  EXPECT_TRUE(readings_.has_usable_frame(signed_station));
  EXPECT_EQ(readings_.stations_refused(), 0);
  EXPECT_EQ(seen().remarks,
            (std::vector<estimation::Finding>{{estimation::Subject::station, signed_station,
                                               estimation::Verdict::flagged, Reason::bad_signature}}));
}

TEST_F(SlotReadingsTest, ASnapshotNeverChanges) {
  const auto before = readings_.snapshot();
  add(plain_station, 7);
  EXPECT_EQ(before->readings.stations[plain_station].unusable, Reason::no_frame);
  EXPECT_FALSE(seen().stations[plain_station].unusable);
}

TEST_F(SlotReadingsTest, AStationAtHalfRateIsNotDueInOddSlots) {
  EXPECT_EQ(seen().stations[4].unusable, Reason::not_due);
  EXPECT_EQ(readings_.stations_absent(), 4);
  EXPECT_EQ(SlotReadings(model_, slot + 1, {}).stations_absent(), 5);
}

TEST_F(SlotReadingsTest, AnAreasFrequencyIsTheMedianOfTheStationsUsed) {
  SlotInput input = *readings_.snapshot();
  input.frequencies = {{59.5, 1}, {60, 2}, {60.25, 4}, {75, 9}, {}};
  estimation::State state{
      std::vector<estimation::BusState>(5, {estimation::BusStatus::checked}),
      {{estimation::Subject::station, 3, estimation::Verdict::excluded, Reason::residual}}};
  state.buses[3].status = estimation::BusStatus::unobservable;
  const auto areas = AreaFrequencies(*model_).of(input, state).areas;
  ASSERT_EQ(areas.size(), 1U);
  EXPECT_EQ(areas[0].hz, 60);
  EXPECT_EQ(areas[0].hz_per_s, 2);
  EXPECT_EQ(areas[0].status, estimation::BusStatus::contested);  // The first station is signed.
  input.frequencies[0] = {59.95, 1.5};
  EXPECT_EQ(AreaFrequencies(*model_).of(input, state).areas.at(0).status, estimation::BusStatus::checked);
}

TEST_F(SlotReadingsTest, AWrongFrequencyIsLeftOutOrClaimsLess) {
  using enum estimation::BusStatus;
  const auto area_with = [&](std::vector<StationFrequency> frequencies) {
    SlotInput input = *readings_.snapshot();
    input.frequencies = std::move(frequencies);
    const auto areas =
        AreaFrequencies(*model_).of(input, {std::vector<estimation::BusState>(5, {checked})}).areas;
    return areas.empty() ? std::pair(0.0F, unobservable) : std::pair(areas[0].hz, areas[0].status);
  };
  EXPECT_EQ(area_with({{600, 0}, {0, 0}, {60, 0}, {60, 0}, {}}), std::pair(60.0F, checked));
  EXPECT_EQ(area_with({{}, {}, {61, 0}, {60, 0}, {}}).second, contested);
  EXPECT_EQ(area_with({{}, {}, {61, 0}, {}, {}}).second, unchecked);
  EXPECT_EQ(area_with({{50, 0}, {50, 0}, {}, {}, {}}).first, 50) << "a case need not state its frequency";
  EXPECT_EQ(area_with({{0, 0}, {}, {}, {}, {}}).second, unobservable);
}

TEST_F(SlotReadingsTest, OnlySignedStationsGiveAnAnchoredFrequency) {
  using enum estimation::BusStatus;
  const auto area_with = [&](std::vector<StationFrequency> frequencies) {
    SlotInput input = *readings_.snapshot();
    input.frequencies = std::move(frequencies);
    const auto areas =
        AreaFrequencies(*model_).of(input, {std::vector<estimation::BusState>(5, {anchored})}).areas;
    return std::pair(areas.at(0).hz, areas.at(0).status);
  };
  EXPECT_EQ(area_with({{60, 0}, {}, {59.95, 0}, {59.95, 0}, {}}), std::pair(60.0F, anchored));
  EXPECT_EQ(area_with({{60, 0}, {}, {57, 0}, {57, 0}, {}}), std::pair(60.0F, contested));
  EXPECT_EQ(area_with({{60, 0}, {}, {60, -20}, {}, {}}).second, contested);
  EXPECT_EQ(area_with({{}, {}, {60, 0}, {60, 0}, {}}).second, checked);
}

TEST_F(SlotReadingsTest, NoFrequencyIsTrustedAgainstASignedStationsWord) {
  using enum estimation::BusStatus;
  SlotInput input = *readings_.snapshot();
  input.frequencies = {{60, 0}, {}, {57, 0}, {57, 0}, {}};
  for (const estimation::BusStatus status : {checked, unchecked}) {
    const auto areas =
        AreaFrequencies(*model_).of(input, {std::vector<estimation::BusState>(5, {status})}).areas;
    EXPECT_EQ(areas.at(0).status, contested);
  }
}

TEST(AreaFrequencies, ACellGivesNoneForAnAreaThatIsOnlyInItsHalo) {
  constexpr int buses = 40;
  grid::Model ring = world::make_ring(buses);
  for (grid::BusIndex bus = 0; bus < buses; ++bus)
    ring.network.buses[bus].area = ring.network.buses[bus].cell = bus < buses / 2 ? 1 : 2;
  const grid::ModelPtr cell = grid::make_cell_model(site::make_in_memory(ring).model_at(0), 1);
  SlotInput input = *SlotReadings(cell, slot, {}).snapshot();
  std::ranges::fill(input.frequencies, StationFrequency{60, 0});
  const auto areas = AreaFrequencies(*cell)
                         .of(input, {std::vector<estimation::BusState>(cell->network.buses.size(),
                                                                       {estimation::BusStatus::checked})})
                         .areas;
  ASSERT_EQ(areas.size(), 1U);
  EXPECT_EQ(areas[0].area, 1);
}

TEST_F(SlotReadingsTest, AConcentratorIsHeardOnlyForStationsThatListIt) {
  const frames::ConfigurationPtr configuration = world::RingStation(*model_, 3, {}).configuration;
  for (const std::string name : {"concentrator-2", "concentrator-3"}) {
    Feed feed(name, {});
    feed.on_configuration({4, configuration->frame}, model_);
    EXPECT_EQ(feed.route(4, configuration->tag, model_) != nullptr, name == "concentrator-2");
    EXPECT_EQ(feed.route(4, configuration->tag + 1, model_), nullptr);
  }
}

TEST(Feed, ALargeConcentratorsConfigurationsAreNoFloodAtASlowRate) {
  Feed feed("concentrator-1", {.per_second = 2});
  feed.stations_listed = 2000;
  const auto send_all_configurations = [&] {
    for (int station = 0; station < feed.stations_listed; ++station) feed.charge(80, 10s);
  };
  EXPECT_NO_THROW(send_all_configurations());
  EXPECT_THROW(for (int again = 0; again < 10; ++again) send_all_configurations(), Malformed);
}

TEST_F(SlotReadingsTest, GoingBetweenTwoConfigurationsBuildsNoMoreDecoders) {
  const frames::ConfigurationPtr first = world::RingStation(*model_, 3, {60}).configuration;
  const frames::ConfigurationPtr second = world::RingStation(*model_, 3, {30}).configuration;
  Feed feed("concentrator-1", {});
  for (const auto& configuration : {first, second}) feed.on_configuration({4, configuration->frame}, model_);
  const DecoderPtr before = feed.route(4, first->tag, model_)->decoder;
  EXPECT_NE(feed.route(4, second->tag, model_)->decoder, before);
  EXPECT_EQ(feed.route(4, first->tag, model_)->decoder, before);
}

}  // namespace
}  // namespace meridian::estimator
