#pragma once

#include <random>

#include "logic/consensus/copy_server.h"
#include "logic/consensus/disk_monitor.h"
#include "logic/consensus/peer_channel.h"

namespace twinrender {

/// What all parts of one Consensus share.
struct ConsensusContext {
  ConsensusContext(ConsensusSettings initial_settings, Disk& disk, PeerSender& peers)
      : settings(std::move(initial_settings)),
        store(disk),
        log(store.get_log()),
        channel(settings, store, peers),
        copy_server(store),
        random(settings.random_seed ^ (settings.node_id << 32U)) {}

  const ConsensusSettings settings;
  LogStore store;
  const MemoryLog& log;
  PeerChannel channel;
  CopyServer copy_server;
  DiskMonitor disk_monitor;
  std::mt19937_64 random;
  /// The store holds every promise that this node has made: its record says so, or it has passed the gate as a voter
  /// must and has copied what it lacked.
  bool is_disk_intact = false;
};

}  // namespace twinrender
