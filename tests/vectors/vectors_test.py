"""Checks this build against the vectors of every release, which releases/VERSION.jsonl holds.

Never edit the file of a released version, except to rename a field or to mark a removed one as ["reserved"].
"""

import json
import subprocess
import sys
import unittest
from pathlib import Path
from typing import Any

from declared_names import parse_declared_names, read_declared_names
from wire_decoder import decode_message

RELEASES_DIRECTORY = Path(__file__).resolve().parent / "releases"
Vector = dict[str, Any]


def run_program(*arguments: object, input_text: str = "") -> list[str]:
    return subprocess.check_output([PROGRAM, *map(str, arguments)], input=input_text, text=True).splitlines()


def format_current_release() -> str:
    lines = run_program() + [json.dumps({"name": name, "members": members}, separators=(",", ":"))
                             for name, members in sorted(read_declared_names().items())]
    return "".join(f"{line}\n" for line in lines)


def read_records(key: str) -> list[Vector]:
    """Returns the records of all releases that have key."""
    lines = [line for path in sorted(RELEASES_DIRECTORY.glob("*.jsonl")) for line in path.read_text().splitlines()]
    return [record for record in map(json.loads, lines) if key in record]


def list_incompatible_names(vectors: list[Vector]) -> list[str]:
    """Sends each vector through this build's decoder and encoder, and then through a decoder of its own release."""
    input_text = "".join(f"{vector['name'].split('/')[0]} {vector['bytes']}\n" for vector in vectors)
    names = []
    for vector, digits in zip(vectors, run_program("reencode", input_text=input_text), strict=True):
        try:
            value = decode_message(bytes.fromhex(digits), vector["encoding"], vector["value"])
        except ValueError:
            value = None
        if value != vector["value"]:
            names.append(vector["name"])
    return names


def list_reordered_names(records: list[Vector], names: dict[str, list[str]]) -> list[str]:
    return [record["name"] for record in records
            if names.get(record["name"], [])[:len(record["members"])] != record["members"]]


class VectorsTest(unittest.TestCase):
    def test_current_release_has_a_vector_for_every_message(self) -> None:
        self.assertTrue(CURRENT_PATH.exists() and CURRENT_PATH.read_text() == format_current_release(),
                        "a message has changed. Raise the program's version if it is released, and then run: "
                        f"python3 -B {__file__} {PROGRAM} {CURRENT_PATH.stem} --write")

    def test_independent_decoder_reads_every_vector(self) -> None:
        vectors = read_records("bytes")
        self.assertGreater(len(vectors), 50)
        for vector in vectors:
            self.assertEqual(decode_message(bytes.fromhex(vector["bytes"]), vector["encoding"], vector["value"]),
                             vector["value"], vector["name"])

    def test_every_release_and_this_build_read_each_other(self) -> None:
        self.assertEqual(list_incompatible_names(read_records("bytes")), [])

    def test_members_are_only_appended(self) -> None:
        self.assertEqual(list_reordered_names(read_records("members"), read_declared_names()), [])

    def test_released_formats_get_no_further_field_or_command(self) -> None:
        vectors = read_records("format_version")
        for version in {vector["format_version"] for vector in vectors}:
            self.assertEqual({line for line in run_program(version) if "format_version" in json.loads(line)},
                             {json.dumps(vector, separators=(",", ":")) for vector in vectors
                              if vector["format_version"] == version},
                             "declare the next format version for it, with Since() or format_version")

    def test_incompatible_changes_are_detected(self) -> None:
        def make_hello(digits: str, *fields: list[Any]) -> Vector:
            return {"name": "Hello", "encoding": "tagged", "bytes": "08000000" + digits,
                    "value": ["struct", 1, ["u32", 8], *fields]}

        self.assertEqual(list_incompatible_names([make_hello("1008", ["u16", 8])]), [])
        for change, vector in {"narrowed": make_hello("10808004", ["u32", 65536]),
                               "retyped": make_hello("120161", ["bytes", "61"]),
                               "removed": make_hello("7801", *[["reserved"]] * 13, ["u8", 1])}.items():
            self.assertEqual(list_incompatible_names([vector]), ["Hello"], change)

        records = [{"name": name, "members": ["a", "b"]} for name in ("Appended", "Swapped", "Inserted")]
        header = ("enum class Appended : std::uint8_t { a, b, c };\n"
                  "struct Swapped {\n  visit(Compact(self.b), self.a);\n};\n"
                  "using Inserted = std::variant<a, c, b>;\n")
        self.assertEqual(list_reordered_names(records, parse_declared_names(header)), ["Swapped", "Inserted"])


if __name__ == "__main__":
    PROGRAM = sys.argv.pop(1)
    CURRENT_PATH = RELEASES_DIRECTORY / f"{sys.argv.pop(1)}.jsonl"
    if sys.argv[1:] == ["--write"]:
        CURRENT_PATH.write_text(format_current_release())
    else:
        unittest.main()
