"""What the fuzzers of frames and flash share: a real season to start from, and ways to bend it."""

import random
from collections import Counter
from collections.abc import Callable, Sequence
from functools import cache
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any, NamedTuple

from frostline.drone.decode import decode
from frostline.formats.answer import pack_answer
from frostline.formats.survey import Survey
from frostline.sim.flash import Snapshot
from tests.support.mote_host import InputTrace, MoteHost, recorder
from tests.support.small_mesh import play_mesh

_EDGES = [(1 << bits) + step for bits in (0, 1, 5, 6, 7, 8, 14, 16, 20, 24, 32, 42, 48) for step in (-1, 0)]
_LARGEST = (1 << 49) - 1  # that a field can carry


class Recording(NamedTuple):
    survey: Survey
    traces: list[InputTrace]
    images: list[Snapshot]  # by mote, at the end
    files: list[bytes]  # the last flight's answers
    offered: set[tuple[int, bytes]]


@cache
def recording(protocol: str) -> Recording:
    """Three rounds, with motes that boot, refill and learn of a roll call in between."""
    traces: list[InputTrace] = []
    faults = [
        {"at": 0.7, "kind": "wipe", "fraction": 0.1, "until": 0.75},
        {"at": 0.8, "kind": "crash", "fraction": 0.1, "until": 1.0},
    ]
    with TemporaryDirectory() as folder:
        flights = [{"at": 0.9}, {"at": 2.5}]
        simulator = play_mesh(
            Path(folder), protocol, recorder(traces), hours=2.6, fault=faults, flight=flights
        )
        files = [path.read_bytes() for path in sorted(Path(folder).glob("flights/1/*.bin"))]
    mesh = simulator.mesh
    offered = {(entry.offer.mote, entry.offer.payload) for entry in simulator.ledger}
    return Recording(simulator.survey, traces, [flash.snapshot() for flash in mesh.flashes], files, offered)


def run_cases(
    attempt: Callable[[random.Random, Counter[str]], None], seed: int, cases: range
) -> Counter[str]:
    """Make each attempt with a generator of its own, and count what they reach. A failure names its case."""
    reached = Counter[str]()
    for case in cases:
        try:
            attempt(random.Random(f"{seed}/{case}"), reached)
        except Exception as error:
            error.add_note(f"seed {seed}, from case {case}")
            raise
    return reached


def assert_no_wrong_value(host: MoteHost, recorded: Recording, others: int, rng: random.Random) -> None:
    """Decode the mote's answer ahead of some honest ones."""
    file = pack_answer(recorded.survey, host.visit())
    for found in decode(recorded.survey, [file, *rng.sample(recorded.files, others)]).readings:
        assert (found.mote, found.payload) in recorded.offered


def integer(rng: random.Random, likely: Sequence[int]) -> int:
    """Often a value that gets past a check, such as a token or an id; otherwise one that strains it."""
    match rng.randrange(6):
        case 0 | 1:
            return rng.choice(likely)
        case 2:
            return min(max(rng.choice(likely) + rng.choice([-1, 1]), 0), _LARGEST)
        case 3:
            return rng.randrange(rng.choice([2, 5, 50]))
        case 4:
            return rng.choice(_EDGES)
        case _:
            return rng.choice([_LARGEST, rng.getrandbits(rng.randint(1, 49))])


def field(rng: random.Random, annotation: object, likely: Sequence[int]) -> Any:
    if annotation is bytes:
        return rng.choice([rng.randbytes, rng.randbytes, bytes])(rng.choice([0, 8, 75, rng.randrange(112)]))
    if annotation in (int, bool):
        return integer(rng, likely)
    return tuple(integer(rng, likely) for _ in range(rng.choice([0, 1, 2, 3, 6, 12, 24])))


def invent(rng: random.Random, kind: Any, likely: Sequence[int]) -> Any:
    return kind(*(field(rng, annotation, likely) for annotation in kind.__annotations__.values()))


def bend(rng: random.Random, item: Any, likely: Sequence[int]) -> Any:
    """A real message or record with one field changed."""
    name, annotation = rng.choice(list(type(item).__annotations__.items()))
    old, new = getattr(item, name), field(rng, annotation, likely)
    if isinstance(old, tuple) and old and rng.random() < 0.7:
        at = rng.randrange(len(old))
        new = (*old[:at], integer(rng, likely), *old[at + 1 :])
    elif isinstance(old, bytes) and rng.random() < 0.7:
        new = mutate(rng, old)
    return item._replace(**{name: new})


def integers_in(item: tuple[Any, ...]) -> list[int]:
    flat = (each for value in item for each in (value if isinstance(value, tuple) else [value]))
    return [value for value in flat if isinstance(value, int)]


def mutate(rng: random.Random, raw: bytes) -> bytes:
    mutant = bytearray(raw)
    for _ in range(rng.randint(1, 3)):
        at = rng.randrange(min(len(mutant), rng.choice([24, 64, 1 << 20])) + 1)  # heads decide the most
        size = rng.choice([1, 1, 1, 2, 8])
        patch = rng.choice([rng.randbytes(size), bytes(size), b"\xff" * size])
        mutant[at : at + rng.choice([size, size, size, 0, len(mutant)])] = patch
    return bytes(mutant)
