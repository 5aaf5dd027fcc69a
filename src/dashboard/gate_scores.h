#pragma once

#include <nlohmann/json.hpp>

#include "imaging/similarity.h"

namespace twinrender {

/// Returns the value and the default limit of each score that the gate has judged, by the name of its threshold.
[[nodiscard]] nlohmann::json describe_gate_scores(const SimilarityScores& scores);

}  // namespace twinrender
