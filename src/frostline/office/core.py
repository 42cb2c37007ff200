"""The office's rules, with no I/O and no clock: an upload in, and checked readings and events out.

`Office.take` judges one upload, and `Office.tick` lets time pass. Call `tick` about once a minute, since a
silence is named by the clock. All that the office remembers between calls is one `Memory`, which the daemon
saves together with the readings. Times are survey seconds by the office's own clock.

A *batch* is a group of readings under one keyed checksum.
"""

from collections.abc import Iterator
from contextlib import suppress
from math import inf
from typing import Literal, NamedTuple

import numpy as np
from msgspec import Struct, field, msgpack
from numpy.typing import NDArray

from frostline.errors import Malformed
from frostline.formats.batch import DIGEST_BYTES
from frostline.formats.batch_check import unpack_batch
from frostline.formats.reading import source_of
from frostline.formats.survey import HOUR_S, Survey
from frostline.formats.uplink import HEARTBEAT_S, Heartbeat, TakenBatch, Upload, parse_upload
from frostline.office import open_alarms, presence
from frostline.office.alarms import Event
from frostline.office.open_alarms import Alarm, region_motes
from frostline.office.presence import NEWS_LASTS_S, State, Witness

UNHEARD_AFTER_S = 2 * HEARTBEAT_S + 300  # so that one call which fails raises no alarm
# Each false batch is a guess at a MAC, and is slow to check. A captured mote's radio carries about so many.
FALSE_BATCHES_PER_HOUR = 200
OWN_READINGS_PER_HOUR = 12_000  # that it can sign itself, and so forge. No mesh carries more
_NEWS_MAX = 1_000  # the newest of an upload. Older news says nothing of the present
_SET_BACK_S = 300  # a smaller step of the office's clock only delays an alarm
_TICK_S_MAX = 300  # of a longer pause between two ticks, the office was not running for the rest
_DISKS_KEPT = 16  # of a gateway


class Refused(Exception):
    """An upload of which nothing is kept. The message says why."""


class Replayed(Refused):
    """The office has had this upload, or a later one from the same disk."""

    def __init__(self, last_number: int) -> None:
        super().__init__(f"this gateway's disk has already sent upload {last_number}")
        self.last_number = last_number


class Throttled(Refused):
    """An upload is refused because its gateway has lately sent too much that is false, or too many readings
    of its own.
    """


class Gateway(Struct):
    """What the office knows of one gateway."""

    called_s: float  # its last upload that was taken
    heartbeat: Heartbeat
    numbers: dict[int, int] = {}  # by disk: of its last upload
    witness: Witness = field(default_factory=Witness)
    false_batches: int = 0  # in all the uploads that were taken
    is_heard: bool = True  # false while its alarm is open
    unwatched_s: float = 0  # for which the office has not been running, since that last upload

    def has_called_lately(self, now_s: float) -> bool:
        return now_s - self.called_s <= UNHEARD_AFTER_S


class Memory(Struct):
    """All that the office knows, apart from the readings."""

    at_s: float = -inf  # when the rest was concluded
    gateways: dict[int, Gateway] = {}
    states: bytes = b""  # a `State` for each mote
    named: bytes = b""  # for each mote: 1 from an event that named it as lost, until it is heard again
    is_sealing: bool | None = None
    has_stopped_sealing: bool = False  # from that alarm, until it ends
    alarms: list[Alarm] | None = None  # the open ones of motes. Release 0.6.0 kept only `named`
    forgiven_s: dict[int, float] = {}  # by gateway: when its penalty for false batches will have worn off


class Change(NamedTuple):
    """A change in what the office says of a mote."""

    at_s: float
    mote: int
    state: Literal["silent", "heard", "unknown"]


class Checked(NamedTuple):
    """An upload whose readings have been checked, and which has changed nothing yet."""

    upload: Upload
    readings: list[bytes]
    false_batches: int


class Outcome(NamedTuple):
    """What follows from an upload, or from the passing of time."""

    readings: list[bytes]  # as formats/reading.py has them, each with a true MAC. Any may have come before
    changes: list[Change]
    events: list[Event]


class Office:
    """One survey's office. Every mote is `unknown` at first."""

    def __init__(self, survey: Survey, memory: Memory | None = None) -> None:
        self.survey = survey
        self.memory = memory = memory or Memory()
        if memory.alarms is None:
            named = np.flatnonzero(np.frombuffer(memory.named, bool)).tolist()
            memory.alarms = [Alarm("silent_region", named)] * (len(named) >= region_motes(survey.motes))
        self._forgiven_s = dict(self.memory.forgiven_s)  # which `check` changes, though it changes no memory

    def take(self, gateway: int, raw: bytes, now_s: float) -> Outcome:
        """Take an upload that came with this gateway's credential, or raise `Refused`."""
        return self.accept(self.check(gateway, raw, now_s), now_s)

    def check(self, gateway: int, raw: bytes, now_s: float) -> Checked:
        """Parse an upload and verify its readings. This is the slow half of `take`, and changes no memory."""
        self._charge(gateway, 0, now_s)
        try:
            upload = parse_upload(raw)
        except Malformed as error:
            raise Refused(str(error)) from error
        if upload.heartbeat.gateway != gateway:
            raise Refused(f"the credential is gateway {gateway}'s, and the upload another's")
        self._require_new(upload.heartbeat)
        readings, false_batches = list[bytes](), 0
        for batch in upload.batches:
            found = self._readings_in(batch)
            readings += filter(None, found)
            if None in found:
                false_batches += 1
                self._charge(gateway, HOUR_S / FALSE_BATCHES_PER_HOUR, now_s)
        own = sum(source_of(raw) == gateway for raw in readings)
        self._charge(gateway, own * HOUR_S / OWN_READINGS_PER_HOUR, now_s)
        return Checked(upload, list(dict.fromkeys(readings)), false_batches)

    def accept(self, checked: Checked, now_s: float, sent_s: float = inf) -> Outcome:
        """Add a checked upload to the memory, and return what follows. This is the quick half of `take`.

        `sent_s` is the earliest that it can have been sent, if it may have waited for the office.
        """
        heartbeat, events, sent_s = checked.upload.heartbeat, [], min(sent_s, now_s)
        self._require_new(heartbeat)
        self._follow_clock(now_s)
        first = Gateway(sent_s, Heartbeat(heartbeat.gateway, heartbeat.disk, 0))
        known = self.memory.gateways.setdefault(heartbeat.gateway, first)
        if heartbeat.is_disk_full and not known.heartbeat.is_disk_full:
            events.append(Event("gateway_disk_full", now_s, (heartbeat.gateway,)))
        if checked.false_batches and not known.false_batches:
            events.append(Event("false_readings", now_s, (heartbeat.gateway,)))
        known.numbers.pop(heartbeat.disk, None)
        known.numbers = dict([*known.numbers.items(), (heartbeat.disk, heartbeat.number)][-_DISKS_KEPT:])
        sent_s = max(sent_s, known.called_s)
        known.witness.note_call(known.called_s, sent_s)
        known.called_s, known.heartbeat, known.unwatched_s = sent_s, heartbeat, now_s - sent_s
        known.false_batches += checked.false_batches
        for news in sorted(checked.upload.news)[:_NEWS_MAX]:
            known.witness.note(news, sent_s, self.survey)
        if checked.upload.news or checked.upload.batches or not heartbeat.waiting_bytes:
            known.witness.told_s = sent_s  # since recent news goes before all else
        later = self.tick(now_s)
        return Outcome(checked.readings, later.changes, events + later.events)

    def tick(self, now_s: float) -> Outcome:
        """Work out each mote's state as of `now_s`, and return the changes and events."""
        memory, motes = self.memory, self.survey.motes
        self._follow_clock(now_s)
        events = list(self._events_of_gateways(now_s))
        current = {mote: one.witness for mote, one in memory.gateways.items() if one.has_called_lately(now_s)}
        others = [one.witness for mote, one in memory.gateways.items() if mote not in current]
        states, is_cut_off = presence.states(self.survey, current.values(), others, now_s)
        before = np.frombuffer(memory.states.ljust(motes, b"\0"), np.uint8, motes)
        changes = [
            Change(now_s, mote, State(states[mote]).name)  # type: ignore[arg-type]
            for mote in np.flatnonzero(states != before).tolist()
        ]
        memory.states = states.tobytes()
        was_named = np.frombuffer(memory.named.ljust(motes, b"\0"), bool, motes)
        memory.alarms, of_motes = open_alarms.follow(
            memory.alarms or [], was_named, states, is_cut_off, heard_s(memory, motes), now_s
        )
        memory.named = (
            (was_named | is_cut_off | (states == State.silent)) & (states != State.heard)
        ).tobytes()
        events += [*of_motes, *self._events_of_sealing(current, now_s)]
        return Outcome([], changes, events)

    def forget(self, gateway: int) -> None:
        """Drop all that a gateway has said of the motes, since its credential is withdrawn."""
        self.memory.gateways.pop(gateway, None)

    def _charge(self, gateway: int, cost_s: float, now_s: float) -> None:
        """Add `cost_s` to the gateway's penalty for misbehaving, which wears off with time.

        Raises `Throttled` if the penalty was already over an hour. So the upload that takes it past the hour
        is still accepted.
        """
        if (paid_s := max(self._forgiven_s.get(gateway, now_s), now_s)) > now_s + HOUR_S:
            raise Throttled("this gateway has lately sent too many false batches, or readings of its own")
        self._forgiven_s[gateway] = paid_s + cost_s

    def _follow_clock(self, now_s: float) -> None:
        """Note the office's time, and drop all news of motes if its clock has been set back.

        That news was dated by a clock that was ahead, and would otherwise seem fresh for too long.
        """
        if now_s < self.memory.at_s - _SET_BACK_S:
            self._forgiven_s.clear()
            for known in self.memory.gateways.values():
                known.called_s, known.witness = min(known.called_s, now_s), Witness()
        elif self.memory.at_s > -inf:
            for known in self.memory.gateways.values():
                known.unwatched_s += max(now_s - self.memory.at_s - _TICK_S_MAX, 0)
        self.memory.at_s, self.memory.forgiven_s = now_s, dict(self._forgiven_s)

    def _require_new(self, heartbeat: Heartbeat) -> None:
        known = self.memory.gateways.get(heartbeat.gateway)
        if known and heartbeat.number <= (last := known.numbers.get(heartbeat.disk, -1)):
            raise Replayed(last)

    def _readings_in(self, batch: TakenBatch) -> list[bytes | None]:
        """The batch's readings, with None for each forged one, or just [None] if the batch is false.

        An honest gateway may pass on what a captured mote has made, so the rest of its upload still counts.
        """
        with suppress(Malformed):
            if len(batch.content) > DIGEST_BYTES:
                return unpack_batch(self.survey, batch.name, batch.content)
        return [None]

    def _events_of_gateways(self, now_s: float) -> Iterator[Event]:
        for gateway, known in sorted(self.memory.gateways.items()):
            # An alarm is raised only for a silence that the office has watched, and ends only with a call.
            if known.is_heard != known.has_called_lately(now_s - known.unwatched_s * known.is_heard):
                known.is_heard = not known.is_heard
                if known.is_heard:
                    yield Event("gateway_heard", now_s, (gateway,))
                else:
                    yield Event("gateway_unheard", now_s, (gateway,), known.called_s)

    def _events_of_sealing(self, current: dict[int, Witness], now_s: float) -> Iterator[Event]:
        """Conclude whether the mesh seals. It does not while any part has failed two rounds in a row."""
        memory = self.memory
        witnesses = {mote: one.witness for mote, one in memory.gateways.items()}
        failed_s = presence.failures_s(witnesses, self.survey.motes)
        failing = [one for one in current if failed_s[one][1:] and now_s - failed_s[one][-1] <= NEWS_LASTS_S]
        is_sealing = not failing and presence.has_sealed_lately(current.values(), now_s)
        memory.is_sealing = False if failing else is_sealing or None
        if failing and not memory.has_stopped_sealing:
            memory.has_stopped_sealing = True
            sealed_s = (one.at_s for mote in failing for one in current[mote].rounds if one.has_sealed)
            yield Event("sealing_stopped", now_s, since_s=max(sealed_s, default=None))
        elif is_sealing and memory.has_stopped_sealing:
            memory.has_stopped_sealing = False
            yield Event("sealing_again", now_s)


def copy_of(memory: Memory) -> Memory:
    return msgpack.decode(msgpack.encode(memory), type=Memory)


def heard_s(memory: Memory, motes: int) -> NDArray[np.float64]:
    """When each mote was last in a round, or minus infinity."""
    return presence.last_heard_s([one.witness for one in memory.gateways.values()], motes)


def last_sealed_s(memory: Memory) -> float | None:
    """When the latest round that sealed took place, or None if the memory has no such round."""
    rounds = (one for gateway in memory.gateways.values() for one in gateway.witness.rounds)
    return max((one.at_s for one in rounds if one.has_sealed), default=None)
