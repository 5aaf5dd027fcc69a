"""Expected failures of the operator's procedures, for rows of docs/known-issues.md."""

import json
import re
import unittest
from pathlib import Path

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

    def test_known_issue_numbered_systemd_drop_in_overrides_the_packaged_one(self) -> None:
        rules = (Path(__file__).parents[2] / "cmake/install.cmake").read_text()
        [rule] = re.findall(r"install\(FILES [^)]*\.service\.d[^)]*\)", rules)
        installed_name = re.findall(r"[\w-]+\.conf", rule)[-1]
        with expect_known_failure():  # systemd applies drop-ins in the order of their names.
            self.assertLess(installed_name, "10-local.conf")


if __name__ == "__main__":
    unittest.main()
