#include "output/virtual_stations.hpp"

#include <gtest/gtest.h>

#include "site/small_site.hpp"

namespace meridian::output {
namespace {

using estimation::BusStatus;

// One anchored bus at 1 pu, in an area whose frequency is unchecked.
class OneVirtualStation : public ::testing::Test {
 protected:
  OneVirtualStation() {
    estimation::State state;
    state.buses = {{BusStatus::anchored, false, 1, 0.001}};
    estimate.buses = wire::pack_state(state).buses;
    estimate.bus_numbers = std::make_shared<std::vector<std::int32_t>>(1, bus.number);
    estimate.frequencies = {{bus.area, BusStatus::unchecked, 59.5, 0}};
  }

  c37118::PmuData sent(const grid::ModelPtr& estimates_model, BusStatus frequency = BusStatus::anchored) {
    VirtualStations stations(*model, *estimate.bus_numbers, 1, 60, {BusStatus::anchored, frequency});
    return decode_data(stations.configuration(), stations.frame_for(estimate, estimates_model)).pmus.at(0);
  }

  const grid::ModelPtr model = testing::small_site().models.front().model;
  const grid::Bus& bus = model->network.buses[0];
  client::Estimate estimate;
};

TEST_F(OneVirtualStation, HasVoltsByTheEstimatesOwnModel) {
  grid::Model uprated = *model;
  uprated.network.buses[0].base_kv = 2 * bus.base_kv;
  const double volts = bus.base_kv * 1e3 / std::sqrt(3);
  EXPECT_NEAR(std::abs(sent(model).phasors[0]), volts, 0.1);
  EXPECT_NEAR(std::abs(sent(grid::seal(uprated)).phasors[0]), 2 * volts, 0.1);
  EXPECT_NE(sent(nullptr).status & c37118::status::invalid, 0);
}

TEST_F(OneVirtualStation, HasNoFrequencyBelowTheChosenStatus) {
  EXPECT_EQ(sent(model).status & c37118::status::invalid, 0);
  EXPECT_TRUE(std::isnan(sent(model).frequency_hz));
  EXPECT_EQ(sent(model, BusStatus::unchecked).frequency_hz, 59.5);
}

TEST_F(OneVirtualStation, HasItsIslandsFrequency) {
  estimate.islands = {{{bus.area, BusStatus::anchored, 60, 0}},
                      {{bus.area, BusStatus::anchored, 61, 0}, {bus.number}}};
  EXPECT_EQ(sent(model).frequency_hz, 61);
}

}  // namespace
}  // namespace meridian::output
