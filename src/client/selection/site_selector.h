#pragma once

#include <memory>
#include <optional>
#include <string_view>

#include "protocol/site.h"
#include "protocol/time.h"

namespace twinrender {

enum class SelectionPolicy : std::uint8_t { predictive, hysteresis, undamped };
inline constexpr std::array<std::string_view, 3> selection_policy_names{"predictive", "hysteresis", "undamped"};

/// Decides when a player should change site, and to which, from noisy positions and the results of earlier attempts.
/// It identifies sites by id, and returns copies, so the site list may change between calls.
class SiteSelector {
 public:
  SiteSelector(SelectionPolicy policy, std::shared_ptr<const SiteList> sites, std::uint64_t random_seed);

  void set_sites(std::shared_ptr<const SiteList> sites);
  /// Positions arrive about twice a second, with noise and outliers.
  void add_position(TimePoint now, GeoPosition position);

  /// Records a completed join, handover or recovery.
  void record_switch(TimePoint now, const std::string& site_id);
  /// Records a probe's result. A site whose delay its distance does not explain ranks lower.
  void record_round_trip(const std::string& site_id, Duration round_trip);
  /// The site is not proposed again before retry_delay, plus jitter, has passed.
  void record_refusal(TimePoint now, const std::string& site_id, Duration retry_delay);
  /// Records a cancelled handover, or a site that failed or does not answer. The backoff grows with each.
  void record_failure(TimePoint now, const std::string& site_id);

  /// Returns the destination if a handover should start now. The client calls it every 100 ms while no attempt runs.
  /// With must_leave, the serving site is draining and any other site is better.
  [[nodiscard]] std::optional<SiteDescriptor> propose_handover(TimePoint now, bool must_leave);
  /// Returns up to count_max sites, best first and regardless of backoff, for a join or a recovery. It is empty
  /// before the first position.
  [[nodiscard]] SiteList rank_sites(std::size_t count_max) const;
};

}  // namespace twinrender
