"""The longest refills that a lone mote can need."""

from itertools import permutations
from pathlib import Path

from frostline.csv_files import write_rows
from tests.support.small_mesh import breaches, play_mesh


def refill_of_a_full_window(folder: Path, loss: float) -> dict[str, list[str]]:
    """The breaches of a season in which a mote is wiped when its flash holds 1,300 batches."""
    k = 27  # and each reading is a batch
    rows = [f"{number / k},{1 + number % 5},{number:0128x}\n" for number in range(1, 48 * k)]
    (readings := folder / "readings.csv").write_text("".join(["at,mote,payload\n", *rows]))
    season = {
        "traffic": {"readings": str(readings)},
        "radio": {"model": "cc2420", "neighbours": 5, "loss": loss},
        "fault": [{"at": 48, "kind": "wipe", "motes": [0], "until": 48.1}],
        "flight": [{"at": 51.5}],
    }
    play_mesh(folder / "run", motes=6, k=k, quorum=3, holders=3, hours=52, **season)
    return breaches(folder / "run")


def refill_from_one_neighbour(folder: Path, delivery: float) -> dict[str, list[str]]:
    """The breaches of a season in which mote 0, which hears only mote 1, is wiped with a full window."""
    k, pairs = 27, permutations(range(6), 2)
    readings = [(number / k, 1 + number % 5, f"{number:0128x}") for number in range(1, 48 * k)]
    links = [(a, b, delivery) for a, b in pairs if a * b or a + b == 1]
    write_rows(folder / "readings.csv", "at,mote,payload", readings)
    write_rows(folder / "motes.csv", "id,x,y", [(mote, 50 * mote, 0) for mote in range(6)])
    write_rows(folder / "links.csv", "src,dst,delivery", links)
    season = {
        "basin": {"layout": str(folder / "motes.csv")},
        "radio": {"links": str(folder / "links.csv")},
        "traffic": {"readings": str(folder / "readings.csv")},
        "fault": [{"at": 48, "kind": "wipe", "motes": [0], "until": 48.1}],
        "flight": [{"at": 51.11}],
    }
    play_mesh(folder / "run", k=k, quorum=3, holders=3, hours=52, **season)
    return breaches(folder / "run")


def refill_after_an_outage(
    folder: Path, back_at: int, kind: str = "crash", first_flight: int = 6
) -> dict[str, list[str]]:
    """The breaches of a season in which a mote goes down at hour 45, with its flash nearly full."""
    k = 28
    rows = [f"{number / k},{number % 5},{number:0128x}\n" for number in range(1, back_at * k)]
    (readings := folder / "readings.csv").write_text("".join(["at,mote,payload\n", *rows]))
    season = {
        "traffic": {"readings": str(readings)},
        "fault": [{"at": 45, "kind": kind, "motes": [5], "until": back_at}],
        "flight": [{"at": hour} for hour in (*range(first_flight, back_at, 12), back_at + 5)],
    }
    survey = {"motes": 6, "k": k, "quorum": 3, "holders": 3, "window_hours": 46, "neighbours": 5}
    play_mesh(folder / "run", hours=back_at + 5.1, **survey, **season)
    return breaches(folder / "run")
