#pragma once

#include <atomic>

#include "emulation/link_shaper.h"
#include "runtime/tls/connection.h"

namespace twinrender {

/// The conditions that an edge asks a logic node to apply to their connection. The logic node applies them, since an
/// edge reads its connections only once per poll interval.
struct LinkEmulation {
  Duration delay{};            ///< In each direction.
  double feed_kbit_per_s = 0;  ///< From the logic node to the edge. 0 is unlimited.

  static void visit_fields(auto& self, auto& visit) { visit(self.delay, self.feed_kbit_per_s); }
};

class EmulatedConnection;

/// The emulated conditions of all connections of one node.
class EmulatedNetwork {
 public:
  /// Makes node create emulated connections from now on. node keeps the result alive.
  static std::shared_ptr<EmulatedNetwork> attach_node(LocalNode& node);
  /// Asks the peers of the open and all later connections to apply emulation. Call it on the event loop.
  void request_emulation(const LinkEmulation& emulation);

  /// While set, no connection sends or receives. Their bytes wait, so none is lost unless the connection times out.
  std::atomic<bool> is_isolated = false;

 private:
  friend class EmulatedConnection;

  std::optional<LinkEmulation> request_;
  std::vector<std::weak_ptr<EmulatedConnection>> connections_;
};

}  // namespace twinrender
