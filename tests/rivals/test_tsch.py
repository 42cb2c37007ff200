"""The TSCH peer seals on drifting clocks, hops, sleeps, answers the drone and gets back in step."""

from pathlib import Path

from frostline.csv_files import rows_of
from frostline.rivals.tsch.frames import LinkAck, open_ack
from tests.support.rivals.tsch import unsealed_before
from tests.support.small_mesh import MOTES, breaches, play_mesh

RADIO = {"neighbours": 8, "loss": 0.1, "link_layer": "tsch"}


def test_it_seals_asleep_and_every_mote_answers_the_drone(tmp_path: Path) -> None:
    play_mesh(tmp_path, radio=RADIO, hours=3, flight=[{"at": 2.9}])
    assert not unsealed_before(tmp_path, 1.5)
    assert not breaches(tmp_path)
    assert len(list((tmp_path / "flights/0").glob("*.bin"))) == MOTES
    assert max(float(row["rx_s"]) for row in rows_of(tmp_path / "radio.csv")) < 36  # a duty cycle of 1%
    assert "scanning" not in {row["kind"] for row in rows_of(tmp_path / "kinds.csv")}  # none fell out of step


def test_motes_whose_clocks_jump_get_back_in_step(tmp_path: Path) -> None:
    jump = {"kind": "skew", "at": 0.5, "motes": list(range(0, MOTES, 4)), "hours": 0.1167}
    play_mesh(tmp_path, radio=RADIO, hours=3, fault=[jump])
    assert "scanning" in {row["kind"] for row in rows_of(tmp_path / "kinds.csv")}
    assert not unsealed_before(tmp_path, 1.5)


def test_an_acknowledgement_is_good_only_in_its_own_slot() -> None:
    key = bytes(32)
    ack = LinkAck(is_active=True, is_pending=False, number=200, prr_percent=90, late_ticks=-7)
    frame = ack.pack(key, 3, 1_000)
    assert open_ack(key, 3, 1_000, frame) == ack
    assert open_ack(key, 3, 1_001, frame) is None
    assert open_ack(key, 4, 1_000, frame) is None
