"""Finds and reads a *site file*, which describes a survey's boreholes and other sensors, and checks it.

A *deployment* is one logger's time on one mote. A logger's *label* tells it from the one that it replaced. A
station's *revision* is a number that each record carries, by which a correction can apply only to the records
that were submitted before it.
"""

import re
import unicodedata
from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import replace
from datetime import UTC, date, datetime, time
from functools import lru_cache
from itertools import combinations, pairwise
from math import inf
from pathlib import Path

from frostline.errors import UserError
from frostline.inputs.loggers.zones import ZONE_EXAMPLES, zone_named
from frostline.inputs.text import MEGABYTES_MAX, read_text
from frostline.inputs.toml_tables import convert, toml_in
from frostline.sites import schema
from frostline.sites.stations import (
    DEPTH_DECIMALS,
    INTERVAL_UNITS_S,
    About,
    Change,
    Channel,
    Correction,
    Deployment,
    Field,
    Site,
    Station,
    name_channel,
)

SITE_FILE = "site.toml"
_MEGABYTES_MAX = 2
_TABLES_MAX = 100  # of one station's deployments, and of its corrections
_CHANGES_MAX = 500_000  # since one short correction may be for every depth
_YEARS = range(1971, 2106)  # that a payload can hold


def find_site(source: Path, archive: Path) -> Path | None:
    files = (folder / SITE_FILE for folder in folders_of(source, archive))
    return next((one for one in files if one.is_file() and not _is_a_scenario(one)), None)


def folders_of(source: Path, archive: Path) -> list[Path]:
    """The folders that may have a site file: beside what a command named, the archive, or the
    drone's folder.
    """
    from frostline.drone.whereabouts import DRONE_FOLDER  # which a sensor's command need not load

    folders = [source if source.is_dir() else source.parent, archive.parent]
    folders += (one.parent for one in (archive.parent, archive.resolve().parent) if one.name == DRONE_FOLDER)
    return list(dict.fromkeys(folders))


def _is_a_scenario(path: Path) -> bool:
    """Whether the file is a simulator's scenario that happens to have a site file's name.

    A file that cannot be parsed counts as no scenario, so that its error is reported as a site file's.
    """
    try:
        return _has_a_basin(read_text(path, megabytes_max=MEGABYTES_MAX), path)
    except UserError:
        return False


@lru_cache(maxsize=4)  # since the office and `watch` look for the file again and again
def _has_a_basin(text: str, path: Path) -> bool:
    return "basin" in toml_in(text, path)


def text_of(path: Path) -> str:
    return read_text(path, megabytes_max=_MEGABYTES_MAX)


def read_site(path: str | Path) -> Site:
    return site_in(text_of(Path(path)), path)


def site_in(text: str, path: str | Path) -> Site:
    """Parse and check the text of a site file. `path` says in an error where the text is from."""
    table = convert(toml_in(text, path), schema.SiteTable, f"{path}: ")
    tables: list[schema.BoreholeTable | schema.SensorTable] = [*table.borehole, *table.sensor]
    stations, changes = [], 0
    for declared in tables:
        stations.append(_station(declared, f"{path}: {declared.name}: "))
        changes += sum(len(one.changes) for one in stations[-1].corrections)
        if changes > _CHANGES_MAX:
            raise UserError(f"{path}: its corrections name over {_CHANGES_MAX:,} depths, which is the limit")
    if not stations:
        raise UserError(f"{path}: it declares nothing; add a [[borehole]] or a [[sensor]]")
    _refuse_twice((name for one in stations for name in (one.name, *one.formerly)), f"{path}: the name ")
    _refuse_twice((one.file_name.casefold() for one in stations), f"{path}: as a file's name, ")
    about = About(*(getattr(table, key).strip() for key in About._fields))
    return Site(about, {one.name: one for one in stations})


def _station(table: schema.BoreholeTable | schema.SensorTable, where: str) -> Station:
    if not re.search(r"\w", table.name):
        raise UserError(f"{where}its name has no letter or digit; give it one")
    if not table.deployment or max(len(table.deployment), len(table.correction)) > _TABLES_MAX:
        raise UserError(f"{where}give it from 1 to {_TABLES_MAX} deployments, and no more corrections")
    place = None if table.longitude is None or table.latitude is None else (table.longitude, table.latitude)
    if not place and table.longitude != table.latitude:
        raise UserError(f"{where}give both `longitude` and `latitude`, or neither")
    fields = _fields(table.field, where) if isinstance(table, schema.SensorTable) else {}
    deployments = [
        _deployment(one, table.every, fields, f"{where}deployment {number}: ")
        for number, one in enumerate(table.deployment, 1)
    ]
    _refuse_overlaps(deployments, where)
    if isinstance(table, schema.BoreholeTable):
        depths_m = sorted({depth for one in deployments for depth in one.channels})
        fields = dict.fromkeys(depths_m, _field("°C", table.range_c, table.error_codes, where))
    corrections: list[Correction] = []
    for number, one in enumerate(table.correction, 1):
        corrections.append(_correction(one, list(fields), corrections, f"{where}correction {number}: "))
    moved_to = {change.moved_to for one in corrections for change in one.changes.values()}
    _refuse_too_many(len(moved_to | set(fields)), where)
    return Station(
        "borehole" if isinstance(table, schema.BoreholeTable) else "sensor",
        _plain(table.name),
        tuple(map(_plain, table.formerly)),
        place,
        table.elevation_m,
        fields,
        _with_every_label(sorted(deployments, key=lambda one: one.from_s), where),
        tuple(corrections),
    )


def _with_every_label(deployments: Sequence[Deployment], where: str) -> tuple[Deployment, ...]:
    """Give each deployment all the labels that its logger's rows may carry, including earlier ones.

    A logger needs no label until it is replaced. So rows without one belong to the first logger that had
    their mote and channels, unless another claims them with "" in `formerly`.
    """
    owners: dict[tuple[int, tuple[Channel, ...], str], str] = {}
    for one in deployments:
        for label in one.formerly:
            if owners.setdefault((one.mote, one.channels, label), one.logger) != one.logger:
                raise UserError(f"{where}two loggers on mote {one.mote} were `formerly` {label!r}; mend one")
    for one in deployments:
        owners.setdefault((one.mote, one.channels, ""), one.logger)
        if one.logger and owners.get((one.mote, one.channels, one.logger), one.logger) != one.logger:
            raise UserError(f"{where}another logger was `formerly` {one.logger!r}; give this one a new label")

    def labels_of(one: Deployment) -> tuple[str, ...]:
        own = one.mote, one.channels, one.logger
        return tuple(label for (*place, label), owner in owners.items() if (*place, owner) == own)

    return tuple(replace(one, formerly=labels_of(one)) for one in deployments)


def _plain(name: str) -> str:
    """The name with its spaces and accents normalised.

    Payloads are bound to names, so a text editor's choice of characters must not change one.
    """
    return unicodedata.normalize("NFC", " ".join(name.split()))


def _fields(tables: Sequence[schema.FieldTable], where: str) -> dict[Channel, Field]:
    _refuse_too_many(len(tables), where)
    names = [one.name for one in tables]
    _refuse_twice(
        ["time", "mote", "taken", *names, *(f"flag_{name}" for name in names)], f"{where}the column "
    )
    return {one.name: _field(_plain(one.unit), one.range, one.error_codes, where) for one in tables}


def _field(unit: str, within: tuple[float, float] | None, codes: list[float], where: str) -> Field:
    least, most = within or (-inf, inf)
    if least >= most:
        raise UserError(f"{where}the range from {least:g} to {most:g} is empty; put the least first")
    return Field(unit, least, most, tuple(codes))


def _deployment(
    table: schema.DeploymentTable, every: str, fields: dict[Channel, Field], where: str
) -> Deployment:
    zone = None if table.zone is None else zone_named(table.zone)
    if table.zone is not None and not zone:
        raise UserError(
            f"{where}`zone` is {table.zone!r:.40}; give an offset or a place, such as {ZONE_EXAMPLES}"
        )
    columns: list[Channel | None] | dict[str, Channel] | None
    if isinstance(table, schema.StringTable):
        (channels, columns), unit = _string(table, where), table.unit
    else:
        assert isinstance(table, schema.InstrumentTable)
        columns, unit = {name: name for name in fields} if table.columns is None else table.columns, None
        channels = _known(list(columns.values()), list(fields), where)
    _refuse_too_many(len(channels), where)
    _refuse_twice(channels, where)
    count, interval_unit = re.findall(r"\d+|[a-z]+", table.every or every)
    every_s = int(count) * INTERVAL_UNITS_S[interval_unit]
    span = _span(table.start, table.until, where)
    return Deployment(
        table.mote,
        *span,
        every_s,
        tuple(sorted(channels)),
        _plain(table.logger),
        columns,
        zone,
        table.dates,
        unit,
        isinstance(table, schema.InstrumentTable) and table.trust_units,
        (table.time_column,) if isinstance(table.time_column, str) else tuple(table.time_column or ()),
        None if table.ignore is None else tuple(table.ignore),
        table.decimals,
        formerly=tuple(map(_plain, table.formerly)),
        serial=table.serial,
        has_unnamed_rows=isinstance(table, schema.StringTable) and table.unnamed_rows,
    )


def _string(
    table: schema.StringTable, where: str
) -> tuple[list[Channel], list[Channel | None] | dict[str, Channel] | None]:
    """A thermistor string's depths, and which column of its file has each."""
    if (table.depths_m is None) == (table.columns is None):
        raise UserError(f"{where}give either `depths_m`, if the file's headings name them, or `columns`")
    if isinstance(table.columns, dict):
        depths_m = _depths(table.columns.values())
        return depths_m, dict(zip(table.columns, depths_m, strict=True))
    if table.columns is not None:
        in_turn = [None if one == "-" else _depths([one])[0] for one in table.columns]
        return [one for one in in_turn if one is not None], in_turn
    depths_m = _depths(table.depths_m or ())
    if any(upper >= lower for upper, lower in pairwise(depths_m)):
        raise UserError(
            f"{where}make each of `depths_m` deeper than the one before, with points for decimals"
        )
    return depths_m, None


def _depths(depths_m: Iterable[float]) -> list[Channel]:
    return [round(depth, DEPTH_DECIMALS) + 0.0 for depth in depths_m]


def _correction(
    table: schema.CorrectionTable, declared: list[Channel], earlier: Sequence[Correction], where: str
) -> Correction:
    if isinstance(table, schema.DepthCorrectionTable):
        # A list that went by all the depths would slip when a later string added one.
        named, moved_to = _depths(table.depths_m or ()), _depths(table.true_depths_m or ()) or None
    else:
        assert isinstance(table, schema.FieldCorrectionTable)
        named, moved_to = table.fields or [], None
    channels = _known(named, declared, where) or declared
    _refuse_twice(channels, where)

    def for_each(key: str, given: float | list[float]) -> list[float]:
        if isinstance(given, list) and (not named or len(given) != len(named)):
            names = "depths_m" if isinstance(table, schema.DepthCorrectionTable) else "fields"
            raise UserError(
                f"{where}`{key}` has {len(given)} numbers and `{names}` has {len(named)}; give as many"
            )
        return given if isinstance(given, list) else [given] * len(channels)

    targets = for_each("true_depths_m", moved_to) if moved_to else channels
    _refuse_twice(targets, where)
    changes = map(Change, for_each("gain", table.gain), for_each("offset", table.offset), targets)
    by_channel = dict(zip(channels, changes, strict=True))
    span = _span(table.start, table.until, where)
    taken_until_s = inf if table.taken_until is None else _time_s(table.taken_until, f"{where}`taken_until`")
    written_s = None if table.written is None else _time_s(table.written, f"{where}`written`")
    if written_s is not None and (table.taken_until is None or not isinstance(table.written, datetime)):
        raise UserError(f"{where}`written` says when `taken_until` was read; give both, with the time of day")
    return Correction(
        table.name,
        *span,
        by_channel,
        table.discard,
        table.keep,
        table.trust_times,
        _up_to_revision(table, earlier, where),
        bool(moved_to),
        taken_until_s,
        written_s,
    )


def _up_to_revision(table: schema.CorrectionTable, earlier: Sequence[Correction], where: str) -> int | None:
    """The last revision of records to which a correction applies, or None if it applies to all.

    A correction that has 0.5.0's `taken_until` instead gets the first revision that no earlier correction
    has.
    """
    ended = [one.up_to_revision for one in earlier if one.up_to_revision]
    current = 1 + max(ended, default=0)
    if table.taken_until is not None and table.up_to_revision is not None:
        raise UserError(f"{where}it has both `up_to_revision` and `taken_until`; leave `taken_until` out")
    if table.up_to_revision in ended:  # as in a copy of the last correction, which would miss the new rows
        raise UserError(
            f"{where}an earlier correction has ended revision {table.up_to_revision}; give `up_to_revision ="
            f" {current}` to reach the rows that went in since"
        )
    return table.up_to_revision if table.taken_until is None else current


def _span(start: object, until: object, where: str) -> tuple[float, float]:
    from_s = -inf if start is None else _time_s(start, f"{where}`from`")
    until_s = inf if until is None else _time_s(until, f"{where}`until`")
    if from_s >= until_s:
        raise UserError(f"{where}`until` is not after `from`; mend one")
    return from_s, until_s


def _time_s(given: object, named: str) -> float:
    """A date, or a time with its offset, as seconds since 1970.

    A time of day with no zone is refused, since it may be the logger's or UTC.
    """
    when = datetime.combine(given, time(), UTC) if type(given) is date else given
    if not (isinstance(when, datetime) and when.tzinfo and when.year in _YEARS):
        raise UserError(
            f"{named} is {given!s:.40}; make it a date such as 2026-08-01, or a time with its offset such as"
            " 2026-08-01T14:00:00-09:00, with no quotes"
        )
    return when.timestamp()


def _known(channels: list[Channel], declared: list[Channel], where: str) -> list[Channel]:
    for one in channels:
        if one not in declared:
            choice = ", ".join(map(name_channel, declared))
            raise UserError(f"{where}{name_channel(one):.60} is not declared; use one of {choice:.200}")
    return channels


def _refuse_too_many(channels: int, where: str) -> None:
    if not 1 <= channels <= schema.CHANNELS_MAX:
        raise UserError(f"{where}it has {channels:,} depths or fields; give from 1 to {schema.CHANNELS_MAX}")


def _refuse_twice(names: Iterable[Channel], where: str) -> None:
    for name, count in Counter(names).items():
        if count > 1:
            raise UserError(f"{where}{name_channel(name)} occurs twice; change one")


def _refuse_overlaps(deployments: Sequence[Deployment], where: str) -> None:
    for (first, one), (second, other) in combinations(enumerate(deployments, 1), 2):
        if one.meets(other) and (shared := set(one.channels) & set(other.channels)):
            raise UserError(
                f"{where}deployments {first} and {second} both have {name_channel(min(shared))} at one time;"
                " end the earlier with `until`, and begin the later with `from`"
            )
