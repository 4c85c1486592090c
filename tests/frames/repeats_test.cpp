// What is left of a signed frame once it has been compared with its predecessor.

#include <gtest/gtest.h>

#include "frames/decoder.hpp"

namespace meridian::frames {
namespace {

using enum estimation::Reason;

// One station has a voltage, and a current that is the sum of two CTs.
class Repeats : public ::testing::Test {
 protected:
  using Phasors = std::vector<Complex>;
  using Reasons = std::array<std::optional<estimation::Reason>, 2>;  // By channel.

  Repeats() {
    grid::Model draft;
    draft.network.buses = {{.number = 1, .type = grid::BusType::reference, .base_kv = 230},
                           {.number = 2, .base_kv = 230}};
    draft.network.branches.push_back({.from = 0, .to = 1, .impedance_pu = {0.01, 0.1}});
    draft.stations.push_back({.id = 1, .signing = grid::Signing::ed25519});
    draft.channels.push_back({0, "V", grid::ChannelKind::voltage, 0});
    draft.channels.push_back({0, "I", grid::ChannelKind::current, 0, 0});
    draft.channels.back().terms = {{"A"}, {"B"}};
    model = grid::seal(draft);
  }

  // `before` is empty after a gap.
  Reasons left_out(const Phasors& before, const Phasors& now, std::uint16_t status_before = 0) {
    c37118::Pmu pmu{.id = 1};
    pmu.format = format;
    pmu.phasors = {{"V"}, {"A", true}, {"B", true}};
    const ConfigurationPtr configuration = parse_configuration(
        1, c37118::encode_configuration({.stream_id = 1, .pmus = {pmu}, .data_rate = 60}));
    const auto frame_of = [&](const Phasors& phasors, std::uint16_t status) {
      const c37118::PmuData data{status, phasors, 60, 0};
      Bytes frame;
      if (!phasors.empty()) c37118::encode_data(frame, configuration->parsed, {1'800'000'000}, {&data, 1});
      return frame;
    };
    estimation::Readings readings(*model);
    readings.stations[0].unusable.reset();
    Decoder(configuration, *model, {})
        .leave_out_repeats(frame_of(now, 0), frame_of(before, status_before), *model, readings);
    is_frame_out = readings.stations[0].unusable.has_value();
    Reasons reasons{readings.stations[0].unusable, readings.stations[0].unusable};
    for (const estimation::Finding& remark : readings.remarks) reasons.at(remark.index) = remark.reason;
    return reasons;
  }

  grid::ModelPtr model;
  c37118::Format format;
  bool is_frame_out = false;
};

TEST_F(Repeats, TakeOutAChannelWithAnyPhasorThatIsOld) {
  EXPECT_EQ(left_out({100, 20, 30}, {101, 21, 31}), Reasons{});
  EXPECT_EQ(left_out({100, 20, 30}, {100, 21, 31}), (Reasons{frozen_value, {}}));
  EXPECT_EQ(left_out({100, 20, 30}, {101, 21, 30}), (Reasons{std::nullopt, frozen_value}));
  EXPECT_EQ(left_out({100, 20, 1e-4}, {101, 21, 1e-4}), (Reasons{std::nullopt, frozen_value}));
  EXPECT_FALSE(is_frame_out);
}

TEST_F(Repeats, OfEveryPhasorTakeOutTheBreakerBitsToo) {
  for (const Phasors& still : {Phasors{100, 20, 30}, Phasors{100, 0, 0}, Phasors{0, 0, 0}}) {
    EXPECT_EQ(left_out(still, still), (Reasons{frozen_value, frozen_value}));
    EXPECT_TRUE(is_frame_out);
  }
}

TEST_F(Repeats, OfZeroAreReadingsWhileTheDeviceWorks) {
  EXPECT_EQ(left_out({100, 0, 0}, {101, 0, 0}), Reasons{});
}

TEST_F(Repeats, OfIntegersAreLeftOutButNotCalledFrozen) {
  format.float_phasors = false;
  for (const bool polar : {false, true}) {
    format.polar = polar;
    EXPECT_EQ(left_out({100, 20, 30}, {101, 20.2, 31}), (Reasons{std::nullopt, not_seen_to_move}));
    EXPECT_EQ(left_out({100, 0, 1}, {101, 0, 1}), Reasons{});
  }
}

TEST_F(Repeats, AreNotRuledOutByAGapOrByWhatFillsOne) {
  const Reasons both{not_seen_to_move, not_seen_to_move};
  EXPECT_EQ(left_out({}, {101, 21, 31}), both);
  EXPECT_EQ(left_out({100, 20, 30}, {101, 21, 31}, c37118::status::invalid), both);
  EXPECT_EQ(left_out({100, NAN, 30}, {101, 21, 31}), (Reasons{std::nullopt, not_seen_to_move}));
}

}  // namespace
}  // namespace meridian::frames
