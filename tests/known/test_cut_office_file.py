"""An office's file that has lost the names of its lost readings."""

from contextlib import closing

import pytest

from frostline.drone.archive.office_file import office_file_of
from frostline.drone.archive.with_office import open_with_office
from frostline.formats.reading import raw_of
from frostline.office.core import Memory, Outcome
from frostline.office.store import Store
from tests.support.drone.archives import SURVEY, add_flight, reading, season
from tests.support.known import known_bug, promised


@pytest.mark.slow
@known_bug("O38")
def test_a_file_that_was_cut_short_is_made_good_by_a_flight_that_brings_all(tmp_path) -> None:
    season(archive := tmp_path / "archive.sqlite", 1)
    found = [reading(1, 13, salt=2_048 + 2 * n) for n in range(300)]
    with closing(Store(archive, SURVEY)) as store:
        store.save(
            Outcome([raw_of(one.reading, one.payload) for one in found], [], []), Memory(at_s=20 * 3_600)
        )
    file = office_file_of(archive)
    file.write_bytes(file.read_bytes()[: file.stat().st_size // 2])
    add_flight(archive, 24, found)
    with open_with_office(archive) as opened:
        assert {one.reading for one in found} <= {one.reading for one in opened.readings()}
        with promised():
            assert not opened.damage()
