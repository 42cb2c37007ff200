"""Turns the observer's log into a run's folder, like that of any other runner.

Hosts' folders are not needed. They only add events that the observer never got to fetch.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import replace
from pathlib import Path
from typing import TypeVar

from frostline.drone.dump import MoteDump
from frostline.errors import UserError
from frostline.formats.answer import parse_answer_file
from frostline.formats.survey import HOUR_S
from frostline.mote.ports import ReadingEvent
from frostline.testbed.cluster import events
from frostline.testbed.cluster.config import Cluster, digest_of
from frostline.testbed.cluster.disk import outbox_name
from frostline.testbed.cluster.events import (
    AnswersStored,
    Landed,
    ObserverEvent,
    ObserverStarted,
    Reported,
    incarnations_in,
)
from frostline.testbed.cluster.flights import answers_folder
from frostline.testbed.cluster.load import HostRow, host_rows
from frostline.testbed.cluster.log import read_log
from frostline.testbed.cluster.observer import LOG_NAME
from frostline.testbed.cluster.outages import Outage, find_outages
from frostline.testbed.event_queue import EventQueue, Priority
from frostline.testbed.ledger import Ledger
from frostline.testbed.meter import KindRow, Meter
from frostline.testbed.process.lag import Lag
from frostline.testbed.run_folder import RunFolder
from frostline.testbed.scenario.resolved import Fault, Offer, ResolvedScenario

_HOLDS_DOWN = ("destroy", "crash", "freeze", "wipe", "rollback")
_Kind = TypeVar("_Kind", bound=events.HostEvent)


class Merge:
    def __init__(self, scenario: ResolvedScenario, secret: bytes, folders: Sequence[Path]) -> None:
        path = _find_log(folders)
        self._home = path.parent
        self._log: list[ObserverEvent] = read_log(path, ObserverEvent)
        self._cluster = cluster = _cluster_of(scenario, secret, self._log[0], path.parent)
        for folder in folders:
            for outbox in folder.rglob(outbox_name(cluster)):
                self._log += read_log(outbox, Reported)
        self._incarnations = incarnations = incarnations_in(self._log)
        if not incarnations:
            raise UserError(f"the observer in {path.parent} heard no host; had they its key and options?")
        self._end_s = max(event.at_s for incarnation in incarnations for event in incarnation.events)
        self.outages = find_outages(cluster.config, cluster.peers, incarnations, self._end_s)
        self.hosts = host_rows(cluster, incarnations)
        self.warnings = [
            f"host {incarnation.host} failed at hour {event.at_s / HOUR_S:.3f}: {event.why}"
            for incarnation in incarnations
            for event in incarnation.events
            if isinstance(event, events.Failed)
        ]
        if unknown := [row.host for row in self.hosts if not row.incarnations]:
            self.warnings.append(f"nothing was heard from {len(unknown):,} hosts, such as host {unknown[0]}")
        if refused := sum(row.datagrams_refused for row in self.hosts):
            self.warnings.append(
                f"{refused:,} datagrams were not authentic: had a host another key or option?"
            )

    def write(self, out: Path) -> None:
        cluster, config = self._cluster, self._cluster.config
        folder = RunFolder(out, cluster.scenario, cluster.survey)
        faults, drained = self._faults(), self._all(events.Drained)
        for fault in faults:
            folder.add_fault(fault)
        for event in drained:
            folder.add_drained(event.mote, event.at_s)
        self._write_radio(folder, [*faults, *(Fault(0, "destroy", one.at_s, (one.mote,)) for one in drained)])
        self._write_flights(folder)
        folder.add_table("hosts.csv", HostRow._fields, self.hosts)
        lag = Lag()
        for look in self._all(events.Look):
            lag.note(look.at_s, look.lag_s)
            lag.dropped += look.dropped
        self.warnings += filter(None, [lag.warning("a host")])
        more = {
            "hosts": config.hosts,
            "hour_seconds": config.hour_seconds,
            "lagged": lag.spells(),
            "dropped_datagrams": lag.dropped,
            "outages": [_told(outage) for outage in self.outages],
            "warnings": self.warnings,
        }
        folder.finish(self._ledger(), self._end_s, "hosts", round(lag.worst_s, 1), **more)

    def _all(self, kind: type[_Kind]) -> list[_Kind]:
        """In order of time."""
        found = [
            event
            for incarnation in self._incarnations
            for event in incarnation.events
            if isinstance(event, kind)
        ]
        return sorted(found, key=lambda event: event.at_s)

    def _faults(self) -> list[Fault]:
        """The scenario's, and then numbered on from them, what befell the motes because of their hosts."""
        scenario = self._cluster.scenario
        faults = [fault for fault in scenario.faults if fault.at_s <= self._end_s]
        gone_s = {mote: fault.at_s for fault in faults if fault.kind == "destroy" for mote in fault.motes}
        for number, (at_s, until_s, kind, hosts, to_s) in enumerate(self.outages, len(scenario.faults)):
            shares = (mote for host in hosts for mote in self._cluster.shares[host])
            motes = tuple(sorted(mote for mote in shares if gone_s.get(mote, math.inf) > at_s))
            faults.append(Fault(number, kind, at_s, motes, None if until_s == math.inf else until_s, to_s))
        return faults

    def _ledger(self) -> Ledger:
        """The scenario says what was offered, so an offer of which no journal tells had no reply."""
        ledger = Ledger()
        unanswered: dict[tuple[int, bytes], list[float]] = defaultdict(list)
        for hour in range(int(self._end_s // HOUR_S) + 1):
            for at_s, mote, payload in self._cluster.scenario.offers_in(hour):
                unanswered[mote, payload] += [at_s] * (at_s <= self._end_s)
        for event in self._all(events.Offered):
            ledger.offered(Offer(event.at_s, event.mote, event.payload), event.outcome, event.reading)
            if due_s := unanswered[event.mote, event.payload]:
                due_s.remove(min(due_s, key=lambda at_s: abs(at_s - event.at_s)))
        for (mote, payload), due_s in unanswered.items():
            for at_s in due_s:
                ledger.offered(Offer(at_s, mote, payload), "unknown")
        for notice in self._all(events.Noticed):
            ledger.noticed(notice.mote, ReadingEvent(notice.reading, notice.state), notice.at_s)
        return ledger

    def _write_radio(self, folder: RunFolder, faults: list[Fault]) -> None:
        """One meter for the whole run, so that the frame budget is watched across a host's incarnations."""
        queue, meter = EventQueue(), Meter(self._cluster.scenario.basin.batteries_j)
        holds: Counter[int] = Counter()
        flash_bytes: Counter[int] = Counter()
        looks = defaultdict(list)
        for look in self._all(events.Look):
            looks[look.hour].append(look)

        def hold(motes: Sequence[int], change: int) -> None:
            for mote in motes:
                holds[mote] += change
                meter.set_up(mote, not holds[mote], queue.now_s)

        def close_hour() -> None:
            for look in looks[meter.hour]:
                look.add_to(meter.tally)
                for row in look.radio:
                    flash_bytes[row.mote] = row.flash_bytes
            folder.add_radio(meter.close_hour(flash_bytes.__getitem__))

        for fault in faults:
            if fault.kind in _HOLDS_DOWN:
                queue.add(fault.at_s, Priority.FAULT, hold, fault.motes, 1)
                queue.add(
                    math.inf if fault.until_s is None else fault.until_s,
                    Priority.FAULT_END,
                    hold,
                    fault.motes,
                    -1,
                )
        for hour in range(1, int(self._end_s // HOUR_S) + 1):
            queue.add(hour * HOUR_S, Priority.HOUR, close_hour)
        queue.run_until(self._end_s)
        folder.add_kinds(self._kinds())

    def _kinds(self) -> Iterator[KindRow]:
        parts = defaultdict(list)
        for event in self._all(events.Kinds):
            for row in event.rows:
                parts[row.hour, row.kind].append(row[2:])
        for (hour, kind), amounts in sorted(parts.items()):
            frames, tx_mj, rx_mj = map(sum, zip(*amounts, strict=True))
            yield KindRow(hour, kind, frames, round(tx_mj, 5), round(rx_mj, 5))

    def _write_flights(self, folder: RunFolder) -> None:
        stored = {event.flight: event for event in self._log if isinstance(event, AnswersStored)}
        landed = {event.flight for event in self._log if isinstance(event, Landed)}
        written = 0
        for flight in self._cluster.scenario.flights:
            which = f"the flight of hour {flight.at_s / HOUR_S:g}"
            if flight.number in stored and flight.number not in landed:
                self.warnings.append(f"{which} never landed, and counts as cut short")
                flight = replace(flight, briefs=())
            if event := stored.get(flight.number):
                flown = replace(flight, number=written, at_s=event.at_s)
                folder.add_flight(flown, event.at_take_off, self._answers(event))
                written += 1
            elif flight.at_s <= self._end_s:
                self.warnings.append(f"{which} was never made")

    def _answers(self, stored: AnswersStored) -> Iterator[MoteDump]:
        for mote in stored.answered:
            raw = (answers_folder(self._home, stored.flight) / f"{mote}.bin").read_bytes()
            yield MoteDump.of(parse_answer_file(self._cluster.survey, raw), raw)


def _find_log(folders: Sequence[Path]) -> Path:
    where = ", ".join(map(str, folders[:3]))
    paths = {path.resolve() for folder in folders for path in folder.rglob(LOG_NAME) if path.stat().st_size}
    if not paths:
        raise UserError(f"no observer's log is in {where}; give the --out of `frostline observe`")
    if len(paths) > 1:
        raise UserError(f"there are {len(paths)} observers' logs in {where}; merge one run at a time")
    return paths.pop()


def _cluster_of(scenario: ResolvedScenario, secret: bytes, started: ObserverEvent, where: Path) -> Cluster:
    assert isinstance(started, ObserverStarted)
    if started.config.scenario != digest_of(scenario):
        raise UserError(f"the run in {where} had another scenario; give the one that it was given")
    cluster = Cluster(started.config, scenario, secret)
    if cluster.fingerprint != started.fingerprint:
        raise UserError(f"the run in {where} had another --key; give the one that it was given")
    return cluster


def _told(outage: Outage) -> dict[str, object]:
    until = None if outage.until_s == math.inf else round(outage.until_s / HOUR_S, 4)
    return {"at": round(outage.at_s / HOUR_S, 4), "until": until, "kind": outage.kind, "hosts": outage.hosts}
