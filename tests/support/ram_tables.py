"""A mote's tables: for each its cap, the bits that an entry would pack into, and how full it is now.

Ids take 20 bits, a nonce 40, a flash address 18, a moment 30, a count of motes 16.
docs/porting.md says what the sum assumes of a port, and what it leaves out.
"""

from collections import Counter, deque
from collections.abc import Callable
from typing import Any, NamedTuple, get_args

from frostline.formats.census import GROUP_BYTES, GROUPS_MAX
from frostline.formats.csl import CHANNELS_USED, MESSAGES_BYTES
from frostline.formats.refusals import SPELLS_MAX
from frostline.formats.survey import FRAME_BYTES, MoteConfig
from frostline.formats.visit import NONCE_BYTES
from frostline.formats.waves import AGES, SUMS, TWINS_MAX
from frostline.mote.batch_shape import BatchShape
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
from frostline.mote.link_layers.csl.sounding import HearSweep
from frostline.mote.link_layers.csl.timing import REPLY_WAITS
from frostline.mote.link_layers.table import DEFAULT_SLEEPING
from frostline.mote.mote import Mote
from frostline.mote.openings import LATEST, SORTIES_MAX
from frostline.mote.pages import branch, courier, pace, resends, rounds, scouts, search, stakes, ways
from frostline.mote.pages.callers import ASKED_MAX
from frostline.mote.pages.context import HELD_BYTES_MAX
from frostline.mote.refill import asking
from frostline.mote.refusals import AWAITED_MAX
from frostline.mote.roster import parts_max
from frostline.mote.source import CHOSEN_MAX
from frostline.mote.store import ages, pages, ranges, readings, spreading
from frostline.mote.store.chip import SEGMENTS
from frostline.mote.store.entry import RECORD_BYTES_MAX

_TIMED_METHODS = 40  # that are ever handed to the mote's timers with some to spare
_OTHER_STEPS_MAX = 32  # on the agenda of `csl`: those named by wake-up frames, and a few of the mote's own
_SAMPLING_REASONS = 6  # discovery, sounding, awaiting, sampling, helping and unsteady
_WITHIN = "an entry of"
# The containers that are neither small tables nor columns.
_COUNTED_ELSEWHERE = {
    # Held to their caps by `tables`
    *(
        "Branch.cargo",
        "Branch._lifted",
        "Page.batches",
        "Page._pieces",
        "Page._early",
        "Branch._children",
        "Child.wants",
        "Child.kept",
        "Child.groups",
        "Census.counts",
    ),
    *(
        "Marks.known",
        "Marks.having",
        f"{_WITHIN} Marks.having",
        "Marks._unsent",
        "Tally._members",
        "Arrivals.messages",
        "Arrival.cars",
        "Arrival.parities",
        "Courier._undelivered",
    ),
    *("State.roster_parts", "NeighbourTable.table", "Telemetry.events", "Telemetry.counters"),
    *("Peers.table", "Outbox.queues", "Queue.parcels", "Parcel.cars", "Agenda.steps"),
    # Constants
    *("Mote._handlers", "Store._streams"),
    # The bytes of messages, which `held_by_waves` weighs. Their fragments are made one at a time.
    *("Transfer.data", "Transfer.lead", "_Cars._data", "_Cars._lead"),
    # What follows from a page's terms
    *("Page._symbol_bytes", "Page._part_bytes"),
    # What the host takes after each call
    *("Mote.outbox", "Mote.notices"),
}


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


def tables(config: MoteConfig, shape: BatchShape) -> dict[str, Table]:
    return (_csl_tables() if config.link_layer == DEFAULT_SLEEPING else {}) | {
        # Cargo, pages, marks, children and what is arriving.
        "bytes that its waves hold": Table(HELD_BYTES_MAX, 8, held_by_waves),
        # Id; two sequence numbers; 0 to 2 followers, or no stray number; the streak; four counts; two
        # percentages; frames heard lately, which a budget and an hourly halving keep under 3,000; load; and
        # silent hours.
        "neighbours": Table(
            PEERS_MAX if config.link_layer == DEFAULT_SLEEPING else NEIGHBOURS_MAX,
            20 + 16 + 2 + 4 + 4 * 8 + 2 * 7 + 12 + 16 + 3,
            lambda mote: len(mote.radio.neighbours.table),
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
        # PRR and shared neighbours. Whether it was in the tree, and whether its clock was shifted.
        "peers": Table(
            PEERS_MAX,
            20 + (40 + 9 * 32) + (30 + 22) + (3 + 1 + 9 + 8) + 5 * 30 + (8 + 9 + 30) + (30 + 2) + 14 + 2,
            lambda mote: len(_csl(mote).station.peers.table),
        ),
        # Two tables, from which the rest follows; two flags; two deadlines, in seconds; and the channels for
        # meeting and for a reply. A new table waits for a second, in the room of the sounding that has ended.
        "channels of links": Table(
            PEERS_MAX,
            2 * 4 * CHANNELS_USED + 2 + 2 * 10 + 2 * 3,
            lambda mote: len(_csl(mote).station.peers.table),
        ),
        # Its peer, the sounding's start, the number of the next sweep, and the counts so far.
        "soundings being followed": Table(
            PEERS_MAX, 6 + 30 + 2 * 4 + 4 * CHANNELS_USED, lambda mote: len(_steps(mote, HearSweep))
        ),
        # Its place among the peers; three flags, two counts, a channel and a moment; and its next aim.
        "queues": Table(
            PEERS_MAX, 6 + 3 + 2 * 3 + 4 + 30 + (30 + 13 + 1 + 3), lambda mote: len(_queues(mote))
        ),
        # With its length, its peer, and whether it has been sent.
        "short frames": Table(
            outbox.MESSAGES_MAX,
            7 + 6 + 1,
            lambda mote: len(_messages(mote)),
        ),
        "bytes of messages": Table(
            outbox.MESSAGES_BYTES_MAX, 8, lambda mote: sum(len(one.frame) for one in _messages(mote))
        ),
        # Each is made as it goes (pages/cars.py), from its message's place among the transfers and its own
        # number. A relayed one has its length instead. A train that is about to go has left its queue, and so
        # has a shared one.
        "long frames": Table(
            outbox.TRAIN_FRAMES_MAX + outbox.RELAYED_FRAMES_MAX + 2 * outbox.TRAIN_FRAMES,
            6 + 6,
            lambda mote: len(_long(mote)) + sum(step.frames for step in _steps(mote, SendTrain)),
        ),
        # Where its bytes are, the start and the size of its fragments, and their tag.
        "trains to send": Table(
            outbox.MESSAGES_MAX + 2,
            16 + 7 + 7 + 8,
            lambda mote: sum(bool(one.cars) for one in _messages(mote)) + len(_steps(mote, SendTrain)),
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
            lambda mote: len(_steps(mote, Step)) - len(_steps(mote, HearTrain | MeasureLink | HearSweep)),
        ),
    }


def _csl(mote: Any) -> Csl:
    return mote.radio.layer


def _queues(mote: Mote) -> list[outbox.Queue]:
    return list(_csl(mote).waiting.queues.values())


def _messages(mote: Mote) -> list[Parcel]:
    return [parcel for queue in _queues(mote) for parcel in queue.parcels]


def _long(mote: Mote) -> list[Parcel]:
    return [parcel for parcel in _messages(mote) for _ in parcel.cars]


def _steps(mote: Mote, kind: Any) -> list[Any]:
    return [step for step in _csl(mote).station.agenda.steps if isinstance(step, kind)]


def held_by_waves(mote: Mote) -> int:
    """It also weighs the bytes themselves, in case the round's own count is too low."""
    carrier, held = mote.rounds._courier, []
    for one in mote.rounds._branches:
        page = one.page
        held += one.cargo + one._lifted + [bytes(2 * len(child.wants)) for child in one._children]
        held += [key for child in one._children for key in child.kept]
        held += [*page.batches, *page._early.values(), *page._pieces.values()] if page else []
    held += [car for one in carrier.arrivals.messages for car in (*one.cars.values(), *one.parities)]
    held += [message for _, _, message in carrier._undelivered]
    held += [part for one in carrier.transfers if one.count for part in (one.lead, one.data)]
    return max(mote.rounds.held_bytes(), sum({id(one): len(one) for one in held}.values()))


def assert_within_caps(mote: Mote) -> None:
    for name, table in tables(mote.config, mote.shape).items():
        assert table.entries(mote) <= table.cap, f"{table.entries(mote)} {name}"


def small_tables(config: MoteConfig, shape: BatchShape) -> dict[str, SmallTable]:
    """By the class and the attribute that hold each. Of a link layer, only the default is listed."""
    waves = rounds._WAVES_MAX + 1  # an owner may not yet have let go of its last
    peers = PEERS_MAX if config.link_layer == DEFAULT_SLEEPING else NEIGHBOURS_MAX
    transfers = 2 * peers
    kinds = 25  # of registers (mote/store/registers.py)
    listed = {
        "Chip.free": SmallTable(SEGMENTS, 6),
        "Chip.worn": SmallTable(SEGMENTS, 1),
        "Chip.unread": SmallTable(SEGMENTS, 1),
        "Ages._visits": SmallTable(ages._VISITS_MAX, 29 + 48 + 31 + 27),
        "Readings.moves": SmallTable(readings.MOVES_MAX, 6 + 24),  # a place on a flash of up to 16 MB
        "Chip._is_blank": SmallTable(SEGMENTS, 1),
        "Stream.segments": SmallTable(SEGMENTS, 2 + 27 + 6 + 30 + 29),  # stream, number, place, time and note
        "Readings._tallies": SmallTable(SEGMENTS, 3 * 14 + 3 + 6),
        "Ranges.edges": SmallTable(2 * ranges.RANGES_MAX, 24),  # places of held readings
        "Receipt.pairs": SmallTable(1, 35),  # where the last that was written ends
        "Readings._doubted": SmallTable(SEGMENTS, 1),
        # The hint, the spread, the refusals, the fates and the proofs may fill a record.
        # The seals have up to 144 bytes, and the state, marks, keys and visits up to 110.
        # Seven have a flag, a count or a position, of up to 7 bytes. A clock's lead has 15. No other has 40.
        "Registers._values": SmallTable(
            kinds, -(-8 * (5 * RECORD_BYTES_MAX + 144 + 4 * 110 + 7 * 7 + 15 + (kinds - 18) * 40) // kinds)
        ),
        "Registers._blocks": SmallTable(kinds, 27),
        "Registers._stale": SmallTable(kinds, 1),
        "Pages.recent": SmallTable(pages._RECENT_MAX, 56),
        "Refusals._spells": SmallTable(SPELLS_MAX, 2 * 29 + 24),
        "Refusals._awaited": SmallTable(AWAITED_MAX, 32),
        "TxBudget._slots": SmallTable(budget._SLOTS + 1, 11),  # a ring, by the minute
        "Nonces._last": SmallTable(SORTIES_MAX, 3 * 32),
        # One of each rank, and one proven: nonce, challenge, digest, two moments, stamp, rank and replies.
        "VisitServer._visits": SmallTable(LATEST + 2, 8 * (NONCE_BYTES + 16) + 2 * 40 + 24 + 2 + 11),
        "Timers._deadlines": SmallTable(_TIMED_METHODS + transfers, 30),
        "Refill._peers": SmallTable(asking._TRIED_MAX, 20),
        "Refill._marks": SmallTable(2 * asking._LISTED_MAX, 8),
        "Refill._newcomers": SmallTable(asking._PEERS, 20),
        "Refill._unstored": SmallTable(2 + 255, 8),
        "Spreading._spans": SmallTable(spreading._SPANS_MAX, 40 + 2 * 16 + config.stripes),
        "Span.margins": SmallTable(
            max(spreading.MARGINS_MAX, spreading.STRIPED_GROUPS_MAX * config.stripes), 8 * GROUP_BYTES
        ),
        "Stakes._censuses": SmallTable(stakes.CENSUSES_MAX, 56 + 16 + 8 * GROUP_BYTES * (GROUPS_MAX + 1)),
        "PageRounds._branches": SmallTable(waves, 8 * 200),  # its wave, its terms and its counts
        "Backlog._counts": SmallTable(AGES, 10),
        "Callers._asked": SmallTable(ASKED_MAX, 16 + 30 + 8 * 40),  # a wave, without its outcomes
        # Of the newest wave, and of one that an owner has yet to let go of.
        "Branch._last_peers": SmallTable(2 * (branch._CHILDREN_MAX + rounds._STRANGERS_MAX), 16),
        "Flood._waiting": SmallTable(waves * peers, 6 + 16),
        "Courier.transfers": SmallTable(transfers, 16 + 32 + 48 + 4 * 32 + 64),
        "Scouts._ways": SmallTable(scouts._WAYS_MAX, 30 + 2 * 16),
        "Search._trails": SmallTable(search._TRAILS_MAX, 30 + 3 * 16),
        "Courier._arrived": SmallTable(courier._ARRIVED_MAX, 32),
        "Ways._lists": SmallTable(ways._LISTS_MAX, 16 + ways.LINKS_MAX * (16 + 7)),
        "Ways._vias": SmallTable(ways._LISTS_MAX, 16 + ways.LINKS_MAX),
        "Ways.silent": SmallTable(ways._LISTS_MAX, 16),
        "Pace.stragglers": SmallTable(pace.STRAGGLERS_MAX, 16),
        "Stakes._stakes": SmallTable(
            stakes._STAKES_MAX, 56 + 2 * 30 + 16 + 64 + 17 + 40 + 2 * 16 + 16 * TWINS_MAX
        ),
        # Its place on a flash of up to 16 MB, and whether it has a receipt.
        "_Stake.offered": SmallTable(stakes.OFFERED_MAX, 24 + 1),
        "Resends._stored": SmallTable(resends.REMEMBERED_MAX, 24 + 30 + 5),
        "_Stake.positions": SmallTable(stakes._STAKES_MAX * 16, 24),
    }
    if config.link_layer == DEFAULT_SLEEPING:
        listed["Sampler._expectations"] = SmallTable(_SAMPLING_REASONS, 3 + 2 * 30)
        listed["Sampler._waits_until"] = SmallTable(CHANNELS_USED, 30)
        # A level for each peer.
        listed["Station.awaited"] = listed["Station.partners"] = SmallTable(PEERS_MAX, 3)
        listed["SendTrain.motes"] = listed["SendTrain.untold"] = SmallTable(2 * PEERS_MAX, 5)
        # The steps of the order that the radio has, and of those that were given to replace it.
        listed["Csl._steps"] = SmallTable(ORDERS_MAX, 6 + 30 + 13 + 2 * 6)
    return listed


def _columns(peers: int) -> dict[str, int]:
    """Containers whose bits `tables` counts in the entries of another, with the cap of each."""
    by_peer = (
        "Flood._calls",
        "Ways.heavy",
        "Child._overtaken",
        "Transfer._origin",
        "Flood._awaited",
        "Flood._failed",
        "Flood._spare",
        "Ways.heavy",
        "Flood._unanswered",
        "PageRounds._unasked",
        "Child._echoes",
    )
    short = (
        "Branch._own_sums",
        "Child.sums",
        "Child._overtaken",
        "PageRounds._strangers",
        "Transfer._hops",
        "Transfer._before",
        "Scout.askers",
        "Child.candidates",
        "Courier.sharers",
    )
    by_reading = "Source._owed", "_Stake.receipted"
    by_frame = (
        "SendTrain._cars",
        "LinkLayer.train",
        "Transmit.frames",
        "LinkLayer.train",
    )
    return (
        dict.fromkeys(by_peer, peers)
        | dict.fromkeys(short, SUMS)
        | dict.fromkeys(by_reading, CHOSEN_MAX)
        | dict.fromkeys(by_frame, outbox.TRAIN_FRAMES)
        | dict.fromkeys(("Peer.reply_times", "HearCall._later"), len(REPLY_WAITS))
        | {"HearSweep._counts": CHANNELS_USED}
        | {"SendCall._parcels": outbox._MESSAGES_EACH_MAX}
    )


def packed_bytes(config: MoteConfig, shape: BatchShape) -> dict[str, int]:
    """Of every table at its cap. Their sum is what promise 6 holds to 64 KB."""
    large = tables(config, shape)
    sizes = {name: table.size_bytes for name, table in large.items()}
    small_bits = sum(table.cap * table.entry_bits for table in small_tables(config, shape).values())
    return sizes | {"small tables": -(-small_bits // 8)}


def assert_small_tables_are_small(mote: Mote) -> None:
    """Finds every container by walking the mote, so one that is left out of the sum is caught too."""
    listed = small_tables(mote.config, mote.shape)
    peers = NEIGHBOURS_MAX + 1
    columns = _columns(peers)
    entries: Counter[str] = Counter()
    for names, container in _containers(mote):
        if name := next(filter(listed.__contains__, names), None):
            entries[name] += len(container)
        elif name := next(filter(columns.__contains__, names), None):
            assert len(container) <= columns[name], f"{len(container)} entries in {name}"
        elif names[0].startswith(_WITHIN) and "Marks" not in names[0]:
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


def long_buffers(mote: Mote) -> int:
    """The bytes of every string of a reading's length or more that can be reached from the mote's round."""
    found, things = {}, [mote.rounds]
    while things:
        if id(thing := things.pop()) in found:
            continue
        found[id(thing)] = thing
        if isinstance(thing, dict | list | set | deque | tuple):
            things += thing.values() if isinstance(thing, dict) else thing
        elif type(thing).__module__.startswith(("frostline.mote.pages", "frostline.mote.link")):
            things += getattr(thing, "__dict__", {}).values()
    return sum(len(one) for one in found.values() if isinstance(one, bytes | bytearray) and len(one) >= 64)
