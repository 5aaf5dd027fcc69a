#pragma once

#include "client/playout/playout_controller.h"
#include "client/transport/stream.h"

namespace twinrender {

/// True while a switch to twin must wait, because its path may have loss bursts that nobody has seen yet, and
/// the slack would not bridge the first one. See journal/bugs/client/lossy-destination.md.
[[nodiscard]] bool is_path_on_probation(TimePoint now, const Stream& source, const Stream& twin,
                                        const RequestTiming& timing);

}  // namespace twinrender
