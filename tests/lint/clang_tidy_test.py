"""scripts/clang_tidy.py reports for concatenated sources what clang-tidy reports for each alone."""

import json
import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path

SCRIPT_PATH = Path(__file__).resolve().parents[2] / "scripts/clang_tidy.py"
CLEAN_FILES = {
    "src/shared.h": "#pragma once\nnamespace library { int get_count(); }\n",
    "src/first.cpp": '#include "shared.h"\nusing library::get_count;\nint get_first() { return get_count(); }\n',
    "src/second.cpp": '#include "shared.h"\nint get_second() { return library::get_count(); }\n',
    "tests/third_test.cpp": "int get_third() { return 3; }\n",
}


class ClangTidyTest(unittest.TestCase):
    def run_lint(self, appended_lines: dict[str, str], expected_status: int) -> str:
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        shutil.copy(SCRIPT_PATH.parent.parent / ".clang-tidy", directory)
        for name, text in CLEAN_FILES.items():
            (directory / name).parent.mkdir(exist_ok=True)
            (directory / name).write_text(text + appended_lines.get(name, ""))
        entries = [{"file": str(path), "command": f"c++ -std=c++20 -Wall -o object -c {path}"}
                   for path in sorted(directory.glob("*/*.cpp"))]
        (directory / "compile_commands.json").write_text(json.dumps(entries))
        result = subprocess.run([SCRIPT_PATH, directory], stdout=subprocess.PIPE, text=True)
        self.assertEqual(result.returncode, expected_status, result.stdout)
        return result.stdout

    def test_clean_sources_take_one_run(self) -> None:
        self.assertIn("3 sources in 1 units, 1 runs", self.run_lint({}, 0))

    def test_a_violation_fails_in_a_source_a_header_and_a_test(self) -> None:
        for name, text in CLEAN_FILES.items():
            output = self.run_lint({name: "int BadName();\n"}, 1)
            self.assertIn(f"{name}:{len(text.splitlines()) + 1}:5: error: invalid case style", output)

    def test_main_file_checks_apply_to_every_source(self) -> None:
        for line, check in (("using library::get_count;", "misc-unused-using-decls"),
                            ("namespace alias = library;", "misc-unused-alias-decls"),
                            ("static const int limit = 1;", "clang-diagnostic-unused-const-variable")):
            self.assertIn(check, self.run_lint({"src/second.cpp": line}, 1))

    def test_a_name_collision_is_no_violation_and_hides_none(self) -> None:
        collision = dict.fromkeys(("src/first.cpp", "src/second.cpp"), "struct Local {};\n")
        self.run_lint(collision, 0)
        self.assertIn("BadName", self.run_lint({**collision, "tests/third_test.cpp": "int BadName();\n"}, 1))


if __name__ == "__main__":
    unittest.main()
