"""Checks the bound on missed refreshes against traces whose answer follows from their definition."""
import unittest

from trace_bound import DeliveryTrace, RoundTripTrace, compute_bound


class TraceBoundTest(unittest.TestCase):
    def test_only_the_part_of_a_delay_step_beyond_the_lead_is_missed(self) -> None:
        # The one-way delay rises by 200 ms, of which 26 ms and the budget are bridged.
        trace = RoundTripTrace([0, 1000, 2000, 3000, 4000], [20, 20, 420, 20, 20])
        self.assertEqual(compute_bound(trace, 500, 200, 0, needs_pose=False), 11)
        self.assertEqual(compute_bound(trace, 500, 200, 110, needs_pose=False), 4)
        self.assertEqual(compute_bound(trace, 500, 200, 180, needs_pose=False), 0)
        self.assertEqual(compute_bound(trace, 500, 200, 180, needs_pose=True), 12)

    def test_a_link_for_half_of_the_frames_misses_the_other_half(self) -> None:
        times_ms = [index * 1000 / 30 for index in range(1, 31)]
        self.assertAlmostEqual(compute_bound(DeliveryTrace(times_ms, 8, 1500), 500, 600, 110, True), 300, delta=5)
        self.assertEqual(compute_bound(DeliveryTrace(times_ms, 8, 700), 500, 600, 110, True), 0)


if __name__ == "__main__":
    unittest.main()
