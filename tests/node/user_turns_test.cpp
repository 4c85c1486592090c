#include "node/user_turns.hpp"

#include <gtest/gtest.h>

#include <algorithm>

namespace meridian::node {
namespace {

class UserTurnsTest : public ::testing::Test {
 protected:
  void ask(UserTurns::LinkId link, const std::string& serial, int count) {
    for (int number = 0; number < count; ++number) turns.take(link, serial, as_bytes(std::to_string(number)));
  }

  void run_turn() {
    net::Timer at_once(loop, [] {});
    at_once.start_in(0ms);
    loop.run_turn();
  }

  Duration cost = 1ms;
  Duration used{};
  std::map<UserTurns::LinkId, std::vector<std::string>> served;
  net::Loop loop;
  // So small a share that nothing is paid off while a test runs.
  UserTurns turns{loop, 100'000,
                  [this](UserTurns::LinkId link, ByteView request) {
                    served[link].emplace_back(as_text(request));
                    used += cost;
                  },
                  [this] { return used; }};
};

TEST_F(UserTurnsTest, AFloodGetsOneSliceOfEachTurnInItsOrder) {
  ask(1, "flood", 10);
  for (std::size_t turn = 1; turn <= 5; ++turn, run_turn()) EXPECT_EQ(served[1].size(), 2 * turn);
  EXPECT_TRUE(std::ranges::is_sorted(served[1]));
}

TEST_F(UserTurnsTest, AnotherCredentialGoesFirst) {
  ask(1, "flood", 100);
  ask(2, "other", 1);
  run_turn();
  EXPECT_EQ(served[2].size(), 1);
  EXPECT_EQ(served[1].size(), 3);
}

TEST_F(UserTurnsTest, ACredentialPastItsShareWaitsOnAllItsLinks) {
  cost = 100ms;
  ask(1, "flood", 10);
  for (int turn = 0; turn < 20; ++turn) run_turn();
  ask(2, "flood", 1);
  ask(3, "other", 1);
  for (int turn = 0; turn < 20; ++turn) run_turn();
  EXPECT_EQ(served[1].size(), 3);
  EXPECT_EQ(served[2].size(), 0);
  EXPECT_EQ(served[3].size(), 1);
}

TEST_F(UserTurnsTest, ALinkWithTooManyWaitingIsRefusedAndTakesThemWithIt) {
  ask(1, "flood", 2 + UserTurns::waiting_per_link_max);
  ask(2, "flood", 1);
  EXPECT_THROW(ask(1, "flood", 1), Malformed);
  turns.forget(1);
  run_turn();
  EXPECT_EQ(served[1].size(), 2);
  EXPECT_EQ(served[2].size(), 1);
}

}  // namespace
}  // namespace meridian::node
