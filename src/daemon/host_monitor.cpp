#include "daemon/host_monitor.h"

#include "daemon/host_requirements.h"
#include "daemon/own_address.h"
#include "daemon/process_resources.h"
#include "runtime/address_text.h"

namespace twinrender {
namespace {

/// The Ethernet, IP and UDP headers of a frame take about 8% of the link.
constexpr double payload_bytes_per_mbit = 0.92 * 1e6 / 8;

}  // namespace

HostMonitor::HostMonitor(const EdgeConfig& config, std::shared_ptr<const Game> game)
    : core_count_(measure_core_count()),
      link_mbit_per_s_(config.egress_mbit_per_s > 0
                           ? config.egress_mbit_per_s
                           : find_link_mbit_per_s(resolve_own_address(config.get_bind_address()))),
      renderer_threads_(std::move(game)) {}

void HostMonitor::reload_limits() {
  core_count_ = measure_core_count();
  renderer_threads_.reload_memory();
}

Duration HostMonitor::read_cpu_time() const {
  return from_seconds(get_cpu_seconds());
}

UdpCounters HostMonitor::get_gateway_counters() const {
  return gateway_ != nullptr ? gateway_->get_socket_counters() : UdpCounters{};
}

// A worker's frames for browsers leave its socket at once, and wait for the link in the gateway's.
std::uint64_t HostMonitor::measure_send_queue(std::size_t worker_index) {
  UdpSocket& socket = (*workers_)[worker_index].get_socket();
  socket.flush();
  return socket.get_counters().queued_byte_count + get_gateway_counters().queued_byte_count;
}

HostSample HostMonitor::take_sample() const {
  const std::deque<WorkerLoop>& workers = *workers_;
  // The gateway's receive drops do not count, since any sender can cause them.
  const UdpCounters gateway_counters = get_gateway_counters();
  HostSample sample{
      .cpu_time = read_cpu_time(),
      .gateway_time = gateway_ != nullptr ? gateway_->get_relay_time() : Duration{},
      .gateway_other_time = gateway_ != nullptr ? gateway_->get_other_time() : Duration{},
      .handshake_time = workers.front().get_handshake_time(),
      .overflow_byte_count = gateway_counters.overflow_byte_count,
      .queued_byte_count = gateway_counters.queued_byte_count,
      .core_count = core_count_,
      .utilization = utilization_meter_.take_utilization(read_work_clock()),
      .link_bytes_per_s = payload_bytes_per_mbit * link_mbit_per_s_.value_or(std::numeric_limits<double>::infinity())};
  for (const WorkerLoop& worker : workers) {
    const UdpCounters counters = worker.get_socket().get_counters();
    sample.receive_drop_count += counters.receive_drop_count;
    sample.overflow_byte_count += counters.overflow_byte_count;
    sample.queued_byte_count += counters.queued_byte_count;
  }
  return sample;
}

}  // namespace twinrender
