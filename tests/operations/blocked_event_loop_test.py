"""A logic node whose event loop is blocked, as by a long entry, while its process keeps running."""

import ctypes
import os
import time
import unittest

from process_fixture import ProcessFixture

BLOCK_DURATION_S = 3  # Above LostTimeDetector::inactivity_max.
HOST_STALL_MAX_S = 0.2
PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207


class BlockedEventLoopTest(ProcessFixture):
    def trace_thread(self, request: int, thread_id: int) -> None:
        if ctypes.CDLL(None, use_errno=True).ptrace(request, thread_id, None, None) != 0:
            self.skipTest(f"ptrace request={request} failed: {os.strerror(ctypes.get_errno())}")

    def test_a_blocked_event_loop_beside_a_dead_voter_only_delays_play(self) -> None:
        self.start_cluster()
        players = self.start_players()
        self.kill_processes(3)
        self.wait_for_service(players)
        main_thread_id = self.processes[1].pid
        self.trace_thread(PTRACE_SEIZE, main_thread_id)
        self.trace_thread(PTRACE_INTERRUPT, main_thread_id)
        os.waitpid(main_thread_id, 0)
        times_s = [time.monotonic()]
        while times_s[-1] < times_s[0] + BLOCK_DURATION_S:
            time.sleep(0.01)
            times_s.append(time.monotonic())
        self.trace_thread(PTRACE_DETACH, main_thread_id)
        if any(later - earlier > HOST_STALL_MAX_S for earlier, later in zip(times_s, times_s[1:])):
            self.skipTest("the host has stalled, which is a true pause")
        self.wait_for_service(players)


if __name__ == "__main__":
    unittest.main()
