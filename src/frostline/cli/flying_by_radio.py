"""`frostline fly --radio`: a flight over real motes, with nothing but the survey's file and the archive."""

import secrets
import signal
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import closing, contextmanager
from dataclasses import astuple, replace
from functools import partial
from math import inf
from pathlib import Path
from typing import Any, NamedTuple

from frostline.cli.drone_folder import keep_note, keep_site_file, make_drone_folder
from frostline.cli.flight_report import (
    add_visits,
    facts_of,
    lines_of,
    show_progress,
    traffic_line,
)
from frostline.cli.flight_warnings import MAY_LACK_RETIREMENTS, NAME_THE_MOTES
from frostline.cli.next_route import write_next_route
from frostline.cli.progress import counting_bar
from frostline.cli.sorties import (
    Changes,
    Paused,
    Sortie,
    flight_to_repeat,
    last_sortie_due,
    paused_lines,
    place_in,
    read_paused,
)
from frostline.device.clock import SurveyClock, uptime_s
from frostline.device.coprocessor.drone import CoprocessorDrone
from frostline.device.coprocessor.line import line_opener
from frostline.device.drone_radio import DroneRadio, DroneTraffic
from frostline.device.radio import DRONE, RadioDown, open_radio
from frostline.drone.archive import ARCHIVE, Archive, open_for_flight
from frostline.drone.archive.file import awaits_upgrade, kept_before_upgrade, mend, sole_flight
from frostline.drone.clock_check import ClockCheck
from frostline.drone.encounters import Encounters
from frostline.drone.flight import WAY_ON, Flight, FlightSetup, PausedFlight, find_a_mote
from frostline.drone.state import SurveyState
from frostline.drone.visit_client import probe_for
from frostline.drone.whereabouts import folder_to_fly_with
from frostline.errors import UserError
from frostline.formats.survey import DIRECT, Survey, ids_max
from frostline.formats.survey_file import read_survey
from frostline.geo.geography import Geography
from frostline.geo.places import Places, add_layout, name_differences
from frostline.inputs.layouts import MOTES_FILE, load_places
from frostline.mote.settings import most_suited
from frostline.mote.time.clock import LAST_S

_SORTIES_MIN = 2  # of a flight whose sorties have no numbers
_MARK_BITS = 48  # so that no two copies of a record mark their retirements alike
_LANDING_SIGNALS = signal.SIGINT, signal.SIGTERM
_LANDS_WITHIN_REAL_S = 2.0  # of a signal. The visit under way may come to its end meanwhile


class Orders(NamedTuple):
    """What the operator tells a real drone."""

    wait_s: float  # of real time, or of a co-processor's
    roll_call: bool
    retire: Sequence[int]
    new_key: bool
    trust_clock: bool
    sortie: Sortie
    start_over: bool = False  # though a flight waits for another sortie
    trust_layout: bool = False
    reinstate: Sequence[int] = ()
    recover: Sequence[int] | None = None
    new_key_for: Sequence[int] | None = None
    give_key: Sequence[int] = ()  # which holds for one sortie

    @property
    def named(self) -> Sequence[int] | None:
        """All the motes that are still the operator's, if they are given."""
        return self.new_key_for if self.recover is None else self.recover

    @property
    def changes(self) -> Changes:
        recover, key_for = (
            None if ids is None else frozenset(ids) for ids in (self.recover, self.new_key_for)
        )
        return Changes(frozenset(self.retire), frozenset(self.reinstate), recover, self.new_key, key_for)

    def inherits_a_call(self, paused: Paused) -> bool:
        """The operator may have given that flight up, and be flying a routine one."""
        is_asked_for = self.roll_call or self.new_key or self.named is not None
        return paused.roll_call and not is_asked_for and (self.sortie.is_first or paused.is_call_inherited)

    def after(self, paused: Paused) -> "Orders":
        """For a flight that goes on, and has made its changes."""
        roll_call = self.roll_call or paused.roll_call
        sortie = place_in(paused, self.sortie, roll_call)
        done = self._replace(retire=(), reinstate=(), recover=None, new_key=False, new_key_for=None)
        return done._replace(roll_call=roll_call, sortie=sortie)


def fly_by_radio(survey_path: Path, radio_spec: str, orders: Orders, out: Path | None) -> dict[str, Any]:
    """Fly, leave the drone's files in `out`, and return the facts of the flight."""
    survey = read_survey(survey_path)
    clock = SurveyClock.of(survey)
    if clock.now_s() < 0 and orders.trust_clock:
        raise UserError(
            "this machine's clock is before the survey's start; set it right, or fly without --trust-clock to"
            " collect what the motes hold"
        )
    if clock.now_s() >= LAST_S and orders.trust_clock:
        raise UserError(
            "this machine's clock is past the ten years that a survey lasts; set it right. If it is right,"
            " fly without --trust-clock to collect what is left, and make a new survey"
        )
    goes_on, is_last = not orders.sortie.is_first, orders.sortie.is_last
    # The motes that were met before would not have the key.
    if goes_on and orders.changes != Changes():
        raise UserError(
            "--retire, --reinstate, --recover and --new-key hold for a whole flight; give them only with"
            " --sortie first, or number 1"
        )
    if goes_on and orders.start_over:
        raise UserError("--start-over begins a flight, and only the first --sortie does; leave one out")
    out = folder_to_fly_with(survey_path.parent, survey, out)
    make_drone_folder(out)
    if is_upgraded := awaits_upgrade(out / ARCHIVE):  # which takes minutes for a year of readings
        with counting_bar("taking over the archive", "motes") as progress, sole_flight(out / ARCHIVE):
            mend((out / ARCHIVE).resolve(), survey, progress)
    link, speed = _link_to(radio_spec, survey, clock)
    with (
        closing(link),
        open_for_flight(out / ARCHIVE, survey) as archive,
        _noting_signals() as since_signal_s,
    ):
        archive.require_of(survey)
        keep_site_file(survey_path, archive)
        rosters = archive.rosters() or SurveyState.at_deployment(survey.deployed)
        if archive.has_lost_its_rosters():
            rosters.staleness.note_lost()
        # The survey's file may be a backup from before motes were added.
        filed = survey.motes
        listed = () if orders.named is None else (*orders.named, *orders.retire)
        named = (mote + 1 for mote in listed if mote < ids_max(survey.deployed))
        survey = replace(survey, added=max(survey.motes, len(archive.motes()), *named) - survey.deployed)
        positions_m, geography = _with_layout(archive.places(), survey_path, survey.motes, orders)
        if name_differences(archive.places(), Places(positions_m, geography)):
            rosters.facts.note_mended_layout()
        link.take_off(lambda: since_signal_s() > _LANDS_WITHIN_REAL_S, orders.wait_s)
        paused = _flight_that_goes_on(archive, survey, link.now_s(), orders)
        vouched_for = {*orders.give_key, *(paused or orders).changes.vouched_for}
        is_call_inherited = paused is not None and orders.inherits_a_call(paused)
        is_recovery = orders.recover is not None  # also if its first sortie is flown again
        orders = orders.after(paused) if paused else orders
        rosters.upgrade(
            survey, {row.mote: row.health.roster_version for row in archive.motes() if row.health}
        )
        if not paused:
            rosters.staleness.date_recovery(
                0
            )  # its flight was killed, so nothing shows which visits came before it
        if orders.named is None:  # or else the names are given anew
            rosters.retire_the_unnamed(survey)
        if not paused:
            orders = _obey(orders, rosters, survey, link.now_s())  # in memory, until a mote answers
        motes = [mote for mote in range(survey.motes) if mote not in rosters.members.retired]
        if strangers := set(orders.give_key).difference(motes):
            raise UserError(
                f"--give-key: mote {min(strangers)} is retired, or is not in the survey's file; --reinstate"
                " it, or give the drone the newest file"
            )

        def is_cut_short() -> bool:
            return since_signal_s() >= 0 or link.is_down

        check = ClockCheck(
            orders.trust_clock, len(motes), rosters.clocks.set_s, orders.sortie.of or _SORTIES_MIN
        )
        setup = FlightSetup(survey, positions_m, rosters, lambda _: None, geography, check, inf, True)
        setup = setup._replace(
            expect=link.expect,
            is_recovery=is_recovery,
            vouched_for=vouched_for,
            calls_roll=orders.roll_call,
            has_later_sorties=not is_last,
            nonce_lead_s=max([0, *(one.at_s - link.now_s() for one in archive.flights()[-1:])]),
        )
        encounters = Encounters(
            link.call,
            link.now_s,
            orders.wait_s * speed,
            is_cut_short,
            lambda heard, unheard: link.verify(
                partial(probe_for, survey, link.now_s() + setup.nonce_lead_s), heard, unheard
            ),
            radios_sleep=survey.link_layer != DIRECT,
        )
        other_formats: dict[int, int] = {}
        old_file = kept_before_upgrade(archive.path, [cover.at_s for cover in archive.chain().covers])
        nothing = {
            "flight": None,
            "complete": False,
            "other_formats": other_formats,
            "upgraded": is_upgraded,
            "before_upgrade": old_file and str(old_file),
            "folder": str(out),
        }
        if not find_a_mote(setup, link, encounters, motes, other_formats):
            if link.is_down:
                raise RadioDown(link.trouble)
            return nothing | _unvisited(setup, encounters, set(motes) - other_formats.keys())
        if paused:
            link.traffic.update(paused.traffic)
            encounters.answered |= paused.answered
            encounters.verified |= paused.flight.answered | paused.flight.replied
        flown, changes = paused.flown if paused else frozenset[int](), (paused or orders).changes
        has_given_up = not (paused or orders.start_over or is_last) and archive.paused() is not None

        def keep_for_the_next_sortie(state: PausedFlight) -> Paused:
            kept = orders.roll_call, False, link.traffic, encounters.answered, flown, orders.sortie.of
            (waiting := Paused(state, link.now_s(), *kept, changes, is_call_inherited)).keep_in(archive)
            return waiting

        with archive.saving():
            flight = Flight(setup, link, archive, paused and paused.flight)
            flight.other_formats.update(other_formats)
            flight.retire(orders.retire)
            if not (paused or is_last):  # so that a kill loses neither its orders nor the motes that it met
                keep_for_the_next_sortie(flight.so_far())
        keep_note(survey_path.parent, survey, out)
        epoch_before = rosters.keys.key_epoch
        take_off_s = flight.at_s  # which it loses if it lands undated

        spared = set[int]()

        def ends_the_flight() -> bool:
            """A last sortie whose radio failed is flown again, rather than all the sorties before it."""
            has_missed = link.is_down or (link.may_have_missed_motes and set(motes) - flight.answered)
            return is_last and not (paused and has_missed and not flight.roll_call)

        def briefings() -> Iterator[int]:
            # Sooner, it would write off those not yet met. So it might if it has not heard the whole basin.
            if orders.roll_call and ends_the_flight() and not is_cut_short():
                if link.may_have_missed_motes or not orders.sortie.of or is_call_inherited:
                    spared.update(
                        mote for mote in set(motes) - flight.answered if mote in rosters.members.standing
                    )
                if not spared:
                    yield from flight.call_roll(encounters.meet)

        show_progress(flight, survey.quorum, flight.fly_past(encounters, ends_the_flight), briefings())
        if paused and not check.is_trusted and not check.leads_s:  # no visit got so far as to compare clocks
            return nothing | _unvisited(setup, encounters, set(motes) - paused.flight.answered)
        outage = {"radio_trouble": link.trouble, "may_have_missed_motes": link.may_have_missed_motes}
        outage["cut_short"] = is_cut_short()
        # With its clock in doubt or its archive old the flight can cover nothing, so it lands and says that.
        is_in_doubt = not check.is_trusted or flight.has_two_clocks
        if not ends_the_flight() and not is_in_doubt and not flight.has_met_a_newer_roster:
            flown |= set() if link.may_have_missed_motes or is_cut_short() else {orders.sortie.number}
            with archive.saving():
                paused = keep_for_the_next_sortie(flight.pause())
            met = flight.answered - rosters.members.retired
            return {
                "flight": flight.number,
                "paused": True,
                "is_last": is_last,
                "sorties": paused.of or None,
                "way_on": paused.way_on,
                "last_sortie": last_sortie_due(archive, survey, paused)._asdict(),
                "has_given_up_a_flight": has_given_up,
                "lacks_numbers": orders.roll_call and not orders.sortie.of,
                **outage,
                "complete": False,
                "new_readings": archive.flights()[flight.number].new_readings,
                "met": len(met),
                "to_meet": len(met.union(motes)),
                "current": sum(visit.state == "current" for visit in flight.visits.values()),
                "quorum": survey.quorum,
                "is_dated": True,
                "clock": _clock_facts(flight, orders),
                "unknown_but_heard": _unfiled(flight, encounters, filed, orders),
                "folder": str(out),
            }
        # A flight that never landed has said nothing of those that it retired.
        named_or_heard = (
            encounters.verified | (paused or orders).changes.retire | rosters.members.newly_retired
        )
        outcome = flight.land()
        landed_s = link.now_s()
        facts = facts_of(flight, outcome, archive, survey, landed_s)
    add_visits(out, flight, setup, lambda mote: (*astuple(link.traffic[mote]), None))
    silent = {mote for mote, visit in flight.visits.items() if visit.state == "silent"}
    return facts | {
        "received_bytes": sum(traffic.received_bytes for traffic in link.traffic.values()),
        "sent_bytes": sum(traffic.sent_bytes for traffic in link.traffic.values()),
        "flown_s": round((landed_s - take_off_s) / speed, 1),
        "key": {
            "in_use": rosters.keys.key_epochs.index(rosters.keys.key_epoch),
            "next": rosters.keys.key_epochs.index(rosters.keys.next_key_epoch),
        },
        "may_lack_retirements": rosters.keys.may_lack_retirements and not rosters.staleness.is_old,
        "is_key_untold": rosters.keys.key_epoch != epoch_before and not flight.briefed,
        "has_changed_key": rosters.keys.key_epoch != epoch_before,
        "unnamed": sorted(rosters.members.unnamed & rosters.members.retired),
        "owed_key": sorted(flight.keyless),
        "retired_with_key": sorted(rosters.keys.given_key_in_use(rosters.members.retired & named_or_heard)),
        "with_declined_key": sorted(flight.with_declined_key),
        "in_service": {"motes": len(rosters.members.in_service(survey)), "most": most_suited(survey)},
        "awaits_recovery": sum(max(0, *one.wanted) for one in rosters.members.open if one.is_unknown),
        "awaits_old_roster": rosters.members.wanted_to_close_again(survey),
        "retired_but_awaited": sorted(
            mote
            for mote in rosters.members.speaking
            if any(mote in one.roster and mote not in one.moved for one in rosters.members.open)
        ),
        "spared": sorted(spared),
        "is_call_inherited": is_call_inherited,
        **outage,
        "clock": _clock_facts(flight, orders),
        **_unvisited(setup, encounters, silent - flight.other_formats.keys()),
        "unknown_but_heard": _unfiled(flight, encounters, filed, orders),
        # A silent mote may be one that the route missed.
        **write_next_route(out, setup, flight, outcome, passed=encounters.verified),
    }


def _flight_that_goes_on(archive: Archive, survey: Survey, now_s: float, orders: Orders) -> Paused | None:
    if not orders.sortie.is_first:
        return read_paused(archive, survey, now_s)
    if orders.start_over:
        return None
    return flight_to_repeat(archive, survey, now_s, orders.sortie, orders.changes)


def _obey(orders: Orders, rosters: SurveyState, survey: Survey, clock_s: float) -> Orders:
    """Change the record as the operator says. Return the orders with the roll call that this calls for."""
    # A key that waits has been given to motes, perhaps to those that are now retired.
    has_spoilt_a_key = (
        rosters.keys.next_key_epoch > rosters.keys.key_epoch and set(orders.retire) - rosters.members.retired
    )
    rosters.reinstate(survey, orders.reinstate)
    rosters.retire(survey, orders.retire, None)
    for mote in orders.retire:
        rosters.members.mark_retirement(mote, secrets.randbits(_MARK_BITS))
    if orders.recover is not None:
        rosters.recover(survey, orders.recover, clock_s)
        return orders._replace(roll_call=True)
    if orders.new_key_for is not None:
        if rosters.staleness.is_old:
            raise UserError(f"the archive is old; {WAY_ON}")
        if rosters.staleness.upholders is not None:
            raise UserError(
                "the archive has motes yet to meet after a missed flight; first meet or --retire those in a"
                f" flight of its own, or else {WAY_ON}"
            )
        rosters.change_key_for(survey, orders.new_key_for)
        return orders._replace(roll_call=True)
    if orders.new_key and rosters.keys.may_lack_retirements:
        raise UserError(f"{MAY_LACK_RETIREMENTS}; {NAME_THE_MOTES}")
    if orders.new_key or has_spoilt_a_key:
        rosters.keys.change_key(may_be_a_backup=True)
    return orders


def _link_to(spec: str, survey: Survey, clock: SurveyClock) -> tuple[DroneTraffic, float]:
    """With the survey seconds to one of its own."""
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


def _unvisited(setup: FlightSetup, encounters: Encounters, silent: Iterable[int]) -> dict[str, list[int]]:
    """The motes that answered a call, and had no visit. Only the first list may rest on false answers."""
    answered, verified = encounters.answered, encounters.verified
    return {
        "heard_but_not_visited": sorted(answered.intersection(silent)),
        "retired_but_heard": sorted(verified & setup.rosters.members.retired),
        "unknown_but_heard": sorted(mote for mote in verified if mote >= setup.survey.motes),
    }


def _unfiled(flight: Flight, encounters: Encounters, filed: int, orders: Orders) -> list[int]:
    """The motes of any sortie that the survey's file lacks, unless the operator has named them."""
    heard = (flight.answered | encounters.verified).difference(orders.named or ())
    return sorted(mote for mote in heard if mote >= filed)


def _with_layout(known: Places, survey_path: Path, motes: int, orders: Orders) -> Places:
    """The one beside the survey's file. It may lack the motes that were added last, or that have died."""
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
    """A flight that lands is sure of what it has heard so far, and one that is killed is sure of nothing.

    It yields the real time since the first signal, which is negative until there has been one.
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
        yield from (*paused_lines(facts), *of_the_link)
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
