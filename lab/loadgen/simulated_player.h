#pragma once

#include "history/definitions.h"
#include "loadgen/gap_evidence.h"
#include "loadgen/head_motion.h"
#include "loadgen/player_recorder.h"

namespace twinrender {

/// A host that runs on time sends a datagram up to this late, since it polls.
inline constexpr Duration usual_send_lag_max = 2ms;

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
  /// Replaces the sender for the edges of other hosts, unless it is null.
  LinkRelay* relay = nullptr;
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
/// The client sees each event at its scheduled time, however late handle_timeout() runs, and late decodes are recorded.
/// A late host cannot send on time. The client learns when its datagrams have really left, so it does not react as if
/// the service were late. See journal/load-generator-stalls.md.
class SimulatedPlayer final : private DatagramSender {
 public:
  /// sender receives each uplink datagram once it has passed the link.
  SimulatedPlayer(PlayerContext& context, std::size_t player_index, PlayerOptions options, DatagramSender& sender);

  /// May advance the deadline.
  void handle_datagram(const ArrivalTimes& times, const Address& source, ByteView datagram);
  void handle_datagram(TimePoint receive_time, const Address& source, ByteView datagram) {
    handle_datagram(ArrivalTimes{receive_time}, source, datagram);
  }
  void handle_timeout(TimePoint now, TimePoint read_time = never) {
    run_events(now, read_time);
    send_uplink_datagrams(now);
  }
  /// Returns never once is_finished().
  [[nodiscard]] TimePoint get_deadline() const { return std::min(get_event_time(), get_uplink_time()); }

  /// The client runs at most until read_time, up to which the host has passed on the received datagrams.
  void run_events(TimePoint now, TimePoint read_time);
  /// The host has been unable to send until time. The taps that are due before then are created at time.
  void postpone_taps(TimePoint time);
  [[nodiscard]] TimePoint get_event_time() const { return event_time_; }
  /// Sends the datagrams that have passed the link.
  void send_uplink_datagrams(TimePoint now);
  /// The datagrams that were passed to the sender from start_time on have left the host only at end_time.
  void record_send_stall(TimePoint start_time, TimePoint end_time);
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
  struct SentDatagram {
    TimePoint entry_time = distant_past;  ///< See DelayedDatagram.
    TimePoint arrival_time = distant_past;
    TimePoint send_time = distant_past;  ///< When the sender received it.
  };

  void send_segments(const Address& destination, ByteView data, std::size_t segment_size) override;
  void transmit(TimePoint now, LinkDirection direction, const Address& peer, ByteView datagram,
                TimePoint arrival_time_min, Duration arrival_correction = {});
  [[nodiscard]] bool is_relayed(const Address& edge) const { return relay_ != nullptr && relay_->is_remote(edge); }
  void report_send_delay(const SentDatagram& datagram, TimePoint departure_time);

  void update_event_time();
  void run_event();
  void deliver_datagram();
  void poll_events();
  void join();
  void create_client();
  void leave();
  void present_frame();
  [[nodiscard]] Bytes encode_move(PlanePosition position) const;
  void schedule_tap(TimePoint previous_time);
  void create_input(InputKind kind, Bytes payload);
  void send_backlog();

  // The members that every datagram and timeout uses come first, to share cache lines.
  PlayerContext& context_;
  DatagramSender& sender_;
  LinkRelay* relay_;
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
  TimePoint tap_time_min_ = distant_past;  ///< See postpone_taps().
  TimePoint leave_time_;
  /// The latest come last. Those of one call of the client share an element.
  std::array<SentDatagram, 3> sent_datagrams_;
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
