"""A mote's tables: for each its cap, the bits that an entry would pack into, and how full it is now.

Ids take 20 bits, a join nonce 34, a flash address 18, a moment 30, a count of motes 16, a set of batches 42.
docs/porting.md says what the sum assumes of a port, and what it leaves out.
"""

from collections import Counter, deque
from collections.abc import Callable
from typing import Any, NamedTuple, get_args

from frostline.formats.csl import MESSAGES_BYTES
from frostline.formats.frames import BATCHES_MAX, HELPERS_MAX, MAC_BYTES, Phase, SubtreeReport
from frostline.formats.id_set import ID_SET_BYTES, NAMED_IDS
from frostline.formats.reading import READING_BYTES
from frostline.formats.refusals import SPELLS_MAX
from frostline.formats.share import SUMS_MAX
from frostline.formats.survey import FRAME_BYTES, MoteConfig
from frostline.mote import source
from frostline.mote.batch_shape import BatchShape
from frostline.mote.disseminate.disseminator import rows_max
from frostline.mote.events import QUEUED_MAX, MoteEvent
from frostline.mote.link import budget
from frostline.mote.link.mac import Parcel
from frostline.mote.link.neighbours import NEIGHBOURS_MAX
from frostline.mote.link_layers.csl import callee, outbox
from frostline.mote.link_layers.csl.agenda import Step
from frostline.mote.link_layers.csl.beacons import MeasureLink
from frostline.mote.link_layers.csl.callee import HearTrain
from frostline.mote.link_layers.csl.caller import SendTrain
from frostline.mote.link_layers.csl.layer import ORDERS_MAX, Csl
from frostline.mote.link_layers.csl.peers import PEERS_MAX
from frostline.mote.link_layers.csl.timing import REPLY_WAITS
from frostline.mote.link_layers.table import DEFAULT_SLEEPING, LINK_LAYERS
from frostline.mote.mote import Mote
from frostline.mote.pages import context
from frostline.mote.pages.rounds import PageRounds
from frostline.mote.refill import asking
from frostline.mote.roster import parts_max
from frostline.mote.round import detour, election, parent_selection, query
from frostline.mote.round.aggregate import without_sums
from frostline.mote.round.census import HELD_BYTES_MAX
from frostline.mote.round.collect import COLLECTED_MAX
from frostline.mote.round.commit import Disseminating
from frostline.mote.round.tree import CALLED_CHILDREN_MAX, CHILDREN_MAX
from frostline.mote.source import CHOSEN_MAX
from frostline.mote.store import pages, registers, spreading
from frostline.mote.store.chip import SEGMENTS
from frostline.mote.store.entry import RECORD_BYTES_MAX
from frostline.mote.thin_bound import PART_BYTES_MAX

_TIMED_METHODS = 40  # that are ever handed to the mote's timers or its round's, with some to spare
_OTHER_STEPS_MAX = 32  # on the agenda of `csl`: those named by wake-up frames, and a few of the mote's own
_SAMPLING_REASONS = 4  # discovery, awaiting, sampling and unsteady
_WITHIN = "an entry of"
# The containers that are neither small tables nor columns.
_COUNTED_ELSEWHERE = {
    # Held to their caps by `tables`
    *("Disseminator._open", "Collector._collected", "Child.fragments", "Collector.forwarded"),
    *("Census._sets", "Census._packed", "Child.id_fragments"),
    *("State.roster_parts", "NeighbourTable.table", "ShareMaker._parts"),
    *("Tree.children", "Telemetry.events", "Telemetry.counters"),
    *("Peers.table", "Outbox.queues", "Queue.messages", "Queue.sent", "Queue.train", "Agenda.steps"),
    # Constants
    *("StateMachine._table", "Mote._handlers", "Store._streams", "Rows._own_rows"),
    # What the host takes after each call
    *("Mote.outbox", "Mote.notices"),
}
# The fields of a child's report, besides its join nonce, that a parent still keeps when it takes a vote.
_KEPT_OF_A_REPORT = without_sums(SubtreeReport(*[1] * len(SubtreeReport._fields)))[1:].count(1)


class Table(NamedTuple):
    cap: int
    entry_bits: int
    entries: Callable[[Mote], int]

    @property
    def size_bytes(self) -> int:
        return self.cap * self.entry_bits // 8


class SmallTable(NamedTuple):
    cap: int
    entry_bits: int


def _children_max(config: MoteConfig) -> int:
    return CALLED_CHILDREN_MAX if LINK_LAYERS[config.link_layer].is_addressed else CHILDREN_MAX


def tables(config: MoteConfig, shape: BatchShape) -> dict[str, Table]:
    is_addressed = LINK_LAYERS[config.link_layer].is_addressed
    children = _children_max(config)
    peers = children + 1
    return (_csl_tables() if config.link_layer == DEFAULT_SLEEPING else {}) | {
        "open codewords": Table(rows_max(shape, is_addressed), 8 * shape.row_bytes, _open_rows),
        # For each peer: whether it is ahead or, later, is owed the batch; whether it shares a burst; and the
        # size and age of its last one.
        "open batches": Table(BATCHES_MAX, 16 + peers * (2 + 6 + 4), lambda mote: len(_open_batches(mote))),
        "bytes of others' readings": Table(COLLECTED_MAX * READING_BYTES, 8, _collected_bytes),
        # Its place on a flash of up to 16 MB, where its age is too; whether it could not be read; and
        # whether the flash has yet to take its seal.
        "own readings in a round": Table(CHOSEN_MAX, 24 + 2, lambda mote: len(_sent(mote))),
        "bytes of its share": Table(BATCHES_MAX * PART_BYTES_MAX, 8, _share_bytes),
        # Id; two sequence numbers; 0 to 2 followers, or no stray number; the streak; four counts; two
        # percentages; frames heard lately, which a budget and an hourly halving keep under 3,000; load; and
        # silent hours.
        "neighbours": Table(
            PEERS_MAX if config.link_layer == DEFAULT_SLEEPING else NEIGHBOURS_MAX,
            20 + 16 + 2 + 4 + 4 * 8 + 2 * 7 + 12 + 16 + 3,
            lambda mote: len(mote.radio.neighbours.table),
        ),
        # Id, join nonce, report, vote with 27 shortfalls, ranges, and when it was last heard and probed.
        # Then whether it has answered, why it was dropped, whether it is grafted, its carrier, and its
        # tries to give its ids.
        # The rest of the report shares its room with the vote, which `assert_within_caps` holds the mote to.
        "children": Table(
            children, 55 + _KEPT_OF_A_REPORT * 16 + (106 + 27 * 12) + 48 + 32 + 10 + 9, _children
        ),
        # The type, and the fields of the largest: a nonce, two words and five counts.
        "events": Table(QUEUED_MAX, 5 + 32 + 2 * 3 + 5 * 16, lambda mote: len(mote.events)),
        "counters": Table(len(get_args(MoteEvent)), 32, lambda mote: len(mote.telemetry.counters)),
        # Of the standing one and one that is arriving.
        "addresses of roster parts": Table(
            2 * (parts_max(config.deployed) + 1),
            18,
            lambda mote: len(mote.state.roster_parts),
        ),
        "sizes of stripes": Table(config.stripes, 16, lambda mote: len(mote.roster.stripe_sizes)),
    }


def _csl_tables() -> dict[str, Table]:
    """A moment that the radio must meet to a tick, and that may be days old, takes 40 bits."""
    return {
        # Id. The clock's filter: its moment, and three estimates and six covariances in single precision.
        # A stray stamp. Its level, unsteadiness, session and failures. Five moments. Two sequence numbers and
        # the moment of one. The first reply time, and how many are left. In the link's estimator, its best
        # PRR and shared neighbours.
        "peers": Table(
            PEERS_MAX,
            20 + (40 + 9 * 32) + (30 + 22) + (3 + 1 + 9 + 8) + 5 * 30 + (8 + 9 + 30) + (30 + 2) + 14,
            lambda mote: len(_csl(mote).station.peers.table),
        ),
        # Its place among the peers; three flags, its tries and a moment; and the aim of its next call.
        "queues": Table(PEERS_MAX, 6 + 3 + 3 + 30 + (30 + 13 + 1), lambda mote: len(_queues(mote))),
        # With its length, its peer, and whether it has been sent.
        "short frames": Table(
            outbox.MESSAGES_MAX,
            7 + 6 + 1,
            lambda mote: len(_messages(mote)),
        ),
        "bytes of messages": Table(
            outbox.MESSAGES_BYTES_MAX, 8, lambda mote: sum(len(one.frame) for one in _messages(mote))
        ),
        # A batch, a range of rows and a seed, from which each is made again. A train that is about to go has
        # left its queue, and so has a shared one.
        "long frames": Table(
            outbox.TRAIN_FRAMES_MAX + outbox.RELAYED_FRAMES_MAX + 2 * outbox.TRAIN_FRAMES,
            32,
            lambda mote: len(_long(mote)) + sum(len(step._frames) for step in _steps(mote, SendTrain)),
        ),
        "relayed frames": Table(
            outbox.RELAYED_FRAMES_MAX,
            8 * FRAME_BYTES,
            lambda mote: sum(one.is_relayed for one in _long(mote)),
        ),
        # The agenda's steps. This has its peer, three moments, its length, and the call that announced it.
        "awaited trains": Table(
            callee._TRAINS_MAX,
            6 + 3 * 30 + 6 + 8 + 8 * MESSAGES_BYTES,
            lambda mote: len(_steps(mote, HearTrain)),
        ),
        # Its peer; the number of the next beacon; the number and moment of the last one heard; two counts.
        "links being measured": Table(
            PEERS_MAX, 6 + 6 + (6 + 30) + 2 * 6, lambda mote: len(_steps(mote, MeasureLink))
        ),
        # Its kind, an id, a moment, a guard, and a count of reply times or the place in a series.
        "other steps": Table(
            _OTHER_STEPS_MAX,
            3 + 20 + 30 + 8 + 6,
            lambda mote: len(_steps(mote, Step)) - len(_steps(mote, HearTrain | MeasureLink)),
        ),
    }


def _csl(mote: Any) -> Csl:
    return mote.radio.layer.mac


def _queues(mote: Mote) -> list[outbox.Queue]:
    return list(_csl(mote).outbox.queues.values())


def _messages(mote: Mote) -> list[Parcel]:
    return [parcel for queue in _queues(mote) for parcel in queue.messages + (queue.sent or [])]


def _long(mote: Mote) -> list[Parcel]:
    return [parcel for queue in _queues(mote) for parcel in queue.train]


def _steps(mote: Mote, kind: Any) -> list[Any]:
    return [step for step in _csl(mote).station.agenda.steps if isinstance(step, kind)]


def assert_within_caps(mote: Mote) -> None:
    if isinstance(mote.rounds, PageRounds):  # whose other tables are not listed yet
        assert mote.rounds.held_bytes() <= context.HELD_BYTES_MAX
        return
    for name, table in tables(mote.config, mote.shape).items():
        assert table.entries(mote) <= table.cap, f"{table.entries(mote)} {name}"
    for child in mote.rounds.election.round.tree.children.values() if mote.rounds.election.round else ():
        assert not child.vote or child.report == without_sums(child.report), "a whole report beside a vote"
    if current := mote.rounds.election.round:
        forwarded = len(current._collecting.collector.forwarded) // READING_BYTES
        assert forwarded < mote.shape.readings, f"{forwarded} forwarded readings"
        census = current._collecting.census
        held = [data for child in current.tree.children.values() for data in child.id_fragments.values()]
        assert sum(map(len, [*held, *census._sets.values()])) <= HELD_BYTES_MAX
        assert census._ids.bit_length() <= NAMED_IDS
        assert not _open_batches(mote) or not (held or census._sets or census._packed), "ids beside codewords"
    if _open_batches(mote):
        assert not mote.rounds.election.round._collecting.collector.forwarded, (
            "forwarded readings beside codewords"
        )


def small_tables(config: MoteConfig, shape: BatchShape) -> dict[str, SmallTable]:
    """By the class and the attribute that hold each. Of a link layer, only the default is listed."""
    is_addressed = LINK_LAYERS[config.link_layer].is_addressed
    children = _children_max(config)
    peers = children + 1
    newcomers = election._CALLED_NEWCOMERS_MAX if is_addressed else election._NEWCOMERS_MAX
    candidates = parent_selection._CANDIDATES_MAX
    kinds = registers.LATE + 1
    listed = {
        "Chip.free": SmallTable(SEGMENTS, 6),
        "Chip._is_blank": SmallTable(SEGMENTS, 1),
        "Stream.segments": SmallTable(SEGMENTS, 2 + 27 + 6 + 30 + 29),  # stream, number, place, time and note
        "Readings._pending": SmallTable(SEGMENTS, 16),
        "Readings._all_pending": SmallTable(SEGMENTS, 1),
        # The hint, the spans, the refusals and the fates may fill a record. No other has 100 bytes.
        "Registers._values": SmallTable(kinds, 8 * (100 + -(-4 * (RECORD_BYTES_MAX - 100) // kinds))),
        "Registers._blocks": SmallTable(kinds, 27),
        "Registers._stale": SmallTable(kinds, 1),
        "Pages.recent": SmallTable(pages._RECENT_MAX, 56),
        "Source.refusals": SmallTable(SPELLS_MAX, 2 * 29 + 24),
        "Source._young": SmallTable(source._YOUNG_MAX, 24 + 30),
        "Participant._positions": SmallTable(BATCHES_MAX, 24),
        "ShareMaker._weights": SmallTable(SUMS_MAX, 8),  # each is drawn again from the page's name
        "TxBudget._slots": SmallTable(budget._SLOTS + 1, 11),  # a ring, by the minute
        # The mote's and its round's. Each is for one method, for a batch to launch, or for a search.
        "Timers._deadlines": SmallTable(_TIMED_METHODS + BATCHES_MAX + detour._WAITING_MAX, 30),
        "Refill._peers": SmallTable(asking._TRIED_MAX, 20),
        "Refill._marks": SmallTable(2 * asking._LISTED_MAX, 8),
        "Refill._newcomers": SmallTable(asking._PEERS, 20),
        "Refill._unstored": SmallTable(2 + 255, 8),
        "Spreading._spans": SmallTable(spreading._SPANS_MAX, 40 + 16 + spreading.SAMPLE_BITS),
        "RoundQueries._asked": SmallTable(
            query._SLEEPY.tries * query._ASKED_EACH_TIME if is_addressed else NEIGHBOURS_MAX, 20
        ),
        "RoundQueries._unanswered": SmallTable(query._QUERIES_MAX, 20 + 49),
        "RootElection._heard_s": SmallTable(
            election._REMEMBERED_MAX, 56 + 13
        ),  # an age of 85 minutes at most
        "RootElection._expected": SmallTable(peers, 20),
        "RootElection._newcomers": SmallTable(newcomers, 20),
        "SeekingParent._candidates": SmallTable(candidates, 20 + 30),
        "SeekingParent._nonces": SmallTable(candidates + parent_selection._CHOICES_MAX, 20 + 34),
        "SeekingParent._asked_s": SmallTable(parent_selection._TIMED_MAX, 30),
        "TreeBuilder._expected": SmallTable(peers + newcomers + NEIGHBOURS_MAX * is_addressed, 20),
        "TreeBuilder._in_round": SmallTable(2 * NEIGHBOURS_MAX, 20),
        "TreeBuilder._invited": SmallTable((peers + newcomers + NEIGHBOURS_MAX) * is_addressed, 20),
        "TreeBuilder._due_s": SmallTable((peers + newcomers + NEIGHBOURS_MAX) * is_addressed, 16),  # of those
        "Router.routes": SmallTable(detour._ROUTES_MAX, 20 + HELPERS_MAX * 20 + 6),
        "DetourHelper._seen": SmallTable(detour._REMEMBERED_MAX, 32),
        "DetourHelper._trails": SmallTable(detour._TRAILS_MAX, 21 + 30 + 42 + 20 + 8),
        "DetourHelper._repeated": SmallTable(detour._REPEATED_MAX, 32),
        "DetourHelper._waiting": SmallTable(detour._WAITING_MAX, 8 * (FRAME_BYTES - MAC_BYTES)),
        "DetourHelper._call": SmallTable(1, 30 + 8 * (FRAME_BYTES - MAC_BYTES)),
        "Disseminator._upstream": SmallTable(BATCHES_MAX, 6),
        # These are further columns of the table of children, which has the ids.
        "Tree._acks": SmallTable(len(Phase), children),
        "Router._unanswered": SmallTable(peers, 8),
        "Router._search_ends_s": SmallTable(peers, 16),
        "Collector._places": SmallTable(children, 2 * 8),
        "Broadcast._first": SmallTable(children, 1),
        "Broadcast._unconfirmed": SmallTable(children, 1),
        "Disseminator._full": SmallTable(peers, 1),
        "Disseminator._released": SmallTable(peers, 1),
        "Disseminator._vacant": SmallTable(children, 1),
        "Disseminator._last_acked": SmallTable(peers, 6),  # its codewords are among the open ones
        "IndexRanges._carried": SmallTable(children, 1),
        "Router.distant": SmallTable(peers + 2, 1),  # with a lost parent, and a mote asked to replace it
        "Adopter._missing": SmallTable(
            children, 16 + 4 + 30
        ),  # with the calls so far and the next one's time
        "Adopter._reports": SmallTable(children, 1),  # each stays in its child's entry, marked as void
        "Ended._passed_children": SmallTable(children, 1),
    }
    if config.link_layer == DEFAULT_SLEEPING:
        listed["Sampler._expectations"] = SmallTable(_SAMPLING_REASONS, 3 + 2 * 30)
        listed["SharedTrain.parts"] = SmallTable(peers, 6 + 2 * 6)
        listed["SharedTrain.untold"] = SmallTable(peers, 1)
        listed["RoundLink._tree_peers"] = SmallTable(peers, 20)
        # The steps of the order that the radio has, and of those that were given to replace it.
        listed["Csl._steps"] = SmallTable(ORDERS_MAX, 6 + 30 + 13 + 2 * 6)
    return listed


def _columns(peers: int) -> dict[str, int]:
    """Containers whose bits `tables` counts in the entries of another, with the cap of each."""
    by_peer = (
        "OpenBatch.unacked",
        "OpenBatch.ahead",
        "OpenBatch.sharers",
        "OpenBatch.askers",
        "OpenBatch.bursts",
    )
    by_branch = "Tree.heard_s", "Tree._probes", "IndexRanges.branches", "IndexRanges.children"
    derived = "Rows._ranges", "Rows._needs"  # from a peer's branch, by a few divisions
    by_reading = "Source._owed", "Participant._sent", "Collector._own", "Collector._unreadable"
    by_frame = (
        "SharedTrain.frames",
        "SendTrain._frames",
        "SendCall._bulk",
        "SendCall._frames",
        "LinkLayer.train",
        "Transmit.frames",
        "Station.inbox",
    )
    return (
        dict.fromkeys(by_peer + by_branch + derived, peers)
        | dict.fromkeys(by_reading, CHOSEN_MAX)
        | dict.fromkeys(by_frame, outbox.TRAIN_FRAMES)
        | dict.fromkeys(("Peer.reply_times", "HearCall._later"), len(REPLY_WAITS))
        | {"SendCall._messages": outbox._MESSAGES_EACH_MAX}
    )


def packed_bytes(config: MoteConfig, shape: BatchShape) -> dict[str, int]:
    """Of every table at its cap. Their sum is what promise 6 holds to 64 KB."""
    large = tables(config, shape)
    sizes = {name: table.size_bytes for name, table in large.items()}
    # These and the ids of its subtree are gone before a mote has any open codeword, so they share that room.
    # The children's ids are merged into one set before any readings are forwarded.
    forwarded = (shape.readings - 1) * READING_BYTES
    # A train that is being received takes only the room that open codewords leave, or else one frame.
    train = outbox.TRAIN_FRAMES * (FRAME_BYTES + 1) * (config.link_layer == DEFAULT_SLEEPING)
    sizes["open codewords"] = max(
        sizes["open codewords"] + FRAME_BYTES * (train > 0),
        max(forwarded, HELD_BYTES_MAX) + ID_SET_BYTES + train,
    )
    small_bits = sum(table.cap * table.entry_bits for table in small_tables(config, shape).values())
    return sizes | {"small tables": -(-small_bits // 8)}


def assert_small_tables_are_small(mote: Mote) -> None:
    """Finds every container by walking the mote, so one that is left out of the sum is caught too."""
    if isinstance(mote.rounds, PageRounds):
        return
    listed = small_tables(mote.config, mote.shape)
    peers = _children_max(mote.config) + 1
    columns = _columns(peers)
    entries: Counter[str] = Counter()
    for names, container in _containers(mote):
        if name := next(filter(listed.__contains__, names), None):
            entries[name] += len(container)
        elif name := next(filter(columns.__contains__, names), None):
            assert len(container) <= columns[name], f"{len(container)} entries in {name}"
        elif names[0].startswith(_WITHIN):
            assert len(container) <= peers, f"{len(container)} entries in {names[0]}"
        else:
            assert _COUNTED_ELSEWHERE.intersection(names), f"{names[0]} is in no table of ram_tables.py"
    for name, count in entries.items():
        assert count <= listed[name].cap, f"{count} entries in {name}"


def _containers(mote: Mote) -> list[tuple[list[str], Any]]:
    """Each with every name that it goes by as an attribute. One inside another is named after that."""
    named: dict[int, tuple[list[str], Any]] = {}
    within: dict[int, tuple[list[str], Any]] = {}
    seen: set[int] = set()
    things: list[tuple[str, Any]] = [("", mote)]
    while things:
        holder, thing = things.pop()
        if id(thing) in seen:
            continue
        seen.add(id(thing))
        if isinstance(thing, dict | list | set | deque):
            within[id(thing)] = [f"{_WITHIN} {holder}"], thing
        if isinstance(thing, dict | list | set | deque | tuple):
            things += ((holder, item) for item in (thing.values() if isinstance(thing, dict) else thing))
        elif type(thing).__module__.startswith("frostline.mote"):
            owners = type(thing).__mro__
            slots = [name for owner in owners for name in vars(owner).get("__slots__", ())]
            for name in (*getattr(thing, "__dict__", ()), *slots):
                things.append((f"{owners[0].__name__}.{name}", value := getattr(thing, name, None)))
                if _is_container(value):
                    names, _ = named.setdefault(id(value), ([], value))
                    names += [f"{owner.__name__}.{name}" for owner in owners]
    return list((within | named).values())


def _is_container(value: object) -> bool:
    is_long = isinstance(value, bytes) and len(value) > FRAME_BYTES
    return is_long or isinstance(value, dict | list | set | deque | bytearray)


def _open_batches(mote: Mote) -> list[Any]:
    phase = mote.rounds.election.round and mote.rounds.election.round._phase
    return list(phase.disseminator._open.values()) if isinstance(phase, Disseminating) else []


def _open_rows(mote: Mote) -> int:
    phase = mote.rounds.election.round and mote.rounds.election.round._phase
    spares = phase.disseminator._last_acked.values() if isinstance(phase, Disseminating) else ()
    bases = [batch.basis for batch in _open_batches(mote)] + [basis for _, basis in spares]
    return sum({id(basis): basis.rank for basis in bases}.values())


def assert_train_fits(mote: Mote, frames: list[bytes]) -> None:
    """One that has just been received, in the room that `packed_bytes` gives it beside open codewords."""
    room = rows_max(mote.shape, is_addressed=True) * mote.shape.row_bytes + FRAME_BYTES
    held = _open_rows(mote) * mote.shape.row_bytes + sum(map(len, frames))
    assert held <= room, f"a train overruns its room by {held - room} bytes"


def _collected_bytes(mote: Mote) -> int:
    if not (current := mote.rounds.election.round):
        return 0
    fragments = [data for child in current.tree.children.values() for data in child.fragments.values()]
    return sum(map(len, fragments + current._collecting.collector._collected))


def _children(mote: Mote) -> int:
    return len(mote.rounds.election.round.tree.children) if mote.rounds.election.round else 0


def _sent(mote: Mote) -> list[Any]:
    return mote.rounds.election.round.participant._sent if mote.rounds.election.round else []


def _share_bytes(mote: Mote) -> int:
    maker = mote.rounds.election.round and mote.rounds.election.round.participant._maker
    return sum(map(len, maker._parts)) if maker else 0
