"""The messages of a round (journal/page-round.md). hops.py has the frames that carry them.

A round's leader floods the mesh with a *wave*, which builds a tree. A *branch* is a mote with all the motes
below it in that tree. Children send *reports* up it, with readings and votes. The leader then *closes* the
page, fixing its size and coding (its *terms*), and parents send it down in *offers*.

Each message is a few fields of a fixed size, then integers of seven bits to a byte, and then whatever is
left.
"""

from typing import Final

from frostline.formats.cargo import pack_cargo, parse_cargo
from frostline.formats.census import GROUPS_MAX, REPORTED_MAX, Census
from frostline.formats.late import CLAIM_BYTES, parse_counts
from frostline.formats.malformed import Malformed
from frostline.formats.packing import pack_integers, split_integers, unpack_integers
from frostline.formats.page_log import PAGE_NAME_BYTES

NONCE_BYTES: Final = 5  # so that a match by chance among a mote's waves is rarer than 2⁻³²
TAG_BYTES: Final = 4  # with a nonce, so that no recorded offer of ten years fits another page
CERTAIN: Final = 127  # as a chance
TWINS_MAX: Final = 3  # that a message names. Most doubled ids are of motes that have just rebooted
_ANNEX_SHIFT: Final = 14  # the flags from this bit on tell of an annex
_LATE_IN_WAVE_BYTES: Final = 8  # a longer outcome of a list is left out of waves, which must stay short


class _Reader:
    def __init__(self, raw: bytes) -> None:
        self.rest = raw

    def take(self, size: int) -> bytes:
        if len(self.rest) < size:
            raise Malformed("a message ends early")
        taken, self.rest = self.rest[:size], self.rest[size:]
        return taken

    def integers(self, count: int) -> tuple[int, ...]:
        values, self.rest = split_integers(self.rest, count)
        if len(values) < count:
            raise Malformed("a message ends early")
        return values

    def counts(self) -> bytes:
        """Read the packed counts that a vote on earlier pages has, one for each page (late.py). Their length
        comes first.
        """
        counts = self.take(self.integers(1)[0])
        parse_counts(counts)
        return counts

    def pairs(self, count: int) -> list[tuple[int, int]]:
        values = self.integers(2 * count)
        return [(values[at], values[at + 1]) for at in range(0, len(values), 2)]


def _flat(pairs: list[tuple[int, int]]) -> list[int]:
    return [value for pair in pairs for value in pair]


def _with_length(raw: bytes) -> bytes:
    return pack_integers([len(raw)]) + raw


def _if_any(value: int) -> list[int]:
    return [value] if value else []


class Forecast:
    """What one round found of the mesh, its load and its weather, from which the next round is planned."""

    def __init__(
        self,
        can_seal: int,
        reach: int,
        fresh: int,
        old: int,
        load: int,
        wear: int,
        is_fading: int = 0,
        is_foggy: int = 0,
    ) -> None:
        self.can_seal = can_seal
        self.reach = reach  # the members that were present
        self.fresh = fresh  # the chance with which a fresh reading may go
        self.old = old
        self.load = load  # the mean mote's frames of the last hour
        self.wear = wear  # and its radio's mJ of the last days
        self.is_fading = is_fading  # links come and go within a turn, so all should be ready to help
        self.is_early = 0  # as a wave has it: the last turn is taken to have failed, and all are asleep
        self.is_sudden = 0  # the turn came too soon, by most motes' clocks
        self.is_sparse = 0  # many good links are out, so a flood should take more
        self.is_overloaded = 0  # more wait than can seal in time, so the newest go first
        self.is_foggy = is_foggy  # all links lose most calls, so another is no better
        self.is_hazy = 0  # all links lose many calls, but a few more tries get through
        self.is_asked = 0  # as a wave has it: a source has started this turn before it was due
        self.is_quiet = 0  # as a wave has it: the turn may take its time, and so saves energy
        self.is_strained = 0  # relays are short of frames, so sources should seldom do that
        self.is_draining = 0  # a backlog waits, so each round starts as the last ends (mote/pages/waiting.py)
        self.period_s = 0  # that a heavy load has set, or 0 for the usual one (mote/pages/pace.py)
        self.whole = 0  # about so many pieces were as long as the page
        self.annex = 0  # for a round that builds on this one (mote/rounds.py), and unused by the default
        # Only where sources count their backlog (mote/pages/backlog.py). `fresh` is then for the uncounted.
        self.room = 0  # the readings that relays have lately afforded, or 0 elsewhere
        self.level = 0  # `CERTAIN` for each class of age that may go whole, and the chance of the next class
        self.peak = 0  # the most readings that have lately arrived in one turn

    def pack(self) -> bytes:
        flags = self.can_seal | self.is_fading << 1 | self.is_foggy << 2 | self.is_overloaded << 3
        flags |= self.is_sparse << 4 | self.is_early << 5 | self.is_sudden << 6 | self.is_hazy << 13
        flags |= self.is_asked << 7 | self.is_strained << 8 | bool(self.period_s) << 9 | self.is_quiet << 10
        flags |= bool(self.room) << 11 | self.is_draining << 12 | self.annex << _ANNEX_SHIFT
        fields = [flags, self.reach, self.fresh, self.old, self.load, self.wear, self.whole]
        return pack_integers(
            fields + _if_any(self.period_s) + [self.room, self.level, self.peak] * bool(self.room)
        )

    def copy(self) -> "Forecast":
        return _forecast_in(_Reader(self.pack()))


def _forecast_in(reader: _Reader) -> Forecast:
    flags, reach, fresh, old, load, wear, whole = reader.integers(7)
    forecast = Forecast(flags & 1, reach, fresh, old, load, wear, flags >> 1 & 1, flags >> 2 & 1)
    forecast.is_overloaded, forecast.is_sparse = flags >> 3 & 1, flags >> 4 & 1
    forecast.is_early, forecast.is_sudden = flags >> 5 & 1, flags >> 6 & 1
    forecast.is_asked, forecast.is_strained = flags >> 7 & 1, flags >> 8 & 1
    forecast.is_quiet, forecast.is_draining = flags >> 10 & 1, flags >> 12 & 1
    forecast.is_hazy = flags >> 13 & 1
    forecast.period_s = sum(reader.integers(flags >> 9 & 1))
    forecast.whole, forecast.annex = whole, flags >> _ANNEX_SHIFT
    if flags >> 11 & 1:
        forecast.room, forecast.level, forecast.peak = reader.integers(3)
    return forecast


class Outcome:
    """The leader's decision that a page has sealed, or is given up. `holders` motes were known to hold it."""

    def __init__(self, name: bytes, is_sealed: int, holders: int, lacking: int = 0) -> None:
        self.name = name
        self.is_sealed = is_sealed
        self.holders = holders
        self.lacking = lacking  # the motes that were present and do not hold it, unless it sealed
        self.twins: list[int] = []  # as in the terms, of all that came since too
        self.reach = 0  # the members that were present by then, if those are more than the terms foretold
        self.is_held = 0  # it has not sealed, but its holders decode it (journal/late-seal.md)
        self.has_late = 0  # its round had a list, whose outcome this is too
        self.late = b""  # a count of 1 for each page of that list that has sealed

    def pack(self, is_in_wave: bool = False) -> bytes:
        late = _with_length(self.late) * bool(self.has_late)
        late = b"" if is_in_wave and len(late) > _LATE_IN_WAVE_BYTES else late
        flags = self.is_sealed | len(self.twins) << 1 | bool(self.reach) << 3
        flags |= self.is_held << 4 | bool(late) << 5
        fields = [flags, self.holders, self.lacking] + self.twins + _if_any(self.reach)
        return self.name + pack_integers(fields) + late


def _outcome_in(reader: _Reader) -> Outcome:
    name = reader.take(PAGE_NAME_BYTES)
    flags, holders, lacking = reader.integers(3)
    outcome = Outcome(name, flags & 1, holders, lacking)
    outcome.twins = list(reader.integers(flags >> 1 & TWINS_MAX))
    outcome.reach = sum(reader.integers(flags >> 3 & 1))
    outcome.is_held, outcome.has_late = flags >> 4 & 1, flags >> 5 & 1
    outcome.late = reader.counts() if outcome.has_late else b""
    return outcome


def parse_outcome(raw: bytes) -> Outcome:
    return _outcome_in(_Reader(raw))


class Wave:
    """The flood's message, which invites a neighbour to join the round's tree below the sender.

    The floods of one page all have its `name`, and differ in `repeat`.
    """

    def __init__(self, name: bytes, turn: int, precedence: int, repeat: int, forecast: Forecast) -> None:
        self.name = name
        self.turn = turn
        self.precedence = precedence  # among rival owners of a turn, the lowest wins
        self.repeat = repeat
        self.forecast = forecast
        self.roster_version = 0
        self.roster_mark = b""
        self.due_in_s = 0  # the next turn. This and the rest are each sender's own
        self.is_closed = 0  # the page
        self.depth = 0  # its hops from the owner
        self.life = 0  # which changes if it has rebooted and joined again
        self.outcomes: list[Outcome] = []

    def rank(self) -> tuple[int, int, bytes, int]:
        """The key by which competing floods are compared. A mote follows the flood with the highest."""
        return self.turn, -self.precedence, self.name, self.repeat

    def pack(self) -> bytes:
        own = self.turn, self.precedence, self.repeat, self.is_closed, self.roster_version, self.due_in_s
        rest = self.depth, self.life, len(self.roster_mark), len(self.outcomes)
        head = self.name + pack_integers(own + rest)
        outcomes = b"".join([one.pack(True) for one in self.outcomes])
        return head + self.forecast.pack() + self.roster_mark + outcomes


def parse_wave(raw: bytes) -> Wave:
    reader = _Reader(raw)
    name = reader.take(PAGE_NAME_BYTES)
    turn, precedence, repeat, is_closed, version, due_in_s = reader.integers(6)
    depth, life, mark_bytes, outcomes = reader.integers(4)
    wave = Wave(name, turn, precedence, repeat, _forecast_in(reader))
    wave.is_closed, wave.due_in_s, wave.depth, wave.life = is_closed, due_in_s, depth, life
    wave.roster_version, wave.roster_mark = version, reader.take(mark_bytes)
    wave.outcomes = [_outcome_in(reader) for _ in range(outcomes)]
    return wave


# A report's sums, by their places in its list. They are of the whole branch, and replace the last.
MOTES: Final = 0
DOUBTING: Final = 1  # motes that may have lost a roster
FRESH: Final = 2  # readings that were free to go
OLD: Final = 3
EARNING: Final = 4  # readings that go for the first time, and so earn their room (mote/store/room.py)
LOAD: Final = 5
WEAR: Final = 6
ABLE: Final = 7  # motes that can vote
CALLS: Final = 8  # of the flood, over good links that worked when last tried
UNHEARD: Final = 9  # of those
NEW: Final = 10  # motes that have heard no terms since their boots
TRIES: Final = 11  # in hundredths, that each mote's answered calls have lately taken
DETOURED: Final = 12  # motes to which a helper has brought a message since they joined
SUDDEN: Final = 13  # motes by whose clocks this turn came too soon. From here on, trailing zeros are left out
ARRIVED: Final = 14  # fresh readings that no turn had counted (backlog.py), or stored ones if none can seal
WAITING: Final = 15  # those that were held back, with a sum for each class of age
AGES: Final = 4
SUMS: Final = 19

# What a gateway in a branch wants of a round (mote/pages/gateway_rounds.py).
WANTS_NEWS: Final = 1  # the list of motes that the leader has heard, and the outcome
WANTS_TO_KEEP: Final = 2  # the whole page too, though it would have to wait for the uplink
WANTS_PAGE: Final = 3  # the whole page, to send at once
MISSED_TURNS: Final = 14  # bits of `missed`. Bit n stands for the page of n turns before the message's own
REGION_MOTES: Final = 10  # if so many fall silent, the office must name them within an hour


class Report:
    """A child's message to its parent, with what is new in its branch: readings, votes and counts.

    The first report is empty, and only registers the sender as a child, under the random number `nonce`. A
    report numbered 0 is special: it answers an offer whose nonce the sender does not know.
    """

    def __init__(self, name: bytes, repeat: int, nonce: bytes, number: int) -> None:
        self.name = name
        self.repeat = repeat
        self.nonce = nonce
        self.number = number  # from 1
        self.first = 0  # the number of the last that began to say everything, for the first time or again
        self.batches = 0  # that I have
        self.life = 0  # yours, so that your twin does not take it too
        self.has_more = 1  # so wait for me
        self.has_source = 0  # so tell me the outcome
        self.gateway = 0  # the most that any gateway in my branch wants
        self.missed = 0  # the earlier pages that every one of those lacks (mote/pages/resends.py)
        self.affords = 0  # the readings of full length that the branch's large relays have frames for
        self.visited_s = 0  # the true time of a visit to one of its motes just now (mote/pages/hearsay.py)
        self.sums: list[int] = []  # none once the page is closed, and then no candidates
        self.candidates: list[int] = []  # for the next owner: a score, and below it 16 bits of id
        self.groups: list[tuple[int, int]] = []  # each with its members in the branch (census.py)
        self.claim = b""  # the highest of the branch's sources, if any has one (late.py)
        self.lacking = b""  # for each page of the round's list, the branch's voters so far that lack it
        self.annex = b""  # as in a forecast
        self.parts = b""  # marks.py
        self.cargo: list[bytes] = []  # cargo.py

    def pack(self) -> bytes:
        flags = self.has_more | self.has_source << 1 | bool(self.sums) << 2 | self.repeat << 3
        flags |= self.gateway << 5 | bool(self.claim) << 7 | bool(self.lacking) << 8
        flags |= bool(self.missed) << 9
        flags |= bool(self.annex) << _ANNEX_SHIFT
        fields = [flags, self.number, self.first, self.batches, self.life, len(self.parts)]
        fields += _if_any(self.missed)
        if self.sums:
            sums = self.sums[:]
            while len(sums) > SUDDEN and not sums[-1]:
                sums.pop()
            counts = len(self.candidates) << 4 | bool(self.visited_s) << 3 | len(sums) - SUDDEN
            fields += [self.affords, len(self.groups) << 6 | counts] + sums + self.candidates
            fields += _if_any(self.visited_s) + _flat(self.groups)
        late = self.claim + (self.lacking and _with_length(self.lacking))
        late += self.annex and _with_length(self.annex)
        return self.name + self.nonce + pack_integers(fields) + late + self.parts + pack_cargo(self.cargo)


def parse_report(raw: bytes) -> Report:
    reader = _Reader(raw)
    name, nonce = reader.take(PAGE_NAME_BYTES), reader.take(NONCE_BYTES)
    flags, number, first, batches, life, parts_bytes = reader.integers(6)
    report = Report(name, flags >> 3 & 3, nonce, number)
    report.life, report.has_more, report.has_source = life, flags & 1, flags >> 1 & 1
    report.first, report.batches, report.gateway = first, batches, flags >> 5 & 3
    report.missed = sum(reader.integers(flags >> 9 & 1))
    if flags & 4:
        report.affords, counts = reader.integers(2)
        report.sums = (list(reader.integers(SUDDEN + (counts & 7))) + [0] * SUMS)[:SUMS]
        report.candidates = list(reader.integers(counts >> 4 & 3))
        report.visited_s = sum(reader.integers(counts >> 3 & 1))
        report.groups = reader.pairs(counts >> 6 & REPORTED_MAX)
    report.claim = reader.take(CLAIM_BYTES * (flags >> 7 & 1))
    report.lacking = reader.counts() if flags >> 8 & 1 else b""
    report.annex = reader.take(sum(reader.integers(flags >> _ANNEX_SHIFT & 1)))
    report.parts = reader.take(parts_bytes)
    report.cargo = parse_cargo(reader.rest)
    return report


class Terms:
    """The size and coding of a page, which the leader fixes as it closes the page.

    With no `batches` there is no page, and nothing is stored.
    """

    def __init__(self, forecast: Forecast) -> None:
        self.forecast = forecast  # whose `can_seal` is also this page's
        self.tag = bytes(TAG_BYTES)  # the end of the page's name
        self.batches = 0
        self.ids = 0  # every lower one has a share,
        self.gaps = b""  # but for those in these (mote/pages/places.py)
        self.plan = 0  # its number (mote/thin_bound.py)
        self.symbol_bytes = 0  # of each batch but the last
        self.last_symbol_bytes = 0
        self.max_age_hours = 0
        self.earning = 0  # the sum of that name
        self.visited_s = 0  # the latest that was reported, if any was
        self.twins: list[int] = []  # a few of the ids that are doubled
        self.census = Census(0, [])  # which counts nobody in a round that is expected to seal
        self.sooner_s = 0  # than its wave said, the next turn is due
        self.heirs: list[int] = []  # who start the next turn, in order. There are three at most
        self.before: list[bytes] = []  # pages that were closed before this one
        self.bound = 0  # of a page that cannot seal now, but may be held and seal later (pages/listing.py)
        self.has_list = 0  # of earlier pages, on which the round votes too. It comes in the first offer
        self.missed = 0  # the earlier pages that reached no gateway, as in a report

    def pack(self, with_census: bool = True) -> bytes:
        present = self.census.present * with_census
        fields = [self.batches, self.ids, self.plan, self.symbol_bytes, self.last_symbol_bytes]
        counts = [len(self.census.counts)] + _flat(self.census.counts) if present else []
        fields += [
            present,
            self.max_age_hours,
            self.earning,
            len(self.twins) | bool(self.missed) << 2,
            self.sooner_s,
            len(self.gaps) << 2 | len(self.heirs),
            len(self.before) << 3 | bool(self.bound) << 2 | self.has_list << 1 | bool(self.visited_s),
        ]
        fields += _if_any(self.missed)
        head = self.forecast.pack() + pack_integers(
            fields + self.heirs + self.twins + _if_any(self.visited_s) + _if_any(self.bound) + counts
        )
        return head + self.tag + b"".join(self.before) + self.gaps


def _terms_in(reader: _Reader) -> Terms:
    terms = Terms(_forecast_in(reader))
    terms.batches, terms.ids, terms.plan, terms.symbol_bytes, terms.last_symbol_bytes = reader.integers(5)
    terms.census.present, terms.max_age_hours, terms.earning, twins = reader.integers(4)
    terms.sooner_s, lengths, before = reader.integers(3)
    terms.missed = sum(reader.integers(twins >> 2 & 1))
    terms.heirs = list(reader.integers(lengths & 3))
    terms.twins = list(reader.integers(twins & TWINS_MAX))
    terms.visited_s = sum(reader.integers(before & 1))
    terms.has_list, terms.bound = before >> 1 & 1, sum(reader.integers(before >> 2 & 1))
    if terms.census.present:
        terms.census.counts = reader.pairs(min(reader.integers(1)[0], GROUPS_MAX + 1))
    terms.tag = reader.take(TAG_BYTES)
    terms.before = [reader.take(PAGE_NAME_BYTES) for _ in range(before >> 3)]
    terms.gaps = reader.take(lengths >> 2)
    return terms


class Offer:
    """A parent's message to a child: the page's terms, and some of what the child's branch wants.

    `nonce` names the child. mote/pages/page.py says what a branch may want.
    """

    def __init__(self, nonce: bytes, number: int, echo: int, terms: Terms) -> None:
        self.nonce = nonce
        self.number = number  # from 1
        self.echo = echo  # your last report that came before the page was closed, or 0
        self.terms = terms
        self.has_more = 0  # another follows at once. With 2 it is shared, so stay free to hear it
        self.due_in_s = 0  # the next turn, if this is of the newest
        self.batch = 0  # one more than the number of the batch that `data` is, or 0 if it is pieces
        self.is_abridged = 0  # it leaves out readings that you have lifted (mote/pages/lifted.py)
        self.is_heard = 0  # `data` is for a gateway: the motes that the leader has heard (marks.py)
        self.is_list = 0  # `data` is the round's list of earlier pages (late.py)
        # An earlier offer had the terms' census. With it, the rest would not fit the call before a batch, so
        # each child would need a train and a copy of its own.
        self.omits_census = 0
        self.is_chosen = 0  # the page is for a gateway in your branch. Under a heavy load, it is for no other
        self.data = b""

    def pack(self) -> bytes:
        flags = self.is_abridged | self.has_more << 1 | self.is_heard << 3 | self.is_list << 4
        flags |= self.omits_census << 5 | self.is_chosen << 6
        head = self.nonce + pack_integers((self.number, self.echo, flags, self.batch, self.due_in_s))
        return head + self.terms.pack(not self.omits_census) + self.data


def parse_offer(raw: bytes) -> Offer:
    reader = _Reader(raw)
    nonce = reader.take(NONCE_BYTES)
    number, echo, flags, batch, due_in_s = reader.integers(5)
    offer = Offer(nonce, number, echo, _terms_in(reader))
    offer.has_more, offer.batch, offer.data = flags >> 1 & 3, batch, reader.rest
    offer.due_in_s, offer.is_abridged, offer.is_heard = due_in_s, flags & 1, flags >> 3 & 1
    offer.is_list, offer.omits_census, offer.is_chosen = flags >> 4 & 1, flags >> 5 & 1, flags >> 6 & 1
    return offer


class Seek:
    """A search for a detour from the mote `origin` to the mote `target`. In the answer, both fields name the
    target.
    """

    def __init__(self, origin: int, target: int, hops: int = 0, cost: int = 0) -> None:
        self.origin = origin
        self.target = target
        self.hops = hops  # from the origin to me
        self.cost = cost  # of those
        self.wave = b""  # the origin's, if the target is its child there, whose children may come to it

    def pack(self) -> bytes:
        return pack_integers((self.origin, self.target, self.hops, self.cost)) + self.wave


def parse_seek(raw: bytes) -> Seek:
    reader = _Reader(raw)
    seek = Seek(*reader.integers(4))
    seek.wave = reader.rest
    return seek


HAS_REBOOTED: Final = 2  # as what a list `asks`
IS_IT_DUE: Final = 3  # the next turn, by your clock. This and its two answers have no list
IS_DUE: Final = 4
IS_NOT_DUE: Final = 5


class Links:
    """The sender's best links, with the percentage that each delivers. If it `asks`, the receiver sends its
    own.
    """

    def __init__(self, asks: int, percents: dict[int, int]) -> None:
        self.asks = asks
        self.percents = percents

    def pack(self) -> bytes:
        return pack_integers(
            [self.asks] + [field for link in sorted(self.percents.items()) for field in link]
        )


def parse_links(raw: bytes) -> Links:
    fields = unpack_integers(raw)
    if len(fields) % 2 == 0:
        raise Malformed("a list of links ends early")
    return Links(fields[0], {fields[at]: fields[at + 1] for at in range(1, len(fields), 2)})
