#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <functional>
#include <numeric>
#include <span>
#include <vector>

namespace meridian::solver {

using Flags = std::vector<std::uint8_t>;  // 0 or 1 each.
using FlagsView = std::span<const std::uint8_t>;

inline bool same_flags(FlagsView a, FlagsView b) {
  return a.size() == b.size() && std::equal(a.data(), a.data() + a.size(), b.data());
}

// A bit for each of up to 64 bytes that is not 0.
[[gnu::always_inline]] inline std::uint64_t bits_of(std::span<const std::byte> bytes) {
  static_assert(std::endian::native == std::endian::little);
  constexpr std::uint64_t low_bits = 0x7f7f7f7f7f7f7f7f;
  constexpr std::uint64_t gatherer = 0x0002040810204081;  // Brings the bytes' top bits into the top byte.
  std::array<std::uint64_t, 8> words{};
  std::memcpy(words.data(), bytes.data(), bytes.size());
  if (std::reduce(words.begin(), words.end(), std::uint64_t{0}, std::bit_or{}) == 0) return 0;
  std::uint64_t bits = 0;
  for (const std::uint64_t word : words) {
    const std::uint64_t top_bits = (((word & low_bits) + low_bits) | word) & ~low_bits;
    bits = bits >> 8 | (top_bits * gatherer >> 56 << 56);
  }
  return bits;
}

// Calls visit(index) where a byte is not 0. That must change no later byte.
template <class Visit>
void for_each_set(std::span<const std::byte> bytes, const Visit& visit) {
  constexpr std::size_t piece = 64;
  for (std::size_t begin = 0; begin < bytes.size(); begin += piece) {
    std::uint64_t bits =
        begin + piece <= bytes.size() ? bits_of(bytes.subspan(begin, piece)) : bits_of(bytes.subspan(begin));
    for (; bits != 0; bits &= bits - 1) visit(static_cast<std::int32_t>(begin) + std::countr_zero(bits));
  }
}

// Calls visit(index) where two lists of one length differ. That must change no later flag.
template <class Visit>
void for_each_difference(FlagsView a, FlagsView b, const Visit& visit) {
  constexpr std::size_t piece = 64;
  std::size_t begin = 0;
  for (std::array<std::byte, piece> unlike; begin + piece <= a.size(); begin += piece) {
    for (std::size_t at = 0; at < piece; ++at)
      unlike[at] = static_cast<std::byte>(a[begin + at] ^ b[begin + at]);
    for (std::uint64_t bits = bits_of(unlike); bits != 0; bits &= bits - 1)
      visit(static_cast<std::int32_t>(begin) + std::countr_zero(bits));
  }
  for (; begin < a.size(); ++begin) {
    if (a[begin] != b[begin]) visit(static_cast<std::int32_t>(begin));
  }
}

// Calls visit(index) where the flag is `wanted`. Quick when that is seldom.
template <class Visit>
void for_each_flag(FlagsView flags, std::uint8_t wanted, const Visit& visit) {
  for (std::size_t next = 0; next < flags.size(); ++next) {
    const void* const found = std::memchr(flags.data() + next, wanted, flags.size() - next);
    if (found == nullptr) return;
    next = static_cast<const std::uint8_t*>(found) - flags.data();
    visit(static_cast<std::int32_t>(next));
  }
}

}  // namespace meridian::solver
