"""The traffic by which a rate is judged, and the verdict on it."""

from collections import Counter
from pathlib import Path

import pytest

from benchmarks.rate import Case, play
from benchmarks.uneven_traffic import loggers_at_once


def test_all_loggers_read_at_once_and_a_few_far_more_often() -> None:
    offers = [offer for hour in loggers_at_once(1_000, 2_000, 28, 10, 1).values() for offer in hour]
    assert len(offers) == pytest.approx(20_000, rel=0.01)
    assert sorted(Counter(offer.at_s for offer in offers).values())[-19] >= 1_000
    counts = [count for _, count in Counter(offer.mote for offer in offers).most_common()]
    assert counts[9] > 5 * counts[10]
    assert len({offer.payload for offer in offers}) == len(offers)


@pytest.mark.long
@pytest.mark.parametrize(("case", "holds"), [("12:300:28", True), ("12:9000:64", False)])
def test_only_a_rate_that_is_carried_holds(case: str, holds: bool, tmp_path: Path) -> None:
    assert play(Case(case, 1, hours=2.5, radio="ideal"), tmp_path).holds == holds
