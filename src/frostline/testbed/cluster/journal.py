"""What a host saw, written as it happens: one file for each *life*, from a start of the command to its end.

A file only grows, a JSON line at a time, and nothing is added after its life. So any copy of it is a prefix,
the longest copy is the best, and a power cut costs a tail but never makes two copies disagree.
"""

import os
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec

from frostline.drone.rosters import Rosters
from frostline.errors import UserError, writing
from frostline.mote.ports import ReadingEvent
from frostline.testbed.cluster.terms import Terms
from frostline.testbed.ledger import Outcome
from frostline.testbed.meter import KindRow, Tally
from frostline.testbed.scenario.resolved import Fault, Offer

PATTERN = "life-*.jsonl"
_TICKS_PER_S = 10  # in which a frame's time is written


class _Entry(msgspec.Struct, array_like=True, tag=str.lower):
    at_s: float


class Booted(_Entry):
    """A life's first entry."""

    host: int
    terms: Terms
    fingerprint: str
    flash_as_of_s: float | None  # when its motes' flash was last in use; None if it was blank


class Offered(_Entry):
    mote: int
    payload: bytes
    outcome: Outcome
    reading: str


class Noticed(_Entry):
    mote: int
    reading: str
    state: Literal["sealed", "expired"]


class Drained(_Entry):
    mote: int


class Stalled(_Entry):
    since_s: float


class Failed(_Entry):
    """A process of the host died by itself, which ends the life."""

    why: str


class Flown(_Entry):
    """The answers lie in this host's folder."""

    flight: int
    began_s: float
    answers: list[tuple[int, int]]  # the mote, and the bytes of its file
    rosters: Rosters  # at take-off


class Kinds(_Entry):
    rows: list[KindRow]


class Silence(NamedTuple):
    """Nothing came from a peer. One that goes on is told again at each look, with the same `since_s`."""

    peer: int
    since_s: float
    until_s: float
    was_heard: bool  # at `since_s`, rather than never in this life


class Traffic(NamedTuple):
    """Datagrams between hosts."""

    sent: int
    received: int
    delay_s: float  # summed over those received; it includes the difference of the clocks
    refused: int  # not authentic


class Metered(NamedTuple):
    mote: int
    sent_ticks_ago: list[int]
    tx_bytes: int
    rx_frames: int
    rx_bytes: int
    flash_bytes: int


class Look(_Entry):
    """All since the last look, about a survey minute ago."""

    hour: int
    lag_s: float
    cpu_s: float
    dropped: int
    traffic: Traffic
    silences: list[Silence]
    radio: list[Metered]

    def add_to(self, tally: Tally) -> None:
        for mote, sent_ticks_ago, tx_bytes, rx_frames, rx_bytes, _ in self.radio:
            tally.sent_at_s[mote] += [self.at_s - ticks / _TICKS_PER_S for ticks in sent_ticks_ago]
            tally.tx_bytes[mote] += tx_bytes
            tally.rx_frames[mote] += rx_frames
            tally.rx_bytes[mote] += rx_bytes


Entry = Booted | Offered | Noticed | Drained | Stalled | Failed | Flown | Kinds | Look


def metered(tally: Tally, mote: int, now_s: float, flash_bytes: int) -> Metered:
    ticks = [round((now_s - sent_s) * _TICKS_PER_S) for sent_s in tally.sent_at_s[mote]]
    return Metered(
        mote, ticks, tally.tx_bytes[mote], tally.rx_frames[mote], tally.rx_bytes[mote], flash_bytes
    )


class Journal:
    """One life's writer. It is also the book of `Sensors` and of `Faults`."""

    def __init__(self, folder: Path, host: int, hurry: Callable[[], None]) -> None:
        """`hurry` is called after each entry that should not wait to be copied."""
        self.path = folder / f"life-{host}-{time.time_ns()}.jsonl"
        self._hurry = hurry
        with writing(self.path):
            self._file = self.path.open("xb")
            sync_folder(folder)

    def add(self, entry: Entry) -> None:
        with writing(self.path):
            self._file.write(msgspec.json.encode(entry) + b"\n")
            self._file.flush()
        if not isinstance(entry, Look | Kinds):
            self._hurry()

    def sync(self) -> None:
        with writing(self.path):
            os.fdatasync(self._file)

    def close(self) -> None:
        with self._file:
            self.sync()

    def offered(self, offer: Offer, outcome: Outcome, reading: str = "") -> None:
        self.add(Offered(*offer, outcome, reading))

    def noticed(self, mote: int, notice: ReadingEvent, now_s: float) -> None:
        self.add(Noticed(now_s, mote, *notice))

    def add_drained(self, mote: int, at_s: float) -> None:
        self.add(Drained(at_s, mote))

    def add_fault(self, fault: Fault) -> None:
        """The scenario has it already, also for the hosts that never live to tell."""


class Life(NamedTuple):
    booted: Booted
    entries: list[Entry]

    @property
    def looks(self) -> list[Look]:
        return [entry for entry in self.entries if isinstance(entry, Look)]


def whole_lines(path: Path) -> bytes:
    """Without the half line or the zeros that a power cut may leave."""
    written = path.read_bytes().partition(b"\0")[0]
    return written[: written.rfind(b"\n") + 1]


def read_lives(paths: Iterable[Path]) -> list[Life]:
    """From the longest copy of each, in order of birth."""
    longest: dict[str, tuple[int, Path]] = {}
    for path in paths:
        copy = len(whole_lines(path)), path
        longest[path.name] = max(longest.get(path.name, copy), copy)
    return [_read_life(path) for _, (size, path) in sorted(longest.items()) if size]


def _read_life(path: Path) -> Life:
    damaged = f"{path} is damaged; remove it, and a copy of it will be used if there is one"
    try:
        entries: list[Entry] = msgspec.json.Decoder(Entry).decode_lines(whole_lines(path))
    except msgspec.DecodeError as error:
        raise UserError(damaged) from error
    if not isinstance(entries[0], Booted):
        raise UserError(damaged)
    return Life(entries[0], entries)


def sync_folder(folder: Path) -> None:
    """A new name outlasts a power cut only after this."""
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def replace_durably(path: Path, content: bytes) -> None:
    draft = path.with_suffix(".new")
    with writing(path):
        with draft.open("wb") as file:
            file.write(content)
            file.flush()
            os.fdatasync(file)
        draft.replace(path)
        sync_folder(path.parent)
