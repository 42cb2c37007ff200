"""The times of readings whose mote has lost the drone's setting of its clock."""

from pathlib import Path

import pandas as pd
import pytest
import xarray

from frostline import analysis
from frostline.csv_files import rows_of
from frostline.device.clock import SurveyClock
from frostline.drone.archive import open_archive
from frostline.drone.state import SurveyState
from frostline.errors import UserError
from frostline.formats.probe import ProbeLayout
from frostline.formats.survey import BLOCK_BYTES, HOUR_S
from frostline.formats.visit import TimeSync
from frostline.mote.time.clock import LAST_S
from frostline.mote.view import MoteView
from tests.support.bench import SIX
from tests.support.commands import frostline
from tests.support.desk import Desk
from tests.support.mote_host import MoteHost
from tests.support.small_mesh import FailingFlash, fail
from tests.support.stored import blocks_of, registers_of
from tests.support.watch.watching import Watched

pytestmark = pytest.mark.slow

MINUTE_HOURS = 1 / 60
PROFILE = ProbeLayout([0, 1]).pack([-1.5, -3.0], None)


class _Killed(BaseException):
    """Ends a flight at once."""


def begun(tmp_path: Path, monkeypatch: pytest.MonkeyPatch, lead_hours: float) -> Desk:
    desk = Desk(tmp_path, monkeypatch, (*SIX, "--depths", "0,1"))
    desk.provision()
    desk.start(0, 1, 3, 4, 5)
    desk.start(2, lead_hours=lead_hours)
    return desk


def after_a_loss(tmp_path: Path, monkeypatch: pytest.MonkeyPatch, lead_hours: float = 5) -> Desk:
    """Mote 2 has been set, has lost both blocks of its registers, and is up again."""
    desk = begun(tmp_path, monkeypatch, lead_hours)
    for _ in range(3):
        for _ in range(8):
            desk.awake()[2].offer()
        desk.seal(2)
    desk.fly("--trust-clock")
    assert abs(desk.error_s(2)) < 60
    blocks = blocks_of(registers_of(desk.hosts[2]))
    desk.kill(2)
    flash = tmp_path / "motes/2/flash"
    with flash.open("r+b") as file:
        for block in blocks:
            file.seek(block * BLOCK_BYTES)
            file.write(b"\xff" * BLOCK_BYTES)
    desk.start(2, lead_hours=lead_hours)
    return desk


def offer(desk: Desk) -> tuple[str, float]:
    desk.wait(100)
    return desk.awake()[2].offer(PROFILE), desk.now_s / HOUR_S


def exported(desk: Desk) -> dict[str, dict[str, str]]:
    desk.export()
    return {row["reading"]: row for row in rows_of(desk.folder / "exports/readings.csv")}


def dating_of(desk: Desk, *offers: tuple[str, float]) -> list[str]:
    """After a flight. Each time is right, or is in doubt and lies within its bounds.

    One that a visit has moved to the right time counts as corrected, whether or not it is in doubt too.
    """
    desk.fly("--trust-clock")
    rows, datings = exported(desk), []
    for reading, at in offers:
        row = rows[reading]
        is_right = abs(float(row["at"]) - at) < MINUTE_HOURS
        if row["dating"] == "in doubt":
            assert float(row["earliest"]) <= at <= float(row["latest"])
        else:
            assert is_right and not row["earliest"]
        datings.append("corrected" if is_right and row["at"] != row["stamped_at"] else row["dating"])
    return datings


@pytest.mark.parametrize("lead_hours", [5, 0, -400_000])
def test_the_next_visit_corrects_the_times(tmp_path, monkeypatch, lead_hours: float) -> None:
    desk = after_a_loss(tmp_path, monkeypatch, lead_hours)
    first = offer(desk)
    desk.wait(3 * HOUR_S)
    assert dating_of(desk, first, offer(desk)) == ["corrected"] * 2
    assert dating_of(desk, first, offer(desk)) == ["corrected", "stamped"]
    desk.kill(2)
    desk.start(2, lead_hours=lead_hours)
    assert dating_of(desk, first, offer(desk)) == ["corrected", "stamped"]


@pytest.mark.parametrize("has_flown_since", [False, True])
def test_a_restored_archive_replaces_no_export_with_corrected_times(tmp_path, monkeypatch, has_flown_since):
    """The backup has the reading, by a flight that could not correct it."""
    desk = after_a_loss(tmp_path, monkeypatch)
    first, path = offer(desk), tmp_path / "drone/archive.sqlite"
    desk.fly(lead_hours=24)
    backup = path.read_bytes()
    desk.wait(HOUR_S)
    assert dating_of(desk, first) == ["corrected"]
    path.write_bytes(backup)
    if has_flown_since:
        desk.wait(HOUR_S)
        desk.fly("--trust-clock")
    with pytest.raises(UserError, match="another --out"):
        frostline("export", path, "--out", tmp_path / "exports")


def test_a_corrected_reading_keeps_its_stamp_and_counts_in_its_true_hour(tmp_path, monkeypatch) -> None:
    desk = after_a_loss(tmp_path, monkeypatch)
    reading, at = offer(desk)
    desk.wait(6 * HOUR_S)
    dating_of(desk, (reading, at), offer(desk))
    rows = exported(desk)
    assert float(rows[reading]["stamped_at"]) == pytest.approx(at + 5, abs=MINUTE_HOURS)
    times = [float(row["at"]) for row in rows.values()]
    assert times == sorted(times)
    for hour in rows_of(tmp_path / "exports/hours.csv"):
        assert int(hour["readings"]) == sum(int(at) == int(hour["hour"]) for at in times)
    assert rows[reading]["time"] in (tmp_path / "exports/boreholes/mote-2.csv").read_text()


@pytest.mark.parametrize("between", ["boot", "jump"])
def test_a_time_that_cannot_be_corrected_is_marked_in_every_export(tmp_path, monkeypatch, between) -> None:
    desk = after_a_loss(tmp_path, monkeypatch)
    before = offer(desk)
    if between == "boot":
        desk.kill(2)
        desk.start(2, lead_hours=7)
    else:
        desk._leads_s[2] = 7 * HOUR_S
    assert dating_of(desk, before, offer(desk)) == ["in doubt", "corrected"]
    rows, exports = [row for row in exported(desk).values() if row["earliest"]], tmp_path / "exports"
    assert len(rows) == 30  # the two profiles, and all that it had taken by its wrong clock before
    bounds = {
        row["time"]: f"{row['earliest_time']}/{row['latest_time']}"
        for row in rows
        if row["payload"] == PROFILE.hex()
    }
    said = frostline("export", tmp_path / "drone/archive.sqlite", "--out", exports, "--netcdf", "--parquet")
    assert "TIME IN DOUBT: 30 " in said.stdout
    lines = f"# times_in_doubt={' '.join(bounds)}\n# their_bounds={' '.join(bounds.values())}\n"
    assert lines in (exports / "boreholes/mote-2.csv").read_text()
    assert (exports / "motes.geojson").read_text().count('"times_in_doubt": 30') == 1
    with xarray.open_dataset(exports / "boreholes/mote-2.nc") as dataset:
        tables = [dataset[["time_in_doubt", "earliest", "latest"]].to_dataframe()]
    tables.append(pd.read_parquet(exports / "temperatures.parquet").query("depth_m == 0"))
    for table in tables:
        assert table["time_in_doubt"].all()
        assert [f"{a:%FT%TZ}/{b:%FT%TZ}" for a, b in zip(table.earliest, table.latest, strict=True)] == [
            *bounds.values()
        ]
    assert pd.read_parquet(exports / "readings.parquet")["latest_time"].count() == 30
    with pytest.warns(analysis.SurveyWarning) as warned:
        data = analysis.load(tmp_path / "drone")
        assert {*data.readings.query("time_in_doubt")["reading"]} == {row["reading"] for row in rows}
        assert data.temperatures["time_in_doubt"].sum() == 4
        assert data.to_xarray()["time_in_doubt"].sum() == 2
        tables = (
            data.temperatures.query("depth_m == 0"),
            data.to_xarray()["time_in_doubt"].sel(mote=2).to_dataframe(),
        )
        for table in tables:
            pairs = zip(table.earliest, table.latest, strict=True)
            assert sorted(f"{a:%FT%TZ}/{b:%FT%TZ}" for a, b in pairs) == sorted(bounds.values())
        marked = data.readings.dropna(subset="earliest")
        assert {
            (one.reading, f"{one.earliest:%FT%TZ}", f"{one.latest:%FT%TZ}") for one in marked.itertuples()
        } == {(row["reading"], row["earliest_time"], row["latest_time"]) for row in rows}
    page = Watched(tmp_path / "drone")
    earliest = min(row["earliest_time"] for row in rows)[:16].replace("T", " ")
    assert f"the time of 30 readings is in doubt. It took them from {earliest}" in page.words("mote", mote=2)
    assert any("TIME IN DOUBT" in str(one.message) for one in warned)


def test_a_step_that_may_be_later_drift_moves_no_reading(tmp_path, monkeypatch) -> None:
    desk = begun(tmp_path, monkeypatch, 0)
    desk.wait(100)
    desk.fly("--trust-clock")
    desk.awake()[2].mote.doubt_clock()
    taken = offer(desk)
    desk.frozen = {0, 1, 3, 4, 5}
    for _ in range(20):
        desk.wait(24 * HOUR_S)
        desk._leads_s[2] += 6
    assert dating_of(desk, taken) == dating_of(desk, taken) == ["in doubt"]


@pytest.mark.parametrize("rate", [0.02, -0.02])
@pytest.mark.parametrize("has_rebooted", [False, True])
def test_a_crystal_that_is_far_out_leaves_each_time_within_its_bounds(
    tmp_path, monkeypatch, rate, has_rebooted
):
    """After a reboot with no real-time clock, its drift looks just like an outage."""
    desk = begun(tmp_path, monkeypatch, 0)
    desk.wait(HOUR_S)
    desk.fly("--trust-clock")
    if has_rebooted:
        desk.awake()[2].mote.doubt_clock()
    taken = []
    for _ in range(8):
        taken.append(offer(desk))
        desk.wait(HOUR_S + 7)
        desk._leads_s[2] += rate * HOUR_S
    dating_of(desk, *taken)
    rows = [exported(desk)[reading] for reading, _ in taken]
    assert {row["dating"] for row in rows} == {"in doubt"}
    if rate > 0 and not has_rebooted:  # so the mote has seen no step
        assert all(float(row["latest"]) - float(row["earliest"]) < 0.2 for row in rows)


def test_a_time_is_in_doubt_until_its_own_mote_is_visited(tmp_path, monkeypatch) -> None:
    desk = after_a_loss(tmp_path, monkeypatch)
    taken = offer(desk)
    desk.seal(2)
    desk.frozen.add(2)
    assert dating_of(desk, taken) == ["in doubt"]


def test_a_correction_that_the_drone_did_not_keep_is_given_again(tmp_path, monkeypatch) -> None:
    desk = after_a_loss(tmp_path, monkeypatch)
    taken = offer(desk)
    desk.awake()[2].tell_time(desk.now_s)
    desk.wait(12 * HOUR_S)
    assert dating_of(desk, taken) == ["corrected"]


@pytest.mark.parametrize("lead_hours", [20, -3, 3])
def test_a_correction_by_a_wrong_clock_does_not_stand(tmp_path, monkeypatch, lead_hours) -> None:
    desk = after_a_loss(tmp_path, monkeypatch)
    desk.wait(4 * HOUR_S)
    taken = offer(desk)
    desk.fly("--trust-clock", lead_hours=lead_hours)
    with open_archive(tmp_path / "drone/archive.sqlite") as archive:
        assert any(one.is_corrected for one in archive.readings())
    desk.wait(6 * HOUR_S)
    assert dating_of(desk, taken) == ["corrected"]


def test_a_new_flash_on_a_fast_board_withdraws_no_other_motes_correction(tmp_path, monkeypatch) -> None:
    def replace_flash(mote: int) -> None:
        desk.kill(mote)
        desk.wipe(mote)
        desk.start(mote, lead_hours=1)

    desk = Desk(tmp_path, monkeypatch, (*SIX, "--depths", "0,1"))
    desk.provision()
    desk.start(*range(6), lead_hours=1)
    desk.fly("--trust-clock")
    replace_flash(2)
    taken = offer(desk)
    assert dating_of(desk, taken) == ["corrected"]
    desk.kill(2)
    desk.start(2, lead_hours=1)
    replace_flash(4)
    desk.wait(100)
    desk.fly("--trust-clock", route=[4])
    assert dating_of(desk, taken) == ["corrected"]


def test_a_fast_clocks_correction_does_not_outlast_a_restart_of_the_mote(tmp_path, monkeypatch) -> None:
    desk = after_a_loss(tmp_path, monkeypatch, lead_hours=0)
    taken = offer(desk)
    desk.fly("--trust-clock", lead_hours=1)
    desk.kill(2)
    desk.start(2)
    desk.wait(2 * HOUR_S)
    assert dating_of(desk, taken) == ["in doubt"]


def after_a_setting_that_nothing_kept(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, lead_hours: float = 5
) -> Desk:
    desk = begun(tmp_path, monkeypatch, lead_hours)
    desk.wait(2 * HOUR_S)
    desk.seal(2)
    host = desk.awake()[2]
    desk.hosts[2] = MoteHost(FailingFlash(host.flash, "program"), host.clock_s, host.config)
    desk.fly("--trust-clock")
    desk.hosts[2] = host
    desk.kill(2)
    desk.start(2, lead_hours=lead_hours)
    return desk


def test_times_are_corrected_after_a_setting_that_could_not_be_written(tmp_path, monkeypatch) -> None:
    desk = after_a_setting_that_nothing_kept(tmp_path, monkeypatch)
    assert dating_of(desk, offer(desk)) == ["corrected"]


@pytest.mark.parametrize("lead_hours", [5, -1])
def test_no_time_is_wrong_after_such_a_setting_and_a_second_restart(
    tmp_path, monkeypatch, lead_hours
) -> None:
    desk = after_a_setting_that_nothing_kept(tmp_path, monkeypatch, lead_hours)
    taken = offer(desk)
    desk.kill(2)
    desk.start(2, lead_hours=lead_hours)
    assert dating_of(desk, taken, offer(desk)) == ["in doubt", "corrected"]
    desk.wait(5 * HOUR_S - 200)  # until its right stamps are the same as the wrong ones
    assert dating_of(desk, taken, offer(desk)) == ["in doubt", "stamped"]


def test_nor_if_the_mote_is_never_met_again(tmp_path, monkeypatch) -> None:
    desk = after_a_setting_that_nothing_kept(tmp_path, monkeypatch)
    taken = offer(desk)
    desk.seal(2)
    desk.kill(2)
    assert dating_of(desk, taken) == ["in doubt"]


def test_such_a_setting_at_1970_leaves_what_earlier_flights_brought_as_it_was(tmp_path, monkeypatch) -> None:
    desk = begun(tmp_path, monkeypatch, 0)
    before = offer(desk)
    assert dating_of(desk, before) == ["stamped"]
    desk.kill(2)
    desk.start(2, lead_hours=-400_000)
    with monkeypatch.context() as failing:
        failing.setattr(desk.hosts[2].flash, "program", fail)
        desk.fly("--trust-clock")
    desk.kill(2)
    desk.start(2, lead_hours=-400_000)
    after = offer(desk)
    desk.seal(2)
    desk.kill(2)
    assert dating_of(desk, before, after) == ["stamped", "in doubt"]


@pytest.mark.parametrize("is_set", [True, False], ids=["after", "before"])
def test_a_flight_that_dies_as_it_sets_a_rolled_back_mote_leaves_no_time_wrong(
    tmp_path, monkeypatch, is_set: bool
) -> None:
    def die(view: MoteView, sync: TimeSync) -> None:
        is_the_one = view is desk.hosts[2].mote._view
        if is_set or not is_the_one:
            take(view, sync)
        if is_the_one:
            raise _Killed

    desk, take = begun(tmp_path, monkeypatch, 2), MoteView.take_time_sync
    image = bytes(desk.hosts[2].flash.image)
    desk.wait(100)
    desk.fly("--trust-clock")
    desk.kill(2)
    (tmp_path / "motes/2/flash").write_bytes(image)
    desk.start(2, lead_hours=2)
    taken = offer(desk)
    with monkeypatch.context() as patch, pytest.raises(_Killed):
        patch.setattr(MoteView, "take_time_sync", die)
        desk.fly("--trust-clock")
    assert dating_of(desk, taken, offer(desk)) == ["corrected", "stamped" if is_set else "corrected"]


def test_a_setting_that_the_flash_takes_late_leaves_no_doubt(tmp_path, monkeypatch) -> None:
    desk = begun(tmp_path, monkeypatch, 5)
    with monkeypatch.context() as failing:
        failing.setattr(desk.hosts[2].flash, "program", fail)
        desk.fly("--trust-clock")
    desk.wait(6 * HOUR_S)
    assert dating_of(desk, offer(desk)) == ["stamped"]


def test_a_correction_that_another_motes_jump_withdraws_leaves_no_time_wrong(tmp_path, monkeypatch) -> None:
    desk = Desk(tmp_path, monkeypatch, (*SIX, "--depths", "0,1"))
    desk.provision()
    desk.start(*range(6), lead_hours=1)
    image = bytes(desk.hosts[2].flash.image)
    desk.wait(100)
    desk.fly("--trust-clock")
    desk.kill(2)
    (tmp_path / "motes/2/flash").write_bytes(image)
    desk.start(2, lead_hours=1)
    taken = offer(desk)
    assert dating_of(desk, taken) == ["corrected"]
    desk.kill(2)
    desk.start(2, lead_hours=1)
    desk._leads_s[4] += HOUR_S
    desk.wait(100)
    desk.fly("--trust-clock", route=[4])
    dating_of(desk, taken)


def test_a_first_flight_that_proves_fast_excuses_no_later_hour() -> None:
    rosters = SurveyState.at_deployment(6)
    rosters.deadline.unwatched_s = 100 * HOUR_S
    rosters.bring_back_to(10 * HOUR_S)
    assert rosters.deadline.unwatched_s == 10 * HOUR_S


def test_a_flight_after_the_surveys_ten_years_collects_and_dates_nothing(tmp_path, monkeypatch) -> None:
    desk = Desk(tmp_path, monkeypatch)
    desk.provision()
    desk.now_s = LAST_S - 3 * HOUR_S
    desk.start(*range(6))
    desk.seal(0)
    desk.wait(4 * HOUR_S)
    monkeypatch.setattr(SurveyClock, "now_s", lambda _: desk.now_s)
    with pytest.raises(UserError, match="without --trust-clock"):
        desk.fly("--trust-clock")
    facts = desk.facts()
    with open_archive(tmp_path / "drone/archive.sqlite") as archive:
        assert {one.reading for one in archive.readings()} == {*desk.sealed} and not facts["is_dated"]


@pytest.mark.parametrize("loss", ["newest block", "wipe", "rollback", "never written"])
@pytest.mark.parametrize("lead_hours", [5, -400_000])
def test_the_next_visit_corrects_the_times_after_other_losses(tmp_path, monkeypatch, loss, lead_hours):
    desk = begun(tmp_path, monkeypatch, lead_hours)
    desk.wait(9 * HOUR_S)
    flash, stream = desk.hosts[2].flash, desk.hosts[2].mote.state.store.registers._stream
    before = bytes(flash.image)
    with monkeypatch.context() as failing:
        if loss == "never written":
            failing.setattr(flash, "program", fail)
        desk.fly("--trust-clock")
    for segment in stream.segments[-1:] if loss == "newest block" else ():
        flash.erase(segment.place)
    flash.image[:] = {"wipe": b"\xff" * len(before), "rollback": before}.get(loss, flash.image)
    desk.kill(2)
    desk.start(2, lead_hours=lead_hours)
    first = offer(desk)
    desk.wait(3 * HOUR_S)
    assert dating_of(desk, first, offer(desk)) == ["corrected"] * 2
    assert dating_of(desk, first, offer(desk)) == ["corrected", "stamped"]


def test_a_real_time_clock_that_stood_still_with_its_board_is_found_out(tmp_path, monkeypatch) -> None:
    """Both of the board's clocks resume from its shutdown, so it marks nothing itself."""
    desk = begun(tmp_path, monkeypatch, 0)
    desk.fly("--trust-clock")
    before = offer(desk)
    desk.kill(2)
    desk.wait(5 * HOUR_S)
    desk.start(2, lead_hours=-5)
    assert dating_of(desk, before, offer(desk)) == ["in doubt", "corrected"]


@pytest.mark.parametrize("lead_hours", [3, -3])
def test_a_wrong_drone_that_set_one_mote_alone_bounds_none_of_its_times(tmp_path, monkeypatch, lead_hours):
    """No flight can show that clock to be wrong, so its flight keeps its date."""
    desk = begun(tmp_path, monkeypatch, 0)
    desk.fly("--trust-clock")
    desk.wait(8 * HOUR_S)
    before = offer(desk)
    desk.fly("--trust-clock", lead_hours=lead_hours, route=[2])
    after = offer(desk)
    desk.wait(8 * HOUR_S)
    assert "stamped" not in dating_of(desk, before, after)
