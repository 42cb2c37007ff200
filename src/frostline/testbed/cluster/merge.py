"""Joins the hosts' journals into one run's folder, like that of any other runner.

Any keeper's folder has every journal, so the merge can be made where the answers lie. More folders only add
longer copies, and the answers of flights that another keeper made.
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
from frostline.testbed.cluster import journal
from frostline.testbed.cluster.disk import FLIGHTS
from frostline.testbed.cluster.journal import Life
from frostline.testbed.cluster.load import HostRow, host_rows
from frostline.testbed.cluster.outages import Outage, find_outages
from frostline.testbed.cluster.terms import Pact, digest_of
from frostline.testbed.event_queue import EventQueue, Priority
from frostline.testbed.ledger import Ledger
from frostline.testbed.meter import KindRow, Meter
from frostline.testbed.process.lag import Lag
from frostline.testbed.run_folder import RunFolder
from frostline.testbed.scenario.resolved import Fault, Offer, ResolvedScenario

_HOLDS_DOWN = ("destroy", "crash", "freeze", "wipe", "rollback")
_Kind = TypeVar("_Kind", bound=journal.Entry)


class Merge:
    def __init__(self, season: ResolvedScenario, secret: bytes, folders: Sequence[Path]) -> None:
        paths = [path for folder in folders for path in folder.rglob(journal.PATTERN)]
        self._lives = lives = journal.read_lives(paths)
        self._homes = {path.parent.parent for path in paths}
        self._pact = pact = _pact_of(season, secret, lives, folders)
        self._end_s = max(entry.at_s for life in lives for entry in life.entries)
        self.outages = find_outages(pact.terms, pact.peers, lives, self._end_s)
        self.hosts = host_rows(pact, lives)
        self.warnings = [
            f"host {life.booted.host} failed at hour {entry.at_s / HOUR_S:.3f}: {entry.why}"
            for life in lives
            for entry in life.entries
            if isinstance(entry, journal.Failed)
        ]
        if unknown := [row.host for row in self.hosts if not row.lives]:
            self.warnings.append(f"no journal tells of {len(unknown):,} hosts, such as host {unknown[0]}")
        if refused := sum(row.datagrams_refused for row in self.hosts):
            self.warnings.append(
                f"{refused:,} datagrams were not authentic: had a host another key or option?"
            )

    def write(self, out: Path) -> None:
        pact, terms = self._pact, self._pact.terms
        folder = RunFolder(out, pact.season, pact.survey)
        faults, drained = self._faults(), self._all(journal.Drained)
        for fault in faults:
            folder.add_fault(fault)
        for entry in drained:
            folder.add_drained(entry.mote, entry.at_s)
        self._write_radio(folder, [*faults, *(Fault(0, "destroy", one.at_s, (one.mote,)) for one in drained)])
        self._write_flights(folder)
        folder.add_table("hosts.csv", HostRow._fields, self.hosts)
        lag = Lag()
        for look in self._all(journal.Look):
            lag.note(look.at_s, look.lag_s)
            lag.dropped += look.dropped
        self.warnings += filter(None, [lag.warning("a host")])
        more = {
            "hosts": terms.hosts,
            "hour_seconds": terms.hour_seconds,
            "lagged": lag.spells(),
            "dropped_datagrams": lag.dropped,
            "outages": [_told(outage) for outage in self.outages],
            "warnings": self.warnings,
        }
        folder.finish(self._ledger(), self._end_s, "hosts", round(lag.worst_s, 1), **more)

    def _all(self, kind: type[_Kind]) -> list[_Kind]:
        """In order of time."""
        entries = [entry for life in self._lives for entry in life.entries if isinstance(entry, kind)]
        return sorted(entries, key=lambda entry: entry.at_s)

    def _faults(self) -> list[Fault]:
        """The scenario's, and then numbered on from them, what befell the motes because of their hosts."""
        season = self._pact.season
        faults = [fault for fault in season.faults if fault.at_s <= self._end_s]
        gone_s = {mote: fault.at_s for fault in faults if fault.kind == "destroy" for mote in fault.motes}
        for number, (at_s, until_s, kind, hosts, to_s) in enumerate(self.outages, len(season.faults)):
            shares = (mote for host in hosts for mote in self._pact.shares[host])
            motes = tuple(sorted(mote for mote in shares if gone_s.get(mote, math.inf) > at_s))
            faults.append(Fault(number, kind, at_s, motes, None if until_s == math.inf else until_s, to_s))
        return faults

    def _ledger(self) -> Ledger:
        """The scenario says what was offered, so an offer of which no journal tells had no reply."""
        ledger = Ledger()
        unanswered: dict[tuple[int, bytes], list[float]] = defaultdict(list)
        for hour in range(int(self._end_s // HOUR_S) + 1):
            for at_s, mote, payload in self._pact.season.offers_in(hour):
                unanswered[mote, payload] += [at_s] * (at_s <= self._end_s)
        for entry in self._all(journal.Offered):
            ledger.offered(Offer(entry.at_s, entry.mote, entry.payload), entry.outcome, entry.reading)
            if due_s := unanswered[entry.mote, entry.payload]:
                due_s.remove(min(due_s, key=lambda at_s: abs(at_s - entry.at_s)))
        for (mote, payload), due_s in unanswered.items():
            for at_s in due_s:
                ledger.offered(Offer(at_s, mote, payload), "unknown")
        for notice in self._all(journal.Noticed):
            ledger.noticed(notice.mote, ReadingEvent(notice.reading, notice.state), notice.at_s)
        return ledger

    def _write_radio(self, folder: RunFolder, faults: list[Fault]) -> None:
        """One meter for the whole run, so that the frame budget is watched across a host's lives."""
        queue, meter = EventQueue(), Meter(self._pact.season.basin.batteries_j)
        holds: Counter[int] = Counter()
        flash_bytes: Counter[int] = Counter()
        looks = defaultdict(list)
        for look in self._all(journal.Look):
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
        for entry in self._all(journal.Kinds):
            for row in entry.rows:
                parts[row.hour, row.kind].append(row[2:])
        for (hour, kind), amounts in sorted(parts.items()):
            frames, tx_mj, rx_mj = map(sum, zip(*amounts, strict=True))
            yield KindRow(hour, kind, frames, round(tx_mj, 5), round(rx_mj, 5))

    def _write_flights(self, folder: RunFolder) -> None:
        """Those whose answers are not here are left out, but for the roll calls that they made."""
        flown = {
            entry.flight: (life.booted.host, entry)
            for life in self._lives
            for entry in life.entries
            if isinstance(entry, journal.Flown)
        }
        written, roll_calls = 0, []
        for flight in self._pact.season.flights:
            which = f"the flight of hour {flight.at_s / HOUR_S:g}"
            if flight.number not in flown:
                self.warnings += [f"{which} was never made"] * (flight.at_s <= self._end_s)
                continue
            host, entry = flown[flight.number]
            if place := self._answers_of(host, entry):
                files = ((place / f"{mote}.bin").read_bytes() for mote, _ in entry.answers)
                pulled = (MoteDump.of(parse_answer_file(self._pact.survey, raw), raw) for raw in files)
                folder.add_flight(replace(flight, number=written, at_s=entry.began_s), entry.rosters, pulled)
                written += 1
            else:
                self.warnings.append(
                    f"{which} is left out: its answers are on host {host}, so merge there too"
                )
                roll_calls += [(entry.began_s / HOUR_S, row[0]) for row in entry.answers if flight.roll_call]
        if roll_calls:
            folder.add_table("roll_calls.csv", ("at", "mote"), roll_calls)

    def _answers_of(self, host: int, flown: journal.Flown) -> Path | None:
        for home in self._homes:
            place = home / FLIGHTS / str(flown.flight)
            sizes = {path.name: path.stat().st_size for path in place.glob("*.bin")}
            if home.name == f"host-{host}" and sizes == {f"{mote}.bin": size for mote, size in flown.answers}:
                return place
        return None


def _pact_of(season: ResolvedScenario, secret: bytes, lives: list[Life], folders: Sequence[Path]) -> Pact:
    where = ", ".join(map(str, folders[:3]))
    if not lives:
        raise UserError(f"no host's journal is in {where}; give the --out of `frostline host`")
    booted = lives[0].booted
    if any(life.booted.fingerprint != booted.fingerprint for life in lives):
        raise UserError(f"the hosts in {where} differ in scenario, key or options; merge one run at a time")
    if booted.terms.season != digest_of(season):
        raise UserError(f"the hosts in {where} ran another scenario; give the one that they were given")
    pact = Pact(booted.terms, season, secret)
    if pact.fingerprint != booted.fingerprint:
        raise UserError(f"the hosts in {where} had another --key; give the one that they were given")
    return pact


def _told(outage: Outage) -> dict[str, object]:
    until = None if outage.until_s == math.inf else round(outage.until_s / HOUR_S, 4)
    return {"at": round(outage.at_s / HOUR_S, 4), "until": until, "kind": outage.kind, "hosts": outage.hosts}
