"""Splits and losses that the office and a gateway leave unsaid."""

import shutil
from contextlib import closing
from types import SimpleNamespace

from frostline.formats import uplink
from frostline.gateway.disk import Disk
from frostline.office.core import Office
from tests.support.known import known_bug, promised
from tests.support.office_rig import SURVEY
from tests.support.uploads import batch, news, signed, upload

ROUND_S = 27 * 60


def events_of_a_split(*small_sides: range) -> list[str]:
    """The first mote of each side is a gateway. After two rounds of all, only the large side seals."""
    office, events, sides = Office(SURVEY), [], [range(16), *small_sides]
    for turn in range(12):
        for place, side in enumerate(sides):
            is_split = turn >= 2
            at_s = turn * ROUND_S + 120 * place * is_split
            state = uplink.NOT_SEALED if is_split and place else uplink.SEALED
            item = news(at_s, side if is_split else range(SURVEY.motes), 60, state)
            events += office.take(side[0], upload(side[0], item), at_s + 60).events
    return [one.kind for one in events if one.is_alarm]


@known_bug("O20")
def test_a_side_that_seals_nothing_raises_an_alarm_though_it_has_a_gateway() -> None:
    alarms = events_of_a_split(range(16, 24))
    with promised():
        assert alarms


@known_bug("O20")
def test_an_alarm_does_not_end_while_two_sides_still_seal_nothing() -> None:
    alarms = events_of_a_split(range(16, 20), range(20, 24))
    with promised():
        assert "sealing_again" not in alarms


@known_bug("O22")
def test_a_gateway_counts_the_batches_that_a_restart_takes_from_its_ram(tmp_path, monkeypatch) -> None:
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=0))
    with closing(Disk(path := tmp_path / "gateway.db")) as disk:
        disk.keep([batch(SURVEY, [signed(SURVEY, 1, 0, b"frost")])._replace(content=bytes(2 << 20))], 0)
        assert disk.trouble and disk.waiting()[0]
    with closing(Disk(path)) as disk, promised():
        assert disk.waiting()[0] or disk.state().lost_batches
