"""Data that earlier releases wrote opens whole. data/README.md describes it."""

import fcntl
import json
import os
import shutil
import struct
import tarfile
import unittest
from pathlib import Path
from typing import Any

from cluster_fixture import wait_until
from process_fixture import NodeName, ProcessFixture

DATA_DIRECTORY = Path(__file__).parent / "data"
HOTSPOT_CENTER = struct.pack("<ii", 13, -17)
CREATURE_LIFETIME_TICK_COUNT_MIN = 1200
ENTITY_COUNTS = (14, 13, 12)  # Two captured creatures expire within 2 s, as they do under version 0.1.0.


class UpgradeTest(ProcessFixture):
    def extract_release(self, release: str) -> Any:
        """Returns the last status of that release's leader."""
        with tarfile.open(DATA_DIRECTORY / f"cluster-{release}.tar.xz") as archive:
            archive.extractall(self.cluster_directory)
        old_status = json.loads((self.cluster_directory / "status.json").read_text())
        # The log holds the members' addresses, so concurrent runs of this test take turns.
        self.host = old_status["members"][0]["address"].split(":")[0]
        lock_descriptor = os.open("/dev/shm", os.O_RDONLY)
        self.addCleanup(os.close, lock_descriptor)
        fcntl.flock(lock_descriptor, fcntl.LOCK_EX)
        self.write_config(member["id"] for member in old_status["members"])
        self.run_command("keys", "generate")
        return old_status

    def check_upgrade(self, old_status: Any, entity_counts: tuple[int, ...], entity_count_end_tick: int) -> None:
        """The world has one of entity_counts before entity_count_end_tick."""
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
                if statistics["applied_tick"] < entity_count_end_tick:
                    self.assertIn(statistics["entity_count"], entity_counts)
            self.kill_processes(1, 2, 3)

        names: list[NodeName] = [1, 2, 3, "a", "b"]
        for name in names:
            self.start_node(name)
        self.wait_until_ready(*names)
        self.wait_for_service(self.start_players())
        cluster_ids = {status["consensus"]["cluster_id"] for status in self.get_statuses("logic").values()}
        self.assertEqual(len(cluster_ids), 1)
        self.assertNotIn(0, cluster_ids)

    def check_data_and_backup(self, release: str) -> None:
        """The log's state hashes cover the entities."""
        self.check_upgrade(self.extract_release(release), (), 0)
        self.kill_processes("a", "b")  # Their players would join the restored world.
        self.run_on_leader("restore", self.cluster_directory / "world.backup")
        # The backup precedes the sessions that the log added.
        wait_until(lambda: self.get_leader_status()["statistics"]["session_count"] == 2)

    def check_growth_to_six_voters(self, release: str) -> None:
        """The steps of the changelog."""
        old_status = self.extract_release(release)
        old_ids = [member["id"] for member in old_status["members"]]
        self.start_ready_nodes(*old_ids)
        input_count = old_status["statistics"]["applied_input_count"]
        self.assertEqual(self.get_statistic(1, "applied_input_count"), input_count)
        cluster_id = self.get_node_status(1)["consensus"]["cluster_id"]
        self.cluster_id_line = f'cluster_id = "{cluster_id:016x}"\n'
        self.write_config(old_ids)
        self.start_ready_nodes(*self.site_ids)
        players = self.start_players()
        self.wait_for_service(players)
        for node_id in range(len(old_ids) + 1, 7):
            self.write_config(range(1, node_id + 1))
            self.start_node(node_id)
            self.run_on_leader("member", "add", node_id)
        self.wait_until_ready(1, 2, 3, 4, 5, 6)
        self.assertEqual([member["is_voter"] for member in self.get_leader_status()["members"]], [True] * 6)
        self.kill_processes(1, 2)
        self.wait_for_service(players)
        self.assertGreater(self.get_statistic(6, "applied_input_count"), input_count)

    def test_three_voters_of_the_first_release_grow_to_six(self) -> None:
        self.check_growth_to_six_voters("0.1.0")

    def test_three_voters_of_the_second_release_grow_to_six(self) -> None:
        self.check_growth_to_six_voters("7415513")

    def test_three_voters_of_version_0_3_0_grow_to_six(self) -> None:
        self.check_growth_to_six_voters("fff7454")

    def test_three_voters_of_version_0_5_2_grow_to_six(self) -> None:
        self.check_growth_to_six_voters("25d9a97")

    def test_five_voters_of_version_0_5_2_grow_to_six(self) -> None:
        self.check_growth_to_six_voters("25d9a97-five-voters")

    def test_a_cold_copy_of_version_0_5_2_is_recovered(self) -> None:
        old_status = self.extract_release("25d9a97")
        self.recover_cluster("--accept-data-loss")
        self.check_upgrade(old_status, (), 0)

    def test_a_cold_copy_of_version_0_3_0_gets_no_verdict_of_no_loss(self) -> None:
        old_status = self.extract_release("fff7454")
        self.assertRegex(self.run_command("recover", "--confirm", expected_statuses=(2,)),
                         "(?s)node 1 at .*may be a copy.*MAY BE LOST")
        self.recover_cluster("--accept-data-loss")
        self.check_upgrade(old_status, (), 0)

    def test_data_of_the_first_release_opens_whole(self) -> None:
        self.check_upgrade(self.extract_release("0.1.0"), ENTITY_COUNTS, CREATURE_LIFETIME_TICK_COUNT_MIN)

    def test_running_edges_follow_a_cold_copy_from_before_an_earlier_releases_migration(self) -> None:
        self.extract_release("0.1.0")
        (self.cluster_directory / "data").rename(self.cluster_directory / "copy")
        with tarfile.open(DATA_DIRECTORY / "migration-7415513.tar.xz") as archive:
            archive.extractall(self.cluster_directory)
        names: list[NodeName] = [1, 2, 3, "a", "b"]
        for name in names:
            self.start_node(name)
        self.wait_until_ready(*names)
        random_cluster_id = self.get_leader_status()["consensus"]["cluster_id"]

        self.kill_processes(1, 2, 3)
        shutil.rmtree(self.cluster_directory / "data")
        (self.cluster_directory / "copy").rename(self.cluster_directory / "data")
        for node_id in (1, 2, 3):
            self.start_node(node_id)
        self.wait_until_ready(*names)
        self.assertNotEqual(self.get_leader_status()["consensus"]["cluster_id"], random_cluster_id)
        self.wait_for_service(self.start_players())

    def test_data_of_the_second_release_opens_whole_except_for_hotspots(self) -> None:
        # This log has state hashes, so a node whose entities differ would halt.
        self.check_upgrade(self.extract_release("7415513"), (), 0)
        self.run_on_leader("backup", self.directory / "new.backup")
        self.assertIn(HOTSPOT_CENTER, (self.cluster_directory / "world.backup").read_bytes())
        self.assertNotIn(HOTSPOT_CENTER, (self.directory / "new.backup").read_bytes())

    def test_backup_of_the_second_release_is_restored_whole_except_for_hotspots(self) -> None:
        with tarfile.open(DATA_DIRECTORY / "cluster-7415513.tar.xz") as archive:
            archive.extractall(self.directory / "release")
        self.start_cluster([1])
        self.run_command("restore", self.directory / "release" / "world.backup")
        self.assertEqual(self.get_statistic(1, "session_count"), 10)
        log = b"".join(path.read_bytes() for path in self.get_data_directory(1).glob("log-*"))
        self.assertEqual((b"TWRB" in log, HOTSPOT_CENTER in log), (True, False))

    def test_data_and_backup_of_version_0_3_0_open_whole(self) -> None:
        self.check_data_and_backup("fff7454")

    def test_data_and_backup_of_version_0_4_0_open_whole(self) -> None:
        self.check_data_and_backup("ee202fd")

    def test_data_and_backup_of_version_0_5_0_open_whole(self) -> None:
        self.check_data_and_backup("e2e1d90")

    def test_data_and_backup_of_version_0_5_2_open_whole(self) -> None:
        self.check_data_and_backup("25d9a97")


if __name__ == "__main__":
    unittest.main()
