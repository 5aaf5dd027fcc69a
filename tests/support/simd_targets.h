#pragma once

#include <gtest/gtest.h>
#include <hwy/targets.h>

namespace twinrender {

/// Runs test once with each instruction set that the build contains and the CPU supports.
/// The test program needs TWINRENDER_HIGHWAY_DEFINITIONS.
template <typename Test>
void run_on_each_simd_target(const Test& test) {
  for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
    SCOPED_TRACE(hwy::TargetName(target));
    hwy::SetSupportedTargetsForTest(target);
    test();
  }
  hwy::SetSupportedTargetsForTest(0);
}

}  // namespace twinrender
