"""Relays fail in mid-round and come back, under replays, while each count is compared with the truth.

`frostline check` sees a count that is too high only once it makes a quorum blind. This sees one vote too
many, and any seal of a reading that was in no sealed batch.

`python -m tests.support.mote.relay_storm FIRST LAST [LINK_LAYER]` plays those seeds.
It needs the plain source.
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

from frostline.formats.batch import bodies_of
from frostline.formats.limits import PAYLOAD_BYTES
from frostline.formats.marks import HOLDS
from frostline.formats.survey import DIRECT, HOUR_S
from frostline.mote.pages import courier
from frostline.mote.pages.branch import Branch
from frostline.mote.pages.closing import Closing
from frostline.mote.pages.owner import Owner
from frostline.mote.pages.page import Page
from frostline.mote.pages.stakes import Stakes
from frostline.mote.pages.tally import Tally
from frostline.sim.faults import Crash, Freeze, Partition, Wipe
from frostline.sim.simulator import Simulator
from tests.support.small_mesh import small_mesh
from tests.support.stages import STAGES, branch_of, children_of, is_owner, stage_of

_MOTES = 130
_K = 70  # so that a round can seal without a fair branch
_HOURS = 3
_LOOK_EVERY_S = 0.5
_STRIKE_CHANCE = 0.6  # at each look
_STRAGGLERS = 8  # a state that fewer relays are in is struck less often, since it lasts much longer
_OUTAGES_S = 1, 10, 30, 60, 120, 300  # from too short to be noticed to longer than any graft takes
_KINDS = Freeze, Freeze, Partition, Partition, Partition, Crash, Wipe


class Truth:
    """What the motes really stored and packed, by page. `breaches` are the owners' errors."""

    def __init__(self) -> None:
        self.breaches: list[str] = []
        self.sealed: set[bytes] = set()  # the payloads of the pages that sealed
        self.met = Counter[str]()
        self._holders: dict[bytes, set[int]] = defaultdict(set)
        self._bodies: dict[bytes, list[bytes]] = {}

    def watching(self) -> ExitStack:
        stack = ExitStack()
        for owner, name, see in (
            (Stakes, "take_piece", self._see_share),
            (Closing, "close", self._see_page),
            (Owner, "_decide", self._see_decision),
        ):
            stack.enter_context(patch.object(owner, name, _followed_by(getattr(owner, name), see)))
        return stack

    def _see_share(self, _: None, stakes: Stakes, page: Page, *__: Any) -> None:
        mote, closed = stakes._mote.config.mote, list(self._bodies)
        if stakes._stake_in(page.name).positions and mote not in self._holders[page.name]:
            self._holders[page.name].add(mote)
            if any(mote in self._holders[later] for later in closed[closed.index(page.name) + 1 :]):
                self.breaches.append(f"mote {mote} stored page {page.name.hex()} after a later one")

    def _see_page(self, closed: tuple[Any, list[bytes]], closing: Closing, *_: Any) -> None:
        name, bodies = closing._branch.wave.name, [body for batch in closed[1] for body in bodies_of(batch)]
        if self._bodies.setdefault(name, bodies) != bodies:
            self.breaches.append(f"two pages are named {name.hex()}")

    def _see_decision(self, _: None, owner: Owner, branch: Branch, tally: Tally, is_sealed: bool) -> None:
        if (counted := tally.voters()) > (true := len(self._holders[owner.name])):
            self.breaches.append(f"page {owner.name.hex()} counted {counted} votes of {true}")
        if empty := set(branch.marks.listed(HOLDS)) - self._holders[owner.name]:
            self.breaches.append(f"page {owner.name.hex()} counted motes {sorted(empty)}, which lack it")
        self.met["pages that took another wave"] += branch.wave.repeat > 0
        if is_sealed:
            self.sealed.update(body[-PAYLOAD_BYTES:] for body in self._bodies[owner.name])


def _followed_by(method: Callable[..., Any], see: Callable[..., None]) -> Callable[..., Any]:
    def call(*arguments: Any) -> Any:
        result = method(*arguments)
        see(result, *arguments)
        return result

    return call


def _relays_in(simulator: Simulator, stage: str) -> list[tuple[int, Branch]]:
    cores = simulator.mesh.cores.items()
    return [
        (mote, branch_of(core))
        for mote, core in cores
        if children_of(core) and stage_of(core) == stage and not is_owner(core)
    ]


def _strike(simulator: Simulator, relay: int, current: Branch, number: int, rng: random.Random) -> None:
    """A relay that is cut off with some of its peers goes on counting them."""
    peers = current.peers()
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
            relays = _relays_in(simulator, rng.choice(STAGES)) if rng.random() < _STRIKE_CHANCE else []
            if len(relays) > rng.randrange(_STRAGGLERS):
                relay, current = rng.choice(relays)
                if struck[current.wave.name] < most * (1 + (current.terms is not None)) // 2:
                    struck[current.wave.name] += 1
                    _strike(simulator, relay, current, struck.total(), rng)
        met["faults"] = struck.total()
        simulator.finish()
    sealed = {entry.offer.payload for entry in simulator.ledger if entry.sealed_at_s}
    met["sealed"] = len(sealed)
    met.update(truth.met)
    false = [
        f"{reading.hex()} was sealed, but is in no sealed batch" for reading in sorted(sealed - truth.sealed)
    ]
    return truth.breaches + false, met


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seeds", type=int, nargs=2)
    parser.add_argument("link_layer", nargs="?", default=DIRECT)
    parser.add_argument("--fade", type=float, default=0, help="each link's share of time dead")
    parser.add_argument("--impatient", action="store_true", help="motes give up their peers far too soon")
    asked = parser.parse_args()
    patience_s = 5 if asked.impatient else courier._GIVE_UP_S  # no count may rest on how long a mote waits
    total = Counter[str]()
    for one in range(asked.seeds[0], asked.seeds[1] + 1):
        with TemporaryDirectory() as scratch, patch.object(courier, "_GIVE_UP_S", patience_s):
            found, tried = play_storm(one, Path(scratch), asked.link_layer, asked.fade)
        total.update(tried, breaches=len(found))
        print(one, dict(tried), *found[:5], flush=True)
    print("in all:", dict(total))
    sys.exit(total["breaches"] > 0)
