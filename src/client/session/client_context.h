#pragma once

#include "client/api/client_settings.h"
#include "client/cues/cue_queue.h"
#include "client/playout/input_deadlines.h"
#include "client/playout/playout_controller.h"
#include "client/playout/presentation_timeline.h"
#include "client/playout/stall_prior.h"
#include "client/rate/clock_filter.h"
#include "client/rate/rate_controller.h"
#include "client/rate/uplink_budget.h"
#include "client/reports/report_queue.h"
#include "client/sites/address_selector.h"
#include "client/transport/input_queue.h"
#include "client/transport/session_tracker.h"
#include "client/transport/stream.h"
#include "protocol/incarnation.h"
#include "twinrender/game.h"

namespace twinrender {

/// The session state that outlasts every stream.
struct ClientContext {
  ClientContext(ClientSettings client_settings, DecoderFactory& decoder_factory, DatagramSender& datagram_sender,
                RandomSource& random_source)
      : settings(std::move(client_settings)),
        decoders(decoder_factory),
        sender(datagram_sender),
        random(random_source),
        timeline(settings.refresh_interval),
        rate(settings.frame_format, decoders.get_properties().is_lossless),
        playout(settings.tuning),
        selector(settings.tuning.selection_policy, settings.sites, random.draw<std::uint64_t>()),
        incarnation_id(std::max<IncarnationId>(1, random.draw<IncarnationId>())) {}

  /// Passes datagram to stream, and what the stream observes to the components. Returns false if datagram is malformed,
  /// forged or replayed. is_gated is true for a twin that must still match a working source.
  bool handle_datagram(TimePoint now, Stream& stream, MutableByteView datagram, bool is_gated);
  /// Applies the servers of update to the list of sites.
  void merge_sites(const SiteUpdate& update);
  /// clock has arrived at time, and answers a request after round_trip.
  void add_clock_reading(TimePoint time, const TickClockReading& clock, Duration round_trip);
  [[nodiscard]] RoutingId draw_routing_id() const;
  /// Lets selector use the application's sites that an edge's directory lacks. They may have registered since.
  void include_unlisted_sites();
  /// Undoes that, once the directory has serving_site_id.
  void exclude_unlisted_sites(const std::string& serving_site_id);

  ClientSettings settings;
  DecoderFactory& decoders;
  DatagramSender& sender;
  RandomSource& random;
  PresentationTimeline timeline;
  ClockFilter clock_filter;
  LinkEstimator link;
  RateController rate;
  UplinkBudget uplink;
  PlayoutController playout;
  InputQueue inputs;
  InputDeadlines input_deadlines;
  SessionTracker session;
  EventQueue events;
  ReportQueue reports;
  CueQueue cues;
  SiteSelector selector;
  AddressSelector addresses{settings.sites};
  StallPrior stalls{selector};
  /// Random until the first attach request. See create_incarnation_id().
  IncarnationId incarnation_id;
  /// An instance has shown that the session is open under incarnation_id, so no later request may open or resume it.
  bool is_session_open = false;
  std::uint32_t last_handshake_tag = 0;
  /// The latest tick whose pose FrameRequester has sent.
  Tick requested_tick = 0;
  /// The second renderings that Presenter has displayed since SecondRequester last took this count.
  int displayed_second_count = 0;

 private:
  void handle_status(TimePoint now, Stream& stream, StreamObservations& observations, bool is_gated);
  void handle_round_trip(const RoundTripSample& sample, const TickClockReading& clock);
  void handle_site_update(const std::string& site_id, const SiteUpdate& update);

  std::shared_ptr<const SiteList> configured_sites_ = settings.sites;
  bool has_unlisted_sites_ = false;
};

}  // namespace twinrender
