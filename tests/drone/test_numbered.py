"""What the numbers of a source's readings prove, and how the commands tell it."""

import shutil
from contextlib import suppress
from math import inf

import pytest

from frostline.analysis import SurveyWarning, load
from frostline.csv_files import rows_of
from frostline.drone.decode import Recovered
from frostline.drone.numbered import Hole, Proof, proof_of, without
from frostline.formats import numbers
from frostline.formats.reading import IN_DOUBT, describe_reading, salt_of, sign_reading
from frostline.mote.ports import Refused
from tests.support.bench import SIX
from tests.support.desk import Desk
from tests.support.watch.watching import DEPTHS, PROBE, Watched

pytestmark = [pytest.mark.slow, pytest.mark.filterwarnings("ignore::frostline.analysis.SurveyWarning")]

BOOT, OTHER_BOOT = 256 * 1_000_003, 256 * 77


def reading(number, at_s, follows_refusal=False, is_in_doubt=False):
    salt = numbers.salt_of(number, follows_refusal) | IN_DOUBT * is_in_doubt
    return Recovered(*describe_reading(sign_reading(bytes(16), 1, salt, at_s, bytes(64))), "sealed", "")


@pytest.mark.parametrize(
    ("readings", "proof"),
    [
        ([(BOOT, 100), (BOOT + 1, 200), (BOOT + 2, 300)], Proof([(100, 300)], [], [])),
        (
            [(BOOT, 100), (BOOT + 1, 200), (BOOT + 4, 300), (BOOT + 5, 400)],
            Proof([(100, 200), (300, 400)], [Hole(200, 300, 2, BOOT + 2)], []),
        ),
        (
            [(BOOT, 100), (BOOT + 1, 200), (OTHER_BOOT + 3, 300), (OTHER_BOOT + 4, 400)],
            Proof([(100, 200), (300, 400)], [Hole(200, 300, 3, OTHER_BOOT)], []),
        ),
        ([(BOOT, 100), (BOOT + 1, 200, True), (BOOT + 2, 300)], Proof([(200, 300)], [], [(100, 200)])),
        ([(BOOT, 100), (BOOT + 1, 200, False, True), (BOOT + 2, 300)], Proof([], [], [])),
        ([(BOOT, 100), (BOOT + 2, 40, False, True)], Proof([], [Hole(100, inf, 1, BOOT + 1)], [])),
        ([(BOOT, 500), (BOOT + 1, 200), (BOOT + 2, 300)], Proof([(200, 300)], [], [])),
    ],
    ids=["whole", "a hole", "a boot's first", "a refusal", "a doubt", "a hole by a doubt", "set back"],
)
def test_what_numbers_prove(readings, proof):
    assert proof_of(reading(*one) for one in readings) == proof


def test_a_stamp_that_was_ahead_proves_nothing_up_to_it():
    set_back = [reading(BOOT + count, at_s) for count, at_s in enumerate([100, 9_000, 200, 300])]
    assert proof_of(set_back).whole == [(200, 300)]
    ahead = [reading(BOOT + count, at_s) for count, at_s in enumerate([100, 200, 9_000])]
    assert proof_of(ahead, lambda _: 400).whole == [(100, 200)]


def test_a_silence_is_cut_by_what_is_proved():
    assert without([(0, 10), (20, inf)], [(2, 4), (8, 25), (30, 31)]) == [(0, 2), (4, 8), (25, 30), (31, inf)]


@pytest.fixture
def desk(tmp_path, monkeypatch):
    desk = Desk(tmp_path, monkeypatch, (*SIX, *DEPTHS, "--protocol", "guided"), is_met_at_once=False)
    desk.provision()
    desk.start(*range(6))
    assert desk.fly().exit_code == 0
    return desk


def offer(desk, *hours):
    readings = []
    for hour in hours:
        desk.until(hour)
        readings.append(desk.awake()[0].offer(PROBE.pack([hour] * 3)))
    return readings


def rows_of_mote_0(desk):
    desk.export()
    rows = (row for row in rows_of(desk.folder / "exports/missing.csv") if row["mote"] == "0")
    return [(row["kind"], round(float(row["from"]), 1), row["readings"], row["first_number"]) for row in rows]


def are_whole(desk):
    means = load(desk.folder / "drone").to_xarray("1h").sel(mote=0, depth_m=0).dropna("time")
    return {
        round(float(one), 1): bool(whole)
        for one, whole in zip(means.temperature_c, means.complete, strict=True)
    }


def test_a_healthy_survey_has_no_gap_and_nothing_missing(desk):
    offer(desk, 1.5, 2.5, 3.5)
    desk.until(6)
    flown = desk.fly()
    assert flown.exit_code == 0 and not any(word in flown.stdout for word in ("GAP", "MISSING", "SILENT"))
    assert rows_of_mote_0(desk) == [("silent", 6.0, "", "")]


def test_every_command_names_the_readings_that_were_lost_with_their_source(desk):
    """Mote 0 is cut off for two readings. Their block of flash is lost, and later ones seal."""
    offer(desk, 1.5, 2.5)
    desk.until(4)
    desk.apart = {0}
    lost = offer(desk, 4.5, 4.6)
    host = desk.hosts[0]
    for one in list(host.mote.state.store.readings.pending()):
        address = (
            host.mote.state.store.readings.stream._address_of(one.position // 4096) + one.position % 4096
        )
        host.flash.image[address + 2 : address + 20] = bytes(18)
    desk.apart = set()
    offer(desk, 6.5, 8.5, 10.5)
    desk.until(13)
    desk.kill(0)
    line = "MISSING: motes 0 took 2 readings within"
    assert line in desk.fly().stdout
    first = str(numbers.number_in(salt_of(lost[0])))
    assert ("missing", 2.5, "2", first) in rows_of_mote_0(desk)
    assert rows_of_mote_0(desk)[-1] == ("silent", 10.5, "", "")
    hours = rows_of(desk.folder / "exports/hours.csv")
    assert [int(row["hour"]) for row in hours if row["lacking_sources"] == "1"] == [2, 3, 4, 5, 6]
    with pytest.warns(SurveyWarning, match=line):
        assert list(load(desk.folder / "drone").sources.query("kind == 'missing'").readings) == [2]
    watched = Watched(desk.survey)
    assert line in watched.words("hours") and "Missing: 2 readings" in watched.words("mote", mote=0)
    assert [hour for hour, is_whole in are_whole(desk).items() if is_whole] == [8.5]


def test_numbers_prove_a_period_whole_that_no_verdict_confirms(desk):
    offer(desk, 1.5, 3.5, 5.5, 7.5)
    desk.until(9)
    desk.kill(*range(6))
    desk.start(*range(6))
    desk.until(10)
    assert "GAP" in desk.fly().stdout and "complete" not in desk.verdicts() - {"undecodable"}
    assert are_whole(desk) == {1.5: False, 3.5: True, 5.5: True, 7.5: False}


def test_a_refusal_shows_in_the_next_reading_though_its_source_is_never_met_again(desk):
    offer(desk, 1.5)
    with suppress(Refused):
        desk.awake()[0].offer(b"too short")
    offer(desk, 2.5)
    desk.until(5)
    desk.kill(0)
    assert "REFUSED: motes 0 refused 1 readings" in desk.fly().stdout
    assert ("refused", 1.5, "1", "") in rows_of_mote_0(desk)


@pytest.mark.parametrize("loss", ["wiped", "set up again", None])
def test_a_first_flight_puts_the_next_off_only_if_it_has_what_sealed(tmp_path, monkeypatch, loss):
    desk = Desk(tmp_path, monkeypatch, (*SIX, "--protocol", "guided"), is_met_at_once=False)
    desk.provision()
    shutil.copytree(tmp_path / "motes", tmp_path / "copies")
    desk.start(*range(6))
    desk.until(2)
    sealed = desk.seal(5)
    desk.until(5)
    desk.apart = met = {0, 1, 2}
    if loss:
        desk.kill(*met)
        desk.wipe(*met if loss == "wiped" else ())
        desk.start(*met, out="motes" if loss == "wiped" else "copies")
    due_at = desk.facts("--trust-clock", route=sorted(met))["next_flight"]["due_at"]
    assert (sealed in desk.export()[0], due_at) == ((False, 48) if loss else (True, 53))


def test_a_stamp_that_was_ahead_by_less_than_the_flight_shortens_no_silence(desk):
    desk.kill(0)
    desk.start(0, lead_hours=1)
    offer(desk, 2, 2.5)
    desk.until(3)
    desk.fly("--trust-clock", "--sortie", "1/2", route=[0, 1, 2])
    desk.apart = {0}
    [late] = offer(desk, 3.2)
    desk.until(5)
    desk.fly("--trust-clock", "--sortie", "2/2", route=[3, 4, 5])
    assert late not in desk.export()[0]
    silent = [row for row in rows_of(desk.folder / "exports/missing.csv") if row["mote"] == "0"][-1]
    assert float(silent["from"]) == pytest.approx(3, abs=0.01)


def test_a_clock_that_was_slow_does_not_end_an_outage_early(desk):
    offer(desk, 1.5, 2)
    desk.kill(0)
    desk.until(5)
    desk.start(0, lead_hours=-1)
    offer(desk, 5.1, 6, 7, 8)
    desk.fly("--trust-clock")
    desk.export()
    *_, outage, _ = (row for row in rows_of(desk.folder / "exports/missing.csv") if row["mote"] == "0")
    assert (float(outage["from"]), float(outage["until"])) == pytest.approx((0, 8), abs=0.01)


def test_an_outage_of_a_clock_that_was_right_costs_no_proof_of_the_readings_before_it(desk):
    offer(desk, 1.5, 2)
    desk.kill(0)
    desk.until(5)
    desk.start(0)
    offer(desk, 5.1, 6)
    desk.fly("--trust-clock")
    assert ("silent", 2.0, "", "") in rows_of_mote_0(desk)
