"""A plan's one verdict, what it proposes when that is a failure, and what it says of batteries."""

import html
import json
import re
from pathlib import Path

import numpy as np
import pytest
from click.testing import Result

from frostline.csv_files import rows_of, write_rows
from frostline.plan import calm_run, landslides
from frostline.plan.landslides import Landslide, LandslideRun
from frostline.plan.trial import Trial
from tests.support.commands import frostline, told_in_json

pytestmark = pytest.mark.slow

CIRQUE = Path(__file__).parents[2] / "scenarios" / "cirque.geojson"
QUICKLY = "--radio", "ideal", "--hours", 2, "--jobs", 1
PASSES = "The plan passes: every budget holds."
LOSS_FAILS = "The plan does not pass. Budgets not met: 40% loss."


def strip(folder: Path, landslide_x_m: int, *options: object) -> list[object]:
    """80 motes, four abreast. The landslide buries about 150 m of its 570, and cuts off the western end."""
    write_rows(folder / "strip.csv", "id,x,y", [(n, 30 * (n // 4), 30 * (n % 4)) for n in range(80)])
    site = folder / "strip.csv", "-k", 3, "--holders", 8, "--loss", 0.1, "--landslide", f"{landslide_x_m},45"
    return ["plan", *site, *QUICKLY, *options]


def page_of(out: Path) -> str:
    return html.unescape((out / "plan.html").read_text())


def proposals(result: Result) -> list[list[str]]:
    return [
        one.split() for one in re.findall(r"passes the same trial with ((?: ?--\S+ \d+)+)", result.output)
    ]


@pytest.fixture(scope="module")
def severed(tmp_path_factory: pytest.TempPathFactory) -> tuple[list[object], Path, Result]:
    """With this quorum the larger part goes on sealing."""
    folder = tmp_path_factory.mktemp("severed")
    arguments = strip(folder, 130, "--quorum", 30, "--range-m", 70)
    return arguments, folder / "plan", frostline(*arguments, "--out", folder / "plan")


@pytest.fixture(scope="module")
def bench(tmp_path_factory: pytest.TempPathFactory) -> tuple[Path, Result]:
    folder = tmp_path_factory.mktemp("bench")
    write_rows(folder / "site.csv", "id,x,y", [(n, 5 * n, 5 * (n % 2)) for n in range(10)])
    options = "-k", 6, "--quorum", 3, "--holders", 2, "--range-m", 140, "--battery-j", 40_000
    return folder / "plan", frostline(
        "plan", folder / "site.csv", *options, *QUICKLY, "--out", folder / "plan"
    )


def test_a_severed_lobe_fails_on_the_terminal_on_the_page_and_in_the_exit_code(severed) -> None:
    _, out, result = severed
    assert "fails: 10 of 48 survivors cut off, over the 10% allowed" in result.output
    assert result.exit_code == 1
    assert LOSS_FAILS in result.output and LOSS_FAILS in page_of(out)
    assert "Do not buy by this plan" in page_of(out)


def test_a_pass_is_the_same_everywhere_and_proposes_nothing(bench) -> None:
    out, result = bench
    assert result.exit_code == 0
    assert result.output.endswith(f"{PASSES}\n") and PASSES in page_of(out)
    assert "Do not buy" not in page_of(out)


def test_a_landslide_that_could_stop_sealing_fails_though_the_simulated_one_sealed(
    bench, monkeypatch
) -> None:
    """As happens when poor links, on which nothing is promised, join the parts."""
    lost = np.arange(10) < 4
    monkeypatch.setattr(landslides, "can_seal", lambda _survey, joined: False)
    run = LandslideRun([Landslide((0, 0), lost, ~lost)], bench[0] / "landslide")
    assert run.stopping and run.percent == 100
    assert run.budget().holds is False and "too few to be sure of a seal" in run.budget().detail


def test_the_range_that_it_proposes_passes(severed, tmp_path: Path) -> None:
    arguments, out, result = severed
    (proposal,) = proposals(result)
    assert proposal[0] == "--range-m" and " ".join(proposal) in page_of(out)
    assert {path.name for path in out.iterdir() if path.is_dir()} == {"as-given", "landslide"}
    assert frostline(*arguments, *proposal, "--out", tmp_path / "again").exit_code == 0


@pytest.mark.long
def test_the_motes_that_it_proposes_pass(tmp_path: Path) -> None:
    """Sixty leave too few holders, whatever their range."""
    arguments = "plan", CIRQUE, "-k", 5, "--range-m", 300, "--motes", 60, *QUICKLY
    result = frostline(*arguments, "--out", tmp_path / "few", "--json")
    told = json.loads(result.stdout)
    assert (result.exit_code, told["holds"], told["verdict"]) == (1, False, LOSS_FAILS)
    (proposal,) = told["remedies"]
    assert proposal[0] == "--motes"
    assert frostline(*arguments, *proposal, "--out", tmp_path / "again").exit_code == 0


@pytest.mark.long
def test_the_settings_that_it_names_seal_though_a_landslide_splits_the_survivors(tmp_path: Path) -> None:
    """Under a tenth are cut off, but that is more silent motes than a small quorum allows."""
    arguments = strip(tmp_path, 90, "--range-m", 70)
    told = told_in_json(*arguments, "--out", tmp_path / "split")
    split = told["landslide"]
    assert split["holds"] is False and split["stopping"]
    (settings,) = (one for one in told["remedies"] if one[0] == "--quorum")
    mended = told_in_json(*arguments, *settings, "--out", tmp_path / "mended")["landslide"]
    assert mended["holds"] and mended["cut_off"] == split["cut_off"] > 0


def test_it_says_so_if_nothing_within_reason_passes(tmp_path: Path) -> None:
    result = frostline(*strip(tmp_path, 285, "--range-m", 35), "--out", tmp_path / "plan")
    assert result.exit_code == 1 and not proposals(result)
    for said in result.output, page_of(tmp_path / "plan"):
        assert "Nothing within reason was found to pass: no range up to 140 m" in said


def test_what_only_the_arithmetic_allows_is_not_proposed(tmp_path: Path) -> None:
    """The batteries are spent within the first hour, which only the simulator shows."""
    write_rows(tmp_path / "site.csv", "id,x,y", [(n, 5 * n, 5 * (n % 2)) for n in range(10)])
    options = "-k", 20, "--quorum", 3, "--holders", 2, "--range-m", 140, "--battery-j", 0.01
    told = told_in_json("plan", tmp_path / "site.csv", *options, *QUICKLY, "--out", tmp_path / "plan")
    assert not told["holds"] and told["remedies"] == []
    assert [one[0] for one in told["tried_in_vain"]] == ["--range-m"] * 2


def test_the_search_finds_the_same_on_several_cores(severed, tmp_path: Path) -> None:
    arguments, out, result = severed
    again = frostline(*arguments, "--jobs", 4, "--out", tmp_path / "plan")
    assert again.stdout.replace(str(tmp_path / "plan"), str(out)) == result.stdout
    assert {path.name for path in (tmp_path / "plan").iterdir()} == {path.name for path in out.iterdir()}


def test_a_trial_ends_in_the_hour_in_which_it_runs_out_of_frames(tmp_path: Path, monkeypatch) -> None:
    def play_and_note(trial: Trial, run: Path, on_progress) -> None:
        try:
            play(trial, run, on_progress)
        finally:
            hours.append(1 + max(int(row["hour"]) for row in rows_of(run / "radio.csv")))

    play, hours = Trial.play_calm, []
    monkeypatch.setattr(Trial, "play_calm", play_and_note)
    monkeypatch.setattr(calm_run, "FRAMES_PER_HOUR", 10)
    write_rows(tmp_path / "site.csv", "id,x,y", [(n, 5 * n, 5 * (n % 2)) for n in range(10)])
    options = "-k", 20, "--quorum", 3, "--holders", 2, "--range-m", 140
    told = told_in_json("plan", tmp_path / "site.csv", *options, *QUICKLY, "--out", tmp_path / "plan")
    assert told["verdict"].endswith("not met: Frames.") and len(told["tried_in_vain"]) == 2
    assert hours == [2, 1, 1]


def test_battery_lives_come_with_that_of_the_mote_that_can_be_deployed(bench) -> None:
    """40,000 J at 56.4 mW."""
    out, result = bench
    said = "never sleeps. Its radio alone empties a battery of 40,000 J in 8.2 days"
    assert said in result.output
    assert said in page_of(out).partition('id="hardware"')[2].partition("</section>")[0]
    frostline("report", out / "as-given")
    for page in page_of(out), (out / "as-given/report.html").read_text():
        assert "Battery, as deployed</dt><dd><b>8.2 days" in page and "First battery</dt>" not in page


def test_it_says_what_a_range_asks_of_the_radio_that_it_prices(bench) -> None:
    """40.2 + 33 log 140 = 111 dB, and a CC2420 has 95."""
    out, result = bench
    said = "priced for a CC2420 at 0 dBm. This range takes about 16 dB more"
    assert said in result.output and said in page_of(out)


@pytest.mark.long
def test_a_long_narrow_site_is_told_what_it_does_withstand(tmp_path: Path) -> None:
    """A quarter of its length is more than four ranges."""
    corners = [(10.75, 46.8), (10.77, 46.8), (10.77, 46.8009), (10.75, 46.8009), (10.75, 46.8)]
    write_rows(tmp_path / "strip.csv", "longitude,latitude", corners)
    site = tmp_path / "strip.csv", "-k", 40, "--range-m", 80, "--loss", 0.1, *QUICKLY
    told = told_in_json("plan", *site, "--out", tmp_path / "plan")
    assert (told["holds"], told["remedies"]) == (False, [])
    weaker = told["weaker_trial"]
    assert f"passes that weaker trial with {' '.join(weaker)}" in page_of(tmp_path / "plan")
    again = frostline("plan", *site, *weaker, "--out", tmp_path / "again")
    assert again.exit_code == 0
    assert f"passes, but only if no landslide buries over {weaker[-1]}% of the motes" in again.output


@pytest.mark.long
def test_a_failure_that_the_simulated_landslides_miss_fails_the_plan(tmp_path: Path) -> None:
    """None of the first 32 is among the 26 in 1,000 that cut off a side of the cirque."""
    site = CIRQUE, "-k", 40, "--range-m", 140, *QUICKLY
    told = told_in_json("plan", *site, "--out", tmp_path / "plan")
    assert (told["holds"], told["verdict"]) == (False, LOSS_FAILS)
    assert (told["landslide"]["failing"], told["landslide"]["failing_percent"]) == (0, 2.6)
    assert "2.6% of landslides fail" in page_of(tmp_path / "plan") and told["remedies"]
