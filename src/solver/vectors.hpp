#pragma once

#include <type_traits>

#include "base/units.hpp"

// Complex arithmetic in vector registers. Every lane does the same operations in the same order at any
// width, and none is fused, so all processors give the same bits.
namespace meridian::solver {

// A complex number: real part, imaginary part.
using Pair = double __attribute__((vector_size(16)));

inline Pair to_pair(Complex z) { return Pair{z.real(), z.imag()}; }
inline Complex to_complex(Pair z) { return {z[0], z[1]}; }

inline Pair conjugate(Pair z) { return z * Pair{1, -1}; }
inline Pair times_i(Pair z) { return Pair{z[1], z[0]} * Pair{-1, 1}; }
inline Pair product(Pair a, Pair b) { return a * b[0] + times_i(a) * b[1]; }
inline Pair product_conjugate(Pair a, Pair b) { return a * b[0] - times_i(a) * b[1]; }  // a · conj(b)

// The real part of a · conj(b).
inline double dot(Pair a, Pair b) {
  const Pair products = a * b;
  return products[0] + products[1];
}

// How many complex numbers fit a register.
enum class VectorWidth { one = 1, two = 2, four = 4 };

#ifdef __x86_64__

inline VectorWidth widest_vectors() {
  if (__builtin_cpu_supports("avx512vl")) return VectorWidth::four;
  return __builtin_cpu_supports("avx2") ? VectorWidth::two : VectorWidth::one;
}

template <class Work>
[[gnu::flatten, gnu::target("avx2")]] void with_avx2(const Work& work) {
  work(std::integral_constant<int, 2>{});
}

template <class Work>
[[gnu::flatten, gnu::target("avx512vl")]] void with_avx512(const Work& work) {
  work(std::integral_constant<int, 4>{});
}

#else

inline VectorWidth widest_vectors() { return VectorWidth::one; }

#endif

// Calls work(width), compiled for that width's instructions along with all that it calls.
template <class Work>
[[gnu::flatten]] void with_vectors([[maybe_unused]] VectorWidth width, const Work& work) {
#ifdef __x86_64__
  if (width == VectorWidth::four) return with_avx512(work);
  if (width == VectorWidth::two) return with_avx2(work);
#endif
  work(std::integral_constant<int, 1>{});
}

}  // namespace meridian::solver
