#include <gtest/gtest.h>

#include <random>

#include "grid/generator.hpp"
#include "switching/feed.hpp"
#include "switching/precedence.hpp"
#include "switching/saved_reports.hpp"

namespace meridian::switching {
namespace {

class ScadaReports : public ::testing::Test {
 protected:
  [[nodiscard]] Report report(int second, float value) const {
    return {point.id, Instant{1s * second}, value};
  }
  bool tell(NodeId store, const Report& held) {
    saved.add(store, logbook::entries_of({held}).front());
    return saved.settle(std::array<NodeId, 5>{1, 2, 3, 4, 5}, Instant{}, {});
  }
  [[nodiscard]] bool is_open() const {
    return !positions_from({}, {}, points, saved.in_force_at(Instant::max())).empty();
  }

  const grid::Network network = grid::generate_network(100, 1);
  const std::vector<Point> points = points_of(network);
  const Point point = point_at(network, Kind::branch, 3);
  SavedReports saved;
};

TEST_F(ScadaReports, OneTakesEffectOnlyOnceThreeStoresHaveIt) {
  for (const NodeId store : {1, 2, 2, 1}) EXPECT_FALSE(tell(store, report(1, 0)));
  EXPECT_FALSE(is_open());
  EXPECT_TRUE(tell(3, report(2, 1))) << "a store that has a newer one counts";
  EXPECT_TRUE(is_open());
  tell(4, report(2, 1));
  EXPECT_TRUE(is_open());
  tell(5, report(2, 1));
  EXPECT_FALSE(is_open());
  for (const NodeId store : {1, 2, 3, 4, 5}) tell(store, report(1, 0));
  EXPECT_FALSE(is_open()) << "old disks take nothing back";
}

TEST_F(ScadaReports, TheBookGoesByTheirTimesAndDoesNotGrowWithThem) {
  std::mt19937 random(7);
  std::vector<Report> reports;
  reports.reserve(3000);
  for (int count = 0; count < 3000; ++count)
    reports.push_back({points[random() % points.size()].id, Instant{1s * (random() % 50)},
                       static_cast<float>(random() % 2)});
  const std::vector<logbook::Entry> newest = logbook::entries_of(reports);
  std::ranges::shuffle(reports, random);
  logbook::Book book;
  for (const Report& one : reports) book.merge(logbook::entries_of({one}).front());
  std::size_t held = 0;
  for (const logbook::Entry& entry : newest) {
    EXPECT_EQ(book.find(entry.key())->body, entry.body);
    held += reports_in(entry).size();
  }
  EXPECT_EQ(held, points.size());
  EXPECT_EQ(book.by_place().size(), newest.size());
}

TEST_F(ScadaReports, ADamagedEntryLeavesTheBookAsItWas) {
  logbook::Book book;
  logbook::Entry entry = logbook::entries_of({report(1, 0)}).front();
  entry.body.pop_back();
  EXPECT_THROW(book.merge(entry), Malformed);
  EXPECT_TRUE(book.by_place().empty());
}

TEST_F(ScadaReports, ThoseDatedAheadKeepTheirOrderAndHoldNoLaterOneBack) {
  std::array reports{report(9001, 1), report(9000, 0), report(99, 0)};
  EXPECT_EQ(date_no_later_than(Instant{100s}, reports), 2);
  EXPECT_LT(reports[1].time, reports[0].time);
  EXPECT_LT(reports[0].time, Instant{100s + 1ms});
}

TEST_F(ScadaReports, OneThatIsPutBackStillFollowsOneThatWasLessAhead) {
  const Instant now{100s - 400ms};
  std::array batch{report(101, 1), report(100, 0)};
  EXPECT_EQ(date_no_later_than(now, batch), 1);
  EXPECT_GT(batch[0].time, batch[1].time);

  std::array alone{report(101, 1)};
  date_no_later_than(now, alone, [&] { return std::vector{batch[1]}; });
  EXPECT_EQ(alone[0].time, batch[0].time);
}

TEST_F(ScadaReports, APointOutlastsAModelThatListsItOtherwise) {
  grid::Network next = network;
  std::swap(next.branches[3].from, next.branches[3].to);
  std::swap(next.branches[3], next.branches[9]);
  EXPECT_EQ(point_at(next, Kind::branch, 9).id, point.id);
}

}  // namespace
}  // namespace meridian::switching
