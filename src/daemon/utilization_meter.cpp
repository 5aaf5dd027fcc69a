#include "daemon/utilization_meter.h"

#include <absl/strings/numbers.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <limits>
#include <utility>

namespace twinrender {
namespace {

/// The kernel reports multiples of 10 ms, which is 4% of this.
constexpr Duration measurement_interval = 250ms;

}  // namespace

UtilizationMeter::CoreTimes UtilizationMeter::read_core_times() const {
  cpu_set_t cores;
  CPU_ZERO(&cores);
  sched_getaffinity(getpid(), sizeof cores, &cores);
  CoreTimes times;
  std::ifstream file(path_);
  for (std::string name; file >> name && name.starts_with("cpu");
       file.ignore(std::numeric_limits<std::streamsize>::max(), '\n')) {
    std::size_t index = 0;
    if (!absl::SimpleAtoi(name.substr(3), &index) || !CPU_ISSET(index, &cores)) {
      continue;
    }
    std::array<std::int64_t, 8> counts{};
    std::ranges::for_each(counts, [&](std::int64_t& count) { file >> count; });
    const auto [user, nice, system, idle, io_wait, interrupt, soft_interrupt, stolen] = counts;
    // Some sandboxes report only zeros.
    times.core_count += file && user + system + idle > 0 ? 1 : 0;
    // The kernel only samples the busy times. Work of a lower priority yields to an edge. Stolen time is already
    // missing from the idle time, and counts again as a margin, since it comes in bursts.
    times.spare_time_s +=
        static_cast<double>(idle + io_wait + nice - stolen) / static_cast<double>(sysconf(_SC_CLK_TCK));
  }
  return times;
}

std::optional<double> UtilizationMeter::take_utilization(TimePoint now) {
  if (now - read_time_ < measurement_interval) {
    return std::nullopt;
  }
  const double interval_s = to_seconds(now - std::exchange(read_time_, now));
  const CoreTimes previous = std::exchange(times_, read_core_times());
  if (times_.core_count == 0 || times_.core_count != previous.core_count) {
    return std::nullopt;
  }
  return std::clamp(1 - (times_.spare_time_s - previous.spare_time_s) / (interval_s * times_.core_count), 0.0, 1.0);
}

}  // namespace twinrender
