"""A mesh that is offered more than its flash or its neck can carry goes on sealing."""

from collections import Counter
from itertools import permutations

import pytest

from frostline.csv_files import write_rows
from frostline.formats.limits import FRAMES_PER_HOUR, HOUR_S
from frostline.mote.ports import Refused
from frostline.mote.store.store import Store
from tests.support.mote.schedules import traffic
from tests.support.mote_host import MoteHost
from tests.support.small_mesh import play_mesh


@pytest.mark.parametrize(
    ("hourly", "will_retry", "goes_on"), [(600, True, False), (20, False, False), (600, False, True)]
)
def test_a_crowded_source_refuses_only_while_the_overload_lasts(monkeypatch, hourly, will_retry, goes_on):
    """An upload that retries its row, or a usual sensor, must not be kept out for a window."""
    host = MoteHost()
    source = host.mote.source
    for _ in range(300):
        host.offer(b"\1" * 64)
    monkeypatch.setattr(Store, "spare_bytes", lambda *_: 0)
    for _ in range(8):
        source.note_load(True, True)
    with pytest.raises(Refused):
        source.accept(b"\2" * 64, 0.0, will_retry)
    for _ in range(hourly // 2):
        host.wait(HOUR_S / hourly)
        source.note_refusal(b"\2" * 64, "no room", 0.0, will_retry)
    source.note_load(False, False)
    assert source.crowds_pages() == goes_on


@pytest.mark.long
@pytest.mark.parametrize(("hourly", "hours"), [(1_200, 20), (3_000, 14)])
def test_pending_readings_leave_room_for_pages(tmp_path, hourly, hours):
    offers = traffic(tmp_path, [(number / hourly, number % 9) for number in range(hourly * hours - 1)])
    survey = {"motes": 9, "k": 100, "quorum": 6, "holders": 4, "window_hours": 12}
    run = play_mesh(tmp_path / "run", neighbours=5, loss=0, hours=hours, traffic=offers, **survey)
    sealed = Counter(one.sealed_at_s // HOUR_S for one in run.ledger if one.sealed_at_s)
    assert min(sealed[hour] for hour in range(hours)) >= survey["k"]


@pytest.mark.long
@pytest.mark.parametrize("seed", [1, 2, 3, 4, 7])
def test_a_loaded_neck_seals_a_third_of_its_capacity(tmp_path, seed):
    """Mote 26 joins two files of motes, over links that deliver 60%."""
    pairs = list(permutations(range(53), 2))
    links = [(a, b, 0.6) for a, b in pairs if 26 in (a, b) and abs(a - b) <= 2]
    links += [(a, b, 1) for a, b in pairs if (a - 26) * (b - 26) > 0 and abs(a - b) <= 4]
    write_rows(tmp_path / "motes.csv", "id,x,y", [(mote, 50 * mote, 0) for mote in range(53)])
    write_rows(tmp_path / "links.csv", "src,dst,delivery", sorted(links))
    files = {
        "basin": {"layout": str(tmp_path / "motes.csv")},
        "radio": {"links": str(tmp_path / "links.csv")},
        "traffic": traffic(tmp_path, [(number / 510, number * 7 % 53) for number in range(3_059)]),
    }
    survey = {"k": 520, "quorum": 26, "holders": 12, "window_hours": 12, "flash_bytes": 2 << 20}
    run = play_mesh(tmp_path / "run", seed=seed, hours=6, **survey, **files)
    sealed = sum((one.sealed_at_s or 0) > 1.5 * HOUR_S for one in run.ledger)
    assert sealed / 4.5 >= 0.6 * FRAMES_PER_HOUR / 3
