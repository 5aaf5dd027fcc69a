"""Checks the arithmetic of the time tables against hosts whose counters are given."""
import io
import math
import unittest
from collections import Counter
from contextlib import redirect_stdout

from time_table import Host, find_percentile, print_time_shares


def create_edge_host(stolen_s: int, missed_refresh_count: int) -> Host:
    """Its cores have 200 s, of which the edge uses 50, the relay 10 and another program 20."""
    changes = Counter({"cpu.user": 50, "cpu.system": 24, "cpu.softirq": 6, "cpu.iowait": 2, "cpu.steal": stolen_s,
                       "cpu.idle": 118 - stolen_s, "edge.user": 30, "edge.system": 20, "edge.run_queue": 8,
                       "run.user": 4, "run.system": 6, "edge_overlap_seconds_sum": 6, "edge_overlap_seconds_count": 12})
    totals = {"frame_count": 1000 - missed_refresh_count, "missed_refreshes": {"edge_late": missed_refresh_count}}
    return Host("edge", {"servers": totals}, 1, changes)


class TimeTableTest(unittest.TestCase):
    def test_percentiles_are_nearest_rank(self) -> None:
        bins = [(10.0, 50), (20.0, 49), (30.0, 1)]
        self.assertEqual([find_percentile(bins, percent) for percent in (50, 51, 99, 100)], [10, 20, 20, 30])
        self.assertTrue(math.isnan(find_percentile([], 50)))

    def test_a_host_without_observations_has_no_mean(self) -> None:
        host = create_edge_host(0, 20)
        self.assertEqual((host.get_mean_ms("edge_overlap"), host.get_missed_percent()), (500, 2))
        self.assertTrue(math.isnan(host.get_mean_ms("edge_twin_lag")))

    def test_the_last_tenth_of_the_hosts_has_its_own_row(self) -> None:
        with redirect_stdout(io.StringIO()) as output:
            print_time_shares({"edge": [create_edge_host(10, 1)] * 9 + [create_edge_host(80, 300)]})
        self.assertEqual(output.getvalue().splitlines()[2:4],
                         ["| edge, first 9 | 15 | 10 | 5 | 10 | 1 | 5 | 54 | 4 | 9 |",
                          "| edge, last 1 | 15 | 10 | 5 | 10 | 1 | 40 | 19 | 4 | 300 |"])


if __name__ == "__main__":
    unittest.main()
