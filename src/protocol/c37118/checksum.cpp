#ifdef __x86_64__
#include <immintrin.h>
#endif

#include "c37118/big_endian.hpp"
#include "c37118/frame.hpp"

namespace meridian::c37118 {
namespace {

constexpr std::uint16_t polynomial = 0x1021;
constexpr std::size_t stride = 8;

// Entry [k][b] is the remainder of byte b followed by k zero bytes. An estimator checks every frame of a slot
// just before it solves, so the checksum takes eight independent look-ups a step rather than one.
constexpr auto remainders = [] {
  std::array<std::array<std::uint16_t, 256>, stride> table{};
  for (unsigned byte = 0; byte < 256; ++byte) {
    auto remainder = static_cast<std::uint16_t>(byte << 8);
    for (auto& row : table) {
      for (int bit = 0; bit < 8; ++bit) {
        remainder = static_cast<std::uint16_t>(remainder << 1 ^ ((remainder & 0x8000) != 0 ? polynomial : 0));
      }
      row[byte] = remainder;
    }
  }
  return table;
}();

// Of these eight bytes, the most significant first, from a start of zero.
std::uint16_t remainder_of(std::uint64_t word) {
  unsigned crc = 0;
#pragma GCC unroll 8
  for (std::size_t at = 0; at < stride; ++at) crc ^= remainders[at][word >> 8 * at & 0xFF];
  return static_cast<std::uint16_t>(crc);
}

std::uint16_t checksum_by_table(ByteView bytes) {
  std::uint64_t crc = 0xFFFF;
  for (; bytes.size() >= stride; bytes = bytes.subspan(stride))
    crc = remainder_of(crc << 48 ^ std::uint64_t{load<std::uint32_t>(bytes.data())} << 32 ^
                       load<std::uint32_t>(&bytes[4]));
  for (const std::uint8_t byte : bytes) crc = (crc << 8 & 0xFFFF) ^ remainders[0][byte ^ (crc >> 8)];
  return static_cast<std::uint16_t>(crc);
}

#ifdef __x86_64__
constexpr std::size_t fold_bytes = 16;

consteval std::int64_t remainder_of_power(int exponent) {
  std::int64_t remainder = 1;
  while (exponent-- > 0) remainder = (remainder << 1 & 0xFFFF) ^ ((remainder & 0x8000) != 0 ? polynomial : 0);
  return remainder;
}

// The sum stays equal, modulo the polynomial, to the bytes so far. To take 16 more, its halves are multiplied
// by the remainders of x^192 and x^128. There must be over 16 bytes.
[[gnu::target("pclmul,ssse3")]] std::uint16_t checksum_by_folding(ByteView bytes) {
  // Any 16 of these in a row make a number of the first few bytes.
  static constexpr std::array<std::int8_t, 2 * fold_bytes> shuffles{
      15, 14, 13, 12, 11, 10, 9,  8,  7,  6,  5,  4,  3,  2,  1,  0,
      -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1};
  const auto vector_at = [](const void* at) { return _mm_loadu_si128(static_cast<const __m128i*>(at)); };
  // The start goes into the first two bytes, so the odd bytes at the head must be at least two.
  const std::size_t lone = bytes.size() % fold_bytes == 1 ? 1 : 0;
  const __m128i start = _mm_cvtsi32_si128(__builtin_bswap16(checksum_by_table(bytes.first(lone))));
  bytes = bytes.subspan(lone);
  const std::size_t head = (bytes.size() - 1) % fold_bytes + 1;
  __m128i sum = _mm_shuffle_epi8(vector_at(bytes.data()) ^ start, vector_at(&shuffles[fold_bytes - head]));
  const __m128i powers = _mm_set_epi64x(remainder_of_power(192), remainder_of_power(128));
  for (std::size_t at = head; at < bytes.size(); at += fold_bytes) {
    sum = _mm_clmulepi64_si128(sum, powers, 0x11) ^ _mm_clmulepi64_si128(sum, powers, 0) ^
          _mm_shuffle_epi8(vector_at(&bytes[at]), vector_at(shuffles.data()));
  }
  const __m128i power = _mm_cvtsi64_si128(remainder_of_power(64));
  const __m128i upper = _mm_clmulepi64_si128(sum, power, 0x01);  // 80 bits.
  return remainder_of(_mm_cvtsi128_si64(sum ^ upper ^ _mm_clmulepi64_si128(upper, power, 0x01)));
}
#endif

}  // namespace

std::uint16_t checksum(ByteView bytes) {
#ifdef __x86_64__
  if (bytes.size() > fold_bytes && __builtin_cpu_supports("pclmul") && __builtin_cpu_supports("ssse3"))
    return checksum_by_folding(bytes);
#endif
  return checksum_by_table(bytes);
}

}  // namespace meridian::c37118
