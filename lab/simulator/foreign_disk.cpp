#include "simulator/foreign_disk.h"

#include <mutex>

#include "protocol/errors.h"
#include "simulator/procedures.h"
#include "simulator/tiny_game.h"

namespace twinrender {
namespace {

/// No simulation draws this seed in practice, so the cluster id differs.
constexpr std::uint64_t foreign_seed = 0xF0'4E16'0000'0001;
constexpr int election_count = 40;

using ForeignDisks = std::map<ForeignLog, TierCopy>;

ForeignDisks run_foreign_cluster(std::size_t voter_count) {
  SimulatedCluster cluster({.name = "foreign",
                            .seed = foreign_seed,
                            .duration_s = 60,
                            .logic_voters = voter_count,
                            .logic_learners = 2,
                            .sites = {{.id = "foreign", .max_sessions = 1}}},
                           get_tiny_game(), {.snapshot_interval_entry_count = 500});
  cluster.advance_time(100ms);
  ForeignDisks disks{{ForeignLog::shorter, take_cold_copy(cluster)}};
  for (int count = 0; count < election_count; ++count) {
    check_invariant(cluster.run_until([&] { return cluster.find_leader() != nullptr; }, 5s),
                    "the foreign cluster has no leader");
    cluster.advance_time(500ms);
    disks[ForeignLog::longer] = take_cold_copy(cluster);
  }
  return disks;
}

}  // namespace

const SimulatedDisk::Files& get_foreign_disk(std::size_t voter_count, std::size_t logic_index, ForeignLog log) {
  static std::mutex mutex;
  static std::map<std::size_t, ForeignDisks> disks_by_voter_count;
  const std::scoped_lock lock(mutex);
  if (!disks_by_voter_count.contains(voter_count)) {
    disks_by_voter_count[voter_count] = run_foreign_cluster(voter_count);
  }
  const auto& disks = disks_by_voter_count[voter_count].at(log).disks;
  return disks.at(logic_index % disks.size() + 1);
}

}  // namespace twinrender
