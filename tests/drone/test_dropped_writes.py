"""A card that drops writes leaves old pages, whose rows have sound checksums."""

import pytest

from frostline.drone.archive.tables import PAGE_BYTES
from tests.support.drone.teams import Teams, blank, page_of

TWINS = "rosters", "rosters_copy"


@pytest.mark.slow
@pytest.mark.parametrize("stale", [[], TWINS[:1], TWINS[1:], TWINS])
@pytest.mark.parametrize(
    "other", ["", "blank totals", "stale totals", "blank head", "stale head", "stale head totals"]
)
def test_no_old_record_of_rosters_passes_for_the_last(tmp_path, monkeypatch, stale, other):
    teams = Teams(tmp_path, monkeypatch, motes=6)
    path = teams.path("a")
    before = path.read_bytes()
    teams.fly("a", "--retire", 5, "--roll-call", over=range(4))
    pages = {table: page_of(path, table) for table in (*TWINS, "totals", "head", "links")}
    how, *tables = other.split(" ")
    with path.open("r+b") as file:
        for one in [*stale, *tables * (how == "stale")]:
            at = file.seek(pages[one] * PAGE_BYTES)
            file.write(before[at : at + PAGE_BYTES])
    for one in ["links", *tables * (how == "blank")]:
        blank(path, pages[one])
    rosters = teams.told("a")["rosters"]
    assert rosters is None or rosters.members.retired == {5}
    assert rosters or len(stale) == 2 or (stale and other)
