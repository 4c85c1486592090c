#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "archive/block_codec.hpp"
#include "archive/sample_frames.hpp"

namespace meridian::archive {
namespace {

constexpr Window window = 200'000'000;
constexpr Slot first = first_slot_of(window);

void expect_round_trip(const Block& block) {
  const Block again = decode_block(encode_block(block));
  EXPECT_EQ(again.key(), block.key());
  ASSERT_EQ(again.size(), block.size());
  EXPECT_EQ(count_items(encode_block(block)), counts_of(block));
  for (std::size_t index = 0; index < block.size(); ++index)
    ASSERT_EQ(encode(again[index]), encode(block[index]));
  for (const Configuration& configuration : block.configurations()) {
    EXPECT_EQ(*again.find_configuration(configuration.tag)->bytes, *configuration.bytes);
  }
}

TEST(Block, IsASetWhateverTheOrderAndPathOfItsItems) {
  const Bytes one{1};
  const Bytes two{2};
  std::vector<Item> items{{first, 7, one}, {first, 7, two}, {first, 7, one, two}, {first, 8, one}};
  for (Slot slot = first + 1; slot < first + 20; ++slot) items.push_back({slot, 7, one});
  Block ordered({window, 1});
  for (const Item& item : items) EXPECT_TRUE(ordered.insert(item));
  std::ranges::shuffle(items, std::mt19937(1));
  Block shuffled({window, 1});
  for (Item item : items) {
    EXPECT_NE(shuffled.fingerprint(), ordered.fingerprint());
    item.via = item.delay_ms = 9;
    EXPECT_TRUE(shuffled.insert(item));
    EXPECT_FALSE(ordered.insert(item));
  }
  EXPECT_EQ(shuffled.fingerprint(), ordered.fingerprint());
  EXPECT_EQ(shuffled.merge(ordered), 0U);
}

TEST(BlockCodec, AnyBytesComeBackExactly) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 300; ++round) {
    Block block({window, round % 10 == 0 ? estimate_streams : 1});
    const std::size_t body_size = random() % 70;
    const std::uint64_t mask = std::array<std::uint64_t, 4>{0xFF, 0x01, 0x80, 0}[round % 4];
    for (std::size_t count = random() % 200; count > 0; --count) {
      Bytes bytes(body_size + (random() % 20 == 0 ? random() % 5 : 0) + 4);
      for (std::uint8_t& byte : bytes) byte = random() % 50 == 0 ? random() : random() & mask;
      block.insert({first + static_cast<Slot>(random() % window_slots), random() % 2,
                    ByteView(bytes).subspan(4), ByteView(bytes).first(round % 5),
                    static_cast<NodeId>(random()), static_cast<std::uint16_t>(random())});
    }
    block.add_configuration({1, std::make_shared<const Bytes>(round, 3)});
    expect_round_trip(block);
  }
}

TEST(BlockCodec, WordsComeBackFromFramesOfEverySize) {
  std::mt19937_64 random(1);
  for (std::size_t size = 40; size < 160; ++size) {
    Block block({window, 1});
    for (Slot slot = first; slot < first + 60; ++slot) {
      // Every third word is two steady integers, which are coded apart.
      Bytes bytes(size + size % 3);
      for (std::size_t at = 0; at < bytes.size(); ++at)
        bytes[at] = at / 4 % 3 != 0 ? random() : at % 2 == 0 ? 37 * at + size : random() % 4;
      block.insert({slot, 1, ByteView(bytes).first(size), ByteView(bytes).subspan(size)});
    }
    expect_round_trip(block);
  }
}

TEST(BlockCodec, NoisyFramesTakeLittleMoreThanTheirNoise) {
  constexpr int channels = 8;
  constexpr double sigma = 0.001;
  const site::Site site = testing::sample_site(3, {}, 5, channels);
  for (const bool floats : {true, false}) {
    const testing::SampleStation station(site, 3, {.float_phasors = floats});
    std::mt19937_64 random(1);
    std::normal_distribution<double> noise(0, sigma);
    Block block({window, 3});
    for (Slot slot = first; slot < first + window_slots; ++slot) {
      std::vector<Complex> values(channels);
      const double drift = 1e-4 * static_cast<double>(slot - first);
      for (Complex& value : values) value = Complex{0.7 + drift + noise(random), 0.8 - drift + noise(random)};
      block.insert(station.frame_of(slot, values).item());
    }
    expect_round_trip(block);
    // These parts lie between 2^17 and 2^18 volts, where floats are 2^-6 apart; an integer counts 10 volts.
    const double steps_in_sigma = sigma * 345e3 / std::sqrt(3) / (floats ? 0x1p-6 : 10);
    const double entropy_bits = std::log2(steps_in_sigma * std::sqrt(2 * std::numbers::pi * std::numbers::e));
    const double bits = 8 * static_cast<double>(encode_block(block).size()) / window_slots / channels / 2;
    EXPECT_LT(bits, entropy_bits + 0.8);
  }
}

TEST(BlockCodec, CountsItemsWithoutUnpackingTheirValues) {
  const site::Site site = testing::sample_site(3, {}, 5, 60);
  const testing::SampleStation station(site, 3);
  Block block({window, 3});
  for (Slot slot = first; slot < first + window_slots; ++slot) block.insert(station.frame(slot).item());
  Bytes bytes = encode_block(block);
  Reader envelope(bytes);
  envelope.read<std::uint8_t>();
  envelope.read<BlockKey>();
  envelope.raw(2 * sizeof(std::uint32_t));
  const ByteView values = envelope.read<ByteView>().subspan(100);
  std::fill_n(bytes.begin() + (values.data() - bytes.data()), values.size(), 0);
  EXPECT_THROW(decode_block(bytes), Malformed);
  EXPECT_EQ(count_items(bytes), counts_of(block));
}

TEST(BlockCodec, CountsItemsWhateverTheSizeOfTheirConfigurations) {
  Block block({window, 1});
  const Bytes body{1};
  for (wire::ConfigTag tag = 0; tag < 9; ++tag) {
    block.add_configuration({tag, std::make_shared<const Bytes>(30'000, tag)});
    block.insert({first + 2, tag, body});
  }
  expect_round_trip(block);
}

TEST(BlockCodec, RefusesEveryCutAndAnUnknownFormat) {
  const site::Site site = testing::sample_site(3);
  Block block({window, 1});
  for (Slot slot = first; slot < first + 5; ++slot)
    block.insert(testing::SampleStation(site, 1).frame(slot).item());
  Bytes bytes = encode_block(block);
  for (std::size_t size = 0; size < bytes.size(); ++size)
    EXPECT_THROW(decode_block(ByteView(bytes).first(size)), Malformed);
  ++bytes[0];
  EXPECT_THROW(decode_block(bytes), Malformed);
}

}  // namespace
}  // namespace meridian::archive
