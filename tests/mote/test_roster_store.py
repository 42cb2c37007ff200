"""A roster of many parts, which is never whole in RAM."""

from frostline.formats.frames import RosterPart, RosterRequest
from frostline.formats.roster import Roster
from frostline.formats.survey import HOUR_S, Survey
from frostline.mote.events import RoundStarted
from frostline.mote.roster import parts_of
from tests.support.mote_host import MoteHost
from tests.support.ram_tables import assert_within_caps
from tests.support.states import state_of

MOTES = 30_000
CONFIG = Survey("wide", MOTES, 800, "", bytes(32)).config_of(0)
FIRST, SECOND = Roster.of(1, range(1, MOTES), MOTES), Roster.of(2, range(0, MOTES, 2), MOTES)


def test_a_roster_heard_in_any_order_stands_only_once_whole_and_is_passed_on_after_a_boot() -> None:
    host, (last, *others) = MoteHost(config=CONFIG), parts_of(SECOND)
    for part in [*parts_of(FIRST)[:-1], *reversed(others), *others]:
        host.hear(1, part)
        assert_within_caps(host.mote)
    assert host.pull().roster_version == 0
    host.hear(1, last)
    host = host.reboot()
    roster = host.mote.roster
    assert (roster.version, roster.is_member, roster.stripe_sizes) == (2, True, (MOTES // 2,))
    host.hear(1, RosterRequest(0))
    host.wait(5)
    assert host.said(RosterPart) == parts_of(SECOND)


def test_parts_that_only_add_up_on_flash_do_not_stand_after_a_boot() -> None:
    """Or a mote could move to a roster without noting what it missed."""
    host, (one, *others) = MoteHost(config=CONFIG), parts_of(FIRST)
    for part in [one, parts_of(SECOND)[0], *others]:
        host.hear(1, part)
    assert host.reboot().pull().roster_version == 0


def test_the_drones_roster_overrides_a_neighbours_part() -> None:
    host = MoteHost(config=CONFIG)
    host.hear(1, parts_of(SECOND)[0]._replace(version=1))
    host.visit(0, state_of(FIRST))
    assert host.reboot().mote.roster.parts() == parts_of(FIRST)


def test_a_roster_that_leaves_a_stripe_empty_only_stops_its_rounds(monkeypatch) -> None:
    monkeypatch.setattr("frostline.formats.survey.UNSTRIPED_MOTES_MAX", 0)
    survey = Survey("striped", 64, 1_600, "", bytes(32))
    host = MoteHost(config=survey.config_of(0))
    others = [mote for mote in range(64) if survey.stripe_of(mote) != host.config.stripe]
    host.hear(1, *parts_of(Roster.of(1, others, 64)))
    host.offer()
    host.wait(HOUR_S)
    assert host.mote.telemetry.count(RoundStarted) > 1 and not host.notices
