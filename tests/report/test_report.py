"""The report says what the record says, whether the run went well, badly or nowhere."""

import json
import re
from dataclasses import replace
from html import unescape
from pathlib import Path
from typing import Any

import numpy as np
import pytest

from frostline.audit.check import check_run
from frostline.audit.evidence import FlightEvidence
from frostline.audit.history import History
from frostline.csv_files import rows_of
from frostline.errors import UserError
from frostline.record.processor import estimated_bytecodes
from frostline.report.charts import SHARE, Axis, Chart, Curve
from frostline.report.flights import summarise_flight
from frostline.report.run_report import RunReport
from tests.support.commands import assert_one_line, frostline, program, told_in_json
from tests.support.report.runs import simulate
from tests.support.small_mesh import play_mesh, rewrite_rows

pytestmark = pytest.mark.slow


def words_of(report: RunReport) -> str:
    page = report.write().read_text()
    words = re.sub(r"\s+", " ", re.sub(r"<[^>]*>", " ", page[page.index("<main>") : page.index("</main>")]))
    assert not re.search(r"\b(nan|inf|None)\b", page[page.index("<main>") : page.index("</main>")])
    json.dumps(report.summary(), allow_nan=False)
    return words


@pytest.mark.tour
def test_the_promises_are_the_checkers_own(landslide: RunReport) -> None:
    assert landslide.findings == list(check_run(landslide.record.path).values())
    assert all(finding.margin in words_of(landslide) for finding in landslide.findings)


def test_the_page_keeps_secrets_and_escapes_names(landslide: RunReport) -> None:
    page = landslide.write().read_text()
    assert landslide.record.survey.master_key.hex() not in page
    assert landslide.record.ledger[0].payload.hex() not in page
    assert "<h1>slope &lt;b&gt;</h1>" in page


def test_the_kinds_of_frame_add_up_to_the_energy(landslide: RunReport) -> None:
    purposes = landslide.energy.purposes()
    assert "Other" not in [purpose.name for purpose in purposes]
    assert sum(one.sent_mj + one.heard_mj for one in purposes) == pytest.approx(landslide.figures.mean_mj)
    assert sum(one.frames for one in purposes) == pytest.approx(landslide.figures.frames_per_mote_hour)


def test_a_battery_pays_for_frames_and_idling(run: Path) -> None:
    mote = next(iter(RunReport(run, quick=True).record.flights[-1].current))
    rewrite_rows(run / "motes.csv", mote, battery_j=100)
    spent_mj = [float(row["energy_mj"]) for row in rows_of(run / "radio.csv") if row["mote"] == str(mote)]
    lives = RunReport(run, quick=True).energy.lives()
    assert lives.first_hours == pytest.approx(100_000 / (400 + np.mean(spent_mj)))


def test_a_radio_that_sleeps_is_shown_by_purpose_with_its_duty_and_a_sleep_current(tmp_path: Path) -> None:
    run = play_mesh(tmp_path, hours=3, radio={"neighbours": 8, "loss": 0.1, "model": "cc2420"}).folder.path
    report = RunReport(run)
    purposes = {one.name: one.sent_mj + one.heard_mj for one in report.energy.purposes()}
    assert sum(purposes.values()) == pytest.approx(report.figures.mean_mj)
    assert purposes["Standby"] + purposes["Awaiting"] + purposes["Sampling"] > 13 < 1.2 * purposes["Standby"]
    rows = rows_of(run / "radio.csv")
    on_s = np.array([float(row["tx_s"]) + float(row["rx_s"]) for row in rows]).reshape(3, -1)
    assert report.energy.duty()[:2] == pytest.approx((on_s.mean() / 3_600, on_s.mean(axis=0).max() / 3_600))
    bytecodes = np.array([estimated_bytecodes(row) for row in report.record.radio])
    spent_mj = np.array([float(row["energy_mj"]) for row in rows]) + 35 * bytecodes / 1e6
    later_mj = spent_mj.reshape(3, -1)[1:].mean(axis=0)
    assert report.energy.lives().first_hours == pytest.approx(20e6 / (later_mj.max() + 55.08))
    page = report.write().read_text()
    assert "a sleep current of 5.1 µA" in page
    assert "Its processor is included, estimated from the frames." in page
    assert (
        f"<b>{spent_mj.reshape(3, -1).mean(axis=0).max():.0f} mJ</b>" in page.partition("Busiest 1%")[2][:99]
    )
    meanings = [report.energy.meaning_of(purpose) for purpose in report.energy.purposes()]
    assert all(meaning and meaning in unescape(page) for meaning in meanings)
    assert "idle listening" not in page.lower()


def test_rank_is_full_just_when_the_decoder_has_enough(landslide: RunReport) -> None:
    record = landslide.record
    evidence = FlightEvidence(History(record), record.flights[1])
    order = np.array(list(evidence.flight.current))
    order = order[np.argsort(np.random.default_rng(1).random(len(order)))].tolist()
    needed = landslide.flights[1].needed[0]
    owed = {row.reading for row in evidence.owed}
    assert owed <= evidence.decode("enough", order[:needed]).returned
    short = evidence.decode(
        "one short", order[: needed - 1]
    )  # the sources of a small batch may be among them
    assert "undecodable" in {hour.verdict for hour in short.decoded.hours}


def test_too_few_answers_never_reach_full_rank(landslide: RunReport) -> None:
    flight = landslide.record.flights[1]
    few = flight._replace(current=dict(list(flight.current.items())[:2]))
    pull = summarise_flight(FlightEvidence(History(replace(landslide.record, flights=[few])), few))
    assert pull.returned < pull.owed
    assert pull.needed == [None] * 3
    assert all(max(line.y) < 100 for line in pull.chart.lines)


def test_a_breach_heads_the_page(run: Path) -> None:
    rewrite_rows(run / "radio.csv", 4, peak_frames=1_501)
    result = frostline("report", run, "--quick")
    assert result.exit_code == 0
    assert "breach of 6: more than 1,500 frames" in result.output
    words = words_of(RunReport(run, quick=True))
    assert "1 check breached" in words
    assert "not opened, because of --quick" in words


def test_json(run: Path) -> None:
    summary = told_in_json("report", run, "--quick")
    figures = summary["figures"]
    assert summary["report"] == str(run / "report.html")
    assert sum(line["readings"] for line in summary["pending"]) == figures["accepted"] - figures["sealed"] > 0


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({"hours": 0.001}, "No whole hour was metered"),
        ({"basin": {"motes": 1}, "flight": [{"at": 2}]}, "Too few motes are left"),
        ({"fault": [{"at": 0, "kind": "destroy"}], "flight": [{"at": 1}]}, "holds no accepted reading"),
        ({"fault": [{"at": 1.9, "kind": "destroy"}], "flight": [{"at": 2}]}, "more than answered"),
        ({"radio": {"neighbours": 10, "loss": 1}, "basin": {"motes": 20}}, "No seal is on record"),
    ],
)
def test_runs_with_little_in_them(tmp_path: Path, changes: dict[str, Any], expected: str) -> None:
    run = simulate(tmp_path, **{"hours": 2, "fault": [], "flight": []} | changes)
    words = words_of(RunReport(run))
    assert expected in words
    assert "Every promise kept" not in words


def test_a_run_that_was_killed(landslide: RunReport, run: Path) -> None:
    (run / "run.json").unlink()
    report = RunReport(run)
    assert "This run has not finished" in words_of(report)
    assert (report.record.hours, report.findings, report.figures) == (4, [], landslide.figures)
    (run / "ledger.csv").write_text("at,mote,payload,outcome,reading,sealed_at,expired_at\n")
    assert RunReport(run).figures == landslide.figures  # the ledger comes back from the log
    (run / "events.jsonl").unlink()  # without it the page would pass an empty ledger off as the truth
    assert_one_line(program("report", run, "--quick"), "events.jsonl")


def test_what_is_no_run_is_refused_and_the_old_page_stays(run: Path) -> None:
    with pytest.raises(UserError, match="holds no finished run"):
        RunReport(run / "flights")
    page = (run / "report.html").read_bytes()
    rewrite_rows(run / "kinds.csv", 0, tx_mj="much")
    with pytest.raises(UserError, match=r"kinds\.csv: line 2 is damaged"):
        RunReport(run, quick=True).write()
    assert (run / "report.html").read_bytes() == page


def test_a_line_breaks_at_a_gap_and_axes_end_on_a_tick() -> None:
    line = Curve("", "", [0, 5, 6, 10], [0, 50, np.nan, 100])
    assert Chart("", Axis("", 10), SHARE, [line]).path(line) == "M0 100h0L50 50M100 0h0"
    for most in (0, 0.03, 1, 69, 70, 1_500, 123_456):
        axis = Axis.holding("", most)
        assert axis.top > most
        assert axis.ticks()[-1][0] == 100


def test_a_neck_and_a_split_are_named(tmp_path: Path) -> None:
    layout = [f"{mote},{20 * (mote // 2)},{20 * (mote % 2)}" for mote in range(120)]
    (tmp_path / "strip.csv").write_text("\n".join(["id,x,y", *layout, ""]))
    split = {"at": 1.75, "kind": "partition", "motes": list(range(50)), "until": 9}
    run = simulate(tmp_path, hours=2, basin={"layout": str(tmp_path / "strip.csv")}, fault=[split], flight=[])
    with (run / "ledger.csv").open("a") as ledger:
        ledger.writelines(["0.5,0,00,refused,,,\n"] * 6_000)
    words = words_of(RunReport(run))
    assert "In hour 0 the load passes half the capacity of a neck, " in words
    assert "A lasting split since hour 1.75, which no roll call cures: 50 living motes" in words
    assert "The basin is split" in words


def test_what_came_home_is_what_the_public_decoder_returns(landslide: RunReport, tmp_path: Path) -> None:
    run = landslide.record.path
    returned = set()
    for flight in run.glob("flights/*"):
        frostline("decode", "--survey", run / "survey.toml", "--out", tmp_path, *flight.glob("*.bin"))
        returned |= {row["reading"] for row in rows_of(tmp_path / "readings.csv")}
    fates = landslide.summary()["readings"]
    assert 0 < fates["home"] == len(returned) < sum(fates.values()) == len(rows_of(run / "ledger.csv"))
    words = words_of(landslide)
    assert words.index(f"{len(returned)} came home") < words.index("The promises") < words.index("mJ")


@pytest.mark.parametrize("is_finished", [True, False])
@pytest.mark.parametrize(("hours", "states"), [(0.2, {"pending"}), (0.3, {"pending", "sealed"})])
def test_a_healthy_mesh_in_its_first_hour_is_not_shown_in_red(tmp_path, is_finished, hours, states) -> None:
    run = simulate(tmp_path, hours=hours, fault=[], flight=[])
    if not is_finished:
        (run / "run.json").unlink()
    report = RunReport(run)
    assert not re.search(
        r'class="[^"]*(BREACHED|breach|warning|alert"|doubt|lost)', report.write().read_text()
    )
    assert set(report.summary()["readings"]) == states


def test_promises_have_the_surveys_numbers_and_the_next_flight_goes_by_the_last(landslide: RunReport) -> None:
    words = words_of(landslide)
    assert "Any 46 surviving motes give back every reading sealed in the last 48 hours" in words
    assert 50.5 < landslide.next_flight.due_at <= 51
    assert f"by hour {landslide.next_flight.due_at:g}" in words
