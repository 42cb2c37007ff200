"""A mote that can tell that it has lost its roster helps no closed roster to seal."""

import re
from dataclasses import replace
from pathlib import Path

import pytest

from frostline.drone.state.members import OpenRoster
from frostline.formats.marks import HERE, HOLDS
from frostline.formats.roster import Roster
from frostline.formats.survey import HOUR_S
from frostline.formats.visit import TimeSync
from frostline.formats.waves import DOUBTING
from frostline.mote.roster import RosterStore, parts_of
from frostline.sim.flash import MemoryFlash
from tests.support.mote_host import MoteHost
from tests.support.scripted_round import (
    PARENT,
    joined,
    marks_of,
    report_of,
    serve,
)
from tests.support.small_mesh import MOTES, breaches, play_mesh, small_mesh, storing_nothing
from tests.support.states import state_of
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


@pytest.mark.slow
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


def wiped_and_cut_off(folder: Path, has_others: bool):
    """All five are wiped at hour 3. Three others may have been taken in by then, and are out of reach."""
    faults = [{"at": 3, "kind": "wipe", "until": 3.1, "motes": list(range(5))}]
    faults += [{"at": 2.9, "kind": "partition", "until": 9, "motes": [5, 6, 7]}] * has_others
    added = [{"at": 0.5, "motes": [0, 1, 2]}] * has_others
    flights = [{"at": 1}, {"at": 2}]
    return small_mesh(folder, hours=8, add=added, fault=faults, flight=flights, **FIVE | {"window_hours": 12})


@pytest.mark.slow
def test_motes_that_were_all_wiped_cannot_tell_a_safe_seal_from_one_that_a_quorum_lacks(
    tmp_path, monkeypatch
):
    """Promise 7 owes seals where there are no others, and promise 2 forbids them where there are."""
    alone, parted = (wiped_and_cut_off(tmp_path / str(others), others) for others in (False, True))
    for simulator in alone, parted:
        simulator.run_until(3.11)
    for mote in range(5):
        one, other = alone.mesh.cores[mote], parted.mesh.cores[mote]
        assert one.roster.parts() == other.roster.parts()
        assert one.config == replace(other.config, mesh_key=one.config.mesh_key, own_key=one.config.own_key)
    others = [parted.mesh.cores[mote] for mote in (5, 6, 7)]
    assert all(core.roster.is_member and not core.roster.is_in_doubt for core in others)
    monkeypatch.setattr(RosterStore, "is_in_doubt", False)
    parted.run()
    assert any(one.sealed_at_s for one in parted.ledger if one.offer.at_s > 3.1 * HOUR_S)
    pages = set(parted.mesh.cores[0].state.pages.recent)
    assert pages and not any(pages.intersection(core.state.pages.recent) for core in others)


@pytest.mark.slow
@pytest.mark.parametrize("is_the_only_cause", [True, False])
def test_check_reports_such_seals_as_late_and_says_which_had_no_majority(tmp_path, is_the_only_cause) -> None:
    fault = {"at": 1, "kind": "wipe", "until": 1.1, "motes": [0, 1, 2]}
    factory = None if is_the_only_cause else storing_nothing(range(5))
    play_mesh(tmp_path, factory=factory, hours=9, fault=[fault], flight=[{"at": 5}], **FIVE)
    waited, late = re.search(r"(\d+) of the (\d+) late ones had no", breaches(tmp_path)["7"][0]).groups()
    assert (waited == late) == is_the_only_cause


def test_no_neighbours_roster_and_no_reboot_ends_the_doubt_and_the_drone_does() -> None:
    host = MoteHost(MemoryFlash())
    for part in parts_of(ROSTER):
        host.hear(PARENT, part)
    host = host.reboot()
    assert host.mote.roster.version == 1 and is_in_doubt(host)
    host.visit(rosters=state_of(ROSTER))
    assert not is_in_doubt(host) and not is_in_doubt(host.reboot())


@pytest.mark.long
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
    host.visit(rosters=state_of(ROSTER, open=[OpenRoster(Roster.of(0, [MOTES - 1], MOTES), set(), [1])]))
    assert not is_in_doubt(host.reboot())


def test_a_mote_in_doubt_says_so_and_is_a_member_all_the_same() -> None:
    serve(host := joined(MoteHost(MemoryFlash())))
    assert marks_of(host) == HERE | HOLDS and report_of(host).sums[DOUBTING] == 1


@pytest.mark.parametrize("takes_the_roster", [True, False])
def test_damage_brings_doubt_only_if_it_may_have_taken_the_roster(
    host: MoteHost, takes_the_roster: bool
) -> None:
    host.offer()
    host.visit(0, state_of(ROSTER))
    store = host.mote.state.store
    stream = store.roster if takes_the_roster else store.readings.stream
    overwrite(host.flash, address_of(stream, next(stream.entries()).position) + 3, b"noise")
    assert is_in_doubt(host.reboot()) == takes_the_roster
