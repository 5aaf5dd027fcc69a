#pragma once

#if defined(__x86_64__)
#include <immintrin.h>
#endif

namespace twinrender {

#if defined(__x86_64__)
[[gnu::target("avx"), gnu::noinline]] inline void run_vzeroupper() {
  _mm256_zeroupper();
}
#endif

/// Call it after a function of ISA-L 2.30 has processed a large buffer, which leaves the upper halves of the vector
/// registers in use. Recent Intel processors then take about 200 ns for each change between AVX and SSE instructions
/// on that thread. See journal/logic-tier-profile.md.
inline void clear_upper_vector_state() {
#if defined(__x86_64__)
  if (__builtin_cpu_supports("avx")) {
    run_vzeroupper();
  }
#endif
}

}  // namespace twinrender
