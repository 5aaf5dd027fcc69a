#pragma once

namespace twinrender {

/// Disables one safety mechanism, to prove that the simulator detects its absence. No daemon can set it.
enum class PlantedBug {
  none,
  no_input_deduplication,
  acknowledge_before_commit,
  no_rejoin_gate,
  old_disk_skips_gate,
  no_epoch_check,
  switch_to_older_tick,
  no_lease_expiry,
};

}  // namespace twinrender
