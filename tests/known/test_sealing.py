"""Open bugs that make seals or refills late."""

import json
from dataclasses import replace
from pathlib import Path

from frostline.device.coprocessor.line import DEFAULT_BAUD
from frostline.formats.cc2420 import TICKS_PER_S
from frostline.formats.survey import HOUR_S
from frostline.formats.survey_file import pack_survey, read_survey
from frostline.mote.link.timed_orders import TimedOrder, Transmit
from frostline.testbed.timed_air import TimedAir
from tests.support.commands import program
from tests.support.desk import Desk
from tests.support.known import known_bug, promised
from tests.support.small_mesh import breaches, play_mesh, small_mesh

_LINE_BITS_PER_BYTE = 10


@known_bug("S1")
def test_readings_seal_in_time_on_links_that_lose_half_of_all_frames(tmp_path: Path) -> None:
    radio = {"model": "cc2420", "neighbours": 8, "loss": 0.5}
    play_mesh(tmp_path, motes=120, k=60, seed=3, hours=4.5, radio=radio)
    found = breaches(tmp_path)
    with promised():
        assert not found


@known_bug("S1")
def test_a_mote_on_lossy_links_finds_its_other_neighbour_when_one_dies(tmp_path: Path) -> None:
    """Mote 30 hears only motes 2 and 8."""
    radio = {"model": "cc2420", "neighbours": 8, "loss": 0.4}
    faults = [{"at": round(1.05 + 0.52 * mote, 2), "kind": "destroy", "motes": [mote]} for mote in range(4)]
    season = {"name": "s", "hours": 6, "quorum": 24, "holders": 16, "flight": [{"at": 5.9}]}
    play_mesh(tmp_path, motes=48, k=24, radio=radio, fault=faults, **season)
    found = breaches(tmp_path)
    with promised():
        assert not found


@known_bug("S2")
def test_a_train_is_ordered_early_enough_to_cross_the_serial_line(tmp_path: Path, monkeypatch) -> None:
    carry_out, spare_s = TimedAir.carry_out, []

    def timing(air: TimedAir, mote: int, order: TimedOrder) -> None:
        if isinstance(action := order.action, Transmit) and action.purpose == "trains":
            lead_s = (action.at - air.radios[mote].tick_at(simulator.hour * HOUR_S)) / TICKS_PER_S
            spare_s.append(lead_s - sum(map(len, action.frames)) * _LINE_BITS_PER_BYTE / DEFAULT_BAUD)
        carry_out(air, mote, order)

    monkeypatch.setattr(TimedAir, "carry_out", timing)
    radio = {"model": "cc2420", "neighbours": 8, "loss": 0.1}
    simulator = small_mesh(tmp_path, motes=120, k=100, quorum=74, hours=1.5, radio=radio)
    simulator.run()
    least_s = min(spare_s)
    with promised():
        assert least_s >= 0


@known_bug("S3")
def test_a_survey_of_an_earlier_version_that_has_grown_seals_through_as_many_deaths(tmp_path, monkeypatch):
    desk = Desk(tmp_path, monkeypatch, ("--motes", 30, "--readings-per-hour", 30))
    desk.survey.write_bytes(pack_survey(replace(read_survey(desk.survey), shape=None)))
    desk.provision()
    desk.provision("--add", 6)
    desk.start(*range(36))
    desk.seal(0)
    assert desk.facts("--trust-clock", "--roll-call")["roster"]["motes"] == 36
    desk.kill(*range(10, 20))  # two thirds of the quorum
    with promised():
        desk.seal(0)


@known_bug("S4")
def test_a_lone_wiped_mote_refills_a_full_window_within_three_hours(tmp_path: Path) -> None:
    k = 27  # and each reading is a batch
    rows = [f"{number / k},{1 + number % 5},{number:0128x}\n" for number in range(1, 48 * k)]
    (readings := tmp_path / "readings.csv").write_text("".join(["at,mote,payload\n", *rows]))
    season = {
        "traffic": {"readings": str(readings)},
        "radio": {"model": "cc2420", "neighbours": 5, "loss": 0.1},
        "fault": [{"at": 48, "kind": "wipe", "motes": [0], "until": 48.1}],
        "flight": [{"at": 51.5}],
    }
    play_mesh(tmp_path / "run", motes=6, k=k, quorum=3, holders=3, hours=52, **season)
    found = breaches(tmp_path / "run")
    with promised():
        assert not found


@known_bug("S5")
def test_a_shadowed_strip_with_a_neck_seals_in_time_while_clocks_jump(tmp_path: Path) -> None:
    options = "--aimed", "--settings", "--ground", "shadowed", "--radio", "cc2420", "--no-shrink"
    done = program("torture", *options, "--seeds", 903011, "--jobs", 1, "--json", cwd=tmp_path)
    failures = json.loads(done.stdout.splitlines()[0])["failures"]
    assert all(failure.startswith("promise 7") for failure in failures)
    with promised():
        assert not failures
