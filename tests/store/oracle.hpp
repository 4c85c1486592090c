#pragma once

#include "store/rig.hpp"

namespace meridian::testing {

// Runs the world with a trickle of frames. It counts the copies whenever every running store begins to claim
// three, and then every few seconds while they go on doing so.
class Oracle {
 public:
  explicit Oracle(Rig& rig) : rig_(rig) {}

  void watch(Duration span) {
    for (const Instant end = rig_.world.now() + span;
         rig_.world.now() < end && !::testing::Test::HasFailure();) {
      if (++steps_ % 20 == 0) rig_.flow(100ms, 60);
      rig_.world.run_for(100ms);
      if (!rig_.wait_for("three_copies", 0s)) {
        next_count_ = {};
      } else if (rig_.world.now() >= std::max(next_count_, missed_by_)) {
        next_count_ = rig_.world.now() + 5s;
        EXPECT_EQ(rig_.count_with_fewer_than_three_copies(compared_within), 0U)
            << "at " << to_seconds(rig_.world.now() - world::World::beginning) << " s";
      }
    }
  }

  // A machine that falls silent is missed only when its links time out.
  void destroy(SimulatedHost* store) {
    Rig::destroy(store);
    missed_by_ = rig_.world.now() + 1500ms;
  }

  void await_claim() {
    for (int step = 0; step < 1200 && !(rig_.wait_for("caught_up", 0s) && rig_.wait_for("three_copies", 0s));
         ++step)
      watch(100ms);
    EXPECT_TRUE(::testing::Test::HasFailure() || rig_.wait_for("three_copies", 0s)) << rig_.describe_stores();
  }

 private:
  static constexpr Duration compared_within = 20s;  // The claim is of what has been sealed and compared.

  Rig& rig_;
  int steps_ = 0;
  Instant next_count_;
  Instant missed_by_;
};

}  // namespace meridian::testing
