"""Fly a plan's roll call over a finished run's motes, at its speed and at others, and count those missed.

    .venv/bin/python -m benchmarks.planned_flight runs/calm --range-m 105 --times 1 --times 1.5

The drone's own code runs on a radio of 250 kbit/s that loses frames, and on that radio's clock. It stops
only as planned. The archive starts empty, so after a run as long as its window the visits are the longest.
"""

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
from frostline.device.clock import SurveyClock
from frostline.device.drone_radio import DroneTraffic
from frostline.device.radio import BROADCAST
from frostline.drone.archive import open_archive
from frostline.drone.clock_check import ClockCheck
from frostline.drone.encounters import Encounters
from frostline.drone.flight import Flight
from frostline.drone.visit_client import probe_for
from frostline.formats.survey import FRAME_BYTES
from frostline.formats.visit import in_pieces
from frostline.plan.flights import Drone, Flights
from frostline.plan.proposal import Options, read_proposal
from frostline.routes.missions import Mission
from frostline.sim.replayed_motes import ReplayedMotes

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


class _PassingRadio(DroneTraffic):
    """A frame arrives if the mote is in range as it ends, and it is not lost."""

    def __init__(self, motes: ReplayedMotes, sortie: Mission, range_m: float, loss: float, seed: int) -> None:
        super().__init__(SurveyClock(0))
        self.flown_s = 0.0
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

    def _send(self, payload: bytes, to: int) -> None:
        has_arrived = self._arrives(payload, to)
        if to == BROADCAST:
            near = set(np.flatnonzero(self._in_range(slice(None))).tolist()) - self.done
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


def fly_roll_call(run: Path, range_m: float, loss: float, times: float = 1, seed: int = 1) -> Outcome:
    """At so many `times` the speed that a plan of these motes gives, on radios that always listen."""
    motes = ReplayedMotes(run, None)
    survey = motes.setup.survey
    settings = {"quorum": survey.quorum, "holders": survey.holders, "window_hours": survey.window_hours}
    options = Options(readings_per_hour=survey.readings_per_hour, range_m=range_m, loss=loss, **settings)
    planned = Flights(read_proposal(run / "motes.csv", options, "ideal"), Drone()).all[-1]
    sortie = replace(planned.sorties[0], speed_m_s=times * planned.sorties[0].speed_m_s)
    radio = _PassingRadio(motes, sortie, range_m, loss, seed)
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
    return Outcome(sortie.speed_m_s, landing_s / 60, survey.motes - answered, visits_s)


@click.command(help=__doc__)
@click.argument("run", type=Path)
@click.option("--range-m", type=float, required=True)
@click.option("--loss", default=0.1)
@click.option("--times", "factors", type=float, multiple=True, default=[1], help="The plan's speed.")
@click.option("--seed", default=1)
def planned_flight(run: Path, range_m: float, loss: float, factors: Sequence[float], seed: int) -> None:
    click.echo(f"| m/s | minutes | motes missed | first ten visits, s each |\n{'| --: ' * 4}|")
    for times in factors:
        speed_m_s, minutes, missed, visits_s = fly_roll_call(run, range_m, loss, times, seed)
        click.echo(f"| {speed_m_s:.2f} | {minutes:,.0f} | {missed:,} | {np.mean(visits_s[:10]):.1f} |")


if __name__ == "__main__":
    main(planned_flight)
