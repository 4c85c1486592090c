#include "frames/signal_names.hpp"

#include <gtest/gtest.h>

namespace meridian::frames {
namespace {

TEST(SignalNames, ARowThatNamesNoPositiveSequenceIsKnown) {
  using enum c37118::Component;
  c37118::Pmu pmu;
  for (const auto& [name, component] : {std::pair{"BUS VA", unknown},
                                        {"BUS VB", unknown},
                                        {"BUS VC", unknown},
                                        {"BUS V1", unknown},
                                        {"LINE A", positive},
                                        {"LINE B", positive},
                                        {"LINE C", positive},
                                        {"X", phase_a},
                                        {"Y", zero}}) {
    pmu.phasors.emplace_back().name = name;
    pmu.phasors.back().component = component;
  }
  const SignalNames phasors = SignalNames::of_phasors(pmu);
  for (const char* name : {"BUS VA", "bus vc", "X", "Y"})
    EXPECT_TRUE(names_no_positive_sequence(pmu, phasors, name)) << name;
  for (const char* name : {"BUS V1", "LINE A", "BUS VA + BUS VB + BUS VC", "ABSENT"})
    EXPECT_FALSE(names_no_positive_sequence(pmu, phasors, name)) << name;
}

}  // namespace
}  // namespace meridian::frames
