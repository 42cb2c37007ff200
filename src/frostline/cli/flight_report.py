"""What the pilot sees of any flight: progress by hour, the facts once it has landed, and `visits.csv`."""

import os
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import astuple
from pathlib import Path
from typing import Any

import click
from rich.console import Console
from rich.live import Live
from rich.text import Text

from frostline.assessment.sealing import stalled_motes
from frostline.csv_files import append_rows, as_text
from frostline.drone.archive import ARCHIVE, Archive
from frostline.drone.archive.file import log_lines
from frostline.drone.archive.sources import accounts_of, doubts_by_hour, source_lines
from frostline.drone.change_progress import ChangeProgress
from frostline.drone.coverage import in_hours, name_spans
from frostline.drone.flight import Flight, FlightResult, FlightSetup
from frostline.drone.next_flight import NextFlight, next_flight
from frostline.drone.waits import late_motes
from frostline.errors import UserError
from frostline.formats.dates import Calendar
from frostline.formats.survey import HOUR_S, PAYLOAD_BYTES, Survey
from frostline.geo.geography import UNKNOWN, Geography

VISITS_CSV = "visits.csv"

_VISITS = "flight,at,order,mote,x,y,state,codewords,useful,received_bytes,sent_bytes,energy_mj"
_OF_GEOGRAPHY = "name", "longitude", "latitude"  # always there, since a later flight may know more
_BARS = "·▁▂▃▄▅▆▇█"
_SHOWN_MAX = 8
_CALL_THE_ROLL = (
    "NOTHING IS SEALING: the last rounds of most motes met so far have sealed no reading\n"
    "  -> if motes have died, a roll call will mend that. Before you leave, fly over the whole site with"
    " --roll-call"
)


def show_progress(
    flight: Flight, quorum: int, visits: Iterable[object], briefings: Iterable[int], may_advise: bool
) -> None:
    """Run the flight's `visits` and then its `briefings` (handing out the roster), and show their progress.

    On a terminal each hour has a bar, which fills as its equations come in. If it `may_advise` and nothing is
    sealing, the pilot is told at once, in time to make a roll call.
    """
    console = Console(stderr=True)
    with Live(console=console, transient=True) as live:
        for _ in visits:
            if may_advise and flight.decoder.stalled():
                may_advise = False
                console.print(_CALL_THE_ROLL, markup=False, highlight=False, soft_wrap=True)
            if console.is_terminal:
                live.update(Text(_progress_of(flight, quorum)))
        for told, _ in enumerate(briefings, 1):
            live.update(f"handing out the roster: {told:,} motes")


def _progress_of(flight: Flight, quorum: int) -> str:
    ranks = flight.decoder.ranks()
    hours = flight.hours
    bars = (_BARS[(len(_BARS) - 1) * have // need] for have, need in (ranks.get(h, (0, 1)) for h in hours))
    return (
        f"hour {hours.start} {''.join(bars)} {hours.stop - 1}\n{flight.decoder.count_short():,} batches to"
        f" come; heard {len(flight.decoder.reaching):,} motes that count, of a quorum of {quorum:,}"
    )


def facts_of(
    flight: Flight, outcome: FlightResult, archive: Archive, survey: Survey, now_s: float
) -> dict[str, Any]:
    """The facts that `fly` reports of a flight, apart from those that depend on the link."""
    roster, change = flight.rosters.members.standing, ChangeProgress.of(survey, flight.rosters)
    survey = flight.rosters.as_changed(survey)
    states = Counter(visit.state for visit in flight.visits.values())
    accounts, judged = accounts_of(archive), archive.judged()
    doubts = doubts_by_hour(accounts, len(judged))
    return {
        "flight": flight.number,
        "at": round(flight.at_s / HOUR_S, 6),
        "is_dated": flight.clock.is_trusted and not flight.has_two_clocks,
        "complete": outcome.has_a_cover and not outcome.gaps,
        "has_a_cover": outcome.has_a_cover,
        "gaps": outcome.gaps,
        "open_gaps": outcome.open_gaps,
        "early_hours": archive.early_hours(),
        "unwatched_hours": archive.unwatched_hours(),
        "new_readings": archive.flights()[flight.number].new_readings,
        "hours": [
            hour._asdict()
            | {"missing_rank": outcome.missing_rank.get(hour.hour, 0)}
            | {"complete_as_of": in_hours(judged[hour.hour].complete_as_of_s)}
            | doubts[hour.hour]._asdict()
            for hour in archive.hours()[flight.hours.start :]
        ],
        "remarks": archive.early_lines() + source_lines(accounts, archive, flight.hours.start * HOUR_S),
        "motes": {state: states[state] for state in ("current", "behind", "silent")},
        "motes_pulled": sum(visit.useful > 0 for visit in flight.visits.values()),
        "quorum": survey.quorum,
        "next_flight": next_flight(survey, archive.chain(), now_s, archive.damaged_hours())._asdict(),
        "change": change and change._asdict(),
        "not_sealing": stalled_motes(archive, late_motes(archive)),
        "overloaded": sorted(flight.overloaded),
        "stalled": sorted(flight.rosters.deadline.stalled),
        "awaited": outcome.awaited,
        "may_hold": outcome.may_hold,
        "suspects": sorted(flight.decoder.suspects),
        "other_formats": dict(sorted(flight.other_formats.items())),
        "health": _health_of(archive, flight.number),
        "roster": {"version": roster.version, "motes": roster.size, "called": flight.roll_call is not None},
        "roll_call": flight.roll_call and flight.roll_call._asdict(),
        "briefed": None if flight.briefed is None else len(flight.briefed),
        **archive_facts(flight, survey),
        "replaced": sorted(flight.replaced),
        "twins": sorted(flight.twins - flight.other_boards.keys()),
        "other_boards": [
            {
                "mote": mote,
                "eui64": eui64.hex(":"),
                "own_eui64": flight.rosters.devices.boards_of(mote).own.hex(":"),
            }
            for mote, eui64 in sorted(flight.other_boards.items())
        ],
        "newcomers": sorted(flight.newcomers),
        "retired": len(flight.rosters.members.retired),
        "retired_but_heard": sorted(flight.rosters.members.retired.intersection(flight.decoder.heard)),
        "damage": archive.damage(),
        "folder": str(archive.path.parent),
    }


def archive_facts(flight: Flight, survey: Survey) -> dict[str, Any]:
    """What a flight, or its sorties so far, have shown of the archive's age, and whom it could not tell."""
    staleness = flight.rosters.staleness
    return {
        "has_old_record": flight.has_met_a_newer_roster,
        "has_missed_a_flight": staleness.has_missed_a_flight,
        "has_lacked_a_flight": flight.has_lacked_a_flight,
        "not_told_fetched": sorted(flight.notices.held_up),
        "surely_lacks_a_flight": staleness.surely_lacks_a_flight(flight.rosters.clocks),
        "yet_to_meet": sorted(flight.rosters.yet_to_uphold(survey)),
        "newer_rosters": sorted(flight.newer_rosters),
    }


def _health_of(archive: Archive, flight: int) -> dict[str, Any]:
    rows = [row for row in archive.last_health().values() if row.flight == flight]
    voltages = [(row.battery.battery_mv, row.mote) for row in rows if row.battery.battery_mv is not None]
    lowest_mv, lowest_mote = min(voltages, default=(None, None))
    return {
        "motes": len(rows),
        "lowest_battery_mv": lowest_mv,
        "lowest_battery_mote": lowest_mote,
        "most_erase_cycles": max((row.erase_cycles(archive.flash_bytes()) for row in rows), default=None),
        "with_flash_faults": [row.mote for row in rows if row.vitals.flash_errors or row.vitals.damage_found],
    }


def lines_of(
    facts: Mapping[str, Any], of_the_link: Iterable[str], geography: Geography = UNKNOWN
) -> Iterator[str]:
    """The lines of a flight's summary: what came home, and what did not. flight_warnings.py has
    the warnings.
    """
    motes = facts["motes"]
    verdicts = Counter(hour["verdict"] for hour in facts["hours"])
    tally = ", ".join(f"{count} {verdict}" for verdict, count in sorted(verdicts.items()))
    new = facts["new_readings"]
    calendar = Calendar.from_unix(facts["next_flight"]["start_unix_s"])
    when = f" at {calendar.when(facts['at'], 'g')}" if facts["is_dated"] else ", undated"
    yield f"flight {facts['flight']}{when}: {new:,} new readings; window's hours: {tally}"
    flown = "" if facts.get("flown_m") is None else f", in {facts['flown_m'] / 1_000:.1f} km"
    yield (
        f"motes: {motes['current']:,} current (a quorum is {facts['quorum']:,}), {motes['behind']:,} behind,"
        f" {motes['silent']:,} silent; {facts['motes_pulled']:,} gave something new{flown}"
    )
    yield from of_the_link
    if facts["health"]["motes"]:
        yield _health_line(facts["health"], geography)
    if facts["roll_call"] and facts["roll_call"]["stands"]:
        roster = facts["roster"]
        yield f"roll call: the roster is version {roster['version']}, of {roster['motes']:,} motes"
    if facts["roll_call"] and facts["newcomers"]:
        new_ids = some_motes(facts["newcomers"], geography)
        yield f"motes {new_ids} were new to the drone, and join at the next roll call; fly another"
    if facts["briefed"] == 0:
        yield "no mote was in reach to be told; the next flight will tell them"
    if change := facts.get("change"):
        yield from ChangeProgress(**change).lines(lambda motes: some_motes(motes, geography))
    yield f"archive: {Path(facts['folder']) / ARCHIVE}"
    yield from facts["damage"]
    yield from log_lines(Path(facts["folder"]) / ARCHIVE)
    if facts["is_dated"]:
        yield f"next flight: {NextFlight(**facts['next_flight']).describe()}"
    is_sound = facts["is_dated"] and not facts["has_old_record"] and not facts["has_missed_a_flight"]
    if facts["gaps"]:
        why = "" if facts["open_gaps"] else "; an earlier flight found that no quorum still holds them"
        if is_sound and facts["has_a_cover"] and not motes["silent"]:
            why += "; all that is known of is home: every mote answered, but too few can confirm them"
        yield f"GAP: {name_spans(facts['gaps'], calendar)} of the archive may lack sealed readings{why}"
    yield from facts["remarks"]
    if is_sound and facts["complete"] and motes["current"] < facts["quorum"]:
        yield "nothing need be done for those behind: a first visit or a loss leaves them so for a window"


def traffic_line(facts: Mapping[str, Any]) -> str:
    new = facts["new_readings"]
    ratio = f" ({facts['received_bytes'] / (new * PAYLOAD_BYTES):.2f} times the readings)" if new else ""
    return f"radio: {facts['received_bytes']:,} bytes received{ratio}, {facts['sent_bytes']:,} sent"


def _health_line(health: Mapping[str, Any], geography: Geography) -> str:
    parts = [f"health: {health['motes']:,} motes reported"]
    if health["lowest_battery_mv"] is not None:
        mote = geography.label(health["lowest_battery_mote"])
        parts.append(f"lowest battery {health['lowest_battery_mv']:,} mV, at mote {mote}")
    parts.append(f"most worn flash {health['most_erase_cycles']:g} erase cycles")
    if health["with_flash_faults"]:
        parts.append(f"flash faults at motes {some_motes(health['with_flash_faults'], geography)}")
    return "; ".join(parts)


def some(items: Sequence[object]) -> str:
    more = len(items) - _SHOWN_MAX
    return ", ".join(map(str, items[:_SHOWN_MAX])) + (f" and {more} more" if more > 0 else "")


def some_motes(motes: Iterable[int], geography: Geography) -> str:
    return some([geography.label(mote) for mote in motes])


def add_visits(
    folder: Path, flight: Flight, setup: FlightSetup, costs_of: Callable[[int], Iterable[object]]
) -> None:
    """Append the flight's visits to visits.csv. `costs_of` gives a mote's bytes in, bytes out and energy."""
    path = folder / VISITS_CSV
    when = flight.number, round(flight.at_s / HOUR_S, 6)
    rows = []
    for order, (mote, *visit) in enumerate(map(astuple, flight.visits.values())):
        place_m = setup.positions_m[mote] if mote < len(setup.positions_m) else None
        degrees = setup.geography.locate(*place_m) if place_m else None
        geography = as_text(setup.geography.name_of(mote)), *(degrees or (None, None))
        rows.append((*when, order, mote, *(place_m or (None, None)), *visit, *costs_of(mote), *geography))
    size = path.stat().st_size if path.exists() else 0
    try:
        append_rows(path, rows if size else [[*_VISITS.split(","), *_OF_GEOGRAPHY], *rows])
    except UserError as error:  # the flight's verdicts and warnings must still be told
        with suppress(OSError):
            os.truncate(path, size)
        click.echo(f"frostline: {error}; it lacks this flight, but the archive has all", err=True)
