"""The weathers' benchmark, and the counter of the mote's size."""

from collections import Counter
from hashlib import blake2s
from pathlib import Path

import pytest
from click.testing import CliRunner

from benchmarks.mote_size import size_of
from benchmarks.weathers import __main__ as command
from benchmarks.weathers.seasons import HOURS, SMALL, WEATHERS, Site, calm_twin, write_season
from benchmarks.weathers.table import lines
from benchmarks.weathers.trials import Result, Trial, append_result, measure_seals, play, read_results
from frostline.compiled import source_digest
from frostline.csv_files import rows_of
from frostline.mote.events import RoundStarted
from frostline.record.mote_events import read_mote_events
from frostline.sim.scenario.resolve import load_scenario
from frostline.sim.scenario.resolved import ResolvedScenario, by_pair

pytestmark = pytest.mark.slow

SITE = Site.of(100)
DIGESTS = {
    "fair": "9cf91ad9",
    "blackout": "0b5d9ef6",
    "deaths": "1e00a313",
    "reboots": "85dc321e",
    "burst": "2b1f3471",
    "fading": "8ca4f604",
    "snow": "41de08e4",
    "squall": "274e8bec",
    "landslide": "5fe4419a",
    "crew": "246c9348",
    "fog": "2681989c",
    "flicker": "cdc25a32",
}


def season(folder: Path, name: str, site: Site = SITE) -> ResolvedScenario:
    return load_scenario(write_season(folder, name, site, "rough", 1, {}))


def dead_in(scenario: ResolvedScenario) -> set[int]:
    return {mote for fault in scenario.faults if fault.is_fatal for mote in fault.motes}


def digest(one: ResolvedScenario) -> str:
    keys = "kind", "at_s", "until_s", "motes", "loss", "chance", "minutes"
    faults = [[getattr(fault, key, None) for key in keys] for fault in one.faults]
    flights = [flight.at_s for flight in one.flights]
    drawn = one.name, one.basin.positions_m, one.basin.links, faults, flights, one.traffic
    return blake2s(repr(drawn).encode(), digest_size=4).hexdigest()


def test_a_seed_names_each_weather_for_good(tmp_path: Path) -> None:
    assert {name: digest(season(tmp_path, name)) for name in WEATHERS} == DIGESTS


def test_lopsided_has_one_way_links_and_spells_of_loss_and_of_deaf_hubs(tmp_path: Path) -> None:
    fair, lopsided = season(tmp_path, "fair"), season(tmp_path, "lopsided")
    before, after = by_pair(fair.basin.links), by_pair(lopsided.basin.links)
    usable = [pair for pair in before if min(before[pair], before.get(pair[::-1], 0)) >= 0.5]
    assert len(before) - len(after) == len([pair for pair in usable if pair not in after]) == len(usable) // 8
    spells = [(fault.at_s / 3600, len(fault.motes), fault.loss) for fault in lopsided.faults]
    assert spells == [one for at in (3, 15, 27, 39) for one in ((at, 100, 0.35), (at + 4, 2, 0.85))]
    assert digest(lopsided) == "42b64a60"


@pytest.mark.parametrize("weather", ["deaths", "landslide"])
def test_a_calm_twin_lacks_the_same_motes_from_the_start(tmp_path: Path, weather: str) -> None:
    troubled, calm = season(tmp_path, weather), season(tmp_path, calm_twin(weather))
    assert dead_in(calm) == dead_in(troubled) != set()
    assert [fault.at_s for fault in calm.faults] == [0]
    assert len(calm.flights) == len(troubled.flights)


def test_the_small_basin_s_survivors_are_offered_its_whole_load(tmp_path: Path) -> None:
    slide = season(tmp_path, "landslide", SMALL)
    offers = [offer for hour in range(4, HOURS) for offer in slide.offers_in(hour)]
    assert len(offers) / (HOURS - 4) == pytest.approx(SMALL.readings_per_hour, rel=0.05)
    assert not {offer.mote for offer in offers} & dead_in(slide)


def made_up(trial: Trial, code: str = "code") -> Result:
    return Result(
        trial,
        code,
        busiest_mj=100,
        hourly_mj=[10.0] * HOURS,
        in_time=1,
        p99_minutes=30,
        came_home=1,
        mean_mj=10,
    )


def test_the_table_marks_each_miss_and_gives_the_worst_seed() -> None:
    fair, fog, other_fair, other_fog, torture = results = [
        *(made_up(Trial(name, seed, "cc2420", None, SITE)) for seed in (1, 2) for name in ("fair", "fog")),
        made_up(Trial("--aimed", 7, "cc2420", None)),
    ]
    fog.cleared_hour = other_fog.cleared_hour = 6.5
    other_fog.hourly_mj = [99.0] * 9 + [16.0] * 5
    fog.breaches = {"7": ["late"], "6": ["over"]}
    fog.sealing = {"owed_in_90_minutes": 10_000, "sealed_in_90_minutes": 9_899}
    fog.sealing |= {"owed_in_backlogs": 4, "sealed_in_backlogs": 1}
    fair.busiest_mj, other_fair.busiest_mj = 100, 120
    other_fair.peak_frames, other_fair.p99_minutes = 1_200, 45
    fog.in_time, fog.came_home, fog.p99_minutes = 0.5, 0.9999, None
    torture.error = "KeyError()"
    table = list(lines(results))
    assert (
        "| fair | rough | kept | kept | 100% | 100% | 45 | 0 | 1,200 | 10 (10) | 110 (120) |  |  |" in table
    )
    late = "**late in 1 of 2; 98.9% in time; 25% of a backlog in time**"
    late += " | **6** | 50% | 99.9% | never | 0 | 0 | 10 (10) | 100 (100) | "
    assert f"| fog | rough | {late} | **1.60** |" in table
    assert "| `--aimed --seeds 7` | **raised** | **not checked** |" in table

    fog.cleared_hour = 10.1
    twin = made_up(Trial(calm_twin("deaths"), 1, "cc2420", None, SITE))
    twin.breaches = {"7": ["late"]}
    table = list(lines([*results, twin]))
    assert f"| fog | rough | {late} | **1.60** (early) |" in table
    assert any(row.startswith("| deaths-survivors | rough | **late** |") for row in table)


def test_shards_play_each_run_once_and_go_on_where_they_stopped(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    played: list[Trial] = []

    def sweep(_work: object, trials: list[Trial], _jobs: object) -> list[Result]:
        played.extend(trials)
        return [made_up(trial, source_digest()) for trial in trials]

    def invoke(*words: object) -> str:
        done = CliRunner().invoke(command.weathers, list(map(str, words)), catch_exceptions=False)
        assert done.exit_code == 0
        return done.stdout

    monkeypatch.setattr(command, "sweep", sweep)
    monkeypatch.setattr(command, "code_of", lambda _python: source_digest())
    whole = invoke("play", "--out", tmp_path / "whole")
    everything = Counter(played)
    played.clear()
    files = [tmp_path / name for name in "abc"]
    append_result(files[0], made_up(next(iter(everything)), "an older source"))
    for number, file in enumerate(files, 1):
        invoke("play", "--shard", f"{number}/3", "--out", file)
    assert Counter(played) == everything
    assert whole in invoke("table", *files)

    played.clear()
    files[1].write_bytes(files[1].read_bytes()[:-9])
    invoke("play", "--shard", "2/3", "--out", files[1])
    assert len(played) == 1
    assert len(read_results(files)) == len(everything) + 1


@pytest.mark.long
def test_a_real_weather_and_a_real_torture_give_their_figures() -> None:
    slide = play(None, Trial("landslide", 1, "ideal", None, SITE))
    assert (slide.error, slide.breaches) == ("", {})
    assert 6 < slide.cleared_hour < 12
    assert slide.sealing["owed_in_backlogs"] > 0
    assert slide.busiest_mj > min(slide.hourly_mj) > 0
    torture = play(None, Trial("--aimed --window-hours 4", 2, "ideal", None))
    assert (torture.error, torture.breaches) == ("", {})
    assert torture.sealing["newest_sealed_hour"] > 0
    assert "--clocks belongs" in play(None, Trial("--clocks", 1, "ideal", None)).error


def test_a_season_that_is_cut_short_begins_as_the_whole_one(tmp_path: Path) -> None:
    whole = season(tmp_path, "burst")
    short = load_scenario(write_season(tmp_path, "burst", SITE, "rough", 1, {}, hours=5))
    assert [short.offers_in(hour) for hour in range(5)] == [whole.offers_in(hour) for hour in range(5)]
    assert (short.hours, [flight.at_s / 3600 for flight in short.flights]) == (5, [4.9])


def test_sensors_read_at_once_at_a_rate_that_leaves_the_quorum_alone(tmp_path: Path) -> None:
    twice = season(tmp_path, "twice-150", Site.of(300))
    assert (twice.readings_per_hour, twice.quorum) == (150, 92)
    assert sorted(offer[:2] for offer in twice.offers_in(2)) == [(7_200, mote) for mote in range(300)]


def test_ten_motes_give_a_third_and_three_links_make_the_neck(tmp_path: Path) -> None:
    uneven = season(tmp_path, "uneven", SMALL)
    sources = Counter(offer.mote for hour in range(6) for offer in uneven.offers_in(hour))
    assert 0.33 < sum(count for _, count in sources.most_common(10)) / sources.total() < 0.38
    basin = season(tmp_path, "neck", SMALL).basin
    west = set(sorted(range(300), key=basin.positions_m.__getitem__)[:150])
    assert sum(to not in west for mote in west for to, _ in basin.links[mote]) == 3


def test_every_offer_counts_towards_the_share_in_time(tmp_path: Path) -> None:
    (tmp_path / "faults.csv").write_text("kind,mote\ndestroy,3\n")
    rows = "0,0,accepted,0.5 1,1,accepted,3 1,2,refused, 1,3,accepted, 3,0,accepted,"
    (tmp_path / "ledger.csv").write_text("\n".join(["at,mote,outcome,sealed_at", *rows.split()]))
    measure_seals(result := Result(Trial("fair", 1, None, None), ""), tmp_path, 4)
    assert (result.in_time, result.p99_minutes, result.sealed_hourly) == (0.25, 120, 0.5)


def test_a_backlog_is_what_was_pending_at_the_healing_and_has_drained_at_99_percent(tmp_path: Path) -> None:
    (tmp_path / "faults.csv").write_text("kind,mote\n")
    rows = ["1,0,accepted,2", "4,0,refused,", "4,0,accepted,", "6,0,accepted,9", "3,0,accepted,6.25"]
    rows += ["4,1,accepted,5.5"] * 98
    (tmp_path / "ledger.csv").write_text("\n".join(["at,mote,outcome,sealed_at", *rows]))
    result = made_up(Trial("partition", 1, None, None, SITE))
    measure_seals(result, tmp_path, 12)
    assert "partition, rough, seed 1: 99% of a backlog of 100 took 1.25 hours.\n" in lines([result])
    (cut,) = season(tmp_path, "partition").faults
    assert (cut.at_s / 3600, cut.until_s / 3600, len(cut.motes)) == (3, 5, 33)


@pytest.mark.long
def test_an_owner_dies_in_each_hour_of_the_trouble(tmp_path: Path) -> None:
    result = play(tmp_path, Trial("kill-owner", 1, "ideal", None, Site.of(60), hours=5))
    assert (result.error, result.breaches) == ("", {})
    assert result.came_home > 0.9
    (run,) = tmp_path.glob("*/run")
    deaths = rows_of(run / "faults.csv")
    owners = {mote for _, mote, event in read_mote_events(run) if isinstance(event, RoundStarted)}
    assert [(int(float(row["at"])), int(row["mote"]) in owners) for row in deaths] == [(3, True), (4, True)]


def test_a_constant_is_a_name_in_capitals_with_a_number_in_its_value() -> None:
    source = (
        "_WAIT_S = 5 * 60\nRINGS: tuple = 1, 2, 3\nALIAS = _WAIT_S\nIS_SO = True\n"
        "class Link:\n    TRIES = 4\n    prr = 0.5\n    def wait(self):\n        return 2 * 7 + 1\n"
    )
    assert size_of(source) == {"lines": 9, "constants": 3, "bare numbers": 2}
