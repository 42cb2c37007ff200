"""Whom a real flight visits and when it gives up, and what a mote counts for that evicts beneath it."""

from collections.abc import Iterable
from itertools import count, islice, repeat
from pathlib import Path

import pytest

from frostline.drone.archive import open_archive
from frostline.drone.coverage import Cover
from frostline.drone.encounters import Encounters
from frostline.drone.flight import Flight
from frostline.drone.state import SurveyState
from frostline.formats.call import EXCUSED_MAX, is_call, is_excused, pack_call
from frostline.formats.survey import FRAME_BYTES, HOUR_S
from frostline.formats.visit import in_pieces
from frostline.mote.visit import VisitServer
from tests.support.drone.flights import SURVEY, WIDTH, is_for_shares, served_by, view_of
from tests.support.drone.synthetic import draw_batch

QUORUM = range(SURVEY.quorum)


def encounters(*heard: Iterable[int], wait_s: float = 5) -> Encounters:
    """Each call takes a second, and hears the next of these. The last are heard for ever."""
    calls = [0]

    def call(excused: Iterable[int]) -> set[int]:
        calls[0] += 1
        return set(heard[min(calls[0], len(heard)) - 1]) - set(excused)

    return Encounters(call, lambda: calls[0], wait_s)


def test_each_mote_is_visited_once_when_it_comes_into_reach() -> None:
    meet = encounters([2], [], [2, 9, 0, 1], wait_s=1e9).meet
    assert list(meet([1, 0, 2], lambda _: True)) == [2, 1, 0]


def test_the_wait_begins_again_with_each_new_mote() -> None:
    passing = encounters([], [], [0], [], [], [1], [], [], [], [2], wait_s=3)
    assert list(passing.meet(range(3), lambda _: True)) == [0, 1]
    assert passing.now_s() == 9


def test_and_with_each_new_mote_whose_visit_breaks_off() -> None:
    passing = encounters([0], [], [1], [], [2], [], [3], wait_s=3)
    assert list(passing.meet(range(4), lambda mote: mote == 3)) == [0, 1, 2, 3]


def test_one_pause_of_the_drone_does_not_use_up_the_wait() -> None:
    passing = encounters([], [], [0])
    calls = passing.now_s
    passing.now_s = lambda: calls() + HOUR_S * (calls() > 0)
    assert list(passing.meet([0], lambda _: True)) == [0]


@pytest.mark.parametrize(
    "false_ids", [[], repeat(0), count(10)], ids=["true answers", "one false", "new ids"]
)
def test_radios_that_sleep_at_a_frame_for_another_are_all_visited(false_ids: Iterable[int]) -> None:
    """Mote 0 is dead, and 9 is a guest."""
    living, alert, false = {1, 2, 3, 9}, set[int](), iter(false_ids)

    def call(excused: Iterable[int]) -> set[int]:
        alert.update(living)
        return living - set(excused) | set(islice(false, 1))

    def is_heard(mote: int) -> bool:
        alert.intersection_update([mote])
        return bool(alert)

    def verify(heard: Iterable[int], unheard: Iterable[int]) -> set[int]:
        return set(filter(is_heard, [*unheard, *heard]))

    flight = Encounters(call, count().__next__, 5, verify=verify, radios_sleep=True)
    assert sorted(flight.meet(range(4), is_heard, lambda _: True)) == sorted(living)


def test_a_mote_that_fails_every_visit_keeps_the_drone_neither_from_others_nor_for_ever() -> None:
    met = list(encounters(range(4)).meet(range(4), lambda mote: mote > 1))
    assert met[:4] == [0, 1, 2, 3] and set(met[4:]) == {0, 1}


def test_a_flight_that_is_cut_short_begins_no_other_visit() -> None:
    visited: list[int] = []
    passing = encounters(range(4))
    passing.is_cut_short = lambda: len(visited) == 2
    assert list(passing.meet(range(4), lambda mote: not visited.append(mote))) == [0, 1]


@pytest.mark.slow
def test_a_call_fits_a_frame_and_excuses_only_those_that_it_names() -> None:
    excused = [256 * number + 1 for number in range(EXCUSED_MAX)]
    call = pack_call(excused)
    assert is_call(call) and len(call) <= FRAME_BYTES
    assert [mote for mote in range(1 << 17) if is_excused(call, mote)] == excused


class Link:
    """Made-up motes. Each request takes a second, and mote 0 evicts all as its first fetch is asked for."""

    def __init__(self, rng, *, leaves_reach: bool, evicted_hour: float = 0.0) -> None:
        self.batch = draw_batch(rng, 1, WIDTH)
        same = self.batch.mix(rng)  # so that the batch stays short of rank
        self._servers = {
            mote: VisitServer(SURVEY.key_of(mote), view_of(mote, [same], 2), rng) for mote in QUORUM
        }
        self._evicted = view_of(0, [], evicted_hour) if evicted_hour else None
        self._basin = served_by(self._servers, SURVEY, SurveyState.at_deployment(SURVEY.deployed), 0)
        self._leaves_reach = leaves_reach
        self._is_in_reach = True
        self._now_s = 60.0 * HOUR_S

    def now_s(self) -> float:
        return self._now_s

    def call(self, _excused: Iterable[int]) -> range:
        self._now_s += 1
        self._is_in_reach = True
        return QUORUM

    def ask(self, mote: int, frame: bytes) -> list[bytes]:
        self._now_s += 1
        if self._evicted and is_for_shares(frame):
            self._servers[mote]._view._items, self._evicted = self._evicted._items, None
            self._is_in_reach = not self._leaves_reach
        return in_pieces(self._basin.serve(mote, frame) or b"", FRAME_BYTES) if self._is_in_reach else []

    def cover(self, folder: Path) -> Cover:
        with open_archive(folder / "archive.sqlite", create=True, scratch=True) as archive:
            flight = Flight(self._basin.setup, self, archive)
            list(flight.fly_past(Encounters(self.call, self.now_s, 100)))
            return flight.decoder.cover()


@pytest.mark.slow
@pytest.mark.parametrize("leaves_reach", [False, True])
def test_a_mote_that_evicts_after_giving_its_index_counts_only_from_its_new_horizon(
    rng, tmp_path: Path, leaves_reach: bool
) -> None:
    assert Link(rng, leaves_reach=leaves_reach, evicted_hour=5).cover(tmp_path).since_s == 5 * HOUR_S
