#include "rig/sendings.hpp"

#include <gtest/gtest.h>

#include <sstream>

#include "base/codec.hpp"

namespace meridian::bench {
namespace {

TEST(Sendings, FindFramesThatAreLostAlteredOrDoubledUnlessOnlyALiarAcknowledgedThem) {
  using enum simulation::Happening;
  const SlotRate rate;
  const Slot slot = 7 * 60'000'000LL;
  const Instant time = rate.time_of(slot);
  Sendings sendings(rate, slot, slot + 1, {9});
  const auto content = Reader(sha256(Bytes{0xAA, 0x01})).read<std::uint64_t>();
  for (StationId station = 1; station <= 5; ++station) {
    const NodeId concentrator = station == 5 ? 9 : 1;
    sendings.add({sent, time, station, slot, concentrator, content});
    sendings.add({saved, time + 40500us, station, slot, concentrator, content});
  }
  sendings.add({sent, time, 1, slot, 2, content});
  std::stringstream exported;
  exported << "time,station,judgement,frame,proof\n";
  for (const char* row : {",1,,aa,01", ",2,,aa,01", ",2,,aa,01", ",3,,ab,01"})
    exported << format_time(time) << row << '\n';
  const Sendings::Comparison found = sendings.compare(exported);
  EXPECT_EQ(std::tuple(found.acknowledged, found.lost, found.doubled), std::tuple(4, 2, 1));
  EXPECT_EQ(sendings.delays_ms().at(41), 4);
  EXPECT_EQ(sendings.unanswered(), 1);
  std::stringstream nothing;
  EXPECT_THROW(sendings.compare(nothing), Error);
}

}  // namespace
}  // namespace meridian::bench
