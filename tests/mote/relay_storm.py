"""Relays fail in mid-round and come back, under replays, while each count is compared with the truth.

`frostline check` sees a count that is too high only once it makes a quorum blind. This sees one vote too
many, and any seal of a reading that was in no sealed batch.

`python -m tests.mote.relay_storm FIRST LAST [LINK_LAYER]` plays those seeds. It needs the plain source.
"""

import argparse
import random
import sys
from collections import Counter, defaultdict
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any
from unittest.mock import patch

from frostline.formats.frames import Assignment, Decision, Vote
from frostline.formats.reading import reading_id
from frostline.formats.survey import DIRECT, HOUR_S
from frostline.mote.events import Grafted
from frostline.mote.link.retransmit import RetryPolicy
from frostline.mote.round.aggregate import VoteCount
from frostline.mote.round.participant import Participant
from frostline.mote.round.root import Root
from frostline.mote.round.round import Round
from frostline.mote.round.states import RoundState
from frostline.mote.round.tree import Tree
from frostline.record.mote_events import read_mote_events
from frostline.testbed.faults import Crash, Freeze, Partition, Wipe
from frostline.testbed.sim.simulator import Simulator
from tests.support.small_mesh import small_mesh

_MOTES = 130
_K = 70  # so that a round can seal without a fair branch, and some relays close batches
_HOURS = 3
_LOOK_EVERY_S = 0.5
_STRIKE_CHANCE = 0.6  # at each look
_STRAGGLERS = 8  # a state that fewer relays are in is struck less often, since it lasts much longer
_OUTAGES_S = 1, 10, 30, 60, 120, 300  # from too short to be noticed to longer than any graft takes
_KINDS = Freeze, Freeze, Partition, Partition, Partition, Crash, Wipe
_STATES = RoundState.COLLECTING, RoundState.REPORTED, RoundState.DISSEMINATING, RoundState.VOTED


class Truth:
    """What the motes really voted for and packed, by round. `breaches` are the root's and sources' errors."""

    def __init__(self) -> None:
        self.breaches: list[str] = []
        self.sealed: set[str] = set()  # the readings of the batches that sealed
        self.taken_back = Counter[str]()
        self._votes: dict[int, dict[int, Vote]] = defaultdict(dict)  # by round and mote
        self._batches: dict[tuple[int, int], list[bytes]] = {}  # by round and number

    def watching(self) -> ExitStack:
        stack = ExitStack()
        for owner, name, see in (
            (Participant, "vote", self._see_vote),
            (Participant, "pack", self._see_batch),
            (Root, "decision", self._see_decision),
            (Tree, "take_back", self._see_return),
        ):
            stack.enter_context(patch.object(owner, name, _followed_by(getattr(owner, name), see)))
        return stack

    def _see_vote(self, vote: Vote, voter: Participant) -> None:
        votes = self._votes[voter.name.nonce]
        if voter.config.mote in votes:
            self.breaches.append(f"mote {voter.config.mote} voted twice in round {voter.name.nonce}")
        votes[voter.config.mote] = vote

    def _see_return(self, _: None, tree: Tree, peer: int) -> None:
        self.taken_back["parents taken back" if peer == tree.parent else "children taken back"] += 1

    def _see_batch(self, _: bytes, closer: Participant, number: int, readings: list[bytes]) -> None:
        if self._batches.setdefault((closer.name.nonce, number), readings) != readings:
            self.breaches.append(f"round {closer.name.nonce} has two batches numbered {number}")

    def _see_decision(
        self, decision: Decision, root: Root, _: Assignment, count: VoteCount, __: float
    ) -> None:
        votes = self._votes[root._nonce].values()
        for number, counted in enumerate(count.backed):
            if counted > (true := sum(vote.backed for vote in votes if not vote.short >> number & 1)):
                self.breaches.append(f"round {root._nonce} counted {counted} votes of {true}")
            if decision.sealed >> number & 1:
                self.sealed.update(map(reading_id, self._batches[root._nonce, number]))


def _followed_by(method: Callable[..., Any], see: Callable[..., None]) -> Callable[..., Any]:
    def call(*arguments: Any) -> Any:
        result = method(*arguments)
        see(result, *arguments)
        return result

    return call


def _relays_in(simulator: Simulator, state: RoundState) -> list[tuple[int, Round]]:
    rounds = ((mote, core.rounds.election.running) for mote, core in simulator.mesh.cores.items())
    return [
        (mote, current)
        for mote, current in rounds
        if current and current.state is state and current.tree.children and current.tree.parent is not None
    ]


def _strike(simulator: Simulator, relay: int, current: Round, number: int, rng: random.Random) -> None:
    """A relay that is cut off with some of its peers goes on counting them."""
    peers = sorted(current.tree.heard_s)
    motes = [relay, *rng.sample(peers, min(rng.choice((0, 0, 1, 2)), len(peers)))]
    now_s = simulator.mesh.now_s()
    until_s = now_s + rng.choice(_OUTAGES_S) * rng.uniform(0.5, 1.5)
    fault = rng.choice(_KINDS)(number=number, at_s=now_s, motes=tuple(motes), until_s=until_s)
    simulator.runner.faults.inject(fault)


def play_storm(
    seed: int, out: Path, link_layer: str = DIRECT, fade: float = 0
) -> tuple[list[str], Counter[str]]:
    """The breaches, and how much was tried."""
    rng = random.Random(seed)
    throughout = {"at": 0, "until": _HOURS, "motes": list(range(_MOTES))}
    echo = throughout | {
        "kind": "echo",
        "chance": rng.choice((0.02, 0.3)),
        "delay": rng.choice((0.002, 0.02, 0.1)),
    }
    radio = {"neighbours": rng.choice((8, 12)), "loss": rng.choice((0.05, 0.2)), "link_layer": link_layer}
    faults = [echo, throughout | {"kind": "fade", "chance": fade, "minutes": 2}] if fade else [echo]
    truth = Truth()
    met = Counter[str]()
    with truth.watching():
        simulator = small_mesh(out, seed=seed, motes=_MOTES, k=_K, hours=_HOURS, radio=radio, fault=faults)
        struck = Counter[int]()  # by round
        most = rng.choice((2, 4, 8))  # in a round; with no limit, none would come to its decision
        while simulator.hour < _HOURS:
            simulator.run_until(simulator.hour + _LOOK_EVERY_S / HOUR_S)
            relays = _relays_in(simulator, rng.choice(_STATES)) if rng.random() < _STRIKE_CHANCE else []
            if len(relays) > rng.randrange(_STRAGGLERS):
                relay, current = rng.choice(relays)
                if struck[current.name.nonce] < most * (1 + (current.ranges is not None)) // 2:
                    struck[current.name.nonce] += 1
                    _strike(simulator, relay, current, struck.total(), rng)
        met["faults"] = struck.total()
        simulator.finish()
    sealed = {entry.reading for entry in simulator.ledger if entry.sealed_at_s}
    met["sealed"] = len(sealed)
    met.update(truth.taken_back)
    for _, _, event in read_mote_events(out):
        if isinstance(event, Grafted):
            met["grafts with indices" if event.motes else "grafts before the report"] += 1
    false = [f"{reading} was sealed, but is in no sealed batch" for reading in sorted(sealed - truth.sealed)]
    return truth.breaches + false, met


def _give_up_soon(tree: Tree, peer: int) -> RetryPolicy:
    """No count may rest on how long a mote waits. With this, many a living peer is lost and taken back."""
    return tree.link_policy(peer).short()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seeds", type=int, nargs=2)
    parser.add_argument("link_layer", nargs="?", default=DIRECT)
    parser.add_argument("--fade", type=float, default=0, help="each link's share of time dead")
    parser.add_argument("--impatient", action="store_true", help="motes give up their peers far too soon")
    asked = parser.parse_args()
    policy = _give_up_soon if asked.impatient else Tree.retry_policy
    total = Counter[str]()
    for one in range(asked.seeds[0], asked.seeds[1] + 1):
        with TemporaryDirectory() as scratch, patch.object(Tree, "retry_policy", policy):
            found, tried = play_storm(one, Path(scratch), asked.link_layer, asked.fade)
        total.update(tried, breaches=len(found))
        print(one, dict(tried), *found[:5], flush=True)
    print("in all:", dict(total))
    sys.exit(total["breaches"] > 0)
