"""The log of a node that exits with an error."""

import unittest

from known_issue import expect_known_failure
from process_fixture import ProcessFixture


class FatalErrorTest(ProcessFixture):
    def test_known_issue_a_fatal_error_is_logged_as_json(self) -> None:
        self.start_cluster([1])
        # The running node holds the address and the data directory.
        lines = self.run_command("logic", "--id", 1, expected_statuses=(1, 2)).splitlines()
        self.assertTrue(lines)
        with expect_known_failure():
            self.assertEqual([line for line in lines if not line.startswith("{")], [])


if __name__ == "__main__":
    unittest.main()
