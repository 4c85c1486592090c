"""Drives the console in a headless Chromium. Both programs come from PATH, or $CHROMIUM and $CHROMEDRIVER."""

from __future__ import annotations

import os
import shutil
import subprocess
from pathlib import Path
from typing import Any, Callable

from harness import free_port, wait_for
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.action_chains import ActionChains
from selenium.webdriver.common.by import By

QUIET_FLAGS = (
    "--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking "
    "--disable-component-update --disable-sync --disable-dev-shm-usage --no-proxy-server"
).split()

COUNT_PIXELS = """
const canvas = document.querySelector("canvas"), [red, green, blue] = arguments;
const data = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height).data;
let count = 0;
for (let i = 0; i < data.length; i += 4)
  count += data[i] == red && data[i + 1] == green && data[i + 2] == blue;
return count;
"""


def _program(name: str) -> str:
    found = os.environ.get(name.upper()) or shutil.which(name)
    assert found, f"{name} is not installed"
    return found


def make_home(home: Path, authority: Path, holder: Path | None = None) -> Path:
    """A home folder in which the browser trusts a site's authority, and may have a user's certificate."""
    store = home / ".pki" / "nssdb"
    store.mkdir(parents=True)
    commands = [
        ["certutil", "-N", "-d", f"sql:{store}", "--empty-password"],
        ["certutil", "-A", "-d", f"sql:{store}", "-n", "site", "-t", "C,,", "-i", str(authority)],
    ]
    commands += [
        ["openssl", "pkcs12", "-export", "-in", str(holder), "-out", f"{home}/u.p12", "-passout", "pass:x"],
        ["pk12util", "-i", f"{home}/u.p12", "-d", f"sql:{store}", "-W", "x"],
    ] if holder else []
    for words in commands:
        subprocess.run(words, check=True, stdin=subprocess.DEVNULL)
    return home


class Browser:
    def __init__(self, *flags: str, home: Path | None = None) -> None:
        options = webdriver.ChromeOptions()
        options.binary_location = _program("chromium")
        for flag in (*QUIET_FLAGS, *flags, *(["--no-sandbox"] if os.geteuid() == 0 else [])):
            options.add_argument(flag)
        options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
        # In place of the user's choice in the browser's dialogue.
        any_certificate = {"*,*": {"setting": {"filters": [{}]}}}
        options.add_experimental_option(
            "prefs", {"profile.content_settings.exceptions.auto_select_certificate": any_certificate})
        service = Service(_program("chromedriver"), port=free_port(),
                          env=dict(os.environ, HOME=str(home)) if home else None)
        self.driver = webdriver.Chrome(service=service, options=options)
        screen = {"width": 1920, "height": 1080, "deviceScaleFactor": 1, "mobile": False}
        self.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", screen)

    def __enter__(self) -> Browser:
        return self

    def __exit__(self, *_: object) -> None:
        self.driver.quit()

    def open(self, address: str) -> int:
        """Returns the milliseconds from navigation to the first painted map."""
        self.driver.get(address)
        painted = 'return document.querySelector("canvas")?.dataset.painted'
        return int(wait_for(lambda: self.run(painted), "the first picture"))

    def run(self, script: str, *arguments: object) -> Any:
        return self.driver.execute_script(script, *arguments)

    def text(self, selector: str) -> str:
        script = "return [...document.querySelectorAll(arguments[0])].map((one) => one.innerText).join('\\n')"
        return str(self.run(script, selector))

    def wait_text(self, selector: str, wanted: str) -> None:
        wait_for(lambda: wanted.lower() in self.text(selector).lower(), f"{wanted!r} in {selector}")

    def try_click(self, label: str, within: str) -> bool:
        script = """const button = [...document.querySelectorAll(arguments[0] + " button")]
            .find((one) => one.textContent == arguments[1]); button?.click(); return !!button"""
        return bool(self.run(script, within, label))

    def click(self, label: str, within: str = "body") -> None:
        wait_for(lambda: self.try_click(label, within), f"a button named {label}")

    def click_twice(self, label: str, within: str, between: Callable[[], None]) -> None:
        """With the mouse, which stays where it is."""
        buttons = self.driver.find_elements(By.CSS_SELECTOR, f"{within} button")
        ActionChains(self.driver).click(next(one for one in buttons if one.text == label)).perform()
        between()
        ActionChains(self.driver).click().perform()

    def type(self, selector: str, text: str) -> None:
        field = wait_for(lambda: self.driver.find_elements(By.CSS_SELECTOR, selector), selector)[0]
        self.run("arguments[0].select()", field)
        field.send_keys(text)

    def count_pixels(self, colour: str) -> int:
        return int(self.run(COUNT_PIXELS, *bytes.fromhex(colour)))

    def script_errors(self) -> list[str]:
        """Exceptions, and what the page's security policy blocked. Failed requests don't count."""
        entries = self.driver.get_log("browser")
        return [one["message"] for one in entries if one["level"] == "SEVERE" and one["source"] != "network"]
