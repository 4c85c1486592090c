#include "client/row_order.hpp"

#include <gtest/gtest.h>

#include <random>

namespace meridian::client {
namespace {

TEST(RowOrder, PutsEveryRowAtItsPositionHoweverTheCellsInterleave) {
  for (unsigned seed = 1; seed <= 200; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const std::size_t cells = 1 + random() % 6;
    std::vector<std::vector<std::int32_t>> numbers(cells), positions(cells);  // NOLINT(*-isolate-declaration)
    std::vector<wire::BusColumns> columns(cells);
    std::vector<std::size_t> cell_of(random() % 400);
    for (std::size_t row = 0, cell = 0; row < cell_of.size(); ++row) {
      if (random() % (1 + seed % 40) == 0) cell = random() % cells;
      cell_of[row] = cell;
      positions[cell].push_back(static_cast<std::int32_t>(2 * row));
      numbers[cell].push_back(static_cast<std::int32_t>(1000 - row));
      columns[cell].resize(positions[cell].size());
      columns[cell].angle_deg.back() = static_cast<float>(row);
      columns[cell].loose_bound_pu.back() = row;
    }
    columns[0].loose_bound_pu.clear();
    std::vector<RowOrder::Part> parts;
    std::vector<const wire::BusColumns*> sources;
    for (std::size_t cell = 0; cell < cells; ++cell) {
      parts.push_back({numbers[cell], positions[cell]});
      sources.push_back(&columns[cell]);
    }
    const RowOrder order(parts);
    const wire::BusColumns joined = order.join(sources);
    ASSERT_EQ(joined.size(), cell_of.size());
    for (std::size_t row = 0; row < cell_of.size(); ++row) {
      ASSERT_EQ(order.positions()[row], 2 * row);
      ASSERT_EQ(order.numbers()[row], 1000 - row);
      ASSERT_EQ(order.part_of(order.numbers()[row]), cell_of[row]);
      ASSERT_EQ(joined.angle_deg[row], row);
      ASSERT_EQ(joined.loose_bound_pu[row], cell_of[row] == 0 ? wire::BusColumns::no_claim : row);
    }
    EXPECT_EQ(order.part_of(1001), std::nullopt);
    EXPECT_TRUE(order.fits(parts));
    if (cell_of.empty()) continue;
    ++(seed % 2 == 0 ? numbers : positions)[cell_of.back()].back();
    EXPECT_FALSE(order.fits(parts));
  }
}

}  // namespace
}  // namespace meridian::client
