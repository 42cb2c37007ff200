"""Open bugs that make seals or refills late."""

from itertools import permutations
from pathlib import Path
from random import Random

import pytest

from frostline.csv_files import write_rows
from tests.support.known import known_bug, promised
from tests.support.refill import refill_of_a_full_window
from tests.support.small_mesh import breaches, play_mesh

pytestmark = pytest.mark.longest


@known_bug("S1")
def test_three_hundred_motes_seal_in_time_on_links_that_lose_half_of_all_frames(tmp_path: Path) -> None:
    radio = {"model": "cc2420", "neighbours": 8, "loss": 0.5}
    play_mesh(tmp_path, motes=300, k=150, seed=2, hours=4, radio=radio)
    found = breaches(tmp_path)
    with promised():
        assert not found


@known_bug("S4")
def test_a_lone_wiped_mote_refills_a_full_window_over_lossy_links_within_three_hours(tmp_path: Path) -> None:
    found = refill_of_a_full_window(tmp_path, loss=0.3)
    with promised():
        assert not found


@known_bug("S5")
def test_sleeping_motes_on_lossy_links_seal_in_time_after_a_long_partition(tmp_path: Path) -> None:
    radio = {"model": "cc2420", "neighbours": 3, "loss": 0.4}
    survey = {"motes": 24, "k": 56, "quorum": 10, "holders": 5, "window_hours": 24}
    partition = {"at": 0.5, "kind": "partition", "until": 26, "motes": list(range(12))}
    for seed in 2, 4, 1, 3:  # about half of them show it, and any change to the mote draws anew which
        play_mesh(tmp_path / str(seed), **survey, seed=seed, hours=46, radio=radio, fault=[partition])
        found = breaches(tmp_path / str(seed))
        assert found.keys() <= {"7"}
        with promised():
            assert not found


@known_bug("S8")
def test_a_survey_with_a_high_quorum_seals_with_half_of_its_motes_dead(tmp_path: Path) -> None:
    """The quorum is 83, so promise 7 allows 55 to be silent."""
    half = {"at": 0.1, "kind": "destroy", "motes": list(range(51))}
    play_mesh(tmp_path, motes=100, k=72, neighbours=40, hours=4.5, fault=[half])
    found = breaches(tmp_path)
    assert found.keys() <= {"7"}
    with promised():
        assert not found


@known_bug("S8")
def test_a_survey_seals_before_the_next_flight_though_half_of_its_motes_were_wiped(tmp_path: Path) -> None:
    half = {"at": 1, "kind": "wipe", "until": 1.1, "motes": list(range(30))}
    play_mesh(tmp_path, motes=60, k=16, neighbours=20, hours=6, fault=[half])
    found = breaches(tmp_path)
    assert found.keys() <= {"7"}
    with promised():
        assert not found


@known_bug("S72")
def test_an_urgent_surge_seals_in_minutes_where_one_mote_joins_two_halves_of_a_site(tmp_path: Path) -> None:
    """Mote 12 hears three motes of each half. From hour 1 on, 17 motes mark a reading each minute."""
    rng, ends = Random(1), (9, 10, 11, 13, 14, 15)
    pairs = [*permutations(range(12), 2), *permutations(range(13, 25), 2)]
    pairs += [pair for end in ends for pair in ((end, 12), (12, end))]
    write_rows(tmp_path / "links.csv", "src,dst,delivery", [(*pair, 0.9) for pair in pairs])
    write_rows(tmp_path / "motes.csv", "id,x,y", [(mote, 10 * mote, 0) for mote in range(25)])
    readings = [
        (minute / 60, mote, rng.randbytes(28).ljust(64, b"\0").hex(), int(is_urgent))
        for minute in range(1, 210)
        for mote in range(25)
        if (is_urgent := minute >= 60 and mote % 3 != 2) or minute % 10 == 1
    ]
    write_rows(tmp_path / "readings.csv", "at,mote,payload,urgent", readings)
    season = {
        "basin": {"layout": str(tmp_path / "motes.csv")},
        "radio": {"links": str(tmp_path / "links.csv"), "model": "board"},
        "traffic": {"readings": str(tmp_path / "readings.csv")},
    }
    survey = {"k": 150, "record_bytes": 28, "flash_bytes": 4 << 20, "quorum": 12, "holders": 8}
    play_mesh(tmp_path / "run", **survey, **season, hours=3.5, may_grow=True)
    found = breaches(tmp_path / "run")
    assert found.keys() <= {"7"}
    with promised():
        assert not found
