"""cmake/layering.cmake refuses a target of src/ that depends on lab/, and src/client includes only downward."""

import re
import subprocess
import tempfile
import unittest
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
CHECK_PATH = ROOT / "cmake/layering.cmake"
# The directories of src/client, lowest first.
CLIENT_LAYERS = ["pose", "rate", "sites", "decoding", "api", "transport", "cues", "reports", "gate", "playout",
                 "session", "attempts", "requests", "presentation", "client"]


def get_layer_index(path: Path) -> int:
    return CLIENT_LAYERS.index(path.parent.name)


class LayeringTest(unittest.TestCase):
    def configure_project(self, product_command: str) -> subprocess.CompletedProcess[str]:
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (directory / "src").mkdir()
        (directory / "src/CMakeLists.txt").write_text(
            f"add_library(twinrender_edge INTERFACE)\nadd_library(twinrender_world INTERFACE)\n{product_command}\n")
        (directory / "CMakeLists.txt").write_text(
            "cmake_minimum_required(VERSION 3.25)\nproject(layers NONE)\nadd_subdirectory(src)\n"
            f'include("{CHECK_PATH}")\nadd_library(twinrender_runner INTERFACE)\n')
        return subprocess.run(["cmake", "-G", "Ninja", "-S", directory, "-B", directory / "build"],
                              capture_output=True, text=True)

    def test_a_product_library_is_accepted(self) -> None:
        result = self.configure_project("target_link_libraries(twinrender_edge INTERFACE twinrender_world)")
        self.assertEqual(result.returncode, 0, result.stderr)

    def test_a_lab_library_or_include_directory_is_refused(self) -> None:
        for command in ("target_link_libraries(twinrender_edge INTERFACE twinrender_runner)",
                        "target_include_directories(twinrender_edge INTERFACE ${PROJECT_SOURCE_DIR}/lab)"):
            result = self.configure_project(command)
            self.assertNotEqual(result.returncode, 0)
            self.assertIn("of twinrender_edge has", result.stderr)

    def test_no_client_directory_includes_a_higher_one(self) -> None:
        paths = list((ROOT / "src/client").rglob("*.[ch]*"))
        self.assertTrue(paths)
        for path in paths:
            for header in re.findall(r'#include "(client/.*)"', path.read_text()):
                self.assertLessEqual(get_layer_index(Path(header)), get_layer_index(path), f"{path} includes {header}")


if __name__ == "__main__":
    unittest.main()
