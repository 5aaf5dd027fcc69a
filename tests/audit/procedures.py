"""The operator's procedures of docs/operations.md and docs/updates.md, which run beside the faults."""

import itertools
import json
import random
import re
import shutil
import signal
import threading
import time
from collections.abc import Iterable

from audited_cluster import AuditedCluster, wait_until
from fault_injector import FaultInjector


class Operator:
    def __init__(self, cluster: AuditedCluster, injector: FaultInjector, seed: int) -> None:
        self.cluster, self.injector, self.random = cluster, injector, random.Random(seed)
        self.file_ids = itertools.count()
        self.backup_ticks: dict[str, int] = {}
        self.replaced_world = "", 0  # The file name and the tick.

    def try_command(self, *arguments: object) -> str:
        """Returns the output, or an empty string after a failure."""
        start_s = time.monotonic()
        result = self.cluster.run_command(*arguments)
        self.cluster.recorder.write_row("command", arguments=list(map(str, arguments)), start_s=start_s,
                                        exit_status=result.returncode, output=result.stdout)
        return result.stdout if result.returncode == 0 else ""

    def repeat_command(self, *arguments: object) -> str:
        return str(wait_until(lambda: self.try_command(*arguments), f"the command {arguments}"))

    def create_backup(self) -> None:
        name = f"backup-{next(self.file_ids)}"
        output = self.repeat_command("backup", self.cluster.directory / name)
        self.backup_ticks[name] = int(re.findall(r"holds tick (\d+)", output)[0])

    def restore_backup(self) -> None:
        """Restores any earlier backup, also one of a replaced history. The monitor records the restore's tick."""
        name = self.random.choice(list(self.backup_ticks)[-2:])
        self.restore_file(name, self.backup_ticks[name])

    def undo_restore(self) -> None:
        self.restore_file(*self.replaced_world)

    def restore_file(self, name: str, backup_tick: int) -> None:
        def try_restore() -> bool:
            saved_name = f"replaced-{next(self.file_ids)}"
            # A backup from before `recover` has another cluster id.
            output = self.try_command("restore", self.cluster.directory / name, "--allow-other-cluster", "--save",
                                      self.cluster.directory / saved_name)
            if output:
                self.replaced_world = saved_name, int(re.findall(r"is restored at tick (\d+)", output)[0])
            # The monitors must also see a restore whose command has failed, before the next one.
            time.sleep(1)
            return bool(output)

        self.cluster.recorder.write_row("restore_start", backup_tick=backup_tick)
        wait_until(try_restore, "a restore")

    def restart_nodes(self, program_name: str) -> None:
        for name in self.cluster.edges + self.cluster.learners + self.cluster.voters:
            with self.injector.reserve_node(name), self.injector.record_fault("upgrade", [name]):
                self.cluster.stop_node(name, signal.SIGTERM)
                self.cluster.program_names[name] = program_name
                self.cluster.start_node(name)

    def roll_out_rules(self) -> None:
        for name in self.cluster.learners + self.cluster.voters:
            with self.injector.reserve_node(name), self.injector.record_fault("upgrade", [name]):
                self.cluster.stop_node(name, signal.SIGTERM)
                self.cluster.rules_versions[name] = 2
                self.cluster.start_node(name)
        wait_until(lambda: any(self.cluster.get_status(name).get("replica", {}).get("rules_version") == 2
                               for name in self.cluster.voters), "the activation of the rules")

    def replace_voter(self) -> None:
        """Removes the voter, and adds it again with an empty directory."""
        name = self.injector.select_voter(self.random)
        with self.injector.reserve_node(name), self.injector.record_fault("replacement", [name]):
            self.repeat_command("member", "remove", name[1:])
            self.cluster.stop_node(name, signal.SIGKILL)
            self.injector.replace_disk(name, is_empty=True)
            self.cluster.start_node(name)
            self.repeat_command("member", "add", name[1:])

    def rotate_keys(self) -> None:
        self.repeat_command("keys", "rotate")

    def activate_format(self) -> None:
        status = wait_until(lambda: self.cluster.get_status(self.random.choice(self.cluster.voters)), "a status")
        self.repeat_command("format", "activate", status["replica"]["format_version_max"])

    def activate_content(self, version: int) -> None:
        start_s = time.monotonic()
        self.repeat_command("content", "activate", version)
        self.cluster.recorder.write_row("content_activation", version=version, start_s=start_s)

    def stop_logic_nodes(self) -> None:
        names = self.cluster.logic_nodes
        for name in names:
            self.cluster.processes[name].send_signal(signal.SIGSTOP)
        for name in names:
            self.cluster.stop_node(name, signal.SIGKILL)

    def crash_tier(self) -> None:
        """All logic nodes crash, and one voter returns 2 s after the others. Five or more voters resume without it."""
        late_name, *names = self.random.sample(self.cluster.voters, len(self.cluster.voters))
        names += self.cluster.learners
        can_resume = len(self.cluster.voters) >= 5
        with self.injector.exclude_faults(), self.injector.record_fault("kill", [late_name]):
            with self.injector.record_fault("outage", names):
                self.stop_logic_nodes()
                time.sleep(self.random.uniform(0, 3))
                for name in names:
                    self.cluster.start_node(name)
                time.sleep(0 if can_resume else 2)
            time.sleep(2 if can_resume else 0)
            self.cluster.start_node(late_name)

    def recover_tier(self) -> None:
        """All logic nodes crash, and as many voters lose their disks as `recover` tolerates without a loss."""
        voters = self.cluster.voters
        with self.injector.exclude_faults(), self.injector.record_fault("outage", self.cluster.logic_nodes):
            self.stop_logic_nodes()
            for name in self.random.sample(voters, len(voters) // 2):
                self.injector.replace_disk(name, is_empty=True)
            self.run_recovery("--confirm")

    def run_recovery(self, option: str) -> None:
        shutil.rmtree(self.cluster.directory / "images", ignore_errors=True)
        self.cluster.write_config(re.findall(r'(?m)^cluster_id = ".*"', self.try_command("recover", option))[0])
        for name in self.cluster.logic_nodes:
            self.cluster.start_node(name)

    def find_last_stored_tick(self) -> int:
        return max(map(int, re.findall(r"\(tick (\d+)\)", self.cluster.run_command("recover").stdout)))

    def create_cold_copy(self) -> None:
        with self.injector.exclude_faults(), self.injector.record_fault("outage", self.cluster.logic_nodes):
            self.stop_logic_nodes()
            shutil.copytree(self.cluster.directory / "data", self.cluster.directory / "cold-copy",
                            ignore=shutil.ignore_patterns(".*", "replaced-by-*"))
            for name in self.cluster.logic_nodes:
                self.cluster.start_node(name)

    def restore_cold_copy(self) -> None:
        """No activation may come between the copy and its restore, since the checker does not expect it undone."""
        with self.injector.exclude_faults(), self.injector.record_fault("outage", self.cluster.logic_nodes):
            start_s = time.monotonic()
            self.stop_logic_nodes()
            tick = self.find_last_stored_tick() + 1
            shutil.rmtree(self.cluster.directory / "data")
            (self.cluster.directory / "cold-copy").rename(self.cluster.directory / "data")
            self.cluster.recorder.write_row("cold_restore", start_s=start_s, tick=tick,
                                            backup_tick=self.find_last_stored_tick())
            self.run_recovery("--accept-data-loss")

    def look_up_timelines(self, account_ids: Iterable[int]) -> None:
        for account_id in account_ids:
            start_s = time.monotonic()
            result = self.cluster.run_command("timeline", "--account", account_id, "--json")
            if result.returncode == 0:
                self.cluster.recorder.write_row("timeline", account_id=account_id, start_s=start_s,
                                                reply=json.loads(result.stdout))

    def look_up_timelines_after_a_crash(self, account_ids: Iterable[int]) -> None:
        name = self.random.choice(self.cluster.voters)
        with self.injector.record_fault("kill", [name]):
            self.cluster.stop_node(name, signal.SIGKILL)
            self.look_up_timelines(account_ids)
            self.cluster.start_node(name)

    def monitor_logic_node(self, name: str, stop_event: threading.Event) -> None:
        while not stop_event.wait(0.25):
            if status := self.cluster.get_status(name):
                self.cluster.recorder.write_row("replica", node=name, role=status["role"], is_ready=status["is_ready"],
                                                **status["statistics"], **status["replica"])

    def monitor_edge(self, name: str, stop_event: threading.Event) -> None:
        while not stop_event.wait(0.25):
            if status := self.cluster.get_status(name):
                self.cluster.recorder.write_row("edge", node=name, max_sessions=self.cluster.get_max_sessions(name),
                                                instance_count=status["statistics"]["instance_count"])
