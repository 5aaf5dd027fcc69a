#!/usr/bin/env python3
"""Runs clang-tidy on every source of a compilation database, with several sources per translation unit.

Most of clang-tidy's time goes to the headers, which the sources of one target share. Those sources are concatenated,
not included, since some checks examine only the main file. A concatenation with a diagnostic is split until it passes
or is a single source, so every reported diagnostic is one that clang-tidy gives for that source alone.
"""

import argparse
import json
import os
import re
import shlex
import shutil
import subprocess
import sys
import tempfile
from collections import defaultdict
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait
from dataclasses import dataclass
from pathlib import Path

CONFIG_PATH = Path(__file__).resolve().parent.parent / ".clang-tidy"
# The database has warning options that only GCC knows, and Clang reports a deprecation inside libstdc++ 12's
# std::stable_sort. The build still fails on a deprecation in this project's code.
EXTRA_FLAGS = ("-Wno-unknown-warning-option", "-Wno-deprecated-declarations", "-ferror-limit=0")
# Path-sensitive and data-flow checks. They are off because they multiply the CPU time; run them with --analyzer before
# a release. See journal/test-time.md. EnumCastOutOfRange reports the control bytes inside Abseil's hash tables, where
# no NOLINT can be placed.
SLOW_CHECKS = "clang-analyzer-*,-clang-analyzer-optin.core.EnumCastOutOfRange,performance-unnecessary-value-param"
# The first line of a declaration at namespace scope, which clang-format does not indent.
DECLARATION_PATTERN = re.compile(r"^(?!TEST|INSTANTIATE|template|namespace|static_assert)[\w\[][^=({\n]*?[ &*](\w+)"
                                 r"(?: final)?(?: ?[=({]| : )", re.MULTILINE)
TYPE_PATTERN = re.compile(r"^(?:class|struct|enum class|using) (\w+)", re.MULTILINE)


@dataclass(frozen=True)
class Source:
    path: Path
    flags: tuple[str, ...]
    text: str

    def find_private_names(self) -> set[str]:
        """Approximates the names in the anonymous namespaces. A missed name only costs a split."""
        blocks = re.findall(r"^namespace \{$.*?^\}  // namespace$", self.text, re.MULTILINE | re.DOTALL)
        return set(DECLARATION_PATTERN.findall("\n".join(blocks)))

    def needs_own_unit(self) -> bool:
        """A macro could change the other sources, and their code could hide an unused using-declaration or alias."""
        imports = re.findall(r"^ *(using [\w:]+::(?=\w+;)|namespace (?=\w+ =))(\w+)", self.text, re.MULTILINE)
        return (self.path.suffix != ".cpp" or re.search(r"^#define", self.text, re.MULTILINE) is not None
                or any(not re.search(rf"(?<!::)\b{name}\b", self.text.replace(prefix + name, ""))
                       for prefix, name in imports))


Unit = list[Source]


def load_sources(build_directory: Path, path_patterns: list[str]) -> list[Source]:
    sources = {}
    for entry in json.loads((build_directory / "compile_commands.json").read_text()):
        if re.search("|".join(path_patterns), entry["file"]):
            arguments = shlex.split(entry["command"])
            path = Path(entry["file"])
            sources[path] = Source(path, tuple(arguments[1:arguments.index("-o")]), path.read_text())
    return list(sources.values())


def group_sources(sources: list[Source]) -> list[Unit]:
    """The sources of a unit have equal flags and no private name in common, also with a type in a header."""
    header_paths = {path for source in sources for path in source.path.parent.glob("*.h")}
    public_types = {name for path in header_paths for name in TYPE_PATTERN.findall(path.read_text())}
    units: list[Unit] = []
    groups_by_flags: dict[tuple[str, ...], list[tuple[Unit, set[str]]]] = defaultdict(list)
    for source in sources:
        names = source.find_private_names()
        if source.needs_own_unit() or not names.isdisjoint(public_types):
            units.append([source])
            continue
        for unit, unit_names in groups_by_flags[source.flags]:
            if names.isdisjoint(unit_names):
                unit.append(source)
                unit_names.update(names)
                break
        else:
            units.append([source])
            groups_by_flags[source.flags].append((units[-1], names))
    return units


def run_clang_tidy(path: Path, flags: tuple[str, ...], options: list[str]) -> subprocess.CompletedProcess[str]:
    command = ["clang-tidy-19", "--quiet", *options, str(path), "--", *flags]
    return subprocess.run([*command, *EXTRA_FLAGS], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def lint_unit(unit: Unit, options: list[str]) -> tuple[bool, list[Unit]]:
    """Returns whether a diagnostic was printed, and the smaller units that remain to be linted."""
    if len(unit) == 1:
        result = run_clang_tidy(unit[0].path, unit[0].flags, options)
        if result.returncode != 0:
            print(f"{unit[0].path}:\n{result.stdout}", flush=True)
        return result.returncode != 0, []

    with tempfile.TemporaryDirectory() as directory:
        # With --config-file instead, readability-identifier-naming would examine the system headers too.
        shutil.copy(CONFIG_PATH, directory)
        path = Path(directory) / "unit.cpp"
        path.write_text("".join(source.text + "\n" for source in unit))
        include_flags = dict.fromkeys(f"-iquote{source.path.parent}" for source in unit)
        # A local name may equal another source's constant. The build checks each source for shadowing.
        result = run_clang_tidy(path, (*unit[0].flags, *include_flags, "-Wno-shadow"), options)
    if result.returncode == 0:
        return False, []
    first_errors = re.findall(r"error: (.*)", result.stdout)[:1]
    print(f"Splitting the {len(unit)} sources from {unit[0].path}: {''.join(first_errors)}", flush=True)
    source_by_line = [source for source in unit for _ in range(source.text.count("\n") + 1)]
    lines = re.findall(rf"^{re.escape(str(path))}:(\d+):\d+: error:", result.stdout, re.MULTILINE)
    failed_sources = {source_by_line[int(line) - 1] for line in lines}
    if not failed_sources:
        return False, [unit[:len(unit) // 2], unit[len(unit) // 2:]]
    other_sources = [source for source in unit if source not in failed_sources]
    return False, [part for part in (other_sources, *([source] for source in failed_sources)) if part]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=Path)
    parser.add_argument("path_patterns", nargs="*", help="lint only the paths that match one of these expressions")
    parser.add_argument("--analyzer", action="store_true", help="also run the slow checks, one source per unit")
    arguments = parser.parse_intermixed_args()
    sources = load_sources(arguments.build_directory, arguments.path_patterns)
    if not sources:
        parser.error(f"no source matches path_patterns={arguments.path_patterns}")
    options = [f"--checks={SLOW_CHECKS}"] if arguments.analyzer else []
    units = [[source] for source in sources] if arguments.analyzer else group_sources(sources)

    failure_count = run_count = 0
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        futures = {executor.submit(lint_unit, unit, options) for unit in sorted(units, key=len, reverse=True)}
        while futures:
            finished_futures, futures = wait(futures, return_when=FIRST_COMPLETED)
            for future in finished_futures:
                has_failed, remaining_units = future.result()
                failure_count += has_failed
                run_count += 1
                futures.update(executor.submit(lint_unit, unit, options) for unit in remaining_units)
    print(f"{len(sources)} sources in {len(units)} units, {run_count} runs, {failure_count} sources with diagnostics")
    return 1 if failure_count > 0 else 0


if __name__ == "__main__":
    sys.exit(main())
