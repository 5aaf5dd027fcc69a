"""Gives each host a network namespace. The caller's own namespace routes between them, and reaches all of them."""

import itertools
import os
import signal
import subprocess
import sys
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path

UNSHARE_COMMAND = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc",
                   *([] if os.geteuid() == 0 else ["--map-root-user"])]
SKIP_EXIT_STATUS = 77


def exit_without_namespaces() -> None:
    """Makes ctest skip a test where the system forbids them."""
    if subprocess.run([*UNSHARE_COMMAND, "true"]).returncode != 0:
        sys.exit(SKIP_EXIT_STATUS)


def enter_namespaces() -> None:
    """Restarts the program as the first process of private namespaces, so no process or rule outlives it."""
    if os.getpid() != 1:
        os.execvp("unshare", [*UNSHARE_COMMAND, sys.executable, "-B", *sys.argv])
    # The first process ignores a signal without a handler.
    signal.signal(signal.SIGTERM, lambda *_: os._exit(2))
    os.environ["PATH"] += ":/usr/sbin"
    run_tool("mount -t tmpfs tmpfs /run")
    run_tool("ip link set lo up")
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")


def run_tool(command: str) -> None:
    subprocess.run(command.split(), check=True)


class Network:
    def __init__(self, host_names: Iterable[str]) -> None:
        self.addresses: dict[str, str] = {}
        self.table_ids = itertools.count()
        for index, name in enumerate(host_names):
            self.addresses[name] = f"10.77.{index}.2"
            for arguments in (f"netns add {name}", f"link add v{index} type veth peer name eth0 netns {name}",
                              f"address add 10.77.{index}.1/24 dev v{index}", f"link set v{index} up",
                              f"-n {name} address add 10.77.{index}.2/24 dev eth0", f"-n {name} link set eth0 up",
                              f"-n {name} link set lo up", f"-n {name} route add default via 10.77.{index}.1"):
                run_tool(f"ip {arguments}")

    def get_command_prefix(self, host_name: str) -> list[str]:
        return ["nsenter", f"--net=/run/netns/{host_name}"]

    @contextmanager
    def drop_packets(self, paths: Iterable[tuple[str, str]], loss_percent: int) -> Iterator[None]:
        """Each path is a sending and a receiving host."""
        table = f"ip fault{next(self.table_ids)}"
        pairs = ", ".join(f"{self.addresses[sender]} . {self.addresses[receiver]}" for sender, receiver in paths)
        subprocess.run(["nft", "--file", "-"], check=True, text=True, input=f"""table {table} {{
            chain loss {{
                type filter hook forward priority 0;
                ip saddr . ip daddr {{ {pairs} }} numgen random mod 100 <= {loss_percent - 1} drop
            }}
        }}""")
        yield
        run_tool(f"nft delete table {table}")
