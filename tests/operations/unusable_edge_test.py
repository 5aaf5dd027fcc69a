"""`status` and the dashboard do not show an edge as ready if clients cannot use it."""

import unittest

from cluster_fixture import request_api, wait_until
from process_fixture import ProcessFixture


class UnusableEdgeTest(ProcessFixture):
    def check_other_stream_format(self, setting: str, expected_text: str) -> None:
        self.start_cluster([1])
        self.kill_processes("b")
        self.config_path.write_text(self.config_path.read_text() + setting)
        self.start_command("edge", "--site", "b")  # Only the product can scale its frames.
        self.wait_until_ready(1, "a", "b")
        self.assertRegex(self.run_command("status", expected_statuses=(1,)),
                         f"edge:b +not ready +other_stream_format +this edge has .*{expected_text}")
        _, url = self.start_dashboard()
        wait_until(lambda: [site["state"] for site in request_api(url, "api/cluster")["sites"]]
                   == ["ready", "not ready"])

    def test_an_edge_with_another_codec_is_not_ready(self) -> None:
        self.check_other_stream_format('codec = "lz4"', 'codec="lz4"')

    def test_an_edge_with_another_frame_scale_is_not_ready(self) -> None:
        self.check_other_stream_format("frame_scale = 2", "256x144 px")

    def test_status_names_an_edge_that_advertises_another_address(self) -> None:
        self.start_cluster([1])
        self.config_path.write_text(self.config_path.read_text().replace(":12101", ":14101"))
        output = self.run_command("status", expected_statuses=(0, 1))
        self.assertRegex(output, "edge:b .* other_address .*:12101.*:14101")
        self.assertEqual(output.count("other_address"), 1)


if __name__ == "__main__":
    unittest.main()
