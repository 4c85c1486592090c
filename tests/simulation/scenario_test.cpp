#include "simulation/scenario.hpp"

#include <gtest/gtest.h>

#include "base/error.hpp"

namespace meridian::simulation {
namespace {

std::string refusal_of(const std::string& text) {
  try {
    parse_scenario(text, "s.toml");
  } catch (const Error& error) {
    return error.what();
  }
  return "accepted";
}

TEST(Scenario, ReadsAFileAsPeopleTypeIt) {
  const Scenario scenario = parse_scenario(
      "\xEF\xBB\xBFLinks = 'Field'\r\n\r\n[[Event]]\r\nWhat = \"Shift Clock\"  # GPS spoofing\r\n"
      "at-s = 1.5\r\nstations = \"2.5 %\"\r\nshift_us = -100\r\n",
      "s.toml");
  EXPECT_EQ(scenario.links, Links::field);
  ASSERT_EQ(scenario.events.size(), 1U);
  const Event& event = scenario.events[0];
  EXPECT_EQ(event.what, What::shift_clock);
  EXPECT_EQ(event.at_s, 1.5);
  EXPECT_EQ(event.selection.share, 0.025);
  EXPECT_EQ(event.selection.among, Among::unsigned_only);
  EXPECT_EQ(event.shift_us, -100);
}

TEST(Scenario, NamesTheLineAndCauseOfAMistake) {
  const std::vector<std::pair<std::string, std::string>> mistakes{
      {"[[event]]\nwhat = 'trip'", "s.toml:2: what must be one of: silence, delay"},
      {"[[event]]\nwhat = 'silence'", "s.toml:1: event needs stations or region"},
      {"[[event]]\nwhat = 'silence'\nstations = '1,5%'", "s.toml:3: stations must be a count"},
      {"[[event]]\nwhat = 'silence'\nstations = 3\ndegrees = 2",
       "s.toml:4: degrees is not a setting of silence"},
      {"[[event]]\nwhat = 'fault'\nat_s = nan", "s.toml:3: at_s must be a number"},
      {"[[event]]\nwhat = 'bend'\nstations = 3\namong = 'signed'",
       "s.toml:1: event bend works only on unsigned"},
      {"[[event]]\nwhat = 'line-trip'\nbus = 4", "s.toml:1: event needs both bus and to_bus"},
      {"\n\nabout = unquoted", "s.toml:3: "},
      {"", "s.toml:1: it has no [[event]]"},
  };
  for (const auto& [text, expected] : mistakes)
    EXPECT_EQ(refusal_of(text).substr(0, expected.size()), expected);
}

TEST(Scenario, RefusesTooManyEvents) {
  std::string text;
  for (std::size_t i = 0; i <= scenario_events_max; ++i) text += "[[event]]\nwhat = 'swing'\n";
  EXPECT_EQ(refusal_of(text), "s.toml:401: event is one too many: the limit is 200");
}

}  // namespace
}  // namespace meridian::simulation
