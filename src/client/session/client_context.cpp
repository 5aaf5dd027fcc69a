#include "client/session/client_context.h"

#include "client/sites/site_directory.h"

namespace twinrender {

bool ClientContext::handle_datagram(TimePoint now, Stream& stream, MutableByteView datagram, bool is_gated) {
  std::optional<StreamObservations> observations = stream.handle_datagram(now, datagram, link.get_estimate());
  if (!observations) {
    return false;
  }
  if (observations->shard) {
    link.record_shard(now, *observations->shard);
  }
  if (observations->status) {
    handle_status(now, stream, *observations, is_gated);
  } else if (observations->site_update) {
    handle_site_update(stream.get_site().id, *observations->site_update);
  } else if (const std::optional<StreamEnd>& end = observations->end) {
    stream.set_end({session.get_end_reason(*end), end->resume_hint});
  }
  return true;
}

RoutingId ClientContext::draw_routing_id() const {
  const auto id = random.draw<RoutingId>();
  return settings.routing_tag ? (id << 32U) | *settings.routing_tag : id;
}

void ClientContext::include_unlisted_sites() {
  if (!std::exchange(has_unlisted_sites_, true) && settings.sites != configured_sites_) {
    if (std::shared_ptr<const SiteList> sites = add_unlisted_sites(*settings.sites, *configured_sites_)) {
      selector.set_sites(std::move(sites));
    }
  }
}

void ClientContext::exclude_unlisted_sites(const std::string& serving_site_id) {
  if (has_unlisted_sites_ && std::ranges::count(*settings.sites, serving_site_id, &SiteDescriptor::id) > 0) {
    has_unlisted_sites_ = false;
    selector.set_sites(settings.sites);
  }
}

void ClientContext::handle_status(TimePoint now, Stream& stream, StreamObservations& observations, bool is_gated) {
  const StreamStatus& status = observations.status.value();
  std::optional<ReceivedFrame>& frame = observations.frame;
  if (inputs.is_rolled_back(status) || (frame && inputs.is_rolled_back(frame->header, status))) {
    // A twin that contradicts the client may be wrong itself. After a restore, the source or its replacement does too.
    stream.set_end({is_gated ? AttemptReason::twin_ended : AttemptReason::session_rolled_back});
    return;
  }
  if (frame) {
    is_session_open = true;
    if (!is_gated) {
      inputs.record_frame(frame->header);
    }
    session.record_frame(frame->header, events);
    cues.add_cues(stream.get_stream_epoch(), std::exchange(frame->header.cues, {}));
    stream.accept_frame(std::move(*frame));
  }
  if (!status.acknowledged_ticks.empty()) {
    is_session_open = true;
    session.record_live_tick(status.state_tick);
  }
  inputs.handle_acknowledgements(now, status, events);
  if (observations.round_trip) {
    timeline.follow_clock_step(observations.round_trip->time, status.clock, observations.round_trip->round_trip,
                               status.state_tick);
    handle_round_trip(*observations.round_trip, status.clock);
  }
}

void ClientContext::handle_round_trip(const RoundTripSample& sample, const TickClockReading& clock) {
  if (is_valid_reading(clock)) {
    uplink.record_feedback(sample.time, clock.tick_time - (sample.time.time_since_epoch() - sample.round_trip),
                           sample.delivered_size);
  }
  if (sample.jitter) {
    link.record_round_trip(*sample.jitter);
  }
  add_clock_reading(sample.time, clock, sample.round_trip);
}

void ClientContext::add_clock_reading(TimePoint time, const TickClockReading& clock, Duration round_trip) {
  if (const std::optional<Duration> path_delay = clock_filter.get_path_delay(time, clock, round_trip)) {
    timeline.add_clock_reading(time, clock, *path_delay);
  } else if (timeline.is_behind_reading(time, clock)) {
    // A delay only makes a reading late, so the device's clock has stopped, as in a system suspension. The filter's
    // round trips may span that stop, or belong to the path before it.
    clock_filter.reset_round_trip();
    timeline.add_clock_reading(time, clock, {});
  }
}

void ClientContext::handle_site_update(const std::string& site_id, const SiteUpdate& update) {
  session.handle_correction(update.corrected_tick, events);
  stalls.set_site_stalls(site_id, update.stalls);
  stalls.set_hotspots(update.hotspots);
  merge_sites(update);
}

void ClientContext::merge_sites(const SiteUpdate& update) {
  if (std::shared_ptr<const SiteList> sites = merge_site_update(*settings.sites, update)) {
    addresses.record_advertised_sites(update.sites);
    settings.sites = sites;
    has_unlisted_sites_ = false;
    selector.set_sites(std::move(sites));
    events.push(SitesChanged{std::make_shared<SiteUpdate>(update)});
  }
}

}  // namespace twinrender
