"""`frostline fly --radio`: a flight over real motes, with nothing but the survey's file and the archive."""

import signal
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import closing, contextmanager
from dataclasses import astuple
from math import inf
from pathlib import Path
from typing import Any

from frostline.cli.drone_folder import keep_note, keep_site_file, make_drone_folder
from frostline.cli.flight_report import (
    add_visits,
    archive_facts,
    facts_of,
    lines_of,
    show_progress,
    traffic_line,
)
from frostline.cli.next_route import write_next_route
from frostline.cli.progress import counting_bar
from frostline.device.clock import SurveyClock, uptime_s
from frostline.device.coprocessor.drone import CoprocessorDrone
from frostline.device.coprocessor.line import line_opener
from frostline.device.drone_radio import DroneRadio, DroneTraffic
from frostline.device.radio import DRONE, RadioDown, open_radio
from frostline.drone.archive import ARCHIVE, Archive, open_for_flight
from frostline.drone.archive.file import awaits_upgrade, kept_before_upgrade, mend, sole_flight
from frostline.drone.flight import Flight
from frostline.drone.next_flight import NextFlight
from frostline.drone.orders import MAY_LACK_RETIREMENTS, NAME_THE_MOTES, Orders
from frostline.drone.real_sortie import RealSortie, with_every_id
from frostline.drone.sorties import Paused, last_sortie_due
from frostline.drone.whereabouts import folder_to_fly_with
from frostline.errors import UserError
from frostline.formats.survey import DIRECT, Survey
from frostline.formats.survey_file import read_survey
from frostline.geo.geography import Geography
from frostline.geo.places import Places, add_layout
from frostline.inputs.layouts import MOTES_FILE, load_places
from frostline.mote.settings import most_suited

_LANDING_SIGNALS = signal.SIGINT, signal.SIGTERM
_LANDS_WITHIN_REAL_S = 2.0  # of a signal. The visit under way may come to its end meanwhile


def fly_by_radio(survey_path: Path, radio_spec: str, orders: Orders, out: Path | None) -> dict[str, Any]:
    """Fly, leave the drone's files in `out`, and return the facts of the flight."""
    filed = read_survey(survey_path)
    clock = SurveyClock.of(filed)
    orders.require_possible(clock.now_s())
    out = folder_to_fly_with(survey_path.parent, filed, out)
    make_drone_folder(out)
    if is_upgraded := awaits_upgrade(out / ARCHIVE):  # which takes minutes for a year of readings
        with counting_bar("taking over the archive", "motes") as progress, sole_flight(out / ARCHIVE):
            mend((out / ARCHIVE).resolve(), filed, progress)
    link, speed = _link_to(radio_spec, filed, clock)
    with (
        closing(link),
        open_for_flight(out / ARCHIVE, filed) as archive,
        _noting_signals() as since_signal_s,
    ):
        archive.require_of(filed)
        keep_site_file(survey_path, archive)
        survey = with_every_id(filed, archive, orders)
        places = _with_layout(archive.places(), survey_path, survey.motes, orders)
        link.take_off(lambda: since_signal_s() > _LANDS_WITHIN_REAL_S, orders.wait_s)
        sortie = RealSortie(survey, places, orders, archive, link, speed, lambda: since_signal_s() >= 0)
        old_file = kept_before_upgrade(archive.path, [cover.at_s for cover in archive.chain().covers])
        nothing = {
            "flight": None,
            "complete": False,
            "other_formats": sortie.other_formats,
            "upgraded": is_upgraded,
            "before_upgrade": old_file and str(old_file),
            "folder": str(out),
        }
        if not sortie.find_a_mote():
            if link.is_down:
                raise RadioDown(link.trouble)
            return nothing | _unvisited(sortie, set(sortie.motes) - sortie.other_formats.keys())
        sortie.take_off()
        keep_note(survey_path.parent, survey, out)
        flight, epoch_before = sortie.flight, sortie.rosters.keys.key_epoch
        take_off_s = flight.at_s  # which it loses if it lands undated
        show_progress(flight, survey.quorum, sortie.visits(), sortie.briefings(), not sortie.orders.roll_call)
        if sortie.earlier and sortie.has_added_nothing:
            return nothing | _unvisited(sortie, set(sortie.motes) - sortie.earlier.flight.answered)
        outage = {
            "radio_trouble": link.trouble,
            "may_have_missed_motes": link.may_have_missed_motes,
            "cut_short": sortie.is_cut_short(),
        }
        if not sortie.must_land:
            facts = _paused_facts(sortie, sortie.pause(), archive, outage)
            return facts | {"unknown_but_heard": _unfiled(sortie, filed.motes), "folder": str(out)}
        # A flight that never landed has said nothing of the motes that it retired.
        to_name = sortie.encounters.verified | sortie.changes.retire | sortie.rosters.members.newly_retired
        outcome = flight.land()
        landed_s = link.now_s()
        facts = facts_of(flight, outcome, archive, survey, landed_s)
    add_visits(out, flight, sortie.setup, lambda mote: (*astuple(link.traffic[mote]), None))
    silent = {mote for mote, visit in flight.visits.items() if visit.state == "silent"}
    return facts | {
        "received_bytes": sum(traffic.received_bytes for traffic in link.traffic.values()),
        "sent_bytes": sum(traffic.sent_bytes for traffic in link.traffic.values()),
        "flown_s": round((landed_s - take_off_s) / speed, 1),
        **_state_facts(flight, survey, epoch_before, to_name),
        "spared": sorted(sortie.spared),
        "is_call_inherited": sortie.is_call_inherited,
        **outage,
        "clock": _clock_facts(flight, orders),
        **_unvisited(sortie, silent - flight.other_formats.keys()),
        "unknown_but_heard": _unfiled(sortie, filed.motes),
        # A silent mote may be one that the route missed.
        **write_next_route(out, sortie.setup, flight, outcome, passed=sortie.encounters.verified),
    }


def _paused_facts(
    sortie: RealSortie, paused: Paused, archive: Archive, outage: Mapping[str, Any]
) -> dict[str, Any]:
    flight, orders, survey = sortie.flight, sortie.orders, sortie.setup.survey
    met = flight.answered - sortie.rosters.members.retired
    return {
        "flight": flight.number,
        "paused": True,
        "is_last": orders.sortie.is_last,
        "sorties": paused.of or None,
        "way_on": paused.way_on,
        "last_sortie": last_sortie_due(archive, survey, paused)._asdict(),
        "has_given_up_a_flight": sortie.has_given_up_a_flight,
        "lacks_numbers": orders.roll_call and not orders.sortie.of,
        **outage,
        "complete": False,
        "new_readings": archive.flights()[flight.number].new_readings,
        "met": len(met),
        "to_meet": len(met.union(sortie.motes)),
        "current": sum(visit.state == "current" for visit in flight.visits.values()),
        "quorum": survey.quorum,
        "is_dated": True,
        "clock": _clock_facts(flight, orders),
        "stalled": sorted(flight.decoder.stalled()),
        **archive_facts(flight, survey),
    }


def _state_facts(flight: Flight, survey: Survey, epoch_before: int, to_name: set[int]) -> dict[str, Any]:
    """The facts about keys and rosters for a flight's report, after it has landed.

    They list those motes of `to_name` that are retired and still hold the mesh key.
    """
    keys, members = flight.rosters.keys, flight.rosters.members
    return {
        "key": {
            "in_use": keys.key_epochs.index(keys.key_epoch),
            "next": keys.key_epochs.index(keys.next_key_epoch),
        },
        "may_lack_retirements": keys.may_lack_retirements and not flight.rosters.staleness.is_old,
        "is_key_untold": keys.key_epoch != epoch_before and not flight.briefed,
        "has_changed_key": keys.key_epoch != epoch_before,
        "unnamed": sorted(members.unnamed & members.retired),
        "owed_key": sorted(flight.keyless),
        "retired_with_key": sorted(keys.given_key_in_use(members.retired & to_name)),
        "with_declined_key": sorted(flight.with_declined_key),
        "in_service": {"motes": len(members.in_service(survey)), "most": most_suited(survey)},
        "awaits_recovery": sum(max(0, *one.wanted) for one in members.open if one.is_unknown),
        "awaits_old_roster": members.wanted_to_close_again(survey),
        "retired_but_awaited": sorted(
            mote
            for mote in members.speaking
            if any(mote in one.roster and mote not in one.moved for one in members.open)
        ),
    }


def _link_to(spec: str, survey: Survey, clock: SurveyClock) -> tuple[DroneTraffic, float]:
    """The drone's link to the motes, and how many survey seconds pass in one second of that link's."""
    if survey.link_layer == DIRECT:
        return DroneRadio(lambda: open_radio(spec, DRONE), clock), clock.speed
    return CoprocessorDrone(line_opener(spec), clock), 1.0


def _clock_facts(flight: Flight, orders: Orders) -> dict[str, Any]:
    return {
        "confirmed": orders.trust_clock,
        "motes": len(flight.clock.leads_s),
        "agreeing": len(flight.clock.agreeing),
        "misled": len(flight.clock.agreeing & flight.clock.misled),
        "median_lead_s": flight.clock.median_lead_s,
        "sorties_differ": flight.clock.is_trusted and flight.has_two_clocks,
        "not_set": sorted(flight.without_time),
        "misdated_flights": flight.misdated,
    }


def _unvisited(sortie: RealSortie, silent: Iterable[int]) -> dict[str, list[int]]:
    """The motes that answered the drone's call but were not visited, in three lists by the reason.

    The lists are of members, of retired motes and of unknown ids. Only the members' answers are not
    authenticated.
    """
    answered, verified = sortie.encounters.answered, sortie.encounters.verified
    return {
        "heard_but_not_visited": sorted(answered.intersection(silent)),
        "retired_but_heard": sorted(verified & sortie.rosters.members.retired),
        "unknown_but_heard": sorted(mote for mote in verified if mote >= sortie.setup.survey.motes),
    }


def _unfiled(sortie: RealSortie, filed: int) -> list[int]:
    """The ids that the flight heard but the survey's file lacks, apart from those that the operator has
    named.
    """
    heard = (sortie.flight.answered | sortie.encounters.verified).difference(sortie.orders.named or ())
    return sorted(mote for mote in heard if mote >= filed)


def _with_layout(known: Places, survey_path: Path, motes: int, orders: Orders) -> Places:
    """Add to the `known` positions those in the layout file beside the survey's file, if there is one.

    That file may lack the motes that were added last, or that have died.
    """
    if not (path := survey_path.with_name(MOTES_FILE)).exists():
        return known
    layout = load_places(path, known, motes)
    if len(layout.positions_m) > motes:
        raise UserError(
            f"{path} has more motes than the survey's {motes:,}; put this survey's layout there, or give the"
            " drone the survey's newest file"
        )
    return add_layout(known, layout, path, orders.trust_layout)


@contextmanager
def _noting_signals() -> Iterator[Callable[[], float]]:
    """Catch the signals, such as Ctrl-C, that ask a flight to end, so that it can land and is not killed.

    A flight that lands can confirm hours from what it has heard so far, and one that is killed confirms none.
    The function that is yielded gives the real seconds since the first signal, and is negative before that.
    """
    noted_s: list[float] = []
    before = [signal.signal(number, lambda *_: noted_s.append(uptime_s())) for number in _LANDING_SIGNALS]
    try:
        yield lambda: uptime_s() - noted_s[0] if noted_s else -inf
    finally:
        for number, handler in zip(_LANDING_SIGNALS, before, strict=True):
            signal.signal(number, handler)


def radio_lines(facts: Mapping[str, Any], geography: Geography) -> Iterator[str]:
    if facts["flight"] is None:
        yield "the archive is as it was: the flight retired nobody, wrote nobody off and changed no key"
        if kept := facts["before_upgrade"]:
            yield (
                f"but its file has been upgraded; to make the next flight with the earlier release, move"
                f" {ARCHIVE} to another folder, and then rename {kept} to {ARCHIVE}; keep both"
            )
        elif facts["upgraded"]:
            yield (
                "but its file has been upgraded, and no whole copy of the old one could be kept; the earlier"
                " release cannot fly with it, so upgrade the motes"
            )
        return
    of_the_link = []
    if facts["radio_trouble"] and not facts["may_have_missed_motes"]:
        of_the_link.append(f"the radio was down for a moment: {facts['radio_trouble']}")
    if facts.get("paused"):
        yield from (*_paused_lines(facts), *of_the_link)
        return
    of_the_link.append(f"{traffic_line(facts)}, in {facts['flown_s']:g} s")
    if facts["cut_short"]:
        why = "" if facts["may_have_missed_motes"] else ", at a signal"
        of_the_link.append(f"landed early{why}" + ("" if facts["roll_call"] else ", with no roll call"))
    is_in_use = 0 < facts["key"]["in_use"] >= facts["key"]["next"] and not facts["is_key_untold"]
    if is_in_use and not facts["may_lack_retirements"]:
        state = "is in use"
        if facts["has_changed_key"] and 2 * facts["briefed"] <= facts["roster"]["motes"]:
            state = f"has yet to spread by radio from {facts['briefed']:,} of the motes to the rest"
        elif 2 * (facts["motes"]["current"] + facts["motes"]["behind"]) <= facts["roster"]["motes"]:
            state = "is the newest, but too few motes were met to show that it has spread"
        of_the_link.append(
            f"key: number {facts['key']['in_use']} {state}; a mote without it is cut off until the drone"
            " meets it"
        )
    elif facts["may_lack_retirements"] and facts["key"]["in_use"] >= facts["key"]["next"]:  # else a warning
        of_the_link.append(f"key: {MAY_LACK_RETIREMENTS}; {NAME_THE_MOTES}")
    yield from lines_of(facts, of_the_link, geography)


def _paused_lines(facts: Mapping[str, Any]) -> Iterator[str]:
    yield (
        f"flight {facts['flight']} goes on: {facts['new_readings']:,} new readings so far;"
        f" {facts['met']:,} of {facts['to_meet']:,} motes met, and {facts['current']:,} current"
        f" (a quorum is {facts['quorum']:,})"
    )
    yield f"it has no verdicts, and calls no roll, until its last sortie; fly on with {facts['way_on']}"
    yield f"the last sortie is due: {NextFlight(**facts['last_sortie']).describe()}"
    if facts["lacks_numbers"]:
        yield "its roll call will write nobody off unless the sorties have numbers, as in --sortie 2/3"
