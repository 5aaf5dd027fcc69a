#pragma once

#include <deque>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "protocol/address.h"
#include "protocol/windowed_extremum.h"

namespace twinrender {

/// A relay sends a heartbeat to each of its subscribers at least this often.
inline constexpr Duration heartbeat_interval = 6ms;

/// Measures the stalls of this host's inbound path, such as a tunnel's thread, which delay even the kernel's receive
/// times. Hosts that run no edge send heartbeats as references. The path is stalled while nothing arrives from any
/// host, provided that two references were alive and that this host has just lacked CPU time. A bundle is credited only
/// with the stalled part of its own excess transit time. See journal/load-generator-stalls.md.
class IngressStallMeter {
 public:
  /// A shorter silence is the heartbeats' spacing and jitter.
  static constexpr Duration silence_min = heartbeat_interval + 2ms;
  /// A longer silence is an outage, which is not corrected.
  static constexpr Duration stall_max = 250ms;

  struct Stall {
    TimePoint start_time;
    TimePoint end_time;
  };

  /// The ports of references are ignored.
  explicit IngressStallMeter(const std::vector<Address>& references);
  IngressStallMeter(const IngressStallMeter&) = delete;
  IngressStallMeter& operator=(const IngressStallMeter&) = delete;

  /// A thread of this host has run late until now.
  void record_cpu_stall(TimePoint now) { cpu_stall_time_ = now; }
  /// Records each bundle and heartbeat in order of arrival. send_time is on the source's clock. Returns the time that
  /// the bundle has lost in stalls.
  [[nodiscard]] Duration record_bundle(const Address& source, Duration send_time, TimePoint receive_time);
  /// Returns the time before which no further bundle is expected to arrive, once corrected. It is now unless a stall or
  /// its backlog lasts. Requires that the bundles received until now have been recorded.
  [[nodiscard]] TimePoint get_complete_time(TimePoint now) const;
  /// Returns the span of the stalls that have ended since the previous call, if any.
  [[nodiscard]] std::optional<Stall> take_ended_stall() { return std::exchange(ended_stall_, std::nullopt); }

 private:
  struct Source {
    /// The least receive time minus send time, which includes the offset of the clocks.
    WindowedMinimum<Duration> offset{10s};
    /// When the newest bundle would have arrived with that offset.
    TimePoint due_time = distant_past;
  };

  /// Returns the stall from the latest arrival until now, if that silence is one.
  [[nodiscard]] std::optional<Stall> find_current_stall(TimePoint now) const;
  /// Returns the part of the time from start_time to end_time that lies in stalls_.
  [[nodiscard]] Duration sum_stalls(TimePoint start_time, TimePoint end_time) const;

  std::map<decltype(Address::ip), Source> sources_;
  std::vector<const Source*> references_;
  TimePoint arrival_time_ = distant_past;
  TimePoint cpu_stall_time_ = distant_past;
  std::deque<Stall> stalls_;  ///< Those that ended within stall_max of the latest arrival.
  std::optional<Stall> ended_stall_;
};

}  // namespace twinrender
