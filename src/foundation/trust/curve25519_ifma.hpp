#pragma once

// Eight numbers of the curve's field at once, for processors with AVX-512 IFMA. Only curve25519_lanes.cpp
// uses it.

#include <immintrin.h>

#include "trust/curve25519.hpp"

#define MERIDIAN_IFMA [[gnu::target("avx512f,avx512ifma")]] inline

namespace meridian::trust::curve::ifma {

constexpr int count = 8;

using Words = std::uint64_t __attribute__((vector_size(64)));

// Every limb is under 2^52, which is all that the multiplier reads.
struct Fields {
  Words limb[5];
};

// Takes limbs of any size. A carry is under 2^13, so even nineteen times one leaves a limb under 2^52.
MERIDIAN_IFMA Fields carried(const Fields& a) {
  const Words top = a.limb[4] >> 51;
  Fields result{{(a.limb[0] & Field::mask) + (top << 4) + top + top + top}};
#pragma GCC unroll 4
  for (int i = 1; i < 5; ++i) result.limb[i] = (a.limb[i] & Field::mask) + (a.limb[i - 1] >> 51);
  return result;
}

MERIDIAN_IFMA Fields operator+(Fields a, const Fields& b) {
#pragma GCC unroll 5
  for (int i = 0; i < 5; ++i) a.limb[i] += b.limb[i];
  return carried(a);
}

MERIDIAN_IFMA Fields operator-(Fields a, const Fields& b) {
#pragma GCC unroll 5
  for (int i = 0; i < 5; ++i) a.limb[i] += 4 * (i == 0 ? Field::mask - 18 : Field::mask) - b.limb[i];
  return carried(a);
}

// A column is at most five low halves and five high ones, so with its overflow it stays under 300 * 2^52.
MERIDIAN_IFMA Fields operator*(const Fields& a, const Fields& b) {
  __m512i low[10]{}, high[10]{};
#pragma GCC unroll 25
  for (int n = 0; n < 25; ++n) {
    const int i = n / 5, j = n % 5;
    low[i + j] = _mm512_madd52lo_epu64(low[i + j], __m512i(a.limb[i]), __m512i(b.limb[j]));
    high[i + j + 1] = _mm512_madd52hi_epu64(high[i + j + 1], __m512i(a.limb[i]), __m512i(b.limb[j]));
  }
  Fields product;
#pragma GCC unroll 5
  for (int k = 0; k < 5; ++k) {
    // A high half starts at bit 52, so it counts twice in the next limb. 2^255 is 19.
    const Words over = Words(low[k + 5]) + 2 * Words(high[k + 5]);
    product.limb[k] = Words(low[k]) + 2 * Words(high[k]) + (over << 4) + (over << 1) + over;
  }
  return carried(product);
}

MERIDIAN_IFMA Fields pick(__mmask8 which, const Fields& if_set, Fields otherwise) {
#pragma GCC unroll 5
  for (int i = 0; i < 5; ++i)
    otherwise.limb[i] =
        Words(_mm512_mask_blend_epi64(which, __m512i(otherwise.limb[i]), __m512i(if_set.limb[i])));
  return otherwise;
}

MERIDIAN_IFMA void transpose(Words* rows) {
#pragma GCC unroll 3
  for (int pass = 0; pass < 3; ++pass) {
    Words mixed[count];
#pragma GCC unroll 4
    for (int i = 0; i < 4; ++i) {
      mixed[2 * i] = __builtin_shufflevector(rows[i], rows[i + 4], 0, 8, 1, 9, 2, 10, 3, 11);
      mixed[2 * i + 1] = __builtin_shufflevector(rows[i], rows[i + 4], 4, 12, 5, 13, 6, 14, 7, 15);
    }
#pragma GCC unroll 8
    for (int i = 0; i < count; ++i) rows[i] = mixed[i];
  }
}

struct Lanes {
  static constexpr int width = count;
  using Number = Fields;
  struct Addends {
    Fields sum, difference, product;
  };

  MERIDIAN_IFMA static Addends gather(const Addend* const* addends) {
    Words w[2 * count];
#pragma GCC unroll 8
    for (int lane = 0; lane < count; ++lane) {
      const auto* words = reinterpret_cast<const std::uint64_t*>(addends[lane]);
      w[lane] = Words(_mm512_loadu_si512(words));
      w[count + lane] = Words(_mm512_maskz_loadu_epi64(0x7f, words + count));
    }
    transpose(w);
    transpose(w + count);
    return {{{w[0], w[1], w[2], w[3], w[4]}},
            {{w[5], w[6], w[7], w[8], w[9]}},
            {{w[10], w[11], w[12], w[13], w[14]}}};
  }

  MERIDIAN_IFMA static Fields small(std::uint64_t number) { return {{Words{} + number}}; }

  MERIDIAN_IFMA static Field in_lane(const Fields& numbers, int lane) {
    Field field;
    for (int i = 0; i < 5; ++i) field.limb[i] = numbers.limb[i][lane];
    return field;
  }
};

}  // namespace meridian::trust::curve::ifma
