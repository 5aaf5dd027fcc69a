"""Records what clients and a backend send and get while nodes fail under load, and checks it against the promises.

Exits with 1 on a violation, and with 2 if the run failed. `promise_checker.py OUTPUT_DIRECTORY` repeats the verdict.
"""

import argparse
import random
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from audited_cluster import BACKEND_HOST, CLIENT_HOST, TIMEOUT_S, AuditedCluster
from fault_injector import EDGE_FAULTS, LOGIC_FAULTS, FaultInjector
from network import enter_namespaces
from procedures import Operator
from promise_checker import print_verdict
from recording import Recorder, start_threads

PLAYERS_PER_PROCESS = 6
DEFAULT_STEPS = ("backup restore upgrade backup downgrade upgrade content_2 backup format rules restore content_1 "
                 "crash_tier restore undo_restore replace_voter rotate_keys recover backup restore cold_copy wait "
                 "cold_restore").split()
SOURCE_DIRECTORY = Path(__file__).parent


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("output_directory", type=Path, help="a new directory")
    parser.add_argument("--programs", type=Path, required=True, help="the directory of the target audit_programs")
    parser.add_argument("--library", type=Path, required=True, help="libtwinrender_client.so")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--voters", type=int, default=6, choices=(4, 5, 6))
    parser.add_argument("--learners", type=int, default=2, choices=range(1, 4))
    parser.add_argument("--sites", type=int, default=6)
    parser.add_argument("--players", type=int, default=18, help="whose handles are recorded")
    parser.add_argument("--background-players", type=int, default=100, help="of the load generator")
    parser.add_argument("--commands-per-s", type=int, default=600)
    parser.add_argument("--snapshot-interval", type=int, default=450, help="in log entries")
    parser.add_argument("--fault-interval-s", type=float, default=2, help="of each of five injectors; 0 for no faults")
    parser.add_argument("--step-interval-s", type=float, default=4, help="between the operator's steps")
    parser.add_argument("--steps", nargs="*", default=DEFAULT_STEPS, choices=sorted(set(DEFAULT_STEPS)))
    arguments = parser.parse_args()
    if arguments.output_directory.exists():
        parser.error(f"{arguments.output_directory} exists")
    return arguments


def create_cluster(arguments: argparse.Namespace) -> AuditedCluster:
    directory = arguments.output_directory.resolve()
    for name in ("record", "logs"):
        (directory / name).mkdir(parents=True)
    subprocess.run([arguments.programs / "audit_node", *map(str, [
        "scenario", "generate", "rush-hour", "--players", arguments.background_players, "--site-count", arguments.sites,
        "--seed", arguments.seed, "--duration", 900, "--output", directory / "scenario"])],
        check=True, stdout=subprocess.DEVNULL)
    cluster = AuditedCluster(directory, arguments.programs.resolve(), arguments.voters,
                             arguments.snapshot_interval, Recorder(directory, "operator"), arguments.learners)
    for name in cluster.logic_nodes + cluster.edges:
        cluster.start_node(name, *(["--bootstrap"] if name in cluster.voters else []))
    cluster.wait_until_ready(cluster.logic_nodes + cluster.edges)
    return cluster


def start_users(cluster: AuditedCluster, arguments: argparse.Namespace) -> list[subprocess.Popen[bytes]]:
    """Returns the processes of the players and then that of the backend, which is their order of stopping."""
    python = [sys.executable, "-B"]
    account_ids = range(1, arguments.players + 1)
    return [*(cluster.start_process(CLIENT_HOST, "players", [
        *python, SOURCE_DIRECTORY / "player_process.py", cluster.directory, arguments.library, arguments.seed,
        *account_ids[index:index + PLAYERS_PER_PROCESS]]) for index in range(0, len(account_ids), PLAYERS_PER_PROCESS)),
        cluster.start_process(BACKEND_HOST, "backend", [
            *python, SOURCE_DIRECTORY / "backend_process.py", cluster.directory, arguments.seed, arguments.players,
            arguments.commands_per_s])]


def run_steps(operator: Operator, arguments: argparse.Namespace) -> None:
    steps: dict[str, Callable[[], None]] = {
        "backup": operator.create_backup, "restore": operator.restore_backup, "format": operator.activate_format,
        "upgrade": partial(operator.restart_nodes, "audit_next_node"),
        "downgrade": partial(operator.restart_nodes, "audit_node"),
        "content_1": partial(operator.activate_content, 1), "content_2": partial(operator.activate_content, 2),
        "crash_tier": operator.crash_tier, "recover": operator.recover_tier, "cold_copy": operator.create_cold_copy,
        "cold_restore": operator.restore_cold_copy, "wait": lambda: None, "undo_restore": operator.undo_restore,
        "replace_voter": operator.replace_voter, "rotate_keys": operator.rotate_keys, "rules": operator.roll_out_rules}
    for name in arguments.steps:
        time.sleep(arguments.step_interval_s)
        print(name, end=" ", flush=True)
        steps[name]()
        operator.look_up_timelines([operator.random.randint(1, arguments.players)])
    time.sleep(arguments.step_interval_s)
    print()


@contextmanager
def run_injectors(injector: FaultInjector, kinds: Sequence[str], select_node: Callable[[random.Random], str],
                  arguments: argparse.Namespace, indexes: Sequence[int] = (0, 1)) -> Iterator[None]:
    stop_event = threading.Event()
    threads = start_threads(partial(injector.inject_faults, kinds, select_node, f"{arguments.seed}/{index}/{kinds}",
                                    arguments.fault_interval_s, stop_event)
                            for index in indexes if arguments.fault_interval_s)
    yield
    stop_event.set()
    for thread in threads:
        thread.join()


def record_run(arguments: argparse.Namespace) -> None:
    cluster = create_cluster(arguments)
    injector = FaultInjector(cluster)
    operator = Operator(cluster, injector, arguments.seed)
    for name in cluster.logic_nodes:
        injector.save_disk(name)
    load_generator = cluster.start_process(CLIENT_HOST, "loadgen", [
        cluster.program_directory / "audit_node", "loadgen", "--scenario", cluster.directory / "scenario/scenario.toml",
        "--config", cluster.directory / "cluster.toml", "--output", cluster.directory / "load", "--name", "load",
        "--first-session-id", 1_000_000])
    users = start_users(cluster, arguments)
    monitor_stop_event = threading.Event()
    monitors = start_threads([
        *(partial(operator.monitor_logic_node, name, monitor_stop_event) for name in cluster.logic_nodes),
        partial(operator.monitor_edge, cluster.edges[-1], monitor_stop_event)])
    with run_injectors(injector, EDGE_FAULTS, injector.select_edge, arguments):
        with (run_injectors(injector, LOGIC_FAULTS, injector.select_voter, arguments),
              run_injectors(injector, LOGIC_FAULTS, injector.select_learner, arguments, indexes=[2])):
            run_steps(operator, arguments)
        # Timelines are complete only while at most one logic node fails.
        time.sleep(3 * arguments.step_interval_s)
    time.sleep(arguments.step_interval_s)
    operator.look_up_timelines_after_a_crash(range(1, arguments.players + 1))
    for process in users:
        process.communicate(timeout=TIMEOUT_S)
        if process.returncode != 0:
            raise RuntimeError(f"exit_status={process.returncode} of {process.args!r}; see its log")
    if load_generator.poll() is not None:
        raise RuntimeError(f"the load generator has exited with exit_status={load_generator.returncode}")
    load_generator.kill()
    monitor_stop_event.set()
    for thread in monitors:
        thread.join()
    for name in cluster.edges + cluster.logic_nodes:
        cluster.stop_node(name, signal.SIGKILL)


def main() -> int:
    arguments = parse_arguments()
    enter_namespaces()
    start_threads([partial(record_run, arguments)])[0].join()
    return print_verdict(arguments.output_directory)


if __name__ == "__main__":
    sys.exit(main())
