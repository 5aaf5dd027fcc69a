#pragma once

#include <absl/functional/function_ref.h>

#include "edge/instance_record.h"
#include "edge/worker_context.h"

namespace twinrender {

/// Calls action on a worker's thread, and ends the instance of record if it throws anything but InvariantError. Every
/// call of an inline renderer or an encoder belongs inside it.
void run_game_code(WorkerContext& context, InstanceRecord& record, absl::FunctionRef<void()> action);

}  // namespace twinrender
