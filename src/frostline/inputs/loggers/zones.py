"""Time zones: the one that an option names, the one that a heading states, and whether the two agree.

Every zone's rules come from the package tzdata and never from the system, so that a name means the same on
every machine. An abbreviation states no zone, since CST has three meanings, but it can contradict one.
"""

import re
from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress
from datetime import UTC, datetime, timedelta, timezone, tzinfo
from functools import cache
from importlib.resources import files
from zoneinfo import ZoneInfo

ZONE_EXAMPLES = "UTC, UTC-9 or America/Anchorage"

_AREAS = "africa|america|antarctica|arctic|asia|atlantic|australia|canada|chile|etc|europe|indian|pacific|us"
_ZONE = re.compile(
    rf"(?<![a-z])(?P<name>(?:{_AREAS})/[a-z0-9_/+-]+)"
    r"|(?:(?<![a-z])(?:utc|gmt) ?|(?<![a-z0-9])(?=.\d\d:?\d\d))"
    r"(?P<sign>[-+−–]) ?(?P<hours>0?\d|1[0-4])(?::?(?P<minutes>[0-5]\d))?(?![\d:]|[.,]\d)"
    r"|(?<![a-z])(?:utc|gmt|(?-i:Z))(?![a-z])",
    re.IGNORECASE,
)
# Any other word beside a zone may change its meaning, as in "hours behind UTC".
_PLAIN_WORD = re.compile(
    r"(date|time|stamp|zeit|datum|stempel|uhr|zone)+s?|t|ts|tz|dt|heure|fecha|hora|tiempo|depth|[cm]?m|ft|in"
    r"|local|logger|offset|y+|m+|d+|h+|s+|ddthh"
)
_BARE_OFFSET = re.compile(r"(?<![^\W_])[-+−](0?\d|1[0-4])(:?[0-5]\d)?(?![\d.:])")
_OF_SUMMER_TIME = re.compile(r"dst|daylight|summer|sommer|:\d\d\) [a-z]{3}", re.IGNORECASE)
_GERMAN = {"MEZ": "CET", "MESZ": "CEST"}


def zone_named(text: str) -> tzinfo | None:
    """The zone that is an offset, such as UTC-9, or a name of the tz database."""
    found = _ZONE.fullmatch(text.strip().upper())
    return _zone_of(found) if found else None


def stated_in(heading: str) -> tzinfo | None:
    """The zone that a heading of times states, or None unless it names just one and has only plain other
    words.
    """
    zones, rest = _zones_in(heading)
    is_plain = all(map(_PLAIN_WORD.fullmatch, re.findall(r"[^\W_]+", rest.lower())))
    return zones.pop() if len(zones) == 1 and is_plain else None


def is_in(time: datetime, zone: tzinfo) -> bool:
    """Whether a time that was written with an offset has the one that `zone` had at that instant."""
    with suppress(OverflowError):
        return time.astimezone(zone).utcoffset() == time.utcoffset()
    return True  # it is flagged as impossible


def contradicts(heading: str, zone: tzinfo, times: Sequence[datetime], is_all_year: bool = True) -> bool:
    """Whether the heading mentions offsets, places or abbreviations that `zone` lacks at any of the times.

    Unless `is_all_year`, the zone is only the offset that was written beside these times.
    """
    if stated := stated_in(heading):
        return stated != zone if is_all_year else not all(is_in(one, stated) for one in times)
    zones, rest = _zones_in(heading)
    bare = {one for found in _BARE_OFFSET.finditer(rest) if (one := zone_named(f"UTC{found[0]}"))}
    if bare or re.search(
        r"\b(not|from|behind|ahead|offset|plus|minus)\b|[-+−]\d\d|\d[.,]\d", rest, re.IGNORECASE
    ):
        zones = zones - {UTC} | bare  # UTC is then only what another offset counts from
    words = {_GERMAN.get(one, one) for one in re.findall(r"(?<![A-Z])[A-Z]{2,4}[TZK](?![A-Z])", rest.upper())}
    words = {one for one in words if one in _abbreviations()}
    follows_summer = bool(_OF_SUMMER_TIME.search(heading))
    if is_all_year and zone.utcoffset(None) is not None and _names_both_seasons(zones, words):
        return True
    for time in {one.replace(minute=0, second=0, tzinfo=zone) for one in times} if zones or words else ():
        own_words = {time.replace(month=month, day=1).tzname() for month in (1, 7)}
        offsets = {one.utcoffset(time.replace(tzinfo=None)) for one in zones}
        if words & own_words:
            offsets |= {time.utcoffset()} if time.tzname() in words else set()
        else:
            offsets = offsets.union(*(_abbreviations()[one] for one in words))
        winter = (time.utcoffset() or timedelta()) - (time.dst() or timedelta())
        if not is_all_year and isinstance(
            zone, timezone
        ):  # an offset alone does not show whether it is of summer time
            winter -= timedelta(hours=1)
        if time.utcoffset() not in offsets and not (follows_summer and winter in offsets):
            return True
    return False


def may_be_offset(number: float, zone: tzinfo, times: Sequence[datetime]) -> bool:
    """Whether a number may be the zone's offset from UTC at all these times: in hours, minutes, seconds or as
    hhmm.

    A number with no minus sign may stand for either direction.
    """
    hours, minutes = divmod(size := abs(number), 100)
    meanings = size * 3600, size * 60, size, hours * 3600 + minutes * 60
    offsets_s = {(zone.utcoffset(time) or timedelta()).total_seconds() for time in times}
    return all(abs(one) in meanings and (one < 0 or number >= 0) for one in offsets_s)


def mentioned_in(title: str) -> set[str]:
    """All that a title says of zones, in a form by which two titles can be compared."""
    if re.search(r"zone|\btz\b|(utc|gmt).?offset", title, re.IGNORECASE):
        return {title}
    zones, rest = _zones_in(title)
    words = {one for one in re.findall(r"\b[A-Z]{3,5}\b", rest) if _GERMAN.get(one, one) in _abbreviations()}
    return {*map(str, zones), *words, *(one[0] for one in _BARE_OFFSET.finditer(rest) if zones)}


def may_mean(abbreviation: str, time: datetime) -> bool:
    """Whether the time's zone then has this abbreviation, or is an offset that the abbreviation can mean."""
    if isinstance(time.tzinfo, timezone):
        return time.utcoffset() in _abbreviations().get(abbreviation.upper(), ())
    return time.tzname() == abbreviation.upper()


def _names_both_seasons(zones: set[tzinfo], words: set[str]) -> bool:
    """Whether these name both winter and summer time, as AKST/AKDT, GMT/BST and -03/-04 do, but not AKST
    (UTC-9).
    """
    meanings = [_abbreviations()[one] for one in words] + [{one.utcoffset(None)} for one in zones]
    return len(words) > 1 or (len(meanings) > 1 and not set.intersection(*meanings))


def _zones_in(text: str) -> tuple[set[tzinfo], str]:
    """The zones that the text names, and the rest of the text."""
    zones = set()

    def take(found: re.Match[str]) -> str:
        if not (zone := _zone_of(found)):
            return found[0]
        zones.add(zone)
        return " "

    return zones, _ZONE.sub(take, text)


def _zone_of(found: re.Match[str]) -> tzinfo | None:
    if found["name"]:
        name = _names().get(found["name"].lower())
        return _packaged(name) if name else None
    if not found["sign"]:
        return UTC
    offset = timedelta(hours=int(found["hours"]), minutes=int(found["minutes"] or 0))
    return timezone(offset if found["sign"] == "+" else -offset)


@cache
def _packaged(name: str) -> ZoneInfo:
    """A zone from the package tzdata.

    `ZoneInfo(name)` would prefer the system's rules, which are seldom updated.
    """
    with files("tzdata").joinpath("zoneinfo", name).open("rb") as file:
        return ZoneInfo.from_file(file, name)


@cache
def _names() -> dict[str, str]:
    return {name.lower(): name for name in files("tzdata").joinpath("zones").read_text("utf-8").split()}


@cache
def _abbreviations() -> dict[str, set[timedelta | None]]:
    """Every offset that each abbreviation has meant in this century."""
    offsets = defaultdict(set)
    for name in _names().values():
        for year in 2005, 2025:
            for month in 1, 7:
                time = datetime(year, month, 1, tzinfo=_packaged(name))
                offsets[str(time.tzname())].add(time.utcoffset())
    return dict(offsets)
