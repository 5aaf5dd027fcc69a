"""Uses the dashboard with a mouse at desktop size, and by touch at phone size. It has 300 sites, of which two run."""

import re
import subprocess
import unittest

from cluster_fixture import TIMEOUT_S, wait_until
from page_fixture import PageFixture

PHONE_VIEWPORT = {"width": 360, "height": 740, "deviceScaleFactor": 2, "mobile": True}


class DashboardInputTest(PageFixture):
    def open_dashboard(self, is_phone: bool) -> subprocess.Popen[str]:
        self.write_scenario(["s1", "s10"])
        self.create_cluster()
        for index in range(298):
            self.append_table("edge", 7000 + index, site_id=f"s1-{index}", latitude=(2 + index // 20) / 500,
                              longitude=index % 20 / 500)
        dashboard, url = self.start_dashboard()
        self.open_page("about:blank")
        if is_phone:
            self.browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", PHONE_VIEWPORT)
            self.browser.execute_cdp_cmd("Emulation.setTouchEmulationEnabled", {"enabled": True})
        self.browser.get(url)
        self.wait_for_text("#tiles", "298 unreachable")
        return dashboard

    def is_in_view(self, selector: str) -> bool:
        return bool(self.evaluate_on_element(selector, "box.top > -1 && box.bottom < innerHeight + 1"))

    def get_site_position(self, site_id: str) -> dict[str, float]:
        self.evaluate_on_element("#map", "element.scrollIntoView({block: 'end'})")
        return dict(self.evaluate_on_element(f'.site[data-id="{site_id}"] circle',
                                             "{x: box.x + box.width / 2, y: box.y + box.height / 2}"))

    def get_filter(self) -> str:
        return str(self.evaluate_on_element("#site-filter", "element.value"))

    def wait_for_updates(self) -> None:
        for _ in range(2):
            update_time = self.get_texts("#update-time")
            wait_until(lambda: self.get_texts("#update-time") != update_time)

    def expect_only_site_in_view(self, site_id: str) -> None:
        wait_until(self.get_filter)
        self.assertEqual(self.get_texts("#sites td:first-child"), [site_id])
        self.assertTrue(self.is_in_view("#sites tbody tr"))
        self.assertEqual(self.evaluate_on_element(".site.highlighted", "element.dataset.id"), site_id)

    def expect_banner_in_view(self, dashboard: subprocess.Popen[str]) -> None:
        self.evaluate_on_element("#attempts", "element.scrollIntoView()")
        dashboard.terminate()
        dashboard.wait(TIMEOUT_S)
        self.wait_for_text("#error", "unreachable")
        self.assertGreater(self.browser.execute_script("return scrollY"), 100)
        self.assertTrue(self.is_in_view("#error"))

    def test_dashboard_with_a_mouse(self) -> None:
        dashboard = self.open_dashboard(is_phone=False)
        position = self.get_site_position("s1")
        for event_type in ("mousePressed", "mouseReleased"):
            self.browser.execute_cdp_cmd("Input.dispatchMouseEvent",
                                         {"type": event_type, "button": "left", "clickCount": 1, **position})
            self.wait_for_updates()
        self.expect_only_site_in_view("s1")

        self.assertEqual(self.type_filter(" S10 "), ["s10"])
        self.run_command("drain", "s10")
        wait_until(lambda: self.type_filter("drain") == ["s10"])

        self.evaluate_on_element("#logic tbody tr", "getSelection().selectAllChildren(element)")
        selected_text = self.browser.execute_script("return getSelection().toString()")
        self.assertIn("ready", selected_text)
        self.wait_for_updates()
        self.assertEqual(self.browser.execute_script("return getSelection().toString()"), selected_text)
        paused_texts = self.get_texts("#logic.paused td")
        self.assertTrue(paused_texts)
        self.browser.execute_script("getSelection().removeAllRanges()")
        wait_until(lambda: self.get_texts("#logic:not(.paused) td") not in ([], paused_texts))
        self.expect_banner_in_view(dashboard)

    def test_dashboard_by_touch(self) -> None:
        dashboard = self.open_dashboard(is_phone=True)

        def send_touches(*points: dict[str, float]) -> None:
            for index, point in enumerate(points):
                self.browser.execute_cdp_cmd("Input.dispatchTouchEvent",
                                             {"type": "touchMove" if index else "touchStart", "touchPoints": [point]})
            self.browser.execute_cdp_cmd("Input.dispatchTouchEvent", {"type": "touchEnd", "touchPoints": []})

        cause_right_x = self.browser.execute_script(
            "const range = new Range(); range.selectNodeContents(document.querySelector('#sites td[colspan]'));"
            "return range.getBoundingClientRect().right")
        self.assertLessEqual(cause_right_x, self.evaluate_on_element("#sites", "box.right"))
        send_touches(self.get_site_position("s1"))
        self.expect_only_site_in_view("s1")
        position = self.get_site_position("s10")
        scroll_y = self.browser.execute_script("return scrollY")
        send_touches(*(position | {"y": position["y"] - 20 * step} for step in range(6)))
        wait_until(lambda: self.browser.execute_script("return scrollY") > scroll_y)
        self.assertEqual(self.get_filter(), '"s1"')
        self.expect_banner_in_view(dashboard)

    def test_load_is_the_same_figure_on_the_page_and_in_status(self) -> None:
        self.write_scenario(["a"])
        sites_path = self.directory / "sites.csv"
        sites_path.write_text(sites_path.read_text().replace(",20,", ",2,"))
        self.create_cluster()
        self.start_load()
        self.open_page(self.start_dashboard()[1])
        wait_until(lambda: self.get_texts("#sites td")[2:4] == ["100%", "2 of 2"])
        row_pattern = r"\na +ready +2 +0 +2 +100% "
        wait_until(lambda: re.search(row_pattern, self.run_command("status", expected_statuses=(0, 1))))


if __name__ == "__main__":
    unittest.main()
