// Open bugs of the stores.

#include "support/known.hpp"

#include "store/summarized_past.hpp"

namespace meridian::testing {
namespace {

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
