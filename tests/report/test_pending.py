"""Each cause of a wait, on records written by hand: a strip of 120 motes with a quorum of 25."""

from dataclasses import replace
from pathlib import Path

import pytest

from frostline.assessment.pending import why_pending
from frostline.assessment.reasons import last_reasons
from frostline.assessment.states import Cause
from frostline.audit.history import History
from frostline.audit.necks import binding_necks
from frostline.mote.events import (
    ClockGap,
    FlashFailed,
    LeaveReason,
    Obstacle,
    RoundDecided,
    RoundEnded,
    RoundLeft,
)
from frostline.report.run_report import RunReport
from tests.support.audit.records import roll_call
from tests.support.report.pending import MOTES, OLD, STRIP, K, fault
from tests.support.report.runs import simulate


@pytest.mark.parametrize(
    ("cause", "changes"),
    [
        (Cause.DEAD, {"faults": fault("drained", range(1))}),
        (Cause.LOST, {"faults": fault("wipe", range(1), until=6)}),
        (Cause.DOWN, {"faults": fault("freeze", range(1), until=11)}),
        (Cause.SPLIT, {"faults": fault("partition", range(60, MOTES), until=11)}),
        (Cause.CUT_OFF, {"faults": fault("destroy", range(1, 3))}),
        (Cause.TOO_FEW, {"faults": fault("destroy", range(40, MOTES))}),
        (Cause.TOO_FEW, {"faults": fault("destroy", range(60, MOTES))}),  # a roll call needs more than half
        (Cause.SILENT, {"faults": fault("destroy", range(61, MOTES))}),
        (Cause.SILENT, {"faults": fault("destroy", range(100, MOTES))}),
        (Cause.YOUNG, {"ledger": [OLD._replace(at=8.6)]}),
        (Cause.YOUNG, {"ledger": [OLD._replace(at=7.1)], "faults": fault("destroy", range(110, MOTES))}),
        (Cause.NECK, {"ledger": [OLD, *[OLD._replace(at=6, sealed_at=7)] * 1_400]}),
        (Cause.BACKLOG, {"faults": fault("destroy", range(100, MOTES)), "flights": [roll_call(9, 100)]}),
        (Cause.BURST, {"ledger": [OLD, *[OLD._replace(sealed_at=6)] * K]}),
        (Cause.OVERDUE, {"ledger": [OLD._replace(at=8.4)]}),
    ],
)
def test_a_wait_gets_its_cause(cause: Cause, changes: dict[str, object]) -> None:
    history = History(replace(STRIP, **changes))
    (waiting,) = why_pending(history, binding_necks(history), {"old"}, {})
    assert (waiting.cause, waiting.readings, waiting.recovered) == (cause.value[0], 1, 1)


def test_what_is_settled_or_was_refused_is_not_pending() -> None:
    ledger = [OLD._replace(sealed_at=6), OLD._replace(expired_at=9), OLD._replace(outcome="refused")]
    assert why_pending(History(replace(STRIP, ledger=ledger)), [], (), {}) == []


def ended(nonce: int, sent: int = 1, sealed: int = 0, held_back: int = 0) -> RoundEnded:
    return RoundEnded(nonce, "SEALED", sent, sealed, held_back)


@pytest.mark.parametrize(
    ("events", "words"),
    [
        ([(6, 0, ended(1))], "too few motes voted"),
        ([(6, 0, ended(2))], "too few frames"),
        ([(6, 0, ended(3))], "did not seal all"),  # its root's event was lost
        ([(6, 0, ended(2, sent=0, held_back=1))], "too few frames"),
        ([(6, 0, ended(3, sealed=1, held_back=1))], "held old readings back"),
        ([(6, 0, ended(1)), (7, 0, RoundLeft(2, "GATHERING", LeaveReason.PARENT_LOST))], "lost its way"),
        ([(6, 0, FlashFailed("sync")), (7, 0, ClockGap(9))], "flash failed"),
        ([(4, 0, ended(1)), (6, 1, ended(1)), (7, 0, ended(1, sealed=1))], None),  # none is of this reading
    ],
)
def test_a_wait_gets_the_last_reason_that_its_source_gave(events: list, words: str | None) -> None:
    obstacles = {1: Obstacle.TOO_FEW_VOTES, 2: Obstacle.RELAY_BUDGET}
    roots = [(6, 9, RoundDecided(nonce, "SEALED", obstacles[nonce], 2, 1, 99, 1, 2)) for nonce in obstacles]
    (waiting,) = why_pending(History(STRIP), [], (), last_reasons(events + roots))
    assert [words in text for text in waiting.reasons] == ([True] if words else [])


@pytest.mark.slow
def test_the_page_quotes_real_motes_that_are_too_few_to_seal(tmp_path: Path) -> None:
    run = simulate(tmp_path, hours=2, fault=[{"at": 0.1, "kind": "destroy", "fraction": 0.4}], flight=[])
    assert (
        "the source last reported that too few motes joined its round" in RunReport(run).write().read_text()
    )
