"""The checks can fail. Each case plays one small season twice, with and without a bug in the mote or the
decoder, and `frostline check` must name the broken promise for the one and nothing for the other."""

import sys
from dataclasses import replace
from functools import partialmethod
from pathlib import Path
from typing import Any

import pytest

from frostline.drone import share_pollution, verdicts
from frostline.drone.runs import MoteLog, Run
from frostline.formats import page_log, reading
from frostline.formats.frames import RosterRequest
from frostline.formats.survey import DEFAULT_HOLDERS, MoteConfig, Survey
from frostline.mote import seal_bound
from frostline.mote.link.budget import TxBudget
from frostline.mote.mote import Mote
from frostline.mote.ports import ReadingEvent
from frostline.mote.source import Source
from frostline.mote.store.pages import Pages
from frostline.mote.store.stream import Entry
from frostline.mote.view import MoteView
from frostline.sim.flash import MemoryFlash
from tests.support.commands import frostline
from tests.support.small_mesh import play_mesh, storing_nothing


class Rotten(Mote):
    """A few motes give the drone a flipped bit in each codeword and reading, under a sound tag."""

    def __init__(self, config: MoteConfig, *rest: Any) -> None:
        super().__init__(config, *rest)
        if config.mote in ROTTEN:
            entries = self._view.entries
            self._view.entries = lambda *which: map(flipped, entries(*which))


def flipped(one: Entry) -> Entry:
    """Visits and outcomes are too short for it."""
    raw = one.record
    return (
        Entry(one.position, raw[:-1] + bytes([raw[-1] ^ 1]), one.is_flagged, one.before) if raw[12:] else one
    )


class Babbler(Mote):
    """Mote 0 always has something to say."""

    def handle_timer(self, clock_s: float) -> None:
        for _ in range(60 * (self.config.mote == 0)):
            self.radio.send(RosterRequest(0))
        super().handle_timer(clock_s)


ROTTEN = [3, 4, 5]
LARGER = {"motes": 120}  # more than twice the quorum of 46
LAST_FLIGHT = {"flight": [{"at": 2}]}
# Too short for promise 7 to be owed anything. The empty motes attend, so the round sets out to seal.
HALF_HOLD = LARGER | {"factory": storing_nothing(range(60)), "hours": 1, "flight": [{"at": 1}]}
FIFTY_EMPTY = HALF_HOLD | {"factory": storing_nothing(range(50))}
CRASH = {"fault": [{"at": 1.8, "kind": "crash", "until": 1.81}], "flight": [{"at": 1.82}]}
WIPE = LARGER | LAST_FLIGHT | {"fault": [{"at": 1.98, "kind": "wipe", "fraction": 0.5, "until": 1.99}]}
ROT = LAST_FLIGHT | {"factory": Rotten, "fault": [{"at": 1.9, "kind": "corrupt", "motes": ROTTEN, "bits": 1}]}
TWO_WIPED_ANSWER = {
    "fault": [{"at": 1.98, "kind": "wipe", "motes": [1, 2], "until": 1.99}],
    "flight": [{"at": 2, "motes": [1, 2]}],
}
BABBLE = {"factory": Babbler, "hours": 1}
CALM = LAST_FLIGHT | {"hours": 3}


def hasty(source: Source, fate: Any, *offer: Any, accept: Any = Source.accept) -> str:
    accepted = accept(source, *offer)
    source.seal(source.choose(True, 1.0)[0])
    source.notices[-1] = ReadingEvent(accepted, fate)
    return accepted


def unsealed_only(view: MoteView, stream: int, start: int, entries: Any = MoteView.entries) -> Any:
    return (one for one in entries(view, stream, start) if stream == page_log.PAGES or not one.is_flagged)


def as_if_unbroken(*given: Any, read: Any = MoteLog.of, **named: Any) -> MoteLog:
    log = read(*given, **named)
    return replace(log, runs=[Run(0, [page for run in log.runs for page in run.pages])])


def without_storing(pages: Pages, *_: Any) -> list[int]:
    pages.reads_back = bool
    return [0]


def halved(*arguments: Any, needed: Any = seal_bound.backed_needed) -> int:
    return -(-needed(*arguments) // 2)


def with_any_quorum(survey: Survey, *rest: Any, judge: Any = verdicts.judge_hours) -> Any:
    return judge(replace(survey, readings_per_hour=0), *rest)


# Each bug is the class or module that it is in, the name that it replaces, and what it puts there.
BUGS = {
    "seal_on_accepting": (Source, "accept", partialmethod(hasty, "sealed")),
    "pledge_without_storing": (Pages, "add_share", without_storing),
    "seal_at_forty_holders": (seal_bound, "backed_needed", lambda *_: DEFAULT_HOLDERS + 1),
    "count_each_mote_twice": (seal_bound, "backed_needed", halved),
    "call_a_wiped_mote_current": (MoteLog, "of", as_if_unbroken),
    "skip_the_sync": (MemoryFlash, "sync", lambda _: None),
    "expire_at_once": (Source, "accept", partialmethod(hasty, "expired")),
    "forget_sealed_readings": (MoteView, "entries", unsealed_only),
    "return_unverified_values": (reading, "is_authentic", lambda *_: True),
    "take_any_answers_for_a_quorum": (verdicts, "judge_hours", with_any_quorum),
    "trust_the_first_codewords": (share_pollution, "other_orders", lambda *_: ()),
    "keep_no_frame_budget": (TxBudget, "spent", lambda _: 0),
    "never_seal": (Source, "seal", lambda *_: None),
}
CASES = [
    ("1", "seal_on_accepting", CALM),
    ("1", "pledge_without_storing", CALM),
    ("2", "seal_at_forty_holders", HALF_HOLD),
    ("2", "seal_at_forty_holders", FIFTY_EMPTY),
    ("2", "count_each_mote_twice", HALF_HOLD),
    ("2", "count_each_mote_twice", FIFTY_EMPTY),
    ("2", "call_a_wiped_mote_current", WIPE),
    ("3", "skip_the_sync", CRASH),
    ("3", "expire_at_once", CALM),
    ("3", "forget_sealed_readings", CALM),
    ("4", "return_unverified_values", ROT),
    ("4", "take_any_answers_for_a_quorum", TWO_WIPED_ANSWER),
    ("5", "trust_the_first_codewords", ROT),
    ("6", "keep_no_frame_budget", BABBLE),
    ("7", "never_seal", CALM),
]


def plant(patch: pytest.MonkeyPatch, owner: object, name: str, fake: object) -> None:
    """Also in every module that has imported the name."""
    real = getattr(owner, name)
    modules = [module for path, module in sys.modules.items() if path.startswith("frostline.")]
    for holder in owner, *modules:
        if holder is owner or getattr(holder, name, None) is real:
            patch.setattr(holder, name, fake)


def play_and_check(out: Path, season: dict[str, Any]) -> tuple[int, str]:
    play_mesh(out, **season)
    result = frostline("check", out, "--jobs", "1")
    return result.exit_code, result.output


@pytest.mark.slow
@pytest.mark.parametrize(("promise", "bug", "season"), CASES)
def test_the_check_names_the_broken_promise(tmp_path, monkeypatch, promise, bug, season):
    status, output = play_and_check(tmp_path / "sound", season)
    assert status == 0, output
    plant(monkeypatch, *BUGS[bug])
    status, output = play_and_check(tmp_path / "buggy", season)
    assert status == 1
    assert f"breach of {promise}:" in output
