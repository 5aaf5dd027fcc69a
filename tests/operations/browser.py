"""Starts headless Chromium."""

import os
import shutil
from pathlib import Path

from selenium.webdriver.chrome.options import Options
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.chrome.webdriver import WebDriver

FLAGS = ["--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
         "--disable-component-update", "--disable-sync", "--disable-dev-shm-usage", "--window-size=1400,1000"]


def find_program(name: str) -> str:
    path = shutil.which(name)
    if path is None:
        raise FileNotFoundError(f"{name} is not on PATH; install the packages of scripts/test-packages.txt")
    return path


def start_browser(profile_directory: Path) -> WebDriver:
    options = Options()
    options.binary_location = find_program("chromium")
    options.arguments.extend([*FLAGS, f"--user-data-dir={profile_directory}"])
    if os.geteuid() == 0:
        options.arguments.append("--no-sandbox")  # Chromium does not start as root without it.
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    return WebDriver(service=Service(find_program("chromedriver")), options=options)
