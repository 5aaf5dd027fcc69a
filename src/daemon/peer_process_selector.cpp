#include "daemon/peer_process_selector.h"

#include <algorithm>
#include <tuple>

namespace twinrender {
namespace {

/// Outlasts a leader election, during which no process confirms a tick.
constexpr Duration progress_timeout = 1s;

}  // namespace

void PeerProcessSelector::add_connection(ProcessId process_id, bool is_dialed) {
  Process& process = processes_[process_id];
  ++process.connection_count;
  process.dialed_connection_count += is_dialed ? 1 : 0;
  process.last_connection_number = ++connection_number_;
}

void PeerProcessSelector::remove_connection(ProcessId process_id, bool is_dialed) {
  Process& process = processes_.at(process_id);
  process.dialed_connection_count -= is_dialed ? 1 : 0;
  if (--process.connection_count == 0) {
    processes_.erase(process_id);
  }
}

void PeerProcessSelector::record_confirmed_tick(TimePoint now, ProcessId process_id, Tick tick) {
  Process& process = processes_.at(process_id);
  // The first tick may be of any age.
  if (process.confirmed_tick != 0 && tick > process.confirmed_tick) {
    process.progress_time = now;
  }
  process.confirmed_tick = std::max(process.confirmed_tick, tick);
}

std::optional<PeerProcessSelector::ProcessId> PeerProcessSelector::select_process(TimePoint now) const {
  const auto selected = std::ranges::max_element(processes_, {}, [now](const auto& entry) {
    const Process& process = entry.second;
    return std::tuple(process.progress_time > now - progress_timeout, process.dialed_connection_count > 0,
                      process.last_connection_number);
  });
  return selected == processes_.end() ? std::nullopt : std::optional(selected->first);
}

}  // namespace twinrender
