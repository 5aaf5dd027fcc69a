#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "loadgen/cpu_stall_probe.h"
#include "protocol/address.h"
#include "protocol/windowed_extremum.h"

namespace twinrender {

/// A relay sends a heartbeat to each of its subscribers at least this often.
inline constexpr Duration heartbeat_interval = 6ms;

/// Measures the stalls of this host's inbound path, such as a tunnel's thread, which delay even the kernel's receive
/// times. Hosts that run no edge send heartbeats as references. The path is stalled while one core is stalled without a
/// break and nothing arrives from any host, although two references are alive. A bundle of the following backlog is
/// credited with the stalled part of its own excess transit time. See journal/load-generator-stalls.md.
class IngressStallMeter {
 public:
  /// A shorter silence is the heartbeats' spacing and jitter.
  static constexpr Duration silence_min = heartbeat_interval + 2ms;
  /// A longer silence is an outage, which is not corrected.
  static constexpr Duration stall_max = 250ms;

  /// See CpuStallProbe::find_longest_stall().
  using CpuStallFinder = std::function<HostStall(const HostStall& interval)>;

  /// The ports of references are ignored.
  IngressStallMeter(const std::vector<Address>& references, CpuStallFinder find_cpu_stall);
  IngressStallMeter(const IngressStallMeter&) = delete;
  IngressStallMeter& operator=(const IngressStallMeter&) = delete;

  /// Records each bundle and heartbeat in order of arrival. send_time is on the source's clock. Returns the time that
  /// the bundle has lost in stalls.
  [[nodiscard]] Duration record_bundle(const Address& source, Duration send_time, TimePoint receive_time);
  /// Returns the time before which no further bundle is expected to arrive, once corrected. It is now unless a stall or
  /// its backlog lasts. Requires that the bundles received until now have been recorded.
  [[nodiscard]] TimePoint get_complete_time(TimePoint now) const;
  /// Returns the span of the stalls that have ended since the previous call, if any.
  [[nodiscard]] std::optional<HostStall> take_ended_stall() { return std::exchange(ended_stall_, std::nullopt); }

 private:
  struct Source {
    /// The least receive time minus send time, which includes the offset of the clocks.
    WindowedMinimum<Duration> offset{10s};
    /// When the newest bundle would have arrived with that offset.
    TimePoint due_time = distant_past;
  };

  /// Returns the stall in the silence from the latest arrival until now, if any.
  [[nodiscard]] std::optional<HostStall> find_current_stall(TimePoint now) const;
  /// Returns the earliest due_time of the live references, or never.
  [[nodiscard]] TimePoint get_reference_time() const;
  [[nodiscard]] bool is_alive(const Source& reference) const { return reference.due_time > arrival_time_ - stall_max; }
  /// Returns the part of the time from start_time to end_time that lies in stalls_.
  [[nodiscard]] Duration sum_stalls(TimePoint start_time, TimePoint end_time) const;

  CpuStallFinder find_cpu_stall_;
  std::map<decltype(Address::ip), Source> sources_;
  std::vector<const Source*> references_;
  TimePoint arrival_time_ = distant_past;
  std::deque<HostStall> stalls_;  ///< Those whose backlog may not have arrived yet.
  std::optional<HostStall> ended_stall_;
};

}  // namespace twinrender
