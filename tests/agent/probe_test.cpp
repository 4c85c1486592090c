#include "agent/probe.hpp"

#include <gtest/gtest.h>

#include <regex>

#include "c37118/samples.hpp"

namespace meridian::agent {
namespace {

TEST(Probe, ShowsAnalogValuesAndBitsAsTheArchiveDoes) {
  c37118::Configuration stream = testing::sample_stream(7);
  c37118::Pmu& pmu = stream.pmus[0];
  pmu.is_from_cfg3 = true;
  pmu.analogs[0] = {.name = "OIL", .scale = 2, .offset = -40};
  pmu.digitals[0].valid_bits = 0;
  const c37118::DataFrame data = c37118::decode_data(stream, testing::sample_frame(stream, testing::noon));
  const std::string text = describe({"", stream, true, data, {false}, {testing::noon}, {10ms}});
  EXPECT_TRUE(std::regex_search(text, std::regex("OIL +206 "))) << text;
  EXPECT_TRUE(std::regex_search(text, std::regex("B2 +1 "))) << text;
}

}  // namespace
}  // namespace meridian::agent
