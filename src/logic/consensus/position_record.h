#pragma once

#include <optional>

#include "protocol/log_position.h"

namespace twinrender {

/// The last durable entry of one node's log.
struct RecordedPosition {
  std::uint64_t cluster_id = 0;
  std::uint64_t node_id = 0;
  LogPosition position;
};

/// A sole voter has no peer that could reveal its log as old, so it keeps its last position outside its data directory.
/// The record can only make a start fail. Losing it is permitted.
class PositionRecord {
 public:
  virtual ~PositionRecord() = default;

  /// Returns what was stored since this machine booted for the cluster and node that loaded names.
  [[nodiscard]] virtual std::optional<LogPosition> load_position(const RecordedPosition& loaded) = 0;
  virtual void store_position(const RecordedPosition& recorded) = 0;
};

}  // namespace twinrender
