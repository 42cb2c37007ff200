"""A flight of several sorties, between which the drone's computer may be switched off (docs/drone.md)."""

import re
from collections.abc import Iterator, Mapping
from contextlib import suppress
from typing import Any, NamedTuple

import msgspec

from frostline.cli.flight_report import some
from frostline.device.drone_radio import Traffic
from frostline.drone.archive import Archive
from frostline.drone.flight import PausedFlight
from frostline.errors import UserError
from frostline.formats.survey import HOUR_S, Survey

_LONGEST_HOURS = 72  # which outlasts two nights. An older take-off is more likely a flight that was forgotten
_BEGIN_AGAIN = "begin again with --sortie first"


class Sortie(NamedTuple):
    """Its place in a flight. Only sorties that have numbers can show that none was left out."""

    is_first: bool
    is_last: bool
    number: int  # 0 if it is not known
    of: int  # likewise

    @classmethod
    def parse(cls, text: str) -> "Sortie":
        if text in ("first", "next", "last"):
            return cls(text == "first", text == "last", int(text == "first"), 0)
        found = re.fullmatch(r"([0-9]{1,3})/([0-9]{1,3})", text)
        number, count = map(int, found.groups()) if found else (0, 0)
        if not 1 <= number <= count:
            raise UserError(f"--sortie is {text!r}; make it such as 2/3, or else first, next or last")
        return cls(number == 1, number == count, number, count)


class Paused(NamedTuple):
    """All that one sortie leaves in the archive for the next."""

    flight: PausedFlight
    landed_s: float
    roll_call: bool
    newest_archive: bool  # unused. It keeps its place, so that an earlier release's record can be read
    traffic: dict[int, Traffic]
    answered: set[int]  # a call
    flown: frozenset[int] = frozenset({1})  # the numbers of the sorties, if their radio worked

    def keep_in(self, archive: Archive) -> None:
        archive.keep_paused(msgspec.msgpack.encode(self))  # JSON has no infinity, and a horizon may be that


def read_paused(archive: Archive, survey: Survey, now_s: float) -> Paused:
    """Raises `UserError` unless the archive's last flight can go on now."""
    if (record := archive.paused()) is None:
        raise UserError(f"{archive.path} has no flight that waits for another sortie; {_BEGIN_AGAIN}")
    try:
        paused = msgspec.msgpack.decode(record, type=Paused)
    except msgspec.DecodeError as error:
        raise UserError(f"{archive.path}: its last sortie is unreadable ({error}); {_BEGIN_AGAIN}") from error
    if now_s < paused.landed_s:  # the verdicts need the visits' times to be in order
        raise UserError(f"this machine's clock is before the last sortie; set it right, or {_BEGIN_AGAIN}")
    longest_hours = min(_LONGEST_HOURS, survey.window_hours)
    if now_s - paused.flight.at_s > longest_hours * HOUR_S:
        raise UserError(
            f"by this machine's clock the flight is over {longest_hours} hours old; {_BEGIN_AGAIN}"
        )
    return paused


def refuse_to_leave_out(paused: Paused, last: Sortie) -> None:
    """The roll call would write off the motes of a sortie that was not flown."""
    if left_out := sorted(set(range(1, last.number)) - paused.flown):
        way_on = (
            f"begin again with --sortie 1/{last.number} --start-over"
            if 1 in left_out
            else f"fly --sortie {left_out[0]}/{last.number} first, or if its motes are all gone, give that"
            " within reach of any mote"
        )
        raise UserError(
            f"the roll call lacks sorties {some(left_out)}, which were not flown to their end with a working"
            f" radio; {way_on}"
        )


def refuse_to_abandon(archive: Archive, survey: Survey, now_s: float) -> None:
    """A new flight's roll call would write off the motes that only the waiting one has met."""
    met = None
    with suppress(UserError):
        met = len(read_paused(archive, survey, now_s).flight.answered)
    if met is not None:
        raise UserError(
            f"the last flight has met {met:,} motes, and waits for another sortie; give --sortie next or"
            " last, or --start-over to fly past them all again"
        )


def paused_lines(facts: Mapping[str, Any]) -> Iterator[str]:
    yield (
        f"flight {facts['flight']} goes on: {facts['new_readings']:,} new readings so far;"
        f" {facts['met']:,} of {facts['to_meet']:,} motes met, and {facts['current']:,} current"
        f" (a quorum is {facts['quorum']:,})"
    )
    yield "it has no verdicts, and calls no roll, until its last sortie; fly on with --sortie next or last"
    if facts["lacks_numbers"]:
        yield "its roll call will write nobody off unless the sorties have numbers, as in --sortie 2/3"
