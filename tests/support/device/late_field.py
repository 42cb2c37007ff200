"""A survey on a desk whose flights can be made to miss any readings, as if their sources had erased them."""

from contextlib import closing
from math import inf
from pathlib import Path

import pytest

from frostline.drone.archive import ARCHIVE, Archive, open_archive
from frostline.drone.archive.sources import accounts_of
from frostline.drone.archive.with_office import open_with_office
from frostline.drone.clock_check import allowed_s
from frostline.drone.merging.merge import merge_archives
from frostline.formats.numbers import number_in
from frostline.formats.reading import raw_of, salt_of
from frostline.formats.survey import PAYLOAD_BYTES
from frostline.office.core import Memory, Outcome
from frostline.office.store import Store
from tests.support.statements import Field

MINUTE_S = 61


class LateField(Field):
    """No flight gets a reading that is `withheld`. Once it is no longer, the next flight brings it."""

    def __init__(self, folder: Path, patch: pytest.MonkeyPatch) -> None:
        super().__init__(folder, patch)
        self.withheld: set[str] = set()
        add, end, missed = Archive.add_readings, Archive.end_flight, {}

        def add_readings(archive, readings):
            readings = list(readings)
            missed.update({one.reading: one for one in readings if one.reading in self.withheld})
            add(archive, [one for one in readings if one.reading not in self.withheld])

        def end_flight(archive, *arguments):
            add(archive, [missed.pop(one) for one in sorted(missed.keys() - self.withheld)])
            end(archive, *arguments)

        patch.setattr(Archive, "add_readings", add_readings)
        patch.setattr(Archive, "end_flight", end_flight)

    def fly_as(self, team: str, *options, **keys):
        """From a laptop that knows of no other team's archive."""
        self.survey.with_name("archives.txt").unlink(missing_ok=True)
        flown = self.fly("--start-over", *options, out=team, **keys)
        self.wait(200)
        return flown

    def merge(self, team: str) -> None:
        merge_archives(self.path, [self.folder / team / ARCHIVE], self.settings)

    def send_to_the_office(self, readings: list[str]) -> None:
        raws = [raw_of(one, bytes(range(PAYLOAD_BYTES))) for one in readings]
        with closing(Store(self.path, self.settings)) as store:
            store.save(Outcome(raws, [], []), Memory(at_s=self.now_s), 0)

    def at_home(self):
        with open_with_office(self.path) as archive:
            return {one.reading: one for one in archive.readings()}

    def misdated(self):
        """The readings that have neither their true times nor bounds that hold them, with those times."""
        wrong = []
        for one in self.at_home().values():
            true_s = self.taken_s[one.reading][1]
            within_s = allowed_s(self.settings.window_s)
            earliest_s, latest_s = one.between_s or (one.at_s - within_s, one.at_s + within_s)
            wrong += [] if earliest_s <= true_s <= latest_s else [(true_s, one._replace(payload=b""))]
        return wrong

    def losses(self) -> dict[str, str]:
        """The kind of row that names each absent reading: by its number if it is `missing`, or by its time.

        It is empty for a reading that no row names. No row may name the number of a reading that is at home.
        """
        with open_archive(self.path) as archive:
            home, accounts = {one.reading for one in archive.readings()}, accounts_of(archive)
        rows, kinds = {mote: list(one.rows()) for mote, one in accounts.items()}, {}
        for reading in sorted(self.taken_s.keys() - home):
            (mote, at_s), number = self.taken_s[reading], number_in(salt_of(reading))
            kinds[reading] = ""
            for kind, from_s, until_s, count, first in rows[mote]:
                is_its = first <= number < first + count if kind == "missing" else kind != "refused"
                if is_its and from_s - MINUTE_S <= at_s <= (until_s or inf) + MINUTE_S:
                    kinds[reading] = kinds[reading] or kind
        named = sum(row[3] for its in rows.values() for row in its if row[0] == "missing")
        assert named == [*kinds.values()].count("missing"), "a hole has a wrong number or time"
        return kinds
