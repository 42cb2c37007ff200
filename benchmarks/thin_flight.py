"""How long a real flight over thin shares takes, with all its waits: python -m benchmarks.thin_flight HOURS

The drone's code is the real one, and so is each mote's server. Their stores are filled at a desk. The radio
is a virtual one of 250 kbit/s that loses frames at random, with no back-off and no collisions. The pilot
hovers over the next ten motes, in the order of their rows, which gives rank as late as any route does.
"""

import argparse
import random
import time
from collections import Counter, defaultdict, deque
from collections.abc import Iterator
from functools import lru_cache, partial
from itertools import count as count_from
from itertools import islice
from math import inf
from pathlib import Path
from tempfile import TemporaryDirectory

from benchmarks.pages import Page
from frostline.device.clock import SurveyClock
from frostline.device.drone_radio import DroneTraffic
from frostline.device.radio import BROADCAST
from frostline.drone.archive import open_archive
from frostline.drone.clock_check import ClockCheck
from frostline.drone.encounters import Encounters
from frostline.drone.flight import Flight, FlightSetup
from frostline.drone.state import SurveyState
from frostline.drone.visit_client import probe_for
from frostline.errors import Malformed
from frostline.formats import page_log, visit
from frostline.formats.cc2420 import OVERHEAD_BYTES
from frostline.formats.health import Link, Vitals, pack_health
from frostline.formats.limits import FRAME_BYTES, HOUR_S, PAYLOAD_BYTES
from frostline.formats.numbers import BASE_STEP
from frostline.formats.reading import reading_id, source_of
from frostline.formats.share import pack_share
from frostline.formats.survey import Survey
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.mote.round_table import round_of
from frostline.mote.sizes import shape_of
from frostline.mote.store.stream import Entry
from frostline.mote.visit import VisitServer
from frostline.sim.drone_link import BYTES_PER_S
from frostline.sim.replayed_motes import AnswerView

_IN_REACH = 10
_NEIGHBOURS = 10
_WHOLE_SHARE = page_log.OPENS_SHARE | page_log.CLOSES_SHARE


class Basin:
    """All that its motes hold after so many hours."""

    def __init__(
        self,
        motes: int,
        k: int,
        hours: int,
        seed: int = 1,
        is_lean: bool = False,
        record_bytes: int = PAYLOAD_BYTES,
        missed: float = 0,
    ) -> None:
        self.seed, self.missed, rng = seed, missed, random.Random(seed)
        key, quorum = rng.randbytes(32), 920 if k > 800 and motes <= 3_000 else None  # as at the top rate
        self.survey = Survey(
            "desk", motes, k, DEFAULT_PROTOCOL, key, max(hours, 48), quorum, record_bytes=record_bytes
        )
        salts = {mote: count_from(BASE_STEP * rng.getrandbits(27), 2) for mote in range(motes)}
        config = self.survey.config_of(0)
        period_hours = round_of(DEFAULT_PROTOCOL).period_s(config, shape_of(config)) / HOUR_S
        count = round(hours / period_hours)
        sizes = [k * hours * (at + 1) // count - k * hours * at // count for at in range(count)]
        self.pages = [
            Page(self.survey, size, rng, 1 + at * period_hours, 0, is_lean, lambda mote: next(salts[mote]))
            for at, size in enumerate(sizes)
        ]
        self.now_s = (hours + 1.0) * HOUR_S
        self.own = defaultdict(list)
        for raw in (raw for page in self.pages for raw in page.readings):
            self.own[source_of(raw)].append(raw)
        self._blanks = [[bytes(len(part)) for part in page.parts(0)] for page in self.pages]
        self.blank_share = lru_cache(2 * count)(self._blank_share)

    def _blank_share(self, number: int, row: int) -> bytes:
        return pack_share(self.pages[number].plan.coding, row, 1, self._blanks[number])


class DeskMote(AnswerView):
    """A `LogView`. It makes sums only for the shares that are picked."""

    def __init__(self, basin: Basin, mote: int, is_real: bool) -> None:
        super().__init__(0, b"", b"")
        self.picked = 0
        self._basin, self._mote, self._is_real = basin, mote, is_real
        rng = random.Random(f"{basin.seed} {mote}")
        self._numbers = [number for number in range(len(basin.pages)) if rng.random() >= basin.missed]

    def entries(self, stream: int, start: int) -> Iterator[Entry]:
        basin, mote = self._basin, self._mote
        if stream == page_log.READINGS:
            for position, raw in enumerate(basin.own[mote][start:], start):
                yield Entry(position, page_log.cut_reading(raw), True, 0)
            yield Entry(len(basin.own[mote]), b"", False, 0)
            return
        if not start:
            yield Entry(0, page_log.visit_record(0), False, 0)
        for position in range(max(start, 1), len(self._numbers) + 1):
            page = basin.pages[number := self._numbers[position - 1]]
            is_picked = self.picked >> position - start & 1
            share = page.share(mote) if is_picked else basin.blank_share(number, page.plan.row_of(mote))
            yield Entry(position, page_log.share_record(page.name, share, _WHOLE_SHARE), True, 0)
        yield Entry(len(self._numbers) + 1, b"", False, 0)

    def start_since(self, stream: int, tick: int) -> int:
        return 0

    def report(self) -> visit.OpenReply:
        told = super().report()
        real = told._replace(has_health=True, wall_s=int(self._basin.now_s), neighbours=_NEIGHBOURS)
        return real if self._is_real else told

    def health(self) -> bytes:
        return pack_health(Vitals(*[1] * len(Vitals._fields))._replace(readings_refused=0), b"")

    def links(self) -> list[Link]:
        return [Link(self._mote + 1 + at, 90, 90) for at in range(_NEIGHBOURS)]


class DeskServer(VisitServer):
    def __init__(self, basin: Basin, mote: int, is_real: bool) -> None:
        self._desk = DeskMote(basin, mote, is_real)
        super().__init__(basin.survey.key_of(mote), self._desk, random.Random(mote))

    def _page(self, request: visit.LogRequest) -> Iterator[bytes]:
        self._desk.picked = int.from_bytes(request.picked, "little") * (request.form == page_log.SUMS)
        return super()._page(request)


class VirtualRadio(DroneTraffic):
    """The motes' time stands still, and the link's runs."""

    def __init__(self, basin: Basin, loss: float, is_real: bool) -> None:
        super().__init__(SurveyClock(0))
        self.left = dict.fromkeys(range(basin.survey.motes))
        self.spent_s = Counter[str]()
        self.motes_cpu_s = self.at_s = 0.0
        self.longest_stall_s, self._sent_cpu_s = 0.0, inf  # of the drone's processor, between two requests
        self._basin, self._loss, self._rng = basin, loss, random.Random(basin.seed)
        self._server = lru_cache(2 * _IN_REACH)(lambda mote: DeskServer(basin, mote, is_real))
        self._queue = deque[tuple[int, bytes]]()
        self._reach: list[int] = []
        self._doing = ""

    def now_s(self) -> float:
        return self._basin.now_s

    def close(self) -> None:
        pass

    def _reopen(self) -> None:
        pass

    def _note_standstill(self) -> None:
        pass

    def _link_s(self) -> float:
        return self.at_s

    def _spend(self, seconds: float, on: str) -> None:
        self.at_s += seconds
        self.spent_s[on] += seconds

    def _arrives(self, frame: bytes) -> bool:
        self._spend((len(frame) + OVERHEAD_BYTES) / BYTES_PER_S, f"air: {self._doing}")
        return self._rng.random() >= self._loss

    def _send(self, payload: bytes, to: int) -> None:
        self._doing = "calls" if to == BROADCAST else _kind_of(self._requests[to][-1].exchange.request)
        has_arrived, began_s = self._arrives(payload), time.process_time()
        if to == BROADCAST:
            self._reach = list(islice(self.left, _IN_REACH))
            self._queue.extend((mote, b"\0") for mote in self._reach if self._rng.random() >= self._loss)
        elif has_arrived and to in self._reach:
            try:
                burst = b"".join(self._server(to).serve(payload))
            except Malformed:
                burst = b""
            self._queue.extend((to, frame) for frame in visit.in_pieces(burst, FRAME_BYTES))
        self.longest_stall_s = max(self.longest_stall_s, began_s - self._sent_cpu_s)
        self._sent_cpu_s = time.process_time()
        self.motes_cpu_s += self._sent_cpu_s - began_s

    def _receive(self, until_s: float) -> tuple[int, bytes] | None:
        while self._queue and self.at_s < until_s:
            if self._arrives((received := self._queue.popleft())[1]):
                return received
        self._spend(
            max(until_s - self.at_s, 0), f"wait: {self._doing * (self._doing in ('calls', 'probes'))}"
        )
        return None


def _kind_of(request: visit.Request) -> str:
    if isinstance(request, visit.LogRequest):
        return ("", "heads", "outline", "rows", "shares", "own readings", "own index")[
            5 * request.stream + request.form
        ]
    if isinstance(request, visit.OwnIndexRequest):
        return "own index"
    is_probe = isinstance(request, visit.OpenRequest) and request.is_probe
    return "probes" if is_probe else type(request).__name__


def fly(basin: Basin, loss: float, is_real: bool) -> VirtualRadio:
    """With `is_real`, motes give their health, and the drone checks its record against each."""
    survey, link, began_s = basin.survey, VirtualRadio(basin, loss, is_real), time.process_time()
    setup = FlightSetup(survey, (), SurveyState.at_deployment(survey.deployed), lambda _: None)
    clock = ClockCheck(True, survey.motes, {})
    setup = setup._replace(clock=clock, expect=link.expect, roster_witnesses=inf, may_be_a_backup=is_real)
    verify = partial(link.verify, partial(probe_for, survey, basin.now_s))
    with TemporaryDirectory() as folder, open_archive(Path(folder, "a"), True, scratch=True) as archive:
        flight = Flight(setup, link, archive)
        for met in flight.fly_past(Encounters(link.call, link._link_s, 300, verify=verify)):
            if flight.decoder.heard.get(met.mote):
                link.left.pop(met.mote, None)
        result = flight.land()
        drone_cpu_s = time.process_time() - began_s - link.motes_cpu_s
        home = {(one.reading, one.state) for one in archive.readings()}
    assert home == {(reading_id(raw), "sealed") for page in basin.pages for raw in page.readings}
    assert not link.left and not result.gaps
    shares = sum(one.codewords for one in flight.visits.values())
    print(f"{len(home):,} readings in {link.at_s:,.0f} s; {shares:,} shares; drone's CPU {drone_cpu_s:.0f} s")
    print(f"the longest pause for decoding was {link.longest_stall_s:.1f} s")
    print("; ".join(f"{what} {spent_s:.0f}" for what, spent_s in sorted(link.spent_s.items())))
    return link


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("hours", type=int)
    parser.add_argument("--motes", type=int, default=3_000)
    parser.add_argument("--k", type=int, default=800)
    parser.add_argument("--loss", type=float, default=0.1)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--no-health", action="store_true", help="as over the record of a finished run")
    parser.add_argument("--lean", action="store_true", help="the thinner shares of calm weather")
    parser.add_argument("--record-bytes", type=int, default=PAYLOAD_BYTES)
    parser.add_argument("--missed", type=float, default=0, help="the share of the pages that each mote lacks")
    given = parser.parse_args()
    fly(
        Basin(given.motes, given.k, given.hours, given.seed, given.lean, given.record_bytes, given.missed),
        given.loss,
        not given.no_health,
    )
