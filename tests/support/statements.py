"""A survey on a desk that keeps the truth, and holds an archive's three statements to it.

They are: this hour is complete; outside the named stretches every reading is home; and to keep the deadline
loses nothing sealed. Verdicts come from the real code, with no first meeting at hour 0.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from itertools import count
from pathlib import Path

import pytest

from frostline.drone.archive import Archive, open_archive
from frostline.drone.archive.sources import accounts_of
from frostline.drone.next_flight import next_flight
from frostline.formats.survey import HOUR_S
from frostline.formats.survey_file import read_survey
from frostline.mote.ports import Refused
from tests.support.bench import SIX
from tests.support.desk import Desk

_RIGHT_TO_S = 61


class Killed(BaseException):
    """The drone's program has ended here."""


@contextmanager
def after_each_commit(act: Callable[[Archive], object]) -> Iterator[None]:
    saving = Archive.saving

    @contextmanager
    def watched(archive: Archive) -> Iterator[None]:
        with saving(archive):
            yield
        if not archive.tables.connection.in_transaction:
            act(archive)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Archive, "saving", watched)
        yield


@contextmanager
def killed_when(is_due: Callable[[Archive], bool]) -> Iterator[None]:
    def kill(archive: Archive) -> None:
        if is_due(archive):
            raise Killed

    with suppress(Killed), after_each_commit(kill):
        yield


def killed_at_commit(number: int):
    commits = count(1)
    return killed_when(lambda _: next(commits) == number)


def killed_after_reports(motes):
    return killed_when(lambda archive: {*motes} <= {*archive.reported_to(len(archive.flights()) - 1)})


class Field(Desk):
    """All its motes run."""

    def __init__(self, folder: Path, patch: pytest.MonkeyPatch, options=SIX) -> None:
        super().__init__(folder, patch, options, is_met_at_once=False)
        self.path = folder / "drone/archive.sqlite"
        self.settings = read_survey(self.survey)
        self.all = range(self.settings.motes)
        self.taken_s: dict[str, tuple[int, float]] = {}
        self.sealed_s: dict[str, float] = {}  # by then
        self.refused_s: list[tuple[int, float]] = []
        self.misleading: set[int] = set()  # they have stamped by a wrong clock, or had a second board
        self.provision()
        self.start(*self.all)

    def offer(self, mote: int) -> str:
        self.taken_s[reading := self.awake()[mote].offer()] = mote, self.now_s
        if abs(self.hosts[mote].mote.clock.wall_s - self.now_s) > _RIGHT_TO_S:
            self.misleading.add(mote)
        return reading

    def refuse(self, mote: int) -> None:
        with pytest.raises(Refused):
            self.awake()[mote].offer(b"too short")
        self.refused_s.append((mote, self.now_s))

    def log(self, hours: float, *motes: int) -> None:
        """They take a reading every half hour."""
        for _ in range(round(2 * hours)):
            for mote in motes:
                self.offer(mote)
            self.wait(HOUR_S / 2)
            self.note_seals()

    def note_seals(self) -> None:
        for reading, fate in (notice for host in self.hosts.values() for notice in host.notices):
            if fate == "sealed":
                self.sealed_s.setdefault(reading, self.now_s)

    def jump(self, hours: float, *motes: int) -> None:
        for mote in motes:
            self._leads_s[mote] += hours * HOUR_S
            self.awake()[mote].call("handle_timer")

    def restart(self, *motes: int, down_hours: float = 0, jump_hours: float = 0, wipes: bool = False) -> None:
        self.kill(*motes)
        self.wipe(*motes if wipes else ())
        self.log(down_hours)
        for mote in motes:
            self.start(mote, lead_hours=self._leads_s[mote] / HOUR_S + jump_hours)

    def accounts(self):
        with open_archive(self.path) as archive:
            return accounts_of(archive)

    def hold(self, path: Path | None = None) -> dict[int, float]:
        """Return the date of each hour that is complete."""
        with open_archive(path or self.path) as archive:
            home = {one.reading for one in archive.readings()}
            judged, accounts = archive.judged(), accounts_of(archive)
            due_at = next_flight(self.settings, archive.chain(), self.now_s, archive.damaged_hours()).due_at
        as_of_s = {hour: one.complete_as_of_s for hour, one in enumerate(judged) if one.verdict == "complete"}
        assert all(at_s <= self.now_s for at_s in as_of_s.values()), (
            "complete as of a time that is yet to come"
        )
        assert due_at * HOUR_S <= self.now_s + self.settings.window_s, "due over a window from now"
        lacking = self.taken_s.keys() - home
        for reading in lacking & self.sealed_s.keys():
            assert as_of_s.get(self.taken_s[reading][1] // HOUR_S, -1) < self.sealed_s[reading], reading
        for mote, at_s in *map(self.taken_s.get, sorted(lacking)), *self.refused_s:
            rows = [row for row in accounts[mote].rows() if row[0] != "unchecked" or mote in self.misleading]
            assert any(row[1] - _RIGHT_TO_S <= at_s <= row[2] + _RIGHT_TO_S for row in rows), (
                mote,
                at_s,
                rows,
            )
        for mote, account in accounts.items():
            holes, refused = (sum(one.readings for one in some) for some in (account.holes, account.refusals))
            assert holes <= sum(self.taken_s[one][0] == mote for one in lacking), (mote, self.now_s, account)
            assert refused <= sum(one == mote for one, _ in self.refused_s), (mote, self.now_s, account)
        self.home, self.fetched_s = home, due_at * HOUR_S - self.settings.window_s
        return as_of_s
