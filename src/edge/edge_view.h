#pragma once

#include "edge/replica/world_version.h"
#include "protocol/stall_messages.h"
#include "protocol/tick_clock.h"

namespace twinrender {

/// The pages of a SiteUpdate. Each checksum covers its page and the earlier ones.
struct EncodedSiteUpdate {
  struct Page {
    std::uint32_t checksum = 0;
    Bytes message;
  };

  std::vector<Page> pages;  ///< Never empty.

  /// Returns the page after the one with received_checksum, the first for an unknown one, or null after the last.
  [[nodiscard]] const Page* find_next_page(std::uint32_t received_checksum) const {
    const auto page = std::ranges::find(pages, received_checksum, &Page::checksum);
    if (page == pages.end()) {
      return &pages.front();
    }
    return page + 1 != pages.end() ? &page[1] : nullptr;
  }
};

/// The committed state from which one tick is rendered.
struct StateAtTick {
  const WorldVersion* version = nullptr;
  Tick state_tick = 0;
};

/// What the workers know of their site. Each published copy is immutable.
struct EdgeView {
  /// The latest versions, oldest first. Clients render a tick at different times, so several are in use at once.
  std::vector<WorldVersionPointer> versions;
  TickClock clock;
  Duration feed_delay{};
  std::uint32_t instance_count = 0;
  std::uint8_t pressure = 0;
  /// The optional frames per instance and tick that the host, the device and the link have room for, up to 1.
  float spare_frame_ratio = 0;
  /// The required and optional frames per tick that one worker has room for.
  float worker_frame_count_max = 0;
  /// The reason why sessions are asked to leave. It is false during a drain.
  bool is_slow = false;
  std::uint16_t lateness_ms = 0;       ///< See SiteStatus.
  std::uint8_t commit_tick_count = 0;  ///< See SiteStatus.
  std::uint8_t pause_ms = 0;           ///< See StreamStatus.
  std::uint32_t stall_sum_ms = 0;      ///< See StreamStatus.
  TimePoint drain_deadline = distant_past;
  /// The link is saturated, so resends would displace frames.
  bool is_egress_limited = false;
  /// It has recently done so, and the parity that clients ask for after those losses would overload it again.
  bool is_parity_disabled = false;
  /// The link's limit may remain even if its estimate has expired, so the edge sends no second renderings.
  bool has_recent_egress_limit = false;
  /// The link has recently dropped datagrams of many sessions, and probably the last ones of each poll.
  bool has_egress_drops = false;
  std::optional<double> pacing_bytes_per_s;  ///< See EgressPacer.
  /// false while the directory assigns this site's id to another edge.
  bool is_site_owner = true;
  std::shared_ptr<const EncodedSiteUpdate> site_update;
  SiteStalls stalls;
  /// When the site last became able to render, after its start, a pause or the loss of its feed.
  TimePoint outage_end_time = distant_past;
  TimePoint key_deletion_time = distant_past;  ///< Of the latest deletion of a token key.

  [[nodiscard]] Tick get_state_tick() const { return versions.empty() ? 0 : versions.back()->get_tick(); }

  [[nodiscard]] bool is_content_missing() const {
    return !versions.empty() && !versions.back()->is_content_available();
  }

  [[nodiscard]] const SessionView* find_session(SessionId session_id) const {
    return versions.empty() ? nullptr : versions.back()->find_session(session_id);
  }

  [[nodiscard]] bool should_defer_inputs(SessionId session_id) const {
    return !versions.empty() && versions.back()->should_defer_inputs(session_id);
  }

  /// Returns the latest state at or before state_tick_max, or nothing if none is within the prediction bound of tick,
  /// or if this build lacks its content version.
  [[nodiscard]] std::optional<StateAtTick> find_state(Tick tick, Tick state_tick_max) const {
    for (std::size_t index = versions.size(); index-- > 0;) {
      const WorldVersion& version = *versions[index];
      if (version.get_tick() <= state_tick_max) {
        const bool is_in_empty_range =
            index + 1 < versions.size() && versions[index + 1]->get_previous_tick() == version.get_tick();
        const Tick state_tick = is_in_empty_range ? state_tick_max : version.get_tick();
        if (tick - state_tick <= prediction_tick_count_max && version.is_content_available()) {
          return StateAtTick{&version, state_tick};
        }
        break;
      }
    }
    return std::nullopt;
  }
};

}  // namespace twinrender
