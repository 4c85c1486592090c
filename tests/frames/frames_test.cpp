#include <gtest/gtest.h>

#include "frames/decoder.hpp"
#include "frames/device_failover.hpp"
#include "frames/proof.hpp"
#include "frames/sample_site.hpp"

namespace meridian::frames {
namespace {

using namespace meridian::testing;
using estimation::BreakerReading;
using estimation::Reason;
using grid::Signing;

constexpr SlotRate rate;
constexpr Slot slot = rate.nearest(noon);

struct DecoderTest : ::testing::Test {
  Decoded decode(const Bytes& frame, Slot claimed = slot) {
    const ConfigurationPtr configuration = configuration_of(stream);
    return Decoder(configuration, *grid::seal(model), rate)
        .decode({1, claimed, configuration->tag, 0, frame}, values, breakers);
  }

  grid::Model model = sample_model({Signing::none, Signing::none});
  c37118::Configuration stream = sample_stream(1);
  std::vector<Complex> values = std::vector<Complex>(2);
  std::vector<BreakerReading> breakers = std::vector<BreakerReading>(2);
};

TEST_F(DecoderTest, GivesPerUnitValuesAndBreakersByName) {
  model.channels[1].correction = -1;
  stream.pmus[0].phasors[0].name = "v";
  const Decoded decoded = decode(sample_frame(stream, noon));
  EXPECT_FALSE(decoded.unusable);
  EXPECT_LT(std::abs(values[0] - std::polar(132 / 132.79056, 0.5)), 1e-6);
  EXPECT_LT(std::abs(values[1] + std::polar(800 / 251.02186, -2.0)), 1e-6);
  EXPECT_EQ(breakers, (std::vector{BreakerReading::closed, BreakerReading::unknown}));
  EXPECT_NEAR(decoded.frequency_hz, 59.98, 1e-5);
}

TEST_F(DecoderTest, ANameThatIsMissingOrDoubledGivesNoValue) {
  stream.pmus[0].phasors[0].name = "I";
  stream.pmus[0].digitals[0].valid_bits = 0b11;
  EXPECT_FALSE(decode(sample_frame(stream, noon)).unusable);
  EXPECT_TRUE(std::isnan(values[0].real()) && std::isnan(values[1].real()));
  EXPECT_EQ(breakers[0], BreakerReading::unknown);
  EXPECT_EQ(Decoder(configuration_of(stream), *grid::seal(model), rate).absent_channels(),
            (std::vector{0, 1}));
}

TEST_F(DecoderTest, ABitIsUsedIfNoneIsCalledValidAndNamedIfItCannotBeRead) {
  const auto absent = [&] {
    return Decoder(configuration_of(stream), *grid::seal(model), rate).absent_breakers();
  };
  stream.pmus[0].digitals[0].valid_bits = 0;
  decode(sample_frame(stream, noon));
  EXPECT_EQ(breakers[0], BreakerReading::closed);
  EXPECT_TRUE(absent().empty());
  stream.pmus[0].digitals[0].names[2] = "CB2";
  EXPECT_EQ(absent(), std::vector{0});
}

TEST_F(DecoderTest, PhasorsOfOneLabelGoByTheirCount) {
  stream.pmus[0].phasors[0].name = "I";
  model.channels[0].name = "I#1";
  model.channels[1].name = "i#2";
  decode(sample_frame(stream, noon));
  EXPECT_NEAR(std::arg(values[0]), 0.5, 1e-6);
  EXPECT_NEAR(std::arg(values[1]), -2, 1e-6);
}

TEST_F(DecoderTest, ThreePhasesGiveTheirPositiveSequence) {
  stream.pmus[0].phasors = {{"VC"}, {"VA"}, {"VB"}};
  model.channels[0].name = "VA + VB + VC";
  model.channels[1].name = "VA + VA + VC";
  c37118::PmuData data = sample_data();
  const auto phase = [](double pu, double degrees) {
    return std::polar(pu * 132'790.56, to_radians(degrees));
  };
  data.phasors = {phase(1, 130), phase(1, 10), phase(0.4, -110)};
  decode(sample_frame(stream, noon, data));
  EXPECT_LT(std::abs(values[0] - std::polar(0.8, to_radians(10))), 1e-6);
  EXPECT_TRUE(std::isnan(values[1].real()));
}

TEST_F(DecoderTest, AChannelCanBeASignedSumOfPhasors) {
  stream.pmus[0].phasors = {{"A"}, {"B"}, {"C"}};
  model.channels[0].terms = {{"A + B + C"}, {"B", true}};
  model.channels[1].terms = {{"A"}, {"D"}};
  c37118::PmuData data = sample_data();
  const auto volts = [](double degrees) { return std::polar(132'790.56, to_radians(degrees)); };
  data.phasors = {volts(0), volts(-120), volts(120)};
  decode(sample_frame(stream, noon, data));
  EXPECT_LT(std::abs(values[0] - std::polar(std::numbers::sqrt3, to_radians(30))), 1e-6);
  EXPECT_TRUE(std::isnan(values[1].real()));
}

TEST_F(DecoderTest, OnlyCfg3ScalesFloats) {
  const Bytes frame = sample_frame(stream, noon);
  stream.type = c37118::FrameType::cfg3;
  stream.pmus[0].is_from_cfg3 = true;
  stream.pmus[0].phasors[0].angle_offset_rad = 0.2;
  stream.pmus[0].phasors[1].scale = 0;
  decode(frame);
  EXPECT_LT(std::abs(values[0] - std::polar(1320 / 132.79056, 0.3)), 1e-5);
  EXPECT_LT(std::abs(values[1] - std::polar(800 / 251.02186, -2.0)), 1e-6);
}

TEST_F(DecoderTest, APmuThatStatesItsTimeErrorGoesByThatAndNotByItsConcentratorsClock) {
  const c37118::Stamp stamp{1'800'014'400, 0, 8};
  EXPECT_FALSE(decode(sample_frame(stream, stamp, sample_data(2 << 6))).unusable);
  EXPECT_EQ(decode(sample_frame(stream, stamp, sample_data(4 << 6))).unusable, Reason::clock_unlocked);
}

TEST_F(DecoderTest, TrustsNeitherTheSlotNorTheStationThatItIsTold) {
  EXPECT_EQ(decode(sample_frame(stream, noon), slot + 1).unusable, Reason::undecodable_frame);
  EXPECT_EQ(decode(sample_frame(sample_stream(2), noon)).unusable, Reason::undecodable_frame);
  EXPECT_EQ(decode(sample_frame(stream, c37118::Stamp{1'800'014'399, 1'000'000})).unusable,
            Reason::undecodable_frame);
  EXPECT_TRUE(std::isnan(values[0].real()));
}

TEST_F(DecoderTest, StatusExcludesWithAReason) {
  const std::vector<std::pair<std::uint16_t, std::optional<Reason>>> cases{
      {0xE1F0, Reason::device_error},
      {0x8000, Reason::test_mode},
      {0x2000, Reason::clock_unlocked},
      {0x0100, Reason::clock_unlocked},
      {0x1000, Reason::placed_by_arrival},
      {0x0800, std::nullopt},
      {0x04C0, std::nullopt}};
  for (const auto& [status, reason] : cases) {
    EXPECT_EQ(decode(sample_frame(stream, noon, sample_data(status))).unusable, reason) << status;
    EXPECT_EQ(breakers[0] == BreakerReading::unknown, reason.has_value());
  }
  EXPECT_EQ(decode(sample_frame(stream, c37118::Stamp{1'800'014'400, 0, 15})).unusable,
            Reason::clock_unlocked);
  EXPECT_EQ(decode(sample_frame(stream, noon + 5ms)).unusable, Reason::stamp_off_grid);
}

TEST_F(DecoderTest, AnIdleInputIsNotADeadBus) {
  c37118::PmuData data = sample_data();
  data.phasors = {0, 0};
  EXPECT_FALSE(decode(sample_frame(stream, noon, data)).unusable);
  data.frequency_hz = 65.536;
  EXPECT_EQ(decode(sample_frame(stream, noon, data)).unusable, Reason::no_value);
}

TEST(Placement, AMinuteFillsEverySlotHoweverItsStampsAreRounded) {
  const ConfigurationPtr configuration = configuration_of(sample_stream(1));
  const std::vector<std::function<std::uint32_t(std::uint32_t)>> roundings{
      [](std::uint32_t k) { return k * 1'000'000 / 60; },
      [](std::uint32_t k) { return (k * 1'000'000 + 30) / 60; },
      [](std::uint32_t k) { return k * 1000 / 60 * 1000; }};
  for (const auto& fraction_of : roundings) {
    for (std::uint32_t i = 0; i < 3600; ++i) {
      const Bytes frame =
          sample_frame(configuration->parsed, c37118::Stamp{1'800'014'400 + i / 60, fraction_of(i % 60)});
      const Placement placement = place(*configuration, frame, rate).value();
      ASSERT_EQ(placement.slot, slot + i);
      ASSERT_TRUE(placement.on_grid);
    }
  }
}

TEST(Placement, ALeapSecondTakesNoOtherSecondsSlots) {
  const ConfigurationPtr configuration = configuration_of(sample_stream(1));
  const auto on_grid = [&](std::uint32_t second, std::uint8_t quality) {
    return place(*configuration, sample_frame(configuration->parsed, c37118::Stamp{second, 0, quality}), rate)
        ->on_grid;
  };
  constexpr std::uint32_t new_year_2017 = 1'483'228'800;
  EXPECT_TRUE(on_grid(new_year_2017 - 1, c37118::leap_pending));
  EXPECT_FALSE(on_grid(new_year_2017, c37118::leap_pending));
  EXPECT_FALSE(on_grid(new_year_2017 - 1, c37118::leap_occurred));
  EXPECT_TRUE(on_grid(new_year_2017, c37118::leap_occurred));
  EXPECT_TRUE(on_grid(new_year_2017 + 86'399, c37118::leap_occurred));
  EXPECT_TRUE(on_grid(new_year_2017, c37118::leap_pending | c37118::leap_deleted));
}

TEST(StationConfiguration, IsForOneStationAndWithinLimits) {
  c37118::Configuration stream = sample_stream(1);
  EXPECT_THROW(parse_configuration(2, encode_configuration(stream)), Malformed);
  stream.pmus[0].phasors.resize(1100);
  EXPECT_THROW(configuration_of(stream), Malformed);
  stream.pmus = {sample_pmu(1), sample_pmu(2)};
  EXPECT_THROW(configuration_of(stream), Malformed);
}

TEST(Proof, CoversStationConfigurationFrameAndKeyLife) {
  for (const Signing signing : {Signing::ed25519, Signing::mac}) {
    const auto site = std::make_shared<site::Site>(site::make_in_memory(sample_model({signing, signing})));
    site->station_keys[0].until_slot = slot + 1;
    const Verifier verifier(site, site::estimators_secret(*site));
    c37118::Configuration stream = sample_stream(1);
    const ConfigurationPtr configuration = configuration_of(stream);
    Bytes frame = sample_frame(stream, noon);
    Bytes proof = Prover(site::station_secret(*site, 1)).prove(*configuration, frame);
    const auto verify = [&](const StationConfiguration& under, Slot at, ByteView with) {
      return verifier.verify(under, {1, at, under.tag, 0, frame, with});
    };
    EXPECT_EQ(verify(*configuration, slot, proof), std::nullopt);
    EXPECT_EQ(verify(*configuration, slot, {}), Reason::missing_signature);
    EXPECT_EQ(verify(*configuration, slot + 1, proof), Reason::bad_signature);
    EXPECT_EQ(verify(*configuration, slot, ByteView(proof).first(1)), Reason::bad_signature);
    EXPECT_EQ(verify(*configuration, slot, ByteView(proof).first(2)), Reason::bad_signature);
    EXPECT_EQ(
        verify(*configuration, slot, Prover(site::station_secret(*site, 2)).prove(*configuration, frame)),
        Reason::bad_signature);
    std::swap(stream.pmus[0].phasors[0].name, stream.pmus[0].phasors[1].name);
    EXPECT_EQ(verify(*configuration_of(stream), slot, proof), Reason::bad_signature);
    for (Bytes* bytes : {&frame, &proof}) {
      for (std::uint8_t& byte : *bytes) {
        byte ^= 1;
        EXPECT_EQ(verify(*configuration, slot, proof), Reason::bad_signature);
        byte ^= 1;
      }
    }
    const bool without_secret =
        !Verifier(site, std::nullopt).verify(*configuration, {1, slot, 0, 0, frame, proof});
    EXPECT_EQ(without_secret, signing == Signing::ed25519);
  }
}

TEST(Proof, EachRoleChecksAMacAndCannotForgeItForTheRolesBefore) {
  const auto site = std::make_shared<site::Site>(site::make_in_memory(sample_model({Signing::mac})));
  const ConfigurationPtr configuration = configuration_of(sample_stream(1));
  const Bytes frame = sample_frame(sample_stream(1), noon);
  const auto accepted_by = [&](ByteView proof) {
    std::vector<Role> roles;
    for (const Role role : {Role::estimator, Role::store, Role::concentrator}) {
      if (!Verifier(site, site::mac_secrets(*site, role), role)
               .verify(*configuration, {1, slot, 0, 0, frame, proof}))
        roles.push_back(role);
    }
    return roles;
  };
  site::StationSecret known = site::station_secret(*site, 1);
  Bytes genuine = Prover(known).prove(*configuration, frame);
  EXPECT_EQ(accepted_by(genuine).size(), 3U);
  for (std::uint8_t& byte : genuine) {
    byte ^= 1;
    EXPECT_EQ(accepted_by(genuine).size(), 0U);
    byte ^= 1;
  }
  known.secret = {};
  EXPECT_EQ(accepted_by(Prover(known).prove(*configuration, frame)),
            (std::vector{Role::store, Role::concentrator}));
  known.for_stores = {};
  EXPECT_EQ(accepted_by(Prover(known).prove(*configuration, frame)), std::vector{Role::concentrator});
}

TEST(Proof, ALinkVouchesOnlyForTheVeryFrameBefore) {
  const auto site = std::make_shared<site::Site>(site::make_in_memory(sample_model({Signing::ed25519})));
  const Verifier verifier(site, std::nullopt);
  const Prover prover(site::station_secret(*site, 1));
  c37118::Configuration stream = sample_stream(1);
  const ConfigurationPtr configuration = configuration_of(stream);
  Bytes frame = sample_frame(stream, noon);
  const Bytes later_frame = sample_frame(stream, noon + 50ms);
  ChainLink last{};
  Bytes proof = prover.prove_next(*configuration, frame, last);
  const Bytes later_proof = prover.prove_next(*configuration, later_frame, last);
  Verifier::Voucher later;
  ASSERT_TRUE(verifier.verify_earlier(*configuration, {1, slot + 3, 0, 0, later_frame, later_proof}, later));
  const auto is_vouched_for = [&](const StationConfiguration& under) {
    Verifier::Voucher voucher = later;
    return verifier.verify_earlier(under, {1, slot, 0, 0, frame, proof}, voucher);
  };
  EXPECT_EQ(verifier.verify(*configuration, {1, slot, 0, 0, frame, proof}), std::nullopt);
  for (Bytes* bytes : {&frame, &proof}) {
    for (std::uint8_t& byte : *bytes) {
      byte ^= 1;
      EXPECT_FALSE(is_vouched_for(*configuration));
      byte ^= 1;
    }
  }
  std::swap(stream.pmus[0].phasors[0].name, stream.pmus[0].phasors[1].name);
  EXPECT_FALSE(is_vouched_for(*configuration_of(stream)));
  site->station_keys[0].public_key[0] ^= 1;
  EXPECT_TRUE(is_vouched_for(*configuration)) << "with no signature check";
  site->station_keys[0].from_slot = slot + 1;
  EXPECT_FALSE(is_vouched_for(*configuration));
}

TEST(DeviceFailover, AsksLaterConcentratorsOnlyWhileEarlierOnesDoNotDeliver) {
  grid::Model model = sample_model({Signing::none});
  model.stations[0].address = "tcp://device";
  model.stations[0].paths = 1;
  const site::Site site = site::make_in_memory(model);
  const std::vector<NodeId> ids = site.nodes_with(Role::concentrator);
  DeviceFailover failover;
  failover.set_site(site, 0);
  std::set<NodeId> asked;
  const auto hear = [&](NodeId concentrator, bool delivers) {
    failover.on_stations(concentrator, delivers ? wire::FeedStations{{{1}}} : wire::FeedStations{});
    for (const auto& [to, message] : failover.take_changes()) {
      asked.erase(to);
      if (!message.stations.empty()) asked.insert(to);
    }
    return asked;
  };
  hear(ids[0], true);
  hear(ids[1], false);
  EXPECT_EQ(hear(ids[2], false), std::set{ids[0]});
  failover.forget(ids[0]);
  asked.erase(ids[0]);
  EXPECT_EQ(hear(ids[2], false), (std::set{ids[1], ids[2]}));
  EXPECT_EQ(hear(ids[2], true), (std::set{ids[2]}));
  EXPECT_EQ(hear(ids[0], true), std::set{ids[0]});
}

TEST(DeviceFailover, ListsADeviceTwiceForTheOneThatShouldReadItAlone) {
  grid::Model model = sample_model({Signing::none});
  model.stations[0].address = "tcp://device";
  const site::Site site = site::make_in_memory(model);
  const std::vector<NodeId> ids = site.nodes_with(Role::concentrator);
  DeviceFailover failover;
  failover.set_site(site, 0);
  const auto listings_for_second = [&](bool first_delivers) {
    failover.on_stations(ids[0], first_delivers ? wire::FeedStations{{{1}}} : wire::FeedStations{});
    failover.on_stations(ids[1], {});
    return failover.take_changes().back().second.stations.size();
  };
  EXPECT_EQ(listings_for_second(true), 1U);
  EXPECT_EQ(listings_for_second(false), 2U);
}

}  // namespace
}  // namespace meridian::frames
