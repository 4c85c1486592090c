#pragma once

#include <cstdint>
#include <type_traits>

#include "base/units.hpp"

// What the solver's arrays hold, and the choice of instructions at run time.
// Valgrind, with which the tests count instructions, decodes only one of the two equal encodings of this
// move.
#if defined(__x86_64__) && !defined(__clang__)
asm(".macro vmovq operands:vararg\n{load} vmovq \\operands\n.endm");
#endif

namespace meridian::solver {

// A complex number: real part, imaginary part.
using Pair = double __attribute__((vector_size(16)));

inline Pair to_pair(Complex z) { return Pair{z.real(), z.imag()}; }
inline Complex to_complex(Pair z) { return {z[0], z[1]}; }

// A column's diagonal entry, which is real and leaves room for a second number, and its place in a vector.
// Whatever changes one changes the other, so they are read and written as one.
struct alignas(32) Head {
  Pair diagonal;
  Pair value;
};

// An index in bytes: x86 can't scale by 16 or 32 within an address.
enum class Offset : std::uint32_t {};

template <class T>
Offset offset_of(std::int32_t index) {
  return static_cast<Offset>(index * sizeof(T));
}
template <class T>
std::int32_t index_of(Offset offset) {
  return static_cast<std::int32_t>(static_cast<std::size_t>(offset) / sizeof(T));
}
template <class T>
T& at(T* array, Offset offset) {
  using Byte = std::conditional_t<std::is_const_v<T>, const char, char>;
  return *reinterpret_cast<T*>(reinterpret_cast<Byte*>(array) + static_cast<std::size_t>(offset));
}

// Columns and rows are worked on four at a time, whatever the registers' width.
constexpr int lanes = 4;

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

// The same, but a value out of range is passed as it is.
template <int Least, int Most, class Work>
void with_size(int value, const Work& work) {
  if (!with_constant<Least, Most>(value, work)) work(value);
}

// How many complex numbers fit a register.
enum class VectorWidth { one = 1, two = 2, four = 4 };

inline VectorWidth widest_vectors() {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("avx512dq")) return VectorWidth::four;
  if (__builtin_cpu_supports("avx2")) return VectorWidth::two;
#endif
  return VectorWidth::one;
}

}  // namespace meridian::solver
