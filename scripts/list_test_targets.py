#!/usr/bin/env python3
"""Prints the build targets that the tests matching a regular expression need, without building a test program."""

import argparse
import json
import re
import subprocess
from pathlib import Path

TESTS_DIRECTORY = Path(__file__).resolve().parent.parent / "tests"
INSTALLED_TARGETS = ("twinrender", "twinrender_client_shared", "twinrender_engine_shared", "twinrender_server_shared")
PARAMETER_COUNT_MAX = 100


def list_googletest_names(directory: Path) -> list[str]:
    """Returns the names that ctest gives the GoogleTest cases in directory, with every plausible parameter name."""
    text = "".join(path.read_text() for path in directory.glob("*.cpp"))
    instantiations = re.findall(r"^INSTANTIATE_TEST_SUITE_P\(\s*(\w*),\s*(\w+)", text, re.MULTILINE)
    parameter_names = {*map(str, range(PARAMETER_COUNT_MAX)), *re.findall(r'"(\w+)"', text)}
    names = []
    for suite, case in re.findall(r"^TEST(?:_[FP])?\(\s*(\w+),\s*(\w+)", text, re.MULTILINE):
        prefixes = [f"{prefix}/" if prefix else "" for prefix, name in instantiations if name == suite]
        names += [f"{prefix}{suite}.{case}/{parameter}" for prefix in prefixes for parameter in parameter_names]
        names.append(f"{suite}.{case}")
    return [f"{directory.name}.{name}" for name in names]


def list_script_targets(build_directory: Path, pattern: re.Pattern[str]) -> set[str]:
    """Covers the tests that add_test() registers. Each name starts with the name of its directory."""
    listing = json.loads(subprocess.check_output(["ctest", "--test-dir", build_directory, "--show-only=json-v1"]))
    targets = set()
    for test in listing["tests"]:
        definition = json.dumps(test)
        if "." in test["name"] and pattern.search(test["name"]) and "--gtest_filter" not in definition:
            targets.add(f"tests/{test['name'].split('.')[0]}/all")
            if '/bin/twinrender"' in definition:
                targets.add("twinrender")
            if str(build_directory.resolve()) in test.get("command", []):
                targets.update(INSTALLED_TARGETS)
    return targets


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=Path)
    parser.add_argument("tests_regex")
    arguments = parser.parse_args()
    try:
        pattern = re.compile(arguments.tests_regex)
    except re.error as error:
        parser.error(f"tests_regex={arguments.tests_regex!r} is invalid: {error}")
    targets = {f"tests/{directory.name}/all" for directory in TESTS_DIRECTORY.iterdir()
               if any(map(pattern.search, list_googletest_names(directory)))}
    targets |= list_script_targets(arguments.build_directory, pattern)
    # Only a built program knows the names of typed tests and of parameters that other directories name.
    print("\n".join(sorted(targets)) or "all")


if __name__ == "__main__":
    main()
