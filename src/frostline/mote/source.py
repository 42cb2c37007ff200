"""A mote's own readings, from their submission to their seal (promises 1 and 3).

They stay on flash, in a log (*stream*). RAM has only a few positions in that, and never a table of them.

A pending reading is *held* once a quorum of other motes have stored it while nothing can seal, and *fetched*
once the drone has archived it. A *list* is a later round's vote on held pages, and a *receipt* records which
readings are in such a page. A *notice* tells the sensor what has become of a reading.

The *host* is the program that runs the mote, and gives it a radio, a flash and a clock.
"""

from collections.abc import Iterator, Sequence
from contextlib import suppress
from itertools import islice
from math import inf

from frostline.coding.primitives import Random
from frostline.formats import numbers
from frostline.formats.census import Census
from frostline.formats.config import MoteConfig
from frostline.formats.limits import HOUR_S, PAYLOAD_BYTES
from frostline.formats.malformed import Malformed
from frostline.formats.packing import pack_integers, unpack_integers
from frostline.formats.reading import URGENT, describe_reading, is_signed_with, reading_id, sign_reading
from frostline.mote.events import Telemetry
from frostline.mote.link.token_bucket import TokenBucket
from frostline.mote.notices import LateNotices, id_in
from frostline.mote.ports import ReadingEvent, Refused
from frostline.mote.refusals import Refusals
from frostline.mote.retry import succeeds
from frostline.mote.state import OwnReading, State
from frostline.mote.store import registers
from frostline.mote.store.held import HeldReadings
from frostline.mote.store.readings import READING_FOOTPRINT, age_s, is_urgent_in, reading_in
from frostline.mote.store.receipt_dates import ReceiptDates
from frostline.mote.store.room import READING_SEGMENTS_MIN
from frostline.mote.store.spreading import Spreading
from frostline.mote.store.store import NoRoom
from frostline.mote.store.stream import Entry
from frostline.mote.time.clock import LAST_S
from frostline.mote.time.stamps import Stamper

CHOSEN_MAX = 960  # readings for one round. Half of them fill any page
_UNSPENT_MAX = 128
_DRAWS_MAX = 8  # of a boot's first number
_HEAVY_TURNS = 8  # that are overloaded too
_FLOOD_COUNTED_S = 10 * 60  # at least, over which refusals are counted
_YOUNG, _WAITING, _STORED = range(3)  # the kinds of pending reading, in the order of their claims to a round
_URGENT_S_MIN = 1.6 * HOUR_S  # a reading this young goes in every round that can seal,
_URGENT_S_MAX = 3 * HOUR_S  # and so does one this young if it came after the boot
_UNANSWERED_MIN = 3  # rounds in a row, over `_URGENT_S_MAX`, after which the fault is taken to be this mote's
_RIGHT_WITHIN_S = 60  # a clock that is further before hour 0 is wrong, as at 1970


class Source:
    """Accepts the sensor's readings, chooses those that go in a round, and reports what becomes of each."""

    def __init__(self, config: MoteConfig, state: State, rng: Random, telemetry: Telemetry) -> None:
        self.notices: list[ReadingEvent] = []
        dates = ReceiptDates(state.store, state.pages, state.clock, state.down_s, state.receipt_doubts())
        state.receipt_doubts = dates.doubts
        self.held = HeldReadings(
            state.store, state.pages, dates, self._mark, self._tell_of_erased, self._is_true
        )
        self.first_number = self.next_number = self._draw_number(rng)
        self.stamps = Stamper(state.clock, config.window_s)
        self.resize(config)
        self._state = state
        self._store = store = state.store
        self._readings = store.readings
        self._clock = state.clock
        self._rng = rng
        self._telemetry = telemetry
        self.company = -1  # the roster's motes that the last round expected if it could not seal, or else -1
        self._has_spent_number = False  # on a reading that it refused, and may have kept
        self._has_refused = False  # since the last reading
        self._unspent = 0  # refusals. Each leaves room for an old reading, or a full source would stay so
        self.refusal_count = self._refusals = Refusals(state, telemetry)
        self._spreading = Spreading(store, config.quorum, config.holders, config.stripes)
        self._sent_until = self._spreading.until  # the pending before this have been in a round
        self._counted_until = self._readings.stream.end  # and those from here on are yet to earn their room
        self.late = LateNotices(self._readings, self.notices)
        self._boot_end = self._readings.stream.end
        self._owed: list[int] = []  # the positions of seals that the flash would not take
        self._asked_at = -1  # the position of the last that was found pending, since sensors ask in order
        self._is_settled = False
        self._unanswered = 0  # rounds in a row, since `_unanswered_s`
        self._unanswered_s = self._clock.monotonic_s
        self._decided_s = -inf  # of the last round that had its readings
        self._heavy_turns, self._heavy_s = 0, 0.0  # with no whole window between two, and the last of them
        self._is_long_overloaded = False
        self._rationed_turns = 0  # that have left fresh readings behind, since the load has been over k
        self._is_rationed = False  # the last round was one of those, and no mere upload explains so many
        self._refused, self._refused_since_s = 0, self._clock.monotonic_s  # readings that were not retried
        self._is_flooded = False  # it has lately refused more than the whole survey's k
        self._recall_sent()
        succeeds(self.held.refresh, tries=1)
        store.erasure.before_drop = self.late.tell_of
        store.erasure.is_held_in_doubt = self.held.is_in_doubt
        self.late.tell_more()

    def resize(self, config: MoteConfig) -> None:
        self._config = config
        self._usual = TokenBucket(config.readings_per_hour, config.readings_per_hour / HOUR_S)
        self.stamps.window_s = config.window_s

    def _draw_number(self, rng: Random) -> int:
        for _ in range(_DRAWS_MAX):
            first = numbers.BASE_STEP // 2 * rng.getrandbits(27)
            if self.held.are_free(first):
                break
        return first

    def _is_true(self, one: Entry) -> bool:
        """Whether the entry is as it was written. If a bit of it was put right, only its MAC shows that."""
        return one.is_sure or is_signed_with(self._config.own_key, reading_in(one.record))

    def _age_s(self, one: Entry) -> int:
        return age_s(one.record, self._state.now_s)

    @property
    def pending_count(self) -> int:
        return self._readings.pending_count

    @property
    def fetched_count(self) -> int:
        """The number of pending readings that are known to be in the drone's archive."""
        return self._readings.fetched_count

    @property
    def held_count(self) -> int:
        """The number of held readings.

        It includes those that were erased, which `pending_count` leaves out, until the drone has them.
        """
        return max(self.held.count, self._readings.held_count)

    @property
    def erased_count(self) -> int:
        """The number of erased readings that are held and may yet seal, whether or not the drone has them."""
        return self.held_count - self._readings.held_count + self.held.fetched_count

    @property
    def has_erased(self) -> bool:
        """Whether the drone should ask which unsealed readings were erased. It should if that is unknown."""
        with suppress(OSError):
            return bool(self.erased_count or self.held.erased_of_host())
        return True

    @property
    def refusals(self) -> list[tuple[int, int, int]]:
        return self._refusals.told()

    # With the sensor

    def accept(
        self, payload: bytes, ago_s: float = 0.0, will_retry: bool = False, is_urgent: bool = False
    ) -> str:
        """Sign and store a reading. Return its id once it is durable, or raise `Refused`.

        If the sensor `will_retry`, a refusal is forgiven once that reading is taken (see `Refusals`).
        """
        try:
            return self._accept(payload, ago_s, is_urgent)
        except Refused as refusal:
            self.note_refusal(payload, str(refusal), ago_s, will_retry)
            raise

    def _accept(self, payload: bytes, ago_s: float, is_urgent: bool) -> str:
        if len(payload) != PAYLOAD_BYTES:
            raise Refused(f"a reading is {PAYLOAD_BYTES} bytes, not {len(payload)}")
        if not (self._state.works() and succeeds(self._prepare, tries=1)):
            raise Refused("the flash failed, and does not work yet")
        self.seal()  # a flag that failed to sync would let its reading make way untold
        clock = self._clock
        is_in_doubt = clock.is_in_doubt or not -_RIGHT_WITHIN_S < clock.wall_s < LAST_S
        follows_refusal = self._has_refused or bool(self._refusals.awaited_beside(payload))
        salt, at_s = self.stamps.stamp(numbers.salt_of(self.next_number, follows_refusal), ago_s, is_in_doubt)
        raw = sign_reading(self._config.own_key, self._config.mote, salt | URGENT * is_urgent, at_s, payload)
        try:
            if self.crowds_pages():
                raise NoRoom
            is_upload = self._usual.tokens(self._state.now_s) < 1
            self._store.add_reading(raw, self._state.now_s, is_upload)
        except NoRoom:
            raise Refused("the flash has no room until pending readings seal or are fetched") from None
        except OSError as error:
            if succeeds(self._readings.stream.settle, tries=1):
                raise Refused(f"the flash failed: {error}") from error
            self.stamps.count(salt)
            self._has_spent_number = True
            doubt = f"it may have kept the reading even so, as {reading_id(raw)}"
            raise Refused(f"the flash failed: {error}; {doubt}") from error
        self.next_number += 1
        self.stamps.count(salt)
        self._usual.spend(self._state.now_s, float(not is_upload))
        self._note_counted(self._refusals.note_taken(payload))
        self._has_refused = False
        return reading_id(raw)

    def _prepare(self) -> None:
        """Do what must come before the next reading is written. May raise `OSError`.

        The sensor may have been given the id of a reading that is now struck out. Another with its number
        would lend it a fate, and to skip the number would show a loss. So the numbers begin anew.
        """
        self._readings.stream.settle()
        self.held.lapse()
        if self._has_spent_number:
            self.first_number = self.next_number = self._draw_number(self._rng)
            self._has_spent_number = False
            self.stamps.end_run()

    def crowds_pages(self) -> bool:
        """Whether a long overload has filled the flash, so that pending readings leave too little room for
        pages.

        The source then accepts a new reading only when another seals, and as a leader makes only a page of
        the usual size. So the usual load still fits, until the overload's pages have left the window.
        """
        store = self._store
        must_stay = self.pending_count - max(self.fetched_count, self._readings.held_count)
        has_many = must_stay * READING_FOOTPRINT > READING_SEGMENTS_MIN * store.room.segment_bytes
        if not (has_many and (self._is_long_overloaded or self._is_rationed)):
            return False
        # A light overload comes on slowly enough that pending readings may use the reserve.
        return store.spare_bytes(must_stay) < (store.room.reserve_bytes() if self._is_long_overloaded else 1)

    def note_refusal(self, payload: bytes, reason: str, ago_s: float, will_retry: bool) -> None:
        """Record the refusal of a reading that was offered up to `ago_s` ago, durably if the flash allows."""
        self._note_counted(self._refusals.note_refused(payload, reason, ago_s, will_retry))

    def _note_counted(self, refusals: int) -> None:
        if refusals:
            self._refused += refusals
            self._has_refused, self._unspent = True, min(self._unspent + refusals, _UNSPENT_MAX)

    def is_pending(self, reading: str) -> bool:
        """Whether the reading with this id is pending. Raises `OSError` if it may be in unreadable flash."""
        for start, skips_unread in (self._asked_at, True), (0, True), (0, False):
            for one in self._readings.pending(start, skips_unread) if start >= 0 else ():
                if id_in(one.record) == reading:
                    self._asked_at = one.position
                    return True
        return False

    def is_sealed(self, reading: str) -> bool:
        """Whether the flash still has the reading with this id, and shows it as sealed.

        May raise `OSError`.
        """
        entries = self._readings.stream.entries()
        return any(one.is_flagged and one.is_sure and id_in(one.record) == reading for one in entries)

    def begin_call(self) -> None:
        """Queue more notices for the sensor, if the host has taken the last ones. Call this at each call from
        the host.

        So the sensor hears of a reading's fate before that reading is erased.
        """
        if not self.notices:
            with suppress(OSError):
                self.late.tell_more()

    def tidy(self) -> None:
        """Finish any writes and notices that were put off, and save which readings are no longer pending.

        Call this now and then, while the flash works. May raise `OSError`.
        """
        self._readings.stream.settle()
        self._refusals.save()
        self.late.tell_more()
        self.seal()
        if not self.notices:
            self.held.tidy()
        if not self.notices and self.late.has_told_seals and not self._is_settled:
            self._readings.advance_settled()
            self._store.save_marks()
            self._is_settled = True

    def look_again(self) -> None:
        """Try again the readings and receipts that could not be read.

        Call it now and then. May raise `OSError`.
        """
        self.held.look_again()
        self._store.try_bad_blocks(self._state.now_s)

    # With the round

    def choose(
        self, can_seal: bool, backlog_share: float, skips_held: bool = False
    ) -> tuple[list[OwnReading], int]:
        """Choose the readings that may go in a round. Return them in flash order, and how many of them are
        backlog.

        Recent readings go first, then older ones that wait for a seal or have never been stored, and last
        those that would only be stored again. If one kind has too many, its oldest and its newest are chosen,
        so that the round can fill a page from either end.
        """
        self.company = -1 if can_seal else self.company
        now_s = int(self._clock.monotonic_s)
        kinds: list[list[OwnReading]] = [[], [], []]
        count = young = 0
        for kind, one in self._wanted(can_seal, backlog_share, skips_held):
            if one.position not in self._owed:
                reading = OwnReading(now_s - self._age_s(one), one.position, is_urgent_in(one.record))
                reading.is_fetched = self._readings.seems_fetched(one)
                kinds[max(kind, _WAITING * reading.is_fetched)].append(reading)
                count, young = count + 1, young + (kind == _YOUNG)
                if count > CHOSEN_MAX:
                    last = kinds[_STORED] or kinds[_WAITING] or kinds[_YOUNG]
                    del last[(len(last) - 1) // 2]
        chosen = sorted(kinds[_YOUNG] + kinds[_WAITING] + kinds[_STORED], key=lambda one: one.address)
        return chosen, max(self.pending_count - len(self._owed) - young, 0)

    def _wanted(self, can_seal: bool, backlog_share: float, skips_held: bool) -> Iterator[tuple[int, Entry]]:
        """Yield each reading that should go in a round, with its class of priority.

        Every reading is sent once, whether or not it can seal. It goes again to be sealed, or to reach other
        motes, but an old one only as the round has room. None goes again while this mote hears no round's
        decision, or the others would store it in every round.
        """
        readings, waited_s = self._readings, self._clock.monotonic_s - self._unanswered_s
        is_deaf = self._unanswered >= _UNANSWERED_MIN and waited_s >= _URGENT_S_MAX
        if can_seal and not is_deaf:
            in_place_of_refused = self._unspent
            start = min(readings.start_of_newest(CHOSEN_MAX, skips_held), self._sent_until)
            for one in readings.pending(start, True, skips_held):
                if self._is_young(one):
                    yield _YOUNG, one
                elif self._rng.random() < backlog_share:
                    yield _WAITING, one
                elif in_place_of_refused:
                    in_place_of_refused -= 1
                    yield _WAITING, one
            return
        for one in readings.pending(self._sent_until) if is_deaf else self._spreading.unstored():
            if not readings.held.has(one.position):  # which a move has put among the new ones
                yield _YOUNG if self._is_young(one) else _WAITING, one
        if due := 0 if is_deaf else sum(1 for _ in islice(self._spreading.due(), CHOSEN_MAX // 2)):
            for one in islice(self._spreading.due(), int(due * backlog_share + self._rng.random())):
                yield _STORED, one

    def is_stored(self, reading: OwnReading) -> bool:
        """Whether other motes have stored shares of the reading, in a round that could not seal."""
        return self._spreading.is_stored(reading.address)

    def _urgent_s(self) -> float:
        return min(max(self._clock.monotonic_s - self._state.booted_s, _URGENT_S_MIN), _URGENT_S_MAX)

    def _is_young(self, one: Entry) -> bool:
        """Whether the reading is recent, or has not yet been in a round, and so goes before the backlog.

        Its position on flash does not show that alone, since the store may have moved an old reading among
        the new ones.
        """
        age_s = self._age_s(one)
        is_since = self._clock.monotonic_s - age_s > self._decided_s - _URGENT_S_MAX
        return (one.position >= self._sent_until and is_since) or age_s < self._urgent_s()

    def age_max_s(self, reading: OwnReading) -> float:
        """An upper bound on the reading's age in seconds.

        The reading's own timestamp is used too, since monotonic time leaves out the time that the mote was
        down.
        """
        raw = self._state.readable(reading)
        by_wall_s = self._clock.wall_s - describe_reading(raw)[2] if raw else 0
        return max(self._clock.age_s(reading.created) + 60, by_wall_s)

    def note_assignment(self, sent: list[OwnReading]) -> int:
        """Note that the readings `sent` are in a page, and return how many of them count towards the survey's
        usual load.

        New readings count, and so does one old reading for each reading that the mote has refused.
        """
        if not sent:  # and then it may be owed no decision
            return 0
        if not self._unanswered:
            self._unanswered_s = self._clock.monotonic_s
        self._unanswered += 1
        fresh = self._count_until(self._after(sent[-1]))
        if self._unanswered >= _UNANSWERED_MIN:
            self._sent_until = max(self._sent_until, self._after(sent[-1]))
        self._save_sent()
        spent = min(self._unspent, max(len(sent) - fresh, 0))
        self._unspent -= spent
        return fresh + spent

    def _count_until(self, end: int) -> int:
        """Count the new readings before position `end` that have not been counted yet, even those that were
        never sent.
        """
        start, fresh = self._counted_until, 0
        self._counted_until = max(start, end)
        with suppress(OSError):
            for one in self._readings.pending(start):
                if one.position >= end:
                    break
                fresh += self._age_s(one) < _URGENT_S_MAX
        return fresh

    def _save_sent(self) -> None:
        """Save on flash how far the readings have been sent.

        Otherwise a source that lost power in every round would send all its readings in each.
        """
        fields = self._unanswered, int(self._unanswered_s), self._sent_until, self._counted_until
        with suppress(OSError):
            self._store.registers.put(registers.SENT, pack_integers(fields))

    def _recall_sent(self) -> None:
        with suppress(Malformed, ValueError):
            unanswered, since_s, sent, counted = unpack_integers(self._store.registers.get(registers.SENT))
            if max(sent, counted) <= self._boot_end and not self._store.registers.is_damaged:
                self._unanswered, self._unanswered_s, self._counted_until = (
                    unanswered,
                    float(since_s),
                    counted,
                )
                self._sent_until = sent if unanswered >= _UNANSWERED_MIN else self._sent_until
            else:
                self._store.registers.discard(registers.SENT)

    def _after(self, reading: OwnReading) -> int:
        """The position of the entry that follows `reading`."""
        with suppress(OSError):
            entries = self._readings.stream.entries(reading.address)
            return next(one.position for one in entries if one.position > reading.address or not one.record)
        return reading.address

    def note_decision(self, sent: list[OwnReading]) -> None:
        if sent:
            self._sent_until = max(self._sent_until, self._after(sent[-1]))
            self._decided_s = self._clock.monotonic_s
        if self._unanswered:
            self._unanswered = 0
            self._save_sent()

    def note_load(self, is_overloaded: bool, is_heavy: bool, is_draining: bool = False) -> None:
        """Record the load of the last round, to tell whether an overload has lasted long.

        A round `is_heavy` if it was offered twice the usual number of new readings. One that `is_draining` a
        backlog has had room on flash, and comes so soon that a single upload explains many of them.
        """
        now_s = self._clock.monotonic_s
        if now_s > self._heavy_s + self._config.window_s:
            self._heavy_turns = 0
        if is_overloaded and is_heavy:
            self._heavy_turns, self._heavy_s = min(self._heavy_turns + 1, _HEAVY_TURNS), now_s
        # Its own refusals can end the mesh's overload, so they count too. An upload that waits adds none.
        if (counted_s := now_s - self._refused_since_s) >= _FLOOD_COUNTED_S:
            self._is_flooded = self._refused * HOUR_S > self._config.readings_per_hour * counted_s
            self._refused, self._refused_since_s = 0, now_s
        self._is_long_overloaded = self._heavy_turns == _HEAVY_TURNS and (is_overloaded or self._is_flooded)
        if is_overloaded or self._rationed_turns:
            turns = min(self._rationed_turns + (is_overloaded and not is_draining), _HEAVY_TURNS)
            self._rationed_turns = turns if self._store.ages.is_over_k() else 0
        self._is_rationed = is_overloaded and self._rationed_turns == _HEAVY_TURNS

    def expect_company(self, motes: int) -> None:
        self.company = motes
        self._spreading.expect(motes)

    def note_census(self, census: Census, stripe: int) -> None:
        self._spreading.note_census(census, stripe)
        succeeds(self._spreading.save, tries=1)

    def note_spread(
        self, passed: list[OwnReading], census: Census, stripe: int, holders: int, lacking: int, spared: int
    ) -> None:
        """Record that other motes have stored the readings `passed`, in a page that did not seal.

        `Spreading.note_stored` describes the other arguments.
        """
        self._spreading.note_stored({one.address for one in passed}, census, stripe, holders, lacking, spared)
        self._sent_until = self._spreading.until
        succeeds(self._spreading.save, tries=1)

    def note_held(self, name: bytes, passed: list[OwnReading], fits: int) -> None:
        """Record that the page `name` is held, with the readings `passed` in it, and tell the sensor.

        `fits` is a number that the round wants kept with the page, and `open_receipts` gives it back.
        """
        with suppress(OSError, NoRoom):
            ids = self.held.add(name, fits, [one.address for one in passed], self._state.now_s)
            self.notices.extend([ReadingEvent(one, "held") for one in ids])

    def open_receipts(self) -> Iterator[tuple[bytes, int]]:
        """Yield each held page that has an unsealed reading of this mote, oldest first. May raise `OSError`.

        Each comes as its name, and the number that `note_held` kept with it.
        """
        return self.held.open_receipts()

    def seal_pages(self, names: list[bytes]) -> None:
        """Seal the readings in these pages, which a list has sealed. That includes erased readings."""
        with suppress(OSError):
            self.held.seal_pages(names, self._state.now_s)
        succeeds(self.held.refresh, tries=1)

    def _tell_of_erased(self, start: int, end: int, is_sealed: bool) -> None:
        self.notices.append(
            ReadingEvent(numbers.range_name(start, end), "sealed" if is_sealed else "fetched")
        )

    def seal(self, passed: Sequence[OwnReading] = ()) -> None:
        """Record on flash that these readings have sealed, and tell the sensor.

        Any earlier seal that could not be written is tried again.
        """
        positions = [reading.address for reading in passed]
        self._mark(positions)
        with suppress(OSError):
            self.held.note_sealed_at(positions, self._state.now_s)

    def _mark(self, positions: list[int]) -> None:
        self._owed += positions
        with suppress(OSError):
            while self._owed:
                if record := self._readings.seal(self._owed[0]):
                    self.notices.append(ReadingEvent(id_in(record), "sealed"))
                self._owed.pop(0)
                self._is_settled = False
