"""Injects random, overlapping faults, within the bounds of docs/storage.md and docs/failures.md."""

import os
import random
import shutil
import signal
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

from audited_cluster import BACKEND_HOST, CLIENT_HOST, AuditedCluster, read_process_file

LOGIC_FAULTS = ("kill", "kill", "restart", "pause", "pause", "isolate", "partition", "one_way", "packet_loss",
                "old_disk", "empty_disk")
EDGE_FAULTS = ("kill", "kill", "restart", "pause", "isolate", "partition", "one_way", "packet_loss", "engine_kill",
               "engine_pause")
DURATIONS_S = (0.05, 0.15, 0.3, 0.6, 1.2, 2.5, 4, 7)


class FaultInjector:
    def __init__(self, cluster: AuditedCluster) -> None:
        self.cluster = cluster
        self.faulty_nodes: set[str] = set()
        self.condition = threading.Condition()
        self.is_exclusive = False
        voter_count = len(cluster.voters)
        # Each kind of node, and how many of them may fail at once.
        self.fault_limits = [(cluster.voters, max(1, voter_count - (voter_count + 3) // 2)), (cluster.learners, 1),
                             (cluster.edges, max(1, len(cluster.edges) // 3))]

    def can_fail(self, name: str) -> bool:
        peers, count_max = next(limit for limit in self.fault_limits if name in limit[0])
        return not self.is_exclusive and name not in self.faulty_nodes and len(self.faulty_nodes & {*peers}) < count_max

    @contextmanager
    def record_fault(self, kind: str, names: Sequence[str]) -> Iterator[None]:
        """The fault lasts until its nodes are ready."""
        self.cluster.recorder.write_row("fault_start", kind=kind, nodes=names)
        start_s = time.monotonic()
        yield
        repair_s = time.monotonic()
        self.cluster.wait_until_ready(names)
        self.cluster.recorder.write_row("fault", kind=kind, nodes=names, start_s=start_s, repair_s=repair_s)

    @contextmanager
    def reserve_node(self, name: str) -> Iterator[None]:
        with self.condition:
            self.condition.wait_for(lambda: self.can_fail(name))
            self.faulty_nodes.add(name)
        yield
        with self.condition:
            self.faulty_nodes.remove(name)
            self.condition.notify_all()

    @contextmanager
    def exclude_faults(self) -> Iterator[None]:
        with self.condition:
            self.is_exclusive = True
            self.condition.wait_for(lambda: not self.faulty_nodes)
        yield
        with self.condition:
            self.is_exclusive = False
            self.condition.notify_all()

    def save_disk(self, name: str) -> None:
        """Copies the directory of a paused process, which is what a disk image holds."""
        directory, process = self.cluster.directory, self.cluster.processes[name]
        shutil.rmtree(directory / f"images/{name}", ignore_errors=True)
        process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, process.pid, os.WSTOPPED)
        shutil.copytree(directory / f"data/{name}", directory / f"images/{name}",
                        ignore=shutil.ignore_patterns(".*", "replaced-by-*", "timeline"))
        process.send_signal(signal.SIGCONT)

    def replace_disk(self, name: str, is_empty: bool) -> None:
        """An old disk keeps the inode of the identity file, so the node cannot tell that it is a copy."""
        data_directory = self.cluster.directory / f"data/{name}"
        if is_empty:
            shutil.rmtree(data_directory)
            data_directory.mkdir()
            shutil.rmtree(self.cluster.directory / f"images/{name}", ignore_errors=True)
            return
        for path in data_directory.iterdir():
            if path.is_file() and path.name != "node-identity":
                path.unlink()
        shutil.copytree(self.cluster.directory / f"images/{name}", data_directory, dirs_exist_ok=True)

    def list_paths(self, kind: str, name: str, generator: random.Random) -> list[tuple[str, str]]:
        cluster = self.cluster
        peers = [peer for peer in (*cluster.logic_nodes, *cluster.edges, CLIENT_HOST, BACKEND_HOST) if peer != name]
        if kind == "partition":
            nodes = [peer for peer in cluster.logic_nodes if peer != name]
            peers = generator.choice([nodes, generator.sample(nodes, generator.randint(1, len(nodes)))])
        outgoing, incoming = [(name, peer) for peer in peers], [(peer, name) for peer in peers]
        return generator.choice([outgoing, incoming]) if kind == "one_way" else outgoing + incoming

    def kill_edge(self, name: str) -> None:
        engine_ids = self.cluster.list_engine_ids(name)
        self.cluster.stop_node(name, signal.SIGKILL)
        if engine_ids:
            threading.Timer(5, self.count_surviving_engines, (name, engine_ids)).start()

    def count_surviving_engines(self, name: str, engine_ids: list[int]) -> None:
        """A zombie has no command line."""
        count = sum("audit_engine" in read_process_file(Path(f"/proc/{id}/cmdline")) for id in engine_ids)
        self.cluster.recorder.write_row("engine_cleanup", node=name, surviving_count=count)

    def inject_fault(self, kind: str, name: str, generator: random.Random) -> None:
        cluster, duration_s = self.cluster, generator.choice(DURATIONS_S) * generator.uniform(0.8, 1.25)
        if kind == "old_disk" and not (cluster.directory / f"images/{name}").exists():
            kind = "save_disk"
        with self.record_fault(kind, [name]):
            if kind in ("kill", "restart", "old_disk", "empty_disk"):
                if kind == "kill" and name in cluster.edges:
                    self.kill_edge(name)
                else:
                    cluster.stop_node(name, signal.SIGTERM if kind == "restart" else signal.SIGKILL)
                if kind.endswith("_disk"):
                    self.replace_disk(name, kind == "empty_disk")
                time.sleep(duration_s)
                cluster.start_node(name)
            elif kind == "save_disk":
                self.save_disk(name)
            elif kind == "pause":
                cluster.processes[name].send_signal(signal.SIGSTOP)
                time.sleep(duration_s)
                cluster.processes[name].send_signal(signal.SIGCONT)
            elif kind.startswith("engine_"):
                for engine_id in cluster.list_engine_ids(name):
                    with suppress(ProcessLookupError):
                        if generator.random() < 0.2:
                            os.kill(engine_id, signal.SIGKILL if kind == "engine_kill" else signal.SIGSTOP)
            else:
                loss_percent = generator.choice([2, 10, 30]) if kind == "packet_loss" else 100
                with cluster.network.drop_packets(self.list_paths(kind, name, generator), loss_percent):
                    time.sleep(duration_s)

    def select_voter(self, generator: random.Random) -> str:
        """Prefers the leader."""
        leaders = [name for name in self.cluster.voters
                   if name not in self.faulty_nodes and self.cluster.get_status(name).get("role") == "leader"]
        return generator.choice(leaders if leaders and generator.random() < 0.6 else self.cluster.voters)

    def select_learner(self, generator: random.Random) -> str:
        return generator.choice(self.cluster.learners)

    def select_edge(self, generator: random.Random) -> str:
        """Prefers the source or the destination of a running handover."""
        key = generator.choice(["outgoing_overlap_count", "incoming_overlap_count"])
        edges = [name for name in self.cluster.edges
                 if name not in self.faulty_nodes and self.cluster.get_status(name).get("statistics", {}).get(key)]
        return generator.choice(edges or self.cluster.edges)

    def inject_faults(self, kinds: Sequence[str], select_node: Callable[[random.Random], str], seed: str,
                      interval_s: float, stop_event: threading.Event) -> None:
        generator = random.Random(seed)
        while not stop_event.wait(generator.uniform(0, 2 * interval_s)):
            kind = generator.choice(kinds)
            name = generator.choice(self.cluster.edges[::3]) if kind.startswith("engine_") else select_node(generator)
            with self.reserve_node(name):
                self.inject_fault(kind, name, generator)
