"""The tables that an export, `load` and the live page all show, and the warnings that go with them.

A *deployment* is one logger's time on one mote.
"""

from collections.abc import Iterable, Iterator, Sequence
from datetime import UTC, datetime
from math import isfinite
from typing import Any

from frostline.exports.metadata import iso
from frostline.sites.gaps import may_lack_more
from frostline.sites.history import History
from frostline.sites.stations import Correction, Deployment, Station, name_channel, name_interval

Row = list[Any]

STATIONS = (
    "name,kind,file,longitude,latitude,elevation_m,every,"
    "records,first,last,gaps,missing_records,flagged_values,may_lack_more"
)
GAPS = "name,from,until,records,cause,mote,logger,may_lack_more"
DEPLOYMENTS = "name,mote,from,until,every,logger,channels"
FIELDS = "name,field,unit,least,most"
CORRECTIONS = (
    "name,correction,from,until,channel,gain,offset,true_depth_m,discard,keep,trust_times,taken_until,"
    "up_to_revision"
)
_NAMED_MAX = 8


def time_of(time_s: float) -> datetime | None:
    return datetime.fromtimestamp(time_s, UTC) if isfinite(time_s) else None


def station_row(history: History) -> Row:
    station, times_s = history.station, history.series.times_s
    return [
        station.name,
        station.kind,
        station.file_name,
        *(station.place or (None, None)),
        station.elevation_m,
        name_interval(station.deployments[-1].every_s),
        len(times_s),
        *(time_of(int(times_s[end])) if len(times_s) else None for end in (0, -1)),
        len(history.gaps),
        sum(gap.records for gap in history.gaps),
        sum(history.flag_counts().values()),
        may_lack_more(history.gaps),
    ]


def gap_rows(history: History) -> Iterator[Row]:
    for gap in history.gaps:
        yield [
            history.station.name,
            time_of(gap.from_s),
            time_of(gap.until_s),
            *gap[2:],
            may_lack_more([gap]),
        ]


def deployment_rows(station: Station) -> Iterator[Row]:
    for one in station.deployments:
        span, channels = map(time_of, (one.from_s, one.until_s)), " ".join(map(name_channel, one.channels))
        yield [station.name, one.mote, *span, name_interval(one.every_s), one.logger, channels]


def field_rows(station: Station) -> Iterator[Row]:
    fields = {
        name if station.kind == "sensor" else "temperature": one for name, one in station.fields.items()
    }
    for name, one in fields.items():
        yield [
            station.name,
            name,
            one.unit,
            *(end if isfinite(end) else None for end in (one.least, one.most)),
        ]


def correction_rows(station: Station) -> Iterator[Row]:
    for one in station.corrections:
        for channel, (gain, offset, moved_to) in one.changes.items():
            yield [
                station.name,
                one.name,
                time_of(one.from_s),
                time_of(one.until_s),
                channel,
                gain,
                offset,
                moved_to if one.gives_depths else None,
                one.discard,
                one.keep,
                one.trust_times,
                time_of(one.taken_until_s),
                one.up_to_revision,
            ]


def name_span(one: Deployment | Correction) -> str:
    """Words such as " from TIME until TIME" for a deployment's or correction's times, or an empty string."""
    ends = ("from", time_of(one.from_s)), ("until", time_of(one.until_s))
    return "".join(f" {word} {iso(time)}" for word, time in ends if time)


def name_correction(correction: Correction) -> str:
    by_effect: dict[str, list[str]] = {}
    for channel, (gain, offset, moved_to) in correction.changes.items():
        effects = {
            f"times {gain:.12g}": gain != 1,
            f"{'plus' if offset > 0 else 'minus'} {abs(offset):.12g}": offset,
            f"moved to {name_channel(moved_to)} m": correction.gives_depths,
            "discarded": correction.discard,
            f"the {correction.keep} of rival values kept": correction.keep,
            "times trusted": correction.trust_times,
        }
        said = " and ".join(words for words, applies in effects.items() if applies) or "unchanged"
        by_effect.setdefault(said, []).append(
            channel if isinstance(channel, str) else f"{name_channel(channel)} m"
        )
    each = "; ".join(f"{', '.join(channels)} {effect}" for effect, channels in by_effect.items())
    taken = f" as taken until {iso(time)}" if (time := time_of(correction.taken_until_s)) else ""
    if correction.written_s is not None and (time := time_of(correction.written_s)):
        taken += f" (written {iso(time)})"
    if correction.up_to_revision is not None and not taken:
        taken = f" up to revision {correction.up_to_revision}"
    return f"{correction.name}{name_span(correction)}{taken}: {each}"


def remarks_on(station_rows: Iterable[Row]) -> Iterator[str]:
    rows = [dict(zip(STATIONS.split(","), row, strict=True)) for row in station_rows]
    if empty := [row for row in rows if not row["records"]]:
        yield f"NO DATA: {_named(empty)}"
    if unsure := [row for row in rows if row["gaps"] and not row["missing_records"]]:
        yield f"GAPS: records may be lacking in {_named(unsure)}"
    least = "or more " * any(row["may_lack_more"] for row in rows)
    for title, key, what in (
        ("GAPS", "missing_records", f"{least}records are lacking"),
        ("FLAGGED", "flagged_values", "values are left out"),
    ):
        if some := [row for row in rows if row[key]]:
            yield f"{title}: {sum(row[key] for row in some):,} {what} in {_named(some)}"


def _named(rows: Sequence[dict[str, Any]]) -> str:
    more = f" and {len(rows) - _NAMED_MAX:,} more" if len(rows) > _NAMED_MAX else ""
    return ", ".join(row["name"] for row in rows[:_NAMED_MAX]) + more
