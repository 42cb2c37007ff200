"""A mote's own readings, from their submission to their seal or expiry (promises 1 and 3).

Time alone expires nothing. A reading is pending until it seals, or until a new one needs its place.
"""

from collections.abc import Iterable, Iterator, Sequence
from functools import partial
from itertools import islice
from math import inf
from random import Random

from frostline.formats.frames import ACCEPTED_MAX
from frostline.formats.reading import describe_reading, reading_id, sign_reading
from frostline.formats.records import FinalStateRecord, ReadingRecord, ReadingState
from frostline.formats.survey import HOUR_S, PAYLOAD_BYTES, MoteConfig
from frostline.mote.events import ReadingRefused, ReadingsExpired, Telemetry
from frostline.mote.link.token_bucket import TokenBucket
from frostline.mote.ports import ReadingEvent, Refused
from frostline.mote.refusals import with_refusal
from frostline.mote.spreading import Spreading
from frostline.mote.storage.flash import succeeds
from frostline.mote.storage.index import PENDING_MAX, OwnReading, key_of
from frostline.mote.storage.retention import CAPACITY_BYTES, READING_FOOTPRINT, Retention
from frostline.mote.storage.store import Store, Unanswered
from frostline.mote.time.clock import GAP_S, HEARTBEAT_S, Timestamp
from frostline.mote.time.stamps import Stamps

PENDING_MIN = 64  # that a mote will hold, however full the window
_KEYS_PER_RECORD = 24
_URGENT_S_MIN = 1.6 * HOUR_S  # a reading this young goes in every round that can seal,
_URGENT_S_MAX = 3 * HOUR_S  # and so does one this young if it came after the last stall
_URGENT_IN_OVERLOAD_S = 40 * 60  # as a round begins; such a reading has time for two more
_UNANSWERED_MIN = 3  # rounds in a row, over `_URGENT_S_MAX`, after which the fault is taken to be this mote's
_COLLECTING_S = 5 * 60  # from a report to the assignment, so a later reading was not in that round
_STILL_IN_TIME_S = HOUR_S / 3
_EXPIRY_MARGIN_S = GAP_S + 60  # a jump too small to notice must not expire a reading early
_REFUSALS_SAVED_AT_ONCE = 1_000  # and then one a heartbeat, or a sensor that insists would wear the flash out
_UPLOAD_SHARE = 0.75  # of its pending readings, so that an upload leaves room for the usual ones
_UPLOAD_S = HOUR_S // 12  # an hour's readings within this time are an upload


def pending_max(retention: Retention) -> int:
    """A mote's own readings must leave room for a window of everybody's codewords."""
    fitting = (CAPACITY_BYTES - retention.flash_bytes) // READING_FOOTPRINT
    return min(max(fitting, PENDING_MIN), PENDING_MAX)


class Source:
    """Accepts the sensor's readings, chooses those that go in a round, and reports what becomes of each."""

    def __init__(self, config: MoteConfig, store: Store, rng: Random, telemetry: Telemetry) -> None:
        self.notices: list[ReadingEvent] = []
        self._config = config
        self._clock = store.clock
        self._store = store
        self._rng = rng
        self._telemetry = telemetry
        self._uncounted = [0] * config.stripes  # readings accepted since each stripe's last round
        self._uncounted[config.stripe] = store.accepted_since_vote()
        self._refused = b""  # the key of a reading that a boot might still take for accepted
        self._saved_refusals = store.refusals
        self._refusal_writes = TokenBucket(_REFUSALS_SAVED_AT_ONCE, 1 / HEARTBEAT_S)
        self._asked_s = store.clock.monotonic_s
        self._stalled_s = store.clock.monotonic_s
        self._backlog_before_s = -inf  # in monotonic time
        self._unanswered = store.unanswered()
        self._spreading = Spreading(config, store)
        self.age_min_s = 0.0  # younger readings stay out of the next round
        self.stamps = Stamps(store.clock, rng, store.is_first_boot, config.window_s)
        self._pending_max = pending_max(store.retention)
        self._old_before: float = inf
        for reading in store.readings.values():
            if reading.state != ReadingState.PENDING:  # the power may have gone between that and its notice
                self._notify(self._id_of(reading), reading.state)

    def accept(self, payload: bytes, ago_s: float = 0.0, will_retry: bool = False) -> str:
        """Return the reading's id once it is durable, or raise `Refused`.

        A refusal is not counted if the sensor `will_retry`, since it then loses nothing.
        """
        try:
            return self._accept(payload, ago_s)
        except Refused as refusal:
            if not will_retry:
                self.note_refusal(str(refusal), ago_s)
            raise

    def _accept(self, payload: bytes, ago_s: float) -> str:
        store = self._store
        if len(payload) != PAYLOAD_BYTES:
            raise Refused(f"a reading is {PAYLOAD_BYTES} bytes, not {len(payload)}")
        if len(store.pending) >= _UPLOAD_SHARE * self._pending_max and self._has_had_an_hours_readings():
            raise Refused("the flash has no room for more of an upload until pending readings seal")
        if not (store.works() and self.withdraw()):
            raise Refused("the flash failed, and does not work yet")
        if not self._find_room():
            raise Refused("the flash has no room until pending readings seal")
        raw = sign_reading(self._config.own_key, self._config.mote, *self.stamps.take(ago_s), payload)
        try:
            store.write(ReadingRecord(self._clock.timestamp(), ReadingState.PENDING, raw), sync=True)
        except OSError as error:
            self._refused = key_of(raw)
            doubt = "" if self.withdraw() else f"; it may have kept the reading even so, as {reading_id(raw)}"
            raise Refused(f"the flash failed: {error}{doubt}") from error
        self._uncounted = [min(count + 1, ACCEPTED_MAX) for count in self._uncounted]
        return reading_id(raw)

    def _find_room(self) -> bool:
        """For one more reading. If there is none, the oldest pending ones from before the window expire."""
        store = self._store
        unfitting = -((store.room_bytes() - READING_FOOTPRINT) // READING_FOOTPRINT)
        excess = max(len(store.pending) + 1 - self._pending_max, unfitting)
        if excess <= 0:
            return True
        by_age = sorted(store.pending.values(), key=lambda reading: reading.created)
        old = list(islice(filter(self._may_expire, by_age), excess))
        if len(old) < excess:
            return False
        succeeds(partial(self.finalise, old, ReadingState.EXPIRED))
        if old := [reading for reading in old if reading.state == ReadingState.EXPIRED]:
            self._telemetry.report(ReadingsExpired(len(old), sum(reading.was_sent for reading in old)))
        return len(old) == excess

    def expire_only_before(self, timestamp: Timestamp) -> None:
        """For a host that has a second clock, by which no later reading is a window old."""
        self._old_before = float(timestamp)

    def _may_expire(self, reading: OwnReading) -> bool:
        """By both times: the monotonic runs ahead if the clock goes to and fro, and the wall if it jumps."""
        expiry_s = self._config.window_s + _EXPIRY_MARGIN_S
        is_young = self._clock.age_s(reading.created) < expiry_s or reading.created >= self._old_before
        if reading.has_passed or is_young:
            return False
        raw = self._store.readable(reading)
        return raw is not None and self._clock.wall_s - describe_reading(raw)[2] >= expiry_s

    def _has_had_an_hours_readings(self) -> bool:
        recent = sum(self._clock.age_s(one.created) < _UPLOAD_S for one in self._store.pending.values())
        return recent >= max(self._config.readings_per_hour, PENDING_MIN)

    def withdraw(self) -> bool:
        """Say on flash that the reading whose write failed was refused. Return whether that is durable."""
        record = FinalStateRecord(ReadingState.REFUSED, self._refused)
        if self._refused and succeeds(partial(self._store.write, record, sync=True), tries=1):
            self._refused = b""
        return not self._refused

    def uncounted(self, stripe: int) -> int:
        """It has accepted at least so many readings since that stripe's last round that could seal."""
        return self._uncounted[stripe]

    def note_counted(self, stripe: int) -> None:
        self._uncounted[stripe] = 0

    def note_refusal(self, reason: str, ago_s: float) -> None:
        """Count the refusal of a reading that was offered up to so long ago, durably if the flash allows."""
        store, now_s = self._store, int(self._clock.monotonic_s)
        self._telemetry.report(ReadingRefused(reason))
        store.refusals = with_refusal(store.refusals, self._clock.wall_s - ago_s, ago_s)
        if self._refusal_writes.tokens(now_s) >= 1 and not (store.is_failing or self._refused):
            self._refusal_writes.spend(now_s, 1)
            self.save_refusals()

    def save_refusals(self) -> None:
        if self._store.refusals != self._saved_refusals and succeeds(self._store.save_refusals, tries=1):
            self._saved_refusals = self._store.refusals

    @property
    def pending_count(self) -> int:
        return len(self._store.pending)

    def is_sealed(self, reading: str) -> bool:
        """Each boot tells the host all the seals that this store has, so it has none to add."""
        return False

    def is_pending(self, reading: str) -> bool:
        """Raises `OSError` if it may be one that the flash will not give."""
        unread = len(self._store.pending)
        for _, name in self._with_ids(self._store.pending.values()):
            if name and name == reading:
                return True
            unread -= 1
        if unread:
            raise OSError("a pending reading cannot be read")
        return False

    def choose(
        self, can_seal: bool, backlog_share: float, is_alone: bool = False
    ) -> tuple[list[OwnReading], int]:
        """The readings to put in a round, and how many are backlog.

        A reading is spread once whatever the prospects. It goes again only when the mesh can seal, and
        once it is old, only as the round has room, so that a backlog does not delay new readings.
        Nor does it go again while no decision reaches this mote, or the others would store it in each round.
        One that is due to be spread again waits for a round in which this mote is not alone. With little room
        all do, or a boot would take such rounds for having spread them.
        """
        if is_alone and not self._store.has_room_to_spread_again():
            return [], len(self._store.pending)
        rounds, first, last = self._unanswered
        is_deaf = rounds >= _UNANSWERED_MIN and last - first >= _URGENT_S_MAX
        can_seal &= not is_deaf
        sent_before = last - (_COLLECTING_S if is_deaf else _URGENT_S_MIN)
        if is_alone:
            sent_before = max(sent_before, self._spreading.due_until + 1)
        chosen = []
        backlog = 0
        urgent_s = min(max(self._clock.monotonic_s - self._stalled_s, _URGENT_S_MIN), _URGENT_S_MAX)
        urgent_s = min(urgent_s, self._clock.monotonic_s - self._backlog_before_s)
        for reading in self._store.pending.values():
            is_too_young = self.age_min_s and self._clock.age_s(reading.created) < self.age_min_s
            if is_too_young or reading.has_passed:
                continue
            was_sent = reading.was_sent or reading.created < sent_before
            if was_sent and not (can_seal and self._clock.age_s(reading.created) < urgent_s):
                backlog += 1
                if not can_seal or self._rng.random() >= backlog_share:
                    continue
            if self._store.readable(reading):
                chosen.append(reading)
        return chosen, backlog

    def age_max_s(self, reading: OwnReading) -> float:
        """Its own time shows what monotonic time leaves out, for as long as the mote was down."""
        raw = self._store.readable(reading)
        return max(
            self._clock.age_s(reading.created), self._clock.wall_s - describe_reading(raw)[2] if raw else 0
        )

    def note_assignment(self, timestamp: Timestamp) -> None:
        self._unanswered = self._unanswered.including(timestamp)

    def note_decision(self) -> None:
        self._unanswered = Unanswered()

    def note_spread(self, readings: list[OwnReading], motes: int, heard: Sequence[int] = ()) -> None:
        """So many motes have stored these, in a round that could not seal."""
        self._spreading.note_round(readings, motes, heard)

    def note_stall(self) -> None:
        """A round was too small to seal."""
        self._stalled_s = self._clock.monotonic_s

    def note_overload(self, began_s: float) -> None:
        """The round that began then met far more readings than can seal in time, so the older ones yield."""
        self._backlog_before_s = began_s - _URGENT_IN_OVERLOAD_S

    def note_orphaned(self) -> None:
        """The round that overdue readings may have started is lost, so they count as newly overdue again."""
        self._asked_s = self._clock.monotonic_s - _STILL_IN_TIME_S

    def newly_overdue(self, after_s: float) -> int:
        """How many pending readings have reached that age since last asked, and could still be in time."""
        since_s = min(self._clock.monotonic_s - self._asked_s, _STILL_IN_TIME_S)
        self._asked_s = self._clock.monotonic_s
        pending = self._store.pending.values()
        return sum(0 <= self._clock.age_s(reading.created) - after_s < since_s for reading in pending)

    def seal(self, passed: Sequence[OwnReading] = ()) -> None:
        """Seal these readings, and any whose seal the flash would not take. None of them is sent again."""
        for reading in passed:
            reading.has_passed = True
        owed = [reading for reading in self._store.pending.values() if reading.has_passed]
        succeeds(partial(self.finalise, owed, ReadingState.SEALED))

    def finalise(self, readings: list[OwnReading], state: ReadingState) -> None:
        """Write the readings' final state durably, then tell the sensor.

        Nothing may fail between the two, so the ids are read first. One that cannot be read stays pending.
        """
        readings = [reading for reading in readings if reading.state == ReadingState.PENDING]
        for at in range(0, len(readings), _KEYS_PER_RECORD):
            if some := list(self._with_ids(readings[at : at + _KEYS_PER_RECORD])):
                self._store.write(FinalStateRecord(state, b"".join(one.key for one, _ in some)), sync=True)
                for _, name in some:
                    self._notify(name, state)

    def _with_ids(self, readings: Iterable[OwnReading]) -> Iterator[tuple[OwnReading, str]]:
        """It leaves out any that the flash fails to read."""
        for reading in readings:
            try:
                name = self._id_of(reading)
            except OSError:
                continue
            yield reading, name

    def _id_of(self, reading: OwnReading) -> str:
        """It is empty if the reading is damaged."""
        raw = self._store.raw_of(reading)
        return reading_id(raw) if raw else ""

    def _notify(self, name: str, state: ReadingState) -> None:
        if name:
            self._store.has_untold = True
            self.notices.append(ReadingEvent(name, "sealed" if state == ReadingState.SEALED else "expired"))
