#pragma once

namespace meridian {

#ifdef __x86_64__
[[gnu::flatten, gnu::target("avx2,bmi,bmi2,lzcnt")]] void with_avx2(const auto& work) { work(); }
#endif

// Runs `work` with wide vectors and one-cycle shifts, where the processor has them. They change no result.
void with_best_instructions(const auto& work) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2")) return with_avx2(work);
#endif
  work();
}

}  // namespace meridian
