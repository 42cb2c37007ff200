"""The motes' own events reach the merged run, whatever befalls their hosts."""

import random
import shutil
from collections import Counter, deque

import msgspec
import pytest

from frostline.mote.events import ClockGap, RoundDecided, RoundEnded, RoundStarted
from frostline.mote.mote import Mote
from frostline.record.events import Finalised
from frostline.record.mote_events import MOTE_EVENTS, parse_mote_events, read_mote_events, take_events
from frostline.testbed.cluster.disk import Stamp
from frostline.testbed.cluster.mote_reports import joined, read_lines, resume_at
from tests.support.cluster.local_cluster import OBSERVER, LocalCluster
from tests.support.process_rig import wait_until


@pytest.mark.parametrize("seed", range(20))
def test_each_event_that_was_sent_or_survived_comes_once_through_power_cuts(tmp_path, seed):
    rng, path = random.Random(seed), tmp_path / MOTE_EVENTS
    offset = stamped = resume_at(path, None)
    sent, expected, unsent = [], [], []
    for second in range(0, 3_600 * 60, 3_600):
        for _ in range(rng.randint(1, 2)):  # a mote may say the same thing twice at one instant
            take_events(path, 7, second, deque([ClockGap(second)]))
            unsent.append((path.stat().st_size, (second / 3_600, 7, ClockGap(second))))
        if rng.random() < 0.3:
            size = path.stat().st_size
            kept = max(size - rng.randrange(120), 0)
            path.write_bytes(path.read_bytes()[:kept] + bytes(rng.choice([0, size - kept])))
            is_whole = path.stat().st_size == kept  # a line that lacks only its newline is mended
            unsent = [(end, event) for end, event in unsent if end <= kept + is_whole]
            offset = stamped = resume_at(path, stamped)
        if rng.random() < 0.5 or second == 3_600 * 59:
            lines, offset = read_lines(path, offset)
            sent.append(lines)
            expected += [event for _, event in unsent]
            unsent, stamped = [], rng.choice([stamped, offset])
    text = joined(rng.sample(sent, len(sent))).encode()
    assert list(parse_mote_events(text.splitlines())) == expected
    assert text.count(b"\n") == len(expected)


def test_half_a_line_waits_for_its_end(tmp_path):
    path = tmp_path / MOTE_EVENTS
    path.write_bytes(b'[0.5,1,"Clock')
    assert read_lines(path) == ({}, 0)
    path.write_bytes(b'[0.5,1,"ClockGap",9]\n')
    assert read_lines(path) == ({0: '[0.5,1,"ClockGap",9]\n'}, 21)


def test_the_events_of_another_run_are_not_sent(tmp_path):
    path = tmp_path / MOTE_EVENTS
    take_events(path, 1, 0, deque([ClockGap(9)]))
    assert read_lines(path, resume_at(path, None)) == ({}, 0)


def test_a_host_that_release_0_6_0_ran_sends_its_file_from_the_start():
    stamp = b'{"fingerprint":"ab","as_of_s":60.0,"spent_mj":{"0":1.5},"drained":[0]}'
    assert msgspec.json.decode(stamp, type=Stamp) == Stamp("ab", 60, {0: 1.5}, {0}, reported_bytes=0)


@pytest.mark.long
def test_the_observer_alone_can_trace_rounds_though_one_host_restarted_and_one_is_gone(tmp_path):
    def logged(host):
        return Counter(read_mote_events(tmp_path / f"hosts/host-{host}"))

    def has_a_whole_round():
        kinds = [{type(event) for _, _, event in logged(host)} for host in (0, 1)]
        return RoundEnded in kinds[0] & kinds[1] and RoundDecided in kinds[0] | kinds[1]

    with LocalCluster(tmp_path, 2, 6, Mote, motes=8, k=6, quorum=4, holders=3) as cluster:
        cluster.start(OBSERVER, 0, 1)
        wait_until(lambda: cluster.events(0, Finalised) and has_a_whole_round())
        cluster.kill(0)
        before = logged(0)
        cluster.start(0)
        wait_until(lambda: logged(0) - before)
        owed = logged(0) + logged(1)
        last_s = 3_600 * max(hour for hour, _, _ in owed)
        wait_until(lambda: min(map(cluster.last_poll_s, (0, 1))) > last_s)
        cluster.wait_for_hours(0.5, 0, 1)
    said = logged(0) + logged(1)
    cluster.merge(".", out="with-hosts")
    shutil.rmtree(tmp_path / "hosts")
    cluster.merge()
    for run in "run", "with-hosts":
        merged = list(read_mote_events(tmp_path / run))
        assert owed <= Counter(merged) <= said
        assert [hour for hour, _, _ in merged] == sorted(hour for hour, _, _ in merged)
        assert {RoundStarted, RoundDecided, RoundEnded} <= {type(event) for _, _, event in merged}
