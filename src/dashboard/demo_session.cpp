#include "dashboard/demo_session.h"

#include "daemon/keys.h"
#include "protocol/move_payload.h"
#include "protocol/time.h"
#include "runtime/address_text.h"
#include "video/stream_codecs.h"

namespace twinrender {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration presentation_lead = 1ms;
/// Short, so that the session follows a key rotation.
constexpr Duration credential_renewal_interval = 2s;
constexpr std::int64_t token_lifetime_s = 3600;

SessionCredentials create_credentials(const ClusterSnapshot& cluster, SessionId session_id) {
  return issue_credentials(load_token_keys(cluster.config->keys_directory).front(), session_id,
                           std::time(nullptr) + token_lifetime_s);
}

const SiteDescriptor& get_first_site(const SiteList& sites) {
  if (sites.empty()) {
    throw std::runtime_error("no site is ready");
  }
  return sites.front();
}

}  // namespace

DemoSession::DemoSession(const Game& game, const ClusterSnapshot& cluster)
    : game_(game),
      session_id_(random_.draw<SessionId>() % (game_entity_bit - 1) + 1),
      route_(cluster.origin, get_first_site(cluster.ready_sites).position),
      codec_(create_game_codec(game, cluster.codec_name)),
      socket_(get_wildcard_address(
          std::ranges::min(cluster.ready_sites, {}, [](const SiteDescriptor& site) { return is_ipv4(site.address); })
              .address)),
      client_(create_settings(cluster), *codec_, socket_, random_),
      pixels_(game.get_profile().frame_format.get_frame_size()) {
  client_.set_overlap_observer(std::bind_front(&DemoSession::record_overlap, this));
}

DemoSession::~DemoSession() {
  client_.close(Clock::now());
  socket_.flush();
}

ClientSettings DemoSession::create_settings(const ClusterSnapshot& cluster) const {
  return {.credentials = create_credentials(cluster, session_id_),
          .sites = std::make_shared<const SiteList>(cluster.ready_sites),
          .join_payload = encode_move(),
          .compatibility_id = game_.get_profile().compatibility_id,
          .frame_format = game_.get_profile().frame_format};
}

Bytes DemoSession::encode_move() const {
  return twinrender::encode_move(game_, route_.get_position(), route_.get_velocity());
}

bool DemoSession::run_step(const ClusterSnapshot& cluster) {
  socket_.receive(
      [this](const Address&, MutableByteView datagram) { client_.handle_datagram(Clock::now(), datagram); });
  const TimePoint now = Clock::now();
  route_.advance_ride(now - std::exchange(step_time_, now), cluster.ready_sites);
  if (now >= renewal_time_) {
    renewal_time_ = now + credential_renewal_interval;
    client_.set_credentials(create_credentials(cluster, session_id_));
  }
  if (now >= move_time_) {
    move_time_ = now + move_interval;
    client_.set_position(now, route_.get_geo_position());
    client_.send_input(now, encode_move());
  }
  if (now >= client_.get_deadline()) {
    client_.set_pose(now, route_.get_pose());
    client_.handle_timeout(now);
  }
  const bool is_refresh_due = now + presentation_lead >= display_time_;
  if (is_refresh_due) {
    present_frame(now);
  }
  socket_.flush();
  handle_events();
  return is_refresh_due;
}

void DemoSession::present_frame(TimePoint now) {
  if (const std::optional<PresentedFrame> frame = client_.get_frame(now, display_time_, pixels_)) {
    state_.displayed.assign(frame->pixels.begin(), frame->pixels.end());
    state_.tick = frame->tick;
    state_.site_id = frame->site_id;
    state_.display_time = display_time_;
    displayed_pose_ = frame->pose;
  }
  state_.position = route_.get_geo_position();
  state_.phase = client_.get_status().phase;
  display_time_ = advance_on_grid(display_time_, tick_period, std::max(now, display_time_));
}

void DemoSession::record_overlap(const OverlapSnapshot& snapshot) {
  if (snapshot.scores) {
    const ClientStatus status = client_.get_status();
    state_.pair = std::make_shared<const ComparedPair>(ComparedPair{snapshot.tick,
                                                                    std::string(status.serving_site_id),
                                                                    std::string(status.destination_site_id),
                                                                    {snapshot.source.begin(), snapshot.source.end()},
                                                                    {snapshot.twin.begin(), snapshot.twin.end()},
                                                                    *snapshot.scores,
                                                                    snapshot.matched_frame_count});
  }
}

void DemoSession::handle_events() {
  while (const std::optional<ClientEvent> event = client_.poll_event()) {
    if (const auto* expiry = std::get_if<SessionExpired>(&*event)) {
      throw std::runtime_error(fmt::format("the session has expired with reason={}", get_name(expiry->reason)));
    }
    const auto* acknowledgement = std::get_if<InputAcknowledged>(&*event);
    if (acknowledgement != nullptr && state_.tap && state_.tap->sequence == acknowledgement->sequence) {
      state_.tap->acknowledgement = *acknowledgement;
    }
  }
}

void DemoSession::send_tap(double x) {
  ViewPose pose = displayed_pose_;
  pose.yaw += std::lrint((x - 0.5) * pose.field_of_view);
  const TimePoint now = Clock::now();
  if (const InputResult result = client_.send_input(now, game_.encode_tap(pose));
      result.status == InputStatus::queued) {
    state_.tap = DemoTap{state_.tap ? state_.tap->number + 1 : 1, result.sequence, now};
  }
}

}  // namespace twinrender
