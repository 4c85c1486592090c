#include "concentrator/plain/stand_in_votes.hpp"

#include <gtest/gtest.h>

namespace meridian::concentrator {
namespace {

using Cells = std::vector<CellId>;

// The first `asking` of the cell's five name station 7, as one to read at any cost.
void vote(StandInVotes& votes, CellId cell, int asking) {
  for (int i = 0; i < 5; ++i) votes.set(5 * cell + i, cell, {std::vector<StationId>(i < asking ? 2 : 0, 7)});
}

TEST(StandInVotes, OnlyTheCellsThatUseADeviceVoteOnIt) {
  StandInVotes votes;
  vote(votes, 2, 0);
  vote(votes, 3, 0);
  EXPECT_EQ(votes.asks_for(7, Cells{1}, false), std::nullopt);
  for (const bool evicts : {false, true}) {
    vote(votes, 1, 2);
    EXPECT_EQ(votes.asks_for(7, Cells{1}, evicts), false);
    vote(votes, 1, 3);
    EXPECT_EQ(votes.asks_for(7, Cells{1}, evicts), true);
  }
}

TEST(StandInVotes, OneCellGetsAStandInButEvictsNoReaderThatAnotherHears) {
  StandInVotes votes;
  vote(votes, 1, 5);
  vote(votes, 2, 0);
  EXPECT_EQ(votes.asks_for(7, Cells{1, 2}, false), true);
  EXPECT_EQ(votes.asks_for(7, Cells{1, 2}, true), false);
  for (NodeId estimator = 10; estimator < 15; ++estimator) votes.forget(estimator);
  EXPECT_EQ(votes.asks_for(7, Cells{1, 2}, true), true);
}

}  // namespace
}  // namespace meridian::concentrator
