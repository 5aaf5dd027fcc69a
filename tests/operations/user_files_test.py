"""Commands replace a user's file only with --force."""

import unittest

from cluster_fixture import ClusterFixture


class UserFilesTest(ClusterFixture):
    def test_generate_replaces_only_its_unedited_files(self) -> None:
        output_directory = self.directory / "city"
        command = ("scenario", "generate", "rush-hour", "--players", 10, "--duration", 10, "--output", output_directory)
        self.run_program(*command, "--seed", 1)
        self.run_program(*command, "--seed", 2)
        self.assertIn("seed = 2", (output_directory / "scenario.toml").read_text())
        (output_directory / ".twinrender-generated").unlink()
        self.run_program(*command, "--seed", 3, expected_statuses=(2,))
        self.run_program(*command, "--seed", 2)

        for name in ("scenario.toml", "sites.csv", "taps.csv", "waypoints.csv"):
            with (output_directory / name).open("a") as file:
                file.write("# edited\n")
            contents = {path: path.read_bytes() for path in output_directory.iterdir()}
            self.assertIn(f"{name}: the file was edited", self.run_program(*command, expected_statuses=(2,)))
            self.assertEqual({path: path.read_bytes() for path in output_directory.iterdir()}, contents)
            self.run_program(*command, "--force")
            self.assertNotIn("# edited", (output_directory / name).read_text())

    def test_up_keeps_a_table_in_its_scenario_directory(self) -> None:
        path = self.directory / "scenario/sites.csv"
        path.parent.mkdir()
        path.write_text("notes")
        self.addCleanup(self.run_program, "cluster", "down", self.directory, expected_statuses=(0, 2))
        self.assertIn("sites.csv", self.run_program("cluster", "up", self.directory, expected_statuses=(2,)))
        self.assertEqual(path.read_text(), "notes")

    def test_determinism_replaces_only_equal_checksums(self) -> None:
        path = self.directory / "checksums.txt"
        command = ("determinism", "--duration", 1, "--output", path)
        path.write_text("notes")
        self.assertIn("--force", self.run_program(*command, expected_statuses=(2,)))
        self.assertEqual(path.read_text(), "notes")
        self.run_program(*command, "--force")
        self.run_program(*command)
        checksums = path.read_text()
        self.run_program(*command, "--seed", 2, expected_statuses=(2,))
        self.assertEqual(path.read_text(), checksums)


if __name__ == "__main__":
    unittest.main()
