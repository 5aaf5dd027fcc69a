#pragma once

#include "protocol/tick_clock.h"

namespace twinrender {

enum class EnvelopeKind : std::uint8_t { consensus, commands };

/// Every message between logic nodes.
struct PeerEnvelope {
  TickClockReading clock;
  EnvelopeKind kind = EnvelopeKind::consensus;
  ByteView body;  ///< A message of Consensus, or Command records.

  static void visit_fields(auto& self, auto& visit) { visit(self.clock, self.kind, self.body); }
};

}  // namespace twinrender
