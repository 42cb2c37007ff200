"""A mote that can tell that it has lost its roster helps no closed roster to seal."""

from pathlib import Path

import pytest

from frostline.drone.rosters import OpenRoster, Rosters
from frostline.formats.marks import HERE, HOLDS
from frostline.formats.roster import Roster
from frostline.formats.survey import HOUR_S
from frostline.formats.visit import TimeSync
from frostline.formats.waves import DOUBTING
from frostline.mote.roster import parts_of
from frostline.sim.flash import MemoryFlash
from tests.support.mote_host import MoteHost
from tests.support.scripted_round import (
    PARENT,
    joined,
    marks_of,
    report_of,
    serve,
)
from tests.support.small_mesh import MOTES, breaches, play_mesh, small_mesh
from tests.support.stored import address_of, overwrite

FIVE = {"motes": 5, "k": 6, "neighbours": 4, "loss": 0, "quorum": 3, "holders": 2, "window_hours": 4}
ROSTER = Roster.of(1, range(MOTES - 1), MOTES)


def is_in_doubt(host: MoteHost) -> bool:
    return host.mote.roster.is_in_doubt


def test_a_wiped_mote_does_not_make_up_the_majority_of_a_closed_roster(tmp_path: Path) -> None:
    """Motes 0 and 1 miss the roll call that takes in mote 5. Mote 2 is then wiped, and meets only them."""
    faults = [
        {"at": 1, "kind": "partition", "until": 3.05, "motes": [0, 1]},
        {"at": 3, "kind": "partition", "until": 9, "motes": [3, 4, 5]},
        {"at": 3, "kind": "wipe", "until": 3.1, "motes": [2]},
        {"at": 1.9, "kind": "freeze", "until": 2.3, "motes": [0, 1]},
    ]
    added, flights = [{"at": 1.5, "motes": [4]}], [{"at": 2}]
    simulator = small_mesh(tmp_path, hours=8, add=added, fault=faults, flight=flights, **FIVE)
    simulator.run_until(2.9)
    versions = [simulator.mesh.cores[mote].roster.version for mote in range(6)]
    assert versions == [0, 0, 1, 1, 1, 1]
    simulator.run()
    later = [entry for entry in simulator.ledger if entry.offer.mote < 3 and entry.offer.at_s > 3.1 * HOUR_S]
    assert later and not any(entry.sealed_at_s for entry in later)


@pytest.mark.parametrize(("wiped", "seals_before_the_flight"), [(2, True), (3, False)])
def test_readings_wait_for_the_drone_only_if_most_motes_were_wiped(
    tmp_path: Path, wiped: int, seals_before_the_flight: bool
) -> None:
    fault = {"at": 1, "kind": "wipe", "until": 1.1, "motes": list(range(wiped))}
    settings = FIVE | {"quorum": 2, "window_hours": 12}
    simulator = small_mesh(tmp_path, hours=9, fault=[fault], flight=[{"at": 5}], **settings)
    simulator.run()
    owed = [entry for entry in simulator.ledger if 1.1 < entry.offer.at_s / HOUR_S < 3]
    assert {entry.sealed_at_s < 5 * HOUR_S for entry in owed} == {seals_before_the_flight}
    assert breaches(tmp_path).keys() <= {"7"}


def test_no_neighbours_roster_and_no_reboot_ends_the_doubt_and_the_drone_does() -> None:
    host = MoteHost(MemoryFlash())
    for part in parts_of(ROSTER):
        host.hear(PARENT, part)
    host = host.reboot()
    assert host.mote.roster.version == 1 and is_in_doubt(host)
    host.visit(rosters=Rosters(ROSTER))
    assert not is_in_doubt(host) and not is_in_doubt(host.reboot())


def test_added_motes_help_to_seal_once_flights_have_met_them(tmp_path: Path) -> None:
    """The roll call that takes them in falls before it tells anybody, and most of the others then die."""
    left = [mote for mote in range(64) if mote % 8 < 3]
    flights = [{"at": 1.5, "briefs": []}, {"at": 2.5}, {"at": 3}, {"at": 5}]
    faults = [{"at": 2, "kind": "destroy", "motes": [mote for mote in range(64) if mote not in left]}]
    season = {"add": [{"at": 1, "motes": left}], "flight": flights, "fault": faults}
    play_mesh(tmp_path, k=16, holders=12, neighbours=20, hours=7, **season)
    assert not breaches(tmp_path)


def test_the_drone_ends_the_doubt_of_a_mote_that_it_cannot_admit_only_for_the_newest_roster() -> None:
    host = MoteHost(MemoryFlash())
    host.mote._view.take_time_sync(TimeSync(0, 0, newest=ROSTER.version + 1))
    assert is_in_doubt(host)
    host.visit(rosters=Rosters(ROSTER, open=[OpenRoster(Roster.of(0, [MOTES - 1], MOTES), set(), [1])]))
    assert not is_in_doubt(host.reboot())


def test_a_mote_in_doubt_says_so_and_is_a_member_all_the_same() -> None:
    serve(host := joined(MoteHost(MemoryFlash())))
    assert marks_of(host) == HERE | HOLDS and report_of(host).sums[DOUBTING] == 1


@pytest.mark.parametrize("takes_the_roster", [True, False])
def test_damage_brings_doubt_only_if_it_may_have_taken_the_roster(
    host: MoteHost, takes_the_roster: bool
) -> None:
    host.offer()
    host.visit(0, Rosters(ROSTER))
    store = host.mote.state.store
    stream = store.roster if takes_the_roster else store.readings.stream
    overwrite(host.flash, address_of(stream, next(stream.entries()).position) + 3, b"noise")
    assert is_in_doubt(host.reboot()) == takes_the_roster
