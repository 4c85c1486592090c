#include "concentrator/forward/predecessors.hpp"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "c37118/frame.hpp"

namespace meridian::concentrator {
namespace {

// Frames come in any order, from devices of any rate. Some cut their stamps to milliseconds.
TEST(Predecessors, GoUpOnceWithEachFrameThatHasOne) {
  constexpr SlotRate site{60};
  constexpr Slot first = 108'000'000'000;
  std::mt19937 random(1);
  for (const std::int16_t per_second : {1, 10, 25, 50, 60, 100, 120, 240}) {
    for (const std::uint32_t time_base : {1'000U, 1'000'000U}) {
      const SlotRate device{per_second};
      const frames::FrameShape shape{time_base, 1, c37118::frame_bytes_min, per_second};
      const auto frame_of = [&](Slot tick) {
        return c37118::encode_frame(
            {c37118::FrameType::data, 1, c37118::stamp_of(device.time_of(tick), time_base)}, {});
      };
      std::vector<Slot> ticks(5 * per_second);
      std::iota(ticks.begin(), ticks.end(), first / site.per_second * per_second);
      std::ranges::shuffle(ticks, random);
      ticks.resize(4 * per_second);

      Predecessors predecessors(site);
      std::multimap<Slot, Bytes> sent, due;
      const auto note = [&](const Bytes& records) {
        for (Reader reader(records); !reader.done();) {
          const wire::FrameRecord record = wire::read_frame_record(reader);
          sent.emplace(record.slot, Bytes(record.frame.begin(), record.frame.end()));
        }
      };
      for (const Slot tick : ticks) {
        const Bytes frame = frame_of(tick);
        const frames::Placement placement = frames::place(shape, frame, site).value();
        if (placement.on_grid) note(predecessors.release(placement.slot));
        note(predecessors.offer(shape, {.station = 1, .slot = placement.slot, .frame = frame}));
        if (placement.on_grid && std::ranges::count(ticks, tick - 1) > 0)
          due.emplace(placement.slot, frame_of(tick - 1));
      }
      EXPECT_FALSE(due.empty());
      EXPECT_EQ(sent, due) << per_second << " a second, in " << time_base;
    }
  }
}

}  // namespace
}  // namespace meridian::concentrator
