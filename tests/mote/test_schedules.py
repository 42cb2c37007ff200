"""The schedules that loggers really keep, under the settings that `survey new` picks for them.

Each season lasts over two windows, with flights, a cut, a refill and a death. Then a slide stops all sealing,
and the busiest source dies some hours later. The seed draws who is hit, and when.
"""

from collections import Counter
from math import inf
from pathlib import Path
from random import Random

import pytest

from frostline.audit.check import check_run
from frostline.formats.limits import HOUR_S
from frostline.formats.survey_file import read_survey
from tests.support.commands import frostline
from tests.support.mote.schedules import Offers, one_source, traffic
from tests.support.small_mesh import play_mesh

MOTES = 12
DEEP = 11  # readings in a profile of 180 thermistors


def all_at_once(every: float, hours: float, first: float, rows: int = 1) -> Offers:
    for turn in range(int((hours - first) / every) + 1):
        yield from ((first + turn * every, mote) for mote in range(MOTES) for _ in range(rows))


def logging(every: str, visited: str = "2days", thermistors: int = 18, each: int = 1) -> tuple[object, ...]:
    return (
        "--motes",
        MOTES,
        "--boreholes",
        each * MOTES,
        "--thermistors",
        thermistors,
        "--every",
        every,
        "--visited",
        visited,
    )


# The options of `survey new`, and the offers by the season's length and a drawn hour of the day.
SCHEDULES = {
    "hourly": (logging("1h"), lambda hours, at: all_at_once(1, hours, 1 + at % 1)),
    "every 6 hours": (logging("6h", "2days", 180, 2), lambda hours, at: all_at_once(6, hours, at, 2 * DEEP)),
    "every 12 hours": (
        logging("12h", "4days", 180, 2),
        lambda hours, at: all_at_once(12, hours, at, 2 * DEEP),
    ),
    "daily": (logging("24h", "3days", 180, 5), lambda hours, at: all_at_once(24, hours, at, 5 * DEEP)),
    "hourly rows handed over daily": (
        logging("1h"),
        lambda hours, at: all_at_once(24, hours, at, 24),
    ),
    "a file beside live readings": (
        logging("1h"),
        lambda hours, at: all_at_once(1, hours, 1 + at % 1),
    ),
    "one source": (
        ("--motes", MOTES, "-k", 216, "--window-hours", 12, "--flash-bytes", 1 << 20, "--quorum", 8),
        lambda hours, _: one_source(210, hours),
    ),
    "very light": (
        logging("10min"),
        lambda hours, at: ((at + 7 * n, n % 2) for n in range(int(hours - at) // 7)),
    ),
}


@pytest.mark.longest
@pytest.mark.parametrize("seed", [1])
@pytest.mark.parametrize("schedule", SCHEDULES)
def test_every_reading_of_a_declared_schedule_leaves_its_mote(tmp_path: Path, schedule: str, seed: int):
    (options, offers_of), rng = SCHEDULES[schedule], Random(f"{schedule} {seed}")
    frostline("survey", "new", tmp_path / "survey", *options)
    survey = read_survey(tmp_path / "survey" / "survey.toml")
    window, first = survey.window_hours, rng.uniform(1, 24)
    slide = first + 24 * ((2.2 * window - first) // 24 + 1) - 1 if window > 24 else 2.2 * window
    hours = slide + 9
    declared = [(round(at, 6), mote) for at, mote in offers_of(hours - 0.1, first)]
    file = [(round(rng.uniform(2, window), 6), 0)] * 1_500 * ("file" in schedule)
    cut, wiped, dead, *buried = rng.sample(range(1, MOTES), MOTES - 1)
    cut_at, wipe_at, death_at = (rng.uniform(start, start + 0.3) * window for start in (0.2, 0.8, 1.2))
    faults = [
        {"at": cut_at, "kind": "partition", "motes": [cut], "until": cut_at + window / 5},
        {"at": wipe_at, "kind": "wipe", "motes": [wiped], "until": wipe_at + 0.1},
        {"at": death_at, "kind": "destroy", "motes": [dead]},
        {"at": slide, "kind": "destroy", "motes": buried[: MOTES - 2 - survey.quorum]},
        {"at": slide + 8, "kind": "destroy", "motes": [0]},
    ]
    met = [{"at": 0.5 + 0.8 * window * turn, "motes": list(range(MOTES))} for turn in range(3)]
    settings = {key: getattr(survey, key) for key in ("quorum", "holders", "flash_bytes", "record_bytes")}
    run = play_mesh(
        tmp_path / "run",
        motes=MOTES,
        k=survey.readings_per_hour,
        window_hours=window,
        hours=hours,
        seed=seed,
        traffic=traffic(tmp_path, declared + file, survey.record_bytes),
        fault=faults,
        flight=[*met, {"at": hours}],
        **settings,
    )
    findings = check_run(tmp_path / "run")
    assert [breach for promise in "237" for breach in findings[promise].breaches] == []
    burst_hours = max(Counter(at for at, _ in declared).values()) / survey.readings_per_hour
    takes = 3 + burst_hours / 4  # a day's readings at once take so small a mesh some six hours
    gone = {wiped: (wipe_at - takes, wipe_at + 0.1), dead: (death_at - takes, inf)}
    unsealed = []
    for entry in run.ledger:
        at, (start, end) = entry.offer.at_s / HOUR_S, gone.get(entry.offer.mote, (0, 0))
        is_of_the_file = file and abs(at - file[0][0]) < 1e-5
        if at < slide - 3 and not (start <= at <= end or is_of_the_file or entry.sealed_at_s):
            unsealed.append((at, entry.offer.mote))
    assert unsealed == []
