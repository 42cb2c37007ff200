"""Every mote loses power at once, as when a live mesh is resumed."""

from pathlib import Path

import pytest

from frostline.drone.decode import decode
from frostline.formats.survey import HOUR_S, WINDOW_S
from tests.support.small_mesh import play_mesh

BLACKOUT = {"at": 1.5, "kind": "crash", "fraction": 1, "until": 1.52}
# By the hour of the flight. That of hour 3 dates the blackout.
VERDICTS = {1.4: "complete", 3: "unconfirmed", 50.1: "unconfirmed", 51.1: "complete"}


@pytest.mark.long
def test_a_quorum_always_decodes_and_is_sure_again_once_the_blackout_leaves_the_window(
    tmp_path: Path,
) -> None:
    flights = [{"at": at} for at in VERDICTS]
    simulator = play_mesh(
        tmp_path, motes=100, k=30, neighbours=12, hours=51.1, fault=[BLACKOUT], flight=flights
    )
    for number, (at, verdict) in enumerate(VERDICTS.items()):
        files = sorted((tmp_path / "flights" / str(number)).glob("*.bin"))[: simulator.survey.quorum]
        decoded = decode(simulator.survey, [path.read_bytes() for path in files])
        assert {hour.verdict for hour in decoded.hours} == {verdict}
        owed = {
            (entry.reading, entry.offer.payload)
            for entry in simulator.ledger
            if entry.sealed_at_s and entry.sealed_at_s <= at * HOUR_S < entry.offer.at_s + WINDOW_S
        }
        assert owed and owed <= {(found.reading, found.payload) for found in decoded.readings}
