"""Each checker can fail: a bug is planted in the mote, its answers or the decoder, and has to be caught."""

import json
import math
import random
import shutil
from collections.abc import Callable, Iterable
from dataclasses import replace
from pathlib import Path
from typing import Any

import pytest

from frostline.audit import evidence
from frostline.audit.check import check_run
from frostline.coding.share_system import Encoder
from frostline.coding.shares import weights_of
from frostline.csv_files import rows_of
from frostline.drone.decode import Decoded, decode
from frostline.drone.pages import PageDecoder
from frostline.drone.streams import pack_items
from frostline.errors import UserError
from frostline.formats import page_log
from frostline.formats.answer import Answer, pack_answer, parse_answer
from frostline.formats.share import Share, pack_share, parse_share
from frostline.formats.survey import MoteConfig, Survey
from frostline.formats.survey_file import read_survey
from frostline.mote.mote import Mote
from frostline.mote.ports import Flash
from tests.support.commands import frostline
from tests.support.small_mesh import (
    FailingFlash,
    breaches,
    breaches_of,
    hasty,
    play_mesh,
    rewrite_rows,
    uncount_lines,
)
from tests.support.stub_motes import scenario

pytestmark = pytest.mark.slow

MOTES, QUORUM, WIPED = 200, 63, 7
SEASON = scenario(name="audited", hours=5, motes=MOTES, k=54, neighbours=10, loss=0.1) | {
    "fault": [{"at": 1.5, "kind": "wipe", "until": 1.6, "motes": [WIPED]}],
    "flight": [{"at": 4.99}],
}


def simulate(folder: Path, mote: Any = None, **changes: Any) -> Path:
    return play_mesh(folder / "run", factory=mote, **SEASON | changes).folder.path


@pytest.fixture(scope="module")
def sound_run(tmp_path_factory: pytest.TempPathFactory) -> Path:
    return simulate(tmp_path_factory.mktemp("sound"))


@pytest.fixture
def run(sound_run: Path, tmp_path: Path) -> Path:
    return shutil.copytree(sound_run, tmp_path / "run")


def rewrite_answers(run: Path, motes: Iterable[int], change: Callable[[Answer], Answer]) -> None:
    survey = read_survey(run / "survey.toml")
    for mote in motes:
        path = run / "flights" / "0" / f"{mote}.bin"
        path.write_bytes(pack_answer(survey, change(parse_answer(survey, path.read_bytes()))))


def emptied(answer: Answer) -> Answer:
    return replace(answer, page_items=page_log.pack_item(b"", 0))


def with_shares(change: Callable[[int, bytes, Share], bytes]) -> Callable[[Answer], Answer]:
    """`change` is given the mote, and the page's name."""

    def changed(mote: int, record: bytes) -> bytes:
        if not record or record[0] & page_log.KIND_BITS != page_log.SHARE:
            return record
        head, share = record[: page_log.NAMED_BYTES], parse_share(record[page_log.NAMED_BYTES :])
        return head + change(mote, page_log.name_in(record), share)

    def rewrite(answer: Answer) -> Answer:
        items = page_log.parse_items(answer.page_items)
        return replace(
            answer, page_items=pack_items((changed(answer.mote, raw), marks) for raw, marks in items)
        )

    return rewrite


@pytest.mark.tour
def test_a_sound_run_keeps_and_tests_every_promise(sound_run: Path) -> None:
    result = frostline("check", sound_run, "--json", "--jobs", "1")
    assert result.exit_code == 0
    assert [finding["verdict"] for finding in json.loads(result.output)["promises"]] == ["kept"] * 9


@pytest.mark.tour
def test_a_breach_is_printed_and_exits_1(run: Path) -> None:
    rewrite_rows(run / "radio.csv", 3, flash_bytes=262_145)
    result = frostline("check", run, "--jobs", "1")
    assert result.exit_code == 1
    assert "breach of 6: more than 262,144 bytes of flash" in result.output


def test_a_damaged_or_unfinished_run_is_explained(run: Path) -> None:
    rewrite_rows(run / "ledger.csv", 3, mote=MOTES)
    with pytest.raises(UserError, match=r"ledger\.csv: line 5"):
        check_run(run)
    (run / "run.json").unlink()
    with pytest.raises(UserError, match="no finished run"):
        check_run(run)


@pytest.mark.long
def test_a_source_that_seals_on_no_evidence(tmp_path: Path) -> None:
    findings = check_run(simulate(tmp_path, hasty(math.inf), hours=2, flight=[{"at": 1.99}]))
    assert "fewer than 40" in findings["1"].breaches[0]
    assert "pending again at its source" in findings["1"].breaches[-1]
    assert "sealed but not decoded" in findings["2"].breaches[0]
    assert "called complete" in findings["4"].breaches[0]


def test_holders_concentrated_in_a_corner(run: Path) -> None:
    rows = sorted(rows_of(run / "motes.csv"), key=lambda row: float(row["x"]) ** 2 + float(row["y"]) ** 2)
    rewrite_answers(run, (int(row["id"]) for row in rows[60:]), emptied)
    assert "in one quarter" in breaches_of(run, "1")


@pytest.mark.parametrize(("at", "is_caught"), [(0, True), (4.98, False)])
def test_absent_motes_count_as_holders_only_if_they_could_have_been(
    run: Path, at: float, is_caught: bool
) -> None:
    answers = run / "flights" / "0" / "answers.csv"
    answers.write_text("\n".join(answers.read_text().splitlines()[: 1 + 120]))
    uncount_lines(run)
    with (run / "faults.csv").open("a") as faults:
        faults.writelines(f"{at},,destroy,{mote},1,,,,,,\n" for mote in range(120, MOTES))
    rewrite_answers(run, range(35, 120), emptied)
    assert ("fewer than 40" in breaches_of(run, "1")) == is_caught


@pytest.mark.tour
def test_rank_collapse_that_only_the_coefficients_show(run: Path) -> None:
    survey, pages = read_survey(run / "survey.toml"), {}
    for path in run.glob("flights/0/*.bin"):
        answer = parse_answer(survey, path.read_bytes())
        for name, share, *_ in answer.shares:
            pages.setdefault(name, PageDecoder(survey, name)).add(answer.mote, share)
    assert all(page.solve() for page in pages.values())

    def of_the_first_row(mote: int, name: bytes, share: Share) -> bytes:
        encoders = [Encoder(share.coding, found.slices) for _, (found,) in sorted(pages[name]._found.items())]
        weights = weights_of(survey.mesh_key, name, mote, share.coding)
        parts = [b"".join(encoder.sum_of(0, one) for one in weights) for encoder in encoders]
        return pack_share(share.coding, 0, share.max_age_hours, parts)

    rewrite_answers(run, random.Random(1).sample(range(MOTES), QUORUM + 2), with_shares(of_the_first_row))
    (breach,) = check_run(run)["2"].breaches
    assert "the adversary's quorum" in breach


@pytest.mark.parametrize(
    ("kind", "counts"), [("crash", True), ("freeze", True), ("wipe", False), ("skew", False)]
)
def test_who_counts_while_behind(run: Path, kind: str, counts: bool) -> None:
    rewrite_answers(run, range(QUORUM + 2), emptied)
    for mote in range(QUORUM + 2):
        rewrite_rows(run / "flights" / "0" / "answers.csv", mote, state="behind")
        with (run / "faults.csv").open("a") as faults:
            faults.write(f"4.9,4.95,{kind},{mote},1,,,,,,\n")
    assert bool(breaches_of(run, "2")) == counts


def test_a_mote_that_skips_the_sync(tmp_path: Path) -> None:
    def careless(config: MoteConfig, flash: Flash, *rest: Any) -> Mote:
        unsynced = FailingFlash(flash, "sync")
        unsynced.sync = lambda: None
        return Mote(config, unsynced, *rest)

    crash = {"at": 0.2, "kind": "crash", "until": 0.21}
    run = simulate(tmp_path, careless, fault=[crash], flight=[{"at": 0.22}], hours=0.3)
    assert "not returned" in breaches_of(run, "3")


def test_readings_that_expire_or_are_never_heard_of_again(run: Path) -> None:
    rewrite_rows(run / "ledger.csv", 0, sealed_at="", expired_at=47)
    rewrite_rows(run / "ledger.csv", 1, sealed_at="")
    assert "expired" in (found := breaches_of(run, "3"))
    assert "its sensor was never told" in found


@pytest.mark.tour
@pytest.mark.parametrize(("cells", "flaw"), [({"payload": "00" * 64}, "payload"), ({"at": 0.5}, "is dated")])
def test_a_wrong_value(run: Path, cells: dict[str, object], flaw: str) -> None:
    rewrite_rows(run / "ledger.csv", 0, **cells)
    assert flaw in breaches_of(run, "4")


@pytest.mark.parametrize(
    ("verdict", "flaw"), [("complete", "called complete"), ("unconfirmed", "not complete")]
)
def test_a_decoder_with_one_verdict(
    run: Path, monkeypatch: pytest.MonkeyPatch, verdict: Any, flaw: str
) -> None:
    def stubborn(survey: Survey, files: Iterable[bytes]) -> Decoded:
        decoded = decode(survey, files)
        return decoded._replace(hours=[hour._replace(verdict=verdict) for hour in decoded.hours])

    rewrite_answers(run, range(20, MOTES) if verdict == "complete" else [], emptied)
    monkeypatch.setattr(evidence, "decode", stubborn)
    assert flaw in breaches_of(run, "4")


def test_a_decoder_that_junk_spoils(run: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    def fragile(survey: Survey, files: Iterable[bytes]) -> Decoded:
        decoded = decode(survey, files)
        return decoded._replace(readings=decoded.readings[1:]) if decoded.ignored else decoded

    monkeypatch.setattr(evidence, "decode", fragile)
    assert "lost or changed" in breaches_of(run, "5")


def test_damage_that_reached_a_sound_mote(run: Path) -> None:
    def polluted(_mote: int, _name: bytes, share: Share) -> bytes:
        return pack_share(
            share.coding, share.row, share.max_age_hours, [part[::-1] for part in share.parts()]
        )

    rewrite_answers(run, [0], with_shares(polluted))
    findings = check_run(run)
    assert "never corrupted: mote 0" in findings["5"].breaches[0]
    assert not findings["2"].breaches


def test_a_burst_across_the_turn_of_an_hour(tmp_path: Path) -> None:
    class Chatty(Mote):
        bursts = 0

        def handle_timer(self, clock_s: float) -> None:
            super().handle_timer(clock_s)
            if clock_s > (3_300, 3_600, 1e9)[self.bursts]:
                self.bursts += 1
                self.outbox += [b"noise"] * 800

    run = simulate(tmp_path, Chatty, hours=2, basin={"motes": 8}, readings_per_hour=2, flight=[], fault=[])
    assert "frames in 60 minutes" in breaches_of(run, "6")


def test_behind_for_no_reason(run: Path) -> None:
    rewrite_rows(run / "flights" / "0" / "answers.csv", 0, state="behind")
    assert "nothing befell it: mote 0" in breaches_of(run, "+")


@pytest.mark.parametrize(
    ("state", "flaw"), [("behind", "not refilled"), ("current", "without having caught up")]
)
def test_a_wiped_mote_that_stays_empty(run: Path, state: str, flaw: str) -> None:
    rewrite_answers(run, [WIPED], emptied)
    rewrite_rows(run / "flights" / "0" / "answers.csv", WIPED, state=state)
    assert flaw in breaches_of(run, "+")


def test_a_fault_at_the_instant_of_a_flight_comes_before_it_whatever_the_rounding(tmp_path: Path) -> None:
    at = 0.304
    assert at * 3_600 / 3_600 < at
    play_mesh(tmp_path, hours=0.5, fault=[{"at": at, "kind": "corrupt", "blocks": 9}], flight=[{"at": at}])
    assert not breaches(tmp_path)


def test_the_findings_are_the_same_when_decodes_go_to_other_cores(sound_run, monkeypatch):
    alone = frostline("check", sound_run, "--json", "--jobs", "1")
    monkeypatch.setattr("frostline.audit.check._MOTE_HOURS_WORTH_FORKING", 0)
    shared = frostline("check", sound_run, "--json", "--jobs", "2")
    assert (shared.exit_code, shared.stdout) == (0, alone.stdout)
