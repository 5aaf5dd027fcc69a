#pragma once

#include <algorithm>
#include <span>

#include "client/rate/link_estimator.h"

namespace twinrender {

/// What one stream has lost in one tick.
struct StreamLosses {
  LossCounts counts;
  bool are_consecutive = false;
  bool is_edge_saturated = false;  ///< See StreamStatus::is_egress_limited.
};

/// The losses of a saturated edge are not the radio's, which only a stream from another edge then shows.
inline void record_stream_losses(TimePoint now, std::span<const StreamLosses> streams, int parity_count,
                                 LinkEstimator& link) {
  const bool are_all_saturated = !streams.empty() && std::ranges::all_of(streams, &StreamLosses::is_edge_saturated);
  for (const StreamLosses& stream : streams) {
    if (are_all_saturated || !stream.is_edge_saturated) {
      link.record_losses(now, stream.counts, parity_count, stream.are_consecutive);
    }
  }
  if (are_all_saturated) {
    link.discard_losses();
  }
}

}  // namespace twinrender
