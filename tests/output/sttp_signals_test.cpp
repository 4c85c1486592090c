#include <gtest/gtest.h>

#include "frames/sample_site.hpp"
#include "output/sttp/estimated_signals.hpp"
#include "output/sttp/measured_signals.hpp"
#include "output/sttp/quick_angle.hpp"
#include "site/small_site.hpp"
#include "sttp/metadata_tables.hpp"

namespace meridian::output {
namespace {

namespace quality = sttp::quality;

std::map<std::string, sttp::Value> by_tag(SignalList& list, const std::vector<sttp::Value>& values) {
  std::map<std::string, sttp::Value> named;
  for (const sttp::Signal* signal : signals_of(*list.metadata())) {
    if (const auto value = std::ranges::find(values, signal->handle, &sttp::Value::signal);
        value != values.end())
      named[signal->tag] = *value;
  }
  return named;
}

TEST(MeasuredSignals, CarryTheFramesDoubtsAndKeepTheirIdsWhenTheFrameChanges) {
  const site::Site site = site::make_in_memory(testing::sample_model({grid::Signing::none}));
  SignalList list("site");
  MeasuredSignals signals(site, std::vector<StationId>{1}, 60, list);
  c37118::Configuration stream = testing::sample_stream(1);
  c37118::PmuData data = testing::sample_data();
  const std::string tag = fmt::format("STATION_1-{}:MAG", stream.pmus[0].phasors[0].name);
  const auto sent = [&](bool wrong_clock = false, std::uint8_t time_quality = 0) {
    const Bytes bytes = testing::sample_frame(stream, {0, 0, time_quality}, data);
    const Aligner::Frame frame{testing::configuration_of(stream), bytes, wrong_clock};
    return by_tag(list, signals.values_of({0, {frame}})).at(tag);
  };
  EXPECT_TRUE(signals.values_of({0, {{}}}).empty());
  const sttp::Value good = sent();
  EXPECT_FLOAT_EQ(good.number, std::abs(data.phasors[0]));
  EXPECT_EQ(good.quality, 0U);
  EXPECT_EQ(sent(true).quality, quality::bad_time);
  EXPECT_EQ(sent(false, c37118::clock_quality_mask).quality, quality::bad_time);

  std::ranges::reverse(stream.pmus[0].phasors);
  std::ranges::reverse(data.phasors);
  data.status = c37118::status::device_error;
  EXPECT_EQ(sent().signal, good.signal);
  EXPECT_EQ(sent().number, good.number);
  EXPECT_EQ(sent().quality, quality::bad_data);
}

TEST(MeasuredSignals, ADigitalWordKeepsItsNumberWhenAnotherIsAbsent) {
  const site::Site site = site::make_in_memory(testing::sample_model({grid::Signing::none}));
  SignalList list("site");
  MeasuredSignals signals(site, std::vector<StationId>{1}, 60, list);
  c37118::Configuration stream = testing::sample_stream(1);
  stream.pmus[0].digitals.at(0).names[0] = "DV2.0";
  const Bytes bytes = testing::sample_frame(stream, c37118::Stamp{}, testing::sample_data());
  const auto sent = by_tag(list, signals.values_of({0, {{testing::configuration_of(stream), bytes}}}));
  EXPECT_FALSE(sent.contains("STATION_1-1:DIGI"));
  EXPECT_TRUE(sent.contains("STATION_1-2:DIGI"));
}

TEST(QuickAngle, HasTenDigitsAllRoundTheCircle) {
  std::vector<Complex> phasors{{0, 0}, {-1, 0}, {-1, -0.0}, {0, 1}, {1, 1}, {1e30, 1e-30}};
  for (int step = -3200; step <= 3200; ++step) phasors.push_back(std::polar(1e5, step * 1e-3));
  for (const Complex phasor : phasors)
    ASSERT_NEAR(quick_angle_rad(phasor), std::arg(phasor), 1e-10 * std::abs(std::arg(phasor))) << phasor;
  EXPECT_TRUE(std::isnan(quick_angle_rad({no_value, no_value})));
}

TEST(EstimatedSignals, AreNeverGoodWithoutAValue) {
  using enum estimation::BusStatus;
  const grid::ModelPtr model = testing::small_site().models.front().model;
  const grid::Bus& bus = model->network.buses[0];
  SignalList list("site");
  EstimatedSignals signals(model, {{bus.number}, false, unchecked}, 60, list);
  const auto sent = [&](estimation::BusStatus given, const grid::ModelPtr& known) {
    estimation::State state;
    state.buses = {given == unobservable ? estimation::BusState{}
                                         : estimation::BusState{given, false, 1, 0.001}};
    client::Estimate estimate;
    estimate.buses = wire::pack_state(state).buses;
    estimate.bus_numbers = client::share({&bus.number, 1});
    return by_tag(list, signals.values_of(estimate, known)).at(fmt::format("BUS_{}-V:MAG", bus.number));
  };
  EXPECT_NEAR(sent(anchored, model).number, bus.base_kv * 1e3 / std::sqrt(3), 0.1);
  EXPECT_EQ(sent(anchored, model).quality, quality::calculated | quality::first_user_flag);
  EXPECT_EQ(sent(unchecked, model).quality,
            quality::calculated | quality::suspect_data | quality::first_user_flag << 2);
  for (const sttp::Value& value : {sent(contested, model), sent(unobservable, model), sent(anchored, nullptr),
                                   signals.unknown_values({}).at(0)}) {
    EXPECT_TRUE(std::isnan(value.number));
    EXPECT_NE(value.quality & quality::bad_data, 0U);
  }
}

}  // namespace
}  // namespace meridian::output
