"""Upkeep of a whole mesh, and what the holder of a mesh key can do before it is changed and after."""

import math
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import pytest

from frostline.audit.check import check_run
from frostline.audit.monitor.checker import Monitor
from frostline.audit.record import read_record
from frostline.errors import UserError
from frostline.formats.frames import pack_frame
from frostline.formats.malformed import Malformed
from frostline.formats.roster import Roster
from frostline.formats.survey import HOUR_S
from frostline.formats.survey_file import pack_survey, read_survey
from frostline.formats.waves import Offer, Outcome, Wave
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.mote.roster import parts_of
from frostline.sim.scenario.resolve import load_scenario, resolve_scenario
from frostline.sim.simulator import Simulator
from tests.support.desk import Desk
from tests.support.scripted_round import (
    Listener,
    changed,
    frames_of,
    hop_in,
)
from tests.support.small_mesh import MOTES, breaches, play_mesh, small_mesh
from tests.support.stub_motes import scenario

pytestmark = pytest.mark.slow

UPKEEP = Path(__file__).parents[2] / "scenarios" / "upkeep.toml"
STOLEN = 9
CHANGE_AT = 3
BEFORE = (0, CHANGE_AT)
AFTER = (CHANGE_AT, math.inf)


class Thief:
    """Has the mesh key of one epoch, hears every frame, and can send to any mote in any other's name."""

    def __init__(
        self, out: Path, attack: Callable[..., None], hours: tuple[float, float], epoch: int
    ) -> None:
        self.forged = 0
        self._attack = attack
        self._hours = hours
        self._epoch = epoch
        self.page = b""
        self._listener = Listener()
        flights: list[dict] = [{"at": 0.005, "new_key": True}] if epoch else []
        flights += [{"at": CHANGE_AT, "retire": [STOLEN], "new_key": True}, {"at": 6}]
        dug_out = [{"at": 0.01, "kind": "destroy", "motes": [STOLEN]}]
        self.simulator = small_mesh(out, tap=self._hear, hours=6, fault=dug_out, flight=flights)

    def _hear(self, at_s: float, sender: int, frame: bytes, receivers: list[int]) -> None:
        """Frames are not encrypted, so it reads them all. The true keys only save the test a parser."""
        keys = map(self.simulator.survey.mesh_key_of, (self._epoch, self._epoch + 1))
        hop = next(filter(None, (hop_in(key, sender, frame) for key in keys)), None)
        message = None
        with suppress(Malformed):  # two messages of one sender may have one tag
            message = hop and self._listener.message_in(hop)
        if isinstance(message, Wave):
            self.page = message.name
        elif isinstance(message, Offer) and message.data and self._hours[0] < at_s / HOUR_S < self._hours[1]:
            self._attack(self, [hop.way[0], hop.way[-1]], message)

    def send(self, way: list[int], message: Offer | Outcome) -> None:
        self.forged += 1
        key = self.simulator.survey.mesh_key_of(self._epoch)
        for frame in frames_of(key, way, type(message), message.pack()):
            self.simulator.mesh._deliver(way[0], frame, way[1:])


def pollute(thief: Thief, way: list[int], offer: Offer) -> None:
    """Get in ahead of each offer, with a wrong bit in its first sum or its first reading."""
    thief.send(way, changed(offer, data=offer.data[:3] + bytes([offer.data[3] ^ 1]) + offer.data[4:]))


def fake_seals(thief: Thief, way: list[int], offer: Offer) -> None:
    """Get in ahead of each offer with terms that give nobody a share, and say that the page has sealed."""
    thief.send(way, changed(offer, echo=0, terms=changed(offer.terms, before=[])))
    thief.send(way, Outcome(thief.page, 1, MOTES))


@pytest.mark.long
@pytest.mark.parametrize("epoch", [0, 1], ids=["the first key", "a key from the drone"])
@pytest.mark.parametrize("attack", [pollute, fake_seals])
def test_the_holder_of_the_key_in_use_makes_sources_seal_what_no_quorum_decodes(
    tmp_path: Path, attack: Callable[..., None], epoch: int
) -> None:
    """The control of the next test."""
    thief = Thief(tmp_path, attack, BEFORE, epoch)
    thief.simulator.run()
    assert "sealed but not decoded" in "".join(breaches(tmp_path)["2"])


@pytest.mark.long
@pytest.mark.parametrize("epoch", [0, 1], ids=["the first key", "a key from the drone"])
@pytest.mark.parametrize("attack", [pollute, fake_seals])
def test_the_holder_of_an_old_key_can_neither_spoil_a_batch_nor_fake_a_seal(
    tmp_path: Path, attack: Callable[..., None], epoch: int
) -> None:
    thief = Thief(tmp_path, attack, AFTER, epoch)
    monitor = Monitor.attached_to(thief.simulator)
    thief.simulator.run()
    assert thief.forged > 100
    assert sum(CHANGE_AT < row.sealed_at < math.inf for row in read_record(tmp_path).ledger) > 80
    assert not monitor.finding().breaches and not breaches(tmp_path)


@pytest.mark.parametrize("new_key", [False, True])
def test_a_false_roster_given_to_a_wiped_mote_spreads_only_if_the_key_was_never_changed(
    tmp_path: Path, new_key: bool
) -> None:
    wipe = {"at": 1.1, "kind": "wipe", "until": 1.2, "motes": [5]}
    simulator = small_mesh(tmp_path, hours=4, fault=[wipe], flight=[{"at": 1, "new_key": new_key}, {"at": 2}])
    simulator.run_until(1.3)
    for part in parts_of(Roster.of(60_000, range(3), MOTES)):
        simulator.mesh._deliver(6, pack_frame(simulator.survey.mesh_key, 6, 0, part), [5])
    assert simulator.mesh.cores[5].roster.version == 60_000
    simulator.run()
    versions = {core.roster.version for core in simulator.mesh.cores.values()}
    assert versions == ({0} if new_key else {60_000})


@pytest.mark.long
@pytest.mark.parametrize("radio", ["ideal", "cc2420"])
def test_a_missing_mote_that_still_runs_is_shut_out(tmp_path: Path, radio: str) -> None:
    flights = [{"at": 1, "retire": [STOLEN], "new_key": True, "briefs": [0]}, {"at": 3}, {"at": 5}]
    links = {"neighbours": 8, "loss": 0.1, "model": radio}
    simulator = play_mesh(tmp_path, hours=5, flight=flights, radio=links)
    keys = {mote: core.keys.key + core.keys.next_key for mote, core in simulator.mesh.cores.items()}
    assert keys.pop(STOLEN) == simulator.survey.mesh_key
    assert set(keys.values()) == {simulator.survey.mesh_key_of(1)}
    record = read_record(tmp_path)
    later = [row for row in record.ledger if 1.1 < row.at < 3.5]
    assert {row.mote for row in later if row.sealed_at == math.inf} == {STOLEN}
    assert not any(STOLEN in flight.current for flight in record.flights) and not breaches(tmp_path)


def test_a_roll_call_that_falls_short_leaves_the_change_to_the_next(tmp_path: Path) -> None:
    asleep = {"at": 0.99, "kind": "freeze", "until": 1.01, "fraction": 0.6}
    simulator = small_mesh(tmp_path, hours=5, fault=[asleep], flight=[{"at": 1, "new_key": True}, {"at": 3}])
    for hour, epoch in (2.9, 0), (5, 1):
        simulator.run_until(hour)
        assert {core.keys.key for core in simulator.mesh.cores.values()} == {
            simulator.survey.mesh_key_of(epoch)
        }
    simulator.finish()
    assert not breaches(tmp_path)


@pytest.mark.longest
@pytest.mark.parametrize("radio", ["ideal", "cc2420"])
def test_replaced_motes_and_those_that_missed_a_key_end_up_current(tmp_path: Path, radio: str) -> None:
    Simulator(load_scenario(UPKEEP).on_radio(radio), tmp_path, DEFAULT_PROTOCOL).run()
    findings = check_run(tmp_path)
    assert not any(finding.breaches for finding in findings.values())
    record = read_record(tmp_path)
    added = range(100, 105)
    assert not any(record.flights[1].current[mote] for mote in added)
    assert len(record.flights[-1].current) == 100 and all(record.flights[-1].current.values())
    assert {row.mote for row in record.ledger if row.sealed_at < math.inf} >= {*added, 5, 20, 30}


def test_an_added_mote_stands_beside_the_old_one_and_no_selection_has_it_before_its_hour() -> None:
    faults = [{"at": at, "kind": "skew", "hours": 1} for at in (1, 2)]
    resolved = resolve_scenario(scenario(add=[{"at": 1.5, "motes": [1]}], fault=faults))
    basin = resolved.basin
    assert basin.positions_m[4] == basin.positions_m[1]
    assert [receiver for receiver, _ in basin.links[4]] == [0, 2, 3, 1]
    assert [fault.motes for fault in resolved.faults] == [(4,), (0, 1, 2, 3), (0, 1, 2, 3, 4)]
    assert all(offer.mote < 4 for offer in resolved.offers_in(1))
    with pytest.raises(UserError, match="cannot add motes"):
        resolved.require_no_upkeep("a live mesh")


@pytest.mark.parametrize(
    ("keys", "mend"),
    [
        ({"add": [{"at": 1}]}, "add 1: say beside which motes"),
        ({"add": [{"at": 1, "motes": [4]}]}, "add 1: `motes`"),
        ({"flight": [{"at": 1, "motes": [1], "new_key": True}]}, "`new_key` belongs to a roll call"),
        ({"flight": [{"at": 1, "new_key": 1}]}, "make it true or false"),
    ],
)
def test_wrong_upkeep_is_refused_with_its_mend(keys: dict, mend: str) -> None:
    with pytest.raises(UserError, match=mend):
        resolve_scenario(scenario(**keys))


@pytest.mark.long
def test_a_sleeping_mote_that_nobody_knows_learns_by_its_search_that_the_next_key_is_in_use(
    tmp_path: Path,
) -> None:
    """The aimed torture found this. Nobody calls such a mote, and its own calls are under the old key."""
    flights = [{"at": 0.5, "new_key": True}, {"at": 2, "new_key": True, "briefs": [0]}]
    links = {"neighbours": 8, "loss": 0.1, "model": "cc2420"}
    simulator = play_mesh(tmp_path, hours=2.5, add=[{"at": 1, "motes": [5, 30]}], flight=flights, radio=links)
    assert {core.keys.key for core in simulator.mesh.cores.values()} == {simulator.survey.mesh_key_of(2)}


def test_a_search_does_not_put_the_next_key_to_use(tmp_path: Path) -> None:
    asleep = {"at": 0.99, "kind": "freeze", "until": 1.01, "fraction": 0.6}  # so the roll call falls short
    wipe = {"at": 0.9, "kind": "wipe", "until": 0.995, "fraction": 0.3}
    links = {"neighbours": 8, "loss": 0.1, "model": "cc2420"}
    flights = [{"at": 1, "new_key": True}]
    simulator = play_mesh(tmp_path, hours=1.5, fault=[asleep, wipe], flight=flights, radio=links)
    assert {core.keys.key for core in simulator.mesh.cores.values()} == {simulator.survey.mesh_key}
    assert sum(bool(core.keys.next_key) for core in simulator.mesh.cores.values()) > 20


def test_a_survey_of_an_earlier_version_that_has_grown_seals_through_as_many_deaths(tmp_path, monkeypatch):
    desk = Desk(tmp_path, monkeypatch, ("--motes", 30, "--readings-per-hour", 30))
    desk.survey.write_bytes(pack_survey(replace(read_survey(desk.survey), shape=None)))
    desk.provision()
    desk.provision("--add", 6)
    desk.start(*range(36))
    desk.seal(0)
    assert desk.facts("--trust-clock", "--roll-call")["roster"]["motes"] == 36
    desk.kill(*range(10, 20))  # two thirds of the quorum
    desk.seal(0)
