#include "client/sites/destination_probe.h"

#include "client/sites/lateness_penalty.h"
#include "client/sites/server_choice.h"

namespace twinrender {
namespace {

bool accepts_handovers(const Candidate& server) {
  return server.status && !server.status->unavailability && !server.status->handover_unavailability;
}

}  // namespace

DestinationProbe::DestinationProbe(TimePoint now, const SiteSelector& selector, GeoPosition site_position,
                                   SessionId session_id, Duration expected_round_trip, std::uint32_t& last_tag)
    : scheduler_(expected_round_trip),
      start_time_(now),
      session_id_(session_id),
      expected_lateness_ms_(selector.get_site_lateness_ms(now, site_position)),
      is_retry_(selector.was_recently_unavailable(now, site_position)) {
  SiteList servers = selector.rank_servers(now, site_position, session_id);
  std::erase_if(servers, [&](const SiteDescriptor& server) { return !selector.can_be_destination(now, server.id); });
  servers.resize(std::min(servers.size(), server_sample_size));
  scheduler_.set_sites(std::move(servers), last_tag);
}

bool DestinationProbe::is_complete(TimePoint now) const {
  bool has_reply = false;
  for (std::size_t rank = 0; rank < scheduler_.get_site_count(); ++rank) {
    if (scheduler_.is_reply_pending(now, rank, silence_timeout)) {
      return false;
    }
    has_reply = has_reply || scheduler_.get_candidate(rank).has_fresh_status(now);
  }
  return has_reply;
}

const Candidate* DestinationProbe::choose_destination(TimePoint now, SiteSelector& selector) const {
  std::vector<const Candidate*> available;
  std::vector<const Candidate*> unavailable;
  for (std::size_t rank = 0; rank < scheduler_.get_site_count(); ++rank) {
    const Candidate& server = scheduler_.get_candidate(rank);
    (accepts_handovers(server) ? available : unavailable).push_back(&server);
  }
  if (!available.empty()) {
    const Candidate& destination = choose_server(available, session_id_, AttemptKind::handover);
    if (get_lateness_penalty_m(destination.status->lateness_ms, expected_lateness_ms_) == 0) {
      return &destination;
    }
    selector.record_lateness(now, destination.site.id, destination.status->lateness_ms);
  }
  for (const Candidate* server : unavailable) {
    selector.record_refusal(now, server->site.id, failure_penalty);
  }
  return nullptr;
}

const Candidate* DestinationProbe::find_healthy_sibling(Duration source_stall_sum,
                                                        std::uint16_t source_lateness_ms) const {
  std::vector<const Candidate*> siblings;
  for (std::size_t rank = 0; rank < scheduler_.get_site_count(); ++rank) {
    const Candidate& server = scheduler_.get_candidate(rank);
    if (const std::optional<SiteStatus>& status = server.status;
        accepts_handovers(server) && status->join_spare_count > 0 &&
        is_starved(source_stall_sum, get_delay_sum(*status)) &&
        get_lateness_penalty_m(status->lateness_ms, source_lateness_ms) == 0) {
      siblings.push_back(&server);
    }
  }
  return siblings.empty() ? nullptr : &choose_server(siblings, session_id_, AttemptKind::handover);
}

}  // namespace twinrender
