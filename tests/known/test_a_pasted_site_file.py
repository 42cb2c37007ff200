"""A site file does not say what it was edited from, so one that replaces the survey's counts as an edit."""

import pytest

from tests.support.known import known_bug, promised
from tests.support.sites.camp import ONE, Camp, table


@pytest.mark.slow
@known_bug("T119")
def test_a_boards_file_does_not_drop_a_correction_that_it_never_had(tmp_path, monkeypatch):
    camp = Camp(tmp_path, monkeypatch)
    camp.site.write_text(ONE)
    camp.submit(0, table("0", {0: -1.5}))
    camp.site.write_text(ONE + '[[borehole.correction]]\nname = "ice bath"\noffset = 0.25\n')
    camp.fly()
    assert camp.series()[0][0] == -1.25
    camp.site.write_text(ONE + ONE.replace("Ridge", "New").replace("mote = 0", "mote = 1"))
    said = camp.export()
    with promised():
        assert camp.series()[0][0] == -1.25 or "CONFLICT" in said
