#pragma once

#include <deque>
#include <mutex>
#include <stop_token>

#include "history/summary.h"
#include "loadgen/datagram_relay.h"
#include "loadgen/overlap_recorder.h"
#include "loadgen/player_limiter.h"
#include "loadgen/polling_loop.h"
#include "loadgen/simulated_player.h"
#include "loadgen/timer_wheel.h"
#include "runtime/udp_socket.h"

namespace twinrender {

/// What the workers of one load generator share.
struct PlayerWorkerSettings {
  const Scenario& scenario;
  const Game& game;
  std::shared_ptr<const SiteList> sites;
  TokenKey token_key;
  std::int64_t token_expiry_unix_s = 0;
  api::SessionId first_session_id = 1;
  TimePoint start_time;
  OverlapRecorder* overlap_recorder = nullptr;  ///< Optional.
  /// See LoadGeneratorSettings.
  std::optional<Address> local_relay;
  std::vector<Address> reference_relays;
  std::shared_ptr<const CpuStallProbe> stall_probe;  ///< Null without reference_relays.
  std::filesystem::path capture_directory;
  std::size_t captured_player_index = 0;
};

struct WorkerProgress {
  PlayerCounters counters;
  std::uint64_t socket_drop_count = 0;
  std::uint64_t shed_player_count = 0;
  Duration lag_max{};  ///< Since the previous report.
};

/// Plays some of a scenario's players in one PollingLoop, in wall-clock time, over a few shared UDP sockets.
class PlayerWorker {
 public:
  /// settings and history must outlive the worker.
  PlayerWorker(const PlayerWorkerSettings& settings, std::vector<std::size_t> player_indexes, HistorySink& history);

  /// Returns once every player has left. A stop request makes them leave at once. See PollingLoop for neighbors.
  [[nodiscard]] LoadGeneratorStatistics play_scenario(const std::stop_token& stop_token,
                                                      std::span<PollingLoop* const> neighbors);
  [[nodiscard]] PollingLoop& get_loop() { return loop_; }
  /// Returns the most players that were suspended at once. Requires that play_scenario() has returned.
  [[nodiscard]] std::size_t get_shed_count_max() const { return shed_count_max_; }
  /// Thread-safe.
  [[nodiscard]] WorkerProgress take_progress();

 private:
  /// See PollingLoop.
  [[nodiscard]] TimePoint run_pass();
  void create_players(TimePoint now);
  void remove_players(TimePoint now);
  void receive_datagrams();
  void handle_datagram(const Address& source, ByteView datagram, const ArrivalTimes& times);
  /// Returns nothing unless datagram names a player that has joined.
  [[nodiscard]] std::optional<std::uint32_t> find_slot_index(ByteView datagram) const;
  /// Fills due_slot_indexes_ with the unfinished players whose timers expire by time.
  void collect_due_players(TimerWheel& timers, TimePoint time);
  void run_events(TimePoint step_time);
  void send_datagrams();
  void flush_datagrams(TimePoint now);
  /// Returns the time up to which the clients may run, after the sockets were read until poll_time.
  [[nodiscard]] TimePoint update_ingress_time(TimePoint poll_time);
  /// See SimulatedPlayer::record_send_stall().
  void record_send_stall(TimePoint start_time, TimePoint end_time);
  void record_lag(Duration lag);
  /// Sets both timers of a player, or destroys it if it has finished.
  void schedule_player(std::uint32_t slot_index);
  /// Suspends the players beyond the limit, and returns their number.
  std::size_t shed_players(TimePoint now);
  [[nodiscard]] std::uint64_t count_socket_drops() const;

  const PlayerWorkerSettings& settings_;
  SecretKey mask_key_ = derive_mask_key(settings_.token_key);
  PlayerContext context_;
  /// In order of joining. A slot index is a position in it.
  std::vector<std::size_t> player_indexes_;
  std::unique_ptr<RelayClient> relay_;
  std::deque<UdpSocket> sockets_;
  /// Grows as players join. An element is null once its player has finished.
  std::vector<std::unique_ptr<SimulatedPlayer>> players_;
  std::size_t finished_count_ = 0;
  TimerWheel event_timers_;
  TimerWheel uplink_timers_;
  TimePoint tap_time_min_ = distant_past;  ///< See SimulatedPlayer::postpone_taps().
  /// The start of the first pass whose datagrams have not been flushed.
  TimePoint unflushed_time_ = never;
  std::vector<std::uint32_t> due_slot_indexes_;
  PlayerLimiter limiter_;
  std::size_t shed_count_ = 0;
  std::size_t shed_count_max_ = 0;
  LoadGeneratorStatistics statistics_;
  Duration lag_max_{};
  std::atomic<bool> should_stop_ = false;
  PollingLoop loop_;

  std::mutex progress_mutex_;
  WorkerProgress progress_;
};

}  // namespace twinrender
