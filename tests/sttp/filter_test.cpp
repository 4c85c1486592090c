#include "sttp/filter.hpp"

#include <gmock/gmock.h>

#include "sttp/samples.hpp"

namespace meridian::sttp {
namespace {

Rows chosen_by(std::string_view filter) {
  const MetadataPtr metadata = testing::sample_metadata(3);
  const Table table = active_measurements(*metadata);
  return apply_filter(filter, {&table, 1}).at(0).value_or(Rows{});
}

TEST(Filter, ChoosesByConditions) {
  const std::vector<std::pair<std::string, Rows>> cases{
      {"", {}},
      {"FILTER TOP 2 ActiveMeasurements WHERE True", {0, 1}},
      {"filter activemeasurements where signaltype='freq'", {3, 7, 11}},
      {"FILTER TOP 2 ActiveMeasurements WHERE Phase = '+' ORDER BY SignalType, Device DESC", {6, 10}},
      {"SignalType === 'freq'", {}},
      {"Device = 'PMU1' AND SignalType <> 'FLAG'", {1, 2, 3}},
      {"Device = 'PMU3' OR Device = 'PMU1' AND SignalType = 'FLAG'", {0, 8, 9, 10, 11}},
      {"(Device = 'PMU3' || Device = 'PMU1') && SignalType == 'FLAG'", {0, 8}},
      {"NOT Device >= 'PMU2' AND SignalType NOT IN ('FLAG', 'freq')", {1, 2}},
      {"SignalReference LIKE '%2-P*'; PointTag LIKE 'PMU?:FQ'", {5, 6}},
      {"Phase IS NULL AND Device < 'PMU2' AND SignalID IS NOT NULL", {0, 3}},
      {"FramesPerSecond > 100 OR Internal = 0", {}},
      {"Description = 'It''s a signal' AND [PointTag] = 'PMU1:SF'", {0}}};
  for (const auto& [filter, rows] : cases) EXPECT_EQ(chosen_by(filter), rows) << filter;
}

TEST(Filter, ChoosesByIdKeyAndTag) {
  EXPECT_EQ(chosen_by(fmt::format("{0}; {{{0}}}; MERIDIAN:{1}; \"pmu3:fq\"; PPA:7;; SignalID = '{2}'",
                                  to_string(guid_named("PMU1:PM")), key_number(guid_named("PMU2:SF")),
                                  to_string(guid_named("PMU1:SF")))),
            (Rows{0, 1, 4, 11}));
}

TEST(Filter, SaysWhatItCannotDo) {
  const std::vector<std::pair<std::string, std::string>> cases{{"Colour = 'red'", "no column \"Colour\""},
                                                               {"FILTER Secrets WHERE True", "no table"},
                                                               {"Len(Device) > 3", "functions"},
                                                               {"FramesPerSecond * 2 = 120", "before \"*\""},
                                                               {"FramesPerSecond = 'fast'", "no number"},
                                                               {"Device = 'PMU1", "closing quote"},
                                                               {"(True", "the end"},
                                                               {std::string(100'000, '('), "nested"}};
  for (const auto& entry : cases)
    EXPECT_THAT([&] { chosen_by(entry.first); },
                ::testing::ThrowsMessage<Error>(::testing::HasSubstr(entry.second)));
}

}  // namespace
}  // namespace meridian::sttp
