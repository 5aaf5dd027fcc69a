"""Expected failures of the operator's procedures, for rows of docs/known-issues.md."""

import json
import unittest

from known_issue import expect_known_failure
from process_fixture import ProcessFixture


class KnownIssuesTest(ProcessFixture):
    def test_known_issue_timeline_names_the_members_that_it_has_not_asked(self) -> None:
        self.site_ids = []
        self.start_cluster([1, 77])
        self.write_config([1])
        notes = json.loads(self.run_command("timeline", "--session", 1, "--json"))["notes"]
        with expect_known_failure():
            self.assertRegex(" ".join(notes), r"node 77\b")


if __name__ == "__main__":
    unittest.main()
