#include "base/byte_queue.hpp"

#include <gtest/gtest.h>

#include <random>

namespace meridian {
namespace {

TEST(ByteQueue, GivesBackAnyBytesThatItStillHas) {
  std::mt19937_64 random(1);
  // Multiples of a quarter page often end exactly on a page.
  for (const std::size_t unit : {std::size_t{1}, ByteQueue::page_bytes / 4}) {
    const auto up_to = [&](std::size_t most) { return random() % (most / unit + 1) * unit; };
    ByteQueue queue;
    Bytes all;
    std::size_t begin = 0;
    for (int round = 0; round < 500; ++round) {
      Bytes more(up_to(round % 5 == 0 ? 3 * ByteQueue::page_bytes : 1100));
      for (std::uint8_t& byte : more) byte = random();
      queue.push(more);
      all.insert(all.end(), more.begin(), more.end());
      const std::size_t from = begin + up_to(queue.size()), count = up_to(all.size() - from);
      ASSERT_EQ(queue.copy(from, count), Bytes(all.data() + from, all.data() + from + count));
      const std::size_t gone = round % 7 == 0 ? queue.size() : up_to(queue.size() / 2);
      queue.pop(gone);
      begin += gone;
      ASSERT_EQ(queue.end(), all.size());
      ASSERT_EQ(queue.size(), all.size() - begin);
    }
  }
}

}  // namespace
}  // namespace meridian
