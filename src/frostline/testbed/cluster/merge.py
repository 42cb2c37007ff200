"""Turns the log of a run on many machines into a run's folder, like that of any other run.

Each *host* ran some of the motes, and the *observer* collected their events in one log. The hosts' own
folders are not needed. They only add events that the observer never fetched.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from itertools import count
from pathlib import Path
from typing import TypeVar

from msgspec.structs import replace

from frostline.csv_files import write_rows
from frostline.drone.dump import MoteDump, read_dump
from frostline.errors import UserError
from frostline.formats.survey import HOUR_S
from frostline.record.events import (
    Drained,
    Event,
    Finalised,
    Flown,
    HourClosed,
    OfferAnswered,
    OfferMade,
    UplinkUsed,
)
from frostline.record.log import read_events, read_past_holes
from frostline.record.mote_events import MOTE_EVENTS
from frostline.record.run_folder import RunFolder, refresh_views
from frostline.sim.event_queue import EventQueue, Priority
from frostline.sim.faults import Destroy, Fault
from frostline.sim.meter import Meter
from frostline.sim.scenario.resolved import ResolvedScenario
from frostline.sim.script import new_run_folder
from frostline.testbed.cluster import events, mote_reports
from frostline.testbed.cluster.config import Cluster, digest_of
from frostline.testbed.cluster.disk import outbox_name
from frostline.testbed.cluster.flights import answers_folder
from frostline.testbed.cluster.load import HostRow, host_row
from frostline.testbed.cluster.observer import LOG_NAME
from frostline.testbed.cluster.outages import Outage, find_outages
from frostline.testbed.cluster.uploads import play_office
from frostline.testbed.process.lag import Lag

_Kind = TypeVar("_Kind", bound=Event)


class Merge:
    """Builds a run's folder from the observer's log, which is in one of `folders`.

    `write` adds to `warnings`. A log that has lost its end looks like that of a run which `stopped_early`, so
    the user must say if it did.
    """

    def __init__(
        self, scenario: ResolvedScenario, secret: bytes, folders: Sequence[Path], stopped_early: bool = False
    ) -> None:
        self._stopped_early = stopped_early
        self._home = _observers_home(folders)
        self._log = read_past_holes(self._home / LOG_NAME, events.ObserverEvent)
        self._cluster = cluster = _cluster_of(scenario, secret, _start_in(self._log, self._home), self._home)
        self._has_its_end = events.has_its_end(self._log, cluster.config.end_s)
        self._outboxes = {path for folder in folders for path in folder.rglob(outbox_name(cluster))}
        for outbox in self._outboxes:
            self._log += read_events(outbox, events.OutboxEntry)[0]
        self._incarnations = events.incarnations_in(self._log)
        if not self._incarnations:
            raise UserError(f"the observer in {self._home} heard no host; had they its key and options?")
        self._end_s = self._all(Event)[-1].at_s
        self.outages = find_outages(cluster.config, cluster.peers, self._incarnations, self._end_s)
        self.hosts = [host_row(cluster, host, self._incarnations) for host in range(cluster.config.hosts)]
        self.warnings = [
            f"host {incarnation.host} failed at hour {event.at_s / HOUR_S:.3f}: {event.why}"
            for incarnation in self._incarnations
            for event in incarnation.of_kind(events.Failed)
        ]
        if unheard := [row.host for row in self.hosts if not row.incarnations]:
            self.warnings.append(f"nothing was heard from {len(unheard):,} hosts, such as host {unheard[0]}")
        if untold := sorted({one.hosts[0] for one in self.outages if one.is_untold}):
            self.warnings.append(
                f"{len(untold):,} hosts, such as host {untold[0]}, lived on after their last event that is"
                " left; their motes count as frozen then, and what they sealed is not checked"
            )
        if refused := sum(row.datagrams_refused for row in self.hosts):
            self.warnings.append(f"{refused:,} datagrams were not authentic: had a host other options?")

    def write(self, out: Path) -> None:
        cluster = self._cluster
        folder = new_run_folder(out, cluster.scenario, cluster.survey, "hosts")
        faults = self._faults()
        for event in *(fault.began(fault.at_s) for fault in faults), *self._all(Drained), *self._ledger():
            folder.add(event)
        faults += [Destroy(number=0, at_s=one.at_s, motes=(one.mote,)) for one in self._all(Drained)]
        self._close_hours(folder, faults)
        self._add_flights(folder)
        if cluster.scenario.gateways:
            for attempt in self._all(UplinkUsed):
                folder.add(attempt)
            play_office(cluster.survey, self._all(events.Uploaded), self._end_s, folder)
        told = [one.lines for one in self._all(events.MotesReported)]
        told += [mote_reports.read_lines(outbox.with_name(MOTE_EVENTS))[0] for outbox in self._outboxes]
        (out / MOTE_EVENTS).write_text(mote_reports.joined(told))
        write_rows(folder.path / "hosts.csv", ",".join(HostRow._fields), self.hosts)
        if lost := events.lost_events(self._log):
            refresh_views(out)
            raise UserError(
                f"the observer's log lacks at least {lost:,} events that it had stored, so {out} is left"
                " unfinished: `report` shows what is there, and `check` cannot judge it. Restore the"
                " observer's folder, or run the scenario again"
            )
        lines, _, torn_tail = (self._home / LOG_NAME).read_bytes().rpartition(b"\n")
        if (hole := lines.find(b"\0")) >= 0:
            refresh_views(out)
            raise UserError(
                f"the observer's log has zeros at byte {hole:,}, which may hide a flight or a host's last"
                f" events, so {out} is left unfinished. Restore the log. If a loss of the observer's power"
                " left them, they hide nothing: delete the lines with zeros in a copy, and merge that"
            )
        if self._end_s < cluster.config.end_s and not self._stopped_early:
            refresh_views(out)
            raise UserError(
                f"the observer's log ends at hour {self._end_s / HOUR_S:.2f} of"
                f" {cluster.config.end_s / HOUR_S:g}, so {out} is left unfinished. If the log is cut short or"
                " an old copy, restore it. If the run ended then, merge it anew with --stopped-early"
            )
        if (torn_tail or not self._has_its_end) and not self._stopped_early:
            refresh_views(out)
            raise UserError(
                f"the observer's log has no mark of its end, and may lack the last events, so {out} is left"
                " unfinished. If it is cut short, or was copied before the observer exited, restore it. If"
                " the observer was stopped, merge it anew with --stopped-early, and any hosts' folders"
            )
        lag = Lag()
        lag.dropped = sum(row.datagrams_dropped for row in self.hosts)
        for poll in self._all(events.Polled):
            lag.note(poll.at_s, poll.lag_s)
        self.warnings += filter(None, [lag.warning("a host")])
        folder.finish(
            self._end_s,
            round(lag.worst_s, 1),
            hosts=cluster.config.hosts,
            hour_seconds=cluster.config.hour_seconds,
            lagged=lag.spells(),
            dropped_datagrams=lag.dropped,
            outages=[_in_hours(outage) for outage in self.outages],
            warnings=self.warnings,
        )

    def _all(self, kind: type[_Kind]) -> list[_Kind]:
        """Every event of this `kind` from all hosts, in order of time."""
        found = (event for incarnation in self._incarnations for event in incarnation.of_kind(kind))
        return sorted(found, key=lambda event: event.at_s)

    def _faults(self) -> list[Fault]:
        """The run's faults: the scenario's, and then the motes' outages that were caused by their hosts."""
        planned = self._cluster.scenario.faults
        faults = [fault for fault in planned if fault.at_s <= self._end_s]
        gone_s = {mote: fault.at_s for fault in faults if fault.is_fatal for mote in fault.motes}
        for number, outage in enumerate(self.outages, len(planned)):
            motes = (mote for host in outage.hosts for mote in self._cluster.shares[host])
            living = sorted(mote for mote in motes if gone_s.get(mote, math.inf) > outage.at_s)
            faults.append(outage.as_fault(number, tuple(living)))
        return faults

    def _ledger(self) -> Iterator[Event]:
        """Yield the events of all readings that sensors offered on any host, and of their fates, numbered
        afresh.

        An offer in the scenario that no host reported counts as unanswered.
        """
        numbers = count()
        unreported = defaultdict(list)
        for hour in range(int(self._end_s // HOUR_S) + 1):
            for at_s, mote, payload in self._cluster.scenario.offers_in(hour):
                unreported[mote, payload].append(at_s)
        for incarnation in self._incarnations:
            renumbered = {}
            for made in incarnation.of_kind(OfferMade):
                if due_s := unreported[made.mote, made.payload]:
                    due_s.remove(min(due_s, key=lambda at_s: abs(at_s - made.at_s)))
                renumbered[made.number] = next(numbers)
                yield replace(made, number=renumbered[made.number])
            for answer in incarnation.of_kind(OfferAnswered):
                if answer.number in renumbered:  # or else its offer is among the lost events
                    yield replace(answer, number=renumbered[answer.number])
        for (mote, payload), due_s in unreported.items():
            yield from (
                OfferMade(at_s, next(numbers), mote, payload) for at_s in due_s if at_s <= self._end_s
            )
        yield from self._all(Finalised)

    def _close_hours(self, folder: RunFolder, faults: list[Fault]) -> None:
        """Replay the hosts' counts of frames into one meter, and write each hour's rows.

        With one meter for the whole run, the frame budget is checked across a host's restarts.
        """
        queue = EventQueue()
        meter = Meter(self._cluster.scenario.basin.batteries_j)
        holds: Counter[int] = Counter()
        flash_bytes: defaultdict[int, int] = defaultdict(int)

        def hold(motes: Sequence[int], change: int) -> None:
            for mote in motes:
                holds[mote] += change
                meter.set_up(mote, not holds[mote], queue.now_s)

        def add_to_meter(metered: events.Metered) -> None:
            metered.add_to(meter.tally)
            flash_bytes.update(metered.flash_bytes)

        def close_hour() -> None:
            hour = meter.hour
            kinds = meter.kinds()
            folder.add(HourClosed(queue.now_s, hour, meter.close_hour(flash_bytes.__getitem__), kinds))

        for fault in faults:
            if fault.takes_down:
                queue.add(fault.at_s, Priority.FAULT, hold, fault.motes, 1)
                queue.add(fault.until_s or math.inf, Priority.FAULT_END, hold, fault.motes, -1)
        for metered in self._all(events.Metered):
            queue.add(metered.hour * HOUR_S, Priority.MOTE, add_to_meter, metered)
        for hour in range(1, int(self._end_s // HOUR_S) + 1):
            queue.add(hour * HOUR_S, Priority.HOUR, close_hour)
        queue.run_until(self._end_s)

    def _add_flights(self, folder: RunFolder) -> None:
        stored = {event.flight: event for event in self._log if isinstance(event, events.AnswersStored)}
        landed = {event.flight for event in self._log if isinstance(event, events.Landed)}
        for plan in self._cluster.scenario.flights:
            which = f"the flight of hour {plan.at_s / HOUR_S:g}"
            if event := stored.get(plan.number):
                flown = Flown(event.at_s, len(folder.state.flights), plan.roll_call, plan.retire, plan.briefs)
                if plan.number not in landed:
                    self.warnings.append(f"{which} never landed, and counts as cut short")
                    flown.briefs = ()
                folder.add_flight(flown, event.at_take_off, self._answers(event), event.rosters.clocks)
            elif plan.at_s <= self._end_s:
                self.warnings.append(f"{which} was never made")

    def _answers(self, stored: events.AnswersStored) -> Iterator[MoteDump]:
        for mote in stored.answered:
            raw = (answers_folder(self._home, stored.flight) / f"{mote}.bin").read_bytes()
            yield read_dump(self._cluster.survey, raw)[0]


def protocol_in(folders: Sequence[Path]) -> str:
    """The name of the protocol that the observed run used."""
    home = _observers_home(folders)
    return _start_in(read_past_holes(home / LOG_NAME, events.ObserverEvent), home).config.protocol


def _start_in(log: Sequence[events.ObserverEvent], home: Path) -> events.ObserverStarted:
    if not log:
        raise UserError(f"the observer in {home} stored nothing; start it again")
    if not (starts := [event for event in log if isinstance(event, events.ObserverStarted)]):
        raise UserError(f"the observer's log in {home} has lost its beginning; restore it")
    return starts[0]


def _observers_home(folders: Sequence[Path]) -> Path:
    where = ", ".join(map(str, folders[:3]))
    paths = {path.resolve() for folder in folders for path in folder.rglob(LOG_NAME)}
    if len(paths) != 1:
        raise UserError(f"{len(paths)} observers' logs are in {where}; give the --out of `frostline observe`")
    return paths.pop().parent


def _cluster_of(
    scenario: ResolvedScenario, secret: bytes, started: events.ObserverStarted, where: Path
) -> Cluster:
    if started.config.scenario not in (digest_of(scenario), digest_of(scenario, as_in_0_2_0=True)):
        raise UserError(f"the run in {where} had another scenario; give the one that it was given")
    cluster = Cluster(started.config, scenario, secret)
    if cluster.fingerprint != started.fingerprint:
        raise UserError(f"the run in {where} had another --key; give the one that it was given")
    return cluster


def _in_hours(outage: Outage) -> dict[str, object]:
    until = None if outage.until_s == math.inf else round(outage.until_s / HOUR_S, 4)
    return {"at": round(outage.at_s / HOUR_S, 4), "until": until, "kind": outage.kind, "hosts": outage.hosts}
