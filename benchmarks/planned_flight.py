"""Fly a plan's roll call over a finished run's motes, at its speed and at others, and count those missed.

    .venv/bin/python -m benchmarks.planned_flight runs/calm --range-m 105 --times 1 --times 1.5
    .venv/bin/python -m benchmarks.planned_flight runs/month --range-m 200 --play runs/plan-1/scenario.toml

The drone's own code runs on a radio of 250 kbit/s that loses frames, and on that radio's clock. It stops
only as planned. The archive starts empty, so after a run as long as its window the visits are the longest.
What a flight *takes* is its visits, and its route at full speed.
"""

import math
import random
from collections import deque
from collections.abc import Sequence
from dataclasses import replace
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple

import click
import numpy as np

from frostline.cli.main import main
from frostline.compiled import restart_compiled
from frostline.device.clock import SurveyClock
from frostline.device.drone_radio import DroneTraffic
from frostline.device.radio import BROADCAST
from frostline.drone.archive import open_archive
from frostline.drone.clock_check import ClockCheck
from frostline.drone.encounters import Encounters
from frostline.drone.flight import Flight
from frostline.drone.visit_client import probe_for
from frostline.formats.survey import FRAME_BYTES, HOUR_S
from frostline.formats.visit import in_pieces
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.plan.flights import Drone, Flights
from frostline.plan.proposal import Options, read_proposal
from frostline.plan.sampling import Sampling
from frostline.routes.missions import SPEED_M_S, Mission
from frostline.routes.paths import met_along
from frostline.sim.faults import Destroy
from frostline.sim.replayed_motes import ReplayedMotes
from frostline.sim.scenario.resolve import load_scenario
from frostline.sim.simulator import Simulator

_BYTE_S = 8 / 250_000
_AROUND_BYTES = 17  # a frame's preamble, header and checksum
_BEFORE_S = 0.0015  # the mean back-off, the look at the channel and the turn to sending
_IDLE_S = 3  # are skipped after a call with nobody new in range. That saves work, and never helps it


class Outcome(NamedTuple):
    """Of one flight."""

    speed_m_s: float
    minutes: float
    missed: int
    visits_s: list[float]
    busy_s: float  # in all visits, with their calls
    takes_minutes: float


class _PassingRadio(DroneTraffic):
    """A frame arrives if the mote is in range as it ends, and it is not lost."""

    def __init__(self, motes: ReplayedMotes, sortie: Mission, range_m: float, loss: float, seed: int) -> None:
        super().__init__(SurveyClock(0))
        self.flown_s = self.busy_s = 0.0
        self.dead: set[int] = set()
        self._busy_since_s: float | None = None
        self.done: set[int] = set()
        self._motes, self._range_m, self._loss, self._rng = motes, range_m, loss, random.Random(seed)
        self._places_m = np.array([(*place_m, 0) for place_m in motes.setup.positions_m])
        times_s = np.column_stack([sortie.arrivals_s, sortie.arrivals_s + sortie.holds_s]).ravel()
        self._track = times_s, sortie.waypoints_m.repeat(2, axis=0).T
        self._coming: deque[tuple[int, bytes]] = deque()

    def now_s(self) -> float:
        return self._motes.now_s()

    def close(self) -> None:
        self._coming.clear()

    _reopen = close

    def _note_standstill(self) -> None:
        """Real time means nothing here."""

    def _link_s(self) -> float:
        return self.flown_s

    def _in_range(self, which: int | slice) -> np.ndarray:
        arrivals_s, axes_m = self._track
        drone_m = [np.interp(self.flown_s, arrivals_s, axis_m) for axis_m in axes_m]
        return np.linalg.norm(self._places_m[which] - drone_m, axis=-1) <= self._range_m

    def _arrives(self, frame: bytes, mote: int) -> bool:
        self.flown_s += _BEFORE_S + _BYTE_S * (len(frame) + _AROUND_BYTES)
        return self._rng.random() >= self._loss and (mote == BROADCAST or bool(self._in_range(mote)))

    def count_busy_time(self, has_work: bool) -> None:
        """The drone is busy from a call that has somebody new in range until the next call."""
        self.busy_s += 0 if self._busy_since_s is None else self.flown_s - self._busy_since_s
        self._busy_since_s = self.flown_s if has_work else None

    def _send(self, payload: bytes, to: int) -> None:
        has_arrived = self._arrives(payload, to) and to not in self.dead
        if to == BROADCAST:
            near = set(np.flatnonzero(self._in_range(slice(None))).tolist()) - self.done - self.dead
            self.count_busy_time(bool(near))
            self.flown_s += 0 if near else _IDLE_S
            self._coming += ((mote, b"\0") for mote in sorted(near) if self._rng.random() >= self._loss)
        elif has_arrived and (reply := self._motes.serve(to, payload)):
            self._coming += ((to, frame) for frame in in_pieces(reply, FRAME_BYTES))

    def _receive(self, until_s: float) -> tuple[int, bytes] | None:
        while self._coming:
            mote, frame = self._coming.popleft()
            if self._arrives(frame, mote):
                return mote, frame
        self.flown_s = max(self.flown_s, until_s)
        return None


def play(scenario: Path, run: Path, buried: int) -> None:
    """With all k readings in every hour. The last so many motes are `buried` after two days."""
    played = load_scenario(scenario)
    motes = tuple(range(len(played.basin) - buried, len(played.basin)))
    faults = [Destroy(number=0, at_s=48 * HOUR_S, motes=motes, until_s=None)] if buried else played.faults
    Simulator(replace(played, faults=faults).fully_loaded(), run, DEFAULT_PROTOCOL).run()


def fly_roll_call(
    run: Path, range_m: float, loss: float, times: float = 1, seed: int = 1, dead: int = 0
) -> Outcome:
    """At so many `times` the speed that a plan of these motes gives, on radios that always listen.

    Its stops are shortened likewise. The first so many motes on its way are `dead`.
    """
    motes = ReplayedMotes(run, None)
    survey = motes.setup.survey
    options = Options(
        range_m=range_m,
        loss=loss,
        quorum=survey.quorum,
        holders=survey.holders,
        window_hours=survey.window_hours,
        flash_bytes=survey.flash_bytes,
        every=lambda _: Sampling(survey.readings_per_hour, survey.record_bytes, 1),
    )
    planned = Flights(read_proposal(run / "motes.csv", options, "ideal"), Drone()).all[-1]
    sortie = planned.sorties[0]
    stops = [one._replace(hover_s=math.ceil(one.hover_s / times)) for one in sortie.stops]
    sortie = replace(sortie, speed_m_s=times * sortie.speed_m_s, stops=stops)
    radio = _PassingRadio(motes, sortie, range_m, loss, seed)
    met_m = met_along(sortie.round_trip_m, motes.setup.positions_m, range_m)
    last = max((run / "flights").iterdir(), key=lambda folder: int(folder.name))
    radio.dead = {mote for mote in range(survey.motes) if not (last / f"{mote}.bin").exists()}
    radio.dead.update(sorted(met_m, key=met_m.__getitem__)[:dead])
    setup = motes.setup._replace(clock=ClockCheck(True, survey.motes, {}), expect=radio.expect)
    verify = partial(radio.verify, partial(probe_for, survey, radio.now_s()))
    landing_s = sortie.time_s
    meet = Encounters(radio.call, radio._link_s, planned.wait_s, lambda: radio.flown_s > landing_s, verify)
    visits_s = []
    with (
        TemporaryDirectory() as folder,
        open_archive(Path(folder, "a"), create=True, scratch=True) as archive,
    ):
        flight, before_s = Flight(setup, radio, archive), 0.0
        for visit in flight.fly_past(meet):
            if flight.decoder.heard.get(visit.mote):
                radio.done.add(visit.mote)
            visits_s.append(radio.flown_s - before_s)
            before_s = radio.flown_s
    answered = sum(visit.state != "silent" for visit in flight.visits.values())
    radio.count_busy_time(False)
    takes_s = radio.busy_s + replace(sortie, speed_m_s=SPEED_M_S, stops=()).time_s
    missed = survey.motes - len(radio.dead) - min(answered, len(radio.done))
    return Outcome(sortie.speed_m_s, landing_s / 60, missed, visits_s, radio.busy_s, takes_s / 60)


@click.command(help=__doc__)
@click.argument("run", type=Path)
@click.option("--range-m", type=float, required=True)
@click.option("--loss", default=0.1)
@click.option("--times", "factors", type=float, multiple=True, default=[1], help="The plan's speed.")
@click.option("--seed", default=1)
@click.option("--dead", default=0, help="The first so many motes on the way die just before the flight.")
@click.option("--play", "scenario", type=Path, help="First play this scenario into RUN, at its full load.")
@click.option("--buried", default=0, help="With it, so many motes are destroyed after two days.")
def planned_flight(
    run: Path,
    range_m: float,
    loss: float,
    factors: Sequence[float],
    seed: int,
    dead: int,
    scenario: Path | None,
    buried: int,
) -> None:
    if scenario:
        play(scenario, run, buried)
    click.echo(f"| m/s | minutes | it takes | motes missed | first ten visits, s each |\n{'| --: ' * 5}|")
    for times in factors:
        speed_m_s, minutes, missed, visits_s, _, takes = fly_roll_call(run, range_m, loss, times, seed, dead)
        click.echo(
            f"| {speed_m_s:.2f} | {minutes:,.1f} | {takes:,.1f} | {missed:,} | {np.mean(visits_s[:10]):.1f} |"
        )


if __name__ == "__main__":
    restart_compiled()
    main(planned_flight)
