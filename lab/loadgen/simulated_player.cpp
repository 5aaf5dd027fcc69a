#include "loadgen/simulated_player.h"

#include "loadgen/headset.h"
#include "loadgen/move_payload.h"
#include "loadgen/player_limiter.h"
#include "loadgen/random_streams.h"
#include "loadgen/tap_process.h"
#include "protocol/datagram.h"
#include "protocol/site_listing.h"
#include "protocol/time.h"

namespace twinrender {
namespace {

constexpr std::size_t backlog_input_count_max = 4096;

bool is_handshake(ByteView datagram) {
  return !datagram.empty() && datagram.front() == static_cast<std::uint8_t>(DatagramType::handshake_reply);
}

}  // namespace

TimePoint get_join_time(const Scenario& scenario, std::size_t player_index, TimePoint start_time) {
  const double time_s = scenario.players[player_index].waypoints.front().time_s;
  return start_time + from_seconds(std::clamp(time_s, 0.0, scenario.duration_s));
}

SimulatedPlayer::SimulatedPlayer(PlayerContext& context, std::size_t player_index, PlayerOptions options,
                                 DatagramSender& sender)
    : context_(context),
      sender_(sender),
      relay_(options.relay),
      start_time_(options.start_time),
      link_(context.scenario, player_index,
            create_player_random(context.scenario, player_index, PlayerRandomStream::link)),
      client_time_(get_join_time(context.scenario, player_index, start_time_)),
      head_(client_time_, create_player_random(context.scenario, player_index, PlayerRandomStream::head),
            context.scenario.head_trace.get()),
      recorder_(context, player_index, start_time_),
      player_(context.scenario.players[player_index]),
      random_(create_player_random(context.scenario, player_index, PlayerRandomStream::behavior)),
      client_random_(create_player_random(context.scenario, player_index, PlayerRandomStream::client)),
      options_(std::move(options)) {
  leave_time_ = start_time_ + from_seconds(std::min(player_.waypoints.back().time_s, context.scenario.duration_s));
  display_time_ =
      client_time_ + options_.latch_time + from_seconds(random_.draw_uniform(0, to_seconds(options_.refresh_interval)));
  move_time_ = client_time_ + from_seconds(random_.draw_uniform(0, to_seconds(move_interval)));
  update_event_time();
}

void SimulatedPlayer::handle_datagram(const ArrivalTimes& times, const Address& source, ByteView datagram) {
  if (client_ && !has_left_) {
    recorder_.count_datagram(datagram.size());
    downlink_time_ = std::max(downlink_time_, times.receive_time - times.hold_time);
    transmit(downlink_time_, LinkDirection::downlink, source, datagram, times.receive_time, times.correction);
    if (queued_handshake_count_ > 0) {
      update_event_time();
    }
  }
}

void SimulatedPlayer::send_segments(const Address& destination, ByteView data, std::size_t segment_size) {
  for (std::size_t offset = 0; offset < data.size(); offset += segment_size) {
    transmit(client_time_, LinkDirection::uplink, destination,
             data.subspan(offset, std::min(segment_size, data.size() - offset)), client_time_);
  }
}

void SimulatedPlayer::transmit(TimePoint now, LinkDirection direction, const Address& peer, ByteView datagram,
                               TimePoint arrival_time_min, Duration arrival_correction) {
  DelayQueue& queue = direction == LinkDirection::uplink ? uplink_ : downlink_;
  const LinkSite* site = context_.find_site(peer);
  if (site == nullptr || queue.is_full()) {
    ++context_.counters.discarded_datagram_count;
    return;
  }
  const Duration relayed_delay_max =
      direction == LinkDirection::uplink && is_relayed(peer) ? LinkRelay::delay_max : Duration{};
  for (const Duration link_time : link_.transmit(now - start_time_, direction, *site, datagram.size())) {
    const TimePoint arrival_time = std::max(start_time_ + link_time, arrival_time_min);
    const Duration relayed_delay = std::min(arrival_time - arrival_time_min, relayed_delay_max);
    queue.push({arrival_time - relayed_delay, context_.buffers.copy_data(datagram), peer, now, arrival_correction,
                relayed_delay});
    queued_handshake_count_ += direction == LinkDirection::downlink && is_handshake(datagram) ? 1 : 0;
  }
}

// Only a handshake makes the client act at once. Any other datagram waits for the next event and is then delivered with
// its own arrival time, so that a frame costs two visits to the client's memory instead of one per datagram.
void SimulatedPlayer::update_event_time() {
  if (has_left_ || !client_) {
    event_time_ = has_left_ ? never : client_time_;
    return;
  }
  const TimePoint handshake_time = queued_handshake_count_ > 0 ? downlink_.get_next_time() : never;
  event_time_ = std::max(client_time_, std::min({client_deadline_, display_time_ - options_.latch_time, move_time_,
                                                 std::max(tap_time_, tap_time_min_), leave_time_, handshake_time}));
}

void SimulatedPlayer::postpone_taps(TimePoint time) {
  if (time > std::max(tap_time_min_, event_time_)) {
    tap_time_min_ = time;
    update_event_time();
  }
}

void SimulatedPlayer::run_events(TimePoint now, TimePoint read_time) {
  const TimePoint end_time = std::min(now, read_time);
  if (event_time_ <= end_time && client_) {
    prefetch_span(std::span(reinterpret_cast<const std::byte*>(this), reinterpret_cast<const std::byte*>(&random_)));
    client_->prefetch_state();
    downlink_.prefetch_datagrams(end_time);
    gap_evidence_.record_lag(event_time_, now - event_time_);
  }
  while (event_time_ <= end_time) {
    if (downlink_.get_next_time() <= event_time_) {
      deliver_datagram();
    } else {
      client_time_ = event_time_;
      run_event();
      // The client must learn of the delay before it judges the replies.
      if (uplink_.get_next_time() < now - usual_send_lag_max) {
        send_uplink_datagrams(now);
      }
    }
    if (client_) {
      poll_events();
      client_deadline_ = client_->get_deadline();
    }
    if (has_left_) {
      recorder_.record_leave(client_time_, link_.get_blackouts(),
                             client_ ? gap_evidence_.finish_gap(client_->get_freeze().cause) : std::nullopt);
    }
    update_event_time();
  }
}

void SimulatedPlayer::send_uplink_datagrams(TimePoint now) {
  while (uplink_.get_next_time() <= now) {
    DelayedDatagram datagram = uplink_.pop();
    if (datagram.entry_time != sent_datagrams_.back().entry_time) {
      std::shift_left(sent_datagrams_.begin(), sent_datagrams_.end(), 1);
    }
    const TimePoint delivery_time = datagram.arrival_time + datagram.relayed_delay;
    sent_datagrams_.back() = {datagram.entry_time, delivery_time, now};
    report_send_delay(sent_datagrams_.back(), now);
    if (now - delivery_time > host_lag_max) {
      ++context_.counters.discarded_datagram_count;
    } else if (is_relayed(datagram.peer)) {
      relay_->send_datagram(datagram.peer, datagram.data, delivery_time);
    } else {
      sender_.send_datagram(datagram.peer, datagram.data);
    }
    context_.buffers.release_buffer(std::move(datagram.data));
  }
}

void SimulatedPlayer::record_send_stall(TimePoint start_time, TimePoint end_time) {
  for (const SentDatagram& datagram : sent_datagrams_) {
    if (datagram.send_time >= start_time) {
      report_send_delay(datagram, std::max(end_time, datagram.send_time));
    }
  }
}

void SimulatedPlayer::report_send_delay(const SentDatagram& datagram, TimePoint departure_time) {
  if (const Duration delay = departure_time - datagram.arrival_time; delay > usual_send_lag_max) {
    client_->record_send_delay(datagram.entry_time, delay);
  }
}

void SimulatedPlayer::poll_events() {
  bool is_rolled_back = false;
  while (const std::optional<ClientEvent> event = client_->poll_event()) {
    recorder_.record_event(client_time_, *event);
    if (options_.event_observer) {
      options_.event_observer(*event);
    }
    if (const auto* change = std::get_if<SitesChanged>(&*event)) {
      context_.update_sites(*change->update);
    }
    const auto* end = std::get_if<SessionExpired>(&*event);
    is_rolled_back |= end != nullptr && end->reason == AttemptReason::session_rolled_back;
  }
  if (is_rolled_back && options_.should_resume_after_rollback && !has_left_) {
    recorder_.record_rollback(client_time_, input_count_.get_value() - backlog_.size());
    create_client();
  }
}

void SimulatedPlayer::deliver_datagram() {
  DelayedDatagram datagram = downlink_.pop();
  queued_handshake_count_ -= queued_handshake_count_ > 0 && is_handshake(datagram.data) ? 1 : 0;
  client_time_ = std::max(client_time_, datagram.arrival_time);
  if (datagram.arrival_correction > Duration{}) {
    recorder_.record_arrival_correction(client_time_, datagram.arrival_time + datagram.arrival_correction);
  }
  client_->handle_datagram(client_time_, datagram.data);
  context_.buffers.release_buffer(std::move(datagram.data));
}

void SimulatedPlayer::run_event() {
  const TimePoint now = client_time_;
  if (now >= leave_time_) {
    leave();
  } else if (!client_) {
    join();
  } else if (now >= move_time_) {
    if (const std::optional<PlanePosition> position = link_.measure_position(now - start_time_)) {
      client_->set_position(now, context_.projection.unproject(*position));
      create_input(InputKind::move, encode_move(*position));
    }
    move_time_ = advance_on_grid(move_time_, move_interval, now);
  } else if (now >= std::max(tap_time_, tap_time_min_)) {
    create_input(InputKind::tap, context_.game.encode_tap(head_.get_pose(now)));
    // A postponed tap does not lower the rate.
    schedule_tap(now == tap_time_min_ ? tap_time_ : now);
  } else if (now < display_time_ - options_.latch_time) {
    send_backlog();
    if (options_.has_pose_tracker) {
      client_->set_pose(now, head_.get_pose(now));
    }
    client_->handle_timeout(now);
  } else {
    present_frame();
  }
}

void SimulatedPlayer::join() {
  create_client();
  schedule_tap(client_time_);
  ++context_.counters.active_player_count;
}

void SimulatedPlayer::create_client() {
  const GameProfile& profile = context_.game.get_profile();
  const auto player_index = static_cast<std::size_t>(&player_ - context_.scenario.players.data());
  const std::optional<PlanePosition> position = link_.measure_position(client_time_ - start_time_);
  const PlanePosition login_position = position.value_or(player_.waypoints.front().position);
  const auto login_sites = std::make_shared<const SiteList>(
      select_login_servers(*context_.sites, context_.projection.unproject(login_position),
                           options_.credentials.token.session_id.get_value()));
  ClientSettings settings{.credentials = options_.credentials,
                          .sites = login_sites,
                          .join_payload = encode_move(login_position),
                          .compatibility_id = profile.compatibility_id,
                          .frame_format = get_frame_format(context_.scenario, context_.game, player_index),
                          .refresh_interval = options_.refresh_interval,
                          .tuning = context_.scenario.client,
                          .first_packet_number = options_.first_packet_number};
  if (context_.scenario.is_stereo_player(player_index)) {
    settings.eyes = headset_eyes;
  }
  pixels_ = MutableByteView(context_.pixels).first(settings.frame_format.get_frame_size());
  if (options_.configure_client) {
    options_.configure_client(settings);
    if (settings.sites != login_sites) {
      context_.add_sites(*settings.sites);
    }
  }
  DatagramSender& link_sender = *this;
  if (options_.decoders != nullptr) {
    client_ = std::make_unique<Client>(std::move(settings), *options_.decoders, link_sender, client_random_);
    client_->defer_video_work();
  } else {
    client_ = std::make_unique<Client>(std::move(settings),
                                       options_.codec ? *options_.codec : context_.get_codec(player_index), link_sender,
                                       client_random_);
  }
  if (context_.scenario.reprojection) {
    client_->enable_reprojection(*context_.scenario.reprojection);
  }
  client_->set_overlap_observer(options_.overlap_observer);
  client_->set_pose(client_time_, head_.get_pose(client_time_));
  if (position) {
    client_->set_position(client_time_, context_.projection.unproject(*position));
  }
}

void SimulatedPlayer::leave() {
  has_left_ = true;
  if (client_) {
    client_->close(client_time_);
    --context_.counters.active_player_count;
  }
}

void SimulatedPlayer::present_frame() {
  client_->set_pose(client_time_, head_.get_pose(client_time_));
  // A refresh that passed during a suspension shows nothing.
  if (client_time_ + options_.latch_time <= display_time_) {
    const std::optional<PresentedFrame> frame = client_->get_frame(client_time_, display_time_, pixels_);
    const TimePoint decoded_time = context_.read_wall_clock ? context_.read_wall_clock() : client_time_;
    if (!frame) {
      gap_evidence_.record_missed_refresh(client_time_, client_->get_pose_lead(),
                                          start_time_ + link_.get_impairment_time());
    }
    recorder_.record_refresh(display_time_, frame, client_->get_reprojection(client_time_, display_time_), decoded_time,
                             head_.get_pose(display_time_),
                             frame ? gap_evidence_.finish_gap(client_->get_freeze().cause) : std::nullopt);
  }
  display_time_ = advance_on_grid(display_time_, options_.refresh_interval, client_time_ + options_.latch_time);
}

Bytes SimulatedPlayer::encode_move(PlanePosition position) const {
  return twinrender::encode_move(context_.game, player_, to_seconds(client_time_ - start_time_), position);
}

void SimulatedPlayer::schedule_tap(TimePoint previous_time) {
  const double tap_s = draw_next_tap_s(player_.taps, to_seconds(previous_time - start_time_), random_);
  tap_time_ = std::max(previous_time + 1ns, start_time_ + from_seconds(tap_s));
}

void SimulatedPlayer::create_input(InputKind kind, Bytes payload) {
  if (backlog_.size() == backlog_input_count_max) {
    ++context_.counters.skipped_input_count;
    return;
  }
  recorder_.record_input(client_time_, ++input_count_, kind, payload);
  backlog_.push_back(std::move(payload));
  send_backlog();
}

void SimulatedPlayer::send_backlog() {
  auto payload = backlog_.begin();
  while (payload != backlog_.end() && client_->send_input(client_time_, *payload).status == InputStatus::queued) {
    ++payload;
  }
  backlog_.erase(backlog_.begin(), payload);
}

void SimulatedPlayer::suspend_until(TimePoint resume_time) {
  client_time_ = std::max(client_time_, resume_time);
  update_event_time();
}

void SimulatedPlayer::shed_until(TimePoint resume_time) {
  gap_evidence_.record_shedding();
  suspend_until(std::min(resume_time, leave_time_));
}

void SimulatedPlayer::set_refresh_interval(Duration refresh_interval) {
  options_.refresh_interval = refresh_interval;
  client_->set_refresh_interval(refresh_interval);
}

void SimulatedPlayer::leave_at(TimePoint now) {
  leave_time_ = std::min(leave_time_, now);
  client_time_ = client_ ? client_time_ : std::min(client_time_, now);
  update_event_time();
}

}  // namespace twinrender
