"""A site in its team's words: what is worked out from them, and a rate that is raised later."""

import re
import shutil
from dataclasses import astuple, replace
from pathlib import Path

import pytest

from benchmarks.small_sites import season
from frostline.csv_files import rows_of
from frostline.device.settings_file import read_settings
from frostline.errors import UserError
from frostline.formats.survey import Survey
from frostline.formats.survey_file import read_survey
from frostline.mote.mote import Mote
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.mote.seal_bound import most_silent
from frostline.mote.settings import is_enough
from frostline.mote.sizes import shape_of
from frostline.record.figures import figures_of
from frostline.sim.simulator import Simulator
from tests.support.commands import frostline, told_in_json
from tests.support.desk import Desk
from tests.support.small_mesh import breaches, play_mesh

pytestmark = pytest.mark.slow

MB = 2**20
DOZEN = "--boreholes", 12, "--every", "10min", "--visited", "monthly"
SITE = """
[[borehole]]
name = "Ridge"
every = "10min"
[[borehole.deployment]]
mote = 5
depths_m = [0, 1, 2]
"""


def made(folder: Path, *options: object) -> Survey:
    frostline("survey", "new", folder, *options)
    return read_survey(folder / "survey.toml")


@pytest.mark.parametrize(
    ("records", "k", "record_bytes", "megabytes"),
    [
        ((), 72, 64, 8),
        (("--depths", "0,1,2,3,4"), 72, 25, 4),
        (("--record-bytes", 4), 72, 4, 2),
        (("--thermistors", 30), 144, 60, 8),
    ],
)
def test_a_dozen_boreholes_every_ten_minutes_visited_monthly(tmp_path, records, k, record_bytes, megabytes):
    told = frostline("survey", "new", tmp_path, *DOZEN, *records).stdout
    survey = read_survey(tmp_path / "survey.toml")
    assert (survey.deployed, survey.quorum, survey.holders, survey.window_hours) == (12, 6, 4, 893)
    assert (survey.readings_per_hour, survey.record_bytes) == (k, record_bytes)
    assert survey.flash_bytes == megabytes * MB and f"needs {megabytes} MB of flash" in told


@pytest.mark.parametrize("motes", range(3, 41))
def test_any_small_site_may_log_every_ten_minutes_and_seals_through_its_deaths(tmp_path, motes: int) -> None:
    survey = made(tmp_path, "--boreholes", motes, *DOZEN[2:])
    assert all(is_enough(survey, motes, motes - dead) for dead in range(most_silent(survey.quorum) + 1))


def test_twenty_motes_seal_ten_minute_readings_with_two_thirds_of_a_quorum_dead(tmp_path: Path) -> None:
    """Their usual batches would take ten spare holders then."""
    dead = {"at": 0, "kind": "destroy", "motes": list(range(6))}
    play_mesh(tmp_path, motes=20, neighbours=19, k=120, quorum=10, holders=6, hours=3, fault=[dead])
    early = [row for row in rows_of(tmp_path / "ledger.csv") if float(row["at"]) < 1.5]
    assert early and all(row["sealed_at"] for row in early)


@pytest.mark.long
def test_a_flash_that_is_sized_by_short_records_holds_its_window_once_it_is_full(tmp_path: Path) -> None:
    played = season(motes=6, minutes=10, record_bytes=13, visit_hours=60, windows=3.8)
    assert (played.window_hours, played.flash_bytes) == (
        72,
        MB // 4,
    )  # which has room for 44 hours of whole ones
    Simulator(played, tmp_path, DEFAULT_PROTOCOL).run()
    assert max(int(row["flash_bytes"]) for row in rows_of(tmp_path / "radio.csv")) > 0.95 * played.flash_bytes
    assert {row["outcome"] for row in rows_of(tmp_path / "ledger.csv")} == {"accepted"}
    assert not breaches(tmp_path)


def test_a_refusal_names_a_rate_and_a_visit_that_are_each_accepted(tmp_path: Path) -> None:
    with pytest.raises(UserError, match="16 MB of flash cannot hold 10,541 hours") as refusal:
        made(tmp_path / "a", *DOZEN[:-1], "yearly")
    assert not (tmp_path / "a").exists()
    hours, k = re.search(
        r"every (\d+) hours.* for (\d+) an hour", str(refusal.value).replace(",", "")
    ).groups()
    made(tmp_path / "b", *DOZEN[:-1], f"{hours}h")
    made(tmp_path / "c", "--motes", 12, "--readings-per-hour", k, "--visited", "yearly")


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (("--every", "0.5min"), "12 motes cannot seal 1,440 readings an hour"),
        (("--every", "10m"), "write it as in 10min"),
        (("--every", "10"), "write it as in 10min"),
        (("--every", "0min"), "write it as in 10min"),
        (("--visited", "monthly"), "--every is missing"),
        (("--every", "1h", "--readings-per-hour", 5), "leave --readings-per-hour out"),
        (("--every", "1h", "--visited", "weekly", "--window-hours", 9), "leave --window-hours out"),
        (("--every", "1h", "--visited", "monthly", "--flash-bytes", MB // 4), "leave --flash-bytes out"),
    ],
)
def test_words_that_cannot_be_followed_are_refused(tmp_path: Path, options, message: str) -> None:
    with pytest.raises(UserError, match=message):
        made(tmp_path, "--boreholes", 12, *options)


def test_a_sites_file_says_it_all_and_is_kept_with_the_survey(tmp_path: Path) -> None:
    (site := tmp_path / "ours.toml").write_text(SITE)
    survey = made(tmp_path / "survey", "--site", site, "--visited", "2 weeks")
    assert (survey.deployed, survey.readings_per_hour, survey.record_bytes) == (6, 6, 22)
    assert (tmp_path / "survey/site.toml").read_text() == SITE


def test_a_plan_takes_the_same_words_and_hands_its_settings_to_the_survey(tmp_path: Path) -> None:
    rows = (f"{mote},{60 * (mote // 3)},{60 * (mote % 3)}\n" for mote in range(12))
    (layout := tmp_path / "boreholes.csv").write_text("id,x,y\n" + "".join(rows))
    words = *DOZEN, "--thermistors", 5
    trial = "--range-m", 300, "--radio", "ideal", "--hours", 3, "--jobs", 1
    told = told_in_json("plan", layout, *words, *trial, "--out", tmp_path / "plan")
    assert (told["holds"], told["readings_per_hour"], told["flash_bytes"]) == (True, 72, 4 * MB)
    planned = made(tmp_path / "planned", "--scenario", tmp_path / "plan/scenario.toml")
    direct = made(tmp_path / "direct", *words)
    assert planned.config_of(0) == replace(direct, master_key=planned.master_key).config_of(0)


def test_a_rate_is_raised_mote_by_mote_and_either_file_flies(tmp_path: Path, monkeypatch) -> None:
    desk = Desk(tmp_path, monkeypatch, ("--boreholes", 6, "--every", "1h", "--flash-bytes", MB // 2))
    desk.provision()
    desk.start(*range(6))
    desk.seal(0)
    desk.fly("--trust-clock")
    backup = desk.survey.read_bytes()
    frostline("survey", "change", desk.survey, "--every", "10min", "--record-bytes", 64)
    desk.provision("--again", out="new")
    for mote in range(6):
        new, old = (tmp_path / name / str(mote) / "mote.toml" for name in ("new", "motes"))
        assert read_settings(new).config == replace(read_settings(old).config, readings_per_hour=36)
        desk.kill(mote)
        shutil.copy(new, old)
        desk.start(mote)
        for _ in range(5):
            desk.awake()[mote].offer()
        desk.seal(mote)
    for contents in desk.survey.read_bytes(), backup:
        desk.survey.write_bytes(contents)
        desk.seal(0)
        assert desk.fly().exit_code == 0
        assert set(desk.sealed) <= set(desk.export()[0])


def test_a_default_quorum_does_not_follow_the_rate(tmp_path: Path) -> None:
    made(tmp_path, "--motes", 300, "--readings-per-hour", 80)
    frostline("survey", "change", tmp_path, "--readings-per-hour", 300)
    survey = read_survey(tmp_path / "survey.toml")
    assert (survey.readings_per_hour, survey.quorum, survey.shape) == (300, 92, (9, 108, 1))


def test_a_rate_that_would_cost_the_window_is_refused_and_a_lower_one_changes_nothing(tmp_path: Path) -> None:
    before = made(tmp_path, *DOZEN, "--thermistors", 5)
    for words in ("5min", "--thermistors", 5), ("10min", "--thermistors", 18):
        with pytest.raises(UserError, match=r"can hold only .* for 893 hours"):
            frostline("survey", "change", tmp_path, "--every", *words)
    assert "nothing was changed" in frostline("survey", "change", tmp_path, "--every", "1h").stdout
    assert read_survey(tmp_path / "survey.toml") == before


def test_a_window_that_fills_the_flash_is_told_how_long_it_seals_with_many_dead(tmp_path: Path) -> None:
    full = "--motes", 3_000, "--readings-per-hour", 800
    assert "takes more flash" not in frostline("survey", "new", tmp_path / "a", *full).stdout
    told = frostline("survey", "new", tmp_path / "b", *full, "--window-hours", 720).stdout
    assert (
        100
        < int(re.search(r"With 613 dead a seal takes more flash, so after about (\d+) hours", told)[1])
        < 300
    )


def test_every_promise_is_kept_while_half_of_the_motes_have_the_raised_rate(tmp_path: Path) -> None:
    def boot(config, *rest) -> Mote:
        raised = replace(config, readings_per_hour=72, shape=astuple(shape_of(config)))
        return Mote(raised if config.mote % 2 else config, *rest)

    played = season(motes=12, minutes=60, record_bytes=13, visit_hours=40, windows=0.25)
    Simulator(played, tmp_path, DEFAULT_PROTOCOL, boot).run()
    assert figures_of(tmp_path).sealed > 110
    assert not breaches(tmp_path)
