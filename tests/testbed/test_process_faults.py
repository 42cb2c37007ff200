"""Each fault, and each lost datagram, on real processes, one step at a time."""

import math
import os
import pickle
import random
import signal
import socket
from collections.abc import Iterator
from pathlib import Path

import pytest

from frostline.formats.survey import HOUR_S
from frostline.formats.visit import PAGE_BYTES
from frostline.mote.ports import ReadingEvent
from frostline.record.run_folder import refresh_views
from frostline.testbed.process import wire
from frostline.testbed.process.channel_shard import ChannelShard
from frostline.testbed.process.worker import RunFailed
from tests.support.process_rig import RATE, Rig, puppet_rig, state_of, wait_until
from tests.support.stub_motes import rows

pytestmark = pytest.mark.slow


@pytest.fixture
def rig(tmp_path: Path) -> Iterator[Rig]:
    with puppet_rig(tmp_path) as rig:
        yield rig


def test_each_mote_is_a_process_that_boots_at_zero(rig: Rig) -> None:
    assert len({rig.ask(mote, "process") for mote in range(4)} - {os.getpid()}) == 4
    assert [rig.ask(mote, "clocks")[0] for mote in range(4)] == [0.0] * 4


def test_a_frame_reaches_the_neighbours_and_is_metered(rig: Rig) -> None:
    tally = rig.say(0, b"hello")
    assert [rig.ask(mote, "diary") for mote in range(4)] == [[], [b"hello"], [b"hello"], [b"hello"]]
    assert (tally.tx_bytes, tally.rx_bytes) == ([5, 0, 0, 0], [0, 5, 5, 5])


def test_destroy_takes_the_process_and_its_flash(rig: Rig) -> None:
    process = rig.ask(1, "process")
    rig.begin("destroy", 1)
    assert not state_of(process)
    assert not rig.pool.flash_of(1).exists()
    assert rig.say(0, b"anyone?").rx_frames == [0, 0, 1, 1]


def test_a_crash_keeps_only_what_was_synced(rig: Rig) -> None:
    rig.ask(1, "write", 4094, b"safe")
    rig.ask(1, "flash", "program", 4098, b"lost")
    assert rig.ask(1, "flash", "read", 4094, 8) == b"safelost"
    crash = rig.begin("crash", 1)
    rig.say(0, b"missed")
    rig.faults.end(crash)
    assert rig.ask(1, "flash", "read", 4094, 8) == b"safe\xff\xff\xff\xff"
    assert rig.ask(1, "diary") == []
    assert rig.ask(1, "clocks")[0] > 0


def test_a_brown_out_tears_a_write_and_is_recorded_when_it_came(rig: Rig, tmp_path: Path) -> None:
    torn, armed_s, cut_s = 0, 0.0, 0.0
    for block in range(64):  # three in eight tear, so that none does is out of the question
        armed_s = rig.shared.now_s()
        rig.backend.arm_power_cut(1, 1, random.Random())
        with pytest.raises(LookupError):
            rig.ask(1, "write", 4096 * block, bytes(100))
        cut_s = rig.shared.now_s()
        rig.pool.watch()
        rig.faults.end(rig.begin("crash", 1))
        if torn := rig.ask(1, "flash", "read", 4096 * block, 100) not in (bytes(100), b"\xff" * 100):
            break
    assert torn
    refresh_views(tmp_path / "run")
    assert armed_s <= float(rows(tmp_path, "faults.csv")[-1]["at"]) * HOUR_S <= cut_s


def test_a_frozen_mote_keeps_its_memory_and_hears_nothing(rig: Rig) -> None:
    process = rig.ask(1, "process")
    rig.say(0, b"before")
    freeze = rig.begin("freeze", 1)
    wait_until(lambda: state_of(process) == "T")
    assert rig.say(0, b"meanwhile").rx_frames == [0, 0, 1, 1]
    rig.faults.end(freeze)
    rig.say(0, b"after")
    assert rig.ask(1, "diary") == [b"before", b"after"]


def test_a_starved_mote_hears_waiting_frames_before_its_overdue_timer(rig: Rig) -> None:
    process = rig.ask(1, "process")
    rig.ask(1, "set_alarm", 1e6)
    os.kill(process, signal.SIGSTOP)
    wait_until(lambda: state_of(process) == "T")
    rig.shared.skew_s[1] = 2e6
    rig.say(0, b"first")
    rig.say(2, b"second")
    sent_s = rig.shared.now_s()
    wait_until(lambda: rig.shared.now_s() > sent_s + 100)
    os.kill(process, signal.SIGCONT)
    wait_until(lambda: len(rig.ask(1, "diary")) == 3)
    assert rig.ask(1, "diary") == [b"first", b"second", b"woke"]
    assert rig.shared.late_s[1] > 100


def test_wipe_and_rollback_replace_the_flash(rig: Rig) -> None:
    rollback = rig.fault("rollback", 2, to=0.0)
    for mote in (1, 2):
        rig.ask(mote, "write", 0, b"old")
    rollback.prepare(rig.backend, seed=1)
    rig.ask(2, "write", 3, b"new")
    rig.faults.inject(rollback)
    rig.faults.end(rollback)
    rig.faults.end(rig.begin("wipe", 1))
    assert [rig.ask(mote, "flash", "read", 0, 6) for mote in (1, 2)] == [b"\xff" * 6, b"old\xff\xff\xff"]


def test_corruption_reaches_a_running_mote_and_outlasts_its_next_write(rig: Rig) -> None:
    rig.ask(1, "write", 0, bytes(1000))
    rig.ask(1, "flash", "program", 1000, b"unsynced")
    rig.begin("corrupt", 1, bits=7)
    assert int.from_bytes(rig.ask(1, "flash", "read", 0, 1000)).bit_count() == 7
    rig.ask(1, "flash", "sync")
    image = rig.pool.flash_of(1).read_bytes()
    assert (int.from_bytes(image[:1000]).bit_count(), image[1000:1008]) == (7, b"unsynced")


def test_a_running_mote_finds_its_lost_block_erased_and_its_next_write_does_not_bring_it_back(
    rig: Rig,
) -> None:
    rig.ask(1, "write", 0, bytes(1000))
    rig.begin("corrupt", 1, blocks=1)
    assert rig.ask(1, "flash", "read", 0, 1000) == b"\xff" * 1000
    rig.ask(1, "write", 1000, b"later")
    assert rig.pool.flash_of(1).read_bytes()[:1005] == b"\xff" * 1000 + b"later"


def test_skew_moves_one_clock_for_good_and_rings_its_alarm(rig: Rig) -> None:
    rig.ask(1, "set_alarm", 1e8)
    rig.begin("skew", 1, hours=2e8 / HOUR_S)
    wait_until(lambda: rig.ask(1, "diary") == [b"woke"])
    rig.faults.end(rig.begin("crash", 1))
    assert rig.ask(0, "clocks")[1] < 2e8 < rig.ask(1, "clocks")[0]


def test_an_alarm_that_a_skew_rings_is_not_lag(rig: Rig) -> None:
    """Lag widens the checker's tolerances."""
    shared = rig.shared
    rig.ask(1, "set_alarm", 1e8)
    shared.run_to(shared.now_s() + 100, RATE)
    wait_until(lambda: shared.held)
    rig.begin("skew", 1, hours=2e8 / HOUR_S)
    wait_until(lambda: shared.due_s[1] == math.inf)
    assert rig.ask(1, "diary") == [b"woke"]
    assert shared.late_s[1] == 0


def test_partition_and_loss_stop_frames_until_they_end(rig: Rig) -> None:
    partition = rig.begin("partition", 0, 1)
    assert rig.say(0, b"a").rx_frames == [0, 1, 0, 0]
    rig.faults.end(partition)
    loss = rig.begin("loss", 3, loss=1.0)
    assert rig.say(0, b"b").rx_frames == [0, 1, 1, 0]
    rig.faults.end(loss)
    rig.say(0, b"c")
    assert [rig.ask(mote, "diary") for mote in (1, 2, 3)] == [[b"a", b"b", b"c"], [b"b", b"c"], [b"c"]]


def test_an_echo_outlives_its_sender(rig: Rig) -> None:
    rig.begin("echo", 0, chance=1.0, delay=500 / HOUR_S)
    rig.say(0, b"again")
    rig.begin("destroy", 0)
    wait_until(lambda: rig.ask(1, "diary") == [b"again", b"again"])


def test_a_mote_is_up_only_when_no_fault_holds_it(rig: Rig) -> None:
    rig.ask(1, "set_alarm", 1e8)
    first = rig.ask(1, "process")
    freeze, crash = rig.begin("freeze", 1), rig.begin("crash", 1)
    rig.faults.end(crash)
    with pytest.raises(LookupError):
        rig.ask(1, "process")
    rig.faults.end(freeze)
    assert rig.ask(1, "process") != first
    crash = rig.begin("crash", 1)
    rig.begin("destroy", 1)
    rig.faults.end(crash)
    assert not rig.shared.is_up(1)


def lose_next(rig: Rig, kind: bytes) -> None:
    while rig.pool.client_link.recv(wire.DATAGRAM_BYTES)[:1] != kind:
        pass


def test_a_lost_reply_and_a_lost_notice_cost_only_time(rig: Rig) -> None:
    replies: list[wire.Reply | None] = []
    rig.rpc.call(1, wire.OFFER, b"reading", replies.append)
    lose_next(rig, wire.REPLY)
    lose_next(rig, wire.NOTICE)
    wait_until(lambda: rig.rpc.listen(0.1) or (replies and rig.notices))
    assert [reply and reply.body for reply in replies] == [b"reading".hex().encode()]
    assert rig.notices[0].event == (b"reading".hex(), "sealed")
    assert rig.ask(1, "diary") == [b"reading"]


def test_an_offer_is_not_repeated_to_a_mote_that_has_rebooted(rig: Rig) -> None:
    process = rig.ask(1, "process")
    os.kill(process, signal.SIGSTOP)
    wait_until(lambda: state_of(process) == "T")
    replies: list[wire.Reply | None] = []
    rig.rpc.call(1, wire.OFFER, b"reading", replies.append)
    rig.faults.end(rig.begin("crash", 1))
    assert rig.ask(1, "diary") == []
    assert replies == [None]


def test_the_longest_burst_for_the_drone_survives_a_lost_reply(rig: Rig) -> None:
    image = random.Random(1).randbytes(2 * PAGE_BYTES)  # a burst is a page, one more item and its MACs
    rig.ask(1, "write", 0, image)
    replies: list[wire.Reply] = []
    rig.rpc.call(1, wire.SERVE, pickle.dumps(("flash", ("read", 0, len(image)))), replies.append)
    lose_next(rig, wire.REPLY)
    wait_until(lambda: rig.rpc.listen(0.1) or replies)
    assert pickle.loads(replies[0].body) == image


def test_nothing_is_delivered_while_the_clock_is_held(rig: Rig) -> None:
    rig.shared.run_to(rig.shared.now_s() + 1, RATE)
    wait_until(lambda: rig.shared.held)
    rig.say(0, b"held")
    assert rig.ask(1, "diary") == []
    rig.shared.run_to(1e9, RATE)
    rig.pool.ask_shards(ChannelShard.take_tally)
    assert rig.ask(1, "diary") == [b"held"]


def test_a_mote_that_raises_fails_the_run_with_its_traceback(rig: Rig) -> None:
    with pytest.raises(RunFailed, match=r"(?s)mote 2 died of an exception.*no attribute 'nonsense'"):
        rig.ask(2, "nonsense")


def test_a_mote_killed_from_outside_fails_the_run(rig: Rig) -> None:
    os.kill(rig.ask(2, "process"), signal.SIGKILL)
    with pytest.raises(RunFailed, match="mote 2 was killed by SIGKILL"):
        rig.ask(2, "process")


def test_a_stranger_on_the_same_machine_is_not_heard(rig: Rig) -> None:
    offer = wire.pack(wire.CALL, wire.Call(1, int(rig.shared.boot[0]), wire.OFFER, b"forged"))
    air = wire.AIR + wire.pack_frame(1, rig.shared.now_s(), b"forged")
    notice = wire.pack(wire.NOTICE, wire.Notice(0, 0.0, ReadingEvent("forged", "sealed")))
    with socket.socket(type=socket.SOCK_DGRAM) as stranger:
        for address in rig.pool.addresses[0], rig.pool.shard_of[1], rig.pool.client_link.getsockname():
            for datagram in offer, air, notice, air[:3]:
                stranger.sendto(datagram, address)
    rig.say(1, b"true")
    assert rig.ask(0, "diary") == [b"true"]
    assert not rig.notices
