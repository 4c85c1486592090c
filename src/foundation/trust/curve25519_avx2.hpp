#pragma once

// Four numbers of the curve's field at once, for processors with AVX2. Only curve25519_lanes.cpp uses it.

#include <immintrin.h>

#include <algorithm>

#include "trust/curve25519.hpp"

#define MERIDIAN_AVX2 [[gnu::target("avx2")]] inline

namespace meridian::trust::curve::avx2 {

constexpr int count = 4;
using Words = std::uint64_t __attribute__((vector_size(32)));

// Ten limbs, of 26 and 25 bits in turn, as the multiplier reads 32. Only products are carried. So the type
// says how large the limbs may be, and a formula that could overflow doesn't compile: each is under Size *
// 2^bits * 65/64.
template <int Size>
struct Fields {
  Fields() = default;
  Fields(const Fields&) = default;
  // GCC's own would be a string instruction, which takes as long as a product.
  MERIDIAN_AVX2 Fields& operator=(const Fields& other) {  // NOLINT(*-self-assignment, cert-oop54-cpp)
#pragma GCC unroll 10
    for (int i = 0; i < 10; ++i) limb[i] = other.limb[i];
    return *this;
  }

  Words limb[10];
};

constexpr int bits_of(int limb) { return 26 - limb % 2; }
constexpr std::uint64_t mask_of(int limb) { return (std::uint64_t{1} << bits_of(limb)) - 1; }

template <int A, int B>
MERIDIAN_AVX2 Fields<A + B> operator+(const Fields<A>& a, const Fields<B>& b) {
  Fields<A + B> sum;
#pragma GCC unroll 10
  for (int i = 0; i < 10; ++i) sum.limb[i] = a.limb[i] + b.limb[i];
  return sum;
}

// Adds twice the modulus, which is more than any limb of `b`.
template <int A>
MERIDIAN_AVX2 Fields<A + 2> operator-(const Fields<A>& a, const Fields<1>& b) {
  Fields<A + 2> difference;
#pragma GCC unroll 10
  for (int i = 0; i < 10; ++i)
    difference.limb[i] = a.limb[i] + 2 * (mask_of(i) - (i == 0 ? 18 : 0)) - b.limb[i];
  return difference;
}

MERIDIAN_AVX2 Words times(Words a, Words b) { return Words(_mm256_mul_epu32(__m256i(a), __m256i(b))); }

// Seven copies of it in a row would not fit the processor's cache of decoded instructions.
[[gnu::noinline]] MERIDIAN_AVX2 Fields<1> multiply(const Words* a, const Words* b) {
  Words wrapped[10];  // 2^255 is 19. To clear it first would take half as long as all the rest.
#pragma GCC unroll 10
  for (int j = 0; j < 10; ++j) wrapped[j] = times(b[j], Words{} + 19);
  Words sum[10]{};
#pragma GCC unroll 10
  for (int i = 0; i < 10; ++i) {
    // Two odd limbs each start half a bit late, so their product counts twice.
    const Words once = a[i], twice = once + once;
#pragma GCC unroll 10
    for (int k = 0; k < 10; ++k) {
      const int j = (k + 10 - i) % 10;
      sum[k] += times(i % 2 == 1 && j % 2 == 1 ? twice : once, i <= k ? b[j] : wrapped[j]);
      asm("" : "+x"(sum[k]));  // Or the compiler forms all hundred terms first, and spills them.
    }
    asm("" : "+m"(wrapped));
  }
  // Two chains side by side. A first carry is under 2^39, so those that stay in limbs 1 and 5 are under 2^18.
#pragma GCC unroll 12
  for (const int i : {0, 4, 1, 5, 2, 6, 3, 7, 4, 8, 9, 0}) {
    const Words carry = sum[i] >> bits_of(i);
    sum[i] &= mask_of(i);
    sum[(i + 1) % 10] += i == 9 ? (carry << 4) + carry + carry + carry : carry;
  }
  Fields<1> product;
#pragma GCC unroll 10
  for (int k = 0; k < 10; ++k) product.limb[k] = sum[k];
  return product;
}

template <int A, int B>
MERIDIAN_AVX2 Fields<1> operator*(const Fields<A>& a, const Fields<B>& b) {
  static_assert(19 * B * 65 <= 64 * 64, "nineteen times a limb must fit 32 bits");
  // The largest column is the first: one term, and 19 times four whole ones and five halves.
  static_assert(125 * A * B * 65 * 65 <= 2048 * 64 * 64, "a column must stay under 2^63");
  return multiply(a.limb, b.limb);
}

// `which` has a bit for each lane.
template <int A, int B>
MERIDIAN_AVX2 Fields<std::max(A, B)> pick(std::uint8_t which, const Fields<A>& if_set,
                                          const Fields<B>& otherwise) {
  const auto mask = Words(((Words{} + which) & Words{1, 2, 4, 8}) != 0);
  Fields<std::max(A, B)> picked;
#pragma GCC unroll 10
  for (int i = 0; i < 10; ++i)
    picked.limb[i] = otherwise.limb[i] ^ ((if_set.limb[i] ^ otherwise.limb[i]) & mask);
  return picked;
}

struct Lanes {
  static constexpr int width = count;
  using Number = Fields<1>;
  struct Addends {
    Fields<2> sum, difference, product;  // A limb of 52 bits leaves 26 for its upper half.
  };

  MERIDIAN_AVX2 static Addends gather(const Addend* const* addends) {
    Words words[15];
#pragma GCC unroll 4
    for (const int first : {0, 4, 8, 11}) {
      Words rows[count];
#pragma GCC unroll 4
      for (int lane = 0; lane < count; ++lane)
        std::memcpy(&rows[lane], reinterpret_cast<const std::uint64_t*>(addends[lane]) + first,
                    sizeof(Words));
      const Words even01 = __builtin_shufflevector(rows[0], rows[1], 0, 4, 2, 6);
      const Words odd01 = __builtin_shufflevector(rows[0], rows[1], 1, 5, 3, 7);
      const Words even23 = __builtin_shufflevector(rows[2], rows[3], 0, 4, 2, 6);
      const Words odd23 = __builtin_shufflevector(rows[2], rows[3], 1, 5, 3, 7);
      words[first] = __builtin_shufflevector(even01, even23, 0, 1, 4, 5);
      words[first + 1] = __builtin_shufflevector(odd01, odd23, 0, 1, 4, 5);
      words[first + 2] = __builtin_shufflevector(even01, even23, 2, 3, 6, 7);
      words[first + 3] = __builtin_shufflevector(odd01, odd23, 2, 3, 6, 7);
    }
    return {halves_of(words), halves_of(words + 5), halves_of(words + 10)};
  }

  MERIDIAN_AVX2 static Fields<2> halves_of(const Words* limbs) {
    Fields<2> halves;
#pragma GCC unroll 10
    for (int i = 0; i < 10; ++i)
      halves.limb[i] = i % 2 == 0 ? limbs[i / 2] & mask_of(0) : limbs[i / 2] >> bits_of(0);
    return halves;
  }

  MERIDIAN_AVX2 static Number small(std::uint64_t number) {
    Number numbers{};
    numbers.limb[0] += number;
    return numbers;
  }

  MERIDIAN_AVX2 static Field in_lane(const Number& numbers, int lane) {
    Field field;
    for (int i = 0; i < 5; ++i)
      field.limb[i] = numbers.limb[2 * i][lane] + (numbers.limb[2 * i + 1][lane] << bits_of(0));
    return field;
  }
};

}  // namespace meridian::trust::curve::avx2
