"""A log of entry format 8 replays to the state hashes that it contains, and a backup with snapshot version 7 restores.

data/cluster-0.6.0.tar.xz holds one voter's directory, without a snapshot, and a backup. They are from `audit.sh DIR
--voters 4 --sites 3 --players 6 --background-players 4 --commands-per-s 6 --snapshot-interval 1000000 --seed 8
--step-interval-s 2 --steps backup wait restore wait`. The log has logins, revocations, records, commands, events, a
restore and the restarts of edges. Once 0.6.0 is released, neither regenerate it nor change the results of AuditRules.
"""

import os
import re
import signal
import tarfile
import tempfile
import unittest
from pathlib import Path

from audited_cluster import AuditedCluster, wait_until
from network import enter_namespaces, exit_without_namespaces
from recording import Recorder

# From the statuses of that run.
LAST_TICK = 2400
COMMAND_COUNT = 234
BACKUP_COMMAND_COUNT = 15


class StoredLogTest(unittest.TestCase):
    def test_log_replays_and_backup_restores(self) -> None:
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        with tarfile.open(Path(__file__).with_name("data") / "cluster-0.6.0.tar.xz") as archive:
            archive.extractall(directory)
        for name in ("record", "logs"):
            (directory / name).mkdir()
        cluster = AuditedCluster(directory, Path(os.environ["AUDIT_PROGRAMS"]), 1, 450, Recorder(directory, "test"))
        output = cluster.run_command("recover", "--accept-data-loss").stdout
        cluster.write_config(re.findall(r'(?m)^cluster_id = ".*"', output)[0])
        cluster.start_node("n1")
        self.addCleanup(cluster.stop_node, "n1", signal.SIGKILL)

        status = wait_until(lambda: (status := cluster.get_status("n1")) and
                            (status["is_ready"] or status["replica"]["halt"]) and status, "the replay")
        self.assertIsNone(status["replica"]["halt"])
        self.assertGreaterEqual(status["replica"]["verified_checkpoint"]["tick"], LAST_TICK)
        self.assertEqual((status["statistics"]["backend_command_count"], status["replica"]["restore_count"]),
                         (COMMAND_COUNT, 1))

        cluster.run_command("restore", directory / "backup-0", "--allow-other-cluster").check_returncode()
        status = wait_until(lambda: cluster.get_status("n1"), "a status")
        self.assertEqual(status["statistics"]["backend_command_count"], BACKUP_COMMAND_COUNT)


if __name__ == "__main__":
    exit_without_namespaces()
    enter_namespaces()
    unittest.main(warnings="ignore")
