#include "base/disk.hpp"
#include "grid/model_tables.hpp"
#include "support/files.hpp"
#include "tables/refusal.hpp"

namespace meridian::grid {
namespace {

TEST(Ranges, ReplaceTheDefaultsOrAreRefusedByLine) {
  const testing::ScratchFolder folder;
  const auto read = [&](const std::string& rows) {
    Network network{
        .buses = {{.number = 1}, {.number = 2}},
        .branches = {{.from = 0, .to = 1, .impedance_pu = {0, 0.1}, .tap = 1.02, .transformer = true}}};
    write_file(folder.path() / "r.csv",
               "bus,to_bus,tap_min,tap_max,shift_min,shift_max,shunt_min,shunt_max\n" + rows);
    read_ranges(network, folder.path() / "r.csv");
    return network;
  };
  const Network network = read("1,2,0.9,1.1,-20,20\n2,,,,,,-50,100");
  EXPECT_EQ(network.branches[0].tap_range, (Range{0.9, 1.1}));
  EXPECT_EQ(network.branches[0].shift_range_rad, Range::around(0, to_radians(20)));
  EXPECT_EQ(network.buses[1].shunt_range_pu, (Range{-0.5, 1}));
  EXPECT_EQ(find_tap_changers(read("")).size(), 1);
  for (const char* row : {"1,2,Fixed", "1,2,1.02,1.02"}) EXPECT_TRUE(find_tap_changers(read(row)).empty());
  for (const char* row :
       {"2,1,0.9,1.1", "1,2,1.1,0.9", "1,2,-16,16", "1,2,0.9", "1,2,1,1", "1,2", "1,2,,,-5,5"})
    EXPECT_REFUSED(read(std::string("1,2,,,-9,9\n") + row), (folder.path() / "r.csv:3: ").string());
}

}  // namespace
}  // namespace meridian::grid
