"""The live page in a headless Chromium."""

import re
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from selenium.webdriver import ActionChains
from selenium.webdriver.common.by import By

from frostline.mote.events import RoundDecided
from frostline.record.mote_events import read_mote_events
from tests.support.bench import wait_until
from tests.support.report.browser import Page, asked_for, chromium

DATE = r"\d{4}-\d\d-\d\d \d\d:\d\d"
# Where on the screen the library has drawn a mote, after scrolling it into view.
PLACE_OF_MOTE = """
const map = document.getElementById("map-figure");
map.scrollIntoView({ block: "center" });
const points = [...map.querySelectorAll(".scatterlayer .point")];
const box = points.find(one => one.__data__.data === arguments[0]).getBoundingClientRect();
return [box.x + box.width / 2, box.y + box.height / 2, box.width];
"""


class LivePage(Page):
    """Its parts are replaced as it goes, so each is looked for and read in one step."""

    def texts(self, selector: str) -> list[str]:
        script = (
            "return [...document.querySelectorAll(arguments[0])].map(one => one.innerText ?? one.textContent)"
        )
        return [" ".join(text.split()) for text in self.driver.execute_script(script, selector)]

    def shows(self, selector: str, pattern: str) -> None:
        wait_until(
            lambda: any(re.search(pattern, text) for text in self.texts(selector)), f"it shows {pattern}"
        )

    def shows_on_the_map(self, entry: str) -> None:
        self.shows("#legend span", f"(^|. ){entry}$")

    def shows_a_sealed_round(self, run: Path, members: range, readings: str) -> None:
        """No promise has every mote join a round, but the page must give exactly the count of its root."""

        def is_shown() -> bool:
            return any(
                re.search(f"^{DATE} hour [0-9.]+ {root} sealed {event.members} {readings}$", row)
                for row in self.texts("#rounds-panel tr")
                for _, root, event in read_mote_events(run)
                if isinstance(event, RoundDecided) and event.sealed and event.members in members
            )

        wait_until(is_shown, "it shows a round as its root counted it")

    def pick(self, mote: int) -> None:
        x_px, y_px, _ = self.driver.execute_script(PLACE_OF_MOTE, mote)
        hand = ActionChains(self.driver)
        hand.w3c_actions.pointer_action.move_to_location(round(x_px), round(y_px)).click()
        hand.perform()
        self.shows("#mote-panel h3", f"^Mote {mote} ")

    def waits_for_an_answer(self, since_ms: float) -> None:
        """One with news, by the page's clock."""
        script = """return performance.getEntriesByType("resource")
            .some(one => one.responseEnd > arguments[0] && one.responseStatus === 200)"""
        wait_until(lambda: self.driver.execute_script(script, since_ms), "the server has answered")

    def unfold(self) -> None:
        self.driver.find_element(By.CSS_SELECTOR, "#workings summary").click()

    def top_px(self, name: str) -> float:
        """Below the top of the window."""
        return self.driver.execute_script(
            f"return document.getElementById('{name}').getBoundingClientRect().y"
        )

    def span_m(self) -> list[float]:
        return self.driver.execute_script(
            "return [...document.getElementById('map-figure')._fullLayout.xaxis.range]"
        )


@contextmanager
def visiting(address: str, width_px: int, has_a_mouse: bool = False) -> Iterator[LivePage]:
    """The page may log no error, and ask nothing of any other server."""
    with chromium(width_px, has_a_mouse) as driver:
        driver.get(address)
        yield LivePage(driver)
        assert driver.get_log("browser") == []
        asked = asked_for(driver, address)
        assert address in asked
        assert all(url.startswith((address.partition("?")[0], "data:", "blob:")) for url in asked)
