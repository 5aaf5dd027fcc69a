"""Expected failures of the backend API, for rows of docs/known-issues.md."""

import ssl
import unittest

from api_client import LogicConnection
from backend_process_test import BackendFixture
from cluster_fixture import TIMEOUT_S
from known_issue import expect_known_failure


class BackendKnownIssuesTest(BackendFixture):
    def test_known_issue_integer_may_have_a_decimal_point(self) -> None:
        self.start_cluster([1])
        login = {"account_id": 1, "latitude": 0, "longitude": 0}
        self.call_api("/v1/credentials", login | {"lifetime_s": 3600})
        with expect_known_failure():
            self.call_api("/v1/credentials", login | {"lifetime_s": 3600.0})

    def test_known_issue_authorization_scheme_is_case_insensitive(self) -> None:
        self.site_ids = []
        self.start_cluster([1])
        self.call_api("/v1/events")
        context = ssl.create_default_context(cafile=self.keys_directory / "authority.pem")
        connection = LogicConnection(self.get_address(1), context, TIMEOUT_S)
        self.addCleanup(connection.close)
        connection.request("GET", "/v1/events", None, {"Authorization": f"bearer {self.read_secret()}"})
        status = connection.getresponse().status
        with expect_known_failure():
            self.assertNotEqual(status, 401)


if __name__ == "__main__":
    unittest.main()
