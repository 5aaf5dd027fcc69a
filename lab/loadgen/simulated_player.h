#pragma once

#include "history/definitions.h"
#include "loadgen/gap_evidence.h"
#include "loadgen/head_motion.h"
#include "loadgen/player_recorder.h"

namespace twinrender {

struct PlayerOptions {
  SessionCredentials credentials;
  /// Scenario time 0 on the player's clock.
  TimePoint start_time;
  Duration refresh_interval = tick_period;
  /// The application sets its pose and asks for a frame this long before each refresh.
  Duration latch_time = device_latch_time;
  /// The application also sets its pose just before each of the client's timeouts, as a tracking thread can.
  bool has_pose_tracker = false;
  /// After session_rolled_back, a new client connects with the same credentials. Off for a host that restarts the
  /// application itself.
  bool should_resume_after_rollback = false;
  std::uint64_t first_packet_number = 0;
  /// Replaces PlayerContext::codec, unless it is null.
  std::shared_ptr<StreamCodec> codec;
  /// Replaces both, unless it is null. The host then does the video work.
  DecoderFactory* decoders = nullptr;
  /// Changes the settings before the client starts.
  std::function<void(ClientSettings&)> configure_client;
  /// See Client::set_overlap_observer().
  std::function<void(const OverlapSnapshot&)> overlap_observer;
  /// Receives each of the client's events. It must not call the player.
  std::function<void(const ClientEvent&)> event_observer;
};

/// start_time is scenario time 0.
[[nodiscard]] TimePoint get_join_time(const Scenario& scenario, std::size_t player_index, TimePoint start_time);

/// Plays one ScenarioPlayer with the real Client behind an EmulatedLink, without I/O. Its behavior depends only on
/// Scenario::seed, player_index and the calls. Calls come from one thread, with a time that never decreases.
///
/// The client sees each event at its scheduled time, however late handle_timeout() runs. A late host delays or
/// loses uplink datagrams, and its late decodes are recorded. The device itself never stalls.
class SimulatedPlayer final : private DatagramSender {
 public:
  /// sender receives each uplink datagram once it has passed the link.
  SimulatedPlayer(PlayerContext& context, std::size_t player_index, PlayerOptions options, DatagramSender& sender);

  /// The host has received datagram at receive_time, after a relay had held it for hold_time. That time counts
  /// towards the link's delay. May advance the deadline.
  void handle_datagram(TimePoint receive_time, const Address& source, ByteView datagram, Duration hold_time = {});
  void handle_timeout(TimePoint now, TimePoint read_time = never) {
    run_events(now, read_time);
    send_uplink_datagrams(now);
  }
  /// Returns never once is_finished().
  [[nodiscard]] TimePoint get_deadline() const { return std::min(get_event_time(), get_uplink_time()); }

  /// The client runs at most until read_time, up to which the host has passed on the received datagrams.
  void run_events(TimePoint now, TimePoint read_time);
  [[nodiscard]] TimePoint get_event_time() const { return event_time_; }
  /// Sends the datagrams that have passed the link.
  void send_uplink_datagrams(TimePoint now);
  [[nodiscard]] TimePoint get_uplink_time() const { return uplink_.get_next_time(); }

  /// These start the first cache misses of handle_datagram(), run_events() and send_uplink_datagrams(), so that those
  /// of several players overlap.
  [[gnu::always_inline]] void prefetch_link() const {
    prefetch_span(
        std::span(reinterpret_cast<const std::byte*>(this), reinterpret_cast<const std::byte*>(&client_time_)));
  }
  [[gnu::always_inline]] void prefetch_client() const { __builtin_prefetch(client_.get()); }
  [[gnu::always_inline]] void prefetch_uplink(TimePoint time) const { uplink_.prefetch_datagrams(time); }

  /// Suspends the application: nothing calls the client before resume_time, and datagrams wait in its socket.
  void suspend_until(TimePoint resume_time);
  /// Like suspend_until(), for a host that has no time for this player. The player still leaves on time.
  void shed_until(TimePoint resume_time);
  /// Changes the display's rate after the next refresh. Requires that the player has joined.
  void set_refresh_interval(Duration refresh_interval);
  /// Leaves at now, if that is before the scenario says so.
  void leave_at(TimePoint now);

  /// The player has left, and its last datagram has passed the link.
  [[nodiscard]] bool is_finished() const { return get_deadline() == never; }
  /// Returns null before the player has joined.
  [[nodiscard]] Client* get_client() { return client_.get(); }

 private:
  void send_segments(const Address& destination, ByteView data, std::size_t segment_size) override;
  void transmit(TimePoint now, LinkDirection direction, const Address& peer, ByteView datagram,
                TimePoint arrival_time_min);

  void update_event_time();
  void run_event();
  void deliver_datagram();
  void poll_events();
  void join();
  void create_client();
  void leave();
  void present_frame();
  [[nodiscard]] Bytes encode_move(PlanePosition position) const;
  void schedule_tap();
  void create_input(InputKind kind, Bytes payload);
  void send_backlog();

  // The members that every datagram and timeout uses come first, to share cache lines.
  PlayerContext& context_;
  DatagramSender& sender_;
  TimePoint start_time_;
  TimePoint event_time_ = never;  ///< Of the next event that calls the client.
  std::unique_ptr<Client> client_;
  DelayQueue uplink_;
  DelayQueue downlink_;
  std::size_t queued_handshake_count_ = 0;
  bool has_left_ = false;
  TimePoint downlink_time_ = distant_past;  ///< When the last datagram entered the downlink.
  EmulatedLink link_;

  TimePoint client_time_;  ///< The client's next call is not before this.
  TimePoint client_deadline_ = never;
  TimePoint display_time_;
  TimePoint move_time_;
  TimePoint tap_time_ = never;
  TimePoint leave_time_;
  MutableByteView pixels_;  ///< Lies in PlayerContext::pixels.
  HeadMotion head_;
  PlayerRecorder recorder_;
  GapEvidence gap_evidence_;
  /// The inputs that the client has refused so far, oldest first.
  std::vector<Bytes> backlog_;
  InputSequence input_count_ = 0;

  const ScenarioPlayer& player_;
  SeededRandom random_;
  SeededRandom client_random_;
  PlayerOptions options_;
};

}  // namespace twinrender
