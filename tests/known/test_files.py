"""Open bugs of the files that people bring, and of the commands that read them."""

from types import SimpleNamespace

from frostline.sites.gaps import Causes
from tests.sites.camp import Camp
from tests.support.known import known_bug, promised


@known_bug("T36")
def test_rows_that_went_with_a_wipe_before_a_boreholes_first_may_be_lacking(tmp_path, monkeypatch) -> None:
    readings = SimpleNamespace(reading=[Camp(tmp_path, monkeypatch).take(0, b"")], at_s=[9_000])
    account = SimpleNamespace(rows=[("silent", 3_000, 8_000, None, None)].copy)
    cause = Causes(account, readings, 10_000, 0).before(0)
    with promised():
        assert cause == "silent"
