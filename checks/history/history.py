"""A record, put in order for the rules: each reading with its fates, and each flight with its export.

Order comes from the real time of one machine. A reading counts as sealed from when its sensor was told so,
and a flight as having taken off when its process was started, so that doubt always favours the vault.
"""

from bisect import bisect_left
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from math import floor, inf
from types import SimpleNamespace

from checks.history.record import FLASH_BYTES

_IF_NOT_RECORDED = {"flash_bytes": FLASH_BYTES, "all_urgent": 0, "uplink_bytes": 0, "by_restart": False}


@dataclass
class Reading:
    """One submission, which took from `t0` to `t1` of real time, and `h0` to `h1` of survey time."""

    id: str | None
    mote: int
    payload: str
    t0: float
    h0: float
    t1: float = inf
    h1: float = inf
    sealed_t: float = inf
    sealed_h: float = inf
    held_t: float = inf
    held_h: float = inf
    is_urgent: bool = False
    fates: list = field(default_factory=list)


class Flight(SimpleNamespace):
    """The event of a flight, and what `History._follow_the_archive` adds to it."""

    @property
    def where(self):
        return f"flight at hour {self.h0:.2f}"

    @property
    def has_landed(self):
        return bool(self.facts and "motes" in self.facts)

    @property
    def is_clean(self):
        """It was dated, and was one whole flight with no mishap and no loss."""
        is_whole = self.has_landed and not self.mishap and "--sortie" not in self.options
        return is_whole and self.facts["is_dated"] and self.delivery == 1

    @property
    def change(self):
        """What it says of a change of the survey's settings, if there has been one."""
        return self.facts.get("change") if self.has_landed else None

    def state_of(self, mote):
        return self.visits.get(str(mote), "silent")

    def has_set_the_clock_of(self, mote):
        return (
            self.is_clean and self.state_of(mote) != "silent" and mote not in self.facts["clock"]["not_set"]
        )


@dataclass
class Lengthening:
    """A flight promised a longer window than the one before, until a flight at `lapsed_h` took it back."""

    flight: Flight
    before: float
    window: float
    lapsed_h: float = inf


class History:
    def __init__(self, record):
        self.record = record
        self.of = defaultdict(list)  # events, by kind
        for event in sorted(record.events, key=lambda event: event["t1"]):
            self.of[event["kind"]].append(event)
        self.survey = SimpleNamespace(**_IF_NOT_RECORDED | self.of["survey"][0])
        self._timed = sorted((event["t1"], event["h1"]) for event in record.events)
        self.last_hour = max(hour for _, hour in self._timed)
        self.readings = {}  # those that were accepted, by id
        self.unanswered = {}  # those that may have been, by payload
        self.launched = [Flight(**event) for event in self.of["flight"]]
        self.flights = []  # those after which an export worked
        self._note_unfinished_faults()
        self.motes = {event["mote"] for event in self.of["board"]}
        self.gateways = [event["mote"] for event in self.of["gateway"]]
        self.landslides = [fault for fault in self.of["fault"] if fault["fault"] == "landslide"]
        self.destroyed = {loss["mote"]: loss["h1"] for loss in self.of["loss"] if loss["how"] == "destroyed"}
        self._of_a_mote = {}  # events, by kind and mote
        self._follow_the_readings()
        self._follow_the_archive()
        self._lengthenings = self._follow_the_window()

    def at(self, kind, mote, since=-inf, until=inf):
        """The events of that kind at that mote which overlap this span of real time."""
        if (kind, mote) not in self._of_a_mote:
            own = [event for event in self.of[kind] if mote in event.get("motes", [event.get("mote")])]
            self._of_a_mote[kind, mote] = own
        return [one for one in self._of_a_mote[kind, mote] if one["t1"] >= since and one["t0"] <= until]

    def faults_in(self, mote, first, last, kinds=None):
        """Those that overlap this span of survey hours."""
        faults = self.faults(kinds, mote) if kinds else self.at("fault", mote)
        return [fault for fault in faults if fault["h0"] <= last and first <= fault["h1"]]

    def real_s(self, hours):
        return hours * 3600 / self.survey.speed

    def last_pending(self, one):
        """The last hour at which its sensor was told so."""
        told = (fate for fate in one.fates if fate["state"] == "pending" and fate["t1"] < one.sealed_t)
        return max((fate["h0"] for fate in told), default=0)

    def is_erased(self, one):
        return any(fate.get("erased") for fate in one.fates)

    def faults(self, kinds, mote, since=-inf, until=inf):
        return [event for event in self.at("fault", mote, since, until) if event["fault"] in kinds.split()]

    def is_calm_visit(self, flight, mote):
        """Nothing befell the drone or the mote, so a visit that began has come to its end."""
        is_met = flight.has_landed and not flight.mishap and flight.state_of(mote) != "silent"
        return is_met and flight.delivery == 1 and not self.at("fault", mote, flight.take_off_t, flight.t1)

    def met_all(self, flight):
        """In one clean flight, it had a calm visit with every mote that was not retired."""
        placed = {event["mote"] for event in self.of["board"] if event["t0"] < flight.t1}
        gone = {one["mote"] for one in self.of["loss"] if one["how"] == "destroyed" and one["t1"] < flight.t0}
        gone -= {mote for slide in self.landslides for mote in slide["motes"]}  # nobody retires those
        return flight.is_clean and all(self.is_calm_visit(flight, mote) for mote in placed - gone)

    def sealed_before(self, real):
        return [one for one in self.readings.values() if one.sealed_t < real]

    def k_at(self, hour):
        return max([self.survey.k, *(event["k"] for event in self.of["rate"] if event["h0"] <= hour)])

    def window_at(self, hour):
        """How far back the promises then reach. After a change it grows by an hour in each hour."""
        standing = (one for one in self._lengthenings if hour < one.lapsed_h)
        grown = (min(one.window, hour - (one.flight.h1 - one.before)) for one in standing)
        return max([self.survey.window, *grown])

    def window_after(self, hour):
        """For how long the motes may have promised to keep what sealed at that hour."""
        longer = (one.window for one in self._lengthenings if one.flight.take_off_h - one.before <= hour)
        return max([self.survey.window, *longer])

    def window_told_by(self, flight):
        told = (one.window for one in self._lengthenings if one.flight.h0 <= flight.h0 < one.lapsed_h)
        return max([self.survey.window, *told])

    def _follow_the_window(self):
        lengthenings, before = [], self.survey.window
        for flight in filter(lambda flight: flight.change, self.launched):
            window = flight.change["promised_window_hours"]
            if window > before:
                lengthenings.append(Lengthening(flight, before, window))
            for one in lengthenings:
                if one.window > window:
                    one.lapsed_h = min(one.lapsed_h, flight.h0)
            before = window
        return lengthenings

    def is_overloaded(self):
        hourly = Counter(floor(event["h0"]) for event in self.of["submit"])
        return any(count > self.k_at(hour + 1) + 2 for hour, count in hourly.items())

    def side_exports(self):
        """Those of copies, of other teams, and of an earlier release."""
        return self.of["view"] + self.of["team flight"] + self.of["earlier flight"]

    def archived_since(self):
        """By reading: the real time of the first take-off, of any team, after which an export had it."""
        exports = [(flight.t0, flight.export) for flight in self.flights]
        exports += [(event["t0"], event) for event in self.of["team flight"] + self.of["earlier flight"]]
        latest_first = sorted(exports, key=lambda pair: -pair[0])
        return {row["reading"]: since for since, export in latest_first for row in export["readings"]}

    def hour_at(self, real):
        return self._timed[min(bisect_left(self._timed, (real,)), len(self._timed) - 1)][1]

    def _note_unfinished_faults(self):
        ended = Counter((event["fault"], *event["motes"]) for event in self.of["fault"])
        for event in self.of["fault begins"]:
            ended[key := (event["fault"], *event["motes"])] -= 1
            if ended[key] < 0:
                self.of["fault"].append(event | {"t1": inf, "h1": inf})

    def _follow_the_readings(self):
        for event in self.of["submit"]:
            reply, payload = event["reply"], event["payload"].ljust(128, "0")
            one = Reading(reply.get("reading"), event["mote"], payload, event["t0"], event["h0"])
            one.is_urgent = event.get("urgent", False)
            if one.id:
                one.t1, one.h1 = event["t1"], event["h1"]
                self.readings[one.id] = one
            elif "lost" in reply or "flash failed" in reply.get("refused", ""):
                self.unanswered[payload] = one
        for fate in self.of["fate"]:
            if one := self.readings.get(fate["reading"]):
                one.fates.append(fate)
                if fate["state"] == "sealed" and one.sealed_t == inf:
                    one.sealed_t, one.sealed_h = fate["t1"], fate["h1"]
                if fate.get("held") and one.held_t == inf:
                    one.held_t, one.held_h = fate["t1"], fate["h1"]

    def _renumbered(self, take_offs, last, merge):
        """The other team's flight came just before the last of this archive, or just after."""
        other = [event["t0"] for event in self.of["team flight"] if event["t0"] < merge["t0"]][-1]
        if not last.has_landed:
            return take_offs
        numbered = enumerate(sorted([other, last.t0]), last.facts["flight"])
        return take_offs | {str(number): take_off for number, take_off in numbered}

    def _follow_the_archive(self):
        before, first_sortie, take_offs = None, None, {}
        for flight in self.launched:
            flight.take_off_h = flight.h0
            flight.export = next((event for event in self.of["export"] if event["t0"] >= flight.t1), None)
            if not flight.export or flight.export["status"]:
                continue
            if before and any(before.t1 < event["t0"] <= flight.t0 for event in self.of["archive"]):
                before, take_offs = None, {}  # it was lost or restored
            for merge in self.of["merge"] if before else ():
                if merge["how"] == "team" and before.t1 < merge["t0"] <= flight.t0:
                    take_offs = self._renumbered(take_offs, before, merge)
            if "first" in flight.options:
                first_sortie = flight
            first = first_sortie if "--sortie" in flight.options and first_sortie else flight
            flight.take_off_t, flight.take_off_h = first.t0, first.h0
            if flight.has_landed:
                take_offs = take_offs | {str(flight.facts["flight"]): flight.take_off_t}
            flight.before = before  # the last flight into the same archive
            flight.take_offs = take_offs  # so far, by the archive's number for a flight
            flight.rows = {row["reading"]: row for row in flight.export["readings"]}
            flight.verdicts = {int(row["hour"]): row["verdict"] for row in flight.export["hours"]}
            flight.complete = {hour for hour, verdict in flight.verdicts.items() if verdict == "complete"}
            self.flights.append(before := flight)
