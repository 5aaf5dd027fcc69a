"""What the packages declare, against what they use."""

import os
import re
import shlex
import signal
import subprocess
import unittest
from pathlib import Path

from cluster_fixture import PROGRAM, TIMEOUT_S

ROOT = Path(__file__).resolve().parents[2]


class PackagingTest(unittest.TestCase):
    def test_the_packages_accept_only_the_tested_release_of_libraft(self) -> None:
        settings = (Path(PROGRAM).parents[1] / "CPackConfig.cmake").read_text()
        for package in ("PROGRAM", "SERVER"):
            [dependencies] = re.findall(f'CPACK_DEBIAN_{package}_PACKAGE_DEPENDS "(.*)"', settings)
            bounds = re.findall(r"libraft0 \((\S+) (\S+)\)", dependencies)
            accepted = [version for version in ("0.15.0-1", "0.22.1-1~bpo12+1", "0.22.1+ds-2", "0.22.2-1", "0.23.0-1")
                        if all(subprocess.run(["dpkg", "--compare-versions", version, *bound]).returncode == 0
                               for bound in bounds)]
            self.assertEqual(accepted, ["0.22.1-1~bpo12+1", "0.22.1+ds-2"])

    def test_the_reload_command_needs_only_the_shell(self) -> None:
        [line] = re.findall("^ExecReload=(.*)", "".join(path.read_text() for path in ROOT.glob("packaging/*.*")), re.M)
        command = shlex.split(line.replace("$$", "$"))
        self.assertEqual(command[0], "/bin/sh")
        with subprocess.Popen(["sleep", str(TIMEOUT_S)]) as process:
            subprocess.run(command, env={"MAINPID": str(process.pid), "PATH": os.devnull}, check=True)
        self.assertEqual(process.returncode, -signal.SIGHUP)

    def test_a_numbered_systemd_drop_in_overrides_the_packaged_one(self) -> None:
        """systemd applies drop-ins in the order of their names."""
        [rule] = re.findall(r"install\(FILES [^)]*\.service\.d[^)]*\)", (ROOT / "cmake/install.cmake").read_text())
        self.assertLess(re.findall(r"[\w-]+\.conf", rule)[-1], "01-local.conf")

    def test_every_library_whose_header_is_included_is_a_listed_package(self) -> None:
        sources = [path for name in ("src", "lab", "games", "program") for path in (ROOT / name).rglob("*.[ch]*")]
        headers = {Path("/usr/include", name) for path in sources
                   for name in re.findall(r"^#include <(.+\.h\w*)>", path.read_text(), re.M)}
        owners = subprocess.check_output(["dpkg", "--search", *filter(Path.exists, headers)], text=True)
        lists = "".join((ROOT / "scripts" / name).read_text() for name in ("packages.txt", "common.sh"))
        listed = re.findall(r"[\w+.-]+", lists)
        unlisted = {line.split(":")[0] for line in owners.splitlines()} - set(listed)
        self.assertEqual(unlisted - {"libc6-dev", "linux-libc-dev"}, set())  # The compiler depends on these.


if __name__ == "__main__":
    unittest.main()
