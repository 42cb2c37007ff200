"""Whole flights through the drone's real link, on a radio whose time is made up: who keeps it, and whom it
passes over."""

import json
import signal
import time
from collections import deque
from collections.abc import Callable, Collection, Iterable
from itertools import count
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pytest
from click.testing import Result

from frostline.cli import flying_by_radio
from frostline.device import drone_radio
from frostline.device.clock import SurveyClock
from frostline.device.coprocessor.drone import CoprocessorDrone
from frostline.device.drone_radio import DroneRadio
from frostline.device.radio import BROADCAST, RadioDown
from frostline.drone import real_sortie
from frostline.drone.archive import open_archive
from frostline.errors import UserError
from frostline.formats.call import ANSWER, pack_call
from frostline.formats.cc2420 import DRONE_CALL_S
from tests.support.commands import frostline
from tests.support.desk import Desk
from tests.support.known import known_bug, promised

pytestmark = pytest.mark.slow

LIVING = range(24, 30)  # the ids below are of dead motes, under which a stranger can answer
DEAD = "--retire", "0-22"  # which leaves one for a roll call to write off
_FRAME_S = 0.002


class Air:
    """The drone's radio, and its clocks. The functions are of the seconds since the take-off."""

    def __init__(self, desk: Desk, patch: pytest.MonkeyPatch) -> None:
        self.desk = desk
        self.reach: Callable[[float], Collection[int]] = lambda _: LIVING
        self.overhears: Collection[int] = ()  # out of reach, they hear the drone all the same
        self.is_down: Callable[[float], bool] = lambda _: False
        self.stranger: Callable[[int], Iterable[tuple[int, bytes]]] = lambda _to: ()  # replies to each frame
        self.noise: Callable[[], Iterable[tuple[int, bytes]]] = tuple  # twenty times a second
        self.passes: Callable[[int], bool] = lambda _to: True
        self._frames: deque[tuple[int, bytes]] = deque()
        self._took_off_s = desk.now_s
        patch.setattr(flying_by_radio, "open_radio", lambda *_: self.check() or self)
        patch.setattr(drone_radio, "select", SimpleNamespace(select=lambda *given: self._wait(given[-1])))
        patch.setattr(SurveyClock, "now_s", lambda _: desk.now_s)
        patch.setattr(time, "clock_gettime", lambda _: desk.now_s)
        patch.setattr(time, "sleep", desk.wait)

    @property
    def flown_s(self) -> float:
        return self.desk.now_s - self._took_off_s

    def run(self, *options: object, wait_s: float = 10) -> Result:
        self._took_off_s = self.desk.now_s
        return frostline("fly", self.desk.survey, "--radio", "-", "--wait", wait_s, *options)

    def fly(self, *options: object, wait_s: float = 10) -> str:
        return self.run(*options, wait_s=wait_s).stdout

    def facts(self, *options: object, wait_s: float = 10) -> Any:
        return json.loads(self.fly("--json", "--trust-clock", *options, wait_s=wait_s))

    def check(self) -> None:
        if self.is_down(self.flown_s):
            raise RadioDown("wpan0 is down")

    def send(self, payload: bytes, to: int) -> None:
        self.check()
        self._frames += self.stranger(to)
        reach = self.reach(self.flown_s)
        for mote, host in self.desk.awake().items():
            if to in (mote, BROADCAST) and mote in (*reach, *self.overhears) and self.passes(to):
                self._frames += [(mote, frame) for frame in host.ask(payload) if mote in reach]

    def receive(self) -> tuple[int, bytes] | None:
        assert self.flown_s < 600, "it does not land"
        if self._frames:
            self.desk.wait(_FRAME_S)
        return self._frames.popleft() if self._frames else None

    def close(self) -> None:
        self._frames.clear()

    def _wait(self, seconds: float) -> None:
        self.desk.wait(min(seconds + 1e-6, 0.05))
        self._frames += self.noise()


def air_over(motes: int, folder: Path, patch: pytest.MonkeyPatch) -> Air:
    desk = Desk(folder, patch, ("--motes", motes, "--readings-per-hour", 6, "--quorum", 3, "--holders", 3))
    desk.provision("--motes", f"0-{LIVING[-1]}")
    desk.start(*LIVING)
    desk.wait(60)
    return Air(desk, patch)


@pytest.fixture
def air(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Air:
    return air_over(30, tmp_path, monkeypatch)


def in_turn(from_s: float = 0) -> Callable[[float], Collection[int]]:
    """Four seconds over each mote."""
    return lambda flown_s: LIVING[int(flown_s - from_s) // 4 :][:1] if flown_s >= from_s else ()


def met(facts: Any) -> int:
    return facts["health"]["motes"] if facts["flight"] is not None else 0


def test_frames_with_no_mac_do_not_hold_the_drone(air: Air) -> None:
    air.noise = lambda: [(0, b"xx")]
    assert met(air.facts()) == len(LIVING) and air.flown_s < 15


@pytest.mark.parametrize("at_once", [1, 24])
def test_false_answers_do_not_crowd_out_motes_that_are_in_reach_for_seconds(air: Air, at_once: int) -> None:
    ids = count()
    air.stranger = lambda to: [(next(ids) % 24, ANSWER) for _ in range(at_once * (to == BROADCAST))]
    air.reach = in_turn()
    assert met(air.facts()) == len(LIVING)


def test_false_answers_make_no_retired_mote_speak_and_no_mote_unknown(air: Air) -> None:
    air.stranger = lambda to: [(0, ANSWER), (31, ANSWER)] * (to == BROADCAST)
    facts = air.facts("--retire", "0-23")
    assert not facts["retired_but_heard"] and not facts["unknown_but_heard"]


def test_false_calls_that_use_up_their_answers_hide_no_motes(air: Air) -> None:
    def call() -> tuple[()]:
        for host in air.desk.awake().values():
            host.ask(pack_call([]))
        return ()

    for _ in range(300):
        call()
        air.desk.wait(1)
    air.noise, air.reach = call, in_turn()
    assert met(air.facts()) == len(LIVING)


def test_the_drones_own_calls_do_not_silence_motes_that_it_cannot_hear_yet(air: Air) -> None:
    air.overhears, air.reach = LIVING, in_turn(from_s=60)
    assert met(air.facts(wait_s=70)) == len(LIVING)


def test_a_signal_lands_it_within_seconds_though_a_visit_goes_on(air: Air) -> None:
    """One request in fifteen gets through, so the visit neither fails nor ends."""
    requests, signalled_s = count(), []

    def passes(to: int) -> bool:
        number = next(requests) if to == LIVING[1] else 0
        if number == 3:
            signalled_s.append(air.flown_s)
            signal.raise_signal(signal.SIGINT)
        return number < 3 or number % 15 == 0

    air.passes, air.reach = passes, lambda _: LIVING[:2]
    facts = air.facts("--roll-call")
    assert facts["cut_short"] and facts["roll_call"] is None and air.flown_s < signalled_s[0] + 3


def test_a_radio_that_is_down_for_a_moment_costs_nothing(air: Air) -> None:
    air.reach, air.is_down = in_turn(), lambda flown_s: 5 < flown_s < 6
    facts = air.facts("--roll-call", "--retire", "0-22")
    assert (facts["roster"]["motes"], facts["radio_trouble"]) == (len(LIVING), "wpan0 is down")


@pytest.mark.parametrize("until_s", [21, 1_000], ids=["over a mote", "for good"])
def test_one_that_is_down_for_longer_writes_nobody_off(air: Air, until_s: int) -> None:
    air.reach, air.is_down = in_turn(), lambda flown_s: 15 < flown_s < until_s
    said = air.fly("--trust-clock", "--roll-call", "--retire", "0-23")
    assert "passed motes unheard: wpan0 is down" in said and "roll call: the roster" not in said
    air.reach, air.is_down = lambda _: LIVING[:5], lambda _: False
    assert air.facts("--roll-call")["roll_call"]["members"] == len(LIVING)


def test_nor_does_its_sortie_count_as_flown(air: Air) -> None:
    air.fly("--sortie", "1/3", "--roll-call", "--retire", "0-23")
    air.is_down = lambda flown_s: 2 < flown_s < 8
    air.reach = lambda _: LIVING[:1]
    assert "passed motes unheard" in air.fly("--sortie", "2/3")
    with pytest.raises(UserError, match="lacks sorties 2,"):
        air.fly("--sortie", "3/3")
    air.is_down = lambda _: False
    air.fly("--sortie", "2/3")
    assert air.facts("--sortie", "3/3")["roll_call"]["stands"]


@pytest.mark.parametrize("sortie", ["next", "last"])
@pytest.mark.parametrize("replies", [1, 2, 3])
def test_a_sortie_that_compares_no_clock_ends_no_flight(air: Air, sortie: str, replies: int) -> None:
    air.reach = lambda _: LIVING[:5]
    air.fly("--sortie", "first", "--roll-call", "--retire", "0-23")
    requests = count()
    air.reach, air.passes = lambda _: LIVING[5:], lambda to: to == BROADCAST or next(requests) < replies
    assert "CHECK CLOCK: the flight has no date" not in air.fly("--sortie", sortie)
    air.reach, air.passes = lambda _: LIVING, lambda _: True
    facts = air.facts("--sortie", "last")
    assert facts["is_dated"] and facts["roll_call"]["heard"] == len(LIVING)


def test_probes_of_the_dead_do_not_put_radios_that_lack_credit_to_sleep(air: Air, monkeypatch) -> None:
    """Each listens after a call only if the next frame is for it."""
    since_the_call: list[int] = []

    def note(to: int) -> tuple[()]:
        air.desk.wait(DRONE_CALL_S * (to == BROADCAST))
        since_the_call[:] = [] if to == BROADCAST else [*since_the_call[:1], to]
        return ()

    air.stranger, air.passes = note, lambda to: to == BROADCAST or to == since_the_call[0]
    link = DroneRadio(lambda: air, SurveyClock(0))
    link._outages_real_s_max = CoprocessorDrone._outages_real_s_max
    monkeypatch.setattr(real_sortie, "DIRECT", "not this survey's")
    monkeypatch.setattr(flying_by_radio, "_link_to", lambda *_: (link, 1))
    assert met(air.facts(wait_s=60)) == len(LIVING)


def cut_short_at(air: Air, signal_s: float, reach: Collection[int]) -> None:
    signals = iter([signal.SIGTERM])

    def reach_until_the_signal(flown_s: float) -> Collection[int]:
        if flown_s > signal_s and (number := next(signals, None)):
            signal.raise_signal(number)
        return reach

    air.reach = reach_until_the_signal


def over(air: Air, motes: Collection[int], *options: object) -> str:
    air.reach, air.is_down = lambda _: motes, lambda _: False
    return air.fly("--trust-clock", *options)


def test_a_sortie_that_is_cut_short_does_not_count_as_flown(air: Air) -> None:
    assert "fly on with --sortie 2/3" in over(air, LIVING[:3], "--sortie", "1/3", "--roll-call", *DEAD)
    cut_short_at(air, 3, LIVING[3:4])
    assert "cut this sortie short" in air.fly("--sortie", "2/3")
    with pytest.raises(UserError, match=r"lacks sorties 2,.* fly --sortie 2/3"):
        over(air, LIVING[5:], "--sortie", "3/3")
    assert "fly on with --sortie 3/3" in over(air, LIVING[4:5], "--sortie", "2/3")
    assert "the roster is version 1, of 6 motes" in over(air, LIVING[5:], "--sortie", "3/3")


@pytest.mark.parametrize("by", ["a signal", "an outage"])
def test_a_first_sortie_that_fell_short_goes_on_by_the_same_command(air: Air, by: str) -> None:
    command = "--sortie", "1/2", "--roll-call", "--new-key", *DEAD
    cut_short_at(air, 3 if by == "a signal" else 600, LIVING[:2])
    air.is_down = lambda flown_s: by == "an outage" and 3 < flown_s < 9
    assert "fly on with --sortie 1/2" in air.fly("--trust-clock", *command)
    with pytest.raises(UserError, match="--sortie 1/2 with no new orders"):
        air.fly(*command, "--retire", 23)
    assert "4 of 7 motes met" in over(air, LIVING[2:4], *command)
    air.reach = lambda _: LIVING[4:]
    facts = air.facts("--sortie", "2/2")
    assert (facts["flight"], facts["roster"]["motes"], facts["key"]) == (0, 6, {"in_use": 1, "next": 1})


@pytest.mark.parametrize("until_s", [9, 1_000], ids=["for a while", "for good"])
def test_a_last_sortie_whose_radio_fails_is_flown_again(air: Air, until_s: int) -> None:
    over(air, LIVING[:4], "--sortie", "1/2", "--roll-call", *DEAD)
    air.reach, air.is_down = lambda _: LIVING[4:5], lambda flown_s: 3 < flown_s < until_s
    said = air.run("--trust-clock", "--sortie", "2/2")
    assert said.exit_code == 1 and "fly this again" in said.stdout and "with --sortie 2/2" in said.stdout
    assert "the roster is version 1, of 6 motes" in over(air, LIVING[5:], "--sortie", "2/2")


def test_a_drone_that_stood_still_writes_nobody_off(air: Air) -> None:
    pauses_s = iter([7])
    air.reach = in_turn()
    air.noise = lambda: air.desk.wait(next(pauses_s, 0) if air.flown_s > 10 else 0) or ()
    said = air.fly("--trust-clock", "--roll-call", *DEAD, wait_s=20)
    assert (
        "stood still for 7 s" in said and "FLY AGAIN: no roll call: it would write off motes 23, 27," in said
    )


@pytest.mark.parametrize("others", [LIVING[1:], ()], ids=["with others", "alone"])
def test_a_retired_mote_that_replies_only_to_a_probe_is_recorded_as_speaking(air: Air, others) -> None:
    air.reach = lambda _: LIVING[1:]
    air.fly("--trust-clock", "--roll-call", "--retire", f"0-{LIVING[0]}")
    requests = count()
    air.reach, air.passes = lambda _: [LIVING[0], *others], lambda to: to != LIVING[0] or not next(requests)
    assert "retired but speaking: motes 24" in air.fly("--trust-clock")
    with open_archive(air.desk.survey.with_name("drone") / "archive.sqlite") as archive:
        assert archive.rosters().members.speaking == {LIVING[0]}


@pytest.mark.parametrize("sorties", [1, 2])
def test_a_mote_that_replies_only_to_a_probe_is_not_written_off(air: Air, sorties: int) -> None:
    requests = count()
    air.passes = lambda to: to != LIVING[0] or not next(requests)
    facts = air.facts("--roll-call", "--sortie", f"1/{sorties}", *DEAD)
    facts = air.facts("--sortie", "2/2") if sorties > 1 else facts
    assert (facts["roll_call"]["heard"], facts["roster"]["motes"]) == (5, 6)


def test_a_sortie_does_not_count_retired_motes_as_met(air: Air) -> None:
    assert "5 of 6 motes met" in over(air, LIVING, "--sortie", "1/2", "--retire", f"1-{LIVING[0]}")


def test_a_mote_that_has_heard_the_drone_for_minutes_is_met_in_four_seconds(air: Air) -> None:
    air.overhears, air.reach = LIVING, in_turn(from_s=200)
    assert met(air.facts(wait_s=230)) == len(LIVING)


def test_so_are_the_neighbours_of_a_mote_that_was_met_among_thousands(tmp_path: Path, monkeypatch) -> None:
    air = air_over(2_000, tmp_path, monkeypatch)
    air.overhears = LIVING
    air.reach = lambda flown_s: LIVING[:1] if 180 < flown_s < 200 else in_turn(from_s=200)(flown_s)
    assert met(air.facts(wait_s=230)) == len(LIVING)


@known_bug("A15")
def test_so_is_one_that_has_spent_half_its_budget(air: Air) -> None:
    for host in air.desk.hosts.values():
        while not host.mote.radio.budget.is_half_spent:
            host.mote.radio.budget.charge()
    air.overhears, air.reach = LIVING, in_turn(from_s=200)
    motes = met(air.facts(wait_s=230))
    with promised():
        assert motes == len(LIVING)


@known_bug("A15")
def test_so_is_one_among_hundreds_that_are_yet_to_be_met(tmp_path: Path, monkeypatch) -> None:
    air = air_over(600, tmp_path, monkeypatch)
    air.overhears, air.reach = LIVING, in_turn(from_s=200)
    motes = met(air.facts(wait_s=230))
    with promised():
        assert motes == len(LIVING)


@known_bug("A15")
def test_a_radio_that_is_deaf_and_does_not_say_so_writes_nobody_off(air: Air) -> None:
    air.reach = lambda flown_s: () if 11 < flown_s < 17 else in_turn()(flown_s)
    facts = air.facts("--roll-call", "--retire", "0-23")
    with promised():
        assert facts["roster"]["motes"] >= len(LIVING)
