"""The time zone that an option, a heading or a title names.

An offset and a name of the tz database are understood. Abbreviations are not, since CST has three meanings
and CET is often written for summer time too. A heading may hold only words that are known to name no zone.
"""

import re
from collections.abc import Iterable, Sequence
from datetime import UTC, datetime, timedelta, timezone, tzinfo
from functools import cache
from typing import NamedTuple
from zoneinfo import ZoneInfo, available_timezones

ZONE_EXAMPLES = "UTC, UTC-9 or America/Anchorage"

_AREAS = "africa|america|antarctica|arctic|asia|atlantic|australia|canada|chile|etc|europe|indian|pacific|us"
_ZONE = re.compile(
    rf"(?<![a-z])(?P<name>(?:{_AREAS})/[a-z0-9_/+-]+)"
    r"|(?:(?<![a-z])(?:utc|gmt) ?|(?<![a-z0-9])(?=.\d\d:?\d\d))"
    r"(?P<sign>[-+−–]) ?(?P<hours>0?\d|1[0-4])(?::?(?P<minutes>[0-5]\d))?(?![\d:]|[.,]\d)"
    r"|(?<![a-z])(?:utc|gmt|(?-i:Z))(?![a-z])",
    re.IGNORECASE,
)
_PLAIN_WORDS = re.compile(
    r"(date|time|stamp|zeit|datum|stempel|uhr|zone)+s?|t|ts|tz|dt|day|hour|heure|fecha|hora|dato|tid|дата|время"
    r"|depths?|tiefe|[cm]?m|ft|in|all|are|as|at|of|and|given|iso|logger|logged|recorded|measure(d|ment)"
    r"|sampled?|obs(erved|ervation)?|y+|m+|d+|h+|s+|ddthh|am|pm"
)
_BESIDE_A_ZONE = "local", "offset"
_FROM_UTC = re.compile(
    r"\b(not|from|behind|ahead of)\W+(utc|gmt)|(utc|gmt)[\W_]*?(offset|minus|plus|[-+−–] ?[0:]*[1-9])",
    re.IGNORECASE,
)
# It heads an offset, which is in another cell.
_HEADS_AN_OFFSET = re.compile(
    r"(zone|tz)\W*[(\[](utc|gmt)[)\]]|(utc|gmt)\W*, \+?[1-9][\d.]*( ?h\w*)?(,|$)", re.IGNORECASE
)
_LONE_Z = re.compile(r"((?i:time\w*|time.?zone|zeitzone|tz)\W*Z|\dZ)|(?<![A-Za-z])Z(?![A-Za-z])")
# Windows names a place with its winter's offset, as in (UTC-09:00) Alaska.
_MAY_CHANGE = re.compile(r"dst|daylight|summer|sommer|\d/[-+]\d|:\d\d\) [a-z]{3}", re.IGNORECASE)
_BARE_OFFSET = re.compile(
    r"(?:(?:utc|gmt|tz)[ _]?offset|time[ _]?zone|\btz)\D{0,12}?([-+−–]?\d+(?:\.\d+)?)(?![\d:])", re.IGNORECASE
)
_CLOCK = re.compile(r"\d:\d\d|\d[-/.]\d+[-/.]\d")
_OF_A_ZONE = re.compile(
    r"(?<![A-Za-z])(?!MA[AG]S?T|GS?T\b)([A-Z]{1,4}T|MES?Z|MS[KD]|МСК)(?![A-Za-z])"
    r"|(?i:(?<![a-z])(time.?zone|zeitzone|fuseau|tz|local|daylight|standard time|summer time)(?![a-z]))|时区"
    r"|(?i:часовой пояс|fuso orario|[hf]uso hor[aá]rio|zona horaria|tids[sz]one?|aikavyöhyke)"
)
_SEASON = re.compile("[SD]?[TZ]$")
_OF_TIMES = re.compile(
    r"(?<![a-z])(times?(?!.?(series|step|interval))|timestamps?|clock|heure|hora|tid|время)(?![a-z])"
    r"|zeit(?!reihe)|时间",
    re.IGNORECASE,
)


class Stated(NamedTuple):
    """What a file says of its zone."""

    zone: tzinfo | None = None
    unclear: str = ""  # words that may name one, and are not understood


def zone_named(text: str) -> tzinfo | None:
    found = _ZONE.fullmatch(text.strip().upper())
    return _zone_of(found) if found else None


def stated_in(heading: str, titles: Iterable[str]) -> Stated:
    """The heading of the times is the last word, if it names a zone."""
    zones, rest = _zones_in(heading)
    if len(zones) > 1 or not _is_plain(rest, bool(zones)):
        return Stated(unclear=heading)
    if zones:
        return Stated(zones.pop())
    unclear = ""
    for title in titles:
        its = _zones_in_a_title(title)
        if its is None or len(zones := zones | its) > 1:
            unclear = unclear or title
    return Stated(zones.pop() if len(zones) == 1 else None, unclear)


def against(told: tzinfo, heading: str, titles: Iterable[str], times: Sequence[datetime]) -> str:
    """A heading or title that mentions zones or offsets, however unclearly, but not the `told` one."""
    for text in (
        heading,
        *(one for one in titles if _may_name_a_zone(one.replace("/", " ")) and not _zones_in(heading)[0]),
    ):
        zones, rest = _zones_in(text if text == heading else _without_heights(text))
        if _CLOCK.search(rest):  # so it is of some date in a title
            continue
        if not zones - {UTC} and (found := _BARE_OFFSET.search(text)) and _offsets_meant_by(found[1]):
            zones = _offsets_meant_by(found[1])
        elif _FROM_UTC.search(text) or (text != heading and _HEADS_AN_OFFSET.search(text)):
            zones -= {UTC}
        if told.utcoffset(None) is not None:  # a logger may keep either season's offset all year
            seasons = [time.replace(month=month, day=1) for time in times[:1] for month in (1, 7)]
            zones |= {timezone(one.utcoffset(time) or timedelta()) for one in zones for time in seasons}
        if _MAY_CHANGE.search(text):
            zones |= {told for time in times[:1] if timezone(_standard_offset(told, time)) in zones}
        if zones and any(
            told.utcoffset(time) not in {one.utcoffset(time) for one in zones} for time in times
        ):
            return text
    return ""


def _standard_offset(zone: tzinfo, time: datetime) -> timedelta:
    return (zone.utcoffset(time) or timedelta()) - (zone.dst(time) or timedelta())


def _offsets_meant_by(number: str) -> set[tzinfo]:
    """Hours, minutes or seconds. Only hours with a sign surely count eastwards."""
    size = float(re.sub("[−–]", "-", number))
    hours = [size] if number[0] in "-+−–" else [size, -size]
    hours += (sign * size / each for sign in (1, -1) for each in (60, 3_600))
    return {timezone(timedelta(hours=one)) for one in hours if abs(one) <= 14 and one % 0.25 == 0}


def abbreviation_against(words: str, times: Iterable[datetime]) -> str:
    """One in these words that is of the zone of these times, though some fall in its other season."""
    found = set() if _CLOCK.search(words) else set(re.findall("[A-Z]+", words.upper()))
    for time in times if found else ():
        if time.tzname() not in found:
            seasons = {str(time.replace(month=month, day=1).tzname()) for month in (1, 7)}
            return min(seasons & found, default="")
    return ""


def is_of_another_season(later: str, titles: Iterable[str]) -> bool:
    """Whether a later part's title has AKDT where the first's have AKST, CEST for CET, or the reverse."""

    def abbreviations(title: str) -> set[str]:
        return set() if _CLOCK.search(title) else {one[1] for one in _OF_A_ZONE.finditer(title) if one[1]}

    first = {word for title in titles for word in abbreviations(title)}
    places = {_SEASON.sub("", word) for word in first}
    return any(_SEASON.sub("", word) in places for word in abbreviations(later) - first)


def _may_name_a_zone(title: str) -> bool:
    return bool(
        re.search("utc|gmt|zone|/", title, re.I) or _OF_TIMES.search(title) or _OF_A_ZONE.search(title)
    )


def _without_heights(title: str) -> str:
    """A Z is UTC only right after a time, or a word for one."""
    return _LONE_Z.sub(lambda found: found[1] or " ", title)


def _zones_in_a_title(title: str) -> set[tzinfo] | None:
    """None if it is unclear. The UTC of a date in a title, as of the download, is not said of the rows."""
    if not _may_name_a_zone(title):
        return set()  # so its Z or +1200 may be a height
    named, rest = _zones_in(title := _without_heights(title))
    if _CLOCK.search(rest):
        return None if named - {UTC} or _OF_A_ZONE.search(rest) else set()
    if named == {UTC} and "offset" in rest.lower():  # from UTC, and its size is in another cell
        return None
    if named == {UTC} and (_FROM_UTC.search(title) or _HEADS_AN_OFFSET.search(title)):
        return None
    for phrase in re.split("[,;]", title):
        zones, rest = _zones_in(phrase)
        is_of_times = zones or _OF_A_ZONE.search(rest) or _OF_TIMES.search(rest)
        if is_of_times and not (named and _is_plain(rest, True)):
            return None
    return named


def _zones_in(text: str) -> tuple[set[tzinfo], str]:
    """And the rest of the text."""
    zones = set()

    def take(found: re.Match[str]) -> str:
        if not (zone := _zone_of(found)):
            return found[0]
        zones.add(zone)
        return " "

    return zones, _ZONE.sub(take, text)


def _is_plain(text: str, is_beside_a_zone: bool) -> bool:
    if re.search(r"[-+−–] ?\d", text) or (is_beside_a_zone and re.search(r"\d", text)):
        return False
    words = re.findall(r"[^\W\d_]+", text.lower())
    return all(_PLAIN_WORDS.fullmatch(one) or (is_beside_a_zone and one in _BESIDE_A_ZONE) for one in words)


def _zone_of(found: re.Match[str]) -> tzinfo | None:
    if found["name"]:
        name = _names().get(found["name"].lower())
        return ZoneInfo(name) if name else None
    if not found["sign"]:
        return UTC
    offset = timedelta(hours=int(found["hours"]), minutes=int(found["minutes"] or 0))
    return timezone(offset if found["sign"] == "+" else -offset)


@cache
def _names() -> dict[str, str]:
    return {name.lower(): name for name in available_timezones()}
