#pragma once

// TSSC, STTP's lossless compression. Both ends remember each signal's last values and which signal followed
// it, and a value is sent as a few codes that say how it differs from that guess. The memory runs on from one
// block to the next, so blocks must be read in order, and none left out.

#include "base/bytes.hpp"
#include "sttp/value.hpp"

namespace meridian::sttp {

// What both ends remember.
struct TsscMemory {
  static constexpr int code_count = 32;

  // A cache line for each signal.
  struct alignas(64) Point {
    explicit Point(std::uint32_t successor);

    void count(std::uint8_t code);
    void choose_short_codes();

    std::uint32_t next;                        // The signal that last came after this one.
    std::array<std::uint32_t, 2> qualities{};  // The newest first, here and below.
    std::array<std::uint32_t, 3> bits{};
    // The rest is about the codes of the value that comes after this signal's.
    std::array<std::uint8_t, 3> short_codes;  // Sent as 1, 01 and 001.
    std::uint8_t short_count = 3;             // Any other is that many zeros and five bits.
    std::uint8_t until_choice = 6;
    bool has_chosen = false;
    std::array<std::uint8_t, code_count> counts{};
  };

  Point& point_of(std::uint32_t signal);  // It may move the others.
  void move_to(Ticks time);

  std::vector<Point> points{Point(0)};  // The first stands for what came before the first value.
  std::size_t last_point = 0;
  std::array<Ticks, 2> times{};
  std::array<Ticks, 4> steps{INT64_MAX, INT64_MAX, INT64_MAX, INT64_MAX};  // The least seen, ascending.
};

class TsscEncoder {
 public:
  // Appends one block. The signals' numbers are below signals_max.
  void encode(std::span<const Value> values, Bytes& out);

 private:
  TsscMemory memory_;
  Bytes block_;
};

class TsscDecoder {
 public:
  // Appends a block's values. Throws Malformed, after which the decoder is of no more use.
  void decode(ByteView block, std::vector<Value>& values);

 private:
  TsscMemory memory_;
};

}  // namespace meridian::sttp
