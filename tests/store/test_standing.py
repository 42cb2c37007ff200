"""A mote is `behind` for no longer than the promises allow."""

import pytest

from frostline.drone.runs import MoteLog
from frostline.formats.limits import BLOCK_BYTES, HOUR_S
from frostline.formats.page_log import pack_item
from frostline.mote.pages.page import Page
from tests.support.bench import SIX
from tests.support.seasons_on_a_desk import fates, offer_steadily, started
from tests.support.stages import (
    branch_of,
)


@pytest.mark.slow
def test_an_added_mote_is_current_a_window_after_its_first_visit(tmp_path, monkeypatch) -> None:
    """After the roll call the drone does not go back to the others, and the mote misses a round."""
    desk = started(tmp_path, monkeypatch, *SIX, "--window-hours", 4)
    desk.provision("--add", 1)
    desk.start(6)
    desk.seal(0)
    assert desk.facts("--trust-clock", "--roll-call", route=range(7))["roster"]["motes"] == 7
    desk.apart = {6}
    desk.seal(0)
    desk.apart = set()
    for hours in range(2, 4), range(4, 7):
        offer_steadily(desk, 6, hours)
        facts = desk.facts("--trust-clock")
    assert facts["motes"]["current"] == 7


@pytest.mark.slow
@pytest.mark.parametrize("can_seal", [True, False])
def test_so_it_is_though_no_round_can_seal_meanwhile(tmp_path, monkeypatch, can_seal) -> None:
    """The added mote misses nothing, which the others show."""
    desk = started(tmp_path, monkeypatch, *SIX, "--window-hours", 4)
    desk.provision("--add", 1)
    desk.start(6)
    desk.seal(0)
    assert desk.facts("--trust-clock", "--roll-call", route=range(7))["roster"]["motes"] == 7
    desk.apart = set() if can_seal else {0, 1, 2}
    for hours in range(1, 4), range(4, 7):
        readings = offer_steadily(desk, 6, hours)
        assert bool(fates(desk, readings)["sealed"]) == can_seal
        facts = desk.facts("--trust-clock")
    assert facts["motes"]["current"] == 7


def test_damage_that_a_visit_has_dated_is_no_new_loss_at_the_next_boot(tmp_path, monkeypatch) -> None:
    desk = started(tmp_path, monkeypatch, *SIX, "--window-hours", 4)
    desk.seal(0)
    host = desk.hosts[1]
    pages = host.mote.state.store.pages
    address = pages.segments[0].place * BLOCK_BYTES + next(pages.entries()).position
    host.flash.program(address + 9, bytes(8))
    assert desk.facts("--trust-clock")["motes"]["behind"] == 1
    offer_steadily(desk, 6, range(1, 3))
    desk.kill(1)
    desk.start(1)
    offer_steadily(desk, 6, range(3, 6))
    desk.wait(HOUR_S / 2)
    assert desk.facts("--trust-clock")["motes"]["behind"] == 0


@pytest.mark.parametrize("lacks_a_batch", [False, True])
def test_a_mote_off_the_roster_is_backed_only_by_a_whole_share(tmp_path, monkeypatch, lacks_a_batch) -> None:
    def has_piece(page: Page, mote: int) -> bool:
        return mote != 6 and has(page, mote)

    desk, has = started(tmp_path, monkeypatch, *SIX), Page.has_piece
    desk.provision("--add", 1)
    desk.start(6)
    if lacks_a_batch:
        monkeypatch.setattr(Page, "has_piece", has_piece)
    for _ in range(5):
        desk.awake()[0].offer()
    desk.seal(0)
    assert branch_of(desk.hosts[6].mote).terms
    logs = MoteLog.of(
        b"".join(pack_item(one.record, one.marks) for one in desk.hosts[6].mote.state.pages.entries(0)), 0
    )
    assert any(run.pages for run in logs.runs) != lacks_a_batch
