"""A headless Chromium that fails a test if the page logs an error or asks for anything but itself."""

import json
import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest
from selenium import webdriver
from selenium.webdriver.common.by import By
from selenium.webdriver.remote.webelement import WebElement
from selenium.webdriver.support.wait import WebDriverWait

DESK_PX, PHONE_PX = 1_280, 360
_PATIENCE_S = 120


class Page:
    def __init__(self, driver: webdriver.Chrome) -> None:
        self.driver = driver

    def __getitem__(self, name: str) -> WebElement:
        return self.driver.find_element(By.ID, name)

    def press(self, words: str) -> None:
        self.driver.find_element(By.XPATH, f'//button[contains(., "{words}")]').click()

    def wait_for(self, name: str, words: str) -> None:
        WebDriverWait(self.driver, _PATIENCE_S, 0.05).until(lambda _: words in self[name].text)

    def legend(self) -> dict[str, int]:
        entries = (entry.text.rpartition(" ") for entry in self["legend"].find_elements(By.TAG_NAME, "span"))
        return {label: int(count.replace(",", "")) for label, _, count in entries}

    def picture(self) -> str:
        return self.driver.execute_script("return arguments[0].toDataURL()", self["map"])

    def overflow_px(self) -> int:
        return self.driver.execute_script(
            "const e = document.documentElement; return e.scrollWidth - e.clientWidth"
        )


@contextmanager
def chromium(width_px: int, has_a_mouse: bool = False) -> Iterator[webdriver.Chrome]:
    program, driver_program = shutil.which("chromium"), shutil.which("chromedriver")
    if not (program and driver_program):
        pytest.skip("needs Debian's chromium and chromium-driver")
    options = webdriver.ChromeOptions()
    options.binary_location = program
    for argument in ("--headless=new", "--no-sandbox", "--disable-dev-shm-usage"):
        options.add_argument(argument)
    if has_a_mouse:
        options.add_argument("--blink-settings=primaryPointerType=4,availablePointerTypes=4")
    options.set_capability("goog:loggingPrefs", {"browser": "ALL", "performance": "ALL"})
    with webdriver.Chrome(options, webdriver.ChromeService(driver_program)) as driver:
        screen = {"width": width_px, "height": 1_200, "deviceScaleFactor": 1, "mobile": False}
        driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", screen)
        yield driver


def asked_for(driver: webdriver.Chrome, document: str) -> set[str]:
    """Every address that this page has requested."""
    events = [json.loads(entry["message"])["message"] for entry in driver.get_log("performance")]
    requests = [event["params"] for event in events if event["method"] == "Network.requestWillBeSent"]
    return {one["request"]["url"] for one in requests if one["documentURL"].partition("#")[0] == document}


@contextmanager
def opened(path: Path, width_px: int = DESK_PX) -> Iterator[Page]:
    with chromium(width_px) as driver:
        driver.get(path.as_uri())
        page = Page(driver)
        page.wait_for("layer-note", ".")
        yield page
        assert driver.get_log("browser") == []
        assert asked_for(driver, path.as_uri()) == {path.as_uri()}
