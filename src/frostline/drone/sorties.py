"""A flight of several sorties, between which the drone's computer may be switched off (docs/drone.md).

The flight is *paused* between its sorties. The *orders* are what the operator asked of it, such as to retire
motes. To *write off* a mote is to strike it off the roster.
"""

import re
from typing import NamedTuple

import msgspec

from frostline.device.drone_radio import Traffic
from frostline.drone.archive import Archive
from frostline.drone.flight import PausedFlight
from frostline.drone.next_flight import NextFlight, next_flight
from frostline.errors import UserError
from frostline.formats.survey import HOUR_S, Survey

_LONGEST_HOURS = 72  # which outlasts two nights. An older take-off is more likely a flight that was forgotten
_BEGIN_AGAIN = "begin again with the first --sortie"


class Sortie(NamedTuple):
    """A sortie's place in its flight. Only sorties that have numbers can show that none was left out."""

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


class Changes(NamedTuple):
    """The orders that hold for a whole flight."""

    retire: frozenset[int] = frozenset()
    reinstate: frozenset[int] = frozenset()
    recover: frozenset[int] | None = None
    new_key: bool = False
    new_key_for: frozenset[int] | None = None

    @property
    def vouched_for(self) -> frozenset[int]:
        """The motes that the operator has named in these orders as being in their own hands, and so not
        stolen.
        """
        return self.reinstate.union(self.recover or (), self.new_key_for or ())


class Paused(NamedTuple):
    """All that one sortie leaves in the archive for the next."""

    flight: PausedFlight
    landed_s: float
    roll_call: bool
    newest_archive: bool  # unused. It keeps its place, so that an earlier release's record can be read
    traffic: dict[int, Traffic]
    answered: set[int]  # a call
    flown: frozenset[int] = frozenset({1})  # the numbers of the sorties that ran to their end with a radio
    of: int = 0  # how many there are, if one has said
    changes: Changes = Changes()
    is_call_inherited: bool = False  # from a first sortie that was cut short, by one that did not ask for it

    def left_out(self) -> list[int]:
        """The numbers of the sorties before the last that are yet to be flown."""
        return sorted(set(range(1, self.of)) - self.flown)

    @property
    def way_on(self) -> str:
        if not self.of:
            return "--sortie next or last"
        return f"--sortie {min(self.left_out(), default=self.of)}/{self.of}"

    def keep_in(self, archive: Archive) -> None:
        archive.keep_paused(msgspec.msgpack.encode(self))  # JSON has no infinity, and a horizon may be that


def read_paused(archive: Archive, survey: Survey, now_s: float) -> Paused:
    """What the last sortie left for the next. Raises `UserError` unless that flight can go on now."""
    if (record := archive.paused()) is None:
        raise UserError(f"{archive.path} has no flight that waits for another sortie; {_BEGIN_AGAIN}")
    try:
        paused = msgspec.msgpack.decode(record, type=Paused)
    except msgspec.DecodeError as error:
        raise UserError(f"{archive.path}: its last sortie is unreadable ({error}); {_BEGIN_AGAIN}") from error
    if now_s < paused.landed_s:  # the verdicts need the visits' times to be in order
        raise UserError(f"this machine's clock is before the last sortie; set it right, or {_BEGIN_AGAIN}")
    longest_hours = _longest_hours(survey)
    if now_s - paused.flight.at_s > longest_hours * HOUR_S:
        raise UserError(
            f"by this machine's clock the flight is over {longest_hours} hours old; {_BEGIN_AGAIN}"
        )
    return paused


def last_sortie_due(archive: Archive, survey: Survey, paused: Paused) -> NextFlight:
    """When the last sortie of a paused flight is due.

    The motes that are yet to be met go on erasing, so the flight's deadline holds for every sortie.
    """
    latest_s = paused.flight.at_s + _longest_hours(survey) * HOUR_S
    survey = state.as_changed(survey) if (state := archive.rosters()) else survey
    return next_flight(survey, archive.chain(), paused.landed_s, archive.damaged_hours(), latest_s)


def _longest_hours(survey: Survey) -> int:
    return min(_LONGEST_HOURS, int(survey.windows.first_s) // HOUR_S)


def place_in(paused: Paused, sortie: Sortie, roll_call: bool) -> Sortie:
    """The sortie, with its number and count filled in from the paused flight.

    Raises `UserError` if the counts differ, or a roll call might write off the motes of a sortie that was not
    flown.
    """
    if paused.of and sortie.of not in (0, paused.of):
        raise UserError(
            f"the flight that waits has {paused.of} sorties, and not {sortie.of}; give {paused.way_on} (a"
            f" number may be flown twice), or begin again with --sortie 1/{sortie.of} --start-over"
        )
    paused = paused._replace(of=paused.of or sortie.of)
    if roll_call and sortie.is_last and (left_out := paused.left_out()):
        raise UserError(
            f"the roll call lacks sorties {', '.join(map(str, left_out))}, which were not flown to their end"
            f" with a working radio; fly {paused.way_on} first, or if all its motes were met or are gone,"
            " give that within reach of any mote and let it end by itself"
        )
    return sortie._replace(of=paused.of, number=paused.of if sortie.is_last else sortie.number)


def flight_to_repeat(
    archive: Archive, survey: Survey, now_s: float, sortie: Sortie, changes: Changes
) -> Paused | None:
    """For a first sortie: the paused flight whose own first sortie it repeats, or None if it begins a new
    flight.

    Raises `UserError` if a paused flight waits for a later sortie, since a new flight's roll call would write
    off the motes that the paused one has met.
    """
    try:
        paused = read_paused(archive, survey, now_s)
    except UserError:
        return None
    if not sortie.is_last and 1 not in paused.flown and changes in (Changes(), paused.changes):
        return paused
    met = paused.flight.answered.union(archive.reported_to(len(archive.flights()) - 1))
    if not paused.flight.visits and (sortie.is_last or not met):  # its only sortie was killed
        return None
    raise UserError(
        f"the last flight has met {len(met):,} motes, and waits for another sortie; give"
        f" {paused.way_on} with no new orders, or --start-over to fly past them all again"
    )
