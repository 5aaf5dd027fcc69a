#pragma once

#include "loadgen/simulated_player.h"
#include "simulator/simulated_process.h"

namespace twinrender {

/// Hosts one SimulatedPlayer, on a clock and at an address of its own.
class SimulatedDevice final : public SimulatedProcess, private DatagramSender {
 public:
  /// Receives each datagram that has passed the uplink.
  using DatagramHandler = std::function<void(const Address& destination, ByteView datagram)>;

  /// In seconds of scenario time.
  struct Outage {
    double start_s = 0;
    double end_s = 0;
    bool is_suspension = false;

    auto operator<=>(const Outage&) const = default;
  };

  /// options.start_time is scenario time 0 on clock.
  SimulatedDevice(SimulationContext& context, NodeClock clock, PlayerContext& player_context, std::size_t player_index,
                  PlayerOptions options, const Address& address, DatagramHandler datagram_handler);

  /// Returns an idle status before the player has joined.
  [[nodiscard]] ClientStatus get_status();
  /// Requires that the player has joined. Change the client only from inside execute().
  [[nodiscard]] Client& get_client() { return *player_.get_client(); }
  [[nodiscard]] SessionId get_session_id() const { return credentials_.token.session_id; }
  [[nodiscard]] std::size_t get_player_index() const { return player_index_; }
  [[nodiscard]] const SessionCredentials& get_credentials() const { return credentials_; }
  [[nodiscard]] bool has_left() const { return player_.is_finished(); }

  /// Returns the address of the client's current flow.
  [[nodiscard]] const Address& get_address() const { return address_; }
  [[nodiscard]] bool is_receiving_at(const Address& address) const;
  /// Datagrams to the previous addresses are lost from now on.
  void change_address();
  void change_ip_address();
  void set_refresh_interval(Duration refresh_interval) { player_.set_refresh_interval(refresh_interval); }
  /// Suspends the application. Datagrams wait in its socket.
  void suspend(Duration duration);
  /// Stalls the host as a load generator's does, which must not stall the device.
  void steal_cpu_time(Duration duration) override;
  /// Between pause() and resume(), a step back by the pause makes it a system suspension.
  void step_monotonic_clock(Duration step) { get_clock().step_monotonic_clock(step); }
  /// Drops every datagram in both directions.
  void cut_radio(Duration duration);
  /// Leaves without telling anyone, as when the battery is empty.
  void stop_without_release();
  /// Leaves now, if that is before the scenario says so.
  void leave();

  /// Returns the suspensions and radio cuts.
  [[nodiscard]] const std::vector<Outage>& get_outages() const { return outages_; }
  /// Returns the scenario time of the first call to leave().
  [[nodiscard]] std::optional<double> get_leave_time_s() const { return leave_time_s_; }
  /// The scenario time of the restore that ended the session with session_rolled_back.
  void set_rollback_time_s(double time_s) { rollback_time_s_ = time_s; }
  [[nodiscard]] std::optional<double> get_rollback_time_s() const { return rollback_time_s_; }

  /// datagram enters the emulated downlink.
  void receive_datagram(const Address& source, ByteView datagram);

 private:
  void handle_timer() override { player_.handle_timeout(read_clock()); }
  void finish_event() override { set_timer(player_.get_deadline()); }
  void send_segments(const Address& destination, ByteView data, std::size_t segment_size) override;
  [[nodiscard]] double get_scenario_time_s() const;
  void record_outage(Duration duration, bool is_suspension);

  TimePoint start_time_;
  TimePoint radio_return_time_ = distant_past;
  std::size_t player_index_;
  SessionCredentials credentials_;
  Address address_;
  FlowId flow_id_ = 0;
  std::size_t open_flow_count_ = 1;  ///< Their ports are consecutive, and end with that of address_.
  DatagramHandler datagram_handler_;
  SimulatedPlayer player_;
  std::vector<Outage> outages_;
  std::optional<double> leave_time_s_;
  std::optional<double> rollback_time_s_;
};

}  // namespace twinrender
