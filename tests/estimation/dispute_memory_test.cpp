#include "estimation/memory/dispute_memory.hpp"

#include <gtest/gtest.h>

#include "estimation/trial.hpp"

namespace meridian::estimation {
namespace {

// Of 800 timestamps, those that try an old dispute. Each is solved `lag` timestamps after the latest that is
// decided, and just after the correction of a much earlier one.
int count_retrials(SlotRate rate, Slot lag) {
  const grid::ModelPtr model = testing::trial_model(grid::generate_network(100, 1), 1, {});
  const auto station = std::ranges::find_if(model->stations, &grid::Station::is_signed);
  const std::array findings{
      Finding{Subject::channel, station->first_channel, Verdict::flagged, Reason::quarantined}};
  DisputeMemory memory;
  constexpr Slot first = 1'000'000;
  int retrials = 0;
  for (Slot slot = first - 100; slot < first + 800; ++slot) {
    memory.learn(*model, rate.time_of(slot - lag), findings);
    memory.learn(*model, rate.time_of(slot - 13), findings);
    Remembered remembered;
    memory.recall(*model, rate.time_of(slot), remembered);
    EXPECT_EQ(remembered.disputed.size(), 1U);
    retrials += slot >= first && !remembered.on_trial.empty();
  }
  return retrials;
}

TEST(DisputeMemory, RetriesSeldomAtAQuickRateHoweverLateTheDecisionsAre) {
  for (const Slot lag : {1, 3, 10}) EXPECT_NEAR(count_retrials({60}, lag), 100, 20) << lag;
}

TEST(DisputeMemory, RetriesAlwaysAtASlowRate) { EXPECT_EQ(count_retrials({10}, 1), 800); }

}  // namespace
}  // namespace meridian::estimation
