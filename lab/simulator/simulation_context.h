#pragma once

#include "simulator/server_network.h"
#include "simulator/trace.h"
#include "twinrender/game.h"

namespace twinrender {

/// What all processes of one simulation share.
struct SimulationContext {
  SimulationContext(const Game& played_game, std::uint64_t seed, std::size_t endpoint_count, std::ostream* log_stream)
      : game(played_game),
        // Players use the low stream indexes of the same seed.
        random(seed, std::numeric_limits<std::uint64_t>::max()),
        network(endpoint_count, random()),
        trace(scheduler, log_stream) {}

  const Game& game;
  SeededRandom random;
  Scheduler scheduler;
  ServerNetwork network;
  Trace trace;
};

}  // namespace twinrender
