"""Data that version 0.1.0 wrote opens whole. data/README.md describes it."""

import fcntl
import json
import os
import tarfile
import unittest
from pathlib import Path

from process_fixture import NodeName, ProcessFixture

ARCHIVE_PATH = Path(__file__).parent / "data/cluster-0.1.0.tar.xz"
CREATURE_LIFETIME_TICK_COUNT_MIN = 1200
ENTITY_COUNTS = (14, 13, 12)  # Two captured creatures expire within 2 s, as they do under version 0.1.0.


class UpgradeTest(ProcessFixture):
    def test_data_of_the_first_release_opens_whole(self) -> None:
        with tarfile.open(ARCHIVE_PATH) as archive:
            archive.extractall(self.cluster_directory)
        old_status = json.loads((self.cluster_directory / "status.json").read_text())
        # The log holds the members' addresses, so concurrent runs of this test take turns.
        self.host = old_status["members"][0]["address"].split(":")[0]
        lock_descriptor = os.open("/dev/shm", os.O_RDONLY)
        self.addCleanup(os.close, lock_descriptor)
        fcntl.flock(lock_descriptor, fcntl.LOCK_EX)
        self.write_config([1, 2, 3])
        self.run_command("keys", "generate")

        for _ in range(2):  # The second start reads what the first has written.
            for node_id in (1, 2, 3):
                self.start_node(node_id)
            self.wait_until_ready(1, 2, 3)
            for status in self.get_statuses("logic").values():
                self.assertEqual((status["members"], status["sites"]), (old_status["members"], old_status["sites"]))
                statistics = status["statistics"]
                self.assertGreaterEqual(statistics["applied_tick"], old_status["statistics"]["applied_tick"])
                for key in ("session_count", "applied_input_count"):
                    self.assertEqual(statistics[key], old_status["statistics"][key])
                if statistics["applied_tick"] < CREATURE_LIFETIME_TICK_COUNT_MIN:
                    self.assertIn(statistics["entity_count"], ENTITY_COUNTS)
            self.kill_processes(1, 2, 3)

        names: list[NodeName] = [1, 2, 3, "a", "b"]
        for name in names:
            self.start_node(name)
        self.wait_until_ready(*names)
        self.wait_for_service(self.start_players())
        cluster_ids = {status["consensus"]["cluster_id"] for status in self.get_statuses("logic").values()}
        self.assertEqual(len(cluster_ids), 1)
        self.assertNotIn(0, cluster_ids)


if __name__ == "__main__":
    unittest.main()
