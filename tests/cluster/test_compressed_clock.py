"""What keeps a host's motes from swamping its processors, where the clock cannot slow down for them."""

import os
import select
from collections import defaultdict
from itertools import pairwise
from pathlib import Path

import pytest

from frostline.formats.hops import Hop
from frostline.formats.waves import Report
from frostline.mote.mote import Mote
from frostline.sim.eavesdropping import kind_of
from frostline.sim.scenario.resolve import resolve_scenario
from frostline.sim.simulator import Simulator
from frostline.testbed.cluster.patient_mote import patient_mote
from frostline.testbed.process import machine, wire
from frostline.testbed.process.channel_shard import ChannelShard
from frostline.testbed.process.shared_state import DOWN, SharedState
from frostline.testbed.process.worker import Worker
from tests.support.process_rig import GIVE_UP_S
from tests.support.stub_motes import scenario


def quickest_repeat_s(factory, out: Path) -> float:
    """Of a report that fits one frame, which goes again only when the wait for its answer is over."""
    sent_s = defaultdict(list)

    def tap(now_s, sender, frame, receivers):
        if kind_of(frame) is Report and frame[2 * (frame[1] >> 4)] == 0:
            sent_s[sender, frame].append(now_s)

    season = resolve_scenario(scenario(motes=60, neighbours=8, loss=0.2))
    Simulator(season, out, "guided", factory, tap).run(0.6)
    return min(later - earlier for times in sent_s.values() for earlier, later in pairwise(times))


@pytest.mark.slow
def test_a_hosts_mote_waits_seconds_for_an_answer_from_its_first_message_on(tmp_path: Path) -> None:
    assert quickest_repeat_s(Mote, tmp_path / "usual") < 0.11
    assert 2.4 < quickest_repeat_s(patient_mote, tmp_path / "host") < 2.51


def test_a_bystander_hears_every_frame_in_order_but_is_woken_only_for_its_own_or_in_time() -> None:
    def hop(to: int, body: bytes) -> bytes:
        return Hop(Report, [0, to], 0, body).pack(bytes(32))

    shared = SharedState.create(3, 1.0)
    shared.run_from(0.0, 1e9, 1e-6)
    with (
        machine.open_port(0) as link,
        machine.open_port(0) as sender,
        machine.open_port(0) as one,
        machine.open_port(0) as two,
    ):

        def say(frame: bytes) -> None:
            wire.send_frames(sender, [wire.pack_frame(0, 0.0, frame)], link.getsockname())

        def next_datagram(mote) -> list[bytes]:
            mote.settimeout(GIVE_UP_S)
            return [frame for _, _, frame in wire.frames_in(mote.recv(wire.DATAGRAM_BYTES))]

        addresses = {mote: port.getsockname() for mote, port in enumerate((sender, one, two))}
        shard = Worker("channel shard", [shared.descriptor, link.fileno()])
        try:
            links = [[(1, 1.0), (2, 1.0)], [], []]
            shard.ask(ChannelShard, shared.descriptor, link.fileno(), links, addresses, frozenset(), 10.0)
            say(hop(1, b"first"))
            assert next_datagram(one) == [hop(1, b"first")]
            say(hop(2, b"second"))
            assert next_datagram(two) == [hop(1, b"first"), hop(2, b"second")]
            say(b"\0for all")
            assert next_datagram(one) == [hop(2, b"second"), b"\0for all"]
            assert next_datagram(two) == [b"\0for all"]
            say(hop(1, b"last"))
            assert next_datagram(one) == [hop(1, b"last")]
            shared.run_from(10.1, 1e9, 1e-6)
            assert next_datagram(two) == [hop(1, b"last")]
        finally:
            shard.stop()


def test_a_frame_keeps_its_time_if_its_host_stalls_as_the_shard_takes_it() -> None:
    """The record cannot hold an infinite time, so one such frame would spoil a whole run."""

    class GoesDownAfterOneLook(list):
        def __getitem__(self, mote):
            was, self[mote] = super().__getitem__(mote), DOWN
            return was

    shared = SharedState.create(1, 1.0)
    with machine.open_port(0) as link, machine.open_port(0) as sender:
        addresses = {0: sender.getsockname()}
        shard = ChannelShard(shared.descriptor, os.dup(link.fileno()), [[]], addresses, frozenset(), 0.0)
        shard._shared.up_since_s = GoesDownAfterOneLook([0.0])
        wire.send_frames(sender, [wire.pack_frame(0, 5.0, b"\0hello")], link.getsockname())
        assert select.select([link], [], [], GIVE_UP_S)[0]
        with shard._link:
            shard._receive()
    sent_at_s, *_ = shard.take_tally()
    assert sent_at_s == [[5.0]]
