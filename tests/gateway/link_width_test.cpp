#include "gateway/link_width.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace meridian::gateway {
namespace {

// The estimates are decided ever later, and the last two are always unacknowledged.
TEST(LinkWidth, LateEstimatesAreNotTakenForANarrowLink) {
  constexpr std::size_t record_bytes = 40'000;
  constexpr Instant start{1'800'000'000s};
  LinkWidth width;
  for (int slot = 2; slot < 300; ++slot) {
    const Instant timestamp = start + slot * 16ms;
    ASSERT_TRUE(width.admits(timestamp, {timestamp + 220ms + slot * 100us, timestamp, 250ms,
                                         slot * record_bytes, [] { return 2 * record_bytes; }}));
  }
}

// A word of the time has just been sent, whenever a record is due.
TEST(LinkWidth, NorIsAFeedOfOneEstimateASecond) {
  constexpr Instant start{1'800'000'000s};
  LinkWidth width;
  for (std::uint64_t second = 1; second < 20; ++second) {
    const Instant timestamp = start + 1s * second;
    width.admits(timestamp, {timestamp + 60ms, timestamp, 250ms, second * 500, [] { return 30; }});
    ASSERT_FALSE(width.is_narrow());
  }
}

// Each record's preview has just been sent, and its seals outweigh the confirmation of the record before.
TEST(LinkWidth, NorIsSuchAFeedWithPreviews) {
  constexpr Instant start{1'800'000'000s};
  constexpr std::size_t preview_bytes = 150'000, confirmation_bytes = 60, seals_bytes = 230;
  LinkWidth width;
  for (std::uint64_t second = 1; second < 20; ++second) {
    const Instant timestamp = start + 1s * second;
    width.admits(timestamp,
                 {timestamp + 35ms, timestamp, 250ms, second * (preview_bytes + confirmation_bytes),
                  [] { return preview_bytes + seals_bytes; }});
    ASSERT_FALSE(width.is_narrow());
  }
}

// Stripes whose bytes cross one link in their order of sending.
class SharedLink {
 public:
  explicit SharedLink(unsigned seed) : random_(seed), stripes_(2 + seed % 5) {
    for (Stripe& stripe : stripes_) needed_ += stripe.record_bytes = 5'000 + random_() % 10'000;
  }

  // The share of these timestamps that arrive whole and in time, if the link has this share of the need.
  double run(int count, double width) {
    int whole = 0;
    for (const int end = slot_ + count; slot_ < end; ++slot_) {
      const Instant timestamp = Instant{1'800'000'000s} + slot_ * interval;
      std::ranges::shuffle(stripes_, random_);
      bool is_whole = true;
      for (Stripe& stripe : stripes_) {
        const Instant now = timestamp + 35ms + (&stripe - stripes_.data()) * 1ms;
        while (!stripe.on_way.empty() && stripe.on_way.front().first + 2ms <= now) {
          stripe.delivered = stripe.on_way.front().second;
          stripe.on_way.pop_front();
        }
        const bool is_admitted = stripe.width.admits(
            timestamp, {now, timestamp, 250ms, stripe.sent, [&] { return stripe.sent - stripe.delivered; }},
            LinkWidth::rank_of(slot_));
        for (int left = is_admitted ? stripe.record_bytes : 80; left > 0; left -= 1400) {
          const int bytes = std::min(left, 1400);
          free_at_ = std::max(free_at_, now) + from_seconds(to_seconds(interval) * bytes / (width * needed_));
          stripe.on_way.emplace_back(free_at_, stripe.sent += bytes);
        }
        is_whole &= is_admitted && free_at_ <= timestamp + 250ms;
        if (!is_admitted) warnings_.push_back(free_at_);
      }
      whole += is_whole ? 1 : 0;
      for (; !warnings_.empty() && warnings_.front() < timestamp; warnings_.pop_front()) {
        if (timestamp - warned_at_ < 1s) continue;
        warned_at_ = timestamp;
        for (Stripe& stripe : stripes_) stripe.width.suspect();
      }
    }
    return whole / static_cast<double>(count);
  }

 private:
  static constexpr Duration interval = 16'667us;
  struct Stripe {
    LinkWidth width;
    int record_bytes = 0;
    std::uint64_t sent = 0, delivered = 0;
    std::deque<std::pair<Instant, std::uint64_t>> on_way;  // When so many bytes will have arrived.
  };

  std::mt19937 random_;
  std::vector<Stripe> stripes_;
  int needed_ = 0, slot_ = 0;
  Instant free_at_, warned_at_;
  std::deque<Instant> warnings_;
};

TEST(LinkWidth, StripesOnOneNarrowLinkGetWholeRecordsForMostOfItsWidthAndAllOnceItWidens) {
  for (unsigned seed = 1; seed <= 60; ++seed) {
    const double width = std::array{0.25, 0.5, 0.75}[seed % 3];
    SCOPED_TRACE(::testing::Message() << "seed " << seed << ", width " << width);
    SharedLink link(seed);
    ASSERT_EQ(link.run(120, 2), 1);
    link.run(600, width);
    EXPECT_GE(link.run(600, width), width * 3 / 4);
    link.run(180, 2);
    EXPECT_EQ(link.run(300, 2), 1);
  }
}

}  // namespace
}  // namespace meridian::gateway
