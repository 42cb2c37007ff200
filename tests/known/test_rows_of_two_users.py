"""Users learn of each other's rows only beside the site file, so two with a copy each do not."""

import pytest

from tests.support.known import known_bug, promised
from tests.support.sites.camp import ONE, Camp, table


@pytest.mark.slow
@known_bug("T80")
def test_a_grown_file_is_the_last_or_is_told_that_another_user_has_replaced_its_rows(tmp_path, monkeypatch):
    camp = Camp(tmp_path, monkeypatch)
    camp.site.write_text(ONE + '[[borehole.correction]]\nname = "wrong file"\nkeep = "last"\n')
    camp.submit(0, table("0", {0: -1.5}))
    with monkeypatch.context() as patch:
        patch.setenv("XDG_STATE_HOME", str(tmp_path / "other"))
        (copy := tmp_path / "copy/site.toml").parent.mkdir()
        copy.write_text(camp.site.read_text())
        camp.submit(0, table("0", {0: -7.5}), "--site", copy, site=False)
    said = camp.submit(0, table("0", {0: -1.5, 1: -1.5})).stderr
    camp.fly()
    with promised():
        assert camp.series()[0][0] != -7.5 or "--again" in said
