"""A mote's tables: for each its cap, the bits that an entry would pack into, and how full it is now.

Ids take 20 bits, a join nonce 34, a flash address 18, a moment 30, a count of motes 16, a set of batches 42.
"""

from collections import deque
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple, get_args

from frostline.formats.frames import BATCHES_MAX, SubtreeReport
from frostline.formats.reading import READING_BYTES
from frostline.formats.survey import FLASH_BYTES, FRAME_BYTES, MoteConfig
from frostline.mote.batch_shape import BatchShape
from frostline.mote.disseminate.base import rows_max
from frostline.mote.events import QUEUED_MAX, MoteEvent
from frostline.mote.link.neighbours import NEIGHBOURS_MAX
from frostline.mote.link.orders import FOREVER
from frostline.mote.link_layers.rendezvous.caller import LONG_FRAMES_MAX, RELAYED_FRAMES_MAX, SHORT_FRAMES_MAX
from frostline.mote.link_layers.rendezvous.contact import INNER_BYTES, TRAIN_FRAMES, Contact, is_relayed
from frostline.mote.link_layers.rendezvous.timekeeper import CONTACTS_MAX
from frostline.mote.link_layers.table import LINK_LAYERS
from frostline.mote.mote import Mote
from frostline.mote.round.aggregate import without_sums
from frostline.mote.round.collect import COLLECTED_MAX
from frostline.mote.round.commit import Disseminating
from frostline.mote.round.tree import CALLED_CHILDREN_MAX, CHILDREN_MAX
from frostline.mote.storage.index import READINGS_MAX
from frostline.mote.storage.retention import ROSTER_PART_BYTES, ROUNDS_MAX

# Timers, minutes of the frame budget, candidate parents, queries, halves of copies and the like.
SMALL_TABLES_BYTES = 3_072
_MOST_IN_A_SMALL_TABLE = 2 * (NEIGHBOURS_MAX + CHILDREN_MAX)
# The fields of a child's report, besides its join nonce, that a parent still keeps when it takes a vote.
_KEPT_OF_A_REPORT = sum(without_sums(SubtreeReport(*[1] * len(SubtreeReport._fields)))[1:])


class Table(NamedTuple):
    cap: int
    entry_bits: int
    entries: Callable[[Mote], int]


def tables(config: MoteConfig, shape: BatchShape) -> dict[str, Table]:
    is_addressed = LINK_LAYERS[config.link_layer].is_addressed
    children = CALLED_CHILDREN_MAX if is_addressed else CHILDREN_MAX
    peers = children + 1
    return (_rendezvous_tables() if config.link_layer == "rendezvous" else {}) | {
        "open codewords": Table(rows_max(shape, is_addressed), 8 * shape.row_bytes, _open_rows),
        # For each peer: whether it is owed the batch, and the size and age of its last burst.
        "open batches": Table(BATCHES_MAX, 16 + peers * (1 + 6 + 4), lambda mote: len(_open_batches(mote))),
        "bytes of others' readings": Table(COLLECTED_MAX * READING_BYTES, 8, _collected_bytes),
        # Moment, address, fate, rounds, and whether it is in this round. Its key is a digest of its record.
        "own readings": Table(READINGS_MAX, 30 + 18 + 2 + 2 + 1, lambda mote: len(mote.store.readings)),
        # Name, moment, reach, footprint, the batches held and sealed, and the outcome's address.
        "shelves": Table(ROUNDS_MAX, 56 + 30 + 8 + 8 + 42 + 43 + 18, lambda mote: len(mote.store.rounds)),
        # The flash is the cap: all of a round's batches are full but the last.
        "codeword addresses": Table(FLASH_BYTES // shape.footprint + ROUNDS_MAX, 18, _addresses),
        # Id; two sequence numbers; 0 to 2 followers, or no stray number; the streak; four counts; two
        # percentages; frames heard lately, which a budget and an hourly halving keep under 3,000; and load.
        "neighbours": Table(
            NEIGHBOURS_MAX,
            20 + 16 + 2 + 4 + 4 * 8 + 2 * 7 + 12 + 16,
            lambda mote: len(mote.radio.neighbours.table),
        ),
        # Id, join nonce, report, vote with 29 shortfalls, ranges, and when it was last heard and probed.
        # The rest of the report shares its room with the vote, which `assert_within_caps` holds the mote to.
        "children": Table(children, 54 + _KEPT_OF_A_REPORT * 16 + (90 + 29 * 12) + 48 + 32, _children),
        # The type, and the fields of the largest: a nonce, two words and five counts.
        "events": Table(QUEUED_MAX, 5 + 32 + 2 * 3 + 5 * 16, lambda mote: len(mote.events)),
        "counters": Table(len(get_args(MoteEvent)), 32, lambda mote: len(mote.telemetry.counters)),
        # Of the standing one and one that is arriving.
        "addresses of roster parts": Table(
            2 * (config.deployed // (8 * ROSTER_PART_BYTES) + 2),
            18,
            lambda mote: len(mote.store.roster_parts),
        ),
        "sizes of stripes": Table(config.stripes, 16, lambda mote: len(mote.freshness.roster.stripe_sizes)),
    }


def _rendezvous_tables() -> dict[str, Table]:
    def contacts(mote: Any) -> list[Contact]:
        return list(mote.radio.layer.contacts.values())

    def long(mote: Mote) -> list[tuple[type, bytes]]:
        return [entry for peer in contacts(mote) for entry in peer.long]

    return {
        # Id; four moments; three offsets and a drift; its error, level, flags and counts; its subtree; a part
        # of a shared train; the next call; and in the link's estimator, its best PRR and shared neighbours.
        "contacts": Table(
            CONTACTS_MAX, 20 + 4 * 30 + 4 * 22 + 32 + 54 + 40 + 20 + 14, lambda mote: len(contacts(mote))
        ),
        # Its place among the contacts; when it joined, and its offset then; its subtree's rate; two notes.
        "children's rates": Table(
            CALLED_CHILDREN_MAX,
            6 + 30 + 22 + 12 + 2 * 12,
            lambda mote: sum(peer.joined_at > -FOREVER for peer in contacts(mote)),
        ),
        "short frames": Table(
            SHORT_FRAMES_MAX, 8 * INNER_BYTES, lambda mote: sum(len(peer.short) for peer in contacts(mote))
        ),
        # A batch, a range of rows and a seed, from which each is made again. So is a shared train.
        "long frames": Table(
            LONG_FRAMES_MAX + RELAYED_FRAMES_MAX + TRAIN_FRAMES, 32, lambda mote: len(long(mote))
        ),
        "relayed frames": Table(
            RELAYED_FRAMES_MAX, 8 * FRAME_BYTES, lambda mote: sum(is_relayed(*entry) for entry in long(mote))
        ),
    }


def assert_within_caps(mote: Mote) -> None:
    for name, table in tables(mote.config, mote.shape).items():
        assert table.entries(mote) <= table.cap, f"{table.entries(mote)} {name}"
    for child in mote.election.round.tree.children.values() if mote.election.round else ():
        assert not child.vote or child.report == without_sums(child.report), "a whole report beside a vote"


def assert_small_tables_are_small(mote: Mote) -> None:
    """Finds every container by walking the mote, so a table that is added without a cap is caught too."""
    store, current = mote.store, mote.election.round
    counted = [store.readings, store.pending, store.rounds, mote.outbox, mote.notices]
    counted += [current._collecting.collector] if current else []
    for path, container in _containers(mote, "mote", {id(each) for each in counted}):
        assert len(container) <= _MOST_IN_A_SMALL_TABLE, f"{len(container)} entries in {path}"


def _containers(thing: Any, path: str, seen: set[int]) -> Iterator[tuple[str, Any]]:
    if id(thing) in seen:
        return
    seen.add(id(thing))
    if isinstance(thing, dict | list | set | deque):
        yield path, thing
        for item in thing.values() if isinstance(thing, dict) else thing:
            yield from _containers(item, f"{path}[]", seen)
    elif type(thing).__module__.startswith("frostline.mote"):
        for name in (*getattr(thing, "__dict__", ()), *getattr(thing, "__slots__", ())):
            yield from _containers(getattr(thing, name), f"{path}.{name}", seen)


def _open_batches(mote: Mote) -> list[Any]:
    phase = mote.election.round and mote.election.round._phase
    return list(phase.disseminator._open.values()) if isinstance(phase, Disseminating) else []


def _open_rows(mote: Mote) -> int:
    return sum(batch.basis.rank for batch in _open_batches(mote))


def _collected_bytes(mote: Mote) -> int:
    if not (current := mote.election.round):
        return 0
    fragments = [data for child in current.tree.children.values() for data in child.fragments.values()]
    return sum(map(len, fragments + current._collecting.collector._collected))


def _addresses(mote: Mote) -> int:
    return sum(len(index.addresses) for index in mote.store.rounds.values())


def _children(mote: Mote) -> int:
    return len(mote.election.round.tree.children) if mote.election.round else 0
