"""Promises 4 and 5 for a flight in frames, on made-up motes that hold exactly what would trip it."""

import random
from pathlib import Path

import pytest

from frostline.drone.archive import open_archive
from frostline.drone.flight import Flight
from frostline.formats.answer import BatchState
from frostline.formats.reading import reading_id
from frostline.sim.drone_link import DroneLink
from tests.support.drone.flights import (
    SURVEY,
    WIDTH,
    Flown,
    fly,
    is_for_shares,
    made_up,
)
from tests.support.drone.synthetic import ROWS, Batch, Held, close_batch, draw_batch, scramble, take_reading
from tests.support.known import known_bug, promised
from tests.support.stored import MANY_BATCHES

QUORUM = range(SURVEY.quorum)
MORE = range(SURVEY.quorum + 40)


def ids(*batches: Batch) -> set[str]:
    return {reading_id(raw) for batch in batches for raw in batch.readings}


def found(flown: Flown) -> set[str]:
    return {reading.reading for reading in flown.readings}


def blind(batch: Batch, rng: random.Random, state: BatchState = BatchState.SEALED, lacking: int = 1) -> Held:
    return batch.at_row(rng.randrange(WIDTH - lacking), state)


@pytest.mark.slow
def test_a_batch_that_only_the_last_of_a_quorum_hold_is_not_missed(
    rng: random.Random, tmp_path: Path
) -> None:
    common, rare = draw_batch(rng, 1.2, WIDTH), draw_batch(rng, 2.2, WIDTH)
    holdings = {mote: [common.mix(rng)] + [rare.mix(rng)] * (mote >= SURVEY.quorum - 2) for mote in MORE}
    flown = fly(made_up(holdings), tmp_path / "short", QUORUM)
    assert flown.outcome == (
        {0: "complete", 1: "complete", 2: "undecodable", 3: "complete"},
        {2: WIDTH - 2},
        WIDTH - 2,
        [(2, 2)],
        [(2, 2)],
        True,
        [],
        [],
    )
    flown = fly(made_up(holdings), tmp_path / "long", MORE)
    assert flown.verdicts == {"complete"} and found(flown) == ids(common, rare)
    assert len(flown.flight.visits) == SURVEY.quorum + WIDTH - 2


@pytest.mark.slow
@pytest.mark.parametrize("key", range(WIDTH + 1, 40, 5))
def test_no_rank_is_lost_to_a_rest_short_of_a_quorum(rng: random.Random, tmp_path: Path, key: int) -> None:
    batch = draw_batch(rng, 2.2, WIDTH)
    holdings = {mote: [batch.mix(rng) if mote == key else blind(batch, rng)] for mote in range(100)}
    flown = fly(made_up(holdings), tmp_path, range(100))
    assert flown.verdicts == {"unconfirmed"} and found(flown) == ids(batch)


@pytest.mark.slow
def test_a_mote_whose_codeword_never_came_does_not_count(rng: random.Random, tmp_path: Path) -> None:
    """Nobody here knows that the batch sealed, so only every row of a quorum can show that it did not."""
    batch = draw_batch(rng, 2.2, WIDTH)
    holdings = {mote: [blind(batch, rng, BatchState.OPEN, lacking=2)] for mote in QUORUM}
    basin = made_up(holdings | {30: [batch.at_row(WIDTH - 2, BatchState.OPEN)]})
    assert fly(basin, tmp_path / "all", QUORUM).verdicts == {"complete"}

    def serve(mote: int, frame: bytes) -> bytes | None:
        return None if mote == 30 and is_for_shares(frame) else basin.serve(mote, frame)

    assert "complete" not in fly(basin._replace(serve=serve), tmp_path / "cut", QUORUM).verdicts


@pytest.mark.slow
def test_a_batch_that_has_left_the_window_keeps_no_mote_from_counting(rng: random.Random, tmp_path: Path):
    """Motes keep a round longer than it is owed, and never learn how some rounds ended."""
    batch = draw_batch(rng, 2.2, WIDTH)
    holdings = {mote: [blind(batch, rng, BatchState.OPEN)] for mote in MORE}
    for hour in (39.0, 51.0):
        flown = fly(made_up(holdings, hour), tmp_path, MORE)
        assert flown.verdicts == {"complete"} and len(flown.flight.visits) == SURVEY.quorum


@pytest.mark.slow
@pytest.mark.parametrize("state", list(BatchState)[:2])
@pytest.mark.parametrize(
    ("key", "named_hour", "hour", "horizon_hour"),
    [(key, 2.2, 3.0, 0) for key in (20, 21, 22, 100)]
    + [(100, wrong_hour, 60.5, horizon_hour) for wrong_hour in (0.2, 5_000) for horizon_hour in (0, 5)],
)
def test_it_finds_the_one_mote_of_a_quorum_with_the_last_rank_whatever_the_batchs_date(
    rng: random.Random, tmp_path: Path, key: int, named_hour: float, hour: float, horizon_hour: int, state
) -> None:
    batch = draw_batch(rng, named_hour, WIDTH)
    holdings = {mote: [batch.mix(rng, state) if mote == key else blind(batch, rng, state)] for mote in QUORUM}
    flown = fly(made_up(holdings, hour, horizon_hour), tmp_path, QUORUM)
    assert flown.verdicts == {"complete"} and found(flown) == ids(batch)


@pytest.mark.slow
@pytest.mark.parametrize("named_hour", [0.2, 5_000])
def test_a_wrong_time_in_its_name_cannot_hide_a_lost_batch(rng: random.Random, tmp_path: Path, named_hour):
    batch = draw_batch(rng, named_hour, WIDTH)
    holdings = {mote: [blind(batch, rng)] for mote in MORE}
    flown = fly(made_up(holdings, 60.5), tmp_path / "young", MORE)
    assert flown.verdicts == {"undecodable"} and len(flown.flight.visits) == len(MORE)
    flown = fly(made_up(holdings, 60.5, 5), tmp_path / "old", MORE)
    assert flown.verdicts == {"complete"} and flown.outcome.gaps == [(0, 4)]
    polluted = {mote: [scramble(batch.mix(rng), rng)] * (mote < WIDTH + 2) for mote in QUORUM}
    assert fly(made_up(polluted, 60.5, 5), tmp_path / "polluted", QUORUM).verdicts == {"undecodable"}


@pytest.mark.slow
def test_it_flies_on_past_a_current_quorum_until_it_joins_the_last_flight(
    rng: random.Random, tmp_path: Path
) -> None:
    frontier = draw_batch(rng, 9.5, WIDTH)
    holdings = {mote: [frontier.mix(rng)] for mote in MORE}
    fly(made_up(holdings, 10), tmp_path, MORE)
    short, long = made_up({mote: [] for mote in MORE}, 70, 20), made_up(holdings, 70, 10)
    mixed = short._replace(serve=lambda mote, frame: (short if mote < 30 else long).serve(mote, frame))
    assert fly(mixed, tmp_path, QUORUM).outcome.gaps == [(7, 19)]
    flown = fly(mixed, tmp_path, MORE)
    assert not flown.outcome.gaps and len(flown.flight.visits) == SURVEY.quorum + 30


@pytest.mark.slow
def test_the_many_pages_of_a_cut_off_group_do_not_hide_the_frontier(
    rng: random.Random, tmp_path: Path
) -> None:
    """Most motes are read only from the frontier on, so that group seems to have the most shares."""
    apart, others = range(SURVEY.quorum, SURVEY.quorum + 40), QUORUM
    sealed = [draw_batch(rng, hour + 0.2, WIDTH) for hour in range(9)]
    unsealed = [draw_batch(rng, 1 + number / 4, WIDTH) for number in range(40)]
    holdings = {mote: [batch.mix(rng) for batch in sealed] for mote in others}
    assert fly(made_up(holdings, 10), tmp_path, others).verdicts == {"complete"}
    holdings |= {
        mote: [sealed[0].mix(rng), *(one.mix(rng, BatchState.UNSEALED) for one in unsealed)] for mote in apart
    }
    assert fly(made_up(holdings, 12), tmp_path, [*apart, *others]).verdicts == {"complete"}


def test_every_batch_of_a_page_of_many_narrow_ones_is_fetched(rng: random.Random, tmp_path: Path) -> None:
    first = draw_batch(rng, 2.2, 2).name
    batches = [
        close_batch(first._replace(number=number), [take_reading(rng, number, 2.2)], 2)
        for number in range(MANY_BATCHES)
    ]
    rows = 0, 0, 1  # the second adds nothing
    holdings = {mote: [batch.at_row(row) for batch in batches] for mote, row in enumerate(rows)}
    assert found(fly(made_up(holdings), tmp_path, holdings)) == ids(*batches)


def test_the_readings_of_a_batch_that_only_two_motes_hold_are_kept(
    rng: random.Random, tmp_path: Path
) -> None:
    batch = draw_batch(rng, 2.2, 2)
    flown = fly(made_up({0: [batch.at_row(0)], 1: [batch.at_row(1)]}), tmp_path, range(2))
    assert found(flown) == ids(batch) and "complete" not in flown.verdicts


def test_rank_adds_up_across_flights(rng: random.Random, tmp_path: Path) -> None:
    batch = draw_batch(rng, 2.2, WIDTH)
    basin = made_up({mote: [blind(batch, rng, lacking=3) if mote < 50 else batch.mix(rng)] for mote in MORE})
    assert fly(basin, tmp_path, range(50)).outcome.missing_rank == {2: 3}
    flown = fly(basin, tmp_path, range(50, 53))
    assert flown.verdicts == {"unconfirmed"} and found(flown) == ids(batch)


def test_thrift_spares_the_codewords_that_would_add_nothing(rng: random.Random, tmp_path: Path) -> None:
    batch = draw_batch(rng, 2.2, WIDTH)
    basin = made_up({mote: [blind(batch, rng) if mote < 150 else batch.mix(rng)] for mote in QUORUM})
    assert fly(basin, tmp_path, QUORUM).codewords == WIDTH


@pytest.mark.slow
@pytest.mark.parametrize("liars", [[0], [0, 1, 2], [1, 3, 5, 7, 9, 11], [WIDTH - 1]])
@pytest.mark.parametrize("lie", ["data", "coefficients", "length", "flood"])
def test_liars_change_no_value_and_spoil_nothing(
    rng: random.Random, tmp_path: Path, lie: str, liars: list[int]
):
    def falsify(held: Held) -> list[Held]:
        return {
            "data": [scramble(held, rng)],
            "coefficients": [held._replace(falsify=lambda raw: raw[:2] + bytes([raw[2] + 100]) + raw[3:])],
            "length": [held._replace(falsify=lambda raw: raw[:-1])],
            "flood": [scramble(held._replace(row=rng.randrange(ROWS)), rng) for _ in range(WIDTH)],
        }[lie]

    batches = [draw_batch(rng, hour, WIDTH) for hour in (0.2, 1.2, 1.3, 2.2, 2.3)]
    holdings = {mote: [batch.mix(rng) for batch in batches] for mote in QUORUM}
    holdings |= {mote: [false for held in holdings[mote] for false in falsify(held)] for mote in liars}
    flown = fly(made_up(holdings), tmp_path, QUORUM)
    assert flown.verdicts == {"complete"} and found(flown) == ids(*batches)
    assert flown.flight.decoder.suspects and flown.flight.decoder.suspects <= set(liars)
    assert max(visit.codewords for visit in flown.flight.visits.values()) <= 2 * len(batches)


def test_a_suspects_true_codeword_is_used_if_no_other_will_do(rng: random.Random, tmp_path: Path) -> None:
    polluted, scarce = draw_batch(rng, 1.2, WIDTH), draw_batch(rng, 2.2, WIDTH)
    holdings = {mote: [polluted.mix(rng), blind(scarce, rng)] for mote in QUORUM}
    holdings[0] = [scramble(polluted.mix(rng), rng), scarce.mix(rng)]
    holdings |= {mote: [polluted.mix(rng)] for mote in range(1, 20)}  # so that it is found out first
    flown = fly(made_up(holdings), tmp_path, QUORUM)
    assert flown.verdicts == {"complete"} and found(flown) == ids(polluted, scarce)


@pytest.mark.slow
def test_a_captured_mote_cannot_pass_off_a_batch_with_readings_left_out(rng: random.Random, tmp_path: Path):
    batch = draw_batch(rng, 2.2, WIDTH)
    forged = close_batch(batch.name, batch.readings[:2], WIDTH)
    holdings = {mote: [batch.mix(rng)] for mote in QUORUM} | {0: [forged.mix(rng) for _ in range(2 * WIDTH)]}
    for _ in range(WIDTH):  # the archive gathers its rows from flight to flight
        rng.shuffle(holdings[0])
        fly(made_up(holdings), tmp_path, [0])
    flown = fly(made_up(holdings), tmp_path, QUORUM)
    assert flown.verdicts == {"complete"} and found(flown) == ids(batch)


def test_one_motes_word_makes_no_seal(rng: random.Random, tmp_path: Path) -> None:
    unsealed, phantom = draw_batch(rng, 1.2, WIDTH), draw_batch(rng, 2.2, WIDTH)
    holdings = {mote: [unsealed.mix(rng, BatchState.UNSEALED)] for mote in QUORUM}
    flown = fly(made_up(holdings | {0: [unsealed.mix(rng), phantom.mix(rng)]}), tmp_path, QUORUM)
    assert flown.verdicts == {"complete"} and found(flown) == ids(unsealed)
    assert {reading.state for reading in flown.readings} == {"pending"}


def test_a_forged_reading_in_a_true_batch_is_dropped(rng: random.Random, tmp_path: Path) -> None:
    batch = draw_batch(rng, 2.2, WIDTH)
    carrier = close_batch(batch.name, [*batch.readings, batch.readings[0][:-5] + bytes(5)], WIDTH)
    assert found(fly(made_up({mote: [carrier.mix(rng)] for mote in QUORUM}), tmp_path, QUORUM)) == ids(batch)


@pytest.mark.slow
@pytest.mark.parametrize("end", ["killed", "old archive", "undated"])
def test_a_flight_that_covers_nothing_still_tells_the_next_what_is_missing(
    rng: random.Random, tmp_path: Path, end: str
) -> None:
    batch = draw_batch(rng, 20.2, WIDTH)
    nothing: dict[int, list[Held]] = {mote: [] for mote in MORE}
    fly(made_up(nothing, 19), tmp_path, QUORUM)
    setup, serve, now_s = made_up(nothing | {mote: [batch.mix(rng)] for mote in range(2)}, 60)
    with open_archive(tmp_path / "archive.sqlite", create=True) as archive:
        flight = Flight(setup, DroneLink(serve, now_s, 0.1, random.Random(1)), archive)
        list(flight.fly(list(QUORUM)))
        if end == "old archive":
            flight.rosters.staleness.outdated_by.add(0)
        if end == "undated":
            flight._is_dated = False
        if end != "killed":
            flight.land()
    assert fly(made_up(nothing, 61), tmp_path, QUORUM).outcome.gaps == [(20, 20)]
    flown = fly(made_up({mote: [batch.mix(rng)] for mote in QUORUM}, 62), tmp_path, QUORUM)
    assert not flown.outcome.gaps and found(flown) == ids(batch)


@pytest.mark.slow
@pytest.mark.parametrize("first_route", [QUORUM, range(2)], ids=["a quorum", "two motes"])
def test_an_hour_is_not_complete_while_a_sealed_batch_of_it_is_known_to_be_missing(
    rng: random.Random, tmp_path: Path, first_route: range
) -> None:
    """Two motes hold it, and the others have lost it unawares. Their horizons are not hour 0."""
    batch = draw_batch(rng, 20.2, WIDTH)
    nothing: dict[int, list[Held]] = {mote: [] for mote in MORE}
    fly(made_up(nothing, 19), tmp_path, QUORUM)
    two = nothing | {mote: [batch.mix(rng)] for mote in range(2)}
    assert fly(made_up(two, 60, 5), tmp_path, first_route).outcome.verdicts[20] == "undecodable"
    assert fly(made_up(nothing, 61, 5), tmp_path, QUORUM).outcome.gaps == [(20, 20)]
    flown = fly(made_up({mote: [batch.mix(rng)] for mote in QUORUM}, 62, 5), tmp_path, QUORUM)
    assert not flown.outcome.gaps and found(flown) == ids(batch)


@pytest.mark.slow
@known_bug("A14")
def test_covers_join_at_a_visit_though_no_page_was_stored(tmp_path: Path) -> None:
    holdings = {mote: [] for mote in QUORUM}
    fly(made_up(holdings, 10), tmp_path, QUORUM)
    gaps = fly(made_up(holdings, 58, 10), tmp_path, QUORUM).outcome.gaps
    with promised():
        assert not gaps
