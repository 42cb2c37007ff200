"""The checks can fail. Each case plays one small season twice, with and without a bug in the mote or the
decoder, and `frostline check` must name the broken promise for the one and nothing for the other."""

from pathlib import Path
from typing import Any

import pytest

from frostline.formats.frames import RosterRequest
from frostline.formats.survey import MoteConfig
from frostline.mote.mote import Mote
from frostline.mote.store.stream import Entry
from tests.support.audit.planted_bugs import BUGS, plant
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
