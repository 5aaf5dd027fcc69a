#pragma once

#include <random>

#include "logic/consensus/peer_channel.h"

namespace twinrender {

/// What all parts of one Consensus share.
struct ConsensusContext {
  ConsensusContext(ConsensusSettings initial_settings, Disk& disk, PeerSender& peers)
      : settings(std::move(initial_settings)),
        store(disk),
        log(store.get_log()),
        channel(settings, store, peers),
        random(settings.random_seed ^ (settings.node_id << 32U)) {}

  const ConsensusSettings settings;
  LogStore store;
  const MemoryLog& log;
  PeerChannel channel;
  std::mt19937_64 random;
};

}  // namespace twinrender
