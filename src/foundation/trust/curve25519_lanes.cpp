#include "trust/curve25519_lanes.hpp"

#include <algorithm>
#include <vector>

#ifdef __x86_64__
#include "trust/curve25519_avx2.hpp"
#include "trust/curve25519_ifma.hpp"
#endif

namespace meridian::trust::curve::lanes {
namespace {

static_assert(sizeof(Addend) == 15 * sizeof(std::uint64_t));

struct OneLane {
  static constexpr int width = 1;
  using Number = Field;

  static const Addend& gather(const Addend* const* addends) { return **addends; }
  static Field small(std::uint64_t number) { return {{number}}; }
  static Field in_lane(const Field& number, int /*lane*/) { return number; }
};

template <class Lanes>
void add_up_in(std::span<const Terms> all, std::span<Point> sums) {
  constexpr std::size_t fetched_ahead = 6;
  for (int first = 0; first < std::ssize(sums); first += Lanes::width) {
    struct {
      typename Lanes::Number x, y, z, t;
    } sum{Lanes::small(0), Lanes::small(1), Lanes::small(1), Lanes::small(0)};
    for (std::size_t at = 0; at < all.size(); ++at) {
      // A key's table has left the cache since its last frame.
      const Terms& later = all[std::min(at + fetched_ahead, all.size() - 1)];
#pragma GCC unroll 8
      for (int lane = 0; lane < Lanes::width; ++lane) {
        const auto* bytes = reinterpret_cast<const char*>(later.addends[first + lane]);
        __builtin_prefetch(bytes), __builtin_prefetch(bytes + 64),
            __builtin_prefetch(bytes + sizeof(Addend) - 1);
      }
      const auto negated = static_cast<std::uint8_t>(all[at].negated >> first & ((1 << Lanes::width) - 1));
      add_point(sum, Lanes::gather(&all[at].addends[first]), negated);
    }
    for (int lane = 0; lane < Lanes::width && first + lane < std::ssize(sums); ++lane) {
      sums[first + lane] = {Lanes::in_lane(sum.x, lane), Lanes::in_lane(sum.y, lane),
                            Lanes::in_lane(sum.z, lane), Lanes::in_lane(sum.t, lane)};
    }
  }
}

#ifdef __x86_64__
// Flattening compiles the shared formulas for these instructions, and nothing outside these two functions.
[[gnu::flatten, gnu::target("avx2")]] void add_up_in_avx2(std::span<const Terms> all, std::span<Point> sums) {
  add_up_in<avx2::Lanes>(all, sums);
}

[[gnu::flatten, gnu::target("avx512f,avx512ifma")]] void add_up_in_ifma(std::span<const Terms> all,
                                                                        std::span<Point> sums) {
  add_up_in<ifma::Lanes>(all, sums);
}
#endif

}  // namespace

std::span<const Kind> supported() {
  static const std::vector<Kind> kinds = [] {
    std::vector found{Kind::scalar};
#ifdef __x86_64__
    if (__builtin_cpu_supports("avx2") != 0) found.push_back(Kind::avx2);
    if (__builtin_cpu_supports("avx512ifma") != 0) found.push_back(Kind::ifma);
#endif
    return found;
  }();
  return kinds;
}

void add_up([[maybe_unused]] Kind kind, std::span<const Terms> all, std::span<Point> sums) {
#ifdef __x86_64__
  if (kind == Kind::ifma) return add_up_in_ifma(all, sums);
  if (kind == Kind::avx2) return add_up_in_avx2(all, sums);
#endif
  add_up_in<OneLane>(all, sums);
}

}  // namespace meridian::trust::curve::lanes
