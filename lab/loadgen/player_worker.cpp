#include "loadgen/player_worker.h"

#include "loadgen/stream_capture.h"
#include "protocol/datagram.h"
#include "runtime/address_text.h"

namespace twinrender {
namespace {

using Clock = std::chrono::steady_clock;

/// A device's request for a frame waits for up to this long, and then for the rest of its pass. Both, and a late
/// wake-up, must fit into device_latch_time. A shorter interval only costs wake-ups. See journal/load-generator.md.
constexpr Duration poll_interval = device_latch_time * 3 / 8;
/// A late worker catches up in steps of this length, so that it keeps reading its sockets.
constexpr Duration step_duration_max = 3ms;
/// At this ratio a receive buffer of 4 MiB outlasts a stall of about 200 ms.
constexpr std::size_t players_per_socket = 256;
constexpr std::size_t socket_count_max = 16;
constexpr Duration shed_duration = PlayerLimiter::interval * 5 / 4;
/// Exceeds what a receive buffer holds, so that no timer runs before a datagram that arrived earlier is read.
constexpr std::size_t received_message_count_max = 1U << 16U;

}  // namespace

PlayerWorker::PlayerWorker(const PlayerWorkerSettings& settings, std::vector<std::size_t> player_indexes,
                           HistorySink& history)
    : settings_(settings),
      context_(settings.scenario, settings.game, settings.sites, history),
      player_indexes_(std::move(player_indexes)),
      relay_(settings.local_relay ? std::make_unique<RelayClient>(
                                        *settings.local_relay, settings.reference_relays,
                                        std::bind_front(&CpuStallProbe::find_longest_stall, settings.stall_probe))
                                  : nullptr),
      event_timers_(player_indexes_.size(), Clock::now()),
      uplink_timers_(player_indexes_.size(), Clock::now()),
      limiter_(Clock::now()),
      loop_([this] { return run_pass(); }, poll_interval / 2) {
  context_.read_wall_clock = Clock::now;
  std::ranges::sort(player_indexes_, {}, [&](std::size_t player_index) {
    return settings.scenario.players[player_index].waypoints.front().time_s;
  });
  const auto ipv6_site = std::ranges::find_if_not(*settings.sites, is_ipv4, &SiteDescriptor::address);
  const SiteDescriptor& peer = ipv6_site != settings.sites->end() ? *ipv6_site : settings.sites->front();
  while (sockets_.size() < std::min(player_indexes_.size() / players_per_socket + 1, socket_count_max)) {
    sockets_.emplace_back(get_wildcard_address(peer.address), UdpOptions{.has_receive_times = true});
  }
}

LoadGeneratorStatistics PlayerWorker::play_scenario(const std::stop_token& stop_token,
                                                    std::span<PollingLoop* const> neighbors) {
  const std::stop_callback forward_stop(stop_token, [this] { should_stop_ = true; });
  loop_.run_until_finished(neighbors);
  statistics_.socket_drop_count = count_socket_drops();
  return statistics_;
}

TimePoint PlayerWorker::run_pass() {
  const TimePoint poll_time = Clock::now();
  if (should_stop_) {
    remove_players(poll_time);
  }
  create_players(poll_time);
  receive_datagrams();
  const TimePoint ingress_time = update_ingress_time(poll_time);
  // The postponed taps are created before any are postponed again, so that a worker with a standing lag still taps.
  if (event_timers_.get_time() > tap_time_min_ || ingress_time < poll_time) {
    tap_time_min_ = poll_time - usual_send_lag_max;
  }
  const TimePoint step_time =
      std::clamp<TimePoint>(ingress_time, event_timers_.get_time(), event_timers_.get_time() + step_duration_max);
  unflushed_time_ = std::min(unflushed_time_, poll_time);
  run_events(step_time);
  send_datagrams();
  const bool is_last_pass = finished_count_ == player_indexes_.size();
  // The last pass sends the last players' releases.
  flush_datagrams(is_last_pass ? poll_time + 1s : poll_time);
  if (const TimePoint now = Clock::now();
      limiter_.record_pass(now, now - poll_time, now - step_time, players_.size() - finished_count_)) {
    shed_count_ = shed_players(now);
    shed_count_max_ = std::max(shed_count_max_, shed_count_);
  }
  const std::scoped_lock lock(progress_mutex_);
  progress_.counters = context_.counters;
  progress_.shed_player_count = shed_count_;
  progress_.lag_max = std::max(progress_.lag_max, std::exchange(lag_max_, {}));
  return is_last_pass ? never : (step_time < ingress_time ? step_time : poll_time) + poll_interval;
}

TimePoint PlayerWorker::update_ingress_time(TimePoint poll_time) {
  if (!relay_) {
    return poll_time;
  }
  IngressStallMeter& meter = relay_->get_stall_meter();
  if (const std::optional<HostStall> stall = meter.take_ended_stall()) {
    // Whatever has stopped the inbound path has probably stopped the outbound one too.
    record_send_stall(stall->start_time, stall->end_time);
  }
  return meter.get_complete_time(poll_time);
}

void PlayerWorker::flush_datagrams(TimePoint now) {
  for (UdpSocket& socket : sockets_) {
    socket.flush();
  }
  const TimePoint relay_due_time = relay_ ? relay_->get_due_time() : never;
  if (relay_ && !relay_->flush(now)) {
    return;
  }
  // The thread may have stalled after its players had passed on their datagrams.
  const TimePoint due_time = relay_due_time != never ? relay_due_time : unflushed_time_ + usual_send_lag_max;
  if (const TimePoint end_time = Clock::now(); end_time - due_time > usual_send_lag_max) {
    record_send_stall(unflushed_time_, end_time);
  }
  unflushed_time_ = never;
}

void PlayerWorker::record_send_stall(TimePoint start_time, TimePoint end_time) {
  for (const auto& player : players_) {
    if (player) {
      player->record_send_stall(start_time, end_time);
    }
  }
}

void PlayerWorker::create_players(TimePoint now) {
  while (players_.size() < player_indexes_.size()) {
    const std::uint32_t slot_index = players_.size();
    const std::size_t player_index = player_indexes_[slot_index];
    if (get_join_time(settings_.scenario, player_index, settings_.start_time) > now + poll_interval) {
      return;
    }
    const SessionId session_id = settings_.first_session_id + player_index;
    PlayerOptions options{
        .credentials =
            issue_credentials(settings_.token_key, session_id, settings_.token_expiry_unix_s, session_id.get_value()),
        .start_time = settings_.start_time,
        .should_resume_after_rollback = true,
        .relay = relay_.get(),
        .configure_client = [slot_index](ClientSettings& client) { client.routing_tag = slot_index; }};
    if (OverlapRecorder* recorder = settings_.overlap_recorder) {
      options.overlap_observer = std::bind_front(&OverlapRecorder::record_snapshot, recorder, player_index);
    }
    if (!settings_.capture_directory.empty() && player_index == settings_.captured_player_index) {
      options.codec = create_capturing_codec(context_.get_codec(player_index), settings_.capture_directory);
    }
    UdpSocket& socket = sockets_[slot_index % sockets_.size()];
    players_.push_back(std::make_unique<SimulatedPlayer>(context_, player_index, std::move(options), socket));
    if (players_.size() - finished_count_ > limiter_.get_limit().value_or(players_.size())) {
      players_.back()->shed_until(now + shed_duration);
    }
    schedule_player(slot_index);
  }
}

void PlayerWorker::remove_players(TimePoint now) {
  player_indexes_.resize(players_.size());
  for (const auto& player : players_) {
    if (player) {
      player->leave_at(now);
    }
  }
}

std::size_t PlayerWorker::shed_players(TimePoint now) {
  const std::size_t played_count_max = limiter_.get_limit().value_or(players_.size());
  std::size_t player_count = 0;
  for (const auto& player : players_) {
    if (player && ++player_count > played_count_max) {
      player->shed_until(now + shed_duration);
    }
  }
  return player_count - std::min(player_count, played_count_max);
}

void PlayerWorker::receive_datagrams() {
  // A datagram arrives when the kernel received it, however late the worker reads it.
  for (UdpSocket& socket : sockets_) {
    socket.receive([&](const Address& source,
                       ByteView datagram) { handle_datagram(source, datagram, {socket.get_receive_time()}); },
                   [&](std::span<const ByteView> datagrams) {
                     for (const ByteView datagram : datagrams) {
                       if (const std::optional<std::uint32_t> index = find_slot_index(datagram);
                           index && players_[*index]) {
                         players_[*index]->prefetch_link();
                       }
                     }
                   },
                   received_message_count_max);
  }
  if (relay_) {
    relay_->receive(std::bind_front(&PlayerWorker::handle_datagram, this), received_message_count_max);
  }
}

std::optional<std::uint32_t> PlayerWorker::find_slot_index(ByteView datagram) const {
  const std::optional<DatagramHeader> header = parse_datagram_header(datagram);
  if (!header) {
    return std::nullopt;
  }
  const auto slot_index = static_cast<std::uint32_t>(
      header->type == DatagramType::downlink ? unmask_routing_id(mask_key_, datagram) : header->routing_id);
  return slot_index < players_.size() ? std::optional<std::uint32_t>(slot_index) : std::nullopt;
}

void PlayerWorker::handle_datagram(const Address& source, ByteView datagram, const ArrivalTimes& times) {
  const std::optional<std::uint32_t> slot_index = find_slot_index(datagram);
  if (!slot_index) {
    ++context_.counters.discarded_datagram_count;
  } else if (SimulatedPlayer* player = players_[*slot_index].get()) {
    player->handle_datagram(times, source, datagram);
    event_timers_.schedule(*slot_index, player->get_event_time());
  }
}

void PlayerWorker::collect_due_players(TimerWheel& timers, TimePoint time) {
  due_slot_indexes_.clear();
  timers.expire_timers(time, [&](std::uint32_t slot_index) {
    if (const auto* player = reinterpret_cast<const std::byte*>(players_[slot_index].get())) {
      prefetch_span(std::span(player, 2 * cache_line_size));
      due_slot_indexes_.push_back(slot_index);
    }
  });
}

void PlayerWorker::run_events(TimePoint step_time) {
  collect_due_players(event_timers_, step_time);
  for (const std::uint32_t slot_index : due_slot_indexes_) {
    players_[slot_index]->prefetch_client();
  }
  for (const std::uint32_t slot_index : due_slot_indexes_) {
    if (SimulatedPlayer& player = *players_[slot_index]; player.get_event_time() <= step_time) {
      const TimePoint now = Clock::now();
      record_lag(now - player.get_event_time());
      player.postpone_taps(tap_time_min_);
      player.run_events(now, step_time);
    }
    schedule_player(slot_index);
  }
}

void PlayerWorker::send_datagrams() {
  // The clock is read after the clients have run, so that their time delays no datagram.
  const TimePoint now = Clock::now();
  collect_due_players(uplink_timers_, now + TimerWheel::resolution);
  for (const std::uint32_t slot_index : due_slot_indexes_) {
    players_[slot_index]->prefetch_uplink(now);
  }
  for (const std::uint32_t slot_index : due_slot_indexes_) {
    if (SimulatedPlayer& player = *players_[slot_index]; player.get_uplink_time() <= now) {
      record_lag(now - player.get_uplink_time());
      player.send_uplink_datagrams(now);
    }
    schedule_player(slot_index);
  }
}

void PlayerWorker::record_lag(Duration lag) {
  statistics_.record_lag(lag);
  lag_max_ = std::max(lag_max_, lag);
}

void PlayerWorker::schedule_player(std::uint32_t slot_index) {
  if (const SimulatedPlayer& player = *players_[slot_index]; player.is_finished()) {
    players_[slot_index].reset();
    ++finished_count_;
  } else {
    event_timers_.schedule(slot_index, player.get_event_time());
    if (player.get_uplink_time() != never) {
      uplink_timers_.schedule(slot_index, player.get_uplink_time());
    }
  }
}

std::uint64_t PlayerWorker::count_socket_drops() const {
  std::uint64_t drop_count = relay_ ? relay_->count_socket_drops() : 0;
  for (const UdpSocket& socket : sockets_) {
    const UdpCounters counters = socket.get_counters();
    drop_count += counters.receive_drop_count + counters.send_drop_count;
  }
  return drop_count;
}

WorkerProgress PlayerWorker::take_progress() {
  const std::uint64_t socket_drop_count = count_socket_drops();
  const std::scoped_lock lock(progress_mutex_);
  return {progress_.counters, socket_drop_count, progress_.shed_player_count, std::exchange(progress_.lag_max, {})};
}

}  // namespace twinrender
