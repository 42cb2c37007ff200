"""The ledger of frames adds up to what the radio's meter counted."""

from pathlib import Path

import pytest

from benchmarks.frames import play
from benchmarks.rate import Case
from frostline.csv_files import rows_of


@pytest.mark.slow
def test_every_frame_is_counted_once_and_nearly_all_have_a_message(tmp_path: Path) -> None:
    ledger, _ = play(Case("12:300:64", 1, 2), tmp_path)
    metered = sum(int(row["tx_frames"]) for row in rows_of(tmp_path / "radio.csv") if int(row["hour"]) == 1)
    mean = ledger.mean_of(12)
    assert 12 * sum(mean.values()) == pytest.approx(metered, rel=0.02)
    assert sum(count for (message, _), count in mean.items() if message == "other") < metered / 120
    assert mean["Wave", "acknowledgement"] == pytest.approx(mean["Wave", "call"], rel=0.1)
    assert mean["Offer", "fragment"] > 0 < mean["Report", "fragment"]
