"""Rounds follow a heavy load and urgent readings, and come no more often for anything else."""

from math import inf
from random import Random

import pytest

from frostline.errors import UserError
from frostline.formats.limits import HOUR_S
from frostline.formats.reading import is_marked_urgent
from frostline.mote.events import RoundDecided, RoundStarted, StartReason
from frostline.mote.pages import stakes
from frostline.mote.pages.closing import Closing
from frostline.mote.store.store import Store
from frostline.record.mote_events import read_mote_events
from tests.support.mote_host import MoteHost
from tests.support.scripted_round import FORECAST, answer_for, changed, joined, serve
from tests.support.small_mesh import breaches, small_mesh
from tests.support.stages import branch_of

MOTES = 12
MINUTE = 1 / 60
SITE = {"motes": MOTES, "k": 72, "quorum": 6, "holders": 4, "record_bytes": 28, "flash_bytes": 1 << 20}


def logging(motes, minutes, start, end, urgent=0):
    """Rows of a traffic file, from loggers that read at the same instant."""
    steps = range(round((end - start) * 60 / minutes))
    return [(start + step * minutes / 60, mote, urgent) for step in steps for mote in motes]


def site(folder, rows, hours, **changes):
    rng = Random(1)
    lines = [f"{at},{mote},{rng.randbytes(28).hex():0<128},{urgent}" for at, mote, urgent in rows]
    (folder / "readings.csv").write_text("\n".join(["at,mote,payload,urgent", *lines]))
    keys = {"hours": hours, "traffic": {"readings": str(folder / "readings.csv")}}
    return small_mesh(folder / "run", **SITE | keys | {"flight": [{"at": hours - 0.01}]} | changes)


def played(folder, rows, hours, **changes):
    simulator = site(folder, rows, hours, **changes)
    simulator.run()
    return simulator


def rounds_between(simulator, start, end):
    events = read_mote_events(simulator.folder.path)
    return sum(isinstance(event, RoundDecided) and start <= at < end for at, _, event in events)


def longest_wait_minutes(simulator, start, end, picks=lambda one: True):
    owed = [one for one in simulator.ledger if start <= one.offer.at_s / HOUR_S < end and picks(one)]
    return max((one.sealed_at_s or inf) - one.offer.at_s for one in owed) / 60


def is_urgent(one):
    return is_marked_urgent(one.reading)


@pytest.mark.parametrize("kind", [stakes._URGENT, stakes._NEWEST_FIRST, stakes._OLDEST_FIRST])
@pytest.mark.parametrize("is_old", [0, stakes._IS_OLD])
def test_a_rank_gives_back_the_age_that_dates_its_page(kind, is_old):
    kind = is_old | max(kind, stakes._NEWEST_FIRST * bool(is_old))
    for minutes in [*range(300), 8_191, 8_192, 255 * 60]:
        rank = stakes._rank_of(kind, minutes).to_bytes(2, "big")
        assert stakes.age_minutes(rank) == minutes
        assert stakes.urgent_in([rank]) == (kind == stakes._URGENT and minutes < 128)


@pytest.mark.parametrize(("period_s", "due_in_s", "starts_early"), [(0, 1_620, True), (570, 855, False)])
def test_an_heir_takes_a_turn_for_dead_only_if_the_period_has_left_it_time(period_s, due_in_s, starts_early):
    """Under a burst two heirs once began eleven turns, each before the other's could close its page."""
    host = joined(MoteHost())
    serve(host, heirs=[9, host.config.mote])
    joined(host, nonce=8, due_in_s=due_in_s, forecast=changed(FORECAST.copy(), period_s=period_s))
    answer_for(host, due_in_s - 10)
    assert (branch_of(host.mote).wave.turn > 8) == starts_early


def test_a_traffic_file_may_mark_a_reading_only_with_0_or_1(tmp_path):
    with pytest.raises(UserError, match="line 2: `urgent` is 'yes'; make it 0 or 1"):
        site(tmp_path, [(1, 0, "yes"), (1, 0, 1)], 2)


@pytest.mark.slow
def test_an_urgent_reading_starts_one_round_and_seals_in_three_minutes(tmp_path):
    simulator = played(tmp_path, [*logging(range(MOTES), 10, 0, 2), (1.3, 5, 1), (1.4, 5, "")], 2)
    [urgent] = filter(is_urgent, simulator.ledger)
    assert urgent.offer.at_s == 1.3 * HOUR_S and urgent.sealed_at_s < urgent.offer.at_s + 180
    starts = [one for one in read_mote_events(tmp_path / "run") if isinstance(one[2], RoundStarted)]
    assert [mote for _, mote, event in starts if event.reason == StartReason.OWN_READINGS] == [5]
    assert rounds_between(simulator, 1.3, 2) == 2 and not breaches(tmp_path / "run")


@pytest.mark.slow
def test_relays_that_are_short_of_frames_allow_one_alarm_at_once_but_not_a_stream(tmp_path, monkeypatch):
    monkeypatch.setattr(Closing, "_lacks_frames", lambda closing: True)
    simulator = played(tmp_path, logging([5], 1, 1.2, 2.2, urgent=1), 2.2)
    assert longest_wait_minutes(simulator, 1.19, 1.21) < 3 and rounds_between(simulator, 1.2, 2.2) <= 5


@pytest.mark.long
def test_urgent_readings_seal_in_three_minutes_among_25_motes_whose_radios_sleep(tmp_path):
    """Each woken child once took its parent to sample slowly, so all their reports collided."""
    rows = [(1.3 + 1.1 * number, 4 * number, 1) for number in range(6)]
    ground = {"basin": {"motes": 25, "shape": "reference"}, "radio": {"shadowing": "rough", "model": "board"}}
    simulator = played(tmp_path, rows, 7, motes=25, quorum=12, holders=8, seed=13, **ground)
    waits_s = sorted(one.sealed_at_s - one.offer.at_s for one in simulator.ledger)
    assert waits_s[3] < 120 and waits_s[-1] < 180 and not breaches(tmp_path / "run")


@pytest.mark.slow
@pytest.mark.parametrize("seed", [1, 2])
def test_and_so_do_many_at_one_instant_whose_sources_start_rival_rounds(tmp_path, seed):
    ground = {"basin": {"motes": 25, "shape": "reference"}, "radio": {"shadowing": "rough", "model": "board"}}
    rows = [(1.3, mote, 1) for mote in range(17)]
    simulator = played(tmp_path, rows, 1.4, motes=25, quorum=12, holders=8, seed=seed, **ground)
    waits_s = sorted(one.sealed_at_s - one.offer.at_s for one in simulator.ledger)
    assert waits_s[8] < 120 and waits_s[-1] < 180


@pytest.mark.slow
def test_an_urgent_reading_gets_another_round_if_its_leader_dies(tmp_path):
    """Both sources start a round, and the one whose round wins dies before it has closed its page."""
    simulator = site(tmp_path, [(1.3, 5, 1), (1.3, 6, 1)], 2)
    cores, hour = simulator.mesh.cores, 1.3

    def leaders():
        return {cores[mote].rounds._branches[-1].wave.name for mote in (5, 6)}

    simulator.run_until(hour)
    before = leaders()
    while len(leaders()) > 1 or leaders() == before:
        simulator.run_until(hour := hour + 0.2 / HOUR_S)
    [leader] = [mote for mote in (5, 6) if not cores[mote].rounds._branches[-1].wave.depth]
    simulator.mesh.stop([leader])
    simulator.run_until(2)
    assert longest_wait_minutes(simulator, 0, 2, lambda one: one.offer.mote != leader) < 7


@pytest.mark.slow
def test_rounds_come_sooner_while_sensors_log_faster_and_slow_down_again(tmp_path):
    rows = logging(range(MOTES), 10, 0, 4.5) + logging(range(8), 1, 1.5, 2.5)
    simulator = played(tmp_path, rows, 4.5)
    assert longest_wait_minutes(simulator, 1.5, 2.5) < 15 and longest_wait_minutes(simulator, 1.9, 2.5) < 7
    assert rounds_between(simulator, 3.5, 4.4) <= 3 and not breaches(tmp_path / "run")


@pytest.mark.slow
@pytest.mark.parametrize("minutes, each", [(10, 1), (60, 6), (180, 18)])
def test_loggers_that_give_k_all_at_once_cause_no_short_period(tmp_path, minutes, each):
    simulator = played(tmp_path, logging(list(range(MOTES)) * each, minutes, 1, 4), 4.5)
    assert rounds_between(simulator, 1, 4.5) <= 9


@pytest.mark.slow
def test_no_extra_round_takes_the_room_of_the_window(tmp_path, monkeypatch):
    monkeypatch.setattr(Store, "spare_bytes", lambda store, pending=0: 0)
    simulator = played(tmp_path, logging(range(8), 1, 1, 2, urgent=1), 2)
    assert rounds_between(simulator, 1, 2) <= 3


@pytest.mark.slow
def test_urgent_readings_go_first_but_one_source_takes_only_its_part_of_a_page(tmp_path):
    """Mote 0 marks more than a page holds. All of it is younger than the others' readings."""
    rows = logging(list(range(2, MOTES)) * 30, 60, 1.25, 2.25) + [(1.3, 0, 1)] * 400 + [(1.3, 1, 1)]
    simulator = played(tmp_path, rows, 1.36)
    first_s = min(one.sealed_at_s or inf for one in simulator.ledger)
    sources = [one.offer.mote for one in simulator.ledger if (one.sealed_at_s or inf) < first_s + 30]
    assert sources.count(1) == 1 and 0 < sources.count(0) <= len(sources) // 8


@pytest.mark.long
@pytest.mark.parametrize("seed", range(4))
def test_sensors_that_mark_everything_break_no_promise_whatever_else_happens(tmp_path, seed):
    rng = Random(seed)
    markers = rng.sample(range(MOTES), rng.choice([1, 2, 6]))
    rows = logging(range(MOTES), 20, 0, 3) + logging(markers, 2 * len(markers), 0.5, 3, urgent=1)
    faults = [{"at": 1.5, "kind": "partition", "until": 1.7, "motes": rng.sample(range(MOTES), 4)}]
    for at in sorted(rng.uniform(0.6, 2.5) for _ in range(12)):
        kind, mote = rng.choice(["crash", "crash", "freeze"]), rng.choice([*markers, rng.randrange(MOTES)])
        faults.append({"at": at, "kind": kind, "until": at + rng.choice([0.002, 0.05]), "motes": [mote]})
    radio = {"neighbours": 6, "loss": 0.2, "model": rng.choice(["ideal", "board"])}
    simulator = played(tmp_path, rows, 4.5, seed=seed, fault=faults, radio=radio)
    assert longest_wait_minutes(simulator, 0, 3, lambda one: one.outcome == "accepted") < 90
    assert rounds_between(simulator, 0.5, 3) < 2.5 * 30 and not breaches(tmp_path / "run")


@pytest.mark.long
def test_a_fast_clock_that_marks_everything_does_not_set_the_pace(tmp_path):
    """Its clock runs eleven times as fast as the others', so by its own count a round is always allowed."""
    creeping = [
        {"at": 1 + step / 1_000, "kind": "skew", "motes": [3], "hours": 0.01} for step in range(2_000)
    ]
    rows = logging(range(MOTES), 20, 0, 3) + logging([3], 0.25, 1, 3, urgent=1)
    simulator = played(tmp_path, rows, 3, fault=creeping, k=300)
    assert longest_wait_minutes(simulator, 0, 2.4, lambda one: one.offer.mote != 3) < 45
    assert rounds_between(simulator, 1, 3) < 2 * 30
