// Each function returns the limit of the gate that its argument misses, if any. Of several differences, it is the one
// with the greatest ratio to its threshold.
#pragma once

#include "protocol/gate_failure.h"
#include "video/frame_signature.h"

namespace twinrender {

[[nodiscard]] std::optional<GateFailure> find_failed_limit(const FrameFormat& format, const SimilarityScores& scores,
                                                           const SimilarityThresholds& thresholds);
[[nodiscard]] std::optional<GateFailure> find_failed_limit(const FrameFormat& format, const SignatureScores& scores,
                                                           const SignatureThresholds& thresholds);
[[nodiscard]] std::optional<GateFailure> find_failed_limit(const CosmeticMask& mask);

}  // namespace twinrender
