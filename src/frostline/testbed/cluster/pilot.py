"""A keeper's turn at flying the drone. The first keeper tries first, and the others step in if it cannot.

No clock can be held here, so a flight takes time, and the mesh goes on beneath it. Its files bear the instant
at which it began, and no mote is pulled until every host's clock has surely passed that instant. So whatever
the ledger has as sealed by then was sealed before any answer was given. The answers stay on this host.
"""

import asyncio
import os
import queue
import random
import shutil
import time
from collections import defaultdict
from collections.abc import Callable, Coroutine, Iterator, Sequence
from contextlib import suppress
from copy import deepcopy
from itertools import zip_longest
from pathlib import Path
from typing import Any, TypeVar

from frostline.drone.dump import Drone
from frostline.errors import writing
from frostline.formats.answer import parse_answer_file
from frostline.testbed.cluster.hangar import Ballot, Claim, Council, Memory, Store
from frostline.testbed.cluster.journal import Flown, Journal, sync_folder
from frostline.testbed.cluster.line import Line, Request, Unreachable
from frostline.testbed.cluster.terms import Pact
from frostline.testbed.scenario.resolved import FlightPlan

_CLOCKS_AGREE_WALL_S = 0.2
_MOTES_A_REQUEST = 32
_HOSTS_AT_ONCE = 32  # any more, and the time that a mote is told would be loose

_Result = TypeVar("_Result")


class Pass(Request):
    """The drone's requests to some motes of one host. The reply has those that answered."""

    requests: dict[int, bytes]


class _Grounded(Exception):
    """This try does not count: the keepers no longer back it, or their roster is out of date."""


class Pilot:
    def __init__(
        self,
        pact: Pact,
        keeper: int,
        folder: Path,
        journal: Journal,
        line_to: Callable[[int], Line],
        patience_wall_s: float,
    ) -> None:
        self.pact, self.folder, self.journal, self.line_to = pact, folder, journal, line_to
        self.council = Council(pact.terms.keepers, line_to)
        self._keeper, self._patience_wall_s = keeper, patience_wall_s

    async def run(self) -> None:
        """A flight that cannot be made is tried again until the next is due, or the run is long over."""
        terms = self.pact.terms
        flights = [flight for flight in self.pact.season.flights if flight.at_s <= terms.end_s]
        for flight, following in zip_longest(flights, flights[1:]):
            await asyncio.sleep(terms.wall_s_until(flight.at_s) + self._keeper * self._patience_wall_s / 4)
            while not await self._try(flight):
                if following and terms.now_s() > following.at_s:
                    break
                if -terms.wall_s_until(terms.end_s) > 2 * self._patience_wall_s:
                    return
                await asyncio.sleep(self._patience_wall_s * random.uniform(0.25, 1.25))

    async def _try(self, flight: FlightPlan) -> bool:
        claim = Claim(Ballot(time.time(), self._keeper))
        memory = await self.council.poll(claim)
        if memory and memory.flights <= flight.number:
            renewing = asyncio.create_task(self._renew(claim))
            sortie = _Sortie(self, flight, claim, memory)
            try:
                await asyncio.to_thread(sortie.fly)
            except _Grounded:
                return False
            finally:
                renewing.cancel()
                sortie.end()
        return self.council.flights > flight.number

    async def _renew(self, claim: Claim) -> None:
        while True:
            await asyncio.sleep(self._patience_wall_s / 4)
            await self.council.poll(claim)


class _Sortie:
    """One try at a flight, and the drone's `Link`. The drone has a thread; its calls are made in the loop."""

    def __init__(self, pilot: Pilot, flight: FlightPlan, claim: Claim, memory: Memory) -> None:
        self._pilot, self._flight, self._claim, self._memory = pilot, flight, claim, memory
        self._loop = asyncio.get_running_loop()
        self._rosters = deepcopy(memory.rosters)
        self._drone = Drone(pilot.pact.survey, random.SystemRandom(), self._rosters, self._keep)
        self._lines: dict[int, Line] = {}
        self._transfers = asyncio.Semaphore(_HOSTS_AT_ONCE)
        self._answers: list[tuple[int, int]] = []
        self._began_s: float | None = None
        self._at_take_off = memory.rosters
        self._is_stored = False

    def fly(self) -> None:
        flight, folder = self._flight, self._pilot.folder / str(self._flight.number)
        survey = self._pilot.pact.survey
        shutil.rmtree(folder, ignore_errors=True)
        with writing(folder):
            folder.mkdir(parents=True)
            self._retire()
            for mote, file, *_ in self._drone.pull_moving(flight.motes, self):
                if parse_answer_file(survey, file).body.roster_version > self._rosters.standing.version:
                    raise _Grounded  # a keeper came back with an old disk, and one that knows better is away
                (folder / f"{mote}.bin").write_bytes(file)
                self._answers.append((mote, len(file)))
            if flight.roll_call:
                self._drone.call_roll([mote for mote, _ in self._answers], self, flight.briefs)
            try:
                self._keep()
            except _Grounded:
                if not self._is_stored:  # or else all that is lost is that a roster has closed
                    raise
            for path in folder.iterdir():
                with path.open("rb") as written:
                    os.fdatasync(written)
            sync_folder(folder)
            sync_folder(folder.parent)

    def end(self) -> None:
        for line in self._lines.values():
            line.close()

    def now_s(self) -> float:
        """The drone first asks as it takes off."""
        now_s = self._pilot.pact.terms.now_s()
        if self._began_s is None:
            self._began_s = now_s
            time.sleep(_CLOCKS_AGREE_WALL_S)
        return now_s

    def exchange(
        self, motes: Sequence[int], request_for: Callable[[int], bytes]
    ) -> Iterator[tuple[int, bytes]]:
        replies: queue.SimpleQueue[dict[int, bytes] | None] = queue.SimpleQueue()
        visits = asyncio.run_coroutine_threadsafe(
            self._visit_all(motes, request_for, replies.put), self._loop
        )
        visits.add_done_callback(lambda _: replies.put(None))
        for some in iter(replies.get, None):
            yield from some.items()
        visits.result()

    def _retire(self) -> None:
        """The operator's word holds even if the flight before which it was given was never made."""
        pact = self._pilot.pact
        flights = pact.season.flights[: self._flight.number + 1]
        self._rosters.retire(
            pact.survey, (mote for one in flights for mote in one.retire), pact.terms.now_s()
        )
        self._at_take_off = deepcopy(self._rosters)

    def _keep(self) -> None:
        self._in_loop(self._store())

    def _in_loop(self, work: Coroutine[Any, Any, _Result]) -> _Result:
        return asyncio.run_coroutine_threadsafe(work, self._loop).result()

    async def _store(self) -> None:
        pilot, number = self._pilot, self._flight.number
        memory = Memory(self._claim.ballot, number + 1, deepcopy(self._rosters))
        # Claimed again first, or a keeper that was cut off in mid-flight would store it with itself alone.
        if not (await pilot.council.poll(self._claim) and await pilot.council.poll(Store(memory))):
            raise _Grounded
        if self._is_stored:
            return
        self._is_stored = True
        assert self._began_s is not None
        pilot.journal.add(
            Flown(self.now_s(), number, self._began_s, sorted(self._answers), self._at_take_off)
        )
        pilot.journal.sync()

    async def _visit_all(
        self,
        motes: Sequence[int],
        request_for: Callable[[int], bytes],
        take: Callable[[dict[int, bytes]], None],
    ) -> None:
        async def visit(host: int, share: list[int]) -> None:
            line = self._lines.setdefault(host, self._pilot.line_to(host))
            with suppress(Unreachable):
                await line.dial()
                async with self._transfers:
                    for first in range(0, len(share), _MOTES_A_REQUEST):
                        requests = {
                            mote: request_for(mote) for mote in share[first : first + _MOTES_A_REQUEST]
                        }
                        take(await line.ask(Pass(requests), dict[int, bytes]))

        shares = defaultdict(list)
        for mote in motes:
            shares[self._pilot.pact.host_of[mote]].append(mote)
        await asyncio.gather(*(visit(host, share) for host, share in shares.items()))
