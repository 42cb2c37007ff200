"""A survey's own quorum, holders and window: what is refused, what seals, and what the checker catches."""

import re
from dataclasses import replace
from math import comb
from pathlib import Path
from typing import Any

import pytest

from frostline.audit.check import check_run
from frostline.csv_files import rows_of
from frostline.errors import UserError
from frostline.formats.survey import DEFAULT_HOLDERS, DIRECT, Survey, quorum_of
from frostline.formats.survey_file import read_survey, write_survey
from frostline.mote import thin_bound
from frostline.mote.link_layers.table import DEFAULT_SLEEPING
from frostline.mote.mote import Mote
from frostline.mote.ports import MoteFactory
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.mote.seal_bound import backed_needed, spare_for_zeros
from frostline.mote.settings import check_settings, shaped
from frostline.mote.sizes import room_of, shape_of
from frostline.plan.proposal import Options, read_proposal
from frostline.record.figures import figures_of
from frostline.sim.scenario.resolve import load_scenario, resolve_scenario
from frostline.sim.scenario.resolved import ResolvedScenario
from frostline.sim.simulator import Simulator
from tests.support.commands import frostline
from tests.support.ram_tables import packed_bytes
from tests.support.small_mesh import breaches, play_mesh
from tests.support.stub_motes import write_toy

BENCH = Path(__file__).parents[2] / "scenarios" / "bench.toml"
FULL_SIZE = Survey("full", 3_000, 800, DEFAULT_PROTOCOL, bytes(32))
CARRIED = 2_100
BOARD = {"link_layer": DEFAULT_SLEEPING}
SMALL_SITE = {"holders": 8, "record_bytes": 28, "flash_bytes": 4 << 20, **BOARD}
FIELDS = {"quorum": "chosen_quorum"}  # where a survey's field is not named as the scenario's key


def survey_of(motes: int, k: int, **settings: int) -> Survey:
    changes: dict[str, Any] = {FIELDS.get(key, key): value for key, value in settings.items()}
    return replace(FULL_SIZE, **{"deployed": motes, "readings_per_hour": k} | changes)


def is_accepted(survey: Survey) -> bool:
    try:
        check_settings(survey)
    except UserError:
        return False
    return True


@pytest.mark.parametrize(
    ("motes", "k", "settings", "mends"),
    [
        (3_000, 800, {"quorum": 100}, {"quorum": 154, "readings_per_hour": 519}),
        (3_000, 800, {"quorum": 2_500}, {"quorum": 2_249}),
        (12_000, 3_200, {"quorum": 300}, {"quorum": 847, "readings_per_hour": 1_132}),
        (1_000, 3_200, {"quorum": 700}, {"readings_per_hour": CARRIED}),
        (
            3_000,
            800,
            {"quorum": 300, "window_hours": 720},
            {"window_hours": 319, "readings_per_hour": 310, "flash_bytes": 786_432},
        ),
        (3_000, 800, {"holders": 2_000}, {"holders": 1_908}),
        (3_000, 3_599, {"quorum": 920}, {"readings_per_hour": CARRIED}),
        (3_000, 4_000, {"quorum": 920, "record_bytes": 28}, {"readings_per_hour": 3_990}),
        (3_000, 6_000, {"quorum": 920, **BOARD}, {"readings_per_hour": 3_700}),
        (3_000, 12_000, {"quorum": 920, "record_bytes": 28, **BOARD}, {"readings_per_hour": 6_600}),
        (3_000, 12_000, {"quorum": 920, "record_bytes": 8, **BOARD}, {"readings_per_hour": 6_600}),
        (3_000, 6_000, {"quorum": 920, "record_bytes": 40, **BOARD}, {"readings_per_hour": 5_232}),
        (2_000, 3_700, {"quorum": 920, **BOARD}, {"readings_per_hour": CARRIED}),
        (30_000, 8_000, {}, {"readings_per_hour": 3_200}),
        (6, 6, {"holders": 3}, {"quorum": 4}),
        (6, 6, {"quorum": 3}, {"holders": 5}),
        (6, 300, {"quorum": 3, "holders": 3, "window_hours": 2}, {"quorum": 4, "readings_per_hour": 255}),
        (25, 1_601, {"quorum": 12, **SMALL_SITE}, {"quorum": 13, "readings_per_hour": 1_600}),
        (100, 3_001, {"quorum": 50, **SMALL_SITE}, {"readings_per_hour": 3_000}),
        (100, 3_000, {"quorum": 50, **SMALL_SITE, "link_layer": DIRECT}, {"readings_per_hour": 1_150}),
        (600, 1_800, {"quorum": 300}, {"quorum": 347, "readings_per_hour": 1_558}),
    ],
)
def test_a_refusal_offers_mends_that_are_each_accepted(
    motes: int, k: int, settings: dict[str, int], mends: dict[str, int]
) -> None:
    with pytest.raises(UserError, match=r"\A.*\Z") as refusal:
        check_settings(survey_of(motes, k, **settings))
    subject = re.match(r"`(\w+)`|", str(refusal.value))[1]
    offered = re.findall(r"make (?:it|`(\w+)`) (\d+)", str(refusal.value))
    assert {key or subject: int(value) for key, value in offered} == mends
    for key, value in mends.items():
        check_settings(survey_of(motes, k, **settings | {key: value}))


@pytest.mark.parametrize(("motes", "k"), [(3_000, 800), (10_000, 2_667), (12_000, 3_200), (30_000, 800)])
def test_the_large_runs_that_seal_in_time_are_accepted(motes: int, k: int) -> None:
    assert is_accepted(survey_of(motes, k))


@pytest.mark.slow
@pytest.mark.parametrize("k", [1_001, 1_199, 1_800, CARRIED])
def test_every_k_up_to_the_measured_one_is_accepted_with_no_stripes(k: int) -> None:
    assert is_accepted(survey := survey_of(3_000, k, quorum=920)) and survey.stripes == 1


@pytest.mark.slow
def test_each_command_refuses_a_k_that_the_radio_cannot_carry(tmp_path: Path) -> None:
    (scenario := tmp_path / "full.toml").write_text(
        'name = "full"\nseed = 1\nhours = 1\nreadings_per_hour = 3599\nquorum = 920\n'
        "[basin]\nmotes = 3000\n[radio]\nneighbours = 10\nloss = 0.1\n"
    )
    settings = "--motes", 3_000, "--quorum", 920, "--readings-per-hour"
    for command, k, most in (
        (("sim", scenario, "--out"), 3_599, CARRIED),
        (("survey", "new", *settings, 3_599), 3_599, CARRIED),
        (
            ("plan", BENCH.with_name("cirque.geojson"), "--range-m", 40, *settings, 3_701, "--out"),
            3_701,
            3_700,
        ),
        (("survey", "new", "--radio", "coprocessor", *settings, 3_701), 3_701, 3_700),
    ):
        with pytest.raises(UserError, match=f"cannot seal {k:,} readings an hour in time; .* {most} or less"):
            frostline(*command, tmp_path / "out")
        assert not (tmp_path / "out").exists()


@pytest.mark.slow
@pytest.mark.parametrize(("record_bytes", "top", "most"), [(64, 3_700, CARRIED), (28, 6_600, 3_990)])
def test_the_top_rates_are_refused_on_the_cc2420(record_bytes: int, top: int, most: int) -> None:
    def resolved(k: int, model: str, **more: Any) -> ResolvedScenario:
        site = {"name": "full", "seed": 1, "hours": 1, "basin": {"motes": 3_000}}
        settings = {"readings_per_hour": k, "record_bytes": record_bytes, "quorum": 920}
        return resolve_scenario(site | settings | more | {"radio": {"shadowing": "rough", "model": model}})

    raised = [{"at": 0.5, "change": {"readings_per_hour": most + 1}}]
    for refused in (
        lambda: resolved(most + 1, "cc2420"),
        lambda: resolved(top, "board").on_radio("cc2420"),
        lambda: resolved(most, "cc2420", flight=raised),
    ):
        with pytest.raises(UserError, match=f"on the cc2420.* {most} or less, or use the board$"):
            refused()
    with pytest.raises(UserError, match=f" {most} or less$"):
        resolved(top + 1, "cc2420")
    assert resolved(most, "cc2420").board is None


@pytest.mark.slow
def test_a_plan_takes_the_board_only_for_a_rate_that_needs_it(tmp_path: Path) -> None:
    rows = (f"{mote},{30 * (mote % 60)},{30 * (mote // 60)}\n" for mote in range(3_000))
    (layout := tmp_path / "layout.csv").write_text("id,x,y\n" + "".join(rows))
    for k, is_board in (CARRIED, False), (CARRIED + 1, True):
        proposal = read_proposal(layout, Options(readings_per_hour=k, quorum=920, range_m=50))
        assert (proposal.scenario.board is not None) == is_board


def test_a_survey_that_was_made_with_such_a_k_still_opens(tmp_path: Path, monkeypatch) -> None:
    with monkeypatch.context() as before:
        before.setattr("frostline.mote.settings._is_carried", lambda _: True)
        frostline("survey", "new", tmp_path, "--motes", 3_000, "--readings-per-hour", 3_599, "--quorum", 920)
    assert read_survey(tmp_path / "survey.toml").readings_per_hour == 3_599
    provisioned = frostline("provision", tmp_path / "survey.toml", "--motes", 0, "--out", tmp_path / "motes")
    assert provisioned.exit_code == 0


def test_a_scenario_is_refused_by_its_file_before_anything_starts() -> None:
    table = {"name": "few", "seed": 1, "hours": 1, "readings_per_hour": 80, "quorum": 5}
    table |= {"basin": {"motes": 100}, "radio": {"neighbours": 10, "loss": 0.1}}
    with pytest.raises(UserError, match=r"few\.toml: `quorum` is 5"):
        resolve_scenario(table, Path("few.toml"))


@pytest.mark.slow
@pytest.mark.parametrize(("motes", "k"), [(6, 6), (64, 40), (300, 80), (3_000, 800), (8_000, 1_600)])
def test_every_accepted_setting_fits_and_seals_with_two_thirds_of_a_quorum_silent(motes: int, k: int) -> None:
    quorums = {max(round(share * k), 1) for share in (0.1, 0.2, 0.25, 0.375, 0.5, 0.75, 1.5, 2.5)}
    surveys = [
        survey_of(motes, k, quorum=quorum, holders=holders, window_hours=window_hours)
        for quorum in quorums
        for holders in (1, motes // 5)
        for window_hours in (12, 48, 168)
    ]
    accepted = list(filter(is_accepted, surveys))
    assert len(accepted) >= 10
    for survey in accepted:
        config = shaped(survey).config_of(0)
        shape = shape_of(config)
        roster = config.stripe_motes
        silent = 2 * config.quorum // 3
        plan = thin_bound.choose_with_slack(
            roster - silent, silent, shape, config.quorum, thin_bound.PART_BYTES_MAX
        )
        blind, spare = plan.blind_max(), thin_bound.spare_holders(config.holders, plan.coding)
        assert backed_needed(roster, roster, config.quorum, blind, config.holders, spare) <= roster - silent
        assert (survey.window_hours + 2) * room_of(config).hour_bytes < 56 * 4_040
        for link_layer in DIRECT, DEFAULT_SLEEPING:
            assert sum(packed_bytes(replace(config, link_layer=link_layer), shape).values()) <= 64 * 1024


@pytest.mark.parametrize("holders", [1, 4, 40, 41, 100, 1_000])
def test_zero_coefficients_all_but_never_use_up_the_spare_holders(holders: int) -> None:
    spare = spare_for_zeros(holders)
    assert comb(holders + spare, spare + 1) * 2**50 < 256 ** (spare + 1)


def test_the_larger_field_is_taken_where_the_smaller_has_too_few_rows() -> None:
    def degree(motes: int, k: int, **settings: int) -> int:
        return shape_of(survey_of(motes, k, **settings).config_of(0)).degree

    assert degree(3_000, 800) == degree(3_000, 800, quorum=1_400) == 1
    assert (degree(3_000, 800, quorum=300), degree(300, 80, quorum=60)) == (2, 1)
    assert degree(3_000, 200) == degree(3_000, 200, window_hours=168)


def test_the_survey_file_carries_the_settings(tmp_path: Path) -> None:
    path = tmp_path / "survey.toml"
    survey = survey_of(3_000, 200, quorum=300, holders=7, window_hours=168)
    write_survey(path, survey)
    assert read_survey(path) == survey
    path.write_text(path.read_text().replace("holders = 7\n", ""))
    with pytest.raises(UserError, match="holders is missing"):
        read_survey(path)


@pytest.mark.slow
def test_a_bench_of_six_seals_and_any_three_decode(tmp_path: Path) -> None:
    Simulator(load_scenario(BENCH), tmp_path, DEFAULT_PROTOCOL).run()
    findings = check_run(tmp_path)
    assert not any(finding.breaches for finding in findings.values())
    assert findings["2"].figures["quorums_decoded"]
    assert findings["7"].figures["newest_sealed_hour"] > 4, "sealing stopped when two motes died"


def misconfigured(**config: int) -> MoteFactory:
    return lambda given, *rest: Mote(replace(given, **config), *rest)


@pytest.mark.slow
def test_fewer_motes_than_a_quorum_seal_nothing_and_are_told_so(tmp_path: Path) -> None:
    """The bound would allow all of them to be blind, and they were."""
    season = write_toy(tmp_path, motes=60, k=200, neighbours=10, hours=1.5)
    told = frostline("sim", season, "--out", tmp_path / "run").stderr
    assert {row["sealed_at"] for row in rows_of(tmp_path / "run/ledger.csv")} == {""}
    assert "a quorum is 230 and there are 60 motes, so nothing will seal" in told


@pytest.mark.long
def test_a_low_quorum_decodes_and_the_adversary_catches_motes_that_assume_the_default(tmp_path: Path) -> None:
    season = {"motes": 600, "k": 160, "quorum": 60, "flight": [{"at": 2}]}
    play_mesh(tmp_path / "sound", **season)
    assert figures_of(tmp_path / "sound").sealed > 100
    assert not breaches(tmp_path / "sound")
    play_mesh(tmp_path / "buggy", factory=misconfigured(quorum=quorum_of(160)), **season)
    assert "adversary" in " ".join(breaches(tmp_path / "buggy")["2"])


@pytest.mark.slow
def test_more_holders_are_waited_for_and_the_check_catches_motes_that_assume_forty(tmp_path: Path) -> None:
    """Of 120 motes, 25 are down. That leaves enough for the quorum, but not for 100 holders."""
    season = {"motes": 120, "quorum": 80, "holders": 100, "hours": 1.4, "flight": [{"at": 1.4}]}
    season["fault"] = [{"at": 0, "kind": "crash", "until": 2, "motes": list(range(25))}]
    play_mesh(tmp_path / "sound", **season)
    assert not figures_of(tmp_path / "sound").sealed
    play_mesh(tmp_path / "buggy", factory=misconfigured(holders=DEFAULT_HOLDERS), **season)
    assert "fewer than 100" in " ".join(breaches(tmp_path / "buggy")["1"])


@pytest.mark.long
def test_a_window_of_a_week_outlasts_five_days_without_a_flight_and_a_landslide(tmp_path: Path) -> None:
    landslide = [
        {"at": 170, "kind": "destroy", "disc": {"x": 0, "y": 0, "fraction": 0.25}},
        {"at": 170, "kind": "destroy", "fraction": 0.15},
    ]
    season = {"motes": 30, "k": 8, "quorum": 12, "holders": 8, "window_hours": 168}
    play_mesh(tmp_path, hours=170.1, fault=landslide, flight=[{"at": 50}, {"at": 170.01}], **season)
    findings = check_run(tmp_path)
    assert not any(finding.breaches for finding in findings.values())
    assert figures_of(tmp_path).sealed > 168 * 8
    assert not [note for note in findings["2"].notes if "answered" in note], "a flight had no quorum"


def test_a_survey_whose_batches_cannot_be_narrowed_to_grow_is_told_its_limit(tmp_path: Path) -> None:
    settings = "--motes", 1_000, "--readings-per-hour", 1_000, "--quorum", 52, "--flash-bytes", 2**20
    assert "up to 1,209 motes in service" in frostline("survey", "new", tmp_path, *settings).stdout


@pytest.mark.parametrize(("motes", "k", "window", "quorum"), [(9, 28, 58, 3), (12, 12, 131, 6)])
def test_batches_of_one_reading_leave_room_for_the_longest_window_of_0_3_0(motes, k, window, quorum):
    survey = shaped(Survey("small", motes, k, DEFAULT_PROTOCOL, b"", window, quorum, 3))
    assert room_of(survey.config_of(0)).longest_window_hours() >= window
