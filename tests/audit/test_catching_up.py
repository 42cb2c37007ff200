"""With stripes, a mote must copy what sealed in its own, and not what failed there and sealed in another."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from frostline.audit.evidence import FlightEvidence
from frostline.audit.history import History
from frostline.audit.promises.catching_up import CatchingUp
from frostline.audit.record import read_record
from frostline.audit.share_matrix import ShareMatrix, Sums
from frostline.formats.answer import BatchState
from frostline.mote.pages import listing
from frostline.mote.refill.asking import Refill
from tests.support.audit.planted_bugs import plant
from tests.support.mote.scale import STRIPED
from tests.support.small_mesh import CORNER, play_mesh

pytestmark = pytest.mark.slow

# Rounds fail from the landslide to the roll call. Their readings then seal in whichever stripe has its turn.
SEASON = STRIPED | {
    "hours": 5.4,
    "fault": [
        {"at": 0.5, "kind": "destroy", "disc": CORNER},
        {"at": 0.5, "kind": "destroy", "fraction": 0.15},
        {"at": 2.3, "kind": "wipe", "fraction": 0.03, "until": 2.35},
    ],
    "flight": [{"at": 1.5}, {"at": 5.4}],
}


@pytest.fixture(scope="module", autouse=True)
def three_stripes() -> Iterator[None]:
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("frostline.formats.stripes.READINGS_PER_STRIPE", 45)
        patch.setattr("frostline.formats.survey.UNSTRIPED_MOTES_MAX", 0)
        yield


def play_with_failed_pages(out: Path) -> None:
    """The motes hold no page, since a list would otherwise seal each page whose own round had failed."""
    with pytest.MonkeyPatch.context() as patch:
        plant(patch, listing, "can_hold", lambda *_: False)
        play_mesh(out, **SEASON)


@pytest.fixture(scope="module")
def sound_run(tmp_path_factory: pytest.TempPathFactory) -> Path:
    out = tmp_path_factory.mktemp("sound")
    play_with_failed_pages(out)
    return out


def last_evidence(run: Path) -> FlightEvidence:
    history = History(read_record(run))
    return FlightEvidence(history, history.record.flights[-1])


def is_unfilled(evidence: FlightEvidence) -> bool:
    checker = CatchingUp(evidence.history, 1)
    checker.examine(evidence)
    assert checker.finding.figures["refills"]
    assert all("not refilled" in breach for breach in checker.finding.breaches)
    return bool(checker.finding.breaches)


@pytest.mark.long
def test_a_batch_that_failed_need_not_be_copied(sound_run: Path) -> None:
    assert not is_unfilled(last_evidence(sound_run))


@pytest.mark.parametrize("state", [BatchState.SEALED, BatchState.UNSEALED])
def test_it_must_unless_one_is_known_to_have_failed_and_another_to_have_sealed(
    sound_run: Path, state: BatchState
) -> None:
    evidence = last_evidence(sound_run)
    evidence.batches = [
        one._replace(state=BatchState.OPEN) if one.state == state else one for one in evidence.batches
    ]
    assert is_unfilled(evidence)


def test_a_seal_that_too_few_motes_hold_excuses_nobody(sound_run: Path) -> None:
    def thinned(batch: ShareMatrix) -> ShareMatrix:
        first = Sums(batch.sums.coding, batch.holders[:1], batch.sums.rows[:1], batch.sums.weights[:1])
        return batch._replace(sums=first) if batch.state == BatchState.SEALED else batch

    evidence = last_evidence(sound_run)
    evidence.batches = list(map(thinned, evidence.batches))
    assert is_unfilled(evidence)


@pytest.mark.long
def test_a_mote_that_does_not_refill_is_caught(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(Refill, "_begin", lambda _: None)
    play_with_failed_pages(tmp_path)
    evidence = last_evidence(tmp_path)
    assert is_unfilled(evidence)
    # Also if it is judged only by readings that failed in some stripe.
    failed = {number for number, batch in enumerate(evidence.batches) if batch.state == BatchState.UNSEALED}
    evidence.groups = [group for group in evidence.groups if failed.intersection(group.batches)]
    assert is_unfilled(evidence)


@pytest.mark.long
@pytest.mark.parametrize("refills", [True, False])
def test_pages_that_a_list_has_sealed_must_be_copied(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, refills: bool
) -> None:
    """The same season, played by motes that hold pages."""
    if not refills:
        monkeypatch.setattr(Refill, "_begin", lambda _: None)
    play_mesh(tmp_path, **SEASON)
    assert is_unfilled(last_evidence(tmp_path)) != refills
