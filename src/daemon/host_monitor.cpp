#include "daemon/host_monitor.h"

#include "daemon/host_requirements.h"
#include "daemon/process_resources.h"

namespace twinrender {
namespace {

/// The Ethernet, IP and UDP headers of a frame take about 8% of the link.
constexpr double payload_bytes_per_mbit = 0.92 * 1e6 / 8;

}  // namespace

HostMonitor::HostMonitor(const Address& bind_address)
    : core_count_(measure_core_count()),
      link_bytes_per_s_(payload_bytes_per_mbit *
                        find_link_mbit_per_s(bind_address).value_or(std::numeric_limits<double>::infinity())) {}

void HostMonitor::reload_core_count() {
  core_count_ = measure_core_count();
}

HostSample HostMonitor::take_sample(const std::deque<WorkerLoop>& workers) const {
  HostSample sample{.cpu_time = from_seconds(get_cpu_seconds()),
                    .handshake_time = workers.front().get_handshake_time(),
                    .probe_time = workers.front().get_probe_time(),
                    .core_count = core_count_,
                    .link_bytes_per_s = link_bytes_per_s_};
  for (const WorkerLoop& worker : workers) {
    const UdpCounters counters = worker.get_socket().get_counters();
    sample.receive_drop_count += counters.receive_drop_count;
    sample.overflow_byte_count += counters.overflow_byte_count;
    sample.queued_byte_count += counters.queued_byte_count;
  }
  return sample;
}

}  // namespace twinrender
