#pragma once

#include <absl/container/inlined_vector.h>

#include "protocol/seeded_random.h"
#include "scenario/scenario.h"

namespace twinrender {

enum class LinkDirection : std::uint8_t { uplink, downlink };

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
  /// Returns the position that the client sees: the true one with noise and outliers.
  [[nodiscard]] PlanePosition measure_position(Duration time);

 private:
  struct Channel {
    /// The Gilbert state. The second is for sites that a link event names, so that their bursts reach no other site.
    std::array<bool, 2> is_in_burst{};
    /// When each datagram in the bandwidth queue will have been transmitted, in order.
    std::vector<Duration> departure_times;
  };

  struct ActiveParameters {
    LinkParameters values;
    bool is_site_specific = false;
  };

  [[nodiscard]] ActiveParameters get_parameters(Duration time, std::optional<std::size_t> site_index) const;
  void update_position(Duration time);
  [[nodiscard]] bool draw_loss(const LinkParameters& parameters, bool& is_in_burst);
  /// Returns when the datagram has passed the bandwidth limit, or nothing if the queue is full.
  [[nodiscard]] static std::optional<Duration> enqueue(Duration time, const LinkParameters& parameters,
                                                       std::size_t payload_size, Channel& channel);

  const Scenario& scenario_;
  const ScenarioPlayer& player_;
  std::vector<const LinkEvent*> events_;  ///< Those that apply to the player.
  SeededRandom random_;
  PlanePosition position_;
  Duration next_position_time_ = Duration::min();
  bool has_blackouts_ = false;
  const ScenarioSite* nearest_site_ = nullptr;
  std::optional<Duration> site_change_time_;
  std::array<Channel, 2> channels_;
};

}  // namespace twinrender
