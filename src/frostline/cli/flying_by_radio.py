"""`frostline fly --radio`: a flight over real motes, with nothing but the survey's file and the archive."""

import signal
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import closing, contextmanager
from dataclasses import astuple
from pathlib import Path
from typing import Any

from frostline.cli.flight_report import (
    add_visits,
    facts_of,
    lines_of,
    show_progress,
    some_motes,
    traffic_line,
)
from frostline.cli.next_route import advice_of, write_next_route
from frostline.device.clock import SurveyClock
from frostline.device.drone_radio import DroneRadio
from frostline.device.radio import DRONE, open_radio
from frostline.drone.archive import ARCHIVE, open_for_flight
from frostline.drone.encounters import Encounters
from frostline.drone.flight import Flight, FlightSetup
from frostline.drone.rosters import Rosters
from frostline.errors import UserError, writing
from frostline.formats.survey_file import read_survey
from frostline.geo.geography import Geography
from frostline.mote.settings import most_in_service
from frostline.testbed.scenario.layouts import MOTES_FILE, Layout, load_layout

_LANDING_SIGNALS = signal.SIGINT, signal.SIGTERM


def fly_by_radio(
    survey_path: Path,
    radio_spec: str,
    wait_s: float,
    roll_call: bool,
    retire: Sequence[int],
    out: Path,
    new_key: bool = False,
) -> dict[str, Any]:
    """Fly, leave the drone's files in `out`, and return the facts of the flight. `wait_s` is real time."""
    survey = read_survey(survey_path)
    positions_m, _, geography = _layout_beside(survey_path, survey.motes)
    clock = SurveyClock.of(survey)
    if clock.now_s() < 0:
        raise UserError("this machine's clock is before the survey's start; set it right")
    with writing(out):
        out.mkdir(parents=True, exist_ok=True)
    with (
        closing(open_radio(radio_spec, DRONE)) as radio,
        open_for_flight(out / ARCHIVE) as archive,
        _noting_signals() as is_cut_short,
    ):
        link = DroneRadio(radio, clock)
        rosters = archive.rosters() or Rosters.at_deployment(survey.deployed)
        setup = FlightSetup(survey, positions_m, rosters, lambda _: None, geography)
        flight = Flight(setup, link, archive)
        if retire:
            flight.retire(retire)
        if new_key:
            flight.change_key()
        encounters = Encounters(link.call, link.now_s, wait_s * clock.speed, is_cut_short)

        def briefings() -> Iterator[int]:
            if roll_call and not is_cut_short():  # or those not yet met would be written off
                yield from flight.call_roll(encounters.meet)

        show_progress(flight, survey.quorum, flight.fly_past(encounters), briefings())
        outcome = flight.land()
        facts = facts_of(flight, outcome, archive, survey, link.now_s())
    add_visits(out, flight, setup, lambda mote: (*astuple(link.traffic[mote]), None))
    tried = {mote for mote, visit in flight.visits.items() if visit.state == "silent"} & encounters.answered
    return facts | {
        "received_bytes": sum(traffic.received_bytes for traffic in link.traffic.values()),
        "sent_bytes": sum(traffic.sent_bytes for traffic in link.traffic.values()),
        "flown_s": round((link.now_s() - flight.at_s) / clock.speed, 1),
        "key": {"in_use": rosters.key_epoch, "next": rosters.next_key_epoch},
        "in_service": {"motes": len(rosters.in_service(survey)), "most": most_in_service(survey.deployed)},
        "cut_short": is_cut_short(),
        "heard_but_not_visited": sorted(tried - flight.other_formats.keys()),
        # A silent mote may be one that the route missed.
        **write_next_route(out, setup, flight, outcome, passed=encounters.answered),
    }


def _layout_beside(survey_path: Path, motes: int) -> Layout:
    """It may lack the motes that were added last."""
    path = survey_path.with_name(MOTES_FILE)
    layout = load_layout(path) if path.exists() else Layout([], [])
    if len(layout.positions_m) > motes:
        raise UserError(f"{path} has more motes than the survey's {motes:,}; put this survey's layout there")
    return layout


@contextmanager
def _noting_signals() -> Iterator[Callable[[], bool]]:
    """A flight that lands is sure of what it has heard so far, and one that is killed is sure of nothing."""
    noted: list[int] = []
    before = [signal.signal(number, lambda got, _: noted.append(got)) for number in _LANDING_SIGNALS]
    try:
        yield lambda: bool(noted)
    finally:
        for number, handler in zip(_LANDING_SIGNALS, before, strict=True):
            signal.signal(number, handler)


def radio_lines(facts: Mapping[str, Any], geography: Geography) -> Iterator[str]:
    of_the_link = [f"{traffic_line(facts)}, in {facts['flown_s']:g} s"]
    if facts["cut_short"]:
        of_the_link.append(
            "landed early, at a signal" + ("" if facts["roll_call"] else ", with no roll call")
        )
    if unvisited := facts["heard_but_not_visited"]:
        of_the_link.append(
            f"heard motes {some_motes(unvisited, geography)}, but they answered no request:"
            " they left the drone's reach, or have the keys of another survey"
        )
    return lines_of(facts, [*of_the_link, *_upkeep_lines(facts)], advice_of(facts, geography), geography)


def _upkeep_lines(facts: Mapping[str, Any]) -> Iterator[str]:
    key = facts["key"]
    in_service = facts["in_service"]
    if key["next"] > key["in_use"]:
        yield f"key: NOT changed yet; number {key['next']} comes into use at the next roll call that stands"
    elif key["in_use"]:
        yield f"key: number {key['in_use']} is in use; a mote without it is cut off until the drone meets it"
    if in_service["motes"] > in_service["most"]:
        yield (
            f"{in_service['motes']:,} motes are in service, and this survey's batches suit"
            f" {in_service['most']:,} at most; sealing may stop, so --retire the dead and add no more"
        )
