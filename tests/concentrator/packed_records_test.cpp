#include "wire/packed_records.hpp"

#include <gtest/gtest.h>

#include <random>

#include "frames/sample_site.hpp"

namespace meridian::wire {
namespace {

Bytes unpacked(ByteView packed, std::size_t bytes_max = 1 << 20) {
  Bytes buffer;
  const ByteView records = unpack_records(packed, Tags::kept, bytes_max, buffer);
  return {records.begin(), records.end()};
}

// Honest frames of several slots in disorder, among frames of any size and content.
Bytes random_records(std::mt19937_64& random) {
  Bytes records;
  for (std::uint64_t count = random() % 30; count > 0; --count) {
    const auto station = static_cast<StationId>(1 + random() % 600);
    const Slot slot = SlotRate{}.nearest(testing::noon) + static_cast<Slot>(random() % 12);
    Bytes frame = testing::sample_frame(testing::sample_stream(station), SlotRate{}.time_of(slot));
    if (random() % 4 == 0) frame[random() % 16] ^= 1;
    if (random() % 4 == 0) frame.resize(random() % 2 == 0 ? random() % 16 : 250 + random() % 10, 7);
    const Bytes proof(random() % 2 == 0 ? 0 : random() % 256, 9);
    append(records, {station, random() % 8 == 0 ? static_cast<Slot>(random()) : slot, random(),
                     static_cast<std::uint16_t>(random() % 3), frame, proof});
  }
  return records;
}

TEST(PackedRecords, UnpackToExactlyWhatWasPacked) {
  std::mt19937_64 random(1);
  for (int run = 0; run < 500; ++run) {
    const Bytes records = random_records(random);
    Bytes packed;
    pack_records(records, Tags::kept, packed);
    ASSERT_EQ(unpacked(packed, records.size()), records);
    if (records.empty()) continue;
    ASSERT_THROW(unpacked(packed, records.size() - 1), Malformed);
    packed.pop_back();
    ASSERT_THROW(unpacked(packed), Malformed);
  }
}

TEST(PackedRecords, RunsEndToEndMakeOne) {
  std::mt19937_64 random(3);
  for (int round = 0; round < 200; ++round) {
    Bytes records, packed, buffer;
    for (int run = 0; run < 3; ++run) {
      const Bytes more = random_records(random);
      Writer(records).raw(more);
      pack_records(more, Tags::kept, packed);
    }
    ASSERT_TRUE(std::ranges::equal(unpack_records(packed, Tags::kept, records.size(), buffer), records));
  }
}

TEST(PackedRecords, DamageGivesWholeRecordsOrARefusal) {
  std::mt19937_64 random(2);
  int refused = 0;
  for (int run = 0; run < 1000; ++run) {
    Bytes packed, records;
    pack_records(random_records(random), Tags::kept, packed);
    for (std::uint8_t& byte : packed) byte ^= random() % 200 == 0 ? random() : 0;
    try {
      records = unpacked(packed);
    } catch (const Malformed&) {
      ++refused;
    }
    for (Reader reader(records); !reader.done();) ASSERT_NO_THROW(read_frame_record(reader));
  }
  EXPECT_GT(refused, 50);
}

TEST(PackedRecords, AreShorterThanTheirFrames) {
  Bytes records, packed;
  std::size_t frame_bytes = 0;
  for (StationId station = 1; station <= 100; ++station) {
    const Slot slot = SlotRate{}.nearest(testing::noon) + station % 3;
    const Bytes frame = testing::sample_frame(testing::sample_stream(station), SlotRate{}.time_of(slot));
    append(records, {station, slot, station, 5, frame});
    frame_bytes += frame.size();
  }
  pack_records(records, Tags::left_out, packed);
  EXPECT_LT(packed.size(), frame_bytes - 9 * 100);
}

}  // namespace
}  // namespace meridian::wire
