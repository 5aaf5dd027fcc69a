#include "simulator/simulated_device.h"

#include "protocol/time.h"

namespace twinrender {
namespace {

PlayerOptions add_wall_clock(PlayerOptions options, std::function<std::int64_t()> read_unix_time_s) {
  options.configure_client = [read_unix_time_s = std::move(read_unix_time_s),
                              configure_client = std::move(options.configure_client)](ClientSettings& settings) {
    settings.read_unix_time_s = read_unix_time_s;
    if (configure_client) {
      configure_client(settings);
    }
  };
  return options;
}

}  // namespace

SimulatedDevice::SimulatedDevice(SimulationContext& context, NodeClock clock, PlayerContext& player_context,
                                 std::size_t player_index, PlayerOptions options, const Address& address,
                                 DatagramHandler datagram_handler)
    : SimulatedProcess(context, player_context.scenario.players[player_index].id, clock),
      start_time_(options.start_time),
      player_index_(player_index),
      credentials_(options.credentials),
      address_(address),
      datagram_handler_(std::move(datagram_handler)),
      player_(player_context, player_index, add_wall_clock(std::move(options), [this] { return read_wall_clock_s(); }),
              *this) {}

ClientStatus SimulatedDevice::get_status() {
  const Client* client = player_.get_client();
  return client != nullptr ? client->get_status() : ClientStatus{};
}

bool SimulatedDevice::is_receiving_at(const Address& address) const {
  return address.ip == address_.ip && static_cast<std::uint16_t>(address_.port - address.port) < open_flow_count_;
}

void SimulatedDevice::change_address() {
  get_context().trace.log("{} changes its address", get_name());
  ++address_.port;
  open_flow_count_ = 1;
}

void SimulatedDevice::change_ip_address() {
  get_context().trace.log("{} changes its IP address", get_name());
  // SimulatedCluster does not route by this byte.
  ++address_.ip[1];
  open_flow_count_ = 1;
}

void SimulatedDevice::record_outage(Duration duration, bool is_suspension) {
  get_context().trace.log("{} {} for {:.3f} s", get_name(), is_suspension ? "is suspended" : "has no radio",
                          to_seconds(duration));
  outages_.push_back({get_scenario_time_s(), get_scenario_time_s() + to_seconds(duration), is_suspension});
}

void SimulatedDevice::suspend(Duration duration) {
  record_outage(duration, true);
  execute([this, duration] { player_.suspend_until(read_clock() + duration); });
}

void SimulatedDevice::steal_cpu_time(Duration duration) {
  player_.postpone_taps(read_clock() + duration - usual_send_lag_max);
  stall(duration);
}

void SimulatedDevice::cut_radio(Duration duration) {
  record_outage(duration, false);
  radio_return_time_ = std::max(radio_return_time_, read_clock() + duration);
}

void SimulatedDevice::stop_without_release() {
  cut_radio(24h);
  leave();
}

void SimulatedDevice::leave() {
  get_context().trace.log("{} leaves", get_name());
  leave_time_s_ = leave_time_s_.value_or(get_scenario_time_s());
  execute([this] { player_.leave_at(read_clock()); });
}

void SimulatedDevice::receive_datagram(const Address& source, ByteView datagram) {
  if (const TimePoint now = read_clock(); now >= radio_return_time_) {
    player_.handle_datagram(now, source, datagram);
    finish_event();
  }
}

void SimulatedDevice::send_segments(const Address& destination, ByteView data, std::size_t /*segment_size*/) {
  if (const FlowId flow_id = get_client().get_flow_id(); std::exchange(flow_id_, flow_id) != flow_id) {
    ++address_.port;
    open_flow_count_ = std::min(open_flow_count_ + 1, open_flow_count_max);
  }
  // SimulatedPlayer sends one datagram per call.
  if (read_clock() >= radio_return_time_) {
    datagram_handler_(destination, data);
  }
}

double SimulatedDevice::get_scenario_time_s() const {
  return to_seconds(read_clock() - start_time_);
}

}  // namespace twinrender
