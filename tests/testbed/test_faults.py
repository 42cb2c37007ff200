"""Each fault kind does what docs/simulate.md says, seen from inside toy motes and in the run's files."""

from itertools import islice
from pathlib import Path
from statistics import fmean

import pytest

from frostline.audit.record import read_record
from frostline.formats.survey import FLASH_BYTES, HOUR_S
from frostline.sim.faults import BROWN_OUT_S
from tests.support.stub_motes import RECORD_BYTES, Beacon, play_toys, rows, simulator, traffic

ONES, TWOS, BLANK = b"\1" * RECORD_BYTES, b"\2" * RECORD_BYTES, b"\xff" * RECORD_BYTES


def fault(kind: str, at: float = 1.0, **more: object) -> dict[str, object]:
    return {"kind": kind, "at": at, "motes": [0]} | more


def heard_from(core: Beacon, sender: int, hour: int) -> list[bytes]:
    return [frame for source, frame, at_s in core.heard if source == sender and at_s // HOUR_S == hour]


def hours_up(folder: Path, mote: int) -> list[int]:
    return [int(row["hour"]) for row in rows(folder, "radio.csv") if row["mote"] == str(mote)]


def test_a_destroyed_mote_stays_down_when_another_fault_ends(tmp_path: Path) -> None:
    run = play_toys(tmp_path, fault=[fault("crash", until=1.5), fault("destroy", 1.2)])
    assert [len(heard_from(run.mesh.cores[1], 0, hour)) for hour in range(3)] == [60, 0, 0]
    assert hours_up(tmp_path, 0) == [0]
    assert [row["at"][0] for row in rows(tmp_path, "ledger.csv") if row["mote"] == "0"] == ["0", "1"]


@pytest.mark.parametrize(
    ("kind", "more", "flash", "booted_at_s"),
    [
        ("freeze", {}, ONES + TWOS, 0),
        ("crash", {}, ONES + TWOS, 2 * HOUR_S),
        ("wipe", {}, BLANK + BLANK, 2 * HOUR_S),
        ("rollback", {"to": 0.5}, ONES + BLANK, 2 * HOUR_S),
    ],
)
def test_what_a_mote_keeps_through_an_outage(
    tmp_path: Path, kind: str, more: dict[str, float], flash: bytes, booted_at_s: float
) -> None:
    offers = traffic(tmp_path, (0.2, 0, ONES), (0.7, 0, TWOS), (1.0, 0, ONES), (1.9, 0, ONES))
    run = play_toys(tmp_path, traffic=offers, fault=[fault(kind, until=2.0, **more)])
    core = run.mesh.cores[0]
    assert core.booted_at_s == booted_at_s
    assert run.mesh.flashes[0].read(0, 2 * RECORD_BYTES) == flash
    assert [len(heard_from(core, 1, hour)) for hour in (1, 2)] == [0, 60]
    assert [len(heard_from(run.mesh.cores[1], 0, hour)) for hour in range(3)] == [60, 0, 60]
    assert [row["outcome"] for row in rows(tmp_path, "ledger.csv")] == ["accepted"] * 2 + ["refused"] * 2
    assert hours_up(tmp_path, 0) == [0, 2]


def test_a_mote_is_up_only_when_no_fault_holds_it(tmp_path: Path) -> None:
    run = play_toys(tmp_path, fault=[fault("freeze", until=2.5), fault("crash", 1.5, until=2.0)])
    assert run.mesh.cores[0].booted_at_s == 2.5 * HOUR_S


def test_each_boot_has_fresh_randomness(tmp_path: Path) -> None:
    run = play_toys(tmp_path, fault=[fault("crash", until=1.0)])
    frames = [frame for hour in range(3) for frame in heard_from(run.mesh.cores[1], 0, hour)]
    assert len(set(frames)) == len(frames) == 180


class Scribbler(Beacon):
    def receive_frame(self, sender: int, frame: bytes, clock_s: float) -> None:
        self.append(bytes(RECORD_BYTES))


def test_a_crash_tears_writes_and_no_flight_meets_a_stuck_mote(tmp_path: Path) -> None:
    crash_s, flight_s = 640.0, 630.5  # the motes write at 630.005, and would again at 690.005
    assert crash_s - BROWN_OUT_S < 630
    crash = {"kind": "crash", "at": crash_s / HOUR_S, "until": 1}
    torn = {}
    for name, flights in {"alone": [], "flown": [{"at": flight_s / HOUR_S}]}.items():
        run = simulator(tmp_path / name, Scribbler, motes=60, fault=[crash], flight=flights)
        run.run_until((crash_s - BROWN_OUT_S) / HOUR_S)
        assert len(run.mesh.cores) == 60
        run.run_until(flight_s / HOUR_S)
        stuck = 60 - len(run.mesh.cores)
        run.run_until(0.5)
        records = [
            flash.read(start, RECORD_BYTES)
            for flash in run.mesh.flashes
            for start in range(0, flash.used_bytes(), RECORD_BYTES)
        ]
        torn[name] = stuck, sum(0 < record.count(0) < RECORD_BYTES for record in records)
        run.run_until(1)
        assert len(run.mesh.cores) == 60
    assert min(torn["alone"]) > 0
    assert torn["flown"] == (0, 0)


def test_corrupt_flips_that_many_bits_of_the_written_part(tmp_path: Path) -> None:
    run = play_toys(tmp_path, traffic=traffic(tmp_path, (0.2, 0, ONES)), fault=[fault("corrupt", bits=9)])
    image = run.mesh.flashes[0].read(0, FLASH_BYTES)
    assert (int.from_bytes(image[:RECORD_BYTES]) ^ int.from_bytes(ONES)).bit_count() == 9
    assert set(image[RECORD_BYTES:]) == {0xFF}
    assert run.mesh.cores[0].booted_at_s == 0


def test_corrupt_with_to_puts_blocks_back_and_is_on_record(tmp_path: Path) -> None:
    offers = traffic(tmp_path, (0.2, 0, ONES), (0.7, 0, TWOS))
    run = play_toys(tmp_path, traffic=offers, fault=[fault("corrupt", blocks=1, to=0.5)])
    assert run.mesh.flashes[0].read(0, 2 * RECORD_BYTES) == ONES + BLANK
    assert read_record(tmp_path / "run").faults[0].reverts


@pytest.mark.parametrize("kind", ["unreadable", "unwritable"])
def test_a_flash_fails_one_way_and_only_while_the_fault_lasts(tmp_path: Path, kind: str) -> None:
    run = simulator(tmp_path, Beacon, fault=[fault(kind, until=2.0, chance=1)])
    flash = run.mesh.flashes[0]
    calls = {"unreadable": lambda: flash.read(0, 1), "unwritable": flash.sync}
    run.run_until(1.0)
    with pytest.raises(OSError, match="the flash failed"):
        calls[kind]()
    calls["unwritable" if kind == "unreadable" else "unreadable"]()
    run.mesh.stop([0])  # a toy mote would not outlive a failure
    run.run_until(2.0)
    calls[kind]()


def test_corrupt_with_blocks_erases_under_a_running_mote_and_is_on_record(tmp_path: Path) -> None:
    run = play_toys(tmp_path, traffic=traffic(tmp_path, (0.2, 0, ONES)), fault=[fault("corrupt", blocks=2)])
    assert run.mesh.flashes[0].read(0, RECORD_BYTES) == BLANK
    assert run.mesh.cores[0].booted_at_s == 0
    assert [(row["bits"], row["blocks"], row["place"]) for row in rows(tmp_path, "faults.csv")] == [
        ("", "2", "")
    ]
    assert read_record(tmp_path / "run").faults[0].blocks == 2


def test_no_frame_crosses_a_partition(tmp_path: Path) -> None:
    run = play_toys(tmp_path, fault=[fault("partition", motes=[0, 1], until=2)])
    for receiver, core in run.mesh.cores.items():
        for sender in {0, 1, 2, 3} - {receiver}:
            during = 60 if sender // 2 == receiver // 2 else 0
            assert [len(heard_from(core, sender, hour)) for hour in range(3)] == [60, during, 60]


def test_loss_hits_both_ways_and_overlapping_losses_multiply(tmp_path: Path) -> None:
    run = play_toys(tmp_path, hours=21, fault=[fault("loss", until=20, loss=0.5)] * 2)
    for receiver, sender, share in [(0, 1, 0.25), (1, 0, 0.25), (1, 2, 1.0)]:
        core = run.mesh.cores[receiver]
        got = sum(len(heard_from(core, sender, hour)) for hour in range(1, 20))
        assert got / (19 * 60) == pytest.approx(share, abs=0.05)
        assert len(heard_from(core, sender, 20)) == 60


def test_a_fading_link_is_dead_both_ways_in_the_spells_that_the_checker_reads(tmp_path: Path) -> None:
    run = play_toys(tmp_path, hours=41, fault=[fault("fade", until=40, chance=0.3, minutes=10)])
    (fade,) = read_record(tmp_path / "run").faults
    assert fade.fading
    spells = list(islice(fade.fading.spells(1, 0), 200))
    sent_s = [at_s for sender, _, at_s in run.mesh.cores[2].heard if sender == 1]
    assert len(sent_s) == 41 * 60
    alive_s = [
        at_s for at_s in sent_s if not 1 <= at_s / HOUR_S < 40 or not any(a <= at_s < b for a, b in spells)
    ]
    assert [at_s for sender, _, at_s in run.mesh.cores[0].heard if sender == 1] == alive_s
    assert len(alive_s) / len(sent_s) == pytest.approx(0.7, abs=0.1)
    assert fmean(end_s - start_s for start_s, end_s in spells) == pytest.approx(600, rel=0.2)
    back_s = [at_s for sender, _, at_s in run.mesh.cores[1].heard if sender == 0 and 1 < at_s / HOUR_S < 40]
    assert back_s
    assert not any(a <= at_s < b for a, b in spells for at_s in back_s)


def test_an_echo_comes_within_its_delay_even_from_the_dead_and_costs_them_nothing(tmp_path: Path) -> None:
    run = play_toys(tmp_path, fault=[fault("echo", 0, until=1, chance=0.5, delay=1.5), fault("destroy")])
    first_s: dict[bytes, float] = {}
    echoes = [
        (sender, at_s, at_s - first_s[frame])
        for sender, frame, at_s in run.mesh.cores[1].heard
        if first_s.setdefault(frame, at_s) != at_s
    ]
    senders, times_s, delays_s = zip(*echoes, strict=True)
    assert set(senders) == {0}
    assert 18 <= len(echoes) <= 42
    assert max(times_s) > HOUR_S
    assert HOUR_S < max(delays_s) <= 1.5 * HOUR_S
    assert rows(tmp_path, "radio.csv")[0]["tx_frames"] == "60"


@pytest.mark.parametrize(("jump_hours", "sent"), [(100_000.1, [60, 60, 60]), (-1, [60, 0, 60])])
def test_skew_moves_the_clock_and_the_alarm_with_it(
    tmp_path: Path, jump_hours: float, sent: list[int]
) -> None:
    run = play_toys(tmp_path, fault=[fault("skew", hours=jump_hours)])
    assert [len(heard_from(run.mesh.cores[1], 0, hour)) for hour in range(3)] == sent
    assert run.mesh.cores[0].heard[-1][2] / HOUR_S == pytest.approx(3 + jump_hours, abs=0.02)
    first_wake_s = (1 + jump_hours) * HOUR_S if jump_hours > 0 else HOUR_S + 30
    assert run.mesh.cores[0].woke_at_s[60] == pytest.approx(first_wake_s, abs=0.01)


def test_faults_csv_has_a_row_for_each_mote_hit_with_the_faults_own_keys(tmp_path: Path) -> None:
    faults = [fault("loss", 2.4, motes=[0, 1, 2], until=9, loss=0.3), fault("destroy"), fault("destroy", 2.9)]
    simulator(tmp_path, fault=faults).run(hours=2.5)
    assert (tmp_path / "run/faults.csv").read_text().splitlines() == [
        "at,until,kind,mote,fault,to,bits,blocks,place,loss,chance,delay,hours,minutes,seed",
        "1.0,,destroy,0,1,,,,,,,,,,",
        "2.4,9.0,loss,1,0,,,,,0.3,,,,,",
        "2.4,9.0,loss,2,0,,,,,0.3,,,,,",
    ]
