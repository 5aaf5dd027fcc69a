#pragma once

#include <absl/container/inlined_vector.h>

#include "loadgen/link_interruptions.h"
#include "protocol/seeded_random.h"
#include "scenario/position_error.h"

namespace twinrender {

/// The far end of a link.
struct LinkSite {
  PlanePosition position;
  /// In Scenario::sites. Absent for a site that only the cluster has.
  std::optional<std::size_t> index;
};

/// One player's radio: it decides the loss and delay of each datagram from the scenario's link and link_events.
/// Times are scenario time, and do not decrease within one direction.
class EmulatedLink {
 public:
  /// The time at which each copy of a datagram leaves the link: none if it is lost, two if it is duplicated.
  using Arrivals = absl::InlinedVector<Duration, 2>;

  /// scenario must outlive the link.
  EmulatedLink(const Scenario& scenario, std::size_t player_index, const SeededRandom& random);

  [[nodiscard]] Arrivals transmit(Duration time, LinkDirection direction, const LinkSite& site,
                                  std::size_t payload_size);
  /// Returns the position fix that the client sees, or nothing if it is missing.
  [[nodiscard]] std::optional<PlanePosition> measure_position(Duration time);
  [[nodiscard]] const std::vector<LinkInterruption>& get_blackouts() const { return interruptions_.get_blackouts(); }
  /// Returns when the link last dropped a datagram, or when the last one leaves it that it has delayed unusually.
  [[nodiscard]] Duration get_impairment_time() const { return impairment_time_; }

 private:
  /// The state of a Gilbert model, as of the latest datagram.
  struct LossState {
    bool is_in_burst = false;
    std::optional<Duration> time;
  };

  struct Channel {
    /// The second is for sites that a link event names, so that their bursts reach no other site.
    std::array<LossState, 2> loss_states;
    /// When each datagram in the bandwidth queue will have been transmitted, in order.
    std::vector<Duration> departure_times;
    /// The bytes of the delivery trace's last used opportunity that are still free, and its index.
    std::int64_t free_byte_count = 0;
    std::int64_t opportunity_index = -1;
  };

  [[nodiscard]] Arrivals drop_datagram(Duration time);
  void update_position(Duration time);
  [[nodiscard]] bool draw_loss(Duration time, const LinkParameters& parameters, LossState& state);
  /// Returns when the datagram has passed any stall and the bandwidth limit, or nothing if the queue is full.
  [[nodiscard]] std::optional<Duration> enqueue(Duration time, const ActiveLinkSettings& settings,
                                                std::size_t payload_size, Channel& channel) const;
  [[nodiscard]] Duration get_trace_offset(const LinkParameters& parameters) const;

  const Scenario& scenario_;
  const ScenarioPlayer& player_;
  std::size_t player_index_;
  LinkSchedule schedule_;
  LinkInterruptions interruptions_;
  SeededRandom random_;
  PlanePosition position_;
  Duration next_position_time_ = Duration::min();
  Duration impairment_time_ = distant_past.time_since_epoch();
  std::optional<PlanePosition> previous_fix_;
  PositionError position_error_;
  std::array<Channel, 2> channels_;
};

}  // namespace twinrender
