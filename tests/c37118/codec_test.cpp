#include "base/codec.hpp"

#include <random>

#include "base/disk.hpp"
#include "c37118/samples.hpp"
#include "c37118/splitter.hpp"
#include "support/files.hpp"

namespace meridian::c37118 {
namespace {

using namespace meridian::testing;

std::vector<Bytes> split_in_pieces(Splitter& splitter, ByteView bytes, std::size_t piece) {
  std::vector<Bytes> frames;
  for (; !bytes.empty(); bytes = bytes.subspan(std::min(piece, bytes.size()))) {
    splitter.feed(bytes.first(std::min(piece, bytes.size())),
                  [&](const Header&, ByteView frame) { frames.emplace_back(frame.begin(), frame.end()); });
  }
  return frames;
}

Bytes joined(const std::vector<Bytes>& parts) {
  Bytes bytes;
  for (const Bytes& part : parts) Writer(bytes).raw(part);
  return bytes;
}

TEST(Frame, MatchesTheStandardsVectors) {
  EXPECT_EQ(checksum(as_bytes("ABCD")), 0xBFFA);
  EXPECT_EQ(checksum(as_bytes("123456")), 0x2EF4);
  EXPECT_EQ(checksum(as_bytes("123456789")), 0x29B1);
  EXPECT_EQ(to_hex(encode_command(1, Command::start)), "aa410012000100000000000000000002950f");
}

TEST(Frame, TheChecksumOfEveryLengthIsThatOfOneBitAtATime) {
  Bytes bytes;
  std::uint16_t crc = 0xFFFF;
  for (std::uint32_t state = 1; bytes.size() < 600;) {
    ASSERT_EQ(checksum(Bytes(bytes)), crc) << bytes.size();
    state = state * 1'664'525 + 1'013'904'223;
    crc ^= bytes.emplace_back(state >> 24) << 8;
    for (int bit = 0; bit < 8; ++bit) crc = crc << 1 ^ (crc >= 0x8000 ? 0x1021 : 0);
  }
}

TEST(Frame, AnyFlippedBitIsCaught) {
  Bytes frame = sample_frame(sample_stream(7), noon);
  for (std::size_t bit = 0; bit < 8 * frame.size(); ++bit) {
    frame[bit / 8] ^= 1 << bit % 8;
    EXPECT_FALSE(read_header(frame)) << bit;
    frame[bit / 8] ^= 1 << bit % 8;
  }
  EXPECT_TRUE(read_header(frame));
}

TEST(Frame, AZeroFractionIsAStampLikeAnyOther) {
  for (const std::uint32_t time_base : {1'000'000U, 16'777'215U}) {
    Configuration stream = sample_stream(7);
    stream.time_base = time_base;
    for (const Instant time : {noon - 16'667us, noon, noon + 16'667us}) {
      EXPECT_EQ(time_of(decode_data(stream, sample_frame(stream, time)).stamp, time_base), time);
    }
  }
  EXPECT_EQ(stamp_of(noon - 1us, 1000), stamp_of(noon, 1000));
}

TEST(Data, EveryFormatCarriesTheSameValues) {
  for (int bits = 0; bits < 32; ++bits) {
    Configuration stream =
        sample_stream(7, {(bits & 1) != 0, (bits & 2) != 0, (bits & 4) != 0, (bits & 8) != 0});
    if (bits >= 16) {
      stream.type = FrameType::cfg3;
      stream.pmus[0].phasors[0].angle_offset_rad = 0.25;
    }
    const Bytes frame = sample_frame(stream, noon);
    const Configuration read = decode_configuration(encode_configuration(stream));
    EXPECT_EQ(encode_configuration(read), encode_configuration(stream));
    const PmuData data = decode_data(read, frame).pmus.at(0);
    EXPECT_LT(std::abs(data.phasors[0] - sample_data().phasors[0]), 10) << bits;
    EXPECT_LT(std::abs(data.phasors[1] - sample_data().phasors[1]), 0.1) << bits;
    EXPECT_NEAR(data.frequency_hz, 59.98, 1e-5);
    EXPECT_NEAR(data.rocof_hz_s, -0.25, 1e-6);
    EXPECT_EQ(data.analogs, std::vector{123.0});
    EXPECT_EQ(data.digitals, sample_data().digitals);

    PmuData absent = sample_data();
    absent.phasors[0] = absent.frequency_hz = no_value;
    const PmuData gaps = decode_data(read, sample_frame(stream, noon, absent)).pmus.at(0);
    EXPECT_TRUE(std::isnan(gaps.phasors[0].imag()) && std::isnan(gaps.frequency_hz)) << bits;
  }
}

TEST(Data, AFloatFrequencyIsActualAndAnIntegerIsADeviation) {
  Pmu pmu;
  EXPECT_NEAR(BlockView(pmu, Bytes{0, 0, 0x42, 0x6F, 0xEB, 0x85, 0, 0, 0, 0}).frequency_hz(), 59.98, 1e-5);
  pmu.format.float_frequency = false;
  const Bytes minus_20{0, 0, 0xFF, 0xEC, 0, 0};
  EXPECT_DOUBLE_EQ(BlockView(pmu, minus_20).frequency_hz(), 59.98);
  pmu.nominal_hz = 50;
  EXPECT_DOUBLE_EQ(BlockView(pmu, minus_20).frequency_hz(), 49.98);
}

TEST(Data, FlagsAreToldInWords) {
  EXPECT_EQ(describe_status(0), "good");
  EXPECT_EQ(
      describe_status(0xE1F0),
      "device error; not synchronised to UTC; time error over 10 ms or unknown; unlocked for over 1000 s");
  EXPECT_EQ(describe_status(0x8804), "test mode or filler; trigger (frequency)");
  EXPECT_EQ(describe_time_quality(0x16), "unlocked, within 1e-4 s; a leap second is about to be added");
}

TEST(Configuration, TheRateIsSigned) {
  Configuration stream = sample_stream(7);
  stream.data_rate = -5;
  EXPECT_DOUBLE_EQ(decode_configuration(encode_configuration(stream)).frames_per_second(), 0.2);
}

TEST(Configuration, WhatDoesNotFitIsRefused) {
  Configuration stream = sample_stream(7);
  stream.pmus[0].name = std::string(17, 'x');
  EXPECT_THROW(encode_configuration(stream), Error);
  stream.pmus.assign(200, sample_pmu(1));
  EXPECT_THROW(encode_configuration(stream), Error);
}

TEST(Configuration, EveryShortenedBodyIsRefused) {
  for (const FrameType type : {FrameType::cfg2, FrameType::cfg3}) {
    Configuration stream = sample_stream(7);
    stream.type = type;
    const Bytes frame = encode_configuration(stream);
    for (std::size_t size = 0; size < body_of(frame).size(); ++size) {
      EXPECT_THROW(decode_configuration(encode_frame({type, 7}, body_of(frame).first(size))), Malformed);
    }
  }
}

TEST(Configuration, FragmentsOfACfg3AreJoined) {
  Configuration stream = sample_stream(7);
  stream.type = FrameType::cfg3;
  const Bytes whole = encode_configuration(stream);
  const ByteView body = body_of(whole).subspan(2);
  const auto fragment = [&](std::uint8_t high, std::uint8_t low, ByteView part) {
    return encode_frame({FrameType::cfg3, 7}, joined({{high, low}, {part.begin(), part.end()}}));
  };
  ConfigurationReader reader;
  EXPECT_THROW(reader.read(fragment(0, 2, body.subspan(30, 30))), Malformed);
  EXPECT_FALSE(reader.read(fragment(0, 1, body.first(30))));
  EXPECT_FALSE(reader.read(fragment(0, 2, body.subspan(30, 30))));
  EXPECT_EQ(encode_configuration(reader.read(fragment(0xFF, 0xFF, body.subspan(60))).value()), whole);
}

TEST(Splitter, AReadIsNotTakenForAFrame) {
  std::vector<Bytes> frames{encode_configuration(sample_stream(7))};
  for (int i = 0; i < 4; ++i) frames.push_back(sample_frame(sample_stream(7), noon + i * 20ms));
  for (const std::size_t piece : {100'000, 1, 7, 61}) {
    Splitter splitter;
    EXPECT_EQ(split_in_pieces(splitter, joined(frames), piece), frames) << piece;
    EXPECT_EQ(splitter.skipped_bytes(), 0U);
  }
}

TEST(Splitter, DamageCostsOnlyTheDamagedFrames) {
  std::mt19937 random(1);
  std::vector<Bytes> sent, sound;
  for (int i = 0; i < 3000; ++i) {
    Bytes& frame = sent.emplace_back(sample_frame(sample_stream(7), noon + i * 20ms));
    if (i < 1000 && random() % 5 == 0) {
      frame[random() % frame.size()] ^= 1 + random() % 255;
    } else {
      sound.push_back(frame);
    }
  }
  Splitter splitter;
  splitter.expect_data_bytes(sent[0].size());
  EXPECT_EQ(split_in_pieces(splitter, joined(sent), 1460), sound);
  EXPECT_EQ(splitter.foreign_protocol(), "");
}

TEST(Splitter, NamesVersion3) {
  Bytes frame = sample_frame(sample_stream(7), noon);
  frame[1] = 0x83;
  frame.resize(frame.size() - checksum_bytes);
  finish_frame(frame);
  Splitter splitter;
  EXPECT_TRUE(split_in_pieces(splitter, joined({frame, frame}), 10).empty());
  EXPECT_EQ(splitter.foreign_protocol(), "IEEE C37.118.2-2024 (version 3)");
}

TEST(Splitter, NamesIeee1344) {
  SKIP_WITHOUT_OUTSIDE_DATA();
  Splitter splitter;
  EXPECT_TRUE(
      split_in_pieces(splitter, as_bytes(read_file(outside_data() / "captures/Sample1344.PmuCapture")), 36)
          .empty());
  EXPECT_EQ(splitter.foreign_protocol(), "IEEE 1344");
}

}  // namespace
}  // namespace meridian::c37118
