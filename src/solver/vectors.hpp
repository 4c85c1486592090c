#pragma once

#include <cstdint>
#include <type_traits>

#include "base/units.hpp"

// Complex arithmetic in vector registers. Every lane does the same operations in the same order at any
// width, and none is fused, so all processors give the same bits.
namespace meridian::solver {

// A complex number: real part, imaginary part.
using Pair = double __attribute__((vector_size(16)));

using TwoPairs = double __attribute__((vector_size(32)));

inline Pair to_pair(Complex z) { return Pair{z.real(), z.imag()}; }
inline Complex to_complex(Pair z) { return {z[0], z[1]}; }

// An index into an array of pairs, in bytes: x86 can't scale by 16 within an address.
enum class Offset : std::uint32_t {};

inline Offset offset_of(std::int32_t index) { return static_cast<Offset>(index * sizeof(Pair)); }
inline std::int32_t index_of(Offset offset) {
  return static_cast<std::int32_t>(static_cast<std::size_t>(offset) / sizeof(Pair));
}
inline Pair& at(Pair* array, Offset offset) {
  return *reinterpret_cast<Pair*>(reinterpret_cast<char*>(array) + static_cast<std::size_t>(offset));
}
inline Pair at(const Pair* array, Offset offset) { return at(const_cast<Pair*>(array), offset); }

inline Pair conjugate(Pair z) { return z * Pair{1, -1}; }
inline Pair times_i(Pair z) { return Pair{z[1], z[0]} * Pair{-1, 1}; }
inline Pair product(Pair a, Pair b) { return a * b[0] + times_i(a) * b[1]; }
inline Pair product_conjugate(Pair a, Pair b) { return a * b[0] - times_i(a) * b[1]; }  // a · conj(b)

// The real part of a · conj(b).
inline double dot(Pair a, Pair b) {
  const Pair products = a * b;
  return products[0] + products[1];
}

// Calls work(value) with the value as a compile-time constant, so that its loops unroll. False if it is out
// of range.
template <int Least, int Most, class Work>
bool with_constant(int value, const Work& work) {
  if (value == Least) {
    work(std::integral_constant<int, Least>{});
    return true;
  }
  if constexpr (Least < Most) return with_constant<Least + 1, Most>(value, work);
  return false;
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
