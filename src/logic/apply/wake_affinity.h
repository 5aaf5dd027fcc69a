#pragma once

#include <sched.h>

#include <array>
#include <atomic>

namespace twinrender {

/// Makes the threads of a pool wake on different CPUs. In a virtual machine, Linux does not count a halted virtual CPU
/// as idle, so it queues several woken threads on one CPU, or on that of the event loop, for milliseconds. A thread is
/// therefore bound to a CPU of its own while it sleeps, and unbound while it works. See journal/logic-tier-profile.md.
class WakeAffinity {
 public:
  static constexpr int no_cpu = -1;

  /// The threads avoid the caller's current CPU from their next sleep on.
  void record_caller_cpu() { caller_cpu_ = sched_getcpu(); }
  /// Binds the calling thread to its current CPU if that is free, or else to another free one, if there is one.
  /// previous_cpu is the thread's last result, which this releases. Returns the CPU, or no_cpu.
  [[nodiscard]] int bind_thread(int previous_cpu);
  /// Gives the calling thread the affinity of the process's main thread, which an operator may have changed.
  static void unbind_thread();

 private:
  [[nodiscard]] bool try_claim_cpu(int cpu, const cpu_set_t& permitted_cpus);

  std::atomic<int> caller_cpu_ = no_cpu;
  std::array<std::atomic<bool>, CPU_SETSIZE> is_cpu_claimed_{};
};

}  // namespace twinrender
