#include "daemon/process_resources.h"

#include <sched.h>
#include <sys/resource.h>

#include <ctime>
#include <system_error>

#include "protocol/errors.h"

namespace twinrender {

void set_realtime_priority(int priority, EventLog& log) {
  const sched_param parameters{.sched_priority = priority};
  if (priority != 0 && sched_setscheduler(0, SCHED_FIFO | SCHED_RESET_ON_FORK, &parameters) != 0) {
    log.log_event("realtime_priority_refused", {{"cause", std::generic_category().message(errno)}});
  }
}

void raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

std::size_t count_available_cores() {
  cpu_set_t cores;
  check_invariant(sched_getaffinity(0, sizeof cores, &cores) == 0, "sched_getaffinity failed with errno={}", errno);
  return CPU_COUNT(&cores);
}

double get_cpu_seconds() {
  return static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
}

}  // namespace twinrender
