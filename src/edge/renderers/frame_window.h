#pragma once

#include <span>

#include "edge/instance_record.h"

namespace twinrender {

/// Applies a window to the frames in flight of an edge's pooled renderers, by setting each
/// InstanceRecord::frame_credit. records is ordered oldest first. Returns true if a session must wait.
///
/// Frames within renderers cannot be reordered, so an overload of their cores or their device would delay every session
/// alike. The frames in flight that the renderers' latencies do not explain are a queue, and each of them holds back
/// one of the newest sessions. A minority of slow renderers affects only its own sessions. See
/// journal/cpu-controller.md.
bool assign_frame_credits(std::span<InstanceRecord* const> records);

}  // namespace twinrender
