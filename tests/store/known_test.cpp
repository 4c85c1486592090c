// Open bugs of the stores.

#include "support/known.hpp"

#include "store/summarized_past.hpp"

namespace meridian::testing {
namespace {

TEST_F(Summaries, DISABLED_KeepAFrameThatOneConcentratorSpeaksAgainst) {
  const auto used = [&] { return trend(1).series.at(2).points.at(0).count; };
  await_summaries();
  const auto before = used();
  SampleFrame copy = rig.station(3).frame(past.from);
  copy.delay_ms = wire::code_of_early_stamp;
  ASSERT_EQ(rig.save(1, copy), Outcome::saved);
  await_summaries();
  rig.change_site([&](site::Site& site) {
    std::ranges::find(site.nodes, rig.concentrators[1]->self(), &site::NodeSpec::id)->banned = true;
  });
  await_summaries();
  PROMISE();
  EXPECT_EQ(used(), before);
}

TEST(Admission, DISABLED_AnUnsignedStationsForgeriesTakeLittleMoreRoomThanItsGenuineFrames) {
  Rig rig;
  constexpr int slots = 600;
  for (Slot slot = rig.first_slot - slots; slot < rig.first_slot; ++slot) {
    SampleFrame forged = rig.station(3).frame(slot, 0.1);
    forged.frame.resize(8000);
    rig.offer(0, forged);
  }
  rig.world.run_for(3s);
  PROMISE();
  EXPECT_LT(rig.saved().size() * 8000, slots * rig.station(3).frame(0).frame.size() * 10);
}

}  // namespace
}  // namespace meridian::testing
