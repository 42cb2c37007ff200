"""The motes of a finished run, as one of its flights found them.

The motes themselves are gone, and one booted from saved flash would rightly call itself `behind`. So each is
played by the mote's own `Serving` over the whole answer that it gave that flight. Time stands still, a mote
that gave no answer is silent, and what the drone tells a stand-in changes nothing in the run.
"""

import random
from collections import defaultdict
from collections.abc import Iterable
from functools import lru_cache
from pathlib import Path

from frostline.drone.flight import roster_after
from frostline.drone.sortie import Site
from frostline.errors import Malformed, UserError
from frostline.formats import visit
from frostline.formats.answer import Answer, BatchState, parse_answer_file
from frostline.formats.frames import RosterPart, RoundName
from frostline.formats.roster import Roster
from frostline.formats.survey import HOUR_S
from frostline.formats.survey_file import read_survey
from frostline.formats.visit import Line, Report
from frostline.mote.serving import Serving
from frostline.testbed.figures import rows_of
from frostline.testbed.sheets import read_layout


class StandIns:
    """`site` is for a `Sortie`, and `serve` and `now_s` for a `DroneLink`."""

    def __init__(self, run: Path, flight: int | None = None) -> None:
        """The last flight, unless another is named."""
        self._survey = survey = read_survey(run / "survey.toml")
        positions_m, _ = read_layout(run / "motes.csv", "")
        try:
            flights = list(rows_of(run / "flights.csv"))
            if not flights:
                raise UserError(f"{run} had no flight; add a [[flight]] to its scenario and run it again")
            flight = len(flights) - 1 if flight is None else flight
            if not 0 <= flight < len(flights):
                raise UserError(f"{run} has no flight {flight}; give --flight from 0 to {len(flights) - 1}")
            self._now_s = float(flights[flight]["at"]) * HOUR_S
            roster = Roster.everyone(survey.deployed)
            for answered in _roll_calls(run, flights[:flight], float(flights[flight]["at"])):
                roster = roster_after(roster, answered, survey)
            if len(positions_m) != survey.deployed or not 0 <= self._now_s < float("inf"):
                raise ValueError("its files disagree")
        except (KeyError, IndexError, TypeError, ValueError) as error:
            raise UserError(f"{run} is damaged ({error!r}); run its scenario again") from error
        self.site = Site(survey, positions_m, roster, keep_roster=lambda roster: None)
        self._folder = run / "flights" / str(flight)
        self._serving = lru_cache(maxsize=1)(self._load)  # the drone talks to one mote at a time

    def now_s(self) -> float:
        return self._now_s

    def serve(self, mote: int, frame: bytes) -> bytes | None:
        try:
            return self._serving(mote).serve(frame)
        except (Malformed, FileNotFoundError):
            return None

    def _load(self, mote: int) -> Serving:
        answer = parse_answer_file(self._survey, (self._folder / f"{mote}.bin").read_bytes()).body.unpack()
        stock = AnswerStock(answer, self._now_s)
        return Serving(self._survey.key_of(answer.mote), stock, random.Random(answer.challenge))


def _roll_calls(run: Path, flights: Iterable[dict[str, str]], before_hour: float) -> list[set[int]]:
    """Who answered each, in order. A run on many machines also has those whose answers stayed elsewhere."""
    elsewhere: dict[float, set[int]] = defaultdict(set)
    if (run / "roll_calls.csv").exists():
        for row in rows_of(run / "roll_calls.csv"):
            elsewhere[float(row["at"])].add(int(row["mote"]))
    calls = [(at, answered) for at, answered in elsewhere.items() if at < before_hour]
    for flight in flights:
        if int(flight["roll_call"]):
            answers = rows_of(run / "flights" / flight["flight"] / "answers.csv")
            calls.append((float(flight["at"]), {int(row["mote"]) for row in answers}))
    return [answered for _, answered in sorted(calls, key=lambda call: call[0])]


class AnswerStock:
    """The `Stock` that a whole answer shows."""

    def __init__(self, answer: Answer, now_s: float) -> None:
        self._answer, self._now_s = answer, now_s
        self._rows: dict[tuple[int, ...], tuple[bytes, ...]] = defaultdict(tuple)  # by round and number
        held: dict[tuple[int, int, int], int] = defaultdict(int)
        sealed: dict[tuple[int, int, int], int] = {}
        for (start_tick, nonce, number, reach_hours), _, row, state in answer.codewords:
            self._rows[start_tick, nonce, number] += (row,)
            key = start_tick, nonce, reach_hours
            held[key] |= 1 << number
            if state != BatchState.OPEN:
                sealed[key] = sealed.get(key, 0) | (state == BatchState.SEALED) << number
        self._lines = [Line(*key, numbers, sealed.get(key, -1) + 1) for key, numbers in held.items()]

    def stamp_s(self) -> float:
        return self._now_s

    def report(self) -> Report:
        flags = visit.EXACT | visit.CURRENT * self._answer.current
        return Report(flags, self._answer.roster_version, len(self.pending()), 0, 0, 0, b"")

    def catalogue(self) -> list[Line]:
        return self._lines

    def rows(self, name: RoundName, number: int) -> tuple[bytes, ...]:
        return self._rows.get((*name, number), ())

    def pending(self) -> list[bytes]:
        return [raw for raw, sealed in self._answer.readings if not sealed]

    def take_stock(self) -> None:
        pass

    def take_time(self, now_s: float) -> None:
        pass

    def take_roster_part(self, part: RosterPart) -> None:
        pass
