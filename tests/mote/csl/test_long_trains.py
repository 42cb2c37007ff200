"""Long trains must fit the mote's RAM, and cross the serial line to its radio in time."""

from collections import Counter
from pathlib import Path
from typing import Any

import pytest

from frostline.device.coprocessor.line import DEFAULT_BAUD, pack
from frostline.device.coprocessor.messages import Reply, Report
from frostline.device.coprocessor.orders import pack_order, pack_outcome
from frostline.formats.survey import HOUR_S
from frostline.mote.link.timed_orders import Outcome, Receive, TimedOrder, Transmit
from frostline.mote.mote import Mote
from frostline.mote.pages import context, ram
from frostline.sim.simulator import Simulator
from frostline.sim.timed_air import TimedAir
from tests.support.ram_tables import held_by_waves
from tests.support.small_mesh import play_mesh, small_mesh

S_PER_BYTE = 10 / DEFAULT_BAUD
LONG = 17  # frames, which take longer on the line than the gap between two steps
NUMBER = 1 << 31
RADIO = {"model": "board", "neighbours": 8, "loss": 0.1}


def behind_a_line(simulator: Simulator, patch: pytest.MonkeyPatch) -> Counter[tuple[int, bool]]:
    """Each outcome and order takes the time of its bytes. Counts trains by their length, and if missed."""
    trains: Counter[tuple[int, bool]] = Counter()
    air: Any = simulator.mesh.air
    handle_radio, carry_out = Mote.handle_radio, TimedAir.carry_out

    def cross(mote: int, message: Report | Reply) -> None:
        processor = air.processors[mote]
        processor.free_s = max(processor.free_s, air._queue.now_s) + len(pack(message)) * S_PER_BYTE

    def report(mote: Mote, result: Any, clock_s: float) -> None:
        getattr(mote.radio.layer, "allow_for_line", id)(S_PER_BYTE)
        if isinstance(result, Outcome):
            cross(mote.config.mote, Report(NUMBER, NUMBER, 1 << 40, pack_outcome(result, NUMBER), None))
            action = result.order.action
            is_train = isinstance(action, Transmit) and action.purpose == "trains"
            if is_train and (result.has_acted or result.was_missed):
                trains[len(action.frames), result.was_missed] += 1
        handle_radio(mote, result, clock_s)

    def reply(air: TimedAir, mote: int, order: TimedOrder) -> None:
        cross(mote, Reply(NUMBER, NUMBER, 1 << 40, pack_order(order), None))
        carry_out(air, mote, order)

    patch.setattr(Mote, "handle_radio", report)
    patch.setattr(TimedAir, "carry_out", reply)
    return trains


@pytest.mark.longest
def test_no_long_train_is_missed_on_a_line_of_the_documented_speed(tmp_path: Path, monkeypatch) -> None:
    simulator = small_mesh(tmp_path, motes=120, k=100, quorum=74, hours=1.5, radio=RADIO)
    trains = behind_a_line(simulator, monkeypatch)
    simulator.run()
    assert max(trains)[0] >= LONG and not any(was_missed for _, was_missed in trains)
    assert all(entry.sealed_at_s for entry in simulator.ledger if entry.offer.at_s < 0.5 * HOUR_S)


@pytest.mark.longest
def test_a_train_fits_beside_what_the_waves_hold(tmp_path: Path, monkeypatch) -> None:
    """With a quarter of the room, a small mesh is as crowded as a full one at its worst."""
    room, handle_radio, held = 10_000, Mote.handle_radio, []

    def checking(mote: Mote, result: Any, clock_s: float) -> None:
        if isinstance(result, Outcome) and result.has_acted and isinstance(result.order.action, Receive):
            held.append(held_by_waves(mote) + sum(len(heard.frame) for heard in result.heard))
        handle_radio(mote, result, clock_s)

    for module in context, ram:
        monkeypatch.setattr(module, "HELD_BYTES_MAX", room)
    monkeypatch.setattr(Mote, "handle_radio", checking)
    for motes, hours in (120, 1.5), (200, 1):  # a mote gives one reading an hour at most
        simulator = play_mesh(tmp_path / str(motes), motes=motes, k=200, quorum=74, hours=hours, radio=RADIO)
        assert any(entry.sealed_at_s for entry in simulator.ledger)
    assert room / 2 < max(held) <= room
