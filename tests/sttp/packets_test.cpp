#include "sttp/packets.hpp"

#include <gtest/gtest.h>

#include "sttp/samples.hpp"

namespace meridian::sttp {
namespace {

constexpr std::size_t response_head_bytes = 6;

bool are_same(const Value& one, const Value& other) {
  return one.ticks == other.ticks && one.signal == other.signal && one.quality == other.quality &&
         std::bit_cast<std::uint32_t>(one.number) == std::bit_cast<std::uint32_t>(other.number);
}

std::vector<Bytes> packets_of(PacketWriter& writer, std::span<const Value> values) {
  Bytes wire;
  writer.send(values, [&](ByteView bytes) { Writer(wire).raw(bytes); });
  std::vector<Bytes> packets;
  for (Reader reader(wire); !reader.done();) {
    const ByteView packet = reader.raw(take<std::uint32_t>(reader)).subspan(response_head_bytes);
    packets.emplace_back(packet.begin(), packet.end());
  }
  return packets;
}

// The digest is of what the STTP project's own encoder makes of these values.
TEST(Tssc, IsLosslessAndHasTheBytesThatOthersExpect) {
  TsscEncoder encoder;
  TsscDecoder decoder;
  Bytes all;
  for (const std::vector<Value>& block : testing::unruly_blocks()) {
    const std::size_t start = all.size();
    encoder.encode(block, all);
    std::vector<Value> read;
    decoder.decode(ByteView(all).subspan(start), read);
    ASSERT_TRUE(std::ranges::equal(block, read, are_same));
  }
  EXPECT_EQ(to_hex(sha256(all)), "c7620271f48047e1a130483c1c041f808ac8b5237bdb7b8da416987fad57d294");
}

TEST(Packets, AreSmallAndNoneMayBeLeftOut) {
  std::vector<Value> values;
  for (const std::vector<Value>& block : testing::unruly_blocks())
    values.insert(values.end(), block.begin(), block.end());
  PacketWriter writer({.compressed = true});
  const std::vector<Bytes> packets = packets_of(writer, values);
  for (const Bytes& packet : packets) EXPECT_LT(packet.size(), 32'000U);
  PacketReader reader;
  reader.read(packets.at(0), {}, values);
  EXPECT_THROW(reader.read(packets.at(2), {}, values), Malformed);
}

TEST(Packets, KeepTheirMemoryWhenTheCountWrapsRound) {
  PacketWriter writer({.compressed = true});
  PacketReader reader;
  std::vector<Value> read;
  for (Value value{.number = 1}; value.ticks < 66'000; ++value.ticks) {
    reader.read(packets_of(writer, {&value, 1}).at(0), {}, read);
    ASSERT_TRUE(are_same(read.at(0), value));
  }
}

TEST(Packets, ACompactValueKeepsItsDoubtsAndMayCountFromABaseTime) {
  PacketWriter writer({});
  const Value sent{77, 3, quality::bad_time, 1.5};
  std::vector<Value> read;
  PacketReader().read(packets_of(writer, {&sent, 1}).at(0), {}, read);
  read.at(0).quality &= quality::bad_time | quality::bad_data;
  EXPECT_TRUE(are_same(read[0], sent));

  const Bytes packet{0x02, 0,    0,    0, 1, /* flags */ 0xC0, 0, 0, 0,
                     3,    0x3F, 0xC0, 0, 0, /* offset */ 0,   0, 1, 0};
  PacketReader().read(packet, {1000, 2000}, read);
  EXPECT_TRUE(are_same(read.at(0), {2256, 3, 0, 1.5}));
  PacketReader().read(packet, {1000, 0}, read);
  EXPECT_TRUE(read.empty()) << "its base time hasn't come";
}

TEST(Messages, PastTheirLimitsAreRefused) {
  const auto ignore = [](Reader) {};
  EXPECT_THROW(Splitter(command_bytes_max).feed(as_bytes("GET / HTTP/1.1"), ignore), Malformed);
  Splitter splitter(command_bytes_max);
  splitter.feed(Bytes{0, 0, 0, 1, 6}, ignore);
  EXPECT_THROW(splitter.feed(Bytes{0, 0x80, 0, 1}, ignore), Malformed);
  EXPECT_THROW(gunzip(gzip(Bytes(response_bytes_max + 1))), Malformed);
  EXPECT_THROW(gunzip(ByteView(gzip(Bytes(100))).first(12)), Malformed);
}

TEST(Ticks, CountFromTheYearOne) {
  const Instant time = parse_time("2000-01-01T00:00:00.016667Z").value();
  EXPECT_EQ(ticks_of(time), 630'822'816'000'166'670U);
  EXPECT_EQ(time_of(630'822'816'000'166'666U | leap_second_bit), time);
}

}  // namespace
}  // namespace meridian::sttp
