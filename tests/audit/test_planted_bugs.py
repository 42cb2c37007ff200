"""The checks can fail. Each case plays one small season twice, with and without a bug in the mote or the
decoder, and `frostline check` must name the broken promise for the one and nothing for the other."""

import sys
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from typing import Any, NamedTuple

import pytest

from frostline.drone import pollution, verdicts
from frostline.formats import reading
from frostline.formats.frames import RosterRequest
from frostline.formats.records import ReadingState
from frostline.formats.survey import DEFAULT_HOLDERS, MoteConfig
from frostline.mote import seal_bound
from frostline.mote.link.budget import TxBudget
from frostline.mote.mote import Mote
from frostline.mote.protocols import PROTOCOLS
from frostline.mote.repair.freshness import Freshness
from frostline.mote.source import Source
from frostline.mote.storage.log import FlashLog
from frostline.mote.storage.store import Store
from tests.support.commands import frostline
from tests.support.small_mesh import SURVEY, small_mesh, with_dead_flash

Patch = pytest.MonkeyPatch
Season = dict[str, Any]


class Rotten(Mote):
    """A few motes give the drone a flipped bit in each codeword and reading, under a sound tag."""

    def __init__(self, config: MoteConfig, *rest: Any) -> None:
        super().__init__(config, *rest)
        if config.mote in ROTTEN:
            stock, rows, readings = self._view, self._view.rows, self._view.readings
            stock.rows = lambda *which: tuple(map(flipped, rows(*which)))
            stock.readings = lambda which: (own._replace(raw=flipped(own.raw)) for own in readings(which))


def flipped(raw: bytes) -> bytes:
    return raw[:-9] + bytes([raw[-9] ^ 1]) + raw[-8:]


class Babbler(Mote):
    """Mote 0 always has something to say."""

    def handle_timer(self, clock_s: float) -> None:
        for _ in range(60 * (self.config.mote == 0)):
            self.radio.send(RosterRequest(0))
        super().handle_timer(clock_s)


ROTTEN = [3, 4, 5]
LARGER = {"basin": {"motes": 120}}  # more than twice the quorum of 46
LAST_FLIGHT = {"flight": [{"at": 2}]}
# Too short for promise 7 to be owed anything. The motes without flash attend, so the round sets out to seal.
HALF_HOLD = LARGER | {"factory": with_dead_flash(range(60)), "hours": 1, "flight": [{"at": 1}]}
FIFTY_EMPTY = HALF_HOLD | {"factory": with_dead_flash(range(50))}
CRASH = {"fault": [{"at": 1.8, "kind": "crash", "until": 1.81}], "flight": [{"at": 1.82}]}
WIPE = LARGER | LAST_FLIGHT | {"fault": [{"at": 1.98, "kind": "wipe", "fraction": 0.5, "until": 1.99}]}
ROT = LAST_FLIGHT | {"factory": Rotten, "fault": [{"at": 1.9, "kind": "corrupt", "motes": ROTTEN, "bits": 1}]}
TWO_WIPED_ANSWER = {
    "fault": [{"at": 1.98, "kind": "wipe", "motes": [1, 2], "until": 1.99}],
    "flight": [{"at": 2, "motes": [1, 2]}],
}
BABBLE = {"factory": Babbler, "hours": 1}
CALM = LAST_FLIGHT | {"hours": 3}


def replace_everywhere(patch: Patch, real: Any, fake: Any) -> None:
    for name, module in list(sys.modules.items()):
        if name.startswith("frostline.") and getattr(module, real.__name__, None) is real:
            patch.setattr(module, real.__name__, fake)


def seal_on_accepting(patch: Patch) -> None:
    accept = Source.accept

    def hasty(source: Source, payload: bytes) -> str:
        accepted = accept(source, payload)
        source.finalise(source.choose(True, 1.0)[0], ReadingState.SEALED)
        return accepted

    patch.setattr(Source, "accept", hasty)


def pledge_without_storing(patch: Patch) -> None:
    patch.setattr(Store, "add_codeword", lambda *arguments: True)


def seal_at_forty_holders(patch: Patch) -> None:
    replace_everywhere(patch, seal_bound.backed_needed, lambda *arguments: DEFAULT_HOLDERS + 1)


def count_each_mote_twice(patch: Patch) -> None:
    """Wherever a count is held against what a seal needs."""
    needed = seal_bound.backed_needed
    replace_everywhere(patch, needed, lambda *arguments: -(-needed(*arguments) // 2))


def call_a_wiped_mote_current(patch: Patch) -> None:
    patch.setattr(Freshness, "lost_s", lambda freshness: 0)


def skip_the_sync(patch: Patch) -> None:
    patch.setattr(FlashLog, "sync", lambda log: None)


def expire_after_a_minute(patch: Patch) -> None:
    patch.setattr("frostline.mote.source._EXPIRY_MARGIN_S", 60 - SURVEY.window_s)


def return_unverified_values(patch: Patch) -> None:
    replace_everywhere(patch, reading.is_authentic, lambda *arguments: True)


def take_any_answers_for_a_quorum(patch: Patch) -> None:
    judge = verdicts.judge_hours
    replace_everywhere(patch, judge, lambda survey, *rest: judge(replace(survey, readings_per_hour=0), *rest))


def trust_the_first_codewords(patch: Patch) -> None:
    patch.setattr(pollution, "_other_orders", lambda *arguments: ())


def keep_no_frame_budget(patch: Patch) -> None:
    patch.setattr(TxBudget, "spent", lambda budget: 0)


def never_seal(patch: Patch) -> None:
    patch.setattr(Source, "finalise", lambda *arguments: None)


class Case(NamedTuple):
    promise: str
    plant: Callable[[Patch], None]
    season: Season


CASES = [
    Case("1", seal_on_accepting, CALM),
    Case("1", pledge_without_storing, CALM),
    Case("2", seal_at_forty_holders, HALF_HOLD),
    Case("2", seal_at_forty_holders, FIFTY_EMPTY),
    Case("2", count_each_mote_twice, HALF_HOLD),
    Case("2", count_each_mote_twice, FIFTY_EMPTY),
    Case("2", call_a_wiped_mote_current, WIPE),
    Case("3", skip_the_sync, CRASH),
    Case("3", expire_after_a_minute, CALM),
    Case("4", return_unverified_values, ROT),
    Case("4", take_any_answers_for_a_quorum, TWO_WIPED_ANSWER),
    Case("5", trust_the_first_codewords, ROT),
    Case("6", keep_no_frame_budget, BABBLE),
    Case("7", never_seal, CALM),
]


def play_and_check(out: Path, protocol: str, season: Season) -> tuple[int, str]:
    small_mesh(out, protocol, **season).run()
    result = frostline("check", out, "--jobs", "1")
    return result.exit_code, result.output


@pytest.mark.parametrize("protocol", PROTOCOLS)
@pytest.mark.parametrize("case", CASES, ids=lambda case: f"{case.promise}-{case.plant.__name__}")
def test_the_check_names_the_broken_promise(tmp_path: Path, monkeypatch: Patch, case: Case, protocol: str):
    status, output = play_and_check(tmp_path / "sound", protocol, case.season)
    assert status == 0, output
    case.plant(monkeypatch)
    status, output = play_and_check(tmp_path / "buggy", protocol, case.season)
    assert status == 1
    assert f"breach of {case.promise}:" in output
