#include "logic/apply/wake_affinity.h"

#include <unistd.h>

namespace twinrender {
namespace {

/// Returns an empty set if the machine has more than CPU_SETSIZE CPUs.
cpu_set_t get_permitted_cpus() {
  cpu_set_t cpus{};
  sched_getaffinity(getpid(), sizeof cpus, &cpus);
  return cpus;
}

}  // namespace

bool WakeAffinity::try_claim_cpu(int cpu, const cpu_set_t& permitted_cpus) {
  return cpu >= 0 && cpu < CPU_SETSIZE && CPU_ISSET(cpu, &permitted_cpus) && cpu != caller_cpu_ &&
         !is_cpu_claimed_[cpu].exchange(true);
}

int WakeAffinity::bind_thread(int previous_cpu) {
  if (previous_cpu != no_cpu) {
    is_cpu_claimed_[previous_cpu] = false;
  }
  const cpu_set_t permitted_cpus = get_permitted_cpus();
  int cpu = sched_getcpu();
  if (!try_claim_cpu(cpu, permitted_cpus)) {
    // The search starts at the previous CPU, so that pools which share a machine do not all prefer the same ones.
    const int first_cpu = previous_cpu != no_cpu ? previous_cpu : cpu + 1;
    int offset = 0;
    while (offset < CPU_SETSIZE && !try_claim_cpu((first_cpu + offset) % CPU_SETSIZE, permitted_cpus)) {
      ++offset;
    }
    if (offset == CPU_SETSIZE) {
      return no_cpu;
    }
    cpu = (first_cpu + offset) % CPU_SETSIZE;
  }
  cpu_set_t cpus{};
  CPU_SET(cpu, &cpus);
  // After a failure, the thread wakes wherever the kernel chooses.
  sched_setaffinity(0, sizeof cpus, &cpus);
  return cpu;
}

void WakeAffinity::unbind_thread() {
  const cpu_set_t cpus = get_permitted_cpus();
  sched_setaffinity(0, sizeof cpus, &cpus);
}

}  // namespace twinrender
