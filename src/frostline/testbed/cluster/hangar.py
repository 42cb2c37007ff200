"""There is one drone, though any keeper may be the one to fly it.

A roster's version must stand for one set of members, so two keepers must never each call the roll from the
same roster. The drone's memory is therefore a register on a majority of the keepers, as in Paxos: a keeper
*claims* it with a ballot and is told what was last stored, and may *store* only while no later ballot has
claimed it. A claim also keeps other keepers off for a while, so that they do not spoil a flight; safety does
not rest on that.
"""

import asyncio
import time
from collections.abc import Callable
from contextlib import closing
from pathlib import Path
from typing import NamedTuple

import msgspec

from frostline.drone.rosters import Rosters
from frostline.errors import UserError
from frostline.testbed.cluster.journal import replace_durably
from frostline.testbed.cluster.line import Line, Request, Unreachable


class Ballot(NamedTuple):
    unix_s: float
    keeper: int


_NO_BALLOT = Ballot(0.0, 0)


class Memory(NamedTuple):
    ballot: Ballot
    flights: int  # all before this one are flown, or missed for good
    rosters: Rosters


class Claim(Request):
    ballot: Ballot


class Store(Request):
    memory: Memory


class Vote(NamedTuple):
    granted: bool
    memory: Memory


class Hangar:
    """One keeper's part of the register. One that lost it has no vote until it hears of a later flight."""

    def __init__(self, path: Path, deployed: int, is_before_flights: bool, lease_wall_s: float) -> None:
        self._path, self._lease_wall_s = path, lease_wall_s
        self._promised, self._memory = _NO_BALLOT, Memory(_NO_BALLOT, 0, Rosters.at_deployment(deployed))
        self._leased_until_wall_s = 0.0
        if path.exists():
            try:
                self._promised, self._memory = msgspec.json.decode(
                    path.read_bytes(), type=tuple[Ballot, Memory]
                )
            except msgspec.DecodeError as error:
                raise UserError(f"{path} is damaged; remove it") from error
        elif is_before_flights:
            self._save()

    async def claim(self, request: Claim) -> Vote:
        ballot = request.ballot
        is_leased = ballot.keeper != self._promised.keeper and time.monotonic() < self._leased_until_wall_s
        if is_leased or ballot < self._promised or not self._path.exists():
            return Vote(False, self._memory)
        self._leased_until_wall_s = time.monotonic() + self._lease_wall_s
        if ballot != self._promised:
            self._promised = ballot
            self._save()
        return Vote(True, self._memory)

    async def store(self, request: Store) -> Vote:
        if request.memory.ballot < self._promised:
            return Vote(False, self._memory)
        had_a_vote = self._path.exists()
        self._promised, self._memory = request.memory.ballot, request.memory
        self._save()
        return Vote(had_a_vote, self._memory)

    def _save(self) -> None:
        replace_durably(self._path, msgspec.json.encode((self._promised, self._memory)))


class Council:
    """The keepers, as one of them sees them."""

    def __init__(self, keepers: int, line_to: Callable[[int], Line]) -> None:
        self.flights = 0  # the most that any has told of
        self._keepers, self._line_to = keepers, line_to
        self._asking: set[asyncio.Task[Vote | None]] = set()

    async def poll(self, request: Claim | Store) -> Memory | None:
        """The newest memory among a majority that grants it, without waiting for the rest."""
        asked = [asyncio.create_task(self._ask(keeper, request)) for keeper in range(self._keepers)]
        self._asking = {task for task in self._asking if not task.done()} | set(asked)
        granted = []
        for asking in asyncio.as_completed(asked):
            if vote := await asking:
                self.flights = max(self.flights, vote.memory.flights)
                granted += [vote.memory] * vote.granted
            if 2 * len(granted) > self._keepers:
                return max(granted, key=lambda memory: memory.ballot)
        return None

    async def _ask(self, keeper: int, request: Request) -> Vote | None:
        with closing(self._line_to(keeper)) as line:
            try:
                return await line.ask(request, Vote)
            except Unreachable:
                return None
