"""Planning, on two lobes that are joined by a neck."""

import json
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest
import shapely
from click.testing import Result

from frostline.csv_files import parse_as, rows_of, write_rows
from frostline.errors import UserError
from frostline.formats.origin import Origin
from frostline.formats.survey import DIRECT
from frostline.mote.link_layers.table import DEFAULT_SLEEPING
from frostline.plan.calm_run import CalmRun, play
from frostline.plan.necks import find_necks
from frostline.plan.proposal import Options, read_proposal
from frostline.plan.site import Site
from frostline.plan.survey_plan import SurveyPlan
from frostline.record.events import RadioRow
from frostline.record.processor import estimated_bytecodes
from frostline.sim.scenario.placement import links_within
from frostline.sim.scenario.resolve import load_scenario, resolve_scenario
from frostline.sim.scenario.resolved import Basin
from tests.support.commands import frostline
from tests.support.report.browser import PHONE_PX, opened
from tests.support.stub_motes import scenario, write_toy

pytestmark = pytest.mark.slow

RANGE_M, QUORUM = 45, 46
LOBE = [(30.0 * column, 30.0 * row) for column in range(7) for row in range(12)]
LOBES = [*LOBE, *((x + 280, y) for x, y in LOBE)]
NECK = [(205.0, 0.0), (230.0, 0.0), (255.0, 0.0)]
OUTLINE = Path(__file__).parents[2] / "scenarios" / "long-tongue.geojson"


def site_of(places: list[tuple[float, float]], ground: shapely.Geometry | None = None) -> Site:
    return Site.of(Basin(places, [100.0] * len(places), links_within(np.array(places), RANGE_M, 0.1)), ground)


def plan(
    folder: Path, places: list[tuple[float, float]], *options: object, radio: str | None = "ideal"
) -> Result:
    write_rows(folder / "site.csv", "id,x,y", [(mote, *place) for mote, place in enumerate(places)])
    arguments = ["plan", folder / "site.csv", "--range-m", RANGE_M, "--out", folder / "plan", "--jobs", 1]
    return frostline(*arguments, "--loss", 0.1, *(["--radio", radio] if radio else []), *options)


@pytest.fixture(scope="module")
def made(tmp_path_factory: pytest.TempPathFactory) -> dict:
    options = "-k", 85, "--tries", 0, "--json"
    result = plan(tmp_path_factory.mktemp("neck"), LOBES + NECK, *options)
    assert result.exit_code == 1  # since a landslide can bury the neck
    return json.loads(result.output)


@pytest.mark.parametrize("width", [1, 2])
@pytest.mark.parametrize("link_layer", [DIRECT, DEFAULT_SLEEPING])
def test_a_neck_is_found_with_its_width(width: int, link_layer: str) -> None:
    bridge = [(x, y + 30 * row) for x, y in NECK for row in range(width)]
    neck = find_necks(replace(site_of(LOBES + bridge), link_layer=link_layer), QUORUM)[0]
    assert 150 <= neck.place_m[0] <= 330
    assert neck.place_m[1] <= 60
    assert neck.width == width
    assert len(LOBE) / 2 < neck.beyond <= len(LOBE)


def test_open_ground_has_no_neck() -> None:
    assert find_necks(site_of([(30.0 * (n // 14), 30.0 * (n % 14)) for n in range(196)]), QUORUM) == []


def test_ground_out_of_range_is_counted() -> None:
    assert site_of(LOBES, shapely.box(0, 0, 180, 330)).covered == pytest.approx(1)
    assert site_of(LOBE, shapely.box(0, 0, 880, 330)).covered == pytest.approx(0.25, abs=0.01)


@pytest.mark.tour
def test_a_landslide_on_the_neck_fails_a_plan_that_is_sound_when_calm(made: dict) -> None:
    assert made["as_given"]["holds"] and not made["holds"]
    assert made["landslide"]["cut_off"] > len(LOBE) / 3
    assert (made["landslide"]["holds"], made["landslide"]["sealed_percent"]) == (False, 0)
    assert made["files"] == []
    assert "give --origin LON,LAT" in Path(made["map"]).read_text()


def test_the_folder_holds_a_season_on_the_same_motes(made: dict) -> None:
    folder = Path(made["map"]).parent
    basin = load_scenario(folder / "scenario.toml").basin
    assert basin.positions_m == LOBES + NECK
    assert all(basin.links)


def test_the_map_in_a_browser(made: dict) -> None:
    with opened(Path(made["map"]), PHONE_PX) as page:
        before = page.picture()
        page.press("Landslide")
        assert page.picture() != before
        page.press("Layout")
        assert page.legend() == {"joined": len(LOBES + NECK)}
        assert page.overflow_px() == 0


@pytest.mark.long
def test_by_default_the_radio_sleeps_and_batteries_pay_a_sleep_current(tmp_path: Path) -> None:
    options = "-k", 30, "--hours", 3, "--battery-j", 100, "--sleep-ua", 20, "--tries", 0, "--json"
    told = json.loads(plan(tmp_path, LOBE, *options, radio=None).output)
    assert told["link_layer"] == load_scenario(tmp_path / "plan/scenario.toml").link_layer == DEFAULT_SLEEPING
    later_mj = np.zeros(len(LOBE))
    for row in rows_of(tmp_path / "plan/as-given/radio.csv"):
        spent_mj = float(row["energy_mj"]) + 35 * estimated_bytecodes(parse_as(RadioRow, row)) / 1e6
        later_mj[int(row["mote"])] += spent_mj / 2 * (row["hour"] != "0")
    given = told["as_given"]
    assert given["batteries"]["first_hours"] == pytest.approx(100_000 / (later_mj.max() + 20 * 3 * 3.6))
    assert {budget["name"]: budget["holds"] for budget in given["budgets"]}["Radio time"]
    assert "216 mJ an hour more for a sleep current of 20 µA" in (tmp_path / "plan/plan.html").read_text()


@pytest.mark.parametrize(
    ("keys", "asked", "link_layer"),
    [
        ({}, None, DEFAULT_SLEEPING),
        ({}, "ideal", DIRECT),
        ({"model": "ideal"}, None, DIRECT),
        ({"model": "ideal"}, "cc2420", DEFAULT_SLEEPING),
        ({"link_layer": "csma"}, None, "csma"),
    ],
)
def test_a_scenario_is_planned_on_the_radio_that_is_named(tmp_path: Path, keys, asked, link_layer) -> None:
    path = write_toy(tmp_path, radio={"neighbours": 3, "loss": 0} | keys)
    assert read_proposal(path, Options(), asked).scenario.link_layer == link_layer


def test_budgets_that_fail_say_what_to_do(tmp_path: Path) -> None:
    settings = "--quorum", 46, "--holders", 40  # the defaults, which so few motes are not given unasked
    result = plan(tmp_path, [*LOBE[:30], (900.0, 0.0)], "-k", 40, "--hours", 2, *settings)
    assert result.exit_code == 1
    for words in ("fails: 1 mote cut off", "fails: 0% within", "fails: 19 for 46", "for quorum: add motes"):
        assert words in result.output
    assert "Not every budget holds" in (tmp_path / "plan" / "plan.html").read_text()
    with pytest.raises(UserError, match="is in use"):
        plan(tmp_path, LOBE, "-k", 40)


def test_the_flash_needed_is_not_lowered_by_hours_that_have_expired(tmp_path: Path) -> None:
    """A short run is rewritten as 200 hours whose flash was full by the end of the first window."""
    season = resolve_scenario(scenario(name="long", hours=2, motes=60, k=30, neighbours=12, loss=0.1))
    site, run = Site.of(season.basin, None), tmp_path / "run"
    play(season, site, 2, run, lambda _: None)
    (run / "run.json").write_text(json.dumps({"hours": 200, "lag_s": 0}))
    ledger = [f"{n / 30},0,00,accepted,{n},{n / 30 + 0.01}," for n in range(200 * 30)]
    (run / "ledger.csv").write_text(
        "\n".join(["at,mote,payload,outcome,reading,sealed_at,expired_at", *ledger])
    )
    with (run / "radio.csv").open("a") as radio:
        radio.writelines(f"{hour},0,0,0,0,0,0,{240 * 1024},0\n" for hour in (47, 199))
    (flash,) = (budget for budget in CalmRun(site, run).budgets if budget.name == "Flash")
    assert not flash.holds
    assert "take 212 of the 199" in flash.detail


@pytest.mark.long
def test_hours_past_the_end_of_a_scenarios_readings_are_refused(tmp_path: Path) -> None:
    proposal = read_proposal(OUTLINE, Options(motes=50, readings_per_hour=9, range_m=600))
    traffic = {hour: proposal.scenario.offers_in(hour) for hour in range(2)}
    proposal = replace(proposal, scenario=replace(proposal.scenario, traffic=traffic))
    with pytest.raises(UserError, match="readings last 2 hours, and --hours is 3"):
        SurveyPlan(proposal, tmp_path / "plan", hours=3)
    assert not (tmp_path / "plan").exists()
    assert SurveyPlan(proposal, tmp_path / "plan", hours=2).calm


def test_a_plan_keeps_the_settings_in_its_run_and_in_the_scenario_that_it_leaves(tmp_path: Path) -> None:
    settings = "--quorum", 3, "--holders", 2, "--window-hours", 168, "--range-m", 100  # no loss splits it
    result = plan(tmp_path, LOBE[:3] + LOBE[12:15], "-k", 6, "--hours", 3, *settings)
    assert result.exit_code == 0, result.output
    assert "168 hours take" in result.output
    scenario = load_scenario(tmp_path / "plan" / "scenario.toml")
    assert (scenario.quorum, scenario.holders, scenario.window_hours, scenario.hours) == (3, 2, 168, 170)


def test_of_measured_links_only_those_good_both_ways_count(tmp_path: Path) -> None:
    layout, links = tmp_path / "site.csv", tmp_path / "links.csv"
    layout.write_text("id,x,y\n0,0,0\n1,30,0\n2,100,0\n3,0,200\n")
    links.write_text("src,dst,delivery\n0,1,0.8\n1,0,0.8\n1,2,0.9\n2,1,0.4\n0,3,1\n")
    site = read_proposal(layout, Options(readings_per_hour=9, links=links)).site
    assert site.graph.largest_part().tolist() == [True, True, False, False]
    assert (site.range_m, site.delivery) == (pytest.approx(30), 0.8)


def test_an_outline_gets_its_origin_and_the_links_that_its_options_ask_for() -> None:
    usual = Options(motes=200, readings_per_hour=50, range_m=300, seed=4)
    changes = {}, {"shadowing": "rough"}, {"shadowing": "harsh"}, {"seed": 5}, {"loss": 0.2}
    default, rough, harsh, reseeded, even = (
        read_proposal(OUTLINE, usual._replace(**change)).site.basin for change in changes
    )
    assert default.geography.origin == Origin.of_box(20, 70, 70.03193)
    assert default == rough
    assert harsh.links != default.links != reseeded.links
    assert even.links == links_within(np.array(even.positions_m), 300, 0.2)


@pytest.mark.parametrize(
    ("path", "options", "message"),
    [
        (OUTLINE, Options(motes=9), "-k is missing"),
        (OUTLINE, Options(9, 9), "range is missing"),
        (OUTLINE, Options(9, 9, power_dbm=0), "range is missing"),
        (OUTLINE, Options(9, 9, range_m=5, power_dbm=0), "--power-dbm is given"),
        (OUTLINE, Options(9, 9, range_m=5, antenna_dbi=3), "--antenna-dbi is given"),
        (OUTLINE, Options(9, 9, power_dbm=15, sensitivity_dbm=-95), "sends at 0 dBm at most"),
        (OUTLINE, Options(9, 9, power_dbm=0, sensitivity_dbm=-100), "hears down to -95 dBm"),
        (OUTLINE, Options(9, 9, range_m=0.1), "no link delivers half"),
        (OUTLINE, Options(1, 9, range_m=200), "no link delivers half"),
        (OUTLINE, Options(None, 9, range_m=5), "a survey has 65,533 at most"),
        (OUTLINE.with_suffix(".toml"), Options(loss=0), "--loss is given"),
        (OUTLINE, Options(200, 50, 300, window_hours=2_000), "`window_hours` is 2000"),
        (Path("absent.csv"), Options(readings_per_hour=9), "absent.csv"),
    ],
)
def test_misuse(path: Path, options: Options, message: str) -> None:
    with pytest.raises(UserError, match=message):
        read_proposal(path, options)


def test_the_plan_says_how_long_the_motes_hold(made: dict) -> None:
    assert made["holding_time"]["promised_hours"] == 48 < made["holding_time"]["flash_hours"]
    assert "promised to hold 2 days" in Path(made["map"]).read_text()
