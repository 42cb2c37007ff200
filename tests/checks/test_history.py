"""The checker of `make history`, on the record of one reading that seals and is flown home."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from checks.history.judge import judge
from checks.history.record import EVENTS_FILE, FRAME, FRAMES_FILE, OF_A_TWIN, read_record
from checks.program import write_table

ROOT = Path(__file__).parents[2]
MOTES = range(3)
PAYLOAD = "ab" * 64
LANDED = {
    "flight": 0,
    "at": 0.8,
    "is_dated": True,
    "motes": {"current": 3, "silent": 0},
    "clock": {"not_set": []},
    "gaps": [],
    "open_gaps": [],
    "early_hours": [],
    "has_a_cover": True,
    "suspects": [],
    "has_old_record": False,
    "remarks": [],
    "not_sealing": [],
    "has_missed_a_flight": False,
    "roll_call": None,
}
SILENT_SINCE_THE_VISIT = 0, "silent", 0.8, "", ""


def event(hour: float, kind: str, **fields: object) -> dict[str, object]:
    return {"kind": kind, "t0": hour * 6, "t1": hour * 6, "h0": hour, "h1": hour, **fields}


def offer(**reply: object) -> dict[str, object]:
    return {"more": [event(0.3, "submit", mote=0, payload="cd", reply=reply)]}


def stranger(said="another board", outcome="refused") -> dict[str, object]:
    facts = {"reply": {outcome: "s"}, "said": said}
    return {"more": [event(0.3, "stranger", mote=0, **facts)]}


def tended(**facts: object) -> dict[str, object]:
    return {"more": [event(0.9, "tended", check=0, status=0, differing=[], output="") | facts]}


def dated(at: float, *marks: object) -> dict[str, object]:
    """The reading of hour 0.1, from a clock that had jumped."""
    jump = event(0.05, "fault", fault="clock", motes=[0]), event(0.05, "jump", mote=0, hours=5)
    return {"exported": [("r", 0, at, PAYLOAD, *marks)], "more": jump}


def told(hour: float, **marks: object) -> dict[str, object]:
    return {"more": [event(hour, "fate", mote=0, reading="r", state="pending", **marks)]}


def status(hour: float, *troubles: str, **facts: object) -> dict[str, object]:
    return event(hour, "status", mote=0, troubles=troubles, **facts)


REFUSALS = [event(hour, "submit", mote=0, payload="cd", reply={"refused": "no room"}) for hour in (1, 1.2)]
WAITING = [
    event(1, "submit", mote=0, payload="cd", reply={"reading": "s"}),
    event(9, "fate", mote=0, reading="s", state="pending"),
]
AROUND_A_LOST_ONE = {
    "exported": [("r", 0, 0.1, PAYLOAD), ("t", 0, 0.6, PAYLOAD)],
    "more": [
        *offer(reading="s")["more"],
        event(0.6, "submit", mote=0, payload=PAYLOAD, reply={"reading": "t"}),
    ],
}


def breaches(
    folder: Path,
    exported=(("r", 0, 0.1, PAYLOAD),),
    last_fate="sealed",
    verdicts=("complete",),
    as_of=0.8,
    due_at=12.8,
    sources=(),
    more=(),
    landed=(),
) -> set[str]:
    facts = LANDED | {"next_flight": {"due_at": due_at, "flash_until": 99}} | dict(landed)
    flight = {"options": [], "delivery": 1, "mishap": None, "status": 0, "errors": "", "facts": facts}
    events = [
        event(0, "survey", k=6, quorum=2, holders=2, window=12, speed=600, coprocessor=False, columns=0),
        *(event(0, kind, mote=mote, status=None) for kind in ("board", "start") for mote in MOTES),
        event(0.1, "submit", mote=0, payload=PAYLOAD, reply={"reading": "r"}),
        event(0.5, "fate", mote=0, reading="r", state="sealed"),
        event(0.8, "flight", visits=dict.fromkeys(MOTES, "current"), **flight),
        event(0.8, "export", folder=".", status=0, output=""),
        event(0.9, "fate", mote=0, reading="r", state=last_fate),
        *more,
    ]
    (folder / EVENTS_FILE).write_text("".join(json.dumps(one) + "\n" for one in events))
    write_table(folder / "readings.csv", "reading,mote,at,payload,dating,earliest,latest", exported)
    hours = [
        (hour, said, 0 if hour else len(exported), 0, as_of, 0, 1, 1) for hour, said in enumerate(verdicts)
    ]
    columns = "hour,verdict,readings,complete_until_flight,complete_as_of,refusing_sources,silent_sources"
    write_table(folder / "hours.csv", f"{columns},lacking_sources", hours)
    write_table(folder / "missing.csv", "mote,kind,from,until,readings", [SILENT_SINCE_THE_VISIT, *sources])
    return set(judge(read_record(folder))[1])


def test_a_sound_history_breaks_nothing(tmp_path: Path) -> None:
    assert breaches(tmp_path) == set()


@pytest.mark.parametrize(
    ("planted", "name"),
    [
        ({"exported": []}, "C8 complete lacks no sealed reading"),
        ({"exported": [("r", 0, 0.1, "cd" * 64)]}, "C7 never a wrong value"),
        ({"exported": [("r", 0, 0.13, PAYLOAD)]}, "C9 a reading's time"),
        ({"verdicts": ["unconfirmed"]}, "X3 gaps are said aloud"),
        ({"as_of": 0.6}, "D9 a verdict is dated"),
        ({"verdicts": []}, "D9 every hour is shown"),
        ({"verdicts": ["complete", "unconfirmed"]}, "D9 a later hour is shown only for its readings"),
        ({"last_fate": "pending"}, "C1 a fate is final"),
        (offer(reading="unsealed"), "C32 a source gives all that it keeps, of the window"),
        (offer(reading="unsealed"), "D29 a missing reading is named, or in a silence"),
        (offer(down=1), "D29 an offer that was not taken is in a silence"),
        (offer(refused="no room"), "D30 a refusal is named, or in a silence"),
        (offer(refused="no room"), "D30 refusals are counted"),
        ({"sources": [(0, "refused", 0.3, 0.4, 1)]}, "D30 no refusal is made up"),
        ({"sources": [(0, "refused", 0.3, 0.4, 1)]}, "D31 an hour shows its sources' troubles"),
        ({"sources": [(0, "refused", 0.3, 0.4, 1)]}, "D31 a flight names the refusals of its window"),
        ({"sources": [(0, "missing", 0.3, 0.4, 1)]}, "D34 no missing reading is made up"),
        (AROUND_A_LOST_ONE, "D34 each hole in the numbers is counted"),
        (tended(check=1), "D38 a sound archive is called whole"),
        (tended(differing=["hours.csv"]), "X24 an export into an earlier one is as a new one"),
        ({"exported": []}, "D24 a deadline is true"),
        ({"due_at": 12}, "D24 a flight over all puts the deadline off"),
        (stranger(said=""), "S22 another board says why"),
        (stranger(outcome="reading"), "S22 another board accepts no reading"),
        (dated(0.2, "stamped", "", ""), "D45 after a visit, a time is true or marked"),
        (dated(0.2, "corrected", "", ""), "D45 a corrected time is true"),
        (dated(0.2, "in doubt", 0.11, 0.8), "D45 a time in doubt lies within its bounds"),
        (dated(0.2, "in doubt", 0, 0.09), "D45 a time in doubt lies within its bounds"),
        (dated(0.2, "in doubt", 0, ""), "D45 the bounds are no wider than the visits"),
        (dated(0.1, "in doubt", 0, 0.8) | {"more": []}, "D45 a sound clock's times have no mark"),
        (told(0.3, fetched=True), "C47 a fetched reading is in an archive"),
        (told(0.3, erased=True), "C6 only a held or fetched pending reading is erased"),
        ({"more": [*offer(reading="s")["more"], WAITING[1]]}, "C6 a reading that is nowhere else comes home"),
        ({"more": [*REFUSALS, status(1.1)]}, "S14 a full mote's status says so"),
        ({"more": REFUSALS}, "C33 a mote refuses only with many readings that are not fetched"),
        ({"more": [status(1, "its flash is full", status=0)]}, "S17 the status's exit"),
        ({"more": [*WAITING, status(4.1)]}, "S27 a mote says that nothing seals"),
        (
            {"more": [*WAITING, status(3.9, "nothing seals")]},
            "S27 a mote that says `nothing seals` has waited",
        ),
        ({"landed": {"not_sealing": [0]}}, "D4 fly's exit status"),
        ({"landed": {"not_sealing": [0]}}, "D46 a mote that is `not_sealing` has waited"),
        ({"landed": {"not_sealing": [0]}}, "D46 no flight says `not_sealing` while readings seal"),
        ({"landed": {"has_missed_a_flight": True}}, "D40 the only archive misses no flight"),
    ],
)
def test_a_planted_breach_is_caught(tmp_path: Path, planted: dict[str, object], name: str) -> None:
    assert name in breaches(tmp_path, **planted)


@pytest.mark.parametrize(
    "planted",
    [
        dated(0.2, "in doubt", 0, 0.8),
        {"more": [*WAITING, status(3.9), status(4.1, "nothing seals", status=1)]},
    ],
)
def test_a_true_mark_or_alarm_breaks_nothing(tmp_path: Path, planted: dict[str, object]) -> None:
    assert breaches(tmp_path, **planted) <= {"C13 seals in time"}


def test_numbers_leave_no_room_for_a_silence(tmp_path: Path) -> None:
    consecutive = AROUND_A_LOST_ONE | {"more": AROUND_A_LOST_ONE["more"][1:]}
    assert breaches(tmp_path, **consecutive) == set()
    found = breaches(tmp_path, **consecutive, sources=[(0, "silent", 0.3, 0.4, "")])
    assert found == {"D34 consecutive readings leave no silence"}


def test_a_pending_reading_is_owed_by_a_quorum_after_90_minutes_and_after_three_hours(tmp_path: Path) -> None:
    def probed_at(hour: float) -> set[str]:
        probe = event(hour, "probe", motes=[1, 2], visited=[1, 2], taken=[hour * 6, hour], folder=".")
        return breaches(
            tmp_path, more=[event(1, "submit", mote=0, payload="cd", reply={"reading": "s"}), probe]
        )

    sooner = {"C49 pending readings spread in 90 minutes"}
    assert probed_at(2.4) == set()
    assert probed_at(2.6) == probed_at(3.9) == sooner
    assert probed_at(4.1) == {"C34 pending readings outlive their source"} | sooner


def test_no_jump_lets_a_reading_be_named_by_its_stamp(tmp_path: Path) -> None:
    def is_named(*rows: tuple[object, ...], jumps: int = 0) -> bool:
        more = [*offer(reading="0-5a-1")["more"], event(0.2, "jump", mote=jumps, hours=0.2)]
        found = breaches(tmp_path, more=more, sources=[*rows, (0, "silent", 0.45, 0.55, "")])
        return "D29 a missing reading is named, or in a silence" not in found

    assert is_named((0, "unchecked", 0.1, 0.45, "")) and not is_named()
    assert not is_named((0, "unchecked", 0.1, 0.45, ""), jumps=1)


@pytest.mark.parametrize("sent", [(1_500, 1_500), (1_501, 0), (0, 1_501)])
def test_each_twin_is_held_to_its_own_budget(tmp_path: Path, sent: tuple[int, int]) -> None:
    (tmp_path / FRAMES_FILE).write_bytes(FRAME.pack(6, 1) * sent[0] + FRAME.pack(6, 1 + OF_A_TWIN) * sent[1])
    found = breaches(tmp_path, more=[event(1, "fault", fault="twin", motes=[1])])
    assert ("C11 frames" in found) == (max(sent) > 1_500)


@pytest.mark.parametrize("was_seen", [False, True])
def test_a_daemons_word_of_a_stall_excuses_no_silence(tmp_path: Path, was_seen: bool) -> None:
    (tmp_path / "0.log").write_text("hour 0.60: ClockGap")
    facts = LANDED | {"at": 0.05, "next_flight": {"due_at": 12.05, "flash_until": 99}}
    flight = {"options": [], "delivery": 1, "mishap": None, "status": 0, "errors": "", "facts": facts}
    more = [event(0.05, "flight", visits={0: "current"}, **flight), *[event(0.6, "stall", mote=0)] * was_seen]
    found = breaches(tmp_path, more=more, sources=[(0, "silent", 0.1, 0.8, "")])
    assert ("D29 a sound source is not silent" in found) != was_seen


@pytest.mark.parametrize(("made_at", "is_excused"), [(0.2, True), (1, False), (None, False)])
def test_a_twin_excuses_no_silence_from_before_it(tmp_path: Path, made_at, is_excused: bool) -> None:
    facts = LANDED | {"at": 2, "twins": [0], "next_flight": {"due_at": 14, "flash_until": 99}}
    flight = {"options": [], "delivery": 1, "mishap": None, "status": 0, "errors": "", "facts": facts}
    (later := tmp_path / "later").mkdir()
    exported = AROUND_A_LOST_ONE["exported"]
    write_table(later / "readings.csv", "reading,mote,at,payload", exported)
    write_table(later / "missing.csv", "mote,kind,from,until,readings", [(0, "silent", 0, "", "")])
    more = [
        *AROUND_A_LOST_ONE["more"][1:],
        *([event(made_at, "fault", fault="twin", motes=[0])] if made_at else []),
        event(2, "flight", visits={0: "behind"}, **flight),
        event(2, "export", folder="later", status=0, output=""),
    ]
    found = breaches(tmp_path, exported=exported, more=more)
    assert ("D34 consecutive readings leave no silence" in found) != is_excused


def test_the_load_and_the_checker_import_nothing_of_the_vault() -> None:
    code = "import sys; sys.modules['frostline'] = None; import checks.history.load, checks.history.mutations"
    subprocess.run([sys.executable, "-c", code], cwd=ROOT, check=True)
