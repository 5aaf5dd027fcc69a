"""Opens a page in headless Chromium."""

from typing import Any

from browser import start_browser
from cluster_fixture import ClusterFixture, wait_until

NARROW_VIEWPORT = {"width": 360, "height": 800, "deviceScaleFactor": 1, "mobile": False}


class PageFixture(ClusterFixture):
    def open_page(self, url: str) -> None:
        self.browser: Any = start_browser(self.directory / "profile")
        self.addCleanup(self.browser.quit)
        self.browser.get(url)

    def get_texts(self, selector: str) -> list[str]:
        """Reads all matches in one script, since the dashboard replaces its elements."""
        return list(self.browser.execute_script(
            "return [...document.querySelectorAll(arguments[0])].map((element) => element.textContent)", selector))

    def wait_for_text(self, selector: str, expected: str) -> None:
        wait_until(lambda: any(expected in text for text in self.get_texts(selector)))

    def evaluate_on_element(self, selector: str, expression: str) -> Any:
        return self.browser.execute_script(
            "const element = document.querySelector(arguments[0]); const box = element.getBoundingClientRect();"
            f"return {expression}", selector)

    def type_filter(self, text: str) -> list[str]:
        field = self.browser.find_element("id", "site-filter")
        field.clear()
        field.send_keys(text)
        return self.get_texts("#sites td:first-child")

    def click_element(self, selector: str) -> None:
        self.evaluate_on_element(selector, "element.scrollIntoView({block: 'center'})")
        position = self.evaluate_on_element(selector, "{x: box.x + box.width / 2, y: box.y + box.height / 2}")
        for event_type in ("mousePressed", "mouseReleased"):
            self.browser.execute_cdp_cmd("Input.dispatchMouseEvent",
                                         {"type": event_type, "button": "left", "clickCount": 1, **position})

    def check_page(self) -> None:
        self.assertEqual(len(self.get_texts("script")), 2)
        self.assertEqual(self.get_texts("[src]:not([src^='data:']), [href]:not([href^='data:'])"), [])
        self.browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", NARROW_VIEWPORT)
        wait_until(lambda: self.browser.execute_script("return document.body.scrollWidth") <= NARROW_VIEWPORT["width"])
        self.assertNotRegex(self.get_texts("main")[0], "undefined|NaN|null|object")
        self.assertEqual(self.browser.get_log("browser"), [])
