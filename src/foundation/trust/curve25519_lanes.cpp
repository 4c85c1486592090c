#include "trust/curve25519_lanes.hpp"

#include <algorithm>
#include <cstdlib>

#ifdef __x86_64__
#include <immintrin.h>

#define MERIDIAN_LANES [[gnu::always_inline, gnu::target("avx512f,avx512ifma")]] inline

namespace meridian::trust::curve::lanes {
namespace {

using Words = std::uint64_t __attribute__((vector_size(64)));

// Every limb is under 2^52, which is all that the multiplier reads.
struct Fields {
  Words limb[5];
};

// Takes limbs of any size. A carry is under 2^13, so even nineteen times one leaves a limb under 2^52.
MERIDIAN_LANES Fields carried(const Fields& a) {
  const Words top = a.limb[4] >> 51;
  Fields result{{(a.limb[0] & Field::mask) + (top << 4) + top + top + top}};
#pragma GCC unroll 4
  for (int i = 1; i < 5; ++i) result.limb[i] = (a.limb[i] & Field::mask) + (a.limb[i - 1] >> 51);
  return result;
}

MERIDIAN_LANES Fields operator+(Fields a, const Fields& b) {
#pragma GCC unroll 5
  for (int i = 0; i < 5; ++i) a.limb[i] += b.limb[i];
  return carried(a);
}

MERIDIAN_LANES Fields operator-(Fields a, const Fields& b) {
#pragma GCC unroll 5
  for (int i = 0; i < 5; ++i) a.limb[i] += 4 * (i == 0 ? Field::mask - 18 : Field::mask) - b.limb[i];
  return carried(a);
}

// A column is at most five low halves and five high ones, so with its overflow it stays under 300 * 2^52.
MERIDIAN_LANES Fields operator*(const Fields& a, const Fields& b) {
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

MERIDIAN_LANES Fields pick(__mmask8 which, const Fields& if_set, Fields otherwise) {
#pragma GCC unroll 5
  for (int i = 0; i < 5; ++i)
    otherwise.limb[i] =
        Words(_mm512_mask_blend_epi64(which, __m512i(otherwise.limb[i]), __m512i(if_set.limb[i])));
  return otherwise;
}

MERIDIAN_LANES void transpose(Words* rows) {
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

}  // namespace

bool are_supported() { return __builtin_cpu_supports("avx512ifma") != 0; }

[[gnu::target("avx512f,avx512ifma")]] void add_up(std::span<const Terms> all, std::span<Point, count> sums) {
  const Words ones{1, 1, 1, 1, 1, 1, 1, 1};
  Fields x{}, y{{ones}}, z = y, t{};
  for (std::size_t at = 0; at < all.size(); ++at) {
    const Terms& terms = all[at];
    static_assert(sizeof(Addend) == 15 * sizeof(std::uint64_t));
    Words w[2 * count];
#pragma GCC unroll 8
    for (int lane = 0; lane < count; ++lane) {
      // A key's table has left the cache since its last frame.
      const auto* later = reinterpret_cast<const char*>(all[std::min(at + 6, all.size() - 1)].addends[lane]);
      for (const int offset : {0, 64, 119}) __builtin_prefetch(later + offset);
      const auto* words = reinterpret_cast<const std::uint64_t*>(terms.addends[lane]);
      w[lane] = Words(_mm512_loadu_si512(words));
      w[count + lane] = Words(_mm512_maskz_loadu_epi64(0x7f, words + count));
    }
    transpose(w);
    transpose(w + count);
    const Fields sum{{w[0], w[1], w[2], w[3], w[4]}}, difference{{w[5], w[6], w[7], w[8], w[9]}};
    const Fields a = (y - x) * pick(terms.negated, sum, difference);
    const Fields b = (y + x) * pick(terms.negated, difference, sum);
    const Fields c = t * Fields{{w[10], w[11], w[12], w[13], w[14]}};
    const Fields twice = z + z, more = twice + c, less = twice - c;
    const Fields e = b - a, f = pick(terms.negated, more, less), g = pick(terms.negated, less, more),
                 h = b + a;
    x = e * f, y = g * h, z = f * g, t = e * h;
  }
  for (int lane = 0; lane < count; ++lane) {
    for (int i = 0; i < 5; ++i) {
      sums[lane].x.limb[i] = x.limb[i][lane], sums[lane].y.limb[i] = y.limb[i][lane];
      sums[lane].z.limb[i] = z.limb[i][lane], sums[lane].t.limb[i] = t.limb[i][lane];
    }
  }
}

}  // namespace meridian::trust::curve::lanes

#else

bool meridian::trust::curve::lanes::are_supported() { return false; }
void meridian::trust::curve::lanes::add_up(std::span<const Terms>, std::span<Point, count>) { std::abort(); }

#endif
