#include "operations/models/channel_checks.hpp"

#include <gtest/gtest.h>

#include "grid/case_file.hpp"
#include "grid/model_tables.hpp"
#include "tables/refusal.hpp"

namespace meridian::operations {
namespace {

// Three-winding transformers from buses 1 and 2 to each of `thirds`, and a current from bus 1 to `to_bus`.
grid::Model with_stars(std::initializer_list<int> thirds, std::string_view to_bus) {
  std::string text = "0,100,33\n\n\n1,'A',400\n2,'B',110\n3,'C',20\n4,'D',20\n0\n0\n0\n0\n0\n";
  for (const int third : thirds) text += fmt::format("1,2,{},'T'\n0,0.1,,0,0.1,,0,0.1\n1\n1\n1\n", third);
  return grid::parse_model(
      grid::parse_case(text + "Q\n", "x.raw").network,
      {"station\n1", fmt::format("station,channel,kind,bus,to_bus\n1,I,I,1,{}", to_bus)});
}

TEST(ChannelChecks, ARowDoesNotPassToAnotherStarUnnoticed) {
  const grid::Model present = with_stars({3}, "1000001");
  EXPECT_NO_THROW(require_same_stars(with_stars({3, 4}, "1000001"), present));
  EXPECT_REFUSED(require_same_stars(with_stars({4, 3}, "1000001"), present),
                 "channel \"I\" of station 1 was on Star 1-2-3 T, which is now bus 1000002");
  const grid::Model by_name = with_stars({4, 3}, "star 3-2-1 t");
  EXPECT_NO_THROW(require_same_stars(by_name, present));
  EXPECT_EQ(by_name.channels.at(0).branch, 3);
}

}  // namespace
}  // namespace meridian::operations
