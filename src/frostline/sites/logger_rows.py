"""Reading a logger's file into records, for the deployments that a site file has on one mote.

A *record* is one row of a logger's values. A *deployment* is one logger's time on one mote. A record's
*layout* binds it to its borehole, its logger and a revision of the site file (records.py).
"""

from collections.abc import Callable, Sequence
from contextlib import suppress
from datetime import datetime
from functools import partial
from itertools import combinations, zip_longest
from math import copysign
from pathlib import Path
from statistics import median_high
from typing import TypeVar

import numpy as np

from frostline.errors import UserError
from frostline.formats.dates import minute_of
from frostline.inputs.loggers.description import bare
from frostline.inputs.loggers.profiles import (
    Logged,
    LoggedRow,
    Told,
    Values,
    line_of,
    note_of_events,
    note_of_rounding,
    read_values,
)
from frostline.inputs.loggers.table import lines_in
from frostline.inputs.loggers.taken import Taken, word_for
from frostline.sites import records, serials
from frostline.sites.stations import BACKDATE, Channel, Deployment, Site

_ROWS_AT_ONCE = 512
_NOISE = 1e-12  # as a part of its column's median value
_Option = TypeVar("_Option")


class SiteLogger:
    """Reads the files of one logger. If the mote has several, `names` picks one, by its own name or its
    station's.

    A row that the mote has already `taken`, even under an earlier name or revision, is offered again only
    with `again`.
    """

    def __init__(
        self,
        site: Site,
        mote: int,
        names: Sequence[str],
        told: Told,
        taken: Taken | None = None,
        again: bool = False,
        notes: serials.SerialNotes | None = None,
    ) -> None:
        self._taken, self._is_again, self._notes = taken or Taken(), again, notes
        self._deployed = deployed = site.by_mote.get(mote, [])
        chosen = [(station, one) for station, one in deployed if {station.name, one.logger} >= set(names)]
        if not chosen:
            of = "".join(f" of {name!r:.70}" for name in names)
            raise UserError(
                f"the site file has no deployment{of} on mote {mote}; add one with `mote = {mote}`"
            )
        stations = list(dict.fromkeys(station for station, _ in chosen))
        self._station, self._deployments, self._told = stations[0], [one for _, one in chosen], told
        if len(stations) > 1:
            served = " and ".join(one.name for one in stations)
            raise UserError(f"mote {mote} serves {served:.200}; say with --for which one this file is of")
        loggers = list(dict.fromkeys(one.logger for one in self._deployments))
        if len(loggers) > 1 and all(loggers):  # each may have run before it went in, or after it came out
            raise UserError(
                f"mote {mote} has several loggers in {self._station.name},"
                f" {' and '.join(map(repr, loggers)):.200};"
                " name this file's with --for"
            )
        if len(loggers) > 1 or any(one.meets(other) for one, other in combinations(self._deployments, 2)):
            raise UserError(
                f"mote {mote} has several loggers in {self._station.name}; give each deployment a"
                " `logger` of its own, and name this file's with --for"
            )
        labels = dict.fromkeys(label for one in self._deployments for label in (one.logger, *one.formerly))
        self._logger, *self._former = (
            repr((name, label)).encode()
            for name in (self._station.name, *self._station.formerly)
            for label in labels
        )
        self._taken.slot_of, self._taken.former_slots = self._slot_of, self._former_slots

    def _slot_of(self, payload: bytes) -> tuple[str, str]:
        time, values = records.time_and_values(payload)
        return word_for(self._logger + time), word_for(values)

    def _former_slots(self, payload: bytes) -> list[str]:
        return [word_for(logger + records.time_and_values(payload)[0]) for logger in self._former]

    def read(self, path: Path, text: list[str] | None = None) -> Logged:
        """Read a logger's file, and pack each row for the deployment in whose time it falls.

        The file need not fit a deployment for which it has no row.
        """
        read: dict[Deployment, Values] = {}
        failures: dict[Deployment, UserError] = {}
        text = text or lines_in(path)
        ways: list[tuple[Told, Values]] = []

        def read_as(told: Told) -> Values:
            """The file's values as `told` says to read them.

            Deployments that read the file alike share one read.
            """
            if not (found := next((values for way, values in ways if way == told), None)):
                ways.append((told, found := read_values(path, told, text)))
            return found._replace(faults=list(found.faults), notes=list(found.notes))

        for one in self._deployments:
            try:
                read[one] = self._values(path, one, read_as)
            except UserError as error:
                failures[one] = error
        if not read:
            raise failures[self._deployments[-1]]
        rows: dict[int, LoggedRow] = {}
        times: dict[int, datetime] = {}  # of each line that any deployment makes out
        used: list[Values] = []
        noting: list[Callable[[], None]] = []
        for one, values in read.items():
            its_own = self._packed(path, one, values)
            if twice := rows.keys() & its_own:
                raise UserError(
                    f"{path}: line {min(twice)} fits two deployments, by their zones; give --for its `logger`"
                )
            rows |= its_own
            times |= {line: time for time, line, _ in values.rows}
            if its_own:
                used.append(values)
                values.notes.extend(serials.check(path, values.serials, self._station, one))
                if self._notes and not one.serial and (stated := set.union(*values.serials)):
                    self._notes.require_as_before(path, stated, self._station, one)
                    noting.append(partial(self._notes.add, path, stated, self._station, one))
        every_time = dict(times)
        for told, values in ways if failures else ():
            with suppress(UserError):  # lines that are empty for one deployment may be another's
                found = read_values(path, told._replace(with_events=True), text) if values.events else values
                every_time |= {line: time for time, line, _ in found.rows if line not in times}
        for one, failure in failures.items():
            if any(one.covers(time.timestamp()) for line, time in every_time.items() if line not in rows):
                raise failure
        faults: dict[int, str] = {}
        events: set[int] = set()
        for one, values in read.items():  # a row is judged only by a deployment that it may be of
            lacking = {line_of(fault, path): fault for fault in values.faults} | dict.fromkeys(
                values.events, ""
            )
            for line, fault in lacking.items():
                if line in rows or (line in times and not one.covers(times[line].timestamp())):
                    continue
                if fault:
                    faults[line] = fault
                else:
                    events.add(line)
        named = rows.keys() | faults.keys() | events
        left_out = [time for line, time in times.items() if line not in named]
        notes = [note for values in used or list(read.values())[-1:] for note in values.notes]
        notes += [f"{path}: {note}" for note in note_of_events(sorted(events - faults.keys()))]
        cuts = (
            values.cut for values in read.values() if values.cut and line_of(values.cut, path) not in rows
        )
        if left_out:
            notes.append(self._name_left_out(path, left_out))

        def accept() -> None:
            for note in noting:
                note()

        return Logged(
            [rows[line] for line in sorted(rows)],
            [faults[line] for line in sorted(faults)],
            next(cuts, ""),
            notes,
            notes[-1] if left_out else "",
            accept=accept,
            unfinished=next((values.unfinished for values in reversed(used)), None),
        )

    def _headings_of_others(self, own: Deployment) -> set[str]:
        """The headings that the mote's other deployments may take from the same file as `own` does.

        Two stations that both take a column of one heading have a file each.
        """
        taken, names = set(map(bare, _headings_of(own))), set[str]()
        for station, one in self._deployed:
            if (
                one.logger == own.logger
                if station is self._station
                else (taken.isdisjoint(map(bare, _headings_of(one))))
            ):
                names.update(_headings_of(one))
        return names

    def _name_left_out(self, path: Path, times: Sequence[datetime]) -> str:
        own = self._deployments[0]
        earlier = [
            one for one in self._station.deployments if one.mote != own.mote and one.from_s < own.from_s
        ]
        served = [one.mote for one in earlier if any(one.covers(time.timestamp()) for time in times)]
        advice = f". If mote {served[-1]} died before it took them all, {BACKDATE}" if served else ""
        return (
            f"{path}: {len(times):,} rows between {minute_of(min(times))} and {minute_of(max(times))} UTC are"
            f" left out, since the site file does not have {self._station.name} on mote"
            f" {own.mote} then{advice}"
        )

    def _values(self, path: Path, one: Deployment, read_as: Callable[[Told], Values]) -> Values:
        given, fields = self._told, self._station.fields
        told = given._replace(
            zone=_either(given.zone, one.zone, "zone"),
            dates=_either(given.dates, one.dates, "dates"),
            unit=_either(given.unit, one.unit, "unit"),
            decimals=_either(given.decimals, one.decimals, "decimals"),
            time_columns=_either(given.time_columns or None, one.time_columns or None, "time-column") or (),
            depths=one.columns if isinstance(one.columns, list) else None,
            by_heading=one.columns if isinstance(one.columns, dict) else None,
            ignored=(*(given.ignored or ()), *one.ignored) if one.ignored is not None else given.ignored,
            in_site_file=True,
            depths_m=one.channels if self._station.kind == "borehole" else (),
            of_others=self._headings_of_others(one),
            field_units={name: field.unit for name, field in fields.items() if isinstance(name, str)},
            trust_units=one.trust_units,
            codes={channel: field.error_codes for channel, field in fields.items()},
        )
        values = read_as(told)
        has_codes = any(field.error_codes for field in self._station.fields.values())
        if has_codes and (units := [unit for unit in values.units if unit not in (None, one.unit or "C")]):
            raise UserError(
                f"{path} is in {units[0]}, and once in °C an error code could pass for a temperature; add"
                f' `unit = "{units[0]}"` to the deployment of {self._station.name} on mote {one.mote}'
            )
        return values

    def _packed(self, path: Path, one: Deployment, values: Values) -> dict[int, LoggedRow]:
        """The deployment's rows as payloads, by line.

        A row that cannot be packed is added to `values.faults`.
        """
        layout, rows = self._station.layout(one), {}
        origins = self._station.origins.items()
        former = [its for its, origin in origins if its != layout and one.may_have_given(origin)]
        its_own = [row for row in values.rows if one.covers(row[0].timestamp())]
        its_own = [
            (time, line, self._without_vast_codes(values.channels, cells)) for time, line, cells in its_own
        ]
        median = [
            median_high([abs(cell) for cell in column if cell] or [0.0])
            for column in zip(*(row[2] for row in its_own), strict=True)
        ]
        for first in range(0, len(its_own), _ROWS_AT_ONCE):
            some = its_own[first : first + _ROWS_AT_ONCE]
            bodies = self._bodies_at_once(one, values.channels, [cells for _, _, cells in some])
            for (time, line, cells), body in zip_longest(some, bodies):
                try:
                    body = body or self._station.body_of(
                        one, dict(zip(values.channels, map(_without_noise, cells, median), strict=True))
                    )
                    payload, *further = self._payloads_of(time, body, layout, former)
                    rows[line] = LoggedRow(time, payload, further)
                except ValueError as error:
                    values.faults.append(f"{path}: line {line}: {error}; mend it")
        decimals = records.PROFILE_DECIMALS_MAX if self._station.kind == "borehole" else records.DIGITS_MAX
        values.notes.extend(note_of_rounding((row for row in its_own if row[1] in rows), decimals))
        return rows

    def _payloads_of(self, time: datetime, body: bytes, layout: int, former: list[int]) -> list[bytes]:
        """A row's payloads: as the mote has already taken them under a `former` layout, or else under
        `layout`.
        """
        payloads = records.split(layout, time, body)
        for before in (records.relabelled(payloads, layout, its) for its in former):
            if self._is_again:
                self._taken.withdraw(before)
            elif any(map(self._taken.get, before)) and not any(map(self._taken.get, payloads)):
                return before
        return payloads

    def _without_vast_codes(self, channels: list[Channel], cells: list[float | None]) -> list[float | None]:
        """The cells, with a stand-in for any error code that is too large for a record.

        A borehole's becomes the nearest number that fits, which is an error code too. A field's becomes None.
        """
        is_a_borehole = self._station.kind == "borehole"
        limit = records.PROFILE_VALUE_MAX if is_a_borehole else 10**records.DIGITS_MAX
        return [
            (copysign(limit - 1, cell) if is_a_borehole else None)
            if cell
            and abs(cell) >= limit
            and (is_a_borehole or cell in self._station.fields[channel].error_codes)
            else cell
            for channel, cell in zip(channels, cells, strict=True)
        ]

    def _bodies_at_once(
        self, one: Deployment, channels: list[Channel], rows: list[list[float | None]]
    ) -> list[bytes]:
        """Pack all the rows in one step, which is quicker. Returns [] unless they are profiles that can all
        be packed.
        """
        if self._station.kind != "borehole":
            return []
        values_c = np.full((len(rows), len(one.channels)), np.nan)
        values_c[:, list(map(one.channels.index, channels))] = np.array(rows, float)
        with suppress(ValueError):
            return records.pack_profiles(values_c)
        return []


def _headings_of(deployment: Deployment) -> list[str]:
    return list(deployment.columns) if isinstance(deployment.columns, dict) else []


def _without_noise(value: float | None, median: float) -> float | None:
    """The value, rounded if it is only arithmetic noise, as when a program prints 0.1 + 0.2 - 0.3 as 5.6e-17.

    The user is told of the rounding, and the row is kept.
    """
    return round(value, records.DIGITS_MAX) if value and abs(value) < _NOISE * median else value


def _either(given: _Option | None, declared: _Option | None, key: str) -> _Option | None:
    if given is not None and declared is not None and given != declared:
        raise UserError(f"--{key} is {given}, and the site file says {declared}; leave it out, or mend that")
    return declared if given is None else given
