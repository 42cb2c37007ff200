"""Promise 7 counts links that deliver only half, where a full-size trunk has few frames to spare."""

from collections import Counter
from pathlib import Path

from frostline.formats.frames import Coded, Probe, RankReport, kind_of
from frostline.formats.survey import HOUR_S
from frostline.mote.link.neighbours import NeighbourTable
from frostline.mote.protocols import DEFAULT_PROTOCOL
from frostline.testbed.scenario.resolve import resolve_scenario
from frostline.testbed.sim.simulator import Simulator
from tests.support.small_mesh import small_mesh


def test_the_full_rate_seals_in_time_with_half_of_all_frames_lost(tmp_path: Path) -> None:
    season = {"basin": {"motes": 1_200}, "readings_per_hour": 800, "radio": {"neighbours": 10, "loss": 0.5}}
    simulator = small_mesh(tmp_path, **season, hours=3.5)
    simulator.run()
    due = [entry for entry in simulator.ledger if entry.offer.at_s < 2 * HOUR_S]
    in_time = [entry for entry in due if 0 < (entry.sealed_at_s or 0) - entry.offer.at_s <= 1.5 * HOUR_S]
    assert len(in_time) >= 0.99 * len(due) > 0


def test_with_half_of_all_frames_lost_asking_again_costs_less_than_the_codewords(tmp_path: Path) -> None:
    table = {"name": "fog", "seed": 1, "hours": 1.3, "readings_per_hour": 800, "basin": {"motes": 1_000}}
    season = resolve_scenario(table | {"radio": {"neighbours": 10, "loss": 0.5}})
    sent: Counter[type] = Counter()
    simulator = Simulator(
        season,
        tmp_path,
        DEFAULT_PROTOCOL,
        tap=lambda _at, _sender, frame, _heard: sent.update([kind_of(frame)]),
    )
    simulator.run()
    assert sum(entry.sealed_at_s is not None for entry in simulator.ledger) > 300
    assert sent[Probe] + sent[RankReport] < sent[Coded]


def test_spares_are_sent_in_a_fog_and_stop_soon_after_it() -> None:
    neighbours = NeighbourTable(0)
    for sequence in range(0, 100, 2):
        neighbours.note_frame(1, sequence)
    neighbours.refresh()
    assert neighbours.with_redundancy(37, 1) > 55
    assert neighbours.with_redundancy(0, 1) == 0
    for sequence in range(99, 115):
        neighbours.note_frame(1, sequence)
    neighbours.refresh()
    assert neighbours.with_redundancy(37, 1) < 40
